//! Turns one receiver's accepted and arrived frames into delivery counts, one second of capture time at a time.
//!
//! A frame counts only if the receiver stays for another second, so frames wait here for one to two seconds.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use blindrelay_proto::Track;
use smallvec::SmallVec;

use super::arrival::{Arrival, FrameId};
use super::schedule::{SETTLING_DURATION, get_second, get_second_start};
use super::{ClientExemptions, DecodedShare, FrameCounts, GroupId, ReceiverInfo, Recorder, RunTime, Series};

/// Frames that are captured this shortly before a receiver leaves are not due to it.
const DEPARTURE_MARGIN: Duration = Duration::from_secs(1);
/// Bounds the difference between the capture time of a frame and the estimate from its timestamp.
const ESTIMATE_TOLERANCE: Duration = Duration::from_millis(100);

/// A frame that the receiver accepted.
#[derive(Clone, Copy, Debug)]
pub(super) struct AcceptedFrame {
    pub id: FrameId,
    pub index: u32,
    pub delay_ms: u16,
    pub track: Track,
    pub is_frozen: bool,
    /// The index of a picture's rendition.
    pub rendition: u8,
    /// Whether the previous picture had another rendition.
    pub is_switch: bool,
}

/// A frame that arrived and was not accepted so far.
struct PendingFrame {
    arrival: Arrival,
    /// An estimate.
    capture_time: RunTime,
    arrival_time: RunTime,
}

fn estimate_capture_time(origin_us: i64, id: FrameId) -> RunTime {
    RunTime::from_micros((origin_us + i64::from(id.timestamp_ms) * 1000).max(0) as u64)
}

pub(super) struct Ledger {
    info: ReceiverInfo,
    steady_start: RunTime,
    /// The capture times that are due and not yet counted. It starts with the first accepted frame.
    uncounted: Option<Range<RunTime>>,
    due_end: RunTime,
    accepted: VecDeque<AcceptedFrame>,
    pending: VecDeque<PendingFrame>,
    /// For each incarnation, the counter after the highest that arrived. A call's incarnations have no order.
    next_counters: SmallVec<[(u64, u32); 1]>,
    /// An incarnation, with the capture time in microseconds that corresponds to its timestamp 0.
    timestamp_origin: Option<(u64, i64)>,
    /// The counts over the whole run and over its steady part, for each of the receiver's series.
    totals: [[FrameCounts; 2]; 2],
    /// The mean lengths of the due frames that were missing after the ramps.
    pub missing_bytes: u64,
    pub exemptions: Arc<ClientExemptions>,
    /// The capture times from each restart of the publisher to the receiver's first frame from it.
    pub readmission_periods: Vec<Range<RunTime>>,
}

impl Ledger {
    pub fn new(info: ReceiverInfo, start: RunTime) -> Self {
        Self {
            info,
            steady_start: start + SETTLING_DURATION,
            uncounted: None,
            due_end: RunTime::from_micros(u64::MAX),
            accepted: VecDeque::new(),
            pending: VecDeque::new(),
            next_counters: SmallVec::new(),
            timestamp_origin: None,
            totals: Default::default(),
            missing_bytes: 0,
            exemptions: Arc::default(),
            readmission_periods: Vec::new(),
        }
    }

    pub fn add_arrival(&mut self, now: RunTime, arrival: Arrival) {
        let estimate = self
            .timestamp_origin
            .filter(|(incarnation, _)| *incarnation == arrival.incarnation)
            .map(|(_, origin_us)| estimate_capture_time(origin_us, arrival.id));
        let index = self.next_counters.iter().rposition(|entry| entry.0 == arrival.incarnation).unwrap_or_else(|| {
            self.next_counters.push((arrival.incarnation, 0));
            self.next_counters.len() - 1
        });
        let next_counter = self.next_counters[index].1;
        let is_in_order = arrival.id.counter >= next_counter;
        let is_new = if is_in_order {
            self.next_counters[index].1 = arrival.id.counter.saturating_add(1);
            true
        } else {
            // A copy, or a frame that another relay skipped. Only the uncounted frames can tell which.
            let uncounted_start = self.uncounted.as_ref().map(|uncounted| uncounted.start + ESTIMATE_TOLERANCE);
            estimate.zip(uncounted_start).is_some_and(|(time, start)| time >= start)
                && !self.accepted.iter().rev().any(|frame| frame.id == arrival.id)
                && !self.pending.iter().any(|pending| pending.arrival.id == arrival.id)
        };
        let time = estimate.unwrap_or(now);
        // P4 forbids accepting a frame that arrives after the freshness window.
        if is_new && now - time < self.info.role.get_freshness_window() && time < self.due_end {
            self.pending.push_back(PendingFrame { arrival, capture_time: time, arrival_time: now });
        }
    }

