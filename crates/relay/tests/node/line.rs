//! What a relay holds and passes on for the parties of a call.

use blindrelay_proto::{InviteId, Pass};

use super::*;

struct Call {
    network: Network,
    reporter: Signer,
    line: StreamId,
    source_link: LinkId,
}

impl Call {
    /// Returns a call whose source has connected, and whose reporter has not.
    fn new() -> Self {
        let mut network = Network::new();
        let reporter = network.issue_signer(Role::Reporter);
        let line = StreamId::for_line(&reporter.identity.public().signing);
        let identity = Identity::generate(&mut network.entropy);
        let pass = reporter.sign(Pass { invite: InviteId([1; 16]), expiry: EXPIRY, identity: *identity.public() });
        let source_link = network.connect(line, Admission::Pass(pass), &identity);
        network.peers.set_authorized(source_link);
        Self { network, reporter, line, source_link }
    }

    fn connect_reporter(&mut self) -> LinkId {
        self.network.connect(
            self.line,
            Admission::Credential(self.reporter.credential.clone()),
            &self.reporter.identity,
        )
    }

    fn send_request(&mut self, length: usize) {
        let request = Message::Request { route: Route::default(), payload: vec![0; length].into() };
        self.network.send_message(self.source_link, &request);
    }

    fn bridge_parties(&mut self) {
        let reporter_link = self.connect_reporter();
        self.send_request(1);
        let Some(Message::Request { route, .. }) = self.network.find_messages(reporter_link).last().cloned() else {
            panic!("the reporter's last message is not the request");
        };
        self.network.send_message(reporter_link, &Message::Bridge(route));
    }
}

#[test]
fn reporter_gets_the_last_two_requests_that_preceded_it_by_less_than_500_ms() {
    for (delay_ms, expected_lengths) in [(300, &[2, 3][..]), (600, &[])] {
        let mut call = Call::new();
        [1, 2, 3, 3000].into_iter().for_each(|length| call.send_request(length));
        call.network.run_for(delay_ms);
        let reporter_link = call.connect_reporter();
        let lengths = call.network.find_messages(reporter_link).filter_map(|message| match message {
            Message::Request { payload, .. } => Some(payload.len()),
            _ => None,
        });
        assert_eq!(lengths.collect::<Vec<_>>(), expected_lengths, "delay_ms = {delay_ms}");
    }
}

#[test]
fn bridge_forwards_the_newest_bundles_that_preceded_it() {
    for (delay_ms, expected_sequences) in [(0, 9..41), (500, 0..0)] {
        let mut call = Call::new();
        for sequence in 1..=40 {
            call.network.send_bundle(call.source_link, &Bundle { sequence, ..Bundle::default() });
        }
        call.network.run_for(delay_ms);
        call.bridge_parties();
        let sequences = call.network.sequences.iter().map(|(_, sequence)| *sequence);
        assert_eq!(sequences.collect::<Vec<_>>(), Vec::from_iter(expected_sequences), "delay_ms = {delay_ms}");
    }
}

#[test]
fn probes_pass_only_a_bridge_and_only_at_a_limited_rate() {
    let mut call = Call::new();
    let send_probes = |call: &mut Call| {
        for _ in 0..200 {
            call.network.peers.send_datagram(call.source_link, &[0]);
            call.network.run_for(1);
        }
        call.network.datagram_count
    };
    assert_eq!(send_probes(&mut call), 0);
    call.bridge_parties();
    let forwarded_count = send_probes(&mut call);
    assert!((64..80).contains(&forwarded_count), "{forwarded_count} probes passed");
}

#[test]
fn unread_datagrams_delay_viewers_by_a_few_turns_and_calls_not_at_all() {
    let mut call = Call::new();
    call.bridge_parties();
    let network = &mut call.network;
    let (publisher, identity, incarnation) = network.connect_publisher();
    let viewer = network.connect_viewer();
    let (start, renditions) = (Start::Keyframe, Default::default());
    network.send_message(viewer, &Message::Subscribe { incarnation, start, next_generation: None, renditions });
    let send_call_bundles = |network: &mut Network, sequences: std::ops::Range<u64>| {
        for sequence in sequences {
            network.send_bundle(call.source_link, &Bundle { sequence, ..Bundle::default() });
        }
        assert!(network.sequences.iter().any(|(link, _)| *link != viewer));
        network.sequences.drain(..).any(|(link, _)| link == viewer)
    };
    send_call_bundles(network, 1..50);
    network.relay.record_input(network.now.instant, true);
    network.send_heartbeat(publisher, &identity, 1);
    assert!(!send_call_bundles(network, 50..100), "the viewer was fed before the socket was read");
    (0..3).for_each(|_| network.relay.record_input(network.now.instant, true));
    assert!(send_call_bundles(network, 100..150), "a lasting backlog starves the viewer");
}
