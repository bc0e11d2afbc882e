//! The names of subscribers and channels. Every spelling of a name has one canonical form, from which its ID is derived.
//!
//! The release 0.1.0 derived a subscriber's ID from the name in lower case, and a channel's from the name as given.
//! Stored IDs never change, so removals and issues also cover the IDs that it could have derived.

use blindrelay_proto::id::normalize_name;
use icu_normalizer::{ComposingNormalizerBorrowed, DecomposingNormalizerBorrowed};
use icu_properties::props::{DefaultIgnorableCodePoint, GeneralCategory, GeneralCategoryGroup};
use icu_properties::{CodePointMapData, CodePointSetData};

/// The zero-width non-joiner and joiner, which belong to the spelling of Persian and Indic words.
const JOINERS: [char; 2] = ['\u{200c}', '\u{200d}'];
/// The longest address that SMTP carries (RFC 5321).
const MAX_ADDRESS_LENGTH: usize = 254;
/// The longest address with a display name.
const MAX_MAILBOX_LENGTH: usize = 1024;

/// Parses a subscriber's email address, which may have a display name or `mailto:`, and returns it in lower case.
pub fn parse_address(text: &str) -> Result<String, String> {
    let describe_error = || format!("{} is not an email address", quote_excerpt(text));
    if text.len() > MAX_MAILBOX_LENGTH {
        return Err(describe_error());
    }
    let lower_case = normalize_name(text);
    let address = strip_display_name(&lower_case);
    let address = address.strip_prefix("mailto:").unwrap_or(address);
    let is_forbidden = |character: char| character.is_whitespace() || "<>,;:\"\\@".contains(character);
    let is_valid_part = |part: &str| !part.is_empty() && !part.contains(is_forbidden);
    let has_valid_parts =
        address.split_once('@').is_some_and(|(local, domain)| is_valid_part(local) && is_valid_part(domain));
    if has_valid_parts && address.len() <= MAX_ADDRESS_LENGTH && !has_invisible_character(address) {
        Ok(address.to_owned())
    } else {
        Err(describe_error())
    }
}

/// Returns the address in `Name <address>`. Text with another address in the name is returned unchanged.
fn strip_display_name(text: &str) -> &str {
    match text.strip_suffix('>').and_then(|rest| rest.split_once('<')) {
        Some((name, address)) if !name.contains('@') || name.trim().trim_matches(['"', '\'']) == address => {
            address.trim()
        }
        _ => text,
    }
}

/// Quotes the start of `text` for an error message, without any key, ticket or invite in it.
pub fn quote_excerpt(text: &str) -> String {
    const MAX_CHARACTER_COUNT: usize = 60;
    // A secret that starts in the excerpt is recognized within this part, and a cell can be long.
    let text = crate::store::redact_secrets(&text[..text.floor_char_boundary(MAX_CHARACTER_COUNT * 8)]);
    match text.char_indices().nth(MAX_CHARACTER_COUNT) {
        Some((index, _)) => format!("{:?}...", &text[..index]),
        None => format!("{text:?}"),
    }
}

/// Returns the canonical form of a subscriber's name.
///
/// Letter case, surrounding spaces, Unicode normalization forms and ignorable characters make no difference. The domain
/// of an email address is in its ASCII form (UTS 46), without a final dot.
pub fn normalize_subscriber_name(name: &str) -> String {
    let name = normalize_name(name);
    if has_one_spelling(&name) {
        return name;
    }
    let Some((local_part, domain)) = name.rsplit_once('@') else { return fold_text(&name) };
    let ascii_domain = idna::domain_to_ascii(domain).unwrap_or_else(|_| fold_text(domain));
    format!("{}@{}", fold_text(local_part), ascii_domain.trim_end_matches('.'))
}

/// Returns the canonical form of a channel's name, whatever its letter case, surrounding spaces and normalization form.
pub fn normalize_channel_name(name: &str) -> String {
    fold_text(name.trim())
}

