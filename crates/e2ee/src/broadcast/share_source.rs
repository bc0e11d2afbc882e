//! A sender's side of external distributors: the shares that it draws, and who has stored them.

use std::collections::VecDeque;
use std::time::Duration;

use blindrelay_proto::distribution::{Health, HealthSet, ShareLabel};
use blindrelay_proto::identity::derive_secret;
use blindrelay_proto::timeouts::MAX_RESUME_DURATION;
use blindrelay_proto::{ChannelSecret, DistributorId, Entropy, Instant, Now};
use zeroize::Zeroizing;

use super::offer::{Offer, SHARE_LIFETIME};
use super::schedule::KeySchedule;
use super::share_store::ShareStore;
use crate::audit::SecretName;
use crate::epoch::{Epoch, derive_generation_secret};
use crate::wrap::SecretKey;

/// The interval between two generations.
pub(super) const DRAW_INTERVAL: Duration = Duration::from_millis(500);
/// A distributor counts as silent from this many draws without a report. That is 1.5 s after the first of them, and shortly
/// before the last generation that its viewers have expires.
const SILENT_DRAW_COUNT: u32 = 4;
/// Its viewers may handshake with another one from this many draws without a report.
const MOVE_DRAW_COUNT: u32 = 3;
/// They have a new session after this many further draws during which the roster answers.
const ADMISSION_DRAW_COUNT: u64 = MAX_RESUME_DURATION.div_duration_f64(DRAW_INTERVAL) as u64 + 1;
/// A distributor counts as late this long after its last report. Its viewers learn that before they would leave it.
const LATE_REPORT_AGE: Duration = Duration::from_millis(800);

struct Progress {
    /// `None` stands for the embedded distributor.
    id: Option<DistributorId>,
    /// The newest generation that it has stored at a relay.
    generation: u64,
    reported_at: Instant,
    /// The draws since its last report. Those during an outage of the roster do not count.
    missed_draw_count: u32,
}

impl Progress {
    fn is_silent(&self) -> bool {
        self.missed_draw_count >= SILENT_DRAW_COUNT
    }
}

/// The viewers of one distributor, which may need an admission before they get any generation after `generation`.
struct ViewerMove {
    generation: u64,
    remaining_draw_count: u64,
}

impl ViewerMove {
    fn new(progress: &Progress) -> Self {
        Self { generation: progress.generation, remaining_draw_count: ADMISSION_DRAW_COUNT }
    }
}

pub struct ShareSource {
    /// The offers to the embedded distributor. They hold generation secrets, so its viewers need no channel secret.
    pub embedded: ShareStore,
    channel_secret: ChannelSecret,
    /// The recent offers with the times of their draws, oldest first.
    offers: VecDeque<(Instant, Offer)>,
    generation: u64,
    next_draw: Instant,
    /// The view time at the last draw.
    last_view_time: Instant,
    /// In the order of the header, and then the embedded distributor.
    progress: Vec<Progress>,
    /// At most one for each distributor and generation.
    moves: Vec<ViewerMove>,
}

impl ShareSource {
    pub fn new(now: Instant, channel_secret: ChannelSecret, distributors: &[DistributorId]) -> Self {
        let ids = distributors.iter().copied().map(Some).chain([None]);
        Self {
            embedded: ShareStore::default(),
            channel_secret,
            offers: VecDeque::with_capacity(SHARE_LIFETIME.div_duration_f64(DRAW_INTERVAL) as usize + 1),
            generation: 0,
            next_draw: now,
            last_view_time: Instant::ZERO,
            progress: ids.map(|id| Progress { id, generation: 0, reported_at: now, missed_draw_count: 0 }).collect(),
            moves: Vec::new(),
        }
    }

    /// Returns the generation of the newest share.
    pub fn generation(&self) -> u64 {
        self.generation
    }

    /// Returns when the next share is due, if the view of `schedule` is still fresh then.
    pub fn get_draw_time(&self, schedule: &KeySchedule) -> Option<Instant> {
        schedule.is_view_fresh(self.next_draw).then_some(self.next_draw)
    }

