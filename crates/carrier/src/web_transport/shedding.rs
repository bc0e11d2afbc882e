//! A server with many sessions sheds acknowledgements in both directions. See `journal/browser-capacity.md`.
//!
//! Chromium acknowledges every second packet on a lossy link, and the server needs only a sample of that. The kernel drops
//! the rest, which it recognizes by their length. A handshake needs every packet, so a connection's first ID has a tag
//! that tells the kernel its age.

use std::time::Duration;

use blindrelay_net::ShortPacketFilter;
use blindrelay_proto::gateway_message::MIN_PADDED_LENGTH;
use blindrelay_proto::{Entropy, Instant};

use super::config::CONNECTION_ID_LENGTH;
use super::established::DATAGRAM_PREFIX;
use crate::frame::TAG_LENGTH;

/// A server with fewer sessions has the time for all acknowledgements.
pub const MIN_SESSION_COUNT: usize = 256;
/// The shortest packet with a datagram of a link: its flags, ID, number, frame and tag.
const MIN_PACKET_LENGTH: usize = 1 + CONNECTION_ID_LENGTH + 1 + DATAGRAM_PREFIX.len() + MIN_PADDED_LENGTH + TAG_LENGTH;
/// One of this many shorter packets passes. Key updates and the length of packet numbers need one every few seconds.
const SAMPLE_INTERVAL: u32 = 16;
/// How long one tag is issued, and how many earlier ones are exempt with it.
const TAG_DURATION: Duration = Duration::from_secs(1);
const PREVIOUS_TAG_COUNT: u16 = 2;

/// Counts the time in tags, from a random start.
pub struct TagClock {
    offset: u16,
}

impl TagClock {
    pub fn new(entropy: &mut Entropy) -> Self {
        Self { offset: u16::from_le_bytes(entropy.generate_array()) }
    }

    pub fn get_tag(&self, now: Instant) -> u16 {
        ((now.as_micros() / TAG_DURATION.as_micros() as u64) as u16).wrapping_add(self.offset)
    }

    /// Returns the filter for the time until the tag changes.
    pub fn create_filter(&self, now: Instant) -> ShortPacketFilter {
        let tag = self.get_tag(now);
        ShortPacketFilter {
            min_length: MIN_PACKET_LENGTH,
            sample_interval: SAMPLE_INTERVAL,
            first_exempt_tag: tag.wrapping_sub(PREVIOUS_TAG_COUNT),
            exempt_tag_count: PREVIOUS_TAG_COUNT + 1,
        }
    }
}
