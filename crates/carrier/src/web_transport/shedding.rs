//! A server with many sessions sheds acknowledgements in both directions. See `journal/browser-capacity.md`.
//!
//! Chromium acknowledges every second packet on a lossy link, and the server needs only a sample of that. The kernel drops
//! the rest, which it recognizes by their length. A handshake needs every packet, so a connection's first ID has a tag
//! by which the kernel exempts it.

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
/// How long one tag is issued. Few sessions share a tag, so a slow handshake exempts few others.
const TAG_DURATION: Duration = Duration::from_millis(2);
/// The tags of one **period**, in which the filter changes at most twice. The kernel compiles each filter.
const PERIOD_TAG_COUNT: u64 = 64;

/// While a session holds it, and for at most [`HANDSHAKE_TIMEOUT`], the filter passes its tag.
#[derive(Clone, Default)]
pub struct Exemption(Arc<()>);

/// Counts the time in tags, from a random start.
pub struct TagClock {
    offset: u16,
    /// The start of each recent tag's last handshake, oldest first.
    exemptions: VecDeque<(Instant, Exemption)>,
    filter: ShortPacketFilter,
    /// The period for which `filter` is valid.
    filter_period: Option<u64>,
}

fn count_tags(time: Instant) -> u64 {
    time.as_micros() / TAG_DURATION.as_micros() as u64
}

impl TagClock {
    pub fn new(entropy: &mut Entropy) -> Self {
        let filter = ShortPacketFilter {
            min_length: MIN_PACKET_LENGTH,
            sample_interval: SAMPLE_INTERVAL,
            first_exempt_tag: 0,
            exempt_tag_count: 0,
            listed_tags: Vec::new(),
        };
        let offset = u16::from_le_bytes(entropy.generate_array());
        Self { offset, exemptions: VecDeque::new(), filter, filter_period: None }
    }

    /// Returns the exemption of a handshake that starts at `now`.
    pub fn exempt_tag(&mut self, now: Instant) -> Exemption {
        while self.exemptions.pop_front_if(|(time, _)| now >= *time + HANDSHAKE_TIMEOUT).is_some() {}
        let has_current_tag = self.exemptions.back().is_some_and(|(time, _)| count_tags(*time) == count_tags(now));
        let exemption = self.exemptions.pop_back_if(|_| has_current_tag).unwrap_or_default().1;
        self.exemptions.push_back((now, exemption.clone()));
        if self.filter.exempt_tag_count == 0 {
            self.filter_period = None;
        }
        exemption
    }

    pub fn get_tag(&self, now: Instant) -> u16 {
        (count_tags(now) as u16).wrapping_add(self.offset)
    }

    /// Returns the filter for `now`. It lists the oldest exempt tags. Its range has the others, and the rest of the period.
    pub fn update_filter(&mut self, now: Instant) -> &ShortPacketFilter {
        let period = count_tags(now) / PERIOD_TAG_COUNT;
        if self.filter_period.replace(period) != Some(period) {
            let is_held = |exemption: &Exemption| Arc::strong_count(&exemption.0) > 1;
            self.exemptions.retain(|(time, exemption)| now < *time + HANDSHAKE_TIMEOUT && is_held(exemption));
            let earlier_count =
                self.exemptions.partition_point(|(time, _)| count_tags(*time) / PERIOD_TAG_COUNT < period);
            let listed_count = earlier_count.min(ShortPacketFilter::MAX_LISTED_COUNT);
            let listed_tags = self.exemptions.range(..listed_count).map(|(time, _)| self.get_tag(*time)).collect();
            self.filter.listed_tags = listed_tags;
            (self.filter.first_exempt_tag, self.filter.exempt_tag_count) =
                self.exemptions.get(listed_count).map_or((0, 0), |(time, _)| {
                    (self.get_tag(*time), ((period + 1) * PERIOD_TAG_COUNT - count_tags(*time)) as u16)
                });
        }
        &self.filter
    }
}

#[test]
fn filter_passes_every_held_tag_and_few_others() {
    // With the second interval, more tags are held than a filter can list.
    for (slow_interval, max_other_count) in [(50, 64), (5, 1000)] {
        let (mut clock, mut held) = (TagClock::new(&mut Entropy::from_seed(1)), Vec::new());
        let get_time = |index: u64| Instant::from_micros(index * 3100);
        for index in 0..2000 {
            held.push((index, clock.get_tag(get_time(index)), clock.exempt_tag(get_time(index))));
            held.retain(|(start, ..)| start % slow_interval == 0 || index < start + 60);
            let filter = clock.update_filter(get_time(index)).clone();
            assert!(held.iter().all(|(_, tag, _)| filter.is_exempt(*tag)), "index {index}");
            let exempt_count = (0..=index).filter(|start| filter.is_exempt(clock.get_tag(get_time(*start)))).count();
            assert!(exempt_count <= held.len() + max_other_count, "{exempt_count} tags at index {index}");
        }
    }
}
