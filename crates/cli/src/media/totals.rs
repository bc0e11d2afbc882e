//! What a session has sent, received and dropped.

use std::fmt;

use serde::Serialize;

#[derive(Clone, Copy, Default, Serialize)]
pub struct Totals {
    pub sent_frame_count: u64,
    /// Payload bytes of all input frames, whether they were sent or not.
    pub input_byte_count: u64,
    /// Frames of the input that were dropped during a pause.
    pub unsent_frame_count: u64,
    /// Frames of a live input that were dropped because the link was too slow or the process was suspended.
    pub late_frame_count: u64,
    /// Datagrams of the input that the kernel dropped from a full buffer.
    pub overflow_datagram_count: u64,
    pub received_frame_count: u64,
    pub received_byte_count: u64,
    pub missing_frame_count: u64,
    /// Received frames that the output did not take.
    pub unwritten_frame_count: u64,
}

impl Totals {
    /// Returns the count and the description of each kind of local loss.
    pub fn list_losses(&self) -> [(u64, &'static str); 3] {
        [
            (self.late_frame_count, "input frames that were late"),
            (self.overflow_datagram_count, "input datagrams that overflowed the receive buffer"),
            (self.unwritten_frame_count, "frames that the output did not take"),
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
