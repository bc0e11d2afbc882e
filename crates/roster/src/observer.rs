//! A key distributor's client of the roster.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use blindrelay_proto::distribution::{Applicant, ClaimKey, Clearance};
use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{Entropy, Instant, Manifest, Now, Signed, Signer, StreamId, SubscriberId, Trust};
use blindrelay_transport::{Endpoint, Event};

use crate::links::{Change, LinkEvent, NodeLinks};
use crate::message::{Cursor, FeedRequest, ProbeReply, Receipt, Reply, Request};
use crate::protocol::quorum::get_majority;
use crate::protocol::receipts::ReceiptLog;
use crate::protocol::view::ViewTracker;
use crate::watcher::{DATAGRAM_LOOKUP_COUNT, PROBE_INTERVAL, WatcherEvent};

/// A report about the publisher counts for this long after its probe. It exceeds the longest round trip of P5.
const PRESENCE_VALIDITY: Duration = Duration::from_secs(1);

/// What one node has reported about the channel's publisher.
struct PresenceReport {
    probe_time: Instant,
    is_silent: bool,
    has_ended: bool,
}

/// What a roster majority knows of a publisher that it does not hear.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PublisherSilence {
    /// Whether the publisher has stated its end to any of those nodes.
    pub has_ended: bool,
}

/// Follows the removals of one channel as a [`RosterWatcher`](crate::RosterWatcher) does, and registers nothing.
pub struct RosterObserver {
    channel: StreamId,
    links: NodeLinks,
    view: ViewTracker,
    receipts: ReceiptLog,
    manifests: VecDeque<Signed<Manifest>>,
    /// The newest report of each slot.
    presence_reports: BTreeMap<usize, PresenceReport>,
    last_probe: Instant,
    next_probe: Instant,
}

impl RosterObserver {
    /// Returns an observer of `channel`. `signer` is a distributor, and `trust` must have a manifest.
    pub fn new(trust: Trust, signer: &Signer, channel: StreamId, claim_key: ClaimKey, entropy: &mut Entropy) -> Self {
        let links = NodeLinks::for_client(trust, signer, true);
        let mut view = ViewTracker::new(links.get_node_count(), entropy.generate_u64());
        view.enable_claims(claim_key);
        let mut receipts = ReceiptLog::default();
        receipts.set_nodes(links.list_signing_keys());
        Self {
            channel,
            links,
            view,
            receipts,
            manifests: VecDeque::new(),
            presence_reports: BTreeMap::new(),
            last_probe: Instant::ZERO,
            next_probe: Instant::ZERO,
        }
    }

    /// Makes a probe due, and returns the least view time that only this or a later probe can give.
    ///
    /// Their nonces depend on `binding`. So no reply that was recorded before `binding` existed answers them, even if
    /// this process is a restored memory snapshot.
    pub fn request_view(&mut self, now: Instant, binding: &[u8]) -> Instant {
        self.view.bind_nonces(binding);
        self.next_probe = now.max(self.last_probe + Duration::from_micros(1));
        self.next_probe
    }

    /// Returns the publisher's silence, if a majority has recently reported one.
    pub fn find_publisher_silence(&self, now: Instant) -> Option<PublisherSilence> {
        let reports =
            self.presence_reports.values().filter(|it| it.is_silent && now < it.probe_time + PRESENCE_VALIDITY);
        (reports.clone().count() >= get_majority(self.links.get_node_count()))
            .then(|| PublisherSilence { has_ended: reports.clone().any(|report| report.has_ended) })
    }

    /// Like [`RosterWatcher::check_applicant`](crate::RosterWatcher::check_applicant).
    pub fn check_applicant(&mut self, applicant: &Applicant) -> Clearance {
        self.view.check_applicant(applicant)
    }

    /// Lets the claims of subscribers lapse for whom `has_session` stays false. Call it in every turn.
    pub fn release_claims(&mut self, now: Instant, has_session: impl Fn(&SubscriberId) -> bool) {
        self.view.release_claims(now, has_session);
    }

    /// Applies to `trust` the fork that a roster majority applies. Returns whether that has changed it.
    pub fn select_roster_fork(&self, trust: &mut Trust) -> bool {
        trust.select_fork(self.links.get_roster_manifest())
    }

    /// Adopts the manifests of `trust`, whose revocations the owner has applied, and passes them on to the roster.
    pub fn set_trust(&mut self, now: Now, endpoint: &mut Endpoint, trust: &Trust) {
        if self.links.merge_trust(now.instant, endpoint, trust) >= Change::Address {
            self.view.reset_sources(self.links.get_node_count());
            self.receipts.set_nodes(self.links.list_signing_keys());
            self.presence_reports.clear();
        }
    }

