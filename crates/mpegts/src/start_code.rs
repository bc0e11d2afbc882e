//! Finds the start codes that divide a video stream into units.

use std::ops::Range;
use std::sync::LazyLock;

use memchr::memmem::Finder;

pub const START_CODE: [u8; 3] = [0, 0, 1];

static START_CODE_FINDER: LazyLock<Finder<'static>> = LazyLock::new(|| Finder::new(&START_CODE));

pub fn find_start_code(bytes: &[u8]) -> Option<usize> {
    START_CODE_FINDER.find(bytes)
}

/// Iterates over the index of each start code in `bytes`, with the bytes after it.
pub fn iter_start_codes(bytes: &[u8]) -> impl Iterator<Item = (usize, &[u8])> {
    START_CODE_FINDER.find_iter(bytes).map(|index| (index, &bytes[index + START_CODE.len()..]))
}

/// Iterates over the range of each NAL unit of `picture`, without its start code and the zeros that follow it.
pub fn iter_nal_ranges(picture: &[u8]) -> impl Iterator<Item = Range<usize>> {
    let mut indices = START_CODE_FINDER.find_iter(picture).peekable();
    let ranges =
        std::iter::from_fn(move || Some(indices.next()? + START_CODE.len()..*indices.peek().unwrap_or(&picture.len())));
    ranges.filter_map(|range| Some(range.start..range.start + picture[range].iter().rposition(|byte| *byte != 0)? + 1))
}
