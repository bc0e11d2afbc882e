//! The versions of a position file. Version 1 has no header, and its position has no frame counts.

use std::fs::File;
use std::os::unix::fs::FileExt;

use blindrelay_e2ee::Position;
use blindrelay_proto::{Incarnation, Instant, codec};
use serde::{Deserialize, Serialize};

const HEADER: &[u8] = b"blindrelay-position-2-";
/// The length of a file, which exceeds that of `HEADER` and any encoded [`Record`].
const FILE_LENGTH: usize = 256;
const VERSION_1_FILE_LENGTH: usize = 128;

/// A hash of the channel and the subscriber, which a renewed ticket keeps.
pub type ViewerId = [u8; 16];

#[derive(Serialize, Deserialize)]
pub struct Record<P = Position> {
    pub viewer: ViewerId,
    pub position: Option<P>,
    /// When `position` was output, on the machine's monotonic clock, which no change of the wall clock affects.
    pub saved_at: Instant,
    /// Whether the writer has begun to exit. It may still output frames.
    pub is_closing: bool,
    /// The run that output `position`, which may precede the writer.
    pub device_id: u64,
}

pub fn encode_record(record: &Record) -> Vec<u8> {
    let mut bytes = [HEADER, &codec::encode(record)].concat();
    bytes.resize(FILE_LENGTH, 0);
    bytes
}

/// Returns `None` if `file` is damaged or has an unknown version.
pub fn read_record(file: &File) -> Option<Record> {
    let mut bytes = [0; FILE_LENGTH];
    match file.read_at(&mut bytes, 0).ok()? {
        FILE_LENGTH => codec::decode_prefix(bytes.strip_prefix(HEADER)?).ok().map(|(record, _)| record),
        VERSION_1_FILE_LENGTH => decode_version_1(&bytes),
        _ => None,
    }
}

fn decode_version_1(bytes: &[u8]) -> Option<Record> {
    let (record, _): (Record<(Incarnation, u64)>, _) = codec::decode_prefix(bytes).ok()?;
    let Record { viewer, position, saved_at, is_closing, device_id } = record;
    let position = position.map(|(incarnation, counter)| Position::new(incarnation, counter));
    Some(Record { viewer, position, saved_at, is_closing, device_id })
}
