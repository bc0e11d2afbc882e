//! When a publisher's generations activate and expire, and which epochs a joiner gets.

use std::collections::VecDeque;
use std::time::Duration;

use blindrelay_proto::bundle::MAX_LAYER_COUNT;
use blindrelay_proto::timeouts::{KEYFRAME_REQUEST_INTERVAL, MAX_KEYFRAME_AGE};
use blindrelay_proto::{Instant, Track};
use zeroize::Zeroizing;

use super::limits::{FRESHNESS_WINDOW, MAX_KEY_WAIT, VALIDITY};
use super::share_source::DRAW_INTERVAL;
use super::signal::GrantedKeys;
use crate::epoch::Epoch;
use crate::frame::{OutgoingFrame, SealError};
use crate::sealer::FrameSealer;

/// From the storing of an update at the ingest relay to its activation, so that viewers have their slices.
const ACTIVATION_LEAD: Duration = Duration::from_millis(450);
/// The lead grows by one microsecond for this many bytes of the update.
const LEAD_BYTES_PER_MICROSECOND: u64 = 4;
/// A joiner's relay may lag the publisher by this much, so a younger keyframe may not be its newest.
const MIN_HISTORY: Duration = Duration::from_millis(1500);
/// A joiner gets no epoch that ended longer ago, because it would reject the frames as stale.
const MAX_HISTORY: Duration = FRESHNESS_WINDOW;
/// A member that handshakes again gets the epochs of this period, for which it keeps frames that lack a key.
const MEMBER_HISTORY: Duration = MAX_KEY_WAIT;
/// A stream counts as audio only this long after its last video frame.
const VIDEO_TIMEOUT: Duration = Duration::from_secs(5);
/// Keyframes that follow each other more closely are remembered as one, which bounds their number.
const KEYFRAME_RESOLUTION: Duration = Duration::from_millis(20);
/// The viewers of a failed distributor get the generations that it lacks only if the roster answers until another has
/// admitted them. That is usually within this time of the last draw that it has stored.
const MOVE_DURATION: Duration = Duration::from_millis(1800);
/// So such a generation activates only under a later view, or while no outage shows: the newest view has arrived within
/// `MAX_VIEW_SILENCE`, and is younger than `MAX_PARTIAL_VIEW_AGE`. In an outage, the last complete generation outlasts both.
const MAX_VIEW_SILENCE: Duration = VALIDITY.saturating_sub(MOVE_DURATION);
const MAX_PARTIAL_VIEW_AGE: Duration = Duration::from_millis(1250);

struct PendingGeneration {
    epoch: Epoch,
    valid_until: Instant,
    /// When its share was drawn, if other processes decide who gets it. No later view time extends it.
    drawn_at: Option<Instant>,
    /// Whether a relay has an update with the generation. It seals no frame before that, because no viewer could open it.
    is_stored: bool,
    /// `None` until relays have the updates of all distributors.
    activate_at: Option<Instant>,
    lead: Duration,
}

impl PendingGeneration {
    /// Returns whether it may replace an expired generation, given the views of `schedule`.
    fn is_usable(&self, now: Instant, schedule: &KeySchedule) -> bool {
        let move_end = self.drawn_at.map_or(Instant::ZERO, |time| time + (MOVE_DURATION - DRAW_INTERVAL));
        let has_roster = schedule.view_time >= Some(move_end) || schedule.has_roster(now);
        now < self.valid_until && (self.activate_at.is_some() || (self.is_stored && has_roster))
    }
}

pub struct KeySchedule {
    pub sealer: FrameSealer,
    view_time: Option<Instant>,
    view_arrived_at: Instant,
    /// New views extend this generation and later ones.
    first_unfrozen_generation: u64,
    /// The `drawn_at` of the active generation.
    active_drawn_at: Option<Instant>,
    pending: VecDeque<PendingGeneration>,
    /// Epochs that sealed frames, with the time of their last frame.
    retired: VecDeque<(Epoch, Instant)>,
    last_frame_at: Instant,
    last_video_at: Option<Instant>,
    /// For each rendition, the newest keyframe that is between `MIN_HISTORY` and `MAX_HISTORY` old, and all younger ones.
    keyframe_times: [VecDeque<Instant>; MAX_LAYER_COUNT],
    next_keyframe_request: Instant,
    /// Whether a restarted viewer waits for the next keyframe, which has not been requested yet.
    is_keyframe_awaited: bool,
}

impl KeySchedule {
    pub fn new(sealer: FrameSealer) -> Self {
        Self {
            sealer,
            view_time: None,
            view_arrived_at: Instant::ZERO,
            first_unfrozen_generation: 0,
            active_drawn_at: None,
            pending: VecDeque::new(),
            retired: VecDeque::new(),
            last_frame_at: Instant::ZERO,
            last_video_at: None,
            keyframe_times: Default::default(),
            next_keyframe_request: Instant::ZERO,
            is_keyframe_awaited: false,
        }
    }

