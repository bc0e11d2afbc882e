//! Whether a key distributor without a channel reaches the other nodes. Only a channel has links that show it.

use std::net::SocketAddr;
use std::time::Duration;

use blindrelay_client::node::{ChannelFault, DistributorNode, TrustHolder};
use blindrelay_proto::manifest_fetch::ManifestFetcher;
use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{Entropy, Instant, Manifest, Node, Now, Outbox, Reachable};

const ROUND_INTERVAL: Duration = Duration::from_secs(2);
/// Covers two rounds.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(5);
/// The random relays of each round. The one that answered last is asked too.
const SAMPLED_RELAY_COUNT: usize = 4;

/// A distributor that sends manifest probes from its own socket while it has no channel.
pub struct ProbingDistributor {
    pub node: DistributorNode,
    entropy: Entropy,
    /// Has the answers of the current round.
    fetcher: ManifestFetcher,
    next_round: Instant,
    last_relay: Option<SocketAddr>,
    relay_answered_at: Instant,
    majority_answered_at: Instant,
}

fn list_addresses(node: &impl Reachable) -> impl Iterator<Item = SocketAddr> {
    node.list_contacts().map(|contact| contact.address)
}

impl ProbingDistributor {
    pub fn new(node: DistributorNode, now: Instant, mut entropy: Entropy) -> Self {
        Self {
            fetcher: ManifestFetcher::new(node.trust().clone(), entropy.fork()),
            node,
            entropy,
            next_round: now,
            last_relay: None,
            relay_answered_at: now,
            majority_answered_at: now,
        }
    }

    /// Starts a round if one is due, and gives the node the result of the earlier ones.
    pub fn update_probes(&mut self, now: Now) {
        let trust = self.node.trust().clone();
        let manifest = trust.manifest().expect("a node starts with a manifest");
        if !self.node.list_channels(now).is_empty() {
            (self.relay_answered_at, self.majority_answered_at) = (now.instant, now.instant);
        } else if now.instant >= self.next_round {
            self.next_round = now.instant + ROUND_INTERVAL;
            self.fetcher = ManifestFetcher::new(trust.clone(), self.entropy.fork());
            self.add_sources(now.instant, manifest);
        }
        let is_silent = |time| now.instant >= time + SILENCE_TIMEOUT;
        let faults = [
            is_silent(self.relay_answered_at).then_some(ChannelFault::NoRelay),
            is_silent(self.majority_answered_at).then_some(ChannelFault::NoRoster),
        ];
        self.node.set_idle_fault(faults.into_iter().flatten().max());
    }

    fn add_sources(&mut self, now: Instant, manifest: &Manifest) {
        let start_index = self.entropy.generate_u64() as usize % manifest.relays.len().max(1);
        let relays = manifest.relays.iter().cycle().skip(start_index).take(SAMPLED_RELAY_COUNT);
        let roster_addresses = manifest.roster.iter().flat_map(list_addresses);
        for address in self.last_relay.into_iter().chain(roster_addresses).chain(relays.flat_map(list_addresses)) {
            self.fetcher.add_source(now, address);
        }
    }

    fn record_answers(&mut self, now: Instant) {
        let Some(manifest) = self.node.trust().manifest() else { return };
        let has_answered = |address: &SocketAddr| self.fetcher.answers().contains_key(address);
        if let Some(address) = manifest.relays.iter().flat_map(list_addresses).find(has_answered) {
            (self.last_relay, self.relay_answered_at) = (Some(address), now);
        }
        let answers = manifest.roster.iter().filter_map(|node| list_addresses(node).find(has_answered));
        if answers.count() > manifest.roster.len() / 2 {
            self.majority_answered_at = now;
        }
    }
}

impl Node for ProbingDistributor {
    fn handle_datagram(&mut self, now: Now, source: SocketAddr, datagram: &mut [u8]) {
        if !ManifestFetcher::is_response(datagram) {
            return self.node.handle_datagram(now, source, datagram);
        }
        let answer_count = self.fetcher.answer_count();
        self.fetcher.handle_datagram(now, source, datagram);
        if self.fetcher.answer_count() > answer_count {
            self.record_answers(now.instant);
        }
    }

    fn advance(&mut self, now: Now, outbox: &mut Outbox) {
        self.node.advance(now, outbox);
        self.fetcher.advance(now, outbox);
    }

    fn poll_timeout(&self) -> Option<Instant> {
        find_earliest([self.node.poll_timeout(), self.fetcher.poll_timeout()])
    }
}
