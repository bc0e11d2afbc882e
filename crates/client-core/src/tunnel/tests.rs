use std::collections::BTreeSet;

use blindrelay_proto::gateway_message::{MIN_PADDED_LENGTH, strip_padding};
use blindrelay_proto::manifest_fetch::ManifestResponder;
use blindrelay_proto::{BootstrapRelay, Contact, ExchangeKey, NodeEndpoint};

use super::*;

const STEP_MS: u64 = 50;

fn get_address(host: u8) -> SocketAddr {
    ([192, 0, 2, host], 7400).into()
}

/// A client that sends to some relays at each step, on a network that answers at once over the carriers that work.
struct Network {
    router: TunnelRouter,
    trust: Trust,
    now: Instant,
    working_carriers: Vec<Carrier>,
    /// Whether UDP passes probes, also when it passes nothing else.
    passes_probes: bool,
    dead_hosts: Vec<u8>,
    /// The tunnels that the router has not closed, with whether their gateway still knows them.
    tunnels: BTreeMap<TunnelId, (Carrier, bool)>,
    opened_urls: Vec<String>,
}

impl Network {
    fn new(preferred_carrier: Carrier, schemes: &[&str], working_carriers: &[Carrier]) -> Self {
        let create_relay = |host| {
            let create_gateway = |scheme| Gateway { url: format!("{scheme}://relay{host}/"), certificate_hash: None };
            BootstrapRelay {
                contact: Contact { address: get_address(host), key: ExchangeKey([host; 32]) },
                alternatives: schemes.iter().map(create_gateway).map(NodeEndpoint::Gateway).collect(),
                zone: String::new(),
            }
        };
        let bootstrap = Bootstrap { relays: [1, 2].map(create_relay).into(), names: Vec::new() };
        Self {
            router: TunnelRouter::new(preferred_carrier, &bootstrap, Entropy::from_seed(1)),
            trust: Trust::new(VerifyingKey([7; 32])),
            now: Instant::ZERO,
            working_carriers: working_carriers.to_vec(),
            passes_probes: false,
            dead_hosts: Vec::new(),
            tunnels: BTreeMap::new(),
            opened_urls: Vec::new(),
        }
    }

    /// Returns for how many milliseconds of `duration_ms` the client got no answer.
    fn run(&mut self, duration_ms: u64, hosts: &[u8]) -> u64 {
        (0..duration_ms / STEP_MS).filter(|_| self.run_step(hosts).is_empty()).count() as u64 * STEP_MS
    }

    /// Returns the relays that answered.
    fn run_step(&mut self, hosts: &[u8]) -> BTreeSet<SocketAddr> {
        self.now += Duration::from_millis(STEP_MS);
        let mut outbox = Outbox::default();
        hosts.iter().for_each(|host| outbox.push(get_address(*host), b"ping"));
        self.router.update_directory(&self.trust);
        self.router.route_outbox(self.now, &mut outbox);
        assert!(self.router.poll_timeout().is_none_or(|timeout| timeout > self.now));

        let mut sources = BTreeSet::new();
        for transmit in outbox.iter() {
            assert_eq!(self.router.preferred_carrier, Carrier::Udp);
            let is_probe = ManifestResponder::is_request(transmit.contents);
            let is_passed = self.working_carriers.contains(&Carrier::Udp) || (is_probe && self.passes_probes);
            let is_dead = self.dead_hosts.iter().any(|host| get_address(*host) == transmit.destination);
            let answer = if is_probe { self.answer_probe(transmit.contents) } else { b"pong".to_vec() };
            if is_passed && !is_dead && self.router.handle_udp_datagram(self.now, transmit.destination, &answer) {
                assert!(!is_probe);
                sources.insert(transmit.destination);
            }
        }
        while let Some(action) = self.router.poll_action() {
            self.perform_action(action, &mut sources);
        }
        sources
    }

    fn answer_probe(&self, probe: &[u8]) -> Vec<u8> {
        let mut responder = ManifestResponder::new(self.trust.organization());
        responder.handle_request(&self.trust, get_address(0), &mut probe.to_vec(), &mut Counters::default());
        let mut outbox = Outbox::default();
        responder.flush_responses(&mut outbox);
        outbox.iter().next().expect("a relay answers the probe").contents.to_vec()
    }

