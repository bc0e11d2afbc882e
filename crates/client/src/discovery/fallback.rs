//! Looks for a newer manifest while none of a client's nodes answers, since all of them may have moved, and when
//! a full relay claims to have one, since it may list more relays.

use std::net::SocketAddr;
use std::sync::mpsc::{self, TryRecvError};
use std::time::Duration;

use blindrelay_net::Waker;
use blindrelay_proto::{
    Bootstrap, BootstrapRelay, Entropy, Gateway, HostName, Instant, Node, Now, Outbox, Reachable, Trust,
};

use super::survey::search_trust;
use super::{ManifestSources, resolve_routable_addresses};
use crate::node::driver::Driven;
use crate::sdk::confinement::Confinement;

/// A search shows the client's address to a resolver and to more relays, so a short outage starts none.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(3);
/// Replaces that for a client that has never had an answer, so that its join takes under 3 s. A call party still waits.
const FIRST_SILENCE_TIMEOUT: Duration = Duration::from_millis(1500);
/// An idle link ends with an acknowledgement and resumes with a ping, and neither is a sign of failure.
const MIN_UNANSWERED_SEND_COUNT: u32 = 3;
/// The time between searches doubles from `SILENCE_TIMEOUT` up to this.
const MAX_SEARCH_INTERVAL: Duration = Duration::from_secs(30);
/// The most relays to whose gateways one search connects.
const MAX_GATEWAY_RELAY_COUNT: usize = 4;

/// A period in which a client sends and receives nothing.
struct Silence {
    send_count: u32,
    next_search: Instant,
    search_interval: Duration,
    has_searched: bool,
}

enum SearchResult {
    Found(Box<Trust>),
    /// No source has answered, and the deferred names have these addresses.
    Resolved(Vec<SocketAddr>),
}

/// Watches a client's traffic, and runs [`search_trust`] on another thread during a silence or after a hint.
#[derive(Default)]
pub struct DiscoveryFallback {
    /// The sources in the client's ticket or invite. They stay in use, since a relay may supply an obsolete manifest.
    bootstrap: Bootstrap,
    confinement: Confinement,
    silence: Option<Silence>,
    has_received: bool,
    /// Hints are not authenticated, so their searches are spaced like those of a silence until one finds a new manifest.
    next_hinted_search: Instant,
    hinted_search_interval: Duration,
    search: Option<mpsc::Receiver<SearchResult>>,
}

impl DiscoveryFallback {
    pub fn new(bootstrap: Bootstrap, confinement: Confinement) -> Self {
        Self { bootstrap, confinement, ..Self::default() }
    }

    /// Returns `node`, with its traffic reported to `fallback`.
    pub fn observe<'a, N: Node>(fallback: &'a mut Self, node: &'a mut N) -> impl Node + 'a {
        ObservedNode { node, fallback }
    }

    /// Starts a search from the trust of `node` if one is due, and returns the result of one that has ended.
    pub fn poll_trust(
        &mut self,
        now: Instant,
        node: &mut impl Driven,
        create_waker: impl FnOnce() -> Waker,
    ) -> Option<Trust> {
        node.get_trust()?;
        let has_hint = node.take_manifest_hint();
        // Gateways lengthen a search that fails, so the first of a silence omits them.
        let uses_gateways =
            self.search.is_none() && (has_hint || self.silence.as_ref().is_some_and(|silence| silence.has_searched));
        let (sources, deferred_names) = if let Some(search) = &self.search {
            let result = search.try_recv();
            self.search.take_if(|_| !matches!(result, Err(TryRecvError::Empty)));
            match result.ok()? {
                SearchResult::Found(trust) => {
                    if trust.manifest_id().version > node.get_trust()?.manifest_id().version {
                        self.hinted_search_interval = Duration::ZERO;
                    }
                    return Some(*trust);
                }
                SearchResult::Resolved(addresses) => {
                    self.silence.as_ref().filter(|silence| silence.has_searched)?;
                    (ManifestSources::from_resolved(addresses, node.get_relay_budget()?)?, Vec::new())
                }
            }
        } else if has_hint && now >= self.next_hinted_search {
            self.hinted_search_interval = (2 * self.hinted_search_interval).clamp(SILENCE_TIMEOUT, MAX_SEARCH_INTERVAL);
            self.next_hinted_search = now + self.hinted_search_interval;
            self.select_sources(node)?
        } else {
            let is_joining = !self.has_received && node.get_relay_budget().is_none();
            let is_due = |silence: &&mut Silence| {
                let is_early = is_joining && !silence.has_searched;
                let lead = if is_early { SILENCE_TIMEOUT - FIRST_SILENCE_TIMEOUT } else { Duration::ZERO };
                silence.send_count >= MIN_UNANSWERED_SEND_COUNT && now + lead >= silence.next_search
            };
            let silence = self.silence.as_mut().filter(is_due)?;
            silence.has_searched = true;
            silence.next_search = now + silence.search_interval;
            silence.search_interval = MAX_SEARCH_INTERVAL.min(2 * silence.search_interval);
            self.select_sources(node)?
        };

        let (sender, search) = mpsc::channel();
        let trust = node.get_trust()?.clone();
        let gateway_relays = if uses_gateways { self.select_gateway_relays(&trust, &sources) } else { Vec::new() };
        let confinement = self.confinement.clone();
        let deferred_names = if confinement.is_confined() { Vec::new() } else { deferred_names };
        let waker = create_waker();
        let run_search = move || {
            // A search that fails, or whose thread cannot start, is repeated after the interval.
            let result = match search_trust(&trust, &sources, gateway_relays, confinement) {
                Ok(Some(trust)) => SearchResult::Found(Box::new(trust)),
                _ => SearchResult::Resolved(resolve_routable_addresses(&deferred_names)),
            };
            if sender.send(result).is_ok() {
                waker.wake();
            }
        };
        self.search =
            std::thread::Builder::new().name("blindrelay-search".into()).spawn(run_search).ok().map(|_| search);
        None
    }

