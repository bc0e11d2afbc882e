//! The encodings of reliable frames, and of the segments that carry them.

use blindrelay_proto::id::{hash_parts, truncate};
use blindrelay_proto::{Track, codec};
use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize};
use zeroize::Zeroizing;

use crate::call::signal::Checksum;
use crate::frame::{Frame, OutgoingFrame, ReceivedFrame};
use crate::plaintext::{MAX_PLAINTEXT_OVERHEAD, Trailer, decode_plaintext, encode_plaintext};

/// The most bytes that a segment or a chunk needs besides its contents.
pub const MAX_FRAMING_LENGTH: usize = 32;
const LABEL_LENGTH: usize = 3;

/// Names a sequence of reliable frames within one direction of a call. The sender chooses it. Transfers take turns on
/// the path, so a long one does not delay a short one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TransferId(pub u32);

impl TransferId {
    /// The transfer of a call's data track. Its frames and the live ones keep the sender's order among each other, so a
    /// live frame waits for the earlier ones, and is dropped if that makes it stale. Other transfers delay no live frame.
    pub const DEFAULT: Self = Self(0);
    /// The transfer of a chat's texts and control messages.
    pub const CHAT_TEXT: Self = Self(u32::MAX);
    /// The transfer of a chat's files.
    pub const CHAT_FILE: Self = Self(u32::MAX - 1);

    /// A chat confirms each text and file itself, and its last confirmation never has a certain receipt.
    pub(super) fn is_chat(self) -> bool {
        matches!(self, Self::CHAT_TEXT | Self::CHAT_FILE)
    }
}

/// The next bytes of a transfer's current record.
#[derive(Serialize, Deserialize)]
pub struct Chunk {
    pub transfer: TransferId,
    pub ends_record: bool,
    #[serde(deserialize_with = "deserialize_zeroizing")]
    pub bytes: Bytes,
}

fn deserialize_zeroizing<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Bytes, D::Error> {
    <&[u8]>::deserialize(deserializer).map(|bytes| Bytes::from_owner(Zeroizing::new(bytes.to_vec())))
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct StreamHeader {
    /// A sender starts another stream when it has given up frames.
    pub id: u32,
    /// Twice `earlier_frame_count`, plus `is_first_of_call`. A byte more in each segment costs audio on a narrow link.
    start: u64,
}

impl StreamHeader {
    pub fn new(id: u32, earlier_frame_count: u64, is_first_of_call: bool) -> Self {
        Self { id, start: earlier_frame_count << 1 | u64::from(is_first_of_call) }
    }

    /// Returns how many reliable frames preceded the stream.
    pub fn get_earlier_frame_count(self) -> u64 {
        self.start >> 1
    }

    /// Returns whether all of those belong to a caller's earlier calls.
    pub fn is_first_of_call(self) -> bool {
        self.start & 1 == 1
    }
}

/// The payload of a sealed data frame. One without chunks is a probe, which only causes a receipt.
#[derive(Serialize, Deserialize)]
pub struct Segment {
    pub stream: StreamHeader,
    pub index: u64,
    /// That of all earlier segments, if the first chunk continues a record. No frame then mixes the bytes of a restored
    /// memory snapshot and of its original.
    pub earlier_checksum: Option<Checksum>,
    pub chunks: Vec<Chunk>,
}

impl Segment {
    /// Returns the encoding, which is zeroized when its last clone is dropped.
    pub fn encode(&self) -> Bytes {
        Bytes::from_owner(Zeroizing::new(codec::encode_with_capacity(self, self.get_max_length())))
    }

    /// The chunks are copies, so that a short one does not keep a long, padded plaintext in memory.
    pub fn decode(payload: &[u8]) -> Option<Self> {
        codec::decode(payload).ok()
    }

    pub fn get_max_length(&self) -> usize {
        self.chunks.iter().fold(MAX_FRAMING_LENGTH, |length, chunk| length + chunk.bytes.len() + MAX_FRAMING_LENGTH)
    }

    /// Returns how many frames end in this segment.
    pub fn count_frames(&self) -> usize {
        self.chunks.iter().filter(|chunk| chunk.ends_record).count()
    }
}

pub fn compute_checksum(encoded_segment: &[u8]) -> Checksum {
    truncate(&hash_parts("blindrelay call segment", &[encoded_segment]))
}

/// Returns the record of `frame`: its plaintext and then its three labels. It is zeroized with its last clone.
pub fn encode_record(frame: &OutgoingFrame, reliable_count: u64) -> Bytes {
    let capacity = frame.get_content_length() + MAX_PLAINTEXT_OVERHEAD + LABEL_LENGTH;
    let mut record = Zeroizing::new(Vec::with_capacity(capacity));
    encode_plaintext(frame, Trailer { reliable_count, ..Trailer::default() }, &mut record);
    record.extend(codec::encode(&(frame.frame.track, frame.frame.is_keyframe, frame.get_layer())));
    Bytes::from_owner(record)
}

/// Returns the frame in `record`, with the position and the timestamp of `carrier`, and its `reliable_count`.
pub fn decode_record(mut record: Bytes, carrier: &ReceivedFrame) -> Option<(ReceivedFrame, u64)> {
    let (plaintext, labels) = record.split_last_chunk::<LABEL_LENGTH>()?;
    let (track, is_keyframe, rendition): (Track, bool, u8) = codec::decode(labels).ok()?;
    record.truncate(plaintext.len());
    let (description, payload, trailer) = decode_plaintext(record)?;
    let sent = OutgoingFrame { frame: Frame { track, is_keyframe, payload }, description, rendition, padded_length: 0 };
    sent.check_limits().ok()?;
    let ReceivedFrame { position, timestamp_ms, .. } = *carrier;
    let frame = ReceivedFrame {
        is_reliable: true,
        rendition: sent.get_layer(),
        frame: sent.frame,
        description: sent.description,
        position,
        timestamp_ms,
        expiry: blindrelay_proto::Instant::MAX,
    };
    Some((frame, trailer.reliable_count))
}
