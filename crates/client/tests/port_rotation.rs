//! A client leaves a port on which one group of nodes is silent, although the other group answers.

use std::collections::BTreeSet;
use std::net::{SocketAddr, UdpSocket};
use std::ops::Range;
use std::time::Duration;

use blindrelay_client::NetworkOptions;
use blindrelay_client::sdk::driver::{Driven, Driver, QueuedEvent};
use blindrelay_client::store::OrganizationKey;
use blindrelay_proto::{
    Contact, Entropy, Identity, Instant, Manifest, Node, Now, Outbox, RelayEntry, RosterEntry, Trust, UnixTime,
};

const ROSTER_INDICES: Range<usize> = 0..3;
const RELAY_INDICES: Range<usize> = 3..6;
const PING_INTERVAL: Duration = Duration::from_millis(100);
/// These pings take at least 3 s.
const PING_COUNT: usize = 31;

struct PingingNode {
    trust: Trust,
    addresses: Vec<SocketAddr>,
    next_ping: Instant,
}

enum NoEvent {}

impl QueuedEvent for NoEvent {}

impl Node for PingingNode {
    fn handle_datagram(&mut self, _now: Now, _source: SocketAddr, _datagram: &mut [u8]) {}

    fn advance(&mut self, now: Now, outbox: &mut Outbox) {
        if now.instant >= self.next_ping {
            self.next_ping = now.instant + PING_INTERVAL;
            self.addresses.iter().for_each(|address| outbox.push(*address, b"ping"));
        }
    }

    fn poll_timeout(&self) -> Option<Instant> {
        Some(self.next_ping)
    }
}

impl Driven for PingingNode {
    type Event = NoEvent;

    fn take_event(&mut self) -> Option<NoEvent> {
        None
    }

    fn get_trust(&self) -> Option<&Trust> {
        Some(&self.trust)
    }

    fn start_shutdown(&mut self, _now: Now) {}

    fn has_ended(&self) -> bool {
        false
    }
}

/// Returns whether a client changes its port within `PING_COUNT` pings, which the nodes at `silent_indices` ignore.
fn is_port_changed(silent_indices: Range<usize>) -> bool {
    let mut entropy = Entropy::from_system();
    let sockets = [(); RELAY_INDICES.end].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
    let addresses = Vec::from_iter(sockets.iter().map(|socket| socket.local_addr().unwrap()));
    let mut manifest = Manifest { version: 1, expiry: UnixTime(u32::MAX.into()), ..Manifest::default() };
    for (index, &address) in addresses.iter().enumerate() {
        let keys = *Identity::generate(&mut entropy).public();
        let contact = Contact { address, key: keys.exchange };
        match ROSTER_INDICES.contains(&index) {
            true => manifest.roster.push(RosterEntry::new(contact, keys.signing)),
            false => manifest.relays.push(RelayEntry::new(contact, keys.signing, String::new())),
        }
        sockets[index].set_read_timeout(Some(Duration::from_secs(30))).unwrap();
    }
    let manifest_file = OrganizationKey::generate(&mut entropy).sign_manifest(manifest);
    let create_node = |now: Now, _| PingingNode {
        trust: manifest_file.to_trust(now.wall).unwrap(),
        addresses,
        next_ping: now.instant,
    };
    let _driver = Driver::spawn(&NetworkOptions::default(), create_node).unwrap();
    let (mut ports, mut buffer) = (BTreeSet::new(), [0; 2000]);
    for (index, socket) in (0..PING_COUNT).flat_map(|_| sockets.iter().enumerate()) {
        let source = loop {
            let (length, source) = socket.recv_from(&mut buffer).unwrap();
            if &buffer[..length] == b"ping" {
                break source;
            }
        };
        ports.insert(source.port());
        if !silent_indices.contains(&index) {
            socket.send_to(b"pong", source).unwrap();
        }
    }
    ports.len() > 1
}

#[test]
fn silent_roster_majority_changes_the_port() {
    assert!(is_port_changed(1..ROSTER_INDICES.end));
}

#[test]
fn silent_relays_change_the_port() {
    assert!(is_port_changed(RELAY_INDICES));
}

#[test]
fn port_is_kept_while_a_roster_majority_and_one_relay_answer() {
    assert!(!is_port_changed(ROSTER_INDICES.end - 1..RELAY_INDICES.end - 1));
}
