//! Removes records and links from text that a message repeats.

use strum::IntoEnumIterator;

use super::Kind;

const LINK_MARKERS: [&str; 4] = ["#t1", "#i1", "%23t1", "%23i1"];
/// Shorter text after a marker is an ordinary word, as in `#i18n`.
const MIN_SECRET_LENGTH: usize = 16;

/// Returns `text` with `[redacted]` in place of each link's fragment, and of the body of each record but a public key.
pub fn redact_secrets(text: &str) -> String {
    let headers = Kind::iter().filter(|kind| *kind != Kind::PublicKey).flat_map(|kind| {
        // A later release's record is as secret.
        (1..=9).map(move |version| format!("blindrelay-{kind}-{version}-"))
    });
    let markers = Vec::from_iter(headers.chain(LINK_MARKERS.map(str::to_owned)));
    let (mut result, mut rest) = (String::new(), text);
    while let Some(character) = rest.chars().next() {
        let is_next = |marker: &&String| rest.get(..marker.len()).is_some_and(|head| head.eq_ignore_ascii_case(marker));
        let marker = markers.iter().find(is_next);
        let (head, tail) = rest.split_at(marker.map_or(character.len_utf8(), String::len));
        result.push_str(head);
        rest = tail;
        if marker.is_some() {
            let suffix = tail.trim_start_matches(|it: char| it.is_ascii_alphanumeric() || it == '-' || it == '_');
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
    ] {
        assert_eq!(redact_secrets(&text), expected);
    }
    let harmless = format!("blindrelay-public-key-1-{body}-end #i18n /var/lib/blindrelay-relay-1-{body}");
    assert_eq!(redact_secrets(&harmless), harmless);
}
