//! Removes records and links from text that a message repeats.

use strum::IntoEnumIterator;
use zeroize::Zeroizing;

use super::Kind;

const LINK_MARKERS: [&str; 4] = ["#t1", "#i1", "%23t1", "%23i1"];
/// Shorter text after a marker is an ordinary word, as in `#i18n`.
const MIN_SECRET_LENGTH: usize = 16;
/// The line breaks in a wrapped secret, also as `Debug` escapes them.
const LINE_BREAKS: [&str; 5] = ["\r", "\n", "\\r", "\\n", "\\u{a0}"];
/// What mail programs leave at a line's end, and what an error message makes of an empty line.
const LINE_SUFFIXES: [char; 4] = [' ', '\u{a0}', '=', ';'];

/// What precedes a secret, in lower case.
fn list_markers() -> Vec<String> {
    let headers = Kind::iter().filter(|kind| *kind != Kind::PublicKey).flat_map(|kind| {
        // A later release's record is as secret.
        (1..=9).map(move |version| format!("blindrelay-{kind}-{version}-"))
    });
    headers.chain(LINK_MARKERS.map(str::to_owned)).collect()
}

fn is_secret_character(character: char) -> bool {
    character.is_ascii_alphanumeric() || character == '-' || character == '_'
}

/// Returns what follows the secret at the start of `text`, with all of its lines.
fn skip_secret(text: &str) -> &str {
    let mut suffix = text.trim_start_matches(is_secret_character);
    loop {
        let (mut line, mut has_line_break) = (suffix.trim_start_matches(LINE_SUFFIXES), false);
        while let Some(rest) = LINE_BREAKS.iter().find_map(|line_break| line.strip_prefix(line_break)) {
            (line, has_line_break) = (rest.trim_start_matches([' ', '\t', '>']), true);
        }
        let rest = line.trim_start_matches(is_secret_character);
        // A text field replaces each line break with a space.
        if line.len() - rest.len() < if has_line_break { 1 } else { MIN_SECRET_LENGTH } {
            return suffix;
        }
        suffix = rest;
    }
}

/// Returns whether `text` has anything that [`redact_secrets`] would remove, even if a line break splits its marker.
pub fn contains_secret(text: &str) -> bool {
    let mut joined = Zeroizing::new(String::with_capacity(text.len()));
    joined.extend(text.chars().filter(|it| !it.is_whitespace() && *it != '>').map(|it| it.to_ascii_lowercase()));
    list_markers()
        .iter()
        .flat_map(|marker| joined.split(marker).skip(1))
        .any(|tail| tail.get(..MIN_SECRET_LENGTH).is_some_and(|head| head.chars().all(is_secret_character)))
}

/// Returns `text` with `[redacted]` in place of each link's fragment, and of the body of each record but a public key.
pub fn redact_secrets(text: &str) -> String {
    let markers = list_markers();
    let (mut result, mut rest) = (String::new(), text);
    while let Some(character) = rest.chars().next() {
        let is_next = |marker: &&String| rest.get(..marker.len()).is_some_and(|head| head.eq_ignore_ascii_case(marker));
        let marker = markers.iter().find(is_next);
        let (head, tail) = rest.split_at(marker.map_or(character.len_utf8(), String::len));
        result.push_str(head);
        rest = tail;
        if marker.is_some() {
            let suffix = skip_secret(tail);
            if tail.len() - suffix.len() >= MIN_SECRET_LENGTH {
                result.push_str("[redacted]");
                rest = suffix;
            }
        }
    }
    result
}

#[test]
fn only_the_secrets_of_a_text_are_redacted() {
    let body = "abcdefghijklmnop234567";
    for (text, expected) in [
        (format!("'blindrelay-key-1-{body}-end' é"), "'blindrelay-key-1-[redacted]' é"),
        (format!("BLINDRELAY-CREDENTIAL-3-encrypted-{body}"), "BLINDRELAY-CREDENTIAL-3-[redacted]"),
        (format!("a/#t1{body}_-A, b/%23i1{body}"), "a/#t1[redacted], b/%23i1[redacted]"),
        (format!("'a/#t1ab\r\n> {body}\n> cd' is no name"), "'a/#t1[redacted]' is no name"),
        (format!("{:?}", format!("a/#t1{body}\r\n{body}\ncd")), "\"a/#t1[redacted]\""),
        (format!("a/#t1{body} {body} is no name"), "a/#t1[redacted] is no name"),
        (format!("a/#t1{body}; {body}\u{a0}{body}= {body}=\r\ncd; see --help"), "a/#t1[redacted]; see --help"),
        (format!("{:?}", format!("a/#t1{body}\u{a0}\n{body}")), "\"a/#t1[redacted]\""),
    ] {
        assert_eq!(redact_secrets(&text), expected);
    }
    let harmless = format!("blindrelay-public-key-1-{body}-end #i18n /var/lib/blindrelay-relay-1-{body}");
    assert_eq!(redact_secrets(&harmless), harmless);
    assert!(!contains_secret(&harmless) && contains_secret(&format!("a/#\n> t1{body}")));
}
