//! What a session has sent, received and dropped.

use std::fmt;

use blindrelay_proto::bundle::MAX_FRAME_LENGTH;
use serde::Serialize;

use crate::failure::failure;

pub const OVERSIZED_PICTURE_DESCRIPTION: &str =
    "pictures above the limit of 1 MiB (encode the video with a lower bitrate or resolution)";
const _: () = assert!(MAX_FRAME_LENGTH == 1 << 20, "OVERSIZED_PICTURE_DESCRIPTION states the limit");

#[derive(Clone, Default, Serialize)]
pub struct Totals {
    /// In a broadcast, only the frames whose arrival a relay has confirmed.
    pub sent_frame_count: u64,
    /// Payload bytes of all input frames, whether they were sent or not.
    pub input_byte_count: u64,
    /// Frames of the input that were dropped during a pause, or that were still waiting at the end.
    pub unsent_frame_count: u64,
    /// Frames of a broadcast whose rendition the uplink had no room for.
    pub dropped_rendition_frame_count: u64,
    /// Encrypted frames of a broadcast that no relay has confirmed, or whose key some viewers may have lacked.
    pub undelivered_frame_count: u64,
    /// Frames of a live input that were dropped because the link was too slow or the process was suspended.
    pub late_frame_count: u64,
    /// Datagrams of the input that the kernel dropped from a full buffer.
    pub overflow_datagram_count: u64,
    /// Places where an MPEG-TS input was missing or malformed.
    pub damaged_input_count: u64,
    /// The part of `damaged_input_count` that is pictures above the maximum frame length.
    pub oversized_picture_count: u64,
    /// Pictures of an MPEG-TS input that were dropped because an earlier one was, or because no keyframe preceded them.
    pub skipped_picture_count: u64,
    /// Streams of an MPEG-TS input that are not carried.
    pub ignored_stream_count: u64,
    pub received_frame_count: u64,
    pub received_byte_count: u64,
    pub missing_frame_count: u64,
    /// The part of `missing_frame_count` that became stale while the reader of the output stalled.
    pub expired_frame_count: u64,
    /// Received frames that the output did not take.
    pub unwritten_frame_count: u64,
    /// Received pictures that were left out of an MPEG-TS output, because an earlier one is missing.
    pub undecodable_picture_count: u64,
    /// Why the output last did not take a frame.
    #[serde(skip)]
    pub output_error: Option<String>,
    /// Why the output first did not take a reliable frame.
    #[serde(skip)]
    pub reliable_output_error: Option<String>,
}

impl Totals {
    pub fn record_unwritten_frames(&mut self, frame_count: u64, is_reliable: bool, cause: impl ToString) {
        self.unwritten_frame_count += frame_count;
        self.output_error = Some(cause.to_string());
        if is_reliable {
            self.reliable_output_error.get_or_insert_with(|| cause.to_string());
        }
    }

    /// Fails if the output has lost a reliable frame.
    pub fn check_reliable_frames(&self) -> anyhow::Result<()> {
        let Some(cause) = &self.reliable_output_error else { return Ok(()) };
        Err(failure!(Unavailable, "a file or a data frame of the other party was not written whole: {cause}"))
    }

    /// Returns the count and the description of each kind of local loss.
    pub fn list_losses(&self) -> [(u64, &'static str); 9] {
        [
            (self.dropped_rendition_frame_count, "frames of renditions that the uplink had no room for"),
            (
                self.undelivered_frame_count,
                "frames that no relay has confirmed, or whose key some viewers may have lacked",
            ),
            (self.late_frame_count, "input frames that were late"),
            (self.overflow_datagram_count, "input datagrams that overflowed the receive buffer"),
            (
                self.damaged_input_count.saturating_sub(self.oversized_picture_count),
                "damaged parts of the MPEG-TS input",
            ),
            (self.oversized_picture_count, OVERSIZED_PICTURE_DESCRIPTION),
            (
                self.ignored_stream_count,
                "MPEG-TS streams that are neither video nor the first audio of the first program, or have an unknown codec",
            ),
            (self.unwritten_frame_count, "frames that the output did not take"),
            (self.expired_frame_count, "live frames that became stale while the reader of the output stalled"),
        ]
    }
}

impl fmt::Display for Totals {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut parts = Vec::new();
        if self.sent_frame_count > 0 {
            parts.push(format!("sent {} frames", self.sent_frame_count));
        }
        if self.received_frame_count > 0 {
            let bytes = indicatif::HumanBytes(self.received_byte_count);
            parts.push(format!("received {} frames ({bytes})", self.received_frame_count));
            parts.push(format!("{} missing", self.missing_frame_count));
        }
        for (count, description) in self.list_losses().into_iter().filter(|(count, _)| *count > 0) {
            parts.push(format!("dropped {count} {description}"));
        }
        if parts.is_empty() { formatter.write_str("no frames") } else { formatter.write_str(&parts.join(", ")) }
    }
}
