//! Relays that join with an enrollment credential. `crates/relay/tests/node/enrollment.rs` has what a hostile one cannot do.

mod network;

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use blindrelay_client::node::{CallEvent, CallNode, CallState, TrustHolder};
use blindrelay_client::store::create_invite;
use blindrelay_proto::timeouts::MAX_RESUME_DURATION;
use blindrelay_proto::{Manifest, Role, Signer, UnixTime};

use self::network::{EXPIRY, Network};

fn issue_credential(network: &mut Network, max_relay_count: u16) -> Signer {
    network.issue_signer(Role::Enrollment { max_relay_count }, EXPIRY)
}

/// Returns a broadcast to 60 viewers on two listed relays and four enrolled ones, whose credential expires at `expiry`.
fn start_shared_broadcast(expiry: UnixTime) -> (Network, Signer) {
    let mut network = Network::new(2, 1);
    let signer = network.issue_signer(Role::Enrollment { max_relay_count: 4 }, expiry);
    network.add_viewers(60);
    network.enroll_relays(&signer, 4);
    network.run_for(10_000);
    assert!(!list_viewer_counts(&network).contains(&0), "{:?}", list_viewer_counts(&network));
    (network, signer)
}

fn list_viewer_counts(network: &Network) -> Vec<usize> {
    network.enrolled.iter().map(|relay| relay.node.get_stats().viewer_count).collect()
}

fn list_enrolled_addresses(network: &Network) -> BTreeSet<SocketAddr> {
    network.enrolled.iter().map(|relay| relay.address).collect()
}

/// Returns the addresses that each listed relay has registered.
fn list_registrations(network: &Network) -> Vec<BTreeSet<SocketAddr>> {
    let relays = network.listed.iter().map(|relay| relay.node.trust().enrolled_relays());
    relays.map(|relays| relays.iter().map(|relay| relay.contact.address).collect()).collect()
}

/// Asserts that every viewer has every frame from its first until now, and none later than `max_gap` after the previous.
#[track_caller]
fn assert_playback(network: &Network, max_gap: Duration) {
    for (viewer_index, viewer) in network.viewers.iter().enumerate() {
        let (last_index, _) = viewer.frames.last().expect("the viewer has a frame");
        let frames = [&viewer.frames[..], &[(last_index + 1, network.now.instant)]].concat();
        for pair in frames.windows(2) {
            let [(previous_index, previous_time), (index, time)] = [pair[0], pair[1]];
            assert!(index == previous_index + 1 && time - previous_time <= max_gap, "viewer {viewer_index}: {pair:?}");
        }
    }
}

#[test]
fn forty_relays_take_viewers_within_10_s_and_drain_together_without_a_lost_frame() {
    let mut network = Network::new(3, 1);
    network.add_viewers(240);
    network.run_for(2000);
    let signer = issue_credential(&mut network, 40);
    network.enroll_relays(&signer, 40);
    network.run_for(10_000);
    assert!(!list_viewer_counts(&network).contains(&0), "{:?}", list_viewer_counts(&network));

    drain_enrolled_relays(&mut network, 4500);
    assert_eq!(network.enrolled.len(), 0);
    assert_playback(&network, Duration::from_millis(500));
}

/// Drains all enrolled relays for `duration_ms`, and removes each when it has drained, which must not be by a timeout.
fn drain_enrolled_relays(network: &mut Network, duration_ms: u64) {
    let now = network.now;
    network.enrolled.iter_mut().for_each(|relay| relay.node.start_drain(now));
    for _ in 0..duration_ms / 100 {
        network.run_for(100);
        let drained_relays = network.enrolled.extract_if(.., |relay| relay.node.is_drained());
        drained_relays.for_each(|relay| assert_eq!(relay.node.get_stats().counters.get("drain_timeout"), 0));
    }
}

#[test]
fn draining_relays_serve_their_viewers_until_the_listed_ones_admit_them() {
    let (mut network, _) = start_shared_broadcast(EXPIRY);
    let addresses = list_enrolled_addresses(&network);
    let hosts = network.viewers.iter().map(|viewer| &viewer.host);
    let affected_hosts = hosts.filter(|host| host.node.get_relay().is_some_and(|relay| addresses.contains(&relay)));
    network.blocked_addresses = affected_hosts.map(|host| host.address).collect();
    drain_enrolled_relays(&mut network, 10_000);
    assert!(!network.enrolled.is_empty());
    network.blocked_addresses.clear();
    drain_enrolled_relays(&mut network, 14_000);
    assert_eq!(network.enrolled.len(), 0);
    assert_playback(&network, Duration::from_millis(500));
}

