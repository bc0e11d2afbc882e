//! The worker threads of one relay process, on loopback.

#![cfg(target_os = "linux")]

use std::net::UdpSocket;
use std::time::{Duration, Instant};

use blindrelay_proto::{Entropy, Identity, Manifest, Signed, Trust, UnixTime};
use blindrelay_relay::server::{Server, ServerConfig};

const TIMEOUT: Duration = Duration::from_secs(20);

fn create_trust(organization: &Identity, version: u64) -> Trust {
    let manifest =
        Signed::new(Manifest { version, expiry: UnixTime(u64::MAX / 2), ..Manifest::default() }, organization);
    Trust::with_manifest(organization.public().signing, manifest, UnixTime(0)).unwrap()
}

/// Starts three workers, and returns the organization's key too.
fn start_server() -> (Server, Identity) {
    let mut entropy = Entropy::from_seed(1);
    let organization = Identity::generate(&mut entropy);
    let config = ServerConfig {
        identity: Identity::generate(&mut entropy),
        trust: create_trust(&organization, 1),
        bind_address: ([127, 0, 0, 1], 0).into(),
        worker_count: 3,
        max_viewer_count: 100,
        max_egress_rate: None,
    };
    (Server::start(config).unwrap(), organization)
}

#[track_caller]
fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "the condition is false after {TIMEOUT:?}");
        std::thread::sleep(Duration::from_millis(5));
    }
}

#[test]
fn newer_manifest_reaches_all_workers_and_the_owner() {
    let (server, organization) = start_server();
    let get_versions = || server.call_workers(|relay, _| relay.trust().manifest_version());
    let trust = create_trust(&organization, 2);
    server.call_workers(move |relay, now| {
        if std::thread::current().name() == Some("relay-1") {
            assert!(relay.merge_trust(now, &trust));
        }
    });
    wait_until(|| get_versions() == [2; 3]);
    assert_eq!(server.get_trust().manifest_version(), 2);

    assert!(server.merge_trust(&create_trust(&organization, 3)));
    assert!(!server.merge_trust(&create_trust(&organization, 2)));
    assert!(!server.merge_trust(&create_trust(&Identity::generate(&mut Entropy::from_seed(2)), 4)));
    wait_until(|| get_versions() == [3; 3]);
    server.stop().unwrap();
}

#[test]
fn stats_sum_the_drops_of_all_workers_and_sockets() {
    let (server, _) = start_server();
    let sender = UdpSocket::bind("127.0.0.1:0").unwrap();
    for steering in 0..3 {
        for length in [100, 2000] {
            sender.send_to(&vec![steering; length], server.local_address()).unwrap();
        }
    }
    wait_until(|| server.get_stats().counters.iter().map(|(_, count)| count).sum::<u64>() == 6);
    assert_eq!(server.get_stats().counters.get("socket_bad_length"), 3);
}

#[test]
fn drained_server_stops_and_frees_its_port() {
    let (server, _) = start_server();
    let address = server.local_address();
    assert!(!server.is_drained());
    assert!(server.drain(TIMEOUT) && server.is_running());
    server.stop().unwrap();
    UdpSocket::bind(address).unwrap();
}

#[test]
fn panic_of_a_worker_is_reported() {
    let (server, _) = start_server();
    let results = server.call_workers(|_, _| assert_ne!(std::thread::current().name(), Some("relay-2")));
    assert_eq!(results.len(), 2);
    wait_until(|| !server.is_running());
    assert!(server.stop().is_err());
}
