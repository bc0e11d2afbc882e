//! Records what one viewer or call party accepts: order, payload and age (P4), and joins and resumptions (P5).

mod resumptions;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use blindrelay_e2ee::ReceivedFrame;
use blindrelay_net::impairment::CompetingStats;
use blindrelay_proto::Track;
use blindrelay_session::FailoverReason;
use blindrelay_transport::Tap;

use self::resumptions::Attempt;
use super::arrival::{ArrivalQueue, ArrivalTap, FrameId};
use super::ledger::{AcceptedFrame, Ledger};
use super::moves::ViewerMoves;
use super::schedule::{get_second, get_second_start};
use super::waits::{LastFrame, MIN_RECORDED_DURATION};
use super::{
    CaptureGrid, Check, ClientExemptions, GroupId, Interruption, Recorder, RunTime, Series, WaitKind, lock,
    round_up_to_ms,
};
use crate::member::Member;

/// A frame may exceed the freshness window by this share, since the product measures age on a clock that drifts.
const DRIFT_TOLERANCE: f64 = 0.01;
/// A receiver that leaves this soon after an interruption says nothing about the time to resume.
const MIN_ABANDONED_DURATION: Duration = Duration::from_secs(1);

/// What the sender wrote into a payload.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamp {
    /// The frame's index on its track of the [`CaptureGrid`].
    pub index: u32,
    /// How often the sender had been restarted.
    pub instance: u32,
    /// Counts the frames of this instance on all tracks.
    pub sequence: u32,
    /// When the frame was handed to the sender.
    pub send_time: RunTime,
    /// The index of a picture's rendition, from the lowest. All renditions of a picture share the other fields.
    pub rendition: u8,
}

/// The result of comparing an accepted frame with what its sender sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Payload {
    /// The bytes and labels are the sender's.
    Genuine(Stamp),
    /// The payload names a frame of the sender, and its bytes or labels differ.
    Corrupt,
    /// The payload is no frame of the sender.
    Foreign,
}

/// The kind of a receiver.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReceiverRole {
    /// Watches a broadcast.
    Viewer {
        /// The index of the stream among those of all broadcasts.
        stream: u32,
    },
    /// Placed a call.
    Caller,
    /// Answered a call.
    Listener,
}

impl ReceiverRole {
    pub(super) fn get_series(self) -> &'static [Series] {
        match self {
            Self::Viewer { .. } => &[Series::Viewers, Series::ViewerAudio],
            Self::Caller | Self::Listener => &[Series::CallAudio, Series::CallVideo],
        }
    }

    /// Returns the age above which a frame must be rejected. The checker does not import the product's constant.
    pub(super) fn get_freshness_window(self) -> Duration {
        Duration::from_secs(if matches!(self, Self::Viewer { .. }) { 10 } else { 2 })
    }

    fn get_playout_deadline(self) -> Duration {
        Duration::from_millis(if matches!(self, Self::Viewer { .. }) { 1000 } else { 400 })
    }
}

/// Describes a receiver.
#[derive(Clone, Copy, Debug)]
pub struct ReceiverInfo {
    /// Who it is.
    pub member: Member,
    /// What it receives.
    pub role: ReceiverRole,
    /// The index of its link profile, in the order of the names.
    pub link: u16,
    /// The capture times of its sender's source.
    pub grid: CaptureGrid,
}

impl ReceiverInfo {
    pub(super) fn get_group(&self, series: Series) -> GroupId {
        let stream = if let ReceiverRole::Viewer { stream } = self.role { stream } else { 0 };
        GroupId { series, link: self.link, stream }
    }

    pub(super) fn get_main_group(&self) -> GroupId {
        self.get_group(self.role.get_series()[0])
    }
}

/// The highest accepted index of one track, and which of the 128 indexes up to it were accepted.
#[derive(Clone, Copy, Default)]
struct IndexWindow {
    next_index: u32,
    accepted_bits: u128,
}

