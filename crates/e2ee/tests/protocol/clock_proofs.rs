//! Signed timestamps that answer many viewers at once.

use blindrelay_proto::clock_proof::{ClockProof, NonceTree};

use crate::harness::Broadcast;

/// Runs `broadcast` until viewer 0 has sent another clock request, and returns the proof for it.
fn sign_next_request(broadcast: &mut Broadcast) -> ClockProof {
    broadcast.clock_requests.clear();
    while broadcast.clock_requests.is_empty() {
        broadcast.run(10);
    }
    broadcast.sender.sign_clock_proof(broadcast.now(), broadcast.clock_requests[0].1)
}

fn is_accepted(broadcast: &mut Broadcast, proof: &ClockProof) -> bool {
    let now = broadcast.now();
    let receiver = &mut broadcast.viewers[0].receiver;
    let rejected_count = receiver.counters().get("signal_unauthentic");
    receiver.handle_clock_proof(now, proof);
    receiver.counters().get("signal_unauthentic") == rejected_count
}

#[test]
fn audience_with_proofs_plays_for_ten_minutes_without_a_challenge() {
    let mut broadcast = Broadcast::with_viewers(3);
    broadcast.sends_proofs = true;
    let signal_count = broadcast.viewer_signals.len();
    broadcast.run(600_000);
    (0..3).for_each(|index| broadcast.assert_gapless(index));
    assert_eq!(broadcast.viewer_signals.len(), signal_count);
}

#[test]
fn every_leaf_of_nested_trees_gets_a_valid_proof() {
    let mut broadcast = Broadcast::with_viewers(0);
    for leaf_count in 1..20 {
        let lower = NonceTree::new((0..leaf_count).map(|index| [index; 32]).collect()).unwrap();
        let upper = NonceTree::new(vec![[100; 32], [101; 32], lower.root()]).unwrap();
        let proof = upper.derive_proof(2, &broadcast.sender.sign_clock_proof(broadcast.now(), upper.root()));
        for index in 0..leaf_count {
            let proof = lower.derive_proof(index.into(), &proof);
            assert!(proof.nonce == [index; 32] && proof.verify(&broadcast.sender.header()));
        }
    }
}

#[test]
fn altered_replayed_and_foreign_proofs_are_rejected() {
    let mut broadcast = Broadcast::with_viewers(1);
    let mut earlier = broadcast.sender.sign_clock_proof(broadcast.now(), [1; 32]);
    let proof = sign_next_request(&mut broadcast);
    assert!(!is_accepted(&mut broadcast, &earlier));
    earlier.nonce = proof.nonce;
    let [mut backdated, mut extended] = [proof.clone(), proof.clone()];
    backdated.timestamp_ms -= 1;
    extended.path.push([1; 32]);
    let foreign = Broadcast::new(9).sender.sign_clock_proof(broadcast.now(), proof.nonce);
    for invalid in [earlier, backdated, extended, foreign] {
        assert!(!is_accepted(&mut broadcast, &invalid), "{invalid:?}");
    }
    assert_eq!([(); 2].map(|()| is_accepted(&mut broadcast, &proof)), [true, false]);
}

#[test]
fn restored_viewer_rejects_the_proof_of_its_original() {
    let [mut original, mut restored] = [(); 2].map(|()| Broadcast::with_viewers(1));
    let proof = sign_next_request(&mut original);
    restored.viewers[0].has_crashed = true;
    restored.run(40_000);
    restored.viewers[0].has_crashed = false;
    restored.viewers[0].next_bundle_index = restored.bundles.len();
    sign_next_request(&mut restored);
    assert!(!is_accepted(&mut restored, &proof));
}

#[test]
fn delayed_proof_does_not_make_delayed_frames_fresh() {
    let mut broadcast = Broadcast::with_viewers(1);
    let proof = sign_next_request(&mut broadcast);
    let frame_count = broadcast.viewers[0].frames.len();
    broadcast.viewers[0].has_crashed = true;
    broadcast.run(15_000);
    assert!(is_accepted(&mut broadcast, &proof));
    let delivery_ms = broadcast.time_ms - 100_000;
    broadcast.viewers[0].has_crashed = false;
    broadcast.signal_loss_percent = 100;
    broadcast.run(1000);
    assert!(delivery_ms - broadcast.viewers[0].frames[frame_count].timestamp_ms <= 9167);
}

#[test]
fn successor_repeats_no_frame_of_a_device_that_used_only_proofs() {
    let mut broadcast = Broadcast::with_viewers(1);
    broadcast.sends_proofs = true;
    broadcast.run(120_000);
    broadcast.viewers[0].has_crashed = true;
    broadcast.add_viewer(0);
    broadcast.run(1000);
    assert!(broadcast.viewers[1].frames[0].position > broadcast.viewers[0].frames.last().unwrap().position);
}

/// Any session may use a proof, so its silence does not show when it has exited.
#[test]
#[should_panic(expected = "skipped the cached keyframe")]
fn old_crash_costs_no_keyframe_in_an_audience_with_proofs() {
    let mut broadcast = Broadcast::with_viewers(2);
    broadcast.sends_proofs = true;
    broadcast.viewers[0].has_crashed = true;
    broadcast.run(120_000);
    let index = broadcast.add_viewer(0);
    broadcast.run(1000);
    assert!(broadcast.viewers[index].frames[0].frame.is_keyframe, "the viewer skipped the cached keyframe");
}
