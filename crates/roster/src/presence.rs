//! When a node last heard from the publisher of each channel.

use std::collections::BTreeMap;
use std::time::Duration;

use blindrelay_proto::{Incarnation, Instant, StreamId};

use crate::message::{Heartbeat, PublisherStatus};

/// A channel is vacant once its publisher has been silent for this long, which is ten probes.
const VACANCY_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Presence {
    /// When the node began to serve. It could receive from no publisher before that.
    serving_time: Instant,
    heartbeats: BTreeMap<StreamId, (Instant, Heartbeat)>,
}

impl Presence {
    pub fn start_serving(&mut self, now: Instant) {
        self.serving_time = now;
    }

    /// Records `heartbeat`, unless its sender is superseded by the channel's `highest` incarnation.
    pub fn handle_heartbeat(
        &mut self,
        now: Instant,
        channel: StreamId,
        heartbeat: Heartbeat,
        highest: Option<Incarnation>,
    ) {
        if highest.is_some_and(|highest| highest.number <= heartbeat.incarnation_number) {
            self.heartbeats.insert(channel, (now, heartbeat));
        }
    }

    pub fn is_vacant(&self, now: Instant, channel: &StreamId, highest: Option<Incarnation>) -> bool {
        let heard_time = self.heartbeats.get(channel).map(|(time, _)| *time).unwrap_or_default();
        highest.is_none() || now >= heard_time.max(self.serving_time) + VACANCY_TIMEOUT
    }

    pub fn get_status(&self, now: Instant, channel: &StreamId) -> Option<PublisherStatus> {
        let (time, Heartbeat { view_age, input_idle, .. }) = *self.heartbeats.get(channel)?;
        Some(PublisherStatus { silence: now - time, view_age, input_idle })
    }
}
