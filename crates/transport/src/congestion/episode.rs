//! Tests whether the cause of a budget's decrease was a bottleneck.
//!
//! A period of heavy loss causes the same votes as the overflow of a short queue, but ends by itself. A budget grows slowly,
//! so the video would return many seconds later. The first decreases of an **episode** without queue delay are therefore
//! undone once the loss has ended. A bottleneck then overflows once more, and that decrease stands.

use std::time::Duration;

use blindrelay_proto::Instant;

use super::loss::MAX_LINK_LOSS;
use super::sample::HEAVY_LOSS;
use super::votes::{UPDATE_INTERVAL, VOTE_DECAY, Vote};

/// Every link has reported on packets that were sent after a decrease within this time.
const UNDO_DELAY: Duration = UPDATE_INTERVAL.saturating_mul(3);

/// The loss of all links of a budget since its last decrease.
#[derive(Default)]
pub struct Episode {
    /// Exponentially decayed sums over packets.
    expected_count: f64,
    lost_count: f64,
    /// The earliest undo, unless this episode has had one.
    undo_time: Option<Instant>,
}

impl Episode {
    pub fn record_vote(&mut self, vote: &Vote) {
        self.expected_count += vote.expected_count;
        self.lost_count += vote.lost_count;
    }

    /// Records a decrease at `now`, which starts an episode if it `is_first`. It stands if the path `has_queue`.
    pub fn record_decrease(&mut self, now: Instant, is_first: bool, has_queue: bool) {
        let undo_time = (!has_queue && (is_first || self.undo_time.is_some())).then_some(now + UNDO_DELAY);
        *self = Self { undo_time, ..Self::default() };
    }

    /// Returns whether the loss exceeds `MAX_LINK_LOSS` by more than runs of losses explain.
    pub fn has_heavy_loss(&self) -> bool {
        self.lost_count > self.expected_count * MAX_LINK_LOSS + 2.0 * self.expected_count.sqrt()
    }

    /// Returns whether the budget undoes its decreases now. Call it in each update without a decrease.
    pub fn poll_undo(&mut self, now: Instant) -> bool {
        // The margin is two standard deviations of a loss of 50%, because an episode has only one undo.
        let is_clear = self.lost_count + self.expected_count.sqrt() < self.expected_count * HEAVY_LOSS;
        self.expected_count *= 1.0 - VOTE_DECAY;
        self.lost_count *= 1.0 - VOTE_DECAY;
        self.undo_time.take_if(|time| is_clear && now >= *time).is_some()
    }
}

#[test]
fn decreases_without_a_queue_are_undone_once_in_an_episode_when_the_loss_has_ended() {
    let (mut episode, mut now) = (Episode::default(), Instant::ZERO);
    let mut count_undos = |is_first, has_queue, lost_count| {
        episode.record_decrease(now, is_first, has_queue);
        let undos = (0..20).filter(|_| {
            now += UPDATE_INTERVAL;
            episode.record_vote(&Vote { expected_count: 40.0, lost_count, ..Vote::default() });
            episode.poll_undo(now)
        });
        undos.count()
    };
    assert_eq!(count_undos(true, true, 0.0), 0);
    assert_eq!(count_undos(true, false, 20.0), 0);
    assert_eq!(count_undos(false, false, 8.0), 1);
    assert_eq!(count_undos(false, false, 0.0), 0);
}
