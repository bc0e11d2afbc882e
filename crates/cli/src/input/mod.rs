//! Parsers of the files and names that people write.

pub mod hosts;
pub mod names;
pub mod spreadsheet;