    fn perform_action(&mut self, action: TunnelAction, sources: &mut BTreeSet<SocketAddr>) {
        match action {
            TunnelAction::Open { tunnel, gateway, .. } => {
                let carrier =
                    Carrier::of_gateway(&Gateway { url: gateway.url.clone(), certificate_hash: None }).unwrap();
                self.tunnels.insert(tunnel, (carrier, true));
                if gateway.url.starts_with("ws:") {
                    self.tunnels.remove(&tunnel);
                    self.router.handle_closed(self.now, tunnel);
                } else if self.working_carriers.contains(&carrier) {
                    self.router.handle_opened(self.now, tunnel);
                }
                self.opened_urls.push(gateway.url);
            }
            TunnelAction::Send { tunnel, message } => {
                let (carrier, is_known) = self.tunnels[&tunnel];
                if is_known && self.working_carriers.contains(&carrier) {
                    let message = match carrier {
                        Carrier::WebTransport => {
                            assert!(message.len() >= MIN_PADDED_LENGTH, "a busy server would drop {message:?}");
                            strip_padding(&message).to_vec()
                        }
                        _ => message,
                    };
                    let message =
                        if ManifestResponder::is_request(&message) { self.answer_probe(&message) } else { message };
                    self.router.handle_message(self.now, tunnel, &message, |source, datagram| {
                        assert_eq!(datagram, b"ping");
                        sources.insert(source);
                    });
                }
            }
            TunnelAction::Close { tunnel } => assert!(self.tunnels.remove(&tunnel).is_some()),
        }
    }
}

#[test]
fn client_falls_back_and_returns_without_a_second_outage() {
    for carrier in [Carrier::Udp, Carrier::WebTransport] {
        let mut network = Network::new(carrier, &["https", "wss"], &[Carrier::WebSocket]);
        assert_eq!(network.run(60_000, &[1, 2]), 1000, "{carrier:?}");
        assert_eq!(network.router.carrier(), Carrier::WebSocket);

        network.working_carriers.push(carrier);
        assert_eq!(network.run(40_000, &[1, 2]), 0, "{carrier:?}");
        assert_eq!(network.router.carrier(), carrier);
        assert!(network.tunnels.values().all(|(tunnel_carrier, _)| *tunnel_carrier == carrier));

        network.working_carriers.pop();
        assert_eq!(network.run(10_000, &[1, 2]), 1000, "{carrier:?}");
        network.run(20_000, &[]);
        assert!(network.tunnels.is_empty() && network.router.routes.is_empty());
    }
}

#[test]
fn standby_tunnel_stays_open_while_it_answers_and_the_client_is_active() {
    let mut network = Network::new(Carrier::WebTransport, &["https"], &[Carrier::WebTransport]);
    network.router.enable_standby_tunnels();
    network.run(100, &[1, 2]);
    network.run(60_000, &[1]);
    assert_eq!(network.run_step(&[2]), [get_address(2)].into());
    assert_eq!(network.opened_urls.len(), 2);

    network.tunnels.last_entry().unwrap().get_mut().1 = false;
    network.run(11_000, &[1]);
    assert_eq!(network.tunnels.len(), 1, "the tunnel to a restarted gateway is still open");
    network.run(20_000, &[]);
    assert!(network.tunnels.is_empty());
}

#[test]
fn one_dead_relay_or_an_idle_period_opens_no_tunnel() {
    let mut network = Network::new(Carrier::Udp, &["wss"], &[Carrier::Udp, Carrier::WebSocket]);
    network.dead_hosts.push(2);
    assert_eq!(network.run(10_000, &[1, 2]), 0);
    network.run_step(&[2]);
    network.run(10_000, &[]);
    assert_eq!(network.run(10_000, &[1, 2]), 0);
    assert_eq!(network.opened_urls, [""; 0]);
}

#[test]
fn network_that_passes_only_probes_causes_few_stalls() {
    let mut network = Network::new(Carrier::Udp, &["wss"], &[Carrier::WebSocket]);
    network.passes_probes = true;
    network.run(60_000, &[1]);
    assert!(network.run(170_000, &[1]) <= 11_000);
}

