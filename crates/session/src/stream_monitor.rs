//! Compares the links that deliver one incarnation of a stream, and reports the result to the relay selector.

use std::collections::VecDeque;
use std::time::Duration;

use blindrelay_proto::bundle::MAX_LAYER_COUNT;
use blindrelay_proto::timeouts::{SOURCE_TIMEOUT, TRIAL_DURATION};
use blindrelay_proto::{Bundle, Instant};
use blindrelay_transport::LinkId;

use crate::{FailoverReason, RelaySelector};

/// A copy that arrives this much later than the first one is no progress.
const MAX_COPY_DELAY: Duration = TRIAL_DURATION;
const MAX_ARRIVAL_COUNT: usize = 256;
/// A stream that arrives this much later than it once did is suspect.
const MAX_LAG: Duration = TRIAL_DURATION;
/// The sender's clock may be slower than the receiver's by this factor.
const MAX_CLOCK_RATIO: f64 = 1.15;

/// What one bundle shows about the link that delivered it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Delivery {
    /// When the bundle first arrived on any link. A link that repeats or trails another makes no progress of its own.
    pub first_arrival: Instant,
    /// Whether the link has left out no frame that the receiver needs.
    pub is_complete: bool,
    /// Whether it has left out even audio or data, which no bandwidth limit causes before a stall.
    pub has_gap: bool,
}

/// The video without which a delivery is incomplete.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum VideoNeed {
    /// That of a viewer that has stopped its video.
    None,
    /// That of any other viewer.
    OneRendition,
    /// That of a relay.
    AllRenditions,
}

/// The newest bundle of one link.
struct LinkPosition {
    link: LinkId,
    sequence: u64,
    frame_counts: [u64; MAX_LAYER_COUNT],
    /// The rendition of its last picture, or 0.
    rendition: u8,
    /// `None` for its first bundle, which shows no omission yet.
    delivery: Option<Delivery>,
}

/// Follows the authentic bundles of one incarnation, from all links.
pub struct StreamMonitor {
    /// What the receiver needs beside the audio and data.
    pub video_need: VideoNeed,
    /// The sequence numbers of the recent bundles, each with its first arrival.
    arrivals: VecDeque<(u64, Instant)>,
    links: Vec<LinkPosition>,
    /// The timestamp and the arrival of the newest bundle that has a timestamp.
    last_timestamp: Option<(u64, Instant)>,
    lag: Duration,
}

impl StreamMonitor {
    /// Returns a monitor that has seen no bundle.
    pub fn new(video_need: VideoNeed) -> Self {
        Self { video_need, arrivals: VecDeque::new(), links: Vec::new(), last_timestamp: None, lag: Duration::ZERO }
    }

    /// Returns the sequence number of the newest bundle.
    pub fn last_sequence(&self) -> Option<u64> {
        self.arrivals.back().map(|(sequence, _)| *sequence)
    }

    /// Forgets the position of `link`, whose subscription has ended.
    pub fn remove_link(&mut self, link: LinkId) {
        self.links.retain(|position| position.link != link);
    }

    /// Records that `link` delivered a bundle that was not verified, so its next one shows no omission.
    pub fn skip_bundle(&mut self, link: LinkId) {
        if let Some(position) = self.links.iter_mut().find(|position| position.link == link) {
            position.frame_counts = [u64::MAX; MAX_LAYER_COUNT];
        }
    }

    /// Records that the bundle with `sequence` number is here. Returns when it or a later one first arrived, or `None`
    /// if that was more than `MAX_COPY_DELAY` ago.
    pub fn record_sequence(&mut self, now: Instant, sequence: u64) -> Option<Instant> {
        if Some(sequence) > self.last_sequence() {
            while self.arrivals.len() >= MAX_ARRIVAL_COUNT
                || self.arrivals.front().is_some_and(|(_, arrival)| now >= *arrival + MAX_COPY_DELAY)
            {
                self.arrivals.pop_front();
            }
            self.arrivals.push_back((sequence, now));
        }
        let index = self.arrivals.partition_point(|(earlier_sequence, _)| *earlier_sequence < sequence);
        let (found_sequence, first_arrival) = self.arrivals[index];
        let is_known = index > 0 || found_sequence == sequence;
        (is_known && now < first_arrival + MAX_COPY_DELAY).then_some(first_arrival)
    }

