//! The bounded output queues of a state machine (I9).

use std::collections::VecDeque;

use blindrelay_proto::{Counters, Route, codec};
use bytes::Bytes;
use serde::Serialize;

/// Holds a notice for each viewer of a mass removal.
const MAX_SIGNAL_COUNT: usize = 1 << 17;
/// Holds the frames of a receiver's whole buffer at ordinary frame rates.
const MAX_EVENT_COUNT: usize = 1 << 13;

/// Signals and events that the owner has not polled yet, and the counts of what was dropped.
pub struct Output<Event> {
    pub signals: VecDeque<(Route, Bytes)>,
    pub events: VecDeque<Event>,
    pub counters: Counters,
}

impl<Event> Output<Event> {
    pub fn new() -> Self {
        Self { signals: VecDeque::new(), events: VecDeque::new(), counters: Counters::default() }
    }

    pub fn push_signal(&mut self, route: Route, signal: &impl Serialize) {
        self.push_encoded_signal(route, codec::encode(signal).into());
    }

    pub fn push_encoded_signal(&mut self, route: Route, signal: Bytes) {
        if self.signals.len() < MAX_SIGNAL_COUNT {
            self.signals.push_back((route, signal));
        } else {
            self.counters.increment("signal_queue_full");
        }
    }

    /// Drops the oldest event if the queue is full, so that a final event is never lost.
    pub fn push_event(&mut self, event: Event) {
        if self.events.len() == MAX_EVENT_COUNT {
            self.events.pop_front();
            self.counters.increment("event_queue_full");
        }
        self.events.push_back(event);
    }
}

/// Why a signal was dropped.
#[derive(Clone, Copy, Debug, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case", prefix = "signal_")]
pub enum SignalError {
    Malformed,
    /// No session or handshake authenticates it, or it is a replay.
    Unauthentic,
    Duplicate,
    UnknownIncarnation,
    OverLimit,
    Stale,
}

/// The longest signal that is decoded.
const MAX_SIGNAL_LENGTH: usize = 4096;

/// Decodes a signal within the length limit.
pub fn decode_signal<'a, T: serde::Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, SignalError> {
    if bytes.len() > MAX_SIGNAL_LENGTH {
        return Err(SignalError::Malformed);
    }
    codec::decode(bytes).map_err(|_| SignalError::Malformed)
}
