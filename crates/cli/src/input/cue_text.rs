//! The plain text of a WebVTT cue.

use fasrt::vtt::cue::{CueParser, CueToken, Tag};

/// Returns `body` without its markup and its empty rows. A ruby annotation follows its base in parentheses.
pub fn convert_to_plain_text(body: &str) -> String {
    let (mut text, mut is_in_annotation) = (String::new(), false);
    for token in CueParser::new(&escape_stray_brackets(body.trim_end())) {
        match token {
            CueToken::Text(part) => text.push_str(part.normalize()),
            CueToken::StartTag { tag: Tag::RubyText, .. } if !is_in_annotation => {
                text.push('(');
                is_in_annotation = true;
            }
            CueToken::EndTag(Tag::RubyText | Tag::Ruby) if is_in_annotation => {
                text.push(')');
                is_in_annotation = false;
            }
            _ => {}
        }
    }
    text.extend(is_in_annotation.then_some(')'));
    Vec::from_iter(text.lines().map(str::trim).filter(|line| !line.is_empty())).join("\n")
}

/// Escapes each `<` of `body` that starts no tag. The standard's parser would discard all text up to the next `>`.
fn escape_stray_brackets(body: &str) -> String {
    let mut parts = body.split('<');
    let mut escaped = parts.next().unwrap_or_default().to_owned();
    for part in parts {
        let is_markup = part.split_once('>').is_some_and(|(tag, _)| is_tag(tag, body));
        escaped.extend([if is_markup { "<" } else { "&lt;" }, part]);
    }
    escaped
}

/// Returns whether `<tag>` in `body` is markup: a valid tag, or part of any element with an end tag, such as SubRip's `font`.
fn is_tag(tag: &str, body: &str) -> bool {
    let is_name =
        |name: &str| name.starts_with(char::is_alphabetic) && name.bytes().all(|byte| byte.is_ascii_alphanumeric());
    let name =
        tag.split(|character: char| character == '.' || character.is_ascii_whitespace()).next().unwrap_or_default();
    match CueParser::new(&format!("<{tag}>")).next() {
        Some(CueToken::StartTag { tag: Tag::Voice | Tag::Lang, .. })
        | Some(CueToken::StartTag { annotation: None, .. } | CueToken::EndTag(_) | CueToken::Timestamp(_)) => true,
        _ => tag.strip_prefix('/').is_some_and(is_name) || (is_name(name) && body.contains(&format!("</{name}>"))),
    }
}

#[test]
fn only_markup_is_removed() {
    for (body, expected) in [
        ("won by < 1% of the votes,\nso far", "won by < 1% of the votes,\nso far"),
        ("<i>x <5% and y >3%</i> <3", "x <5% and y >3% <3"),
        ("a<b and c>d, <inaudible> <", "a<b and c>d, <inaudible> <"),
        ("<v.loud Ada>Yes<00:01.000><c.a.b> no</c> <font color=\"red\">red</font>", "Yes no red"),
        ("<ruby>漢<rt>kan</rt>字<rt>ji</ruby>!", "漢(kan)字(ji)!"),
    ] {
        assert_eq!(convert_to_plain_text(body), expected);
    }
}
