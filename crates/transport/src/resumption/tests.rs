use blindrelay_proto::{Entropy, UnixTime};

use super::*;

const NOW: Now = Now { instant: Instant::from_micros(60_000_000), wall: UnixTime(100 * PERIOD_S) };
const BINDING: [u8; 32] = [1; 32];

fn create_relays(relay_count: usize) -> Vec<ResumptionKeys> {
    let mut entropy = Entropy::from_seed(1);
    let identities = Vec::from_iter((0..relay_count).map(|_| Identity::generate(&mut entropy)));
    let create_relay = |identity: &Identity| {
        let mut relay = ResumptionKeys::new(identity.clone());
        relay.set_relays(identities.iter().map(|identity| identity.public().exchange).collect());
        (0..relay_count.div_ceil(MAX_AGREEMENT_COUNT)).for_each(|_| relay.update(NOW));
        relay
    };
    identities.iter().take(3).map(create_relay).collect()
}

fn create_holder(index: u64) -> VerifyingKey {
    Identity::generate(&mut Entropy::from_seed(100 + index)).public().signing
}

/// Returns the proof for `relays[target_index]` of a client of the first relay, whose ticket has `holder_index`.
fn create_proof(relays: &[ResumptionKeys], target_index: usize, holder_index: u64) -> ResumptionProof {
    let targets = [relays[target_index].identity.public().exchange.into()];
    let grant = relays[0].issue_grant(&create_holder(holder_index), &targets).unwrap();
    grant.into_tokens(&targets)[&targets[0]].create_proof(&BINDING)
}

#[test]
fn proof_is_valid_only_unaltered_at_its_target_and_with_its_binding() {
    let mut relays = create_relays(200);
    let proof = create_proof(&relays, 1, 0);
    for index in 0..codec::encode(&proof).len() {
        let mut bytes = codec::encode(&proof);
        bytes[index] ^= 1;
        assert!(
            !relays[1].accept_proof(NOW.instant, &codec::decode(&bytes).unwrap(), &BINDING, None),
            "index = {index}"
        );
    }
    assert!(!relays[1].accept_proof(NOW.instant, &proof, &[2; 32], None));
    let verdicts =
        Vec::from_iter(relays.iter_mut().map(|relay| relay.accept_proof(NOW.instant, &proof, &BINDING, None)));
    assert_eq!(verdicts, [false, true, false]);
}

#[test]
fn proofs_of_one_client_for_two_targets_share_no_field() {
    let relays = create_relays(3);
    let [first, second] = [1, 2].map(|target_index| create_proof(&relays, target_index, 0));
    assert!(first.label != second.label && first.id != second.id && first.tag != second.tag);
}

#[test]
fn grants_of_one_holder_share_a_limit_that_spares_other_holders() {
    let mut relays = create_relays(3);
    let is_accepted = |step: &u64| {
        let now = Now { instant: NOW.instant + Duration::from_millis(step * 100), ..NOW };
        let proof = create_proof(&relays, 1, 0);
        relays[1].update(now);
        relays[1].accept_proof(now.instant, &proof, &BINDING, None)
    };
    // Two windows.
    assert_eq!((0..590).filter(is_accepted).count(), 16);
    let proof = create_proof(&relays, 1, 1);
    assert!(relays[1].accept_proof(NOW.instant + Duration::from_secs(59), &proof, &BINDING, None));
}

#[test]
fn hello_cannot_use_the_token_of_another_holder() {
    let mut relays = create_relays(3);
    let proof = create_proof(&relays, 1, 0);
    let verdicts =
        [1, 0].map(|index| relays[1].accept_proof(NOW.instant, &proof, &BINDING, Some(&create_holder(index))));
    assert_eq!(verdicts, [false, true]);
}

#[test]
fn token_is_valid_only_in_adjacent_periods() {
    let mut relays = create_relays(3);
    let proof = create_proof(&relays, 1, 0);
    let verdicts = [98, 99, 101, 102].map(|period| {
        relays[1].update(Now { wall: UnixTime(period * PERIOD_S), ..NOW });
        relays[1].accept_proof(NOW.instant, &proof, &BINDING, None)
    });
    assert_eq!(verdicts, [false, true, true, false]);
}

#[test]
fn token_lapses_when_its_issuer_is_removed() {
    let mut relays = create_relays(3);
    let (proof, own_key) = (create_proof(&relays, 1, 0), relays[1].identity.public().exchange);
    relays[1].set_relays([own_key].into());
    assert!(!relays[1].accept_proof(NOW.instant, &proof, &BINDING, None));
}