    /// Returns whether the newest view is recent enough for a new generation to be valid at `now`.
    pub fn is_view_fresh(&self, now: Instant) -> bool {
        now < self.compute_valid_until()
    }

    pub fn view_time(&self) -> Option<Instant> {
        self.view_time
    }

    /// Returns whether the views show no outage of the roster.
    pub fn has_roster(&self, now: Instant) -> bool {
        now < self.view_arrived_at + MAX_VIEW_SILENCE
            && self.view_time.is_some_and(|time| now < time + MAX_PARTIAL_VIEW_AGE)
    }

    /// Returns whether the viewers of a distributor that is silent since `reported_at` count as moved. Views that arrive
    /// late would show that only after a pause, so a distant publisher does not wait for them.
    pub fn may_assume_move(&self, reported_at: Instant) -> bool {
        let is_distant = |time| self.view_arrived_at >= time + MAX_VIEW_SILENCE;
        self.view_time.is_some_and(|time| time >= reported_at + MOVE_DURATION || is_distant(time))
    }

    pub fn is_paused(&self, now: Instant) -> bool {
        now >= self.sealer.valid_until && !self.pending.iter().any(|pending| pending.is_usable(now, self))
    }

    /// Records the view time from which new generations are valid.
    pub fn handle_view_time(&mut self, now: Instant, view_time: Instant) {
        if self.view_time < Some(view_time) {
            (self.view_time, self.view_arrived_at) = (Some(view_time), now);
        }
    }

    /// Extends the generations that are not frozen. The caller first freezes those that have expired, and those that a
    /// viewer or distributor holds which was removed before `view_time`.
    pub fn extend_generations(&mut self, view_time: Instant) {
        let compute_expiry =
            |drawn_at: Option<Instant>| drawn_at.map_or(view_time, |time| time.min(view_time)) + VALIDITY;
        if self.sealer.get_epoch().is_some_and(|epoch| epoch.generation() >= self.first_unfrozen_generation) {
            self.sealer.valid_until = self.sealer.valid_until.max(compute_expiry(self.active_drawn_at));
        }
        for generation in &mut self.pending {
            if generation.epoch.generation() >= self.first_unfrozen_generation {
                generation.valid_until = generation.valid_until.max(compute_expiry(generation.drawn_at));
            }
        }
    }

    fn compute_valid_until(&self) -> Instant {
        self.view_time.map_or(Instant::ZERO, |view_time| view_time + VALIDITY)
    }

    /// Fixes the expiry of every generation before `next_generation` for good.
    pub fn freeze(&mut self, next_generation: u64) {
        self.first_unfrozen_generation = next_generation;
    }

    /// Adds a generation that no revoked subscriber can unwrap.
    pub fn push_generation(&mut self, epoch: Epoch, update_length: usize, drawn_at: Option<Instant>) {
        self.pending.push_back(PendingGeneration {
            epoch,
            valid_until: self.compute_valid_until(),
            drawn_at,
            is_stored: false,
            activate_at: None,
            lead: ACTIVATION_LEAD + Duration::from_micros(update_length as u64 / LEAD_BYTES_PER_MICROSECOND),
        });
    }

    /// Adds the generation of a share that was drawn at `now`. External distributors release it under later views.
    pub fn push_shared_generation(&mut self, now: Instant, epoch: Epoch) {
        while self.pending.pop_front_if(|generation| now >= generation.valid_until).is_some() {}
        self.push_generation(epoch, 0, Some(now));
    }

    /// Lets `generation` and its predecessors replace one that has expired. The oldest goes first, so the viewers of a
    /// working distributor have had its key for longest.
    pub fn mark_usable(&mut self, generation: u64) {
        let stored = self.pending.iter_mut().take_while(|pending| pending.epoch.generation() <= generation);
        stored.for_each(|pending| pending.is_stored = true);
    }

    /// Starts the lead time of `generation` and its predecessors. A viewer needs their slices in order.
    pub fn handle_update_stored(&mut self, now: Instant, generation: u64) {
        self.mark_usable(generation);
        let mut earliest = now;
        for pending in self.pending.iter_mut().take_while(|pending| pending.epoch.generation() <= generation) {
            earliest = *pending.activate_at.get_or_insert(earliest.max(now + pending.lead));
        }
    }