impl IndexWindow {
    /// Marks `index` as accepted. Returns whether it is known to have been accepted before.
    fn insert(&mut self, index: u32) -> bool {
        if index >= self.next_index {
            self.accepted_bits = self.accepted_bits.checked_shl(index + 1 - self.next_index).unwrap_or(0);
            self.next_index = index + 1;
        }
        let bit = 1u128.checked_shl(self.next_index - 1 - index).unwrap_or(0);
        let was_accepted = self.accepted_bits & bit != 0;
        self.accepted_bits |= bit;
        was_accepted
    }
}

/// The recorder of one instance of a viewer, or of the receiving direction of one instance of a call party.
pub struct ReceiverRecorder {
    info: ReceiverInfo,
    start: RunTime,
    close_time: Option<RunTime>,
    is_joined: bool,
    max_age: Duration,
    /// The instance and sequence of the newest accepted frame.
    newest: Option<(u32, u32)>,
    /// `newest` of the viewer's killed instances.
    earlier_newest: Option<(u32, u32)>,
    /// The newest accepted frame before [`close`](Self::close).
    last_frame: Option<LastFrame>,
    /// The newest decodable picture among those, or the frame that ended a join without video.
    last_picture: Option<LastFrame>,
    windows: [IndexWindow; 2],
    /// Whether every video frame since the last keyframe was accepted.
    is_video_decodable: bool,
    /// The rendition of the newest accepted picture.
    rendition: Option<u8>,
    /// If the receiver has reported a gap: the `sequence` that the next frame has if none is missing.
    sequence_after_gap: Option<(u32, u32)>,
    ledger: Ledger,
    arrivals: ArrivalQueue,
    relay: Option<u16>,
    moves: ViewerMoves,
    next_interruption_index: usize,
    attempts: Vec<Attempt>,
    /// The last second in which a frame was accepted.
    playing_second: Option<u32>,
    frame_count: u64,
    arrival_count: u64,
    wire_bytes: u64,
    media_bytes: u64,
}

impl ReceiverRecorder {
    /// Returns the recorder of a receiver whose attempt to join begins at `start`.
    pub fn new(info: ReceiverInfo, start: RunTime) -> Self {
        Self {
            info,
            start,
            close_time: None,
            is_joined: false,
            max_age: info.role.get_freshness_window().mul_f64(1.0 + DRIFT_TOLERANCE),
            newest: None,
            earlier_newest: None,
            last_frame: None,
            last_picture: None,
            windows: Default::default(),
            is_video_decodable: false,
            rendition: None,
            sequence_after_gap: None,
            ledger: Ledger::new(info, start),
            arrivals: ArrivalQueue::default(),
            relay: None,
            moves: ViewerMoves::default(),
            next_interruption_index: 0,
            attempts: Vec::new(),
            playing_second: None,
            frame_count: 0,
            arrival_count: 0,
            wire_bytes: 0,
            media_bytes: 0,
        }
    }

    /// Returns the tap to install in the receiver's node. Without it the report has no `decoded_percent`.
    pub fn create_tap(&self) -> Box<dyn Tap> {
        Box::new(ArrivalTap(self.arrivals.clone()))
    }

    /// Replaces the receiver's exemptions. Call it before the first period that differs begins.
    pub fn set_exemptions(&mut self, exemptions: Arc<ClientExemptions>) {
        self.ledger.exemptions = exemptions;
    }

    /// Returns the instance and sequence of the newest frame that any instance of the receiver has accepted.
    pub fn get_newest_position(&self) -> Option<(u32, u32)> {
        self.newest.max(self.earlier_newest)
    }

    /// Requires every frame to be newer than `position`, which an earlier instance has accepted.
    pub fn set_earlier_position(&mut self, position: Option<(u32, u32)>) {
        self.earlier_newest = position;
    }

    /// Returns whether the receiver has accepted its first keyframe (any frame, if its path carries no video).
    pub fn is_playing(&self) -> bool {
        self.is_joined
    }

    /// Returns the number of frames that [`record_arrivals`](Self::record_arrivals) has dated.
    pub fn arrival_count(&self) -> u64 {
        self.arrival_count
    }

    /// Dates the frames that the tap saw. Call it after each step of the node, before recording the step's frames.
    pub fn record_arrivals(&mut self, now: RunTime) {
        let mut arrivals = lock(&self.arrivals);
        self.arrival_count += arrivals.len() as u64;
        arrivals.drain(..).for_each(|arrival| self.ledger.add_arrival(now, arrival));
    }