/// Returns the forms other than the canonical one in which the release 0.1.0 could have hashed the subscriber `name`.
pub(crate) fn list_legacy_spellings(name: &str) -> Vec<String> {
    let given = normalize_name(name);
    if has_one_spelling(&given) {
        return Vec::new();
    }
    let canonical = normalize_subscriber_name(name);
    let mut spellings = vec![given.clone()];
    for form in [&given, &canonical] {
        let Some((local_part, domain)) = form.rsplit_once('@') else {
            spellings.extend(list_normalization_forms(form));
            continue;
        };
        let mut domains = Vec::from(list_normalization_forms(&idna::domain_to_unicode(domain).0));
        domains.extend(idna::domain_to_ascii(domain));
        for local_part in list_normalization_forms(local_part) {
            spellings.extend(domains.iter().map(|domain| format!("{local_part}@{domain}")));
        }
    }
    spellings.retain(|spelling| *spelling != canonical);
    spellings.sort();
    spellings.dedup();
    spellings
}

/// Returns whether `name` has a control, formatting or unassigned character, which would make it display wrongly.
pub fn has_invisible_character(name: &str) -> bool {
    let categories = CodePointMapData::<GeneralCategory>::new();
    let previous_characters = [' '].into_iter().chain(name.chars());
    name.chars().zip(previous_characters).any(|(character, previous)| {
        let is_part_of_word = JOINERS.contains(&character) && !previous.is_ascii();
        GeneralCategoryGroup::Other.contains(categories.get(character)) && !is_part_of_word
    })
}

/// Returns whether the lower-case `name` is canonical and has no other form, as nearly all names are.
fn has_one_spelling(name: &str) -> bool {
    name.is_ascii() && !name.contains("xn--") && !name.ends_with('.')
}

fn list_normalization_forms(text: &str) -> [String; 2] {
    let composed = ComposingNormalizerBorrowed::new_nfc().normalize(text);
    [composed.into_owned(), DecomposingNormalizerBorrowed::new_nfd().normalize(text).into_owned()]
}

/// Returns `text` in lower case and in normalization form KC, without ignorable characters.
pub fn fold_text(text: &str) -> String {
    if text.is_ascii() {
        return text.to_ascii_lowercase();
    }
    let ignorable = CodePointSetData::new::<DefaultIgnorableCodePoint>();
    let normalizer = ComposingNormalizerBorrowed::new_nfkc();
    let visible: String = text.chars().filter(|character| !ignorable.contains(*character)).collect();
    // Either step can undo the other. The Greek final sigma depends on its position, so it is folded too.
    normalizer.normalize(&normalizer.normalize(&visible).to_lowercase().replace('\u{3c2}', "\u{3c3}")).into_owned()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each group spells one mailbox. The release 0.1.0 accepted the first two spellings of each, as distinct names.
    const GROUPS: [&[&str]; 4] = [
        &["member@bücher.example", "member@xn--bcher-kva.example", " Member@BU\u{308}CHER.example. "],
        &["회원@example.org", "\u{1112}\u{116c}\u{110b}\u{116f}\u{11ab}@example.org"],
        &["élodie@café.example", "élodie@xn--caf-dma.example", "E\u{301}lodie@cafe\u{301}.example"],
        &["ada@example.org", "ADA@example.org", "\u{ff41}da@\u{ff45}xample.org", "ada@example.org."],
    ];

    #[test]
    fn equivalent_spellings_have_one_stable_canonical_form() {
        for group in GROUPS {
            let canonical = normalize_subscriber_name(group[0]);
            for spelling in group.iter().chain([&canonical.as_str()]) {
                assert_eq!(normalize_subscriber_name(spelling), canonical, "{spelling:?}");
            }
        }
        assert_ne!(normalize_subscriber_name("élodie@example.org"), normalize_subscriber_name("elodie@example.org"));
        assert_eq!(normalize_channel_name(" News "), "news");
    }

    #[test]
    fn every_spelling_covers_the_released_forms_of_the_others() {
        for group in GROUPS {
            for spelling in group {
                let mut covered = list_legacy_spellings(spelling);
                covered.push(normalize_subscriber_name(spelling));
                for released in &group[..2] {
                    assert!(covered.contains(&normalize_name(released)), "{spelling:?} lacks {released:?}");
                }
            }
        }
        assert!(list_legacy_spellings("Ada@Example.org").is_empty());
    }
}
