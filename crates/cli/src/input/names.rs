//! Names of subscribers, channels, credentials and invites.

use blindrelay_client::names::normalize_channel_name;
pub use blindrelay_client::names::{parse_address, quote_excerpt};

const MAX_LABEL_LENGTH: usize = 64;
/// The largest edit distance at which a name is suggested.
const MAX_SUGGESTION_DISTANCE: usize = 2;

/// Parses the name of a channel, credential or invite into lower case. It is safe as part of a file name.
pub fn parse_label(text: &str) -> Result<String, String> {
    let label = normalize_channel_name(text);
    let is_valid = label.len() <= MAX_LABEL_LENGTH
        && label.starts_with(|character: char| character.is_ascii_alphanumeric())
        && label.chars().all(|character| character.is_ascii_alphanumeric() || "-_.".contains(character));
    is_valid.then_some(label).ok_or_else(|| {
        format!("a name has 1 to {MAX_LABEL_LENGTH} ASCII letters, digits, '-', '_' or '.', and starts with a letter or digit")
    })
}

/// Quotes the unknown `name`, followed by the most similar of `candidates` if one is close.
pub fn quote_with_suggestion<'a>(name: &str, candidates: impl IntoIterator<Item = &'a String>) -> String {
    let closest = candidates
        .into_iter()
        .filter(|candidate| candidate.len().abs_diff(name.len()) <= MAX_SUGGESTION_DISTANCE)
        .map(|candidate| (compute_distance(name, candidate), candidate))
        .min();
    match closest {
        Some((distance, candidate)) if distance <= MAX_SUGGESTION_DISTANCE => {
            format!("{name:?} (did you mean {candidate:?}?)")
        }
        _ => format!("{name:?}"),
    }
}

/// Returns the edit distance. Addresses share long prefixes and suffixes, which the quadratic step need not see.
fn compute_distance(first: &str, second: &str) -> usize {
    let (mut first, mut second) = (first.chars(), second.chars());
    while first.clone().next().is_some_and(|character| second.as_str().starts_with(character)) {
        first.next();
        second.next();
    }
    while first.clone().next_back().is_some_and(|character| second.as_str().ends_with(character)) {
        first.next_back();
        second.next_back();
    }
    strsim::osa_distance(first.as_str(), second.as_str())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn address_is_normalized() {
        assert_eq!(parse_address("\u{a0} O'Neil+News@Example.ORG\t").unwrap(), "o'neil+news@example.org");
        assert_eq!(parse_address("ÉLODIE@example.org").unwrap(), "élodie@example.org");
        for text in ["Jo <Jo@example.org>", "\"Doe, Jo\" <jo@example.org>", "<jo@example.org>", "mailto:jo@example.org"]
        {
            assert_eq!(parse_address(text).unwrap(), "jo@example.org");
        }
        for text in ["सदस्य@example.org", "உறுப்பினர்@example.org", "ผู้ใช้@example.org", "ශ්\u{200d}රී@example.org"]
        {
            assert_eq!(parse_address(text).unwrap(), text);
        }
    }

    #[test]
    fn malformed_and_invisible_characters_are_refused() {
        for text in ["", "ada", "ada@", "a@b@c", "a b@c", "a@b, C <c@d>", "a\u{200b}@b", "a\u{202e}@b", "a\x1b[2J@b"] {
            assert!(parse_address(text).is_err(), "{text:?}");
        }
        for text in ["", "../x", "a/b", ".hidden", "-flag", "a b"] {
            assert!(parse_label(text).is_err(), "{text:?}");
        }
    }
}