    /// Erases the old shares, and adds a generation to `schedule` if one is due.
    pub fn advance(&mut self, now: Now, schedule: &mut KeySchedule, entropy: &mut Entropy) {
        while self.offers.pop_front_if(|(drawn_at, _)| now.instant >= *drawn_at + SHARE_LIFETIME).is_some() {}
        if now.instant < self.next_draw {
            return;
        }
        self.next_draw = now.instant;
        let Some(view_time) = schedule.view_time().filter(|_| schedule.is_view_fresh(now.instant)) else { return };
        self.next_draw = now.instant + DRAW_INTERVAL;
        self.generation += 1;
        if std::mem::replace(&mut self.last_view_time, view_time) < view_time {
            self.count_draw();
        }
        // A restored memory snapshot may repeat the output of `entropy`.
        let clocks = [now.instant.as_micros().to_be_bytes(), now.wall.0.to_be_bytes()];
        let random = SecretKey::new(entropy.generate_array());
        let share = derive_secret(&Zeroizing::new([&*random, clocks.as_flattened()].concat()), "blindrelay share");
        let auditor = &schedule.sealer.auditor;
        let label = ShareLabel { incarnation: auditor.scope.incarnation, generation: self.generation };
        let secret = derive_generation_secret(&share, &self.channel_secret, &auditor.scope.stream, label);
        let epoch = Epoch::from_generation(self.generation, &*secret);
        auditor.log_secret(SecretName::Share(label), &*share);
        auditor.log_secret(SecretName::Channel, self.channel_secret.as_bytes());
        auditor.log_epoch(&epoch);
        schedule.push_shared_generation(now.instant, epoch);
        // The embedded distributor has no member yet, so each of its grants has the first generation without any update.
        if self.generation == 1 {
            schedule.mark_usable(self.generation);
        }
        let offer = Offer { label, share, age_ms: 0, first_generation: schedule.find_first_generation(now.instant) };
        // An eviction freezes the generation, so in this process no later view is needed.
        self.embedded.insert_offer(now.instant, Offer { share: secret, ..offer }, view_time);
        self.offers.push_back((now.instant, offer));
    }

    /// Counts a draw before which the roster has answered.
    fn count_draw(&mut self) {
        self.moves.iter_mut().for_each(|it| it.remaining_draw_count -= 1);
        self.moves.retain(|it| it.remaining_draw_count > 0);
        for progress in self.progress.iter_mut().filter(|it| !it.is_silent()) {
            progress.missed_draw_count += 1;
            if progress.id.is_some() && progress.missed_draw_count == MOVE_DRAW_COUNT {
                self.moves.push(ViewerMove::new(progress));
            }
        }
    }

    /// Records that the link to `distributor` was replaced. It may have restarted, and so have lost its sessions.
    pub fn handle_new_link(&mut self, distributor: DistributorId) {
        if let Some(progress) = self.progress.iter().find(|it| it.id == Some(distributor) && it.generation > 0)
            && self.moves.iter().all(|it| it.generation != progress.generation)
        {
            self.moves.push(ViewerMove::new(progress));
        }
    }

    /// Returns the newest generation that the viewers of every external distributor can get without the roster.
    pub fn get_distributed_generation(&self) -> u64 {
        let responsive = self.progress.iter().filter(|it| it.id.is_some() && !it.is_silent());
        responsive.map(|it| it.generation).chain(self.moves.iter().map(|it| it.generation)).fold(u64::MAX, u64::min)
    }

    /// Returns the oldest offer from `generation` on.
    pub fn find_offer(&self, now: Instant, generation: u64) -> Option<Offer> {
        let index = self.offers.partition_point(|(_, offer)| offer.label.generation < generation);
        let (drawn_at, offer) = self.offers.get(index)?;
        Some(Offer { age_ms: (now - *drawn_at).as_millis().try_into().ok()?, ..offer.clone() })
    }

    /// Records that `distributor` has stored `generation`. A generation's lead time starts once all distributors have,
    /// except the silent ones whose viewers have had the time to move.
    pub fn handle_stored(
        &mut self,
        now: Instant,
        distributor: Option<DistributorId>,
        generation: u64,
        schedule: &mut KeySchedule,
    ) {
        let is_new = |progress: &&mut Progress| (progress.generation + 1..=self.generation).contains(&generation);
        let Some(progress) = self.progress.iter_mut().find(|it| it.id == distributor).filter(is_new) else { return };
        *progress = Progress { id: distributor, generation, reported_at: now, missed_draw_count: 0 };
        schedule.mark_usable(generation);
        let is_abandoned = |it: &&Progress| it.is_silent() && schedule.may_assume_move(it.reported_at);
        let responsive = self.progress.iter().filter(|progress| !is_abandoned(progress));
        let common_generation = responsive.map(|progress| progress.generation).fold(generation, u64::min);
        schedule.handle_update_stored(now, common_generation);
    }

    /// Returns how many external distributors have stored a generation recently.
    pub fn count_active_distributors(&self) -> usize {
        self.progress.iter().filter(|it| it.id.is_some() && it.generation > 0 && !it.is_silent()).count()
    }

    /// Returns the health of the external distributors while `active_generation` seals frames.
    pub fn get_health(&self, now: Instant, active_generation: u64) -> HealthSet {
        let get_health = |progress: &Progress| match progress {
            _ if progress.is_silent() => Health::Silent,
            _ if now >= progress.reported_at + LATE_REPORT_AGE || progress.generation < active_generation => {
                Health::Late
            }
            _ => Health::OnTime,
        };
        self.progress.iter().filter(|progress| progress.id.is_some()).map(get_health).collect()
    }
}
