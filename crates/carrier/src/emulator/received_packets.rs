//! The received packets of one packet number space, and Chromium's rules for acknowledging them.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use blindrelay_proto::Instant;

use crate::frame::{ACK, ACK_DELAY_UNIT_US, write_varints};

/// The default `max_ack_delay`, which both peers use.
pub const MAX_ACK_DELAY: Duration = Duration::from_millis(25);
/// The resolution of Chromium's timers, and the delay of its acknowledgements during the handshake.
pub const TIMER_GRANULARITY: Duration = Duration::from_millis(1);
/// Every second packet is acknowledged before this packet number.
const FIRST_DECIMATED_NUMBER: u64 = 100;
/// From `FIRST_DECIMATED_NUMBER` on, an acknowledgement follows this many packets, or a quarter of a round trip.
const DECIMATED_PACKET_COUNT: u32 = 10;
/// Each of this many packets after a gap is acknowledged at once.
const GAP_PACKET_COUNT: u64 = 4;
const MAX_RANGE_COUNT: usize = 255;

#[derive(Default)]
pub struct ReceivedPackets {
    /// Ascending, and not adjacent.
    ranges: VecDeque<Range<u64>>,
    /// Lower packet numbers are no longer acknowledged or accepted.
    least_number: u64,
    /// When the packet with the largest number arrived.
    largest_time: Instant,
    unacknowledged_count: u32,
    pub ack_deadline: Option<Instant>,
}

impl ReceivedPackets {
    pub fn get_next_number(&self) -> u64 {
        self.ranges.back().map_or(0, |range| range.end)
    }

    /// Returns false if `number` is a duplicate.
    pub fn insert_number(&mut self, now: Instant, number: u64) -> bool {
        if number >= self.get_next_number() {
            self.largest_time = now;
        }
        if let Some(range) = self.ranges.back_mut().filter(|range| range.end == number) {
            range.end += 1;
            return true;
        }
        let index = self.ranges.partition_point(|range| range.end <= number);
        if number < self.least_number || self.ranges.get(index).is_some_and(|range| range.contains(&number)) {
            return false;
        }
        let has_successor = self.ranges.get(index).is_some_and(|range| range.start == number + 1);
        let end = has_successor.then(|| self.ranges.remove(index)).flatten().map_or(number + 1, |range| range.end);
        match index.checked_sub(1).map(|index| &mut self.ranges[index]).filter(|range| range.end == number) {
            Some(predecessor) => predecessor.end = end,
            None => self.ranges.insert(index, number..end),
        }
        if self.ranges.len() > MAX_RANGE_COUNT {
            self.remove_numbers_below(self.ranges[1].start);
        }
        true
    }

    /// Schedules the acknowledgement of the ack-eliciting packet `number`. `min_rtt` is `None` for a long header.
    pub fn schedule_ack(&mut self, now: Instant, number: u64, min_rtt: Option<Duration>) {
        self.unacknowledged_count += 1;
        let (packet_count, delay) = match min_rtt {
            None => (2, TIMER_GRANULARITY),
            Some(_) if number < FIRST_DECIMATED_NUMBER => (2, MAX_ACK_DELAY),
            Some(min_rtt) => (DECIMATED_PACKET_COUNT, (min_rtt / 4).clamp(TIMER_GRANULARITY, MAX_ACK_DELAY)),
        };
        let is_irregular = self.ranges.back().is_some_and(|last| {
            number + 1 < last.end || (self.ranges.len() > 1 && last.end - last.start <= GAP_PACKET_COUNT)
        });
        let deadline = if is_irregular || self.unacknowledged_count >= packet_count { now } else { now + delay };
        self.ack_deadline = Some(self.ack_deadline.map_or(deadline, |earlier| earlier.min(deadline)));
    }

    /// Stops acknowledging the packets before `number`, which must be one that was received.
    pub fn remove_numbers_below(&mut self, number: u64) {
        self.least_number = self.least_number.max(number);
        while self.ranges.pop_front_if(|range| range.end <= number).is_some() {}
        if let Some(first) = self.ranges.front_mut() {
            first.start = first.start.max(number);
        }
    }

    /// Appends an ACK frame if one is scheduled, and returns the largest packet number in it.
    pub fn write_ack(&mut self, now: Instant, output: &mut Vec<u8>) -> Option<u64> {
        self.ack_deadline.take()?;
        self.unacknowledged_count = 0;
        let mut ranges = self.ranges.iter().rev();
        let mut previous = ranges.next()?;
        let (largest, delay) = (previous.end - 1, (now - self.largest_time).as_micros() as u64 / ACK_DELAY_UNIT_US);
        write_varints(output, &[ACK.into(), largest, delay, ranges.len() as u64, largest - previous.start]);
        for range in ranges {
            write_varints(output, &[previous.start - range.end - 1, range.end - 1 - range.start]);
            previous = range;
        }
        Some(largest)
    }
}
