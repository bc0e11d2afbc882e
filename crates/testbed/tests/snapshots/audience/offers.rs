//! The shares that a publisher offers to a key distributor.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use blindrelay_e2ee::audit::{KeyLog, Scope, SecretName};
use blindrelay_proto::Track;

use super::network::Network;

#[derive(Default)]
struct ShareCounter(AtomicUsize);

impl KeyLog for ShareCounter {
    fn log_secret(&self, _scope: Scope, name: SecretName, _secret: &[u8]) {
        self.0.fetch_add(matches!(name, SecretName::Share(_)).into(), Ordering::Relaxed);
    }
}

/// Returns how many shares a distributor that hears only the publisher gets from 3 s to 13 s after `change`.
fn count_late_shares(change: impl FnOnce(&mut Network)) -> usize {
    let (mut network, counter) = (Network::start(1), Arc::<ShareCounter>::default());
    network.distributor_log = Some(counter.clone());
    network.restart_distributors();
    network.tracks = vec![Track::Audio];
    network.run_for(5);
    network.isolate_distributor();
    change(&mut network);
    network.run_for(3);
    counter.0.store(0, Ordering::Relaxed);
    network.run_for(10);
    counter.0.load(Ordering::Relaxed)
}

#[test]
fn revoked_distributor_gets_no_share_after_3_s() {
    assert!(count_late_shares(|_| ()) > 10, "the distributor gets no shares without a revocation either");
    assert_eq!(count_late_shares(Network::revoke_distributor), 0);
    let revoke_unnoticed = |network: &mut Network| {
        network.cut_publisher_from_roster();
        network.revoke_distributor();
    };
    assert_eq!(count_late_shares(revoke_unnoticed), 0);
}

/// Each distributor starts a key stream, learns of its earlier run's higher one, and starts another.
#[test]
fn distributors_that_restart_with_an_earlier_clock_keep_the_offered_shares() {
    for (distributor_count, offset_ms) in
        [1, 2].into_iter().flat_map(|count| (0..500).step_by(50).map(move |ms| (count, ms)))
    {
        let mut network = Network::start_with_questions(distributor_count, 4);
        network.run_for_ms(offset_ms);
        (network.distributor_clock_lag_s, network.runs_publisher_jobs) = (60, false);
        network.restart_distributors();
        network.run_for(15);
        assert_eq!(network.get_distributor_status().1.get("key_stream_superseded"), 1);
        for viewer in &network.viewers {
            let lost_count = viewer.node.counters().get("frame_without_key");
            assert_eq!(lost_count, 0, "distributor_count = {distributor_count}, offset_ms = {offset_ms}");
        }
    }
}
