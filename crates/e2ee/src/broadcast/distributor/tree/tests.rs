//! The key tree against a reference model: a member knows the secrets of exactly the generations of its membership.

use std::collections::{BTreeMap, BTreeSet};

use blindrelay_proto::key_update::MAX_UPDATE_LENGTH;
use blindrelay_proto::{Incarnation, KeyCursor, StreamId};
use proptest::prelude::*;

use super::*;
use crate::audit::unwrap_key;
use crate::broadcast::path::{KeyPath, decode_slice};

const SCOPE: Scope = Scope { stream: StreamId([1; 16]), incarnation: 1 };
const AUDITOR: Auditor = Auditor { scope: SCOPE, key_log: None };

struct Member {
    leaf_key: SecretKey,
    path: KeyPath,
    /// The reference model: the generations that were committed while it was a member.
    expected_generations: BTreeSet<u64>,
}

struct Fixture {
    tree: KeyTree,
    entropy: Entropy,
    identity: Identity,
    updates: Vec<KeyUpdate>,
}

impl Fixture {
    fn new() -> Self {
        let mut entropy = Entropy::from_seed(1);
        Self { tree: KeyTree::new(), identity: Identity::generate(&mut entropy), entropy, updates: Vec::new() }
    }

    fn insert_member(&mut self) -> Member {
        let leaf_key = SecretKey::new(self.entropy.generate_array());
        let next_generation = self.updates.len() as u64 + 1;
        let cursor = KeyCursor { incarnation: 1, leaf: self.tree.insert(&leaf_key), next_generation };
        let path = KeyPath::new(cursor, leaf_key.clone(), self.identity.public().signing, &AUDITOR);
        Member { leaf_key, path, expected_generations: BTreeSet::new() }
    }

    /// Commits, checks that each of `members` gets the secret from its slice, and returns `is_complete`.
    fn commit(&mut self, members: &mut [Member]) -> bool {
        let generation = self.updates.len() as u64 + 1;
        let secret = SecretKey::new(self.entropy.generate_array());
        let commit = self.tree.commit(generation, &secret, &mut self.entropy, &AUDITOR);
        let bytes = commit.sign_update(SCOPE, generation, None, &secret, &self.identity).bytes().clone();
        assert!(bytes.len() <= MAX_UPDATE_LENGTH);
        let incarnation = Incarnation { number: 1, signing_key: self.identity.public().signing };
        let update = KeyUpdate::verify(bytes, &SCOPE.stream, &incarnation).unwrap();
        for member in members {
            let leaf = member.path.cursor.leaf;
            assert!(!update.is_evicted(leaf));
            let unwrapped =
                member.path.apply_slice(&decode_slice(&update.slice(leaf)).unwrap(), None, &AUDITOR).unwrap();
            assert_eq!(unwrapped.secret, secret);
            member.expected_generations.insert(generation);
        }
        self.updates.push(update);
        commit.is_complete
    }

    /// Returns the generations whose secrets the pooled keys of `coalition` unwrap, in any order of the updates.
    fn compute_known_generations<'a>(&self, coalition: impl IntoIterator<Item = &'a Member>) -> BTreeSet<u64> {
        let mut keys = BTreeMap::<NodeName, BTreeSet<[u8; 16]>>::new();
        for member in coalition {
            keys.entry(NodeName::on_path(member.path.cursor.leaf, 0)).or_default().insert(*member.leaf_key);
        }
        let (mut generations, mut has_new_key) = (BTreeSet::new(), true);
        while std::mem::take(&mut has_new_key) {
            for (update, wrap) in self.updates.iter().flat_map(|update| update.wraps().map(move |wrap| (update, wrap)))
            {
                let mut candidates = keys.get(&wrap.wrapping_node).into_iter().flatten();
                match (candidates.find_map(|key| unwrap_key(key, wrap.ciphertext)), wrap.target) {
                    (Some(key), Some(target)) => has_new_key |= keys.entry(target).or_default().insert(*key),
                    (Some(_), None) => generations.extend([update.generation()]),
                    (None, _) => {}
                }
            }
        }
        generations
    }
}

