//! Which sealed frames the ingest relay has confirmed, and how long an input that can wait must do so.

use std::collections::VecDeque;
use std::time::Duration;

use blindrelay_e2ee::OutgoingFrame;
use blindrelay_proto::timeouts::DELIVERY_TIMEOUT;
use blindrelay_proto::{Counters, Instant};
use blindrelay_session::receipt::{FrameCounts, Receipt};
use blindrelay_session::{Hold, get_cache_share};
use blindrelay_transport::LinkStatus;

use crate::bitrate::EncoderRate;

/// A receipt is requested at this interval while bundles are unconfirmed.
const REQUEST_INTERVAL: Duration = Duration::from_millis(500);
/// The interval at the end of the broadcast, and while the window is full.
const SHORT_REQUEST_INTERVAL: Duration = Duration::from_millis(50);
/// The window limits the unconfirmed bytes of a blocking input: to `MIN_WINDOW_LENGTH` plus the bytes that were confirmed
/// within about `WINDOW_DURATION_S`, and to `MAX_CACHE_SHARE` of the cache.
const MIN_WINDOW_LENGTH: f64 = 16_000.0;
const WINDOW_DURATION_S: f64 = 1.5;
const MAX_CACHE_SHARE: f64 = 0.5;
/// A full window counts as this backlog.
const FULL_WINDOW_BACKLOG: Duration = Duration::from_millis(600);
/// An uplink counts as saturated for `SATURATION_DURATION` after a receipt that leaves a bundle of this age unconfirmed.
const SATURATED_AGE: Duration = Duration::from_secs(1);
const SATURATION_DURATION: Duration = Duration::from_secs(4);
/// Above the bytes that sealing adds to a payload.
const FRAME_OVERHEAD: usize = 64;

/// Whether the source of a frame obeys [`PublisherNode::get_backlog`](super::PublisherNode::get_backlog).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum InputMode {
    /// It cannot be slowed. A slow uplink drops video first, and then whatever is 3 s old.
    Live,
    /// It waits while the backlog exceeds 0.5 s. Its frames are repaired and resent for up to 9 s.
    Blocking,
}

struct UnconfirmedBundle {
    sequence: u64,
    finish_time: Instant,
    /// The frames up to the end of the bundle.
    frame_counts: FrameCounts,
    length: usize,
    /// Its frames of the input, and the generation of the last one.
    input_frame_count: u64,
    generation: u64,
}

/// Lasts while the newest frame is of a blocking input, or one of those may be pending.
#[derive(Default)]
struct HoldPeriod {
    is_blocking: bool,
    deadline: Instant,
}

impl HoldPeriod {
    fn record_frame(&mut self, now: Instant, mode: InputMode) {
        self.is_blocking = mode == InputMode::Blocking;
        if self.is_blocking {
            self.deadline = now + DELIVERY_TIMEOUT;
        }
    }

    fn contains(&self, time: Instant) -> bool {
        self.is_blocking || time < self.deadline
    }
}

/// Each sealed frame is pending until it is settled once, as delivered or as undelivered.
#[derive(Default)]
pub struct DeliveryTracker {
    /// The bundles with frames, and the one that ends the broadcast.
    bundles: VecDeque<UnconfirmedBundle>,
    /// The bundles that the relay has confirmed, and whose generation some viewers may lack. They stay pending, but cause
    /// no backlog.
    undistributed_bundles: VecDeque<UnconfirmedBundle>,
    /// The frames of the input in the open bundle, and the generation of the newest frame.
    open_frame_count: u64,
    generation: u64,
    /// The bytes of `bundles`, and of the open bundle.
    unconfirmed_length: usize,
    open_length: usize,
    /// The exponentially decayed total of the confirmed bytes, as of `last_receipt`.
    confirmed_length: f64,
    /// The time over which they were confirmed, with the same decay.
    confirmed_duration_s: f64,
    last_receipt: Instant,
    encoder_rate: EncoderRate,
    sealed_counts: FrameCounts,
    settled_counts: FrameCounts,
    /// The indexes in layer 0 of the unsettled frames that only carry extensions. The totals omit them.
    carrier_indexes: VecDeque<u64>,
    last_request: Instant,
    hold: HoldPeriod,
    video_hold: HoldPeriod,
    /// Until when `confirmed_length` shows the rate of the uplink, and not that of the input.
    saturation_end: Instant,
    /// Whether the latest settled bundle was not confirmed within `DELIVERY_TIMEOUT`. Nothing then waits for receipts.
    has_timed_out: bool,
    /// The sequence number of the bundle that ends the broadcast, until it is confirmed.
    end_sequence: Option<u64>,
}

