//! Finds a line's reporter at another relay, for sources that cannot reach the reporter's relays.
//!
//! This relay then acts as a source there. Neither relay learns the addresses of both parties.

use std::collections::BTreeSet;
use std::time::Duration;

use blindrelay_proto::{Instant, StreamId};
use blindrelay_session::message::{Admission, Message, Presence, get_home_steering};
use blindrelay_session::{Candidate, LinkRole, MessageEndpoint, RelaySelector, SelectorEvent, SelectorPolicy};
use blindrelay_transport::{Event, LinkId};

use crate::Context;

/// The reporter is at the best two relays that it reaches, so this many find it unless it misses the best four.
const POLICY: SelectorPolicy =
    SelectorPolicy { link_count: 4, race_count: 1, prefers_earlier: true, stall_timeout: None };
const CANDIDATE_COUNT: usize = 16;
/// Without a bridge, the search ends this long after the last signal of a source.
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);

pub struct Transit {
    stream: StreamId,
    selector: RelaySelector,
    /// The links whose relay has the reporter.
    present_links: BTreeSet<LinkId>,
    /// The link that carries the sources' signals and media.
    current: Option<LinkId>,
    last_request: Instant,
}

impl Transit {
    pub fn new(context: &Context<'_>, stream: StreamId) -> Self {
        let own_key = context.config.identity.public().signing;
        let relays = context.config.trust.manifest().map(|manifest| manifest.rank_relays(&stream)).unwrap_or_default();
        let other_relays = relays.into_iter().filter(|relay| relay.signing_key != own_key).take(CANDIDATE_COUNT);
        let steering = get_home_steering(&stream);
        let candidates = other_relays.flat_map(|relay| Candidate::from_relay(relay, steering));
        Self {
            stream,
            selector: RelaySelector::new(POLICY, candidates),
            present_links: BTreeSet::new(),
            current: None,
            last_request: context.now.instant,
        }
    }

    pub fn current(&self) -> Option<LinkId> {
        self.current
    }

    pub fn links(&self) -> impl Iterator<Item = LinkId> + '_ {
        self.selector.links()
    }

    pub fn record_request(&mut self, now: Instant) {
        self.last_request = now;
    }

    pub fn is_idle(&self, now: Instant) -> bool {
        now >= self.last_request + IDLE_TIMEOUT
    }

    pub fn handle_event(&mut self, now: Instant, event: &Event) {
        self.selector.handle_event(now, event);
    }

    /// Processes a message about the link itself.
    pub fn handle_message(&mut self, context: &mut Context<'_>, link: LinkId, message: &Message) {
        match message {
            Message::Welcome { .. } => self.selector.report_progress(context.now.instant, link),
            Message::Refusal(refusal) => {
                self.selector.handle_refusal(context.now.instant, link, *refusal, context.endpoint);
            }
            Message::Presence(Presence::Direct) => drop(self.present_links.insert(link)),
            Message::Presence(_) => drop(self.present_links.remove(&link)),
            _ => context.count_drop("unexpected_message"),
        }
    }

    /// Opens links, and keeps the current one for as long as it is healthy and leads to the reporter.
    pub fn advance(&mut self, context: &mut Context<'_>) {
        let now = context.now.instant;
        self.selector.advance(now, context.endpoint);
        while let Some(event) = self.selector.poll_event() {
            match event {
                SelectorEvent::Activated(link) => {
                    let identity = &context.config.identity;
                    let admission = Admission::Transit(identity.public().signing);
                    context.endpoint.set_link_config(link, LinkRole::Call.get_config());
                    context.endpoint.send_hello(link, self.stream, &context.config.trust, admission, identity);
                }
                SelectorEvent::Released(link) => drop(self.present_links.remove(&link)),
            }
        }
        let mut usable_links = self.selector.get_healthy_links(now, context.endpoint);
        usable_links.retain(|link| self.present_links.contains(link));
        self.current = self.current.filter(|link| usable_links.contains(link)).or(usable_links.first().copied());
        self.selector.pin(self.current);
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.selector.poll_timeout()
    }

    pub fn close(mut self, context: &mut Context<'_>) {
        self.selector.close(context.endpoint);
    }
}
