//! Finds a line's reporter at another relay, for sources that cannot reach the reporter's relays.
//!
//! This relay then acts as a source there. Neither relay learns the addresses of both parties.

use std::collections::BTreeSet;
use std::time::Duration;

use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{ExchangeKey, Instant, StreamId};
use blindrelay_session::message::{Message, Presence};
use blindrelay_session::{RelaySelector, SelectorEvent};
use blindrelay_transport::{Event, LinkId};

use super::scan::Scan;
use super::transit_links::{LINK_COUNT, create_selector, rank_other_relays, send_transit_hello};
use crate::Context;

/// Without a bridge, the search ends this long after the last signal of a source.
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);

pub struct Transit {
    stream: StreamId,
    selector: RelaySelector,
    /// Runs while there is no current link.
    scan: Scan,
    /// The links whose relay has the reporter.
    present_links: BTreeSet<LinkId>,
    /// The link that carries the sources' signals and media.
    current: Option<LinkId>,
    last_request: Instant,
}

impl Transit {
    pub fn new(context: &Context<'_>, stream: StreamId) -> Self {
        let relays = rank_other_relays(context.config, &stream);
        Self {
            stream,
            selector: create_selector(&stream, LINK_COUNT, &relays),
            scan: Scan::new(context.now.instant, stream),
            present_links: BTreeSet::new(),
            current: None,
            last_request: context.now.instant,
        }
    }

    pub fn current(&self) -> Option<LinkId> {
        self.current
    }

    pub fn links(&self) -> impl Iterator<Item = LinkId> + '_ {
        self.selector.links().chain(self.scan.selector().into_iter().flat_map(RelaySelector::links))
    }

    /// Returns whether all other relays were asked, and none that answered has the reporter.
    pub fn has_scan_failed(&self) -> bool {
        self.scan.has_failed
    }

    pub fn record_request(&mut self, now: Instant) {
        self.last_request = now;
    }

    pub fn is_idle(&self, now: Instant) -> bool {
        now >= self.last_request + IDLE_TIMEOUT
    }

    pub fn handle_event(&mut self, now: Instant, event: &Event) {
        self.selector.handle_event(now, event);
        if let Some(selector) = self.scan.selector_mut() {
            selector.handle_event(now, event);
        }
    }

    /// Processes a message about the link itself.
    pub fn handle_message(&mut self, context: &mut Context<'_>, link: LinkId, message: &Message) {
        if let Some(contact) = self.scan.selector().and_then(|selector| selector.get_contact(link)) {
            if self.scan.handle_message(context.now.instant, link, message) {
                self.prefer_relay(context, contact.key);
            }
            return;
        }
        match message {
            Message::Welcome { .. } => self.selector.report_progress(context.now.instant, link),
            Message::Refusal { refusal, retry_after_ms } => {
                self.selector.handle_refusal(context.now.instant, link, *refusal, *retry_after_ms, context.endpoint);
            }
            Message::Presence(Presence::Direct) => drop(self.present_links.insert(link)),
            Message::Presence(_) => drop(self.present_links.remove(&link)),
            _ => context.count_drop("unexpected_message"),
        }
    }

    /// Starts over with the relay of `key` as the best candidate. No link carries a call while the scan runs.
    fn prefer_relay(&mut self, context: &mut Context<'_>, key: ExchangeKey) {
        let mut relays = rank_other_relays(context.config, &self.stream);
        let Some(index) = relays.iter().position(|relay| relay.contact.key == key) else { return };
        relays[..=index].rotate_right(1);
        self.selector.close(context.endpoint);
        self.present_links.clear();
        self.selector = create_selector(&self.stream, LINK_COUNT, &relays);
        self.scan.delay_pass(context.now.instant);
    }

    /// Opens links, and keeps the current one for as long as it is healthy and leads to the reporter.
    pub fn advance(&mut self, context: &mut Context<'_>) {
        let now = context.now.instant;
        self.selector.advance(now, context.endpoint);
        while let Some(event) = self.selector.poll_event() {
            match event {
                SelectorEvent::Activated(link) => send_transit_hello(context, link, self.stream),
                SelectorEvent::Released(link) => drop(self.present_links.remove(&link)),
            }
        }
        let mut usable_links = self.selector.get_healthy_links(now, context.endpoint);
        usable_links.retain(|link| self.present_links.contains(link));
        // A draining relay still serves, and the reporter may not have reached its successor yet.
        let is_draining = |link: &LinkId| self.selector.get_drain_time(*link).is_some();
        let draining_link = self.current.filter(|link| is_draining(link) && self.present_links.contains(link));
        self.current =
            self.current.filter(|link| usable_links.contains(link)).or(usable_links.first().copied()).or(draining_link);
        self.selector.pin(self.current);
        if self.current.is_some() {
            self.scan.reset_pass(context);
        } else {
            self.scan.advance(context);
        }
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        find_earliest([self.selector.poll_timeout(), self.scan.selector().and_then(RelaySelector::poll_timeout)])
    }

    pub fn close(mut self, context: &mut Context<'_>) {
        self.selector.close(context.endpoint);
        self.scan.reset_pass(context);
    }
}
