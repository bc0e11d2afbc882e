//! What recorders know before a run starts: when frames are captured, and when events happen.

use std::ops::Range;
use std::time::Duration;

use blindrelay_proto::Track;
use blindrelay_proto::timeouts::VIEW_LEASE;

use super::RunTime;
use crate::scenario::{Action, Effect, Scenario, Target};

/// The end of a run starts no attempts and sends no counted frames for this long.
pub const TAIL_DURATION: Duration = Duration::from_secs(3);
/// Steady delivery excludes this much time after a client's start and after an event's end.
pub const SETTLING_DURATION: Duration = Duration::from_secs(3);
/// Replaces [`SETTLING_DURATION`] after a publisher's restart.
pub const RESTART_SETTLING_DURATION: Duration = Duration::from_secs(5);
/// A driver applies a fault within this time of its schedule. Only a frame that was sent later proves a resumption.
pub const FAULT_TOLERANCE: Duration = Duration::from_millis(100);

const MICROS_PER_SECOND: u64 = 1_000_000;

/// The capture times of a source, which continue while its sender is paused or dead.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CaptureGrid {
    /// The capture time of frame 0 of each track.
    pub phase_us: u64,
    /// Whether the source captures 50 audio frames a second.
    pub has_audio: bool,
    /// Whether the source captures 30 video frames a second.
    pub has_video: bool,
    /// The mean payload length of an audio frame.
    pub mean_audio_length: u32,
    /// The mean payload length of a video frame, keyframes included.
    pub mean_video_length: u32,
}

impl CaptureGrid {
    /// Returns when frame `index` of `track` is captured.
    #[inline]
    pub fn get_capture_time(&self, track: Track, index: u32) -> RunTime {
        let offset_us = match track {
            Track::Video => u64::from(index) * MICROS_PER_SECOND / 30,
            Track::Audio | Track::Data => u64::from(index) * MICROS_PER_SECOND / 50,
        };
        RunTime::from_micros(self.phase_us + offset_us)
    }

    /// Returns the index of the first frame of `track` that is captured at or after `time`.
    pub fn find_index(&self, track: Track, time: RunTime) -> u32 {
        let frames_per_second = if track == Track::Video { 30 } else { 50 };
        (time.as_micros().saturating_sub(self.phase_us) * frames_per_second).div_ceil(MICROS_PER_SECOND) as u32
    }

    /// Returns the number of frames of `track` that are captured during `interval`.
    pub fn count_frames(&self, track: Track, interval: &Range<RunTime>) -> u64 {
        let is_present = if track == Track::Video { self.has_video } else { self.has_audio };
        let count = self.find_index(track, interval.end).saturating_sub(self.find_index(track, interval.start));
        if is_present { u64::from(count) } else { 0 }
    }
}

/// What interrupted a receiver.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Interruption {
    /// The scenario's event `event_index` hit some relays.
    RelayFault {
        /// The index in the scenario's events.
        event_index: u16,
    },
    /// The last generation that a failed key distributor can have given to its viewers has expired.
    DistributorFault,
    /// The receiver's source port changed.
    Rebind,
    /// The publisher of `stream` started again, or failed while it had a standby.
    PublisherRestart {
        /// The index of the stream.
        stream: u32,
    },
}

/// The times of a scenario that decide which frames and attempts count.
#[derive(Clone, Debug, Default)]
pub struct Schedule {
    /// When the run ends.
    pub end: RunTime,
    /// When the last ramp ends.
    pub ramp_end: RunTime,
    /// The capture times that steady delivery excludes, ordered and disjoint.
    pub unsteady_intervals: Vec<Range<RunTime>>,
    /// The instants from which resumptions are timed, in order.
    pub interruptions: Vec<(RunTime, Interruption)>,
}

impl Schedule {
    /// Returns the schedule of the validated `scenario`.
    pub fn new(scenario: &Scenario) -> Self {
        let end = RunTime::ZERO + scenario.get_duration();
        let mut schedule = Self { end, ramp_end: RunTime::ZERO + scenario.get_ramp_end(), ..Self::default() };
        let mut intervals = Vec::new();
        for (event_index, event) in (0..).zip(&scenario.events) {
            let start = RunTime::ZERO + event.start;
            let event_end = start + event.duration.unwrap_or_default();
            match &event.action {
                Action::Fault { effect, target: Target::Publisher(name), .. } => {
                    let earlier = scenario.broadcasts.iter().take_while(|broadcast| broadcast.name != *name);
                    let stream = earlier.map(|broadcast| broadcast.stream_count).sum();
                    let has_standby = scenario.broadcasts.iter().any(|other| other.name == *name && other.standby);
                    let restart_time = match effect {
                        Effect::Kill(_) | Effect::Pause | Effect::Partition { .. } if has_standby => Some(start),
                        Effect::Kill(_) => event.duration.map(|_| event_end),
                        _ => None,
                    };
                    if let Some(time) = restart_time {
                        schedule.interruptions.push((time, Interruption::PublisherRestart { stream }));
                        // The return of a publisher that a standby has replaced must disturb nobody.
                        intervals.push(start..time + RESTART_SETTLING_DURATION);
                        continue;
                    }
                }
                Action::Fault { effect, target: Target::Relay(_), .. } => {
                    let is_harmless = matches!(effect, Effect::Tamper(tamper) if !tamper.is_replacing);
                    if !is_harmless && !matches!(effect, Effect::SetLink(_)) {
                        schedule.interruptions.push((start, Interruption::RelayFault { event_index }));
                    }
                }
                Action::Fault { effect, target: Target::RandomDistributor | Target::AllDistributors, .. }
                    if !matches!(effect, Effect::SetLink(_)) =>
                {
                    schedule.interruptions.push((start + VIEW_LEASE, Interruption::DistributorFault));
                }
                _ => {}
            }
            intervals.push(start..event_end + SETTLING_DURATION);
        }
        schedule.interruptions.sort_by_key(|(time, _)| *time);
        intervals.sort_by_key(|interval| interval.start);
        for interval in intervals {
            match schedule.unsteady_intervals.last_mut() {
                Some(last) if interval.start <= last.end => last.end = last.end.max(interval.end),
                _ => schedule.unsteady_intervals.push(interval),
            }
        }
        schedule
    }

    /// Returns the end of the time in which attempts start and counted frames are captured.
    pub fn get_counted_end(&self) -> RunTime {
        self.end - TAIL_DURATION
    }

    /// Iterates over the parts of `interval` that no event affects.
    pub(super) fn split_steady(&self, interval: Range<RunTime>) -> impl Iterator<Item = Range<RunTime>> {
        let starts = [RunTime::ZERO].into_iter().chain(self.unsteady_intervals.iter().map(|unsteady| unsteady.end));
        let ends = self.unsteady_intervals.iter().map(|unsteady| unsteady.start).chain([self.end]);
        let parts = starts.zip(ends).map(move |(start, end)| start.max(interval.start)..end.min(interval.end));
        parts.filter(|part| !part.is_empty())
    }
}

/// Returns the index of the second that contains `time`.
#[inline]
pub fn get_second(time: RunTime) -> u32 {
    (time.as_micros() / MICROS_PER_SECOND) as u32
}

/// Returns the start of second `index`.
#[inline]
pub(super) fn get_second_start(index: u32) -> RunTime {
    RunTime::from_micros(u64::from(index) * MICROS_PER_SECOND)
}