    /// Records a frame that the receiver accepted at `now`.
    pub fn record_frame(&mut self, recorder: &mut Recorder, now: RunTime, received: &ReceivedFrame, payload: Payload) {
        let (track, is_keyframe) = (received.frame.track, received.frame.is_keyframe);
        self.start_attempts(recorder, now);
        self.frame_count += 1;
        let previous_instance = self.newest.map(|(instance, _)| instance);
        let expected_index = self.windows[usize::from(track == Track::Video)].next_index;
        let Some(stamp) = self.check_frame(recorder, now, track, payload) else { return };

        let capture_time = self.info.grid.get_capture_time(track, stamp.index);
        let delay = now - capture_time;
        let is_video = track == Track::Video;
        let is_switch = is_video && self.rendition.is_some_and(|rendition| rendition != stamp.rendition);
        if is_video {
            self.is_video_decodable = is_keyframe || (self.is_video_decodable && !is_switch);
            self.rendition = Some(stamp.rendition);
        }
        // Missing video is reported when the video resumes, which may directly follow an audio frame.
        if self.sequence_after_gap.take() == self.newest && stamp.index == expected_index {
            recorder.record.groups.entry(self.info.get_main_group()).or_default().false_gap_count += 1;
        }
        let is_frozen = is_video && (!self.is_video_decodable || delay > self.info.role.get_playout_deadline());
        let id = FrameId { counter: received.position.counter as u32, timestamp_ms: received.timestamp_ms as u32 };
        let delay_ms = round_up_to_ms(delay).min(u16::MAX.into()) as u16;
        let frame =
            AcceptedFrame { id, index: stamp.index, delay_ms, track, is_frozen, rendition: stamp.rendition, is_switch };
        if previous_instance.is_some_and(|instance| instance != stamp.instance) {
            self.end_readmission(recorder, capture_time);
        }
        self.ledger.add_accepted(recorder, now, capture_time, frame);

        if self.close_time.is_some() {
            return;
        }
        let last_frame = Some(LastFrame { time: now, send_time: stamp.send_time, relay: self.relay });
        if !self.is_joined && ((is_video && is_keyframe) || !self.is_video_expected(now)) {
            self.is_joined = true;
            self.record_join(recorder, now);
            self.last_picture = last_frame.filter(|_| self.info.grid.has_video);
        }
        if now >= recorder.schedule.ramp_end {
            self.media_bytes += received.frame.payload.len() as u64;
        }
        if self.playing_second != Some(get_second(now)) {
            self.count_playing_second(recorder, now);
            self.playing_second = Some(get_second(now));
        }
        let is_picture = is_video && self.is_video_decodable;
        if !self.attempts.is_empty() {
            self.advance_attempts(recorder, now, stamp.send_time, is_picture, is_video && !is_frozen);
        }
        self.record_gap_until(recorder, WaitKind::Gap, now);
        if is_picture {
            self.record_gap_until(recorder, WaitKind::VideoGap, now);
            self.last_picture = last_frame;
        }
        self.last_frame = last_frame;
    }

    fn is_video_expected(&self, now: RunTime) -> bool {
        self.info.grid.has_video
            && !self.ledger.exemptions.audio_only_periods.iter().any(|period| period.contains(&now))
    }

    /// Leaves the frames from the publisher's restart until `end` out of the decoded share.
    fn end_readmission(&mut self, recorder: &Recorder, end: RunTime) {
        let last_send_time = self.last_frame.map_or(self.start, |frame| frame.send_time);
        let restart = recorder.list_restarts(self.info.role).find(|time| *time > last_send_time);
        self.ledger.readmission_periods.extend(restart.map(|time| time..end));
    }

    fn get_last_frame(&self, kind: WaitKind) -> Option<LastFrame> {
        if kind.is_video() { self.last_picture } else { self.last_frame }
    }

    fn record_wait(&self, recorder: &mut Recorder, kind: WaitKind, period: Range<RunTime>) {
        recorder.add_wait(&self.info, &self.ledger.exemptions, kind, period, self.get_last_frame(kind));
    }

