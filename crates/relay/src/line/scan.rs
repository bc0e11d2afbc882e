//! Asks all other relays for a line's reporter, in batches, when the best-ranked ones do not have it.

use std::collections::BTreeSet;
use std::time::Duration;

use blindrelay_proto::{Instant, StreamId};
use blindrelay_session::message::{Message, Presence};
use blindrelay_session::{RelaySelector, SelectorEvent};
use blindrelay_transport::LinkId;

use super::transit_links::{LINK_COUNT, create_selector, rank_other_relays, send_transit_hello};
use crate::Context;

/// After a relay's failure, the reporter arrives at the next one within this time.
const START_DELAY: Duration = Duration::from_secs(1);
/// The pause between two passes over all relays.
const PASS_INTERVAL: Duration = Duration::from_secs(10);
const BATCH_RELAY_COUNT: usize = 12;
/// A relay that has not answered by then is skipped in this pass.
const BATCH_TIMEOUT: Duration = Duration::from_secs(2);

struct Batch {
    selector: RelaySelector,
    /// The ranks, within the batch, of the relays that have not answered.
    pending_ranks: BTreeSet<usize>,
    deadline: Instant,
}

pub struct Scan {
    stream: StreamId,
    batch: Option<Batch>,
    /// The rank at which a pass starts. The transit's own links cover the better ones.
    first_rank: usize,
    /// The rank of the next batch's first relay.
    next_rank: usize,
    pass_start: Instant,
    /// Whether a pass has ended without finding the reporter.
    pub has_failed: bool,
}

impl Scan {
    pub fn new(now: Instant, stream: StreamId) -> Self {
        Self::from_rank(now, stream, LINK_COUNT)
    }

    fn from_rank(now: Instant, stream: StreamId, first_rank: usize) -> Self {
        Self {
            stream,
            batch: None,
            first_rank,
            next_rank: first_rank,
            pass_start: now + START_DELAY,
            has_failed: false,
        }
    }

    pub fn selector(&self) -> Option<&RelaySelector> {
        self.batch.as_ref().map(|batch| &batch.selector)
    }

    pub fn selector_mut(&mut self) -> Option<&mut RelaySelector> {
        self.batch.as_mut().map(|batch| &mut batch.selector)
    }

    /// Processes a message on a link of the batch, and returns whether that link's relay has the reporter.
    pub fn handle_message(&mut self, now: Instant, link: LinkId, message: &Message) -> bool {
        let Some(batch) = &mut self.batch else { return false };
        match (message, batch.selector.get_rank(link)) {
            (Message::Welcome { .. }, _) => batch.selector.report_progress(now, link),
            // Only a relay's first answer counts.
            (Message::Presence(_) | Message::Refusal { .. }, Some(rank)) => {
                return batch.pending_ranks.remove(&rank) && matches!(message, Message::Presence(Presence::Direct));
            }
            _ => {}
        }
        false
    }

    pub fn advance(&mut self, context: &mut Context<'_>) {
        let now = context.now.instant;
        if let Some(mut batch) = self.batch.take_if(|batch| batch.pending_ranks.is_empty() || now >= batch.deadline) {
            batch.selector.close(context.endpoint);
        }
        if self.batch.is_none() && now >= self.pass_start {
            self.start_batch(context);
        }
        let Some(batch) = &mut self.batch else { return };
        batch.selector.advance(now, context.endpoint);
        while let Some(event) = batch.selector.poll_event() {
            if let SelectorEvent::Activated(link) = event {
                send_transit_hello(context, link, self.stream);
            }
        }
    }

    /// Starts the next batch if the worker's rate limit allows it, or ends the pass.
    fn start_batch(&mut self, context: &mut Context<'_>) {
        let now = context.now.instant;
        let relay_count = context.config.trust.manifest().map_or(0, |manifest| manifest.relays.len());
        if self.next_rank + 1 >= relay_count {
            *self = Self {
                pass_start: now + PASS_INTERVAL,
                has_failed: true,
                ..Self::from_rank(now, self.stream, self.first_rank)
            };
        } else if context.call_load.admit_scan_batch(now) {
            let relays = rank_other_relays(context.config, &self.stream);
            let relays = Vec::from_iter(relays.into_iter().skip(self.next_rank).take(BATCH_RELAY_COUNT));
            self.next_rank += BATCH_RELAY_COUNT;
            self.batch = Some(Batch {
                selector: create_selector(&self.stream, relays.len(), &relays),
                pending_ranks: (0..relays.len()).collect(),
                deadline: now + BATCH_TIMEOUT,
            });
        }
    }

    /// Closes the links of the batch, and delays the next pass as for a new scan.
    pub fn reset_pass(&mut self, context: &mut Context<'_>) {
        if let Some(selector) = self.selector_mut() {
            selector.close(context.endpoint);
        }
        *self = Self::from_rank(context.now.instant, self.stream, self.first_rank);
    }

    /// Delays the next batch, and the end of the pass, while the transit connects to a relay that claims the reporter.
    pub fn delay_pass(&mut self, now: Instant) {
        self.pass_start = now + BATCH_TIMEOUT;
        // That relay takes one of the transit's links.
        self.first_rank = LINK_COUNT - 1;
    }
}