#[derive(Clone, Debug)]
enum Operation {
    Insert { count: usize },
    Remove { first: prop::sample::Index, count: usize },
    Commit,
}

fn generate_operation() -> impl Strategy<Value = Operation> {
    prop_oneof![
        prop_oneof![1..3usize, 1..24usize].prop_map(|count| Operation::Insert { count }),
        (any::<prop::sample::Index>(), prop_oneof![1..3usize, 1..24usize])
            .prop_map(|(first, count)| Operation::Remove { first, count }),
        Just(Operation::Commit),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(96))]

    #[test]
    fn members_and_coalitions_know_exactly_their_generations(
        operations in prop::collection::vec(generate_operation(), 1..40),
    ) {
        let mut fixture = Fixture::new();
        let (mut members, mut former_members) = (Vec::new(), Vec::new());
        for operation in operations.into_iter().chain([Operation::Commit]) {
            match operation {
                Operation::Insert { count } => members.extend((0..count).map(|_| fixture.insert_member())),
                Operation::Remove { first, count } => {
                    let start = first.index(members.len() + 1);
                    for member in members.drain(start..members.len().min(start + count)) {
                        fixture.tree.remove(member.path.cursor.leaf);
                        former_members.push(member);
                    }
                }
                Operation::Commit => prop_assert!(fixture.commit(&mut members)),
            }
        }
        for member in &former_members {
            prop_assert!(fixture.updates.iter().any(|update| update.is_evicted(member.path.cursor.leaf)));
        }
        members.append(&mut former_members);
        for member in &members {
            prop_assert_eq!(&fixture.compute_known_generations([member]), &member.expected_generations);
        }
        for generation in 1..=fixture.updates.len() as u64 {
            let outsiders = members.iter().filter(|member| !member.expected_generations.contains(&generation));
            prop_assert!(!fixture.compute_known_generations(outsiders).contains(&generation));
        }
    }
}

#[test]
fn mass_eviction_is_split_into_bounded_updates_of_which_the_last_excludes_everyone() {
    let mut fixture = Fixture::new();
    let (mut remaining, mut evicted) = (Vec::new(), Vec::new());
    for index in 0..160_000 {
        if !fixture.tree.can_insert() {
            assert!(fixture.commit(&mut remaining));
            assert!(fixture.updates.last().unwrap().bytes().len() < 320_000);
        }
        let member = fixture.insert_member();
        match index {
            _ if index % 4 == 0 => evicted.push(member),
            _ if index % 10_000 == 1 => remaining.push(member),
            _ => {}
        }
    }
    assert!(fixture.commit(&mut remaining));
    evicted.iter().for_each(|member| fixture.tree.remove(member.path.cursor.leaf));
    assert!(!fixture.commit(&mut remaining));
    assert!(fixture.commit(&mut remaining));
    let last_generation = fixture.updates.len() as u64;
    assert_eq!(fixture.compute_known_generations(&evicted).last(), Some(&(last_generation - 1)));
}

#[test]
fn altered_updates_are_rejected() {
    let mut fixture = Fixture::new();
    let mut members: Vec<_> = (0..6).map(|_| fixture.insert_member()).collect();
    fixture.commit(&mut members);
    let bytes = fixture.updates[0].bytes();
    let incarnation = Incarnation { number: 1, signing_key: fixture.identity.public().signing };
    assert!(KeyUpdate::verify(bytes.clone(), &SCOPE.stream, &Incarnation { number: 2, ..incarnation }).is_none());
    assert!(KeyUpdate::verify(bytes.clone(), &StreamId([2; 16]), &incarnation).is_none());
    for index in 0..bytes.len() {
        let mut altered = bytes.to_vec();
        altered[index] ^= 1;
        assert!(KeyUpdate::verify(altered.into(), &SCOPE.stream, &incarnation).is_none());
        assert!(KeyUpdate::verify(bytes.slice(..index), &SCOPE.stream, &incarnation).is_none());
    }
}