#[test]
fn crashed_relays_drop_out_and_no_joiner_contacts_them() {
    let (mut network, _) = start_shared_broadcast(EXPIRY);
    let (crashed_addresses, crash_time) = (list_enrolled_addresses(&network), network.now.instant);
    network.enrolled.clear();
    network.add_viewers(10);
    network.run_for(3500);
    assert_eq!(list_registrations(&network), [BTreeSet::new(), BTreeSet::new()]);
    for joiner in &network.viewers[60..] {
        assert!(joiner.frames[0].1 - crash_time < Duration::from_millis(300));
        assert!(joiner.host.destinations.is_disjoint(&crashed_addresses));
    }
    network.run_for(4000);
    assert!(network.viewers.iter().all(|viewer| viewer.host.node.trust().enrolled_relays().records().is_empty()));
    assert_playback(&network, MAX_RESUME_DURATION);
}

#[test]
fn viewers_of_a_crashed_relay_resume_at_enrolled_relays_too() {
    let (mut network, _) = start_shared_broadcast(EXPIRY);
    let crashed_address = network.enrolled.remove(0).address;
    let is_affected = |index: &usize| network.viewers[*index].host.node.get_relay() == Some(crashed_address);
    let viewer_indexes = Vec::from_iter((0..60).filter(is_affected));
    network.run_for(2500);
    let relays = viewer_indexes.iter().filter_map(|index| network.viewers[*index].host.node.get_relay());
    let relays = Vec::from_iter(relays);
    assert!(relays.iter().any(|relay| list_enrolled_addresses(&network).contains(relay)), "{relays:?}");
    assert_playback(&network, MAX_RESUME_DURATION);
}

#[test]
fn call_parties_and_publishers_contact_no_enrolled_relay_even_if_all_listed_ones_fail() {
    let (mut network, _) = start_shared_broadcast(EXPIRY);
    // An application may pass a viewer's trust to a call.
    let trust = network.viewers[0].host.node.trust().clone();
    assert_eq!(trust.enrolled_relays().records().len(), 4);
    let reporter = network.issue_signer(Role::Reporter, EXPIRY);
    let (invite, entry) = create_invite(&reporter, &trust, EXPIRY, &mut network.entropy);
    assert_eq!(invite.bootstrap.relays.len(), 2);
    let mut listener = CallNode::new_listener(reporter, trust, network.now, network.entropy.fork());
    listener.set_invites(vec![(entry.id, entry.psk, entry.expiry)]);
    let caller = CallNode::new_caller(invite, network.now, network.entropy.fork());
    [listener, caller].into_iter().for_each(|party| network.add_party(party));
    network.run_for(5000);
    let mut events = std::iter::from_fn(|| network.parties[1].node.poll_event());
    assert!(events.any(|event| matches!(event, CallEvent::State(CallState::Connected { .. }))));

    network.listed.clear();
    network.run_for(10_000);
    let parties = network.parties.iter().map(|party| &party.destinations);
    for destinations in parties.chain([&network.publisher.destinations]) {
        assert!(destinations.is_disjoint(&list_enrolled_addresses(&network)), "{destinations:?}");
    }
    assert!(network.enrolled.iter().all(|relay| relay.node.get_stats().child_count == 0));
}

#[test]
fn all_listed_relays_admit_the_same_relays_up_to_the_count() {
    for seed in 0..5 {
        let mut network = Network::new(3, seed);
        let signer = issue_credential(&mut network, 3);
        network.enroll_relays(&signer, 6);
        network.run_for(3000);
        let admitted = list_registrations(&network).remove(0);
        assert_eq!(admitted.len(), 3);
        for index in 0..3 {
            assert_eq!(list_registrations(&network), vec![admitted.clone(); 3], "seed {seed}");
            network.restart_listed_relay(index);
            network.run_for(12_000);
        }

        network.enrolled.retain(|relay| Some(&relay.address) != admitted.first());
        network.run_for(7000);
        let registrations = list_registrations(&network);
        assert_eq!(registrations, vec![registrations[0].clone(); 3], "seed {seed}");
        assert_eq!((registrations[0].len(), registrations[0].intersection(&admitted).count()), (3, 2));
    }
}

/// Returns a network in which one enrolled relay has the only slot and another waits for it, and the former's address.
fn start_full_enrollment(listed_count: u8, seed: u64) -> (Network, SocketAddr) {
    let mut network = Network::new(listed_count, seed);
    let signer = issue_credential(&mut network, 1);
    for _ in 0..2 {
        network.enroll_relays(&signer, 1);
        network.run_for(2000 + 135 * seed);
    }
    let running_address = network.enrolled[0].address;
    (network, running_address)
}

