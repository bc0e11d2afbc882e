//! A viewer's moves from one relay to another, and whether they lost frames.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::RunTime;

/// A missing frame is attributed to a move if the viewer notices it within this time before or after the move.
const ATTRIBUTION_DURATION: Duration = Duration::from_secs(1);

/// One move of a playing viewer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Move {
    /// The index of the relay that the viewer left.
    pub relay: u16,
    /// When the next relay took over.
    pub time: RunTime,
    /// Whether the viewer says that it moved for its zone or for rebalancing, and no frame was missing around that time.
    pub is_planned: bool,
}

/// The moves of one viewer.
#[derive(Default)]
pub(super) struct ViewerMoves {
    /// In the order of time.
    pub moves: Vec<Move>,
    /// Whether the viewer has announced its next move as planned.
    pub is_next_planned: bool,
    last_loss_time: Option<RunTime>,
}

impl ViewerMoves {
    pub(super) fn add_move(&mut self, now: RunTime, relay: u16) {
        let is_lossless = self.last_loss_time.is_none_or(|time| now - time > ATTRIBUTION_DURATION);
        let is_planned = std::mem::take(&mut self.is_next_planned) && is_lossless;
        self.moves.push(Move { relay, time: now, is_planned });
    }

    /// Records that a frame which was accepted at `now` followed a missing one.
    pub(super) fn add_loss(&mut self, now: RunTime) {
        self.last_loss_time = Some(now);
        for recent in self.moves.iter_mut().rev().take_while(|recent| now - recent.time <= ATTRIBUTION_DURATION) {
            recent.is_planned = false;
        }
    }
}
