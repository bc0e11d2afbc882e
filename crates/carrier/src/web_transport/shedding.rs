//! A server with many sessions sheds acknowledgements in both directions. See `journal/browser-capacity.md`.
//!
//! Chromium acknowledges every second packet on a lossy link, and the server needs only a sample of that. The kernel drops
//! the rest, which it recognizes by their length. A handshake needs every packet, so a connection's first ID has a tag
//! that tells the kernel its age.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use blindrelay_net::ShortPacketFilter;
use blindrelay_proto::gateway_message::MIN_PADDED_LENGTH;
use blindrelay_proto::{Entropy, Instant};

use super::config::CONNECTION_ID_LENGTH;
use super::established::DATAGRAM_PREFIX;
use crate::frame::TAG_LENGTH;
use crate::session::HANDSHAKE_TIMEOUT;

/// A server with fewer sessions has the time for all acknowledgements.
pub const MIN_SESSION_COUNT: usize = 256;
/// The shortest packet with a datagram of a link: its flags, ID, number, frame and tag.
const MIN_PACKET_LENGTH: usize = 1 + CONNECTION_ID_LENGTH + 1 + DATAGRAM_PREFIX.len() + MIN_PADDED_LENGTH + TAG_LENGTH;
/// One of this many shorter packets passes. Key updates and the length of packet numbers need one every few seconds.
const SAMPLE_INTERVAL: u32 = 16;
/// How long one tag is issued, and how many earlier ones are exempt with it at least.
const TAG_DURATION: Duration = Duration::from_secs(1);
const PREVIOUS_TAG_COUNT: u16 = 2;

/// While a handshake holds it, and for at most [`HANDSHAKE_TIMEOUT`], the filter passes its tag and all later ones.
#[derive(Clone, Default)]
pub struct Exemption(Arc<()>);

/// Counts the time in tags, from a random start.
pub struct TagClock {
    offset: u16,
    /// The start of each recent tag's last handshake, oldest first.
    exemptions: VecDeque<(Instant, Exemption)>,
}

impl TagClock {
    pub fn new(entropy: &mut Entropy) -> Self {
        Self { offset: u16::from_le_bytes(entropy.generate_array()), exemptions: VecDeque::new() }
    }

    /// Returns the exemption of a handshake that starts at `now`.
    pub fn exempt_tag(&mut self, now: Instant) -> Exemption {
        self.exemptions.retain(|(time, _)| now < *time + HANDSHAKE_TIMEOUT);
        let has_current_tag = self.exemptions.back().is_some_and(|(time, _)| self.get_tag(*time) == self.get_tag(now));
        let exemption = self.exemptions.pop_back_if(|_| has_current_tag).unwrap_or_default().1;
        self.exemptions.push_back((now, exemption.clone()));
        exemption
    }

    pub fn get_tag(&self, now: Instant) -> u16 {
        ((now.as_micros() / TAG_DURATION.as_micros() as u64) as u16).wrapping_add(self.offset)
    }

    /// Returns the filter for the time until the tag changes.
    pub fn create_filter(&self, now: Instant) -> ShortPacketFilter {
        let tag = self.get_tag(now);
        let oldest = (self.exemptions.iter())
            .find(|(time, exemption)| now < *time + HANDSHAKE_TIMEOUT && Arc::strong_count(&exemption.0) > 1);
        let previous_count =
            oldest.map_or(0, |(time, _)| tag.wrapping_sub(self.get_tag(*time))).max(PREVIOUS_TAG_COUNT);
        ShortPacketFilter {
            min_length: MIN_PACKET_LENGTH,
            sample_interval: SAMPLE_INTERVAL,
            first_exempt_tag: tag.wrapping_sub(previous_count),
            exempt_tag_count: previous_count + 1,
        }
    }
}