    /// Activates and ratchets as far as `now` requires, and erases the epochs that no joiner may get.
    pub fn refresh(&mut self, now: Instant) {
        let due_index =
            self.pending.iter().rposition(|generation| generation.activate_at.is_some_and(|time| time <= now));
        self.activate_pending(due_index);
        if now >= self.sealer.valid_until {
            self.activate_pending(self.pending.iter().position(|pending| pending.is_usable(now, self)));
        }
        self.retired.extend(self.sealer.ratchet_if_due(now).map(|epoch| (epoch, self.last_frame_at)));
        while self.retired.pop_front_if(|(_, last_frame_at)| now - *last_frame_at > MAX_HISTORY).is_some() {}
        for times in &mut self.keyframe_times {
            while times.get(1).is_some_and(|&time| now - time >= MIN_HISTORY) {
                times.pop_front();
            }
            while times.pop_front_if(|time| now - *time > MAX_HISTORY).is_some() {}
        }
    }

    fn activate_pending(&mut self, index: Option<usize>) {
        if let Some(generation) = index.and_then(|index| self.pending.drain(..=index).next_back()) {
            self.active_drawn_at = generation.drawn_at;
            let retired_epoch = self.sealer.activate(generation.epoch, generation.valid_until);
            self.retired.extend(retired_epoch.map(|epoch| (epoch, self.last_frame_at)));
        }
    }

    pub fn seal_frame(
        &mut self,
        now: Instant,
        frame: &OutgoingFrame,
        continues_picture: bool,
    ) -> Result<u64, SealError> {
        self.refresh(now);
        let counter = self.sealer.seal_rendition(now, frame, continues_picture)?;
        self.last_frame_at = now;
        if frame.frame.track == Track::Video {
            self.last_video_at = Some(now);
            self.is_keyframe_awaited &= !frame.frame.is_keyframe;
            let times = &mut self.keyframe_times[usize::from(frame.rendition)];
            if frame.frame.is_keyframe && times.back().is_none_or(|&time| now - time >= KEYFRAME_RESOLUTION) {
                times.push_back(now);
            }
        }
        Ok(counter)
    }

    fn has_video(&self, now: Instant) -> bool {
        self.last_video_at.is_some_and(|time| now - time <= VIDEO_TIMEOUT)
    }

    /// Returns the earliest readable step of each generation, from a joiner's first keyframe through the pending ones.
    /// A device that is a member since `member_since` may read back to that instant, within `MEMBER_HISTORY`.
    fn list_epochs(&mut self, now: Instant, member_since: Option<Instant>) -> Vec<&Epoch> {
        self.refresh(now);
        let keyframe_time = self.keyframe_times.iter().flatten().min().copied();
        let member_start = member_since.map(|member_since| member_since.max(now - MEMBER_HISTORY));
        let start = [keyframe_time, member_start].into_iter().flatten().fold(now - MIN_HISTORY, Instant::min);
        let mut epochs: Vec<_> = (self.retired.iter())
            .filter_map(|(epoch, last_frame_at)| (*last_frame_at >= start).then_some(epoch))
            .chain(self.sealer.get_epoch())
            .chain(self.pending.iter().map(|generation| &generation.epoch))
            .collect();
        epochs.dedup_by_key(|epoch| epoch.generation());
        epochs
    }

    /// Returns the keys of a grant for a device that is a member since `member_since`, or for a joiner.
    pub fn collect_epochs(&mut self, now: Instant, member_since: Option<Instant>) -> GrantedKeys {
        let copy_key = |epoch: &Epoch| (epoch.key_id, Zeroizing::new(epoch.base_key.as_bytes().to_vec()));
        GrantedKeys::Epochs(self.list_epochs(now, member_since).into_iter().map(copy_key).collect())
    }

    /// Returns the oldest generation that a joiner needs, or 0 without any.
    pub fn find_first_generation(&mut self, now: Instant) -> u64 {
        self.list_epochs(now, None).first().map_or(0, |epoch| epoch.generation())
    }

    /// Records an admission at `now`, and returns whether it should ask the media source for a keyframe.
    pub fn record_admission(&mut self, now: Instant, may_refuse_keyframe: bool) -> bool {
        let is_due = self.poll_keyframe_request(now);
        self.is_keyframe_awaited |= may_refuse_keyframe && !is_due;
        is_due
    }

    /// Returns whether a deferred request is due. It has the same conditions as that of an admission, so restarts do
    /// not raise the rate of keyframes.
    pub fn poll_deferred_keyframe_request(&mut self, now: Instant) -> bool {
        let is_due = self.is_keyframe_awaited && self.poll_keyframe_request(now);
        self.is_keyframe_awaited &= !is_due;
        is_due
    }

    fn poll_keyframe_request(&mut self, now: Instant) -> bool {
        let is_due = now >= self.next_keyframe_request
            && self.has_video(now)
            && self.keyframe_times.iter().flatten().all(|&time| now - time > MAX_KEYFRAME_AGE);
        if is_due {
            self.next_keyframe_request = now + KEYFRAME_REQUEST_INTERVAL;
        }
        is_due
    }
}
