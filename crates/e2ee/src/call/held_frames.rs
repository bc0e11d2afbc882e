//! Live frames that wait for earlier frames of the default transfer, which keeps the sender's order across both (P4).

use std::collections::VecDeque;
use std::time::Duration;

use super::signal::Checksum;
use crate::frame::{Position, ReceivedFrame};

/// The limits exceed what a call sends within its freshness window.
const MAX_HELD_COUNT: usize = 4096;
const MAX_HELD_LENGTH: usize = 16 << 20;

/// An authentic live frame that no receipt covers yet.
pub struct LiveFrame {
    pub frame: ReceivedFrame,
    /// Counts the live frames of the session.
    pub index: u64,
    pub checksum: Checksum,
    /// How long it had waited when it was sealed.
    pub age: Duration,
    /// As in its trailer.
    pub reliable_count: u64,
}

#[derive(Default)]
pub struct HeldFrames {
    frames: VecDeque<LiveFrame>,
    length: usize,
}

impl HeldFrames {
    /// Appends `live`, and returns how many of the oldest frames that has displaced.
    pub fn push_frame(&mut self, live: LiveFrame) -> u64 {
        self.length += live.frame.frame.payload.len();
        self.frames.push_back(live);
        let mut dropped_count = 0;
        while self.frames.len() > MAX_HELD_COUNT || self.length > MAX_HELD_LENGTH {
            self.pop_frame(|_| true);
            dropped_count += 1;
        }
        dropped_count
    }

    /// Removes the oldest frame if it satisfies `predicate`.
    pub fn pop_frame(&mut self, predicate: impl FnOnce(&LiveFrame) -> bool) -> Option<LiveFrame> {
        self.frames.pop_front_if(|live| predicate(live)).inspect(|live| self.length -= live.frame.frame.payload.len())
    }

    pub fn get_first_position(&self) -> Option<Position> {
        self.frames.front().map(|live| live.frame.position)
    }
}