#[test]
fn datagram_of_a_stranger_does_not_end_the_fallback() {
    let mut network = Network::new(Carrier::Udp, &["wss"], &[Carrier::WebSocket]);
    network.run(2000, &[1]);
    network.router.handle_udp_datagram(network.now, get_address(99), b"noise");
    assert_eq!(network.run(2000, &[1]), 0);
}

#[test]
fn browser_without_web_transport_uses_web_socket_at_once() {
    for (carrier, schemes) in [(Carrier::WebSocket, &["https", "wss"][..]), (Carrier::WebTransport, &["wss"])] {
        let mut network = Network::new(carrier, schemes, &[Carrier::WebSocket]);
        assert_eq!(network.run(1000, &[1]), 0);
        assert_eq!((network.router.carrier(), &*network.opened_urls.concat()), (Carrier::WebSocket, "wss://relay1/"));
    }
}

#[test]
fn refused_gateway_gives_way_to_the_next() {
    let mut network = Network::new(Carrier::WebSocket, &["ws", "wss"], &[Carrier::WebSocket]);
    assert_eq!(network.run(10_000, &[1]), 250);
    assert_eq!(network.opened_urls, ["ws://relay1/", "wss://relay1/"]);
}

#[test]
fn tunnel_to_a_restarted_gateway_is_replaced() {
    let mut network = Network::new(Carrier::WebTransport, &["https"], &[Carrier::WebTransport]);
    network.run(1000, &[1]);
    network.tunnels.values_mut().for_each(|(_, is_known)| *is_known = false);
    assert_eq!(network.run(10_000, &[1]), 5250);
}

#[test]
fn client_of_only_the_roster_returns_to_udp() {
    let mut network = Network::new(Carrier::Udp, &["wss"], &[Carrier::WebSocket]);
    network.router.directory.values_mut().for_each(|entry| entry.is_relay = false);
    network.run(3000, &[1, 2]);
    assert_eq!(network.router.carrier(), Carrier::WebSocket);
    network.working_carriers.push(Carrier::Udp);
    assert_eq!((network.run(17_000, &[1, 2]), network.router.carrier()), (0, Carrier::Udp));
}

#[test]
fn unused_route_gives_way_to_a_new_one() {
    let mut network = Network::new(Carrier::WebSocket, &["wss"], &[Carrier::WebSocket]);
    for host in 3..=200 {
        let gateways = network.router.directory[&get_address(1)].gateways.clone();
        network.router.directory.entry(get_address(host)).or_default().gateways = gateways;
    }
    assert_eq!(network.run_step(&Vec::from_iter(1..200)).len(), MAX_ROUTE_COUNT);
    assert!(network.run(3000, &[200]) <= 1000);
    assert_eq!(network.tunnels.len(), MAX_ROUTE_COUNT);
}

#[test]
fn roster_client_falls_back_exactly_while_no_majority_answers_udp() {
    let mut network = Network::new(Carrier::Udp, &["wss"], &[Carrier::Udp, Carrier::WebSocket]);
    let gateways = network.router.directory[&get_address(1)].gateways.clone();
    for (node_index, host) in [1, 2, 3].into_iter().enumerate() {
        let entry = DirectoryEntry { gateways: gateways.clone(), node_index, ..DirectoryEntry::default() };
        network.router.directory.insert(get_address(host), entry);
        network.router.roster_fallbacks.push(Fallback::default());
    }
    network.dead_hosts = vec![3];
    network.run(10_000, &[1, 2, 3]);
    assert!(network.opened_urls.is_empty());

    network.dead_hosts = vec![2, 3];
    network.run(1100, &[1, 2, 3]);
    assert!((0..1200).all(|_| network.run_step(&[1, 2, 3]).len() == 3));

    network.dead_hosts = vec![3];
    network.run(17_000, &[1, 2, 3]);
    assert_eq!(network.router.carrier(), Carrier::Udp);
}