    /// Processes `event` if it concerns one of the observer's links.
    pub fn handle_event(&mut self, now: Now, endpoint: &mut Endpoint, event: &Event) {
        let Some(slot) = self.links.find_slot(event.link()) else { return };
        match self.links.handle_event(now.instant, endpoint, slot, event) {
            Some(LinkEvent::Reply { reply: Reply::Serving, .. }) => {
                self.view.handle_connection(slot);
                self.receipts.handle_connection(slot);
                self.next_probe = now.instant;
            }
            Some(LinkEvent::Reply { reply: Reply::Probe(reply), is_datagram, .. }) => {
                self.handle_probe_reply(slot, reply, is_datagram);
            }
            Some(LinkEvent::Reply {
                reply: Reply::SignedProbe { reply, log_length, signature }, is_datagram, ..
            }) => {
                if let Some(page) = &reply.page {
                    let receipt = Receipt { revocations: page.revocations.clone(), signature };
                    self.receipts.insert_receipt(slot, Cursor { boot: page.feed.boot, index: log_length }, receipt);
                }
                self.handle_probe_reply(slot, *reply, is_datagram);
            }
            Some(LinkEvent::Reply { reply: Reply::Instances { nonce, instances }, .. }) => {
                self.receipts.handle_instances(slot, nonce, &instances);
                self.send_receipts(endpoint, slot);
            }
            Some(LinkEvent::Manifests(manifests)) => self.manifests.extend(manifests),
            _ => {}
        }
    }

    fn handle_probe_reply(&mut self, slot: usize, reply: ProbeReply, is_datagram: bool) {
        let previous_time = self.presence_reports.get(&slot).map(|report| report.probe_time);
        if let Some(probe_time) = self.view.get_send_time(reply.nonce).filter(|time| Some(*time) >= previous_time) {
            let report = PresenceReport { probe_time, is_silent: reply.is_vacant, has_ended: !reply.has_media };
            self.presence_reports.insert(slot, report);
        }
        self.view.handle_reply(slot, self.links.has_manifests(reply.manifest), reply, !is_datagram);
    }

    /// The owner enforces a revocation for as long as it runs, so a node that has lost one gets it back.
    fn send_receipts(&mut self, endpoint: &mut Endpoint, slot: usize) {
        if let Some(Request::Restore { nonce, receipts }) = self.receipts.poll_request(slot) {
            self.links.send_request(
                endpoint,
                slot,
                &Request::RestoreObserved { channel: self.channel, nonce, receipts },
            );
        }
    }

    fn create_probe(&self, feed: FeedRequest) -> Request {
        Request::Observe { channel: self.channel, nonce: self.view.nonce(), feed }
    }

    /// Sends what is due. Call it after the events of a turn, and before the endpoint's own `advance`.
    pub fn advance(&mut self, now: Now, endpoint: &mut Endpoint) {
        self.links.advance(now.instant, endpoint);
        if self.next_probe <= now.instant {
            (self.last_probe, self.next_probe) = (now.instant, now.instant + PROBE_INTERVAL);
            self.view.start_probe(now.instant);
            for slot in 0..self.links.get_node_count() {
                let feed = self.view.create_request(slot, DATAGRAM_LOOKUP_COUNT);
                self.links.send_datagram(endpoint, slot, &self.create_probe(feed));
                self.send_receipts(endpoint, slot);
            }
        }
        while let Some((slot, feed)) = self.view.poll_fetch() {
            self.links.send_request(endpoint, slot, &self.create_probe(feed));
        }
    }

    /// Closes the observer's links.
    pub fn close(mut self, endpoint: &mut Endpoint) {
        self.links.close(endpoint);
    }

    /// Returns when [`advance`](Self::advance) must run next.
    pub fn poll_timeout(&self) -> Option<Instant> {
        let fetch_time = self.view.find_due_fetch().map(|_| Instant::ZERO);
        find_earliest([self.links.poll_timeout(), Some(self.next_probe), fetch_time])
    }

    /// Returns the next manifest, revocations, view time or completion of lookups.
    pub fn poll_event(&mut self) -> Option<WatcherEvent> {
        let manifest = self.manifests.pop_front().map(|manifest| WatcherEvent::Manifest(Box::new(manifest)));
        manifest.or_else(|| self.view.poll_event().map(Into::into))
    }
}
