//! WebVTT captions, from a file or line by line from a pipe.
//!
//! The standard's parser skips whatever is malformed. So it gets one block at a time, and a block without a result is an error.

use std::time::Duration;

use blindrelay_client::node::audience::MAX_TEXT_CHARACTERS;
use fasrt::vtt::{Block, Parser};

use super::cue_text::convert_to_plain_text;

const TIMING_ARROW: &str = "-->";
/// A block with more bytes is refused. Markup can make a valid cue much longer than its text.
const MAX_BLOCK_LENGTH: usize = 64 * 1024;
/// It admits Unix times. The parser accepts hours whose conversion overflows.
const MAX_HOURS: u64 = 1_000_000;

/// A cue without its markup and settings.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cue {
    /// From the start of the media.
    pub start: Duration,
    /// For how long it is shown.
    pub duration: Duration,
    /// It is not empty.
    pub text: String,
}

/// Why a block is not a cue.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("line {line_number}: {cause}")]
pub struct CueError {
    line_number: usize,
    cause: String,
}

/// Collects lines into blocks.
#[derive(Default)]
pub struct CueReader {
    block: String,
    has_timing_line: bool,
    line_count: usize,
    /// The number of the block's timing line, or else of its first line.
    block_line_number: usize,
}

impl CueReader {
    /// Takes the next `line`, without its line break. Returns the cue that it ends, or the error of that block.
    pub fn push_line(&mut self, line: &str) -> Result<Option<Cue>, CueError> {
        self.line_count += 1;
        let line = line.trim_start_matches('\u{feff}');
        // Only an empty line ends a cue. A line of white space is an empty row of its text, and ends any other block.
        let is_empty_row = self.has_timing_line && !line.is_empty() && line.trim().is_empty();
        let line = line.trim();
        let is_timing_line = line.contains(TIMING_ARROW);
        let is_next_header = line.split_whitespace().next() == Some("WEBVTT") && self.block.ends_with("\n\n");
        let ends_cue = self.has_timing_line && (is_timing_line || is_next_header);
        if ends_cue {
            self.remove_following_blocks();
        }
        let result = if ends_cue || (line.is_empty() && !is_empty_row) { self.finish_block() } else { Ok(None) };
        if self.block.is_empty() || is_timing_line {
            (self.block_line_number, self.has_timing_line) = (self.line_count, is_timing_line);
        }
        // What precedes a timing line is an identifier or the file's header.
        if is_timing_line {
            self.block.clear();
        }
        if (!line.is_empty() || is_empty_row) && self.block.len() <= MAX_BLOCK_LENGTH {
            self.block.extend([line, "\n"]);
        }
        result
    }

    /// Returns whether a cue has a timing line and text, and waits for its end.
    pub fn has_open_cue(&self) -> bool {
        self.has_timing_line && self.block.lines().skip(1).any(|line| !line.is_empty())
    }

    /// Takes the end of a pipe's writer, which may end a block, but is no line.
    pub fn push_boundary(&mut self) -> Result<Option<Cue>, CueError> {
        let result = self.push_line(" ");
        self.line_count -= 1;
        result
    }

    /// A cue that no empty line has ended may be from a file whose blank lines have white space. Its comments and the next
    /// cue's identifier then follow such lines.
    fn remove_following_blocks(&mut self) {
        let has_text = |length: &usize| self.block[..*length].trim_end().contains('\n');
        let comment_start = ["\n\nNOTE ", "\n\nNOTE\n"].iter().filter_map(|start| self.block.find(start)).min();
        let identifier_start = self.block.rfind("\n\n").filter(|index| self.block[index + 2..].lines().count() == 1);
        if let Some(length) = comment_start.or(identifier_start).filter(has_text) {
            self.block.truncate(length);
        }
    }

