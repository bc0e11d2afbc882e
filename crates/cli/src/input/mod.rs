//! Parsers of the files and names that people write.

mod cue_text;
pub mod hosts;
pub mod names;
mod rows;
pub mod spreadsheet;
pub mod web_vtt;