    /// Returns a sample of those relays with a gateway whose addresses are all among `sources`.
    fn select_gateway_relays(&self, trust: &Trust, sources: &ManifestSources) -> Vec<BootstrapRelay> {
        let listed_relays = trust.manifest().into_iter().flat_map(|manifest| &manifest.relays).map(Into::into);
        let mut relays = Vec::from_iter(self.bootstrap.relays.iter().cloned().chain(listed_relays).filter(|relay| {
            relay.list_gateways().any(Gateway::is_web_socket)
                && relay.list_contacts().all(|contact| sources.addresses.contains(&contact.address))
        }));
        Entropy::from_system().shuffle(&mut relays);
        relays.truncate(MAX_GATEWAY_RELAY_COUNT);
        relays
    }

    /// Returns the sources to ask at once, and the names whose addresses the budget of `node` must admit first.
    fn select_sources(&self, node: &mut impl Driven) -> Option<(ManifestSources, Vec<HostName>)> {
        let mut own_sources = ManifestSources::from_bootstrap(&self.bootstrap);
        let Some(budget) = node.get_relay_budget() else {
            let mut sources = ManifestSources::from_trust(node.get_trust()?);
            sources.merge(own_sources);
            return Some((sources, Vec::new()));
        };
        let mut sources = ManifestSources::from_budget(budget, usize::MAX);
        own_sources.addresses.retain(|address| budget.admit_invite_address(*address));
        sources.addresses.extend(own_sources.addresses);
        Some((sources, budget.list_names().to_vec()))
    }
}

struct ObservedNode<'a, N> {
    node: &'a mut N,
    fallback: &'a mut DiscoveryFallback,
}

impl<N: Node> Node for ObservedNode<'_, N> {
    fn handle_datagram(&mut self, now: Now, source: SocketAddr, datagram: &mut [u8]) {
        (self.fallback.silence, self.fallback.has_received) = (None, true);
        self.node.handle_datagram(now, source, datagram);
    }

    fn advance(&mut self, now: Now, outbox: &mut Outbox) {
        self.node.advance(now, outbox);
        if !outbox.is_empty() {
            let start = Silence {
                send_count: 0,
                next_search: now.instant + SILENCE_TIMEOUT,
                search_interval: SILENCE_TIMEOUT,
                has_searched: false,
            };
            let silence = self.fallback.silence.get_or_insert(start);
            silence.send_count = silence.send_count.saturating_add(1);
        }
    }

    fn poll_timeout(&self) -> Option<Instant> {
        self.node.poll_timeout()
    }
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;

    use blindrelay_net::{EventLoop, Socket, get_now};
    use blindrelay_proto::{
        Contact, Identity, Manifest, RelayEntry, Role, Serial, Signed, Signer, StreamId, SubscriberId, Ticket,
        UnixTime, ViewerAccess,
    };

    use super::*;
    use crate::ViewerConfig;
    use crate::node::ViewerNode;

    #[test]
    fn viewer_with_an_outdated_manifest_asks_the_relays_of_its_ticket_within_2_s() {
        let (mut now, mut entropy, expiry) = (get_now(), Entropy::from_seed(1), UnixTime(1 << 40));
        let [organization, administrator, identity] = [(); 3].map(|()| Identity::generate(&mut entropy));
        let sockets = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
        let [old_contact, new_contact] = sockets
            .each_ref()
            .map(|socket| Contact { address: socket.local_addr().unwrap(), key: identity.public().exchange });
        let relays = vec![RelayEntry::new(old_contact, identity.public().signing, String::new())];
        let manifest = Signed::new(Manifest { version: 1, expiry, relays, ..Manifest::default() }, &organization);
        let trust = Trust::with_manifest(organization.public().signing, manifest, now.wall).unwrap();
        let (channel, subscriber) = (StreamId([1; 16]), SubscriberId(entropy.generate_array()));
        let ticket = Ticket { channel, subscriber, serial: Serial(1), expiry, identity: *identity.public() };
        let access = ViewerAccess {
            organization: *trust.organization(),
            bootstrap: vec![new_contact].into(),
            ticket: Signer::issue(&organization, administrator, Role::Administrator, expiry).sign(ticket),
            identity,
            channel_secret: None,
        };
        let mut fallback = DiscoveryFallback::new(access.bootstrap.clone(), Confinement::default());
        let config = ViewerConfig { access, trust: Some(trust), zone: None, last_position: None };
        let mut viewer = ViewerNode::new(config, now, entropy);
        let event_loop = EventLoop::new(Socket::bind(([127, 0, 0, 1], 0).into()).unwrap()).unwrap();

        let deadline = now.instant + Duration::from_secs(2);
        while fallback.search.is_none() {
            assert!(now.instant <= deadline, "no search has started");
            DiscoveryFallback::observe(&mut fallback, &mut viewer).advance(now, &mut Outbox::default());
            fallback.poll_trust(now.instant, &mut viewer, || event_loop.create_waker());
            now.instant = viewer.poll_timeout().unwrap().max(now.instant + Duration::from_millis(1));
        }
        sockets[1].set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        sockets[1].recv(&mut [0; 2048]).unwrap();
    }
}