    pub fn add_accepted(&mut self, recorder: &mut Recorder, now: RunTime, capture_time: RunTime, frame: AcceptedFrame) {
        let pending = match self.pending.front() {
            Some(pending) if pending.arrival.id == frame.id => self.pending.pop_front(),
            _ => self
                .pending
                .iter()
                .position(|pending| pending.arrival.id == frame.id)
                .and_then(|i| self.pending.remove(i)),
        };
        if let Some(PendingFrame { arrival, .. }) = pending {
            let origin_us = capture_time.as_micros() as i64 - i64::from(frame.id.timestamp_ms) * 1000;
            if self.timestamp_origin.replace((arrival.incarnation, origin_us)).map(|old| old.0)
                != Some(arrival.incarnation)
            {
                self.correct_capture_times(arrival.incarnation, origin_us);
            }
        }
        let counted_end = recorder.schedule.get_counted_end().min(self.due_end);
        let uncounted = self.uncounted.get_or_insert(now..counted_end);
        if uncounted.contains(&capture_time) {
            self.accepted.push_back(frame);
        }
        // Frames are accepted in sender order, so a frame that is a second older than this one is final.
        let final_end = get_second_start(get_second(capture_time - DEPARTURE_MARGIN));
        if uncounted.start < final_end.min(uncounted.end) {
            self.count_until(recorder, final_end);
        }
    }

    /// Replaces the arrival times that stood for the capture times of `incarnation` until `origin_us` was known, and
    /// repeats the freshness check of `add_arrival`.
    fn correct_capture_times(&mut self, incarnation: u64, origin_us: i64) {
        self.pending.retain_mut(|pending| {
            if pending.arrival.incarnation == incarnation {
                pending.capture_time = estimate_capture_time(origin_us, pending.arrival.id);
            }
            pending.arrival_time - pending.capture_time < self.info.role.get_freshness_window()
        });
    }

    pub fn close(&mut self, now: RunTime) {
        self.due_end = self.due_end.min(now - DEPARTURE_MARGIN);
        if let Some(uncounted) = &mut self.uncounted {
            uncounted.end = uncounted.end.min(self.due_end);
        }
    }

    pub fn finish(&mut self, recorder: &mut Recorder) {
        self.count_until(recorder, recorder.schedule.end);
        for (&series, [all, steady]) in self.info.role.get_series().iter().zip(&self.totals) {
            let group = recorder.record.groups.entry(self.info.get_group(series)).or_default();
            group.all.add_client(all);
            group.steady.add_client(steady);
            if series == Series::Viewers && all.judged_undecoded_count > 0 {
                recorder.record.decoded_shares.push(DecodedShare {
                    member: self.info.member,
                    link: self.info.link,
                    accepted_count: all.judged_accepted_count,
                    undecoded_count: all.judged_undecoded_count,
                });
            }
        }
    }

    fn count_until(&mut self, recorder: &mut Recorder, end: RunTime) {
        while let Some(uncounted) = self.uncounted.as_mut().filter(|range| range.start < range.end.min(end)) {
            let interval = uncounted.start..get_second_start(get_second(uncounted.start) + 1).min(uncounted.end);
            uncounted.start = interval.end;
            for (series_index, &series) in self.info.role.get_series().iter().enumerate() {
                self.count_second(recorder, series_index, self.info.get_group(series), &interval);
            }
            let grid = self.info.grid;
            self.accepted.retain(|frame| grid.get_capture_time(frame.track, frame.index) >= interval.end);
            self.pending.retain(|pending| pending.capture_time >= interval.end);
        }
    }