    #[inline]
    fn record_gap_until(&self, recorder: &mut Recorder, kind: WaitKind, end: RunTime) {
        if let Some(frame) = self.get_last_frame(kind).filter(|frame| end - frame.time >= MIN_RECORDED_DURATION) {
            self.record_wait(recorder, kind, frame.time..end);
        }
    }

    /// Checks P4. Returns the stamp of a frame that is genuine, new and in order.
    fn check_frame(&mut self, recorder: &mut Recorder, now: RunTime, track: Track, payload: Payload) -> Option<Stamp> {
        let role = self.info.role;
        let mut report = |check, detail: &dyn Fn() -> String| {
            recorder.record.outcomes.add_violation(check, || {
                format!("at {:.3} s, {role:?} accepted {track:?} {}", (now - RunTime::ZERO).as_secs_f64(), detail())
            });
        };
        let Payload::Genuine(stamp) = payload else {
            let check = if payload == Payload::Corrupt { Check::WrongPayload } else { Check::ForgedAccepted };
            report(check, &|| format!("with a {payload:?} payload"));
            return None;
        };
        if now - stamp.send_time > self.max_age {
            report(Check::StaleAccepted, &|| {
                format!("frame {} at the age of {:?}", stamp.index, now - stamp.send_time)
            });
        }
        let window = &mut self.windows[usize::from(track == Track::Video)];
        let expected_index = window.next_index;
        let position = Some((stamp.instance, stamp.sequence));
        if window.insert(stamp.index) {
            report(Check::DuplicateAccepted, &|| format!("frame {} again", stamp.index));
            return None;
        }
        if position <= self.earlier_newest {
            let newest = self.earlier_newest;
            report(Check::DuplicateAccepted, &|| format!("{position:?} after {newest:?} in an earlier instance"));
        }
        if position <= self.newest || stamp.index < expected_index {
            let newest = self.newest;
            report(Check::OutOfOrder, &|| format!("(instance, sequence) {position:?} after {newest:?}"));
            return None;
        }
        self.newest = position;
        if expected_index > 0 && stamp.index > expected_index {
            self.moves.add_loss(now);
        }
        self.is_video_decodable &= track != Track::Video || stamp.index == expected_index;
        Some(stamp)
    }

    /// Records a datagram of `length` bytes that a relay sent to the receiver, before the link may drop it.
    #[inline]
    pub fn record_wire_bytes(&mut self, recorder: &Recorder, now: RunTime, length: usize) {
        if now >= recorder.schedule.ramp_end && self.close_time.is_none() {
            self.wire_bytes += length as u64;
        }
    }

    /// Records that the receiver told its user of missing frames.
    pub fn record_gap_event(&mut self) {
        self.sequence_after_gap = self.newest.map(|(instance, sequence)| (instance, sequence + 1));
    }

    /// Records what the competing flows on the receiver's link have delivered.
    pub fn record_competing_flows(&self, recorder: &mut Recorder, stats: CompetingStats) {
        let group = recorder.record.groups.entry(self.info.get_main_group()).or_default();
        group.competing_bytes += stats.byte_count;
        group.competing_us += stats.duration_us;
    }

    /// Records that the receiver now gets its media from the relay `relay_index`.
    pub fn record_relay(&mut self, recorder: &mut Recorder, now: RunTime, relay_index: u16) {
        self.start_attempts(recorder, now);
        let previous = self.relay.replace(relay_index).filter(|previous| *previous != relay_index);
        let is_watching = self.is_joined && self.close_time.is_none() && now < recorder.schedule.get_counted_end();
        if let (Some(previous), ReceiverRole::Viewer { .. }, true) = (previous, self.info.role, is_watching) {
            self.moves.add_move(now, previous);
        }
    }

    /// Records the viewer's `reason` for the move that follows.
    pub fn record_failover(&mut self, reason: FailoverReason) {
        self.moves.is_next_planned = matches!(reason, FailoverReason::Rebalance | FailoverReason::Preference);
    }

    /// Records that the receiver's source port changed.
    pub fn record_rebind(&mut self, now: RunTime) {
        self.start_attempt(Interruption::Rebind, now, now);
    }