#[test]
fn one_attempt_has_all_pins_of_its_url_and_no_others() {
    for (carrier, scheme) in [(Carrier::WebTransport, "https"), (Carrier::WebSocket, "wss")] {
        let create_gateway = |(host, pin): (&str, Option<u8>)| {
            let certificate_hash = pin.map(|byte| [byte; 32]);
            NodeEndpoint::Gateway(Gateway { url: format!("{scheme}://{host}/"), certificate_hash })
        };
        let entries = [("a", Some(1)), ("b", None), ("a", None), ("b", Some(3)), ("a", Some(2))];
        let relay = BootstrapRelay {
            contact: Contact { address: get_address(1), key: ExchangeKey([1; 32]) },
            alternatives: entries.map(create_gateway).into(),
            zone: String::new(),
        };
        let bootstrap = Bootstrap { relays: vec![relay], names: Vec::new() };
        let mut router = TunnelRouter::new(carrier, &bootstrap, Entropy::from_seed(1));
        let mut now = Instant::ZERO;
        for (host, pins) in [("a", &[1, 2][..]), ("b", &[]), ("a", &[]), ("b", &[3]), ("a", &[1, 2])] {
            let mut outbox = Outbox::default();
            outbox.push(get_address(1), b"ping");
            router.route_outbox(now, &mut outbox);
            let Some(TunnelAction::Open { tunnel, gateway, .. }) = router.poll_action() else {
                panic!("the router opens no tunnel to {host}")
            };
            let certificate_hashes = pins.iter().map(|byte| [*byte; 32]).collect();
            assert_eq!(gateway, GatewayTarget { url: format!("{scheme}://{host}/"), certificate_hashes });
            router.handle_closed(now, tunnel);
            now += MAX_RETRY_INTERVAL;
        }
    }
}

#[test]
fn unusable_entry_without_a_pin_costs_one_failed_handshake_for_all_relays() {
    let create_relay = |host| BootstrapRelay {
        contact: Contact { address: get_address(host), key: ExchangeKey([host; 32]) },
        alternatives: [None, Some([1; 32])]
            .map(|certificate_hash| Gateway { url: format!("https://relay{host}/"), certificate_hash })
            .map(NodeEndpoint::Gateway)
            .into(),
        zone: String::new(),
    };
    let bootstrap = Bootstrap { relays: [1, 2, 3].map(create_relay).into(), names: Vec::new() };
    let mut router = TunnelRouter::new(Carrier::WebTransport, &bootstrap, Entropy::from_seed(1));
    let (mut now, mut opened_count, mut failure_count) = (Instant::ZERO, 0, 0);
    while opened_count < 3 {
        assert!(now < Instant::ZERO + MAX_RETRY_INTERVAL * 10, "opened_count = {opened_count}");
        let mut outbox = Outbox::default();
        outbox.push(get_address(opened_count + 1), b"ping");
        router.route_outbox(now, &mut outbox);
        while let Some(action) = router.poll_action() {
            let TunnelAction::Open { tunnel, gateway, .. } = action else { continue };
            if gateway.certificate_hashes.is_empty() {
                failure_count += 1;
                router.handle_closed(now, tunnel);
            } else {
                opened_count += 1;
                router.handle_opened(now, tunnel);
            }
        }
        now += MAX_RETRY_INTERVAL;
    }
    assert!(failure_count <= 1, "each relay costs a failed handshake: failure_count = {failure_count}");
}

#[test]
fn only_the_answer_to_its_own_probe_ends_a_session_check() {
    for carrier in [Carrier::WebTransport, Carrier::WebSocket] {
        let mut network = Network::new(carrier, &["https", "wss"], &[carrier]);
        network.run(500, &[1]);
        let fetch_answer = |network: &mut Network| {
            network.router.start_session_check();
            network.router.probe_open_tunnels();
            let Some(TunnelAction::Send { tunnel, message }) = network.router.poll_action() else { panic!() };
            if carrier == Carrier::WebTransport {
                return (tunnel, network.answer_probe(&message));
            }
            let mut messages = Vec::new();
            split_message(&message, |probe| append_datagram(&mut messages, &network.answer_probe(probe))).unwrap();
            (tunnel, messages.remove(0))
        };
        let (_, old_answer) = fetch_answer(&mut network);
        let (tunnel, answer) = fetch_answer(&mut network);
        assert_eq!(network.run(500, &[1]), 0);
        network.router.handle_message(network.now, tunnel, &old_answer, |_, _| {});
        assert!(network.router.is_session_check_pending(), "{carrier:?}");
        network.router.handle_message(network.now, tunnel, &answer, |_, _| {});
        assert!(!network.router.is_session_check_pending(), "{carrier:?}");
    }
}