    /// Counts the frames of the group `id` that were captured during `interval`, which lies within one second.
    fn count_second(&mut self, recorder: &mut Recorder, series_index: usize, id: GroupId, interval: &Range<RunTime>) {
        let grid = self.info.grid;
        let tracks: &[Track] = match id.series {
            Series::Viewers => &[Track::Audio, Track::Video],
            Series::ViewerAudio | Series::CallAudio => &[Track::Audio],
            Series::CallVideo => &[Track::Video],
        };
        let steady_interval = interval.start.max(self.steady_start)..interval.end;
        let steady_parts: SmallVec<[_; 2]> = recorder.schedule.split_steady(steady_interval).collect();
        let is_steady = |time: RunTime| steady_parts.iter().any(|part| part.contains(&time));
        let group = recorder.record.groups.entry(id).or_default();
        // The audio of viewers is counted twice. Only its other series has a timeline and missing bytes.
        let is_subset = id.series == Series::ViewerAudio;
        let mut second = (!is_subset).then(|| recorder.record.timeline.get_mut(id.series, get_second(interval.start)));

        // Every due video frame starts as frozen.
        let count_due = |part: &Range<RunTime>| {
            let due_count = tracks.iter().map(|track| grid.count_frames(*track, part)).sum();
            let video_count = if tracks.contains(&Track::Video) { grid.count_frames(Track::Video, part) } else { 0 };
            FrameCounts { due_count, video_count, frozen_count: video_count, ..FrameCounts::default() }
        };
        let mut all = count_due(interval);
        let mut steady = FrameCounts::default();
        steady_parts.iter().for_each(|part| steady.merge(&count_due(part)));

        let mut missing_video_count = all.video_count;
        for frame in self.accepted.iter().filter(|frame| tracks.contains(&frame.track)) {
            let capture_time = grid.get_capture_time(frame.track, frame.index);
            if !interval.contains(&capture_time) {
                continue;
            }
            let is_video = frame.track == Track::Video;
            let is_judged = !self.exemptions.excludes_frame(capture_time);
            let count_accepted = |counts: &mut FrameCounts| {
                counts.accepted_count += 1;
                counts.judged_accepted_count += u64::from(is_judged);
                counts.frozen_count -= u64::from(is_video && !frame.is_frozen);
            };
            missing_video_count -= u64::from(is_video);
            count_accepted(&mut all);
            group.all.delay_ms.record_value(frame.delay_ms.into());
            if let Some(second) = &mut second {
                second.delivery.delay_ms.record_value(frame.delay_ms.into());
            }
            if is_steady(capture_time) {
                count_accepted(&mut steady);
                group.rendition_counts[usize::from(frame.rendition)] += u64::from(is_video);
                group.switch_count += u64::from(frame.is_switch);
                group.steady.delay_ms.record_value(frame.delay_ms.into());
            }
        }
        let is_counted = |pending: &&PendingFrame| {
            tracks.contains(&pending.arrival.track) && interval.contains(&pending.capture_time)
        };
        for pending in self.pending.iter().filter(is_counted) {
            let is_exempt =
                [pending.capture_time, pending.arrival_time].iter().any(|time| self.exemptions.excludes_frame(*time))
                    || self.readmission_periods.iter().any(|period| period.contains(&pending.capture_time));
            let counts = FrameCounts {
                undecoded_count: 1,
                judged_undecoded_count: (!is_exempt).into(),
                ..FrameCounts::default()
            };
            all.merge(&counts);
            if is_steady(pending.capture_time) {
                steady.merge(&counts);
            }
        }

        if !is_subset && all.judged_undecoded_count > 0 {
            let (second, count) = (get_second(interval.start), all.judged_undecoded_count);
            tracing::debug!(member = %self.info.member, second, count, "arriving frames were not decoded");
        }
        if !is_subset && interval.start >= recorder.schedule.ramp_end {
            let missing_audio_count = all.due_count - all.accepted_count - missing_video_count;
            self.missing_bytes += missing_audio_count * u64::from(grid.mean_audio_length)
                + missing_video_count * u64::from(grid.mean_video_length);
        }
        if let Some(second) = second {
            second.delivery.add_client(&all);
        }
        self.totals[series_index][0].merge(&all);
        self.totals[series_index][1].merge(&steady);
    }
}