#[test]
fn restarted_listed_relays_never_list_the_waiting_relay() {
    for (listed_count, seed) in (1..=3).flat_map(|listed_count| (0..4).map(move |seed| (listed_count, seed))) {
        let (mut network, running_address) = start_full_enrollment(listed_count, seed);
        for interval_ms in [8000, 500] {
            for (index, duration_ms) in
                (0..listed_count.into()).map(|index| (Some(index), interval_ms)).chain([(None, 8000)])
            {
                index.into_iter().for_each(|index| network.restart_listed_relay(index));
                for _ in 0..duration_ms / 50 {
                    network.run_for(50);
                    let is_running = |address: &SocketAddr| *address == running_address;
                    assert!(
                        list_registrations(&network).iter().flatten().all(is_running),
                        "{listed_count}, seed {seed}"
                    );
                }
            }
            assert_eq!(list_registrations(&network), vec![[running_address].into(); listed_count.into()]);
        }
    }
}

#[test]
fn waiting_relay_returns_the_slot_that_one_of_two_listed_relays_has_freed() {
    for (index, seed) in (0..2).flat_map(|index| (0..4).map(move |seed| (index, seed))) {
        let (mut network, running_address) = start_full_enrollment(2, seed);
        network.cut_pairs.push((network.listed[index].address, running_address));
        network.run_for(7000);
        network.cut_pairs.clear();
        network.run_for(8000);
        assert_eq!(list_registrations(&network), vec![[running_address].into(); 2], "index {index}, seed {seed}");
    }
}

#[test]
fn viewers_are_not_told_of_a_relay_that_has_never_answered_at_its_address() {
    let (mut network, _) = start_shared_broadcast(EXPIRY);
    let (signer, false_address) = (issue_credential(&mut network, 1), SocketAddr::from(([10, 9, 9, 9], 1)));
    network.enroll_relay(&signer, Some(false_address));
    for _ in 0..100 {
        network.run_for(100);
        let mut relays = network.viewers.iter().flat_map(|viewer| viewer.host.node.trust().enrolled_relays().iter());
        assert!(relays.all(|relay| relay.contact.address != false_address));
    }
    assert!(list_registrations(&network)[0].contains(&false_address));
}

/// An open bug: journal/enrollment.md, "Where the frames were lost".
#[test]
#[should_panic(expected = "lost frames in the stall")]
fn viewers_lose_no_frame_while_the_listed_relays_get_no_cpu_time_for_4_s() {
    let (mut network, _) = start_shared_broadcast(EXPIRY);
    let listed = std::mem::take(&mut network.listed);
    network.run_for(4000);
    network.listed = listed;
    network.run_for(5000);
    let recent_time = network.now.instant - Duration::from_secs(1);
    assert!(network.viewers.iter().all(|viewer| viewer.frames.last().unwrap().1 > recent_time));
    for viewer in &network.viewers {
        assert!(viewer.frames.windows(2).all(|pair| pair[1].0 == pair[0].0 + 1), "a viewer lost frames in the stall");
    }
}

#[test]
fn relay_enrolls_while_any_one_listed_relay_runs() {
    for running_index in 0..3 {
        let mut network = Network::new(3, 1);
        network.listed = vec![network.listed.remove(running_index)];
        let signer = issue_credential(&mut network, 1);
        network.enroll_relays(&signer, 1);
        network.run_for(5000);
        assert_eq!(list_registrations(&network), [list_enrolled_addresses(&network)]);
    }
}

#[test]
fn relays_lose_the_stream_and_their_viewers_once_the_credential_is_revoked_or_expires() {
    for is_revoked in [true, false] {
        let (mut network, signer) = start_shared_broadcast(if is_revoked { EXPIRY } else { UnixTime(15) });
        if is_revoked {
            let revoked = vec![signer.identity.public().signing];
            let manifest = Manifest { version: 2, revoked, ..network.trust.manifest().unwrap().clone() };
            let (manifest, now) = (network.organization.sign_manifest(manifest).manifest, network.now);
            network
                .listed
                .iter_mut()
                .for_each(|relay| assert!(relay.node.update_manifest(now, manifest.clone()).unwrap()));
        }
        network.run_for(15_000);
        assert_eq!(list_registrations(&network), [BTreeSet::new(), BTreeSet::new()]);
        assert_eq!(list_viewer_counts(&network), [0; 4]);
        assert_playback(&network, MAX_RESUME_DURATION);
    }
}