    /// Records that the receiver or its peer leaves or is killed, or that its removal is requested.
    /// Later frames are still checked for P4.
    pub fn close(&mut self, recorder: &mut Recorder, now: RunTime) {
        if self.close_time.is_none() {
            self.start_attempts(recorder, now);
            self.close_time = Some(now);
            self.ledger.close(now);
        }
    }

    /// Completes the record. Attempts that are open last until [`close`](Self::close), or else until the run ends.
    pub fn finish(mut self, recorder: &mut Recorder, now: RunTime) {
        let end = self.close_time.unwrap_or(recorder.schedule.end);
        self.record_arrivals(now);
        self.start_attempts(recorder, end);
        self.end_readmission(recorder, end);
        self.ledger.finish(recorder);
        self.record_gap_until(recorder, WaitKind::Gap, end);
        self.record_gap_until(recorder, WaitKind::VideoGap, end);
        for exemption in self.ledger.exemptions.list_reported() {
            if !exemption.get_overlap(&(self.start..end)).is_zero() {
                *recorder.record.exemptions.entry(exemption).or_default() += 1;
            }
        }
        if !self.is_joined && end - self.start >= MIN_ABANDONED_DURATION {
            self.record_join(recorder, end);
        }
        for attempt in std::mem::take(&mut self.attempts) {
            if attempt.resume_time.is_none() {
                self.record_wait(recorder, attempt.get_wait_kind(), attempt.start..end);
            }
            if attempt.is_awaiting_picture {
                self.record_wait(recorder, WaitKind::VideoResumption, attempt.start..end);
            }
            let is_video_known = end - attempt.start >= MIN_ABANDONED_DURATION;
            if is_video_known || attempt.resume_time.is_some() {
                self.record_resumption(recorder, &attempt, end, is_video_known);
            }
        }
        self.count_playing_second(recorder, end);
        for series in self.get_present_series() {
            let seconds = (get_second(self.start)..=get_second(end)).filter(|second| self.is_present(*second, end));
            seconds.for_each(|second| recorder.record.timeline.get_mut(series, second).client_count += 1);
        }
        for &series in self.info.role.get_series() {
            recorder.record.groups.entry(self.info.get_group(series)).or_default().arrival_count += self.arrival_count;
        }
        let group = recorder.record.groups.entry(self.info.get_main_group()).or_default();
        group.wire_bytes += self.wire_bytes;
        group.media_bytes += self.media_bytes + self.ledger.missing_bytes;
        recorder.record.moves.append(&mut self.moves.moves);
        let frame_checks = [
            Check::ForgedAccepted,
            Check::WrongPayload,
            Check::DuplicateAccepted,
            Check::OutOfOrder,
            Check::StaleAccepted,
        ];
        frame_checks.into_iter().for_each(|check| recorder.record.outcomes.add_cases(check, self.frame_count));
    }

    /// Returns whether the receiver, which stayed at least until `end`, was there in the middle of `second`.
    fn is_present(&self, second: u32, end: RunTime) -> bool {
        (self.start..end).contains(&(get_second_start(second) + Duration::from_millis(500)))
    }

    fn count_playing_second(&self, recorder: &mut Recorder, end: RunTime) {
        if let Some(second) = self.playing_second.filter(|second| self.is_present(*second, end)) {
            self.get_present_series()
                .for_each(|series| recorder.record.timeline.get_mut(series, second).playing_count += 1);
        }
    }

    fn get_present_series(&self) -> impl Iterator<Item = Series> + use<> {
        let has_video = self.info.grid.has_video;
        self.info.role.get_series().iter().copied().filter(move |series| match series {
            Series::ViewerAudio => false,
            Series::CallVideo => has_video,
            Series::Viewers | Series::CallAudio => true,
        })
    }

    fn record_join(&self, recorder: &mut Recorder, end: RunTime) {
        self.record_wait(recorder, WaitKind::Join, self.start..end);
        if self.start < recorder.schedule.get_counted_end() {
            recorder.record.groups.entry(self.info.get_main_group()).or_default().join_ms.record(end - self.start);
        }
    }
}