impl DeliveryTracker {
    /// Records a frame of the open bundle that was sealed under `generation`.
    pub fn record_frame(&mut self, now: Instant, frame: &OutgoingFrame, generation: u64, mode: InputMode) {
        self.open_frame_count += 1;
        self.generation = generation;
        self.encoder_rate.record_frame(now, FRAME_OVERHEAD);
        self.sealed_counts[usize::from(frame.get_layer())] += 1;
        self.open_length += frame.get_content_length() + FRAME_OVERHEAD;
        self.hold.record_frame(now, mode);
        if frame.get_layer() > 0 {
            self.video_hold.record_frame(now, mode);
        }
    }

    /// Records a sealed frame of the open bundle that has only extensions, of `length` bytes.
    pub fn record_carrier(&mut self, length: usize) {
        self.carrier_indexes.push_back(self.sealed_counts[0]);
        self.sealed_counts[0] += 1;
        self.open_length += length + FRAME_OVERHEAD;
    }

    /// Returns the index in layer 0 of the next audio, data or carrier frame.
    pub fn get_next_base_index(&self) -> u64 {
        self.sealed_counts[0]
    }

    /// Records that the open bundle was finished with this `sequence` number, and whether it `ends_broadcast`.
    pub fn record_bundle(&mut self, now: Instant, sequence: u64, ends_broadcast: bool) {
        let length = std::mem::take(&mut self.open_length);
        if ends_broadcast {
            self.end_sequence = Some(sequence);
        } else if length == 0 {
            return;
        }
        self.unconfirmed_length += length;
        self.bundles.push_back(UnconfirmedBundle {
            sequence,
            finish_time: now,
            frame_counts: self.sealed_counts,
            length,
            input_frame_count: std::mem::take(&mut self.open_frame_count),
            generation: self.generation,
        });
    }

    /// Settles the frames that `receipt` covers, up to `distributed_generation`, and returns how many were delivered.
    pub fn handle_receipt(&mut self, now: Instant, receipt: &Receipt, distributed_generation: u64) -> u64 {
        let mut delivered_count = 0;
        for (layer, start) in self.settled_counts.iter_mut().enumerate() {
            let end = receipt.frame_counts[layer].clamp(*start, self.sealed_counts[layer]);
            let missing_counts =
                receipt.gaps[layer].iter().map(|gap| gap.end.min(end).saturating_sub(gap.start.max(*start)));
            delivered_count += missing_counts.fold(end - *start, u64::saturating_sub);
            *start = end;
        }
        while let Some(index) = self.carrier_indexes.pop_front_if(|index| *index < self.settled_counts[0]) {
            let is_delivered = !receipt.gaps[0].iter().any(|gap| gap.contains(&index));
            delivered_count = delivered_count.saturating_sub(is_delivered.into());
        }
        let confirmed_bundles = self.bundles.iter().take_while(|bundle| bundle.sequence <= receipt.sequence);
        for bundle in confirmed_bundles.filter(|bundle| bundle.generation > distributed_generation) {
            let input_frame_count = bundle.input_frame_count.min(delivered_count);
            delivered_count -= input_frame_count;
            self.undistributed_bundles.push_back(UnconfirmedBundle { input_frame_count, ..*bundle });
        }
        let previous_length = self.unconfirmed_length;
        if self.remove_bundles(|bundle| bundle.sequence <= receipt.sequence) {
            self.has_timed_out = false;
            if self.bundles.front().is_some_and(|bundle| now >= bundle.finish_time + SATURATED_AGE) {
                self.saturation_end = now + SATURATION_DURATION;
            }
        }
        let elapsed_s = (now - std::mem::replace(&mut self.last_receipt, now)).as_secs_f64();
        let decay = WINDOW_DURATION_S / (WINDOW_DURATION_S + elapsed_s);
        self.confirmed_length *= decay;
        self.confirmed_duration_s = self.confirmed_duration_s * decay + elapsed_s.min(WINDOW_DURATION_S);
        self.confirmed_length += (previous_length - self.unconfirmed_length) as f64;
        self.end_sequence.take_if(|sequence| *sequence <= receipt.sequence);
        delivered_count
    }

    /// Settles the confirmed frames up to `distributed_generation` as delivered, and returns their number.
    pub fn settle_distributed_frames(&mut self, distributed_generation: u64) -> u64 {
        let bundles = &mut self.undistributed_bundles;
        std::iter::from_fn(|| bundles.pop_front_if(|bundle| bundle.generation <= distributed_generation))
            .map(|bundle| bundle.input_frame_count)
            .sum()
    }

    /// Settles the bundles that are older than `DELIVERY_TIMEOUT` as undelivered.
    pub fn expire_bundles(&mut self, now: Instant, counters: &mut Counters) {
        while let Some(bundle) = self.undistributed_bundles.pop_front_if(|it| now >= it.finish_time + DELIVERY_TIMEOUT)
        {
            counters.add("frame_key_undistributed", bundle.input_frame_count);
        }
        self.has_timed_out |= self.remove_bundles(|bundle| now >= bundle.finish_time + DELIVERY_TIMEOUT);
    }

