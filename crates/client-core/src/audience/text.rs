//! The limits of titles, captions and questions. Senders and receivers both apply them, because a peer may be modified.

/// The most characters of a title.
pub const MAX_TITLE_CHARACTERS: usize = 200;
/// The most characters of a caption or a question.
pub const MAX_TEXT_CHARACTERS: usize = 300;

/// Why a text was not sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum TextError {
    /// It has only white space.
    #[error("the text is empty")]
    Empty,
    /// It exceeds its limit.
    #[error("the text has {character_count} characters, and the limit is {max_count}")]
    TooLong {
        /// Its Unicode scalar values.
        character_count: usize,
        /// The limit.
        max_count: usize,
    },
    /// Too many captions are unsent.
    #[error("64 captions are waiting to be sent")]
    QueueFull,
}

/// Returns whether `character` could control a terminal, or reorder the text around it.
fn is_control(character: char) -> bool {
    character.is_control() || matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

fn check_length(text: String, max_count: usize) -> Result<String, TextError> {
    let character_count = text.chars().count();
    if character_count > max_count { Err(TextError::TooLong { character_count, max_count }) } else { Ok(text) }
}

/// Returns `text` trimmed, with a space for each control character.
pub fn normalize_line(text: &str, max_count: usize) -> Result<String, TextError> {
    check_length(text.replace(is_control, " ").trim().to_owned(), max_count)
}

/// Returns a caption or question as it would arrive: its lines trimmed, without empty ones, and with a space for each
/// control character.
pub fn normalize_message(text: &str) -> Result<String, TextError> {
    let mut lines = text.lines().map(|line| normalize_line(line, usize::MAX)).collect::<Result<Vec<_>, _>>()?;
    lines.retain(|line| !line.is_empty());
    if lines.is_empty() { Err(TextError::Empty) } else { check_length(lines.join("\n"), MAX_TEXT_CHARACTERS) }
}

#[test]
fn message_keeps_its_text_and_loses_control_characters() {
    let message = normalize_message(" <b>Why</b>?\r\n\r\n\u{1b}[2J\u{202e}שלום 👩‍💻 ");
    assert_eq!(message.as_deref(), Ok("<b>Why</b>?\n[2J שלום 👩‍💻"));
    assert_eq!(normalize_message(" \n\t\0"), Err(TextError::Empty));
    assert!(normalize_message(&"語".repeat(300)).is_ok());
    assert_eq!(normalize_message(&"a".repeat(301)), Err(TextError::TooLong { character_count: 301, max_count: 300 }));
}