    /// Records that `link` delivered the authentic `bundle`, and reports its progress and defects to `selector`.
    /// Returns `None` if the bundle is too old to show anything.
    pub fn record_bundle(
        &mut self,
        now: Instant,
        link: LinkId,
        bundle: &Bundle<'_>,
        selector: &mut RelaySelector,
    ) -> Option<Delivery> {
        if Some(bundle.sequence) > self.last_sequence() {
            self.update_lag(now, bundle);
        }
        let first_arrival = self.record_sequence(now, bundle.sequence);
        let (omission, is_complete) = self.update_position(link, bundle, first_arrival);
        let first_arrival = first_arrival?;
        selector.report_progress(first_arrival, link);
        if let Some(reason) = omission.or((self.lag > MAX_LAG).then_some(FailoverReason::Lag)) {
            selector.report_defect(now, link, reason);
        }
        Some(Delivery { first_arrival, is_complete, has_gap: omission == Some(FailoverReason::WithheldFrames) })
    }

    /// Returns whether `link` leaves out frames that `other_link` is delivering, or may deliver because it is new.
    /// Its bundles must then not be used first, because each would exclude the complete copy.
    pub fn is_outdone(&self, now: Instant, link: LinkId, other_link: LinkId) -> bool {
        let find_delivery = |link| self.links.iter().find(|position| position.link == link)?.delivery;
        let is_current = |delivery: Delivery| delivery.is_complete && now < delivery.first_arrival + SOURCE_TIMEOUT;
        find_delivery(link).is_some_and(|delivery| !delivery.is_complete)
            && find_delivery(other_link).is_none_or(is_current)
    }

    /// Returns what `link` has left out since its previous bundle, according to the signed frame counts, and whether
    /// it now delivers all that the receiver needs.
    fn update_position(
        &mut self,
        link: LinkId,
        bundle: &Bundle<'_>,
        first_arrival: Option<Instant>,
    ) -> (Option<FailoverReason>, bool) {
        let counts = bundle.get_frame_counts();
        let rendition = bundle.frames.iter().map(|frame| frame.header.layer).rfind(|layer| *layer > 0);
        let Some(position) = self.links.iter_mut().find(|position| position.link == link) else {
            self.links.push(LinkPosition {
                link,
                sequence: bundle.sequence,
                frame_counts: counts,
                rendition: rendition.unwrap_or(0),
                delivery: None,
            });
            return (None, true);
        };
        // The bundle after a repeated one lacks nothing.
        if bundle.sequence <= position.sequence {
            return (None, position.delivery.is_none_or(|delivery| delivery.is_complete));
        }
        let preceding_counts = bundle.get_preceding_counts();
        let lacks_frames = |layer: usize| preceding_counts[layer] > position.frame_counts[layer];
        let has_video = bundle.has_video();
        let lacks_video = match self.video_need {
            VideoNeed::None => false,
            VideoNeed::OneRendition => !has_video && lacks_frames(bundle.find_expected_rendition(position.rendition)),
            VideoNeed::AllRenditions => (1..MAX_LAYER_COUNT).any(lacks_frames),
        };
        let lacks_base = lacks_frames(0);
        let omission = if lacks_base {
            Some(FailoverReason::WithheldFrames)
        } else {
            lacks_video.then_some(FailoverReason::MissingLayer)
        };
        // A bundle between two pictures shows nothing about the video.
        let was_complete = position.delivery.is_none_or(|delivery| delivery.is_complete || delivery.has_gap);
        let is_complete = omission.is_none() && (has_video || was_complete || !bundle.offers_video());
        (position.sequence, position.frame_counts) = (bundle.sequence, counts);
        position.rendition = rendition.unwrap_or(position.rendition);
        position.delivery =
            first_arrival.map(|first_arrival| Delivery { first_arrival, is_complete, has_gap: lacks_base });
        (omission, is_complete)
    }

    fn update_lag(&mut self, now: Instant, bundle: &Bundle<'_>) {
        let frame_timestamp_ms = bundle.frames.last().map(|frame| frame.header.timestamp_ms);
        let Some(timestamp_ms) = bundle.heartbeat.map(|heartbeat| heartbeat.timestamp_ms).or(frame_timestamp_ms) else {
            return;
        };
        if let Some((last_timestamp_ms, last_arrival)) = self.last_timestamp {
            let elapsed_ms = timestamp_ms.saturating_sub(last_timestamp_ms).min(u32::MAX.into());
            let allowance = Duration::from_millis(elapsed_ms).mul_f64(MAX_CLOCK_RATIO);
            // A longer interruption is a matter for the stall timeout, and its backlog follows.
            self.lag = (self.lag + (now - last_arrival).min(SOURCE_TIMEOUT)).saturating_sub(allowance);
        }
        self.last_timestamp = Some((timestamp_ms, now));
    }
}