    /// Removes the oldest bundles while `is_settled` holds, and returns whether there were any.
    fn remove_bundles(&mut self, is_settled: impl Fn(&UnconfirmedBundle) -> bool) -> bool {
        let bundle_count = self.bundles.len();
        while let Some(bundle) = self.bundles.pop_front_if(|bundle| is_settled(bundle)) {
            self.unconfirmed_length -= bundle.length;
            self.settled_counts =
                std::array::from_fn(|layer| self.settled_counts[layer].max(bundle.frame_counts[layer]));
        }
        self.carrier_indexes.retain(|index| *index >= self.settled_counts[0]);
        self.bundles.len() < bundle_count
    }

    pub fn get_pending_count(&self) -> u64 {
        self.undistributed_bundles.iter().map(|bundle| bundle.input_frame_count).sum::<u64>()
            + self.sealed_counts.iter().sum::<u64>()
            - self.settled_counts.iter().sum::<u64>()
            - self.carrier_indexes.len() as u64
    }

    /// Returns the payload bytes per second for a link with `status`. On a saturated uplink the confirmed rate limits them.
    pub fn estimate_rate(&mut self, now: Instant, status: &LinkStatus) -> Option<f64> {
        let is_saturated = now < self.saturation_end;
        let max_rate = if is_saturated { self.confirmed_length / self.confirmed_duration_s } else { f64::INFINITY };
        self.encoder_rate.update_rate(now, status, status.get_media_rate(), max_rate)
    }

    pub fn has_unconfirmed_end(&self) -> bool {
        self.end_sequence.is_some()
    }

    /// Returns the bundles that the feeds must deliver.
    pub fn get_hold(&self, now: Instant) -> Option<Hold> {
        let oldest = self.bundles.front().filter(|_| !self.has_timed_out);
        let sequence = oldest.map_or(u64::MAX, |bundle| bundle.sequence);
        self.hold.contains(now).then_some(Hold { sequence, includes_video: self.video_hold.contains(now) })
    }

    /// Returns the backlog that the receipts show on a link with this `rtt`. It does not depend on an estimate of the
    /// rate, which a shaper inflates. While no link is fed, the unconfirmed bytes count too, at `fallback_rate`.
    pub fn get_backlog(&self, now: Instant, rtt: Duration, fallback_rate: Option<f64>) -> Duration {
        if !self.hold.contains(now) || self.has_timed_out {
            return Duration::ZERO;
        }
        let age = self.bundles.front().map_or(Duration::ZERO, |bundle| now - bundle.finish_time);
        let window_backlog = if self.is_window_full() { FULL_WINDOW_BACKLOG } else { Duration::ZERO };
        let send_duration_s =
            fallback_rate.map_or(0.0, |rate| (self.unconfirmed_length + self.open_length) as f64 / rate);
        age.saturating_sub(REQUEST_INTERVAL * 2 + rtt).max(Duration::from_secs_f64(send_duration_s)).max(window_backlog)
    }

    fn is_window_full(&self) -> bool {
        let length = self.unconfirmed_length + self.open_length;
        length as f64 > MIN_WINDOW_LENGTH + self.confirmed_length
            || get_cache_share(self.bundles.len(), length) > MAX_CACHE_SHARE
    }

    /// Returns when the next receipt is to be requested.
    pub fn get_request_time(&self) -> Option<Instant> {
        let is_urgent = self.end_sequence.is_some() || (self.hold.contains(self.last_request) && self.is_window_full());
        let interval = if is_urgent { SHORT_REQUEST_INTERVAL } else { REQUEST_INTERVAL };
        Some((self.last_request + interval).max(self.bundles.front()?.finish_time + SHORT_REQUEST_INTERVAL))
    }

    /// Returns the frame counts for a request, if one is due.
    pub fn poll_request(&mut self, now: Instant) -> Option<FrameCounts> {
        self.get_request_time().filter(|time| *time <= now)?;
        self.last_request = now;
        Some(self.settled_counts)
    }
}

#[test]
fn false_or_repeated_receipts_settle_no_frame_twice() {
    use blindrelay_e2ee::Frame;
    use blindrelay_proto::Track;

    let mut tracker = DeliveryTracker::default();
    let frame = Frame { track: Track::Audio, is_keyframe: false, payload: Default::default() }.into();
    (0..10).for_each(|_| tracker.record_frame(Instant::ZERO, &frame, 1, InputMode::Blocking));
    tracker.record_bundle(Instant::ZERO, 1, false);
    let mut receipt = Receipt { frame_counts: [4; _], ..Receipt::default() };
    receipt.gaps[0] = vec![1..2, 6..u64::MAX];
    assert_eq!([(); 2].map(|()| tracker.handle_receipt(Instant::ZERO, &receipt, 1)), [3, 0]);
    assert_eq!(tracker.get_pending_count(), 6);
    receipt.frame_counts = [u64::MAX; _];
    receipt.gaps[0].push(0..u64::MAX);
    assert_eq!((tracker.handle_receipt(Instant::ZERO, &receipt, 1), tracker.get_pending_count()), (0, 0));
}