    /// Ends the current block, as an empty line would.
    pub fn finish_block(&mut self) -> Result<Option<Cue>, CueError> {
        let block = std::mem::take(&mut self.block);
        let create_error = |cause: String| CueError { line_number: self.block_line_number, cause };
        let first_line = block.lines().next().unwrap_or_default();
        if !std::mem::take(&mut self.has_timing_line) {
            return match first_line.split_whitespace().next().map(str::to_ascii_uppercase).as_deref() {
                None | Some("WEBVTT" | "NOTE" | "STYLE" | "REGION") => Ok(None),
                Some(_) => Err(create_error("this text belongs to no cue; a blank line ends a cue".to_owned())),
            };
        }
        let file = format!("WEBVTT\n\n{first_line}\n");
        let Some(Ok(Block::Cue(cue))) = Parser::new(&file).next() else {
            return Err(create_error("expected WebVTT times such as `00:01:02.500 --> 00:01:05.000`".to_owned()));
        };
        let timestamps = [cue.header_ref().start(), cue.header_ref().end()];
        if timestamps.iter().any(|timestamp| timestamp.hours().as_u64() > MAX_HOURS) {
            return Err(create_error(format!("a time of the cue exceeds {MAX_HOURS} hours")));
        }
        let [start, end] = timestamps.map(|timestamp| timestamp.to_duration());
        let text = convert_to_plain_text(&block[first_line.len()..]);
        if text.chars().count() > MAX_TEXT_CHARACTERS || block.len() > MAX_BLOCK_LENGTH {
            return Err(create_error(format!("the cue has more than {MAX_TEXT_CHARACTERS} characters; split it")));
        }
        let duration =
            end.checked_sub(start).ok_or_else(|| create_error("the cue ends before it starts".to_owned()))?;
        Ok((!text.is_empty()).then_some(Cue { start, duration, text }))
    }
}

/// Returns the cues of the file `text`, ordered by their start.
pub fn parse_cues(text: &str) -> Result<Vec<Cue>, CueError> {
    let (mut reader, mut cues) = (CueReader::default(), Vec::new());
    for line in text.lines().flat_map(|line| line.split('\r')).chain([""]) {
        cues.extend(reader.push_line(line)?);
    }
    cues.sort_by_key(|cue| cue.start);
    Ok(cues)
}

#[cfg(test)]
mod tests {
    use super::*;

    const FILE: &str = "WEBVTT - Briefing\nKind: captions\n\nSTYLE\n::cue { color: red }\n\nNOTE checked\n\n\
        second\n01:00:02.000 --> 01:00:04.500 line:0\n<v Ada>Tom &amp; <i>Jerry</i>\n1 &lt; 2\n\n\
        00:01.000 --> 00:02.000\nGrüße\n00:03.000 --> 00:04.000\n";

    #[test]
    fn file_gives_its_text_however_it_was_saved() {
        let expected =
            [(1000, 1000, "Grüße"), (3_602_000, 2500, "Tom & Jerry\n1 < 2")].map(|(start, duration, text)| Cue {
                start: Duration::from_millis(start),
                duration: Duration::from_millis(duration),
                text: text.to_owned(),
            });
        for line_break in ["\n", "\r\n", "\r", " \n"] {
            assert_eq!(parse_cues(&FILE.replace('\n', line_break)).unwrap(), expected, "line_break = {line_break:?}");
        }
    }

    #[test]
    fn line_of_white_space_is_part_of_its_cue() {
        let file = "WEBVTT\n\n00:01.000 --> 00:02.000\n \nGood evening\n\n\
            00:02.000 --> 00:03.000\nThe motion has\n\u{a0}\nnot passed\n\n\
            00:03.000 --> 00:04.000\nThanks\n \nNOTE a comment\n \nlast\n00:04.000 --> 00:05.000\n\t\nNOTE THAT";
        let texts = Vec::from_iter(parse_cues(file).unwrap().into_iter().map(|cue| cue.text));
        assert_eq!(texts, ["Good evening", "The motion has\nnot passed", "Thanks", "NOTE THAT"]);
    }

    #[test]
    fn malformed_block_is_an_error_that_names_its_line() {
        let long_cue = format!("00:01.000 --> 00:02.000\n{}", "a".repeat(301));
        for (block, expected) in [
            ("1\n00:00:01,000 --> 00:00:02,000\nSubRip", "line 4: expected WebVTT times"),
            ("00:01.000 --> 00:02.000\nFirst\n\nSecond", "line 6: this text belongs to no cue"),
            ("00:01.000 -> 00:02.000\nShort arrow", "line 3: this text belongs to no cue"),
            ("00:03.000 --> 00:02.000\nReversed", "line 3: the cue ends before it starts"),
            ("00:01.000 --> 9999999999999999991:00:04.500\nEndless", "line 3: a time of the cue exceeds"),
            (&long_cue, "line 3: the cue has more than 300 characters"),
        ] {
            let message = parse_cues(&format!("WEBVTT\n\n{block}")).unwrap_err().to_string();
            assert!(message.starts_with(expected), "{message}");
        }
    }
}
