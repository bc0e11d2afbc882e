//! The publisher's 4-ary logical key hierarchy. A commit costs time in proportion to the changes since the last.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use blindrelay_proto::distribution::ShareLabel;
use blindrelay_proto::identity::derive_secret;
use blindrelay_proto::key_update::{LEAF_INDEX_BITS, NodeName, UpdateBody, WrappedKey, iterate_children};
use blindrelay_proto::{Entropy, Identity, KeyUpdate};
use zeroize::{Zeroize, Zeroizing};

use crate::audit::{Auditor, Scope, SecretName};
use crate::broadcast::signal::{COMMITMENT_CONTEXT, encode_commitment};
use crate::wrap::{SecretKey, wrap_key};

/// The most nodes that one commit changes. At up to 97 bytes each, an update stays below 4 MB.
const MAX_CHANGED_NODE_COUNT: usize = 36_000;
/// The most nodes that insertions into unused leaves add to one commit: about 300 KB.
const MAX_INSERTION_NODE_COUNT: usize = 3_200;
/// The most leaf IDs that one update lists as evicted, at up to 5 bytes each.
const MAX_EVICTED_LEAF_COUNT: usize = 80_000;
const PAGE_LENGTH: usize = 64;

#[derive(Default)]
struct Node {
    key: SecretKey,
    /// Whether a member is at or below this node. For an interior node, as of the last commit that changed it.
    is_occupied: bool,
    /// Whether the next commit replaces the key. The ancestors of a changed node are changed too.
    is_changed: bool,
    /// How often this leaf's index was vacated, modulo 256.
    reuse_count: u8,
}

/// The nodes of one height. They live in pages, so that growth leaves no copy of a key behind.
#[derive(Default)]
struct Level {
    pages: Vec<Box<[Node]>>,
    changed_indices: Vec<u32>,
}

/// The new keys of one commit, in the layout of a key update.
pub struct Commit {
    pub height: u8,
    pub masks: Vec<u8>,
    pub wraps: Vec<WrappedKey>,
    root_key: SecretKey,
    pub evicted_leaves: Vec<u32>,
    /// False if evictions remain for the next commit, so that evicted members can still unwrap the root key.
    pub is_complete: bool,
}

impl Commit {
    /// Returns the key update of `generation`, which wraps `secret` under the root and commits to it.
    pub fn sign_update(
        &self,
        scope: Scope,
        generation: u64,
        label: Option<ShareLabel>,
        secret: &SecretKey,
        identity: &Identity,
    ) -> KeyUpdate {
        let body = UpdateBody {
            generation,
            label,
            height: self.height,
            commitment: identity.sign(COMMITMENT_CONTEXT, &[&encode_commitment(scope, generation, label, secret)]),
            wrapped_secret: wrap_key(&self.root_key, secret),
            evicted_leaves: self.evicted_leaves.clone(),
            masks: &self.masks,
            wraps: self.wraps.as_flattened(),
        };
        KeyUpdate::sign(&body, &scope.stream, scope.incarnation, identity)
            .expect("a commit is consistent and within the length limit")
    }
}

pub struct KeyTree {
    /// By height. The last level holds the root alone.
    levels: Vec<Level>,
    /// The number of leaf indices that were ever used.
    leaf_count: u32,
    /// Vacant leaves whose former member still knows the keys on their path.
    vacated_indices: VecDeque<u32>,
    /// The other vacant leaves. Using the lowest first keeps a commit's paths close together.
    free_indices: BinaryHeap<Reverse<u32>>,
    evicted_leaves: VecDeque<u32>,
    changed_node_count: usize,
    insertion_node_count: usize,
    /// A hash of every insertion, removal and commit so far.
    seed: Zeroizing<[u8; 32]>,
}

impl KeyTree {
    pub fn new() -> Self {
        Self {
            levels: vec![Level::default(), Level::default()],
            leaf_count: 0,
            vacated_indices: VecDeque::new(),
            free_indices: BinaryHeap::new(),
            evicted_leaves: VecDeque::new(),
            changed_node_count: 0,
            insertion_node_count: 0,
            seed: Zeroizing::default(),
        }
    }

    pub fn get_height(&self) -> u8 {
        self.levels.len() as u8 - 1
    }

    fn mix_seed(&mut self, input: &[u8]) {
        self.seed = derive_secret(&Zeroizing::new([&self.seed[..], input].concat()), "blindrelay tree seed");
    }

    fn get_node(&mut self, name: NodeName) -> &mut Node {
        let (pages, index) = (&mut self.levels[usize::from(name.height)].pages, name.index as usize);
        while pages.len() <= index / PAGE_LENGTH {
            pages.push((0..PAGE_LENGTH).map(|_| Node::default()).collect());
        }
        &mut pages[index / PAGE_LENGTH][index % PAGE_LENGTH]
    }

    /// Marks the path of `leaf` as changed, from `first_height` upward.
    fn mark_path(&mut self, leaf: u32, first_height: u8) {
        for height in first_height..=self.get_height() {
            let name = NodeName::on_path(leaf, height);
            if std::mem::replace(&mut self.get_node(name).is_changed, true) {
                break;
            }
            self.levels[usize::from(height)].changed_indices.push(name.index);
            self.changed_node_count += 1;
        }
    }

    /// Returns whether the next commit has room for another member.
    pub fn can_insert(&self) -> bool {
        let has_leaf = !self.free_indices.is_empty() || self.leaf_count < 1 << LEAF_INDEX_BITS;
        self.changed_node_count < MAX_CHANGED_NODE_COUNT
            && (!self.vacated_indices.is_empty() || (has_leaf && self.insertion_node_count < MAX_INSERTION_NODE_COUNT))
    }

    /// Returns whether enough insertions are waiting for a commit to delay a later eviction.
    pub fn has_many_insertions(&self) -> bool {
        self.changed_node_count >= MAX_INSERTION_NODE_COUNT / 8
    }

    /// Adds a member with the next commit and returns its leaf ID. It requires [`can_insert`](Self::can_insert).
    ///
    /// A leaf that was just vacated is preferred, because its path changes anyway.
    pub fn insert(&mut self, key: &SecretKey) -> u32 {
        self.mix_seed(&**key);
        let vacated_index = self.vacated_indices.pop_front();
        let index = vacated_index.or_else(|| Some(self.free_indices.pop()?.0)).unwrap_or_else(|| self.append_leaf());
        let previous_count = self.changed_node_count;
        self.mark_path(index, 1);
        if vacated_index.is_none() {
            self.insertion_node_count += self.changed_node_count - previous_count;
        }
        let node = self.get_node(NodeName::on_path(index, 0));
        *node.key = **key;
        node.is_occupied = true;
        u32::from(node.reuse_count) << LEAF_INDEX_BITS | index
    }

    fn append_leaf(&mut self) -> u32 {
        if self.leaf_count == 1 << (2 * self.get_height()) {
            self.levels.push(Level::default());
            self.mark_path(0, self.get_height());
        }
        self.leaf_count += 1;
        self.leaf_count - 1
    }

    /// Evicts the member with the leaf ID `leaf`, as of the next complete commit.
    pub fn remove(&mut self, leaf: u32) {
        self.mix_seed(&leaf.to_be_bytes());
        let name = NodeName::on_path(leaf, 0);
        let node = self.get_node(name);
        *node = Node { reuse_count: node.reuse_count.wrapping_add(1), ..Node::default() };
        self.vacated_indices.push_back(name.index);
        self.evicted_leaves.push_back(leaf);
    }

    /// Gives the root and every node on a changed path a new key.
    ///
    /// A restored memory snapshot may repeat the output of `entropy`. So the keys also depend on all earlier changes, and
    /// on the `secret` that the update will carry.
    pub fn commit(&mut self, generation: u64, secret: &SecretKey, entropy: &mut Entropy, auditor: &Auditor) -> Commit {
        self.mix_seed(&*SecretKey::new(entropy.generate_array()));
        self.mix_seed(&**secret);
        let root = NodeName { height: self.get_height(), index: 0 };
        self.mark_path(0, root.height);
        while self.changed_node_count < MAX_CHANGED_NODE_COUNT
            && let Some(index) = self.vacated_indices.pop_front()
        {
            self.mark_path(index, 1);
            self.free_indices.push(Reverse(index));
        }
        let mut changed_nodes = Vec::with_capacity(self.changed_node_count);
        for (height, level) in self.levels.iter_mut().enumerate().rev() {
            level.changed_indices.sort_unstable();
            changed_nodes.extend(level.changed_indices.drain(..).map(|index| NodeName { height: height as u8, index }));
        }
        self.changed_node_count = 0;
        self.insertion_node_count = 0;

        // Children come before their parents, whose occupancy depends on theirs.
        for &name in changed_nodes.iter().rev() {
            let is_occupied = self.compute_mask(name) != 0;
            let input = Zeroizing::new([&self.seed[..], &[name.height], &name.index.to_be_bytes()].concat());
            let node = self.get_node(name);
            node.is_occupied = is_occupied;
            if is_occupied || name == root {
                node.key = derive_secret(&input, "blindrelay tree key");
                auditor.log_secret(SecretName::Tree { node: name, generation }, &*node.key);
            } else {
                node.key.zeroize();
            }
        }
        // The seed that stays in memory must not give these keys.
        self.mix_seed(&[]);

        let (mut masks, mut wraps) = (Vec::new(), Vec::with_capacity(4 * changed_nodes.len()));
        for &name in &changed_nodes {
            let mask = self.compute_mask(name);
            let node = self.get_node(name);
            node.is_changed = false;
            if mask != 0 || name == root {
                let key = node.key.clone();
                masks.push(mask);
                wraps.extend(
                    iterate_children(mask).map(|index| wrap_key(&self.get_node(name.get_child(index)).key, &key)),
                );
            }
        }
        Commit {
            height: root.height,
            masks,
            wraps,
            root_key: self.get_node(root).key.clone(),
            evicted_leaves: self.take_evicted_leaves(),
            is_complete: self.vacated_indices.is_empty(),
        }
    }

    /// Returns which children of `name` are occupied (low bits), and which of those are changed (high bits).
    fn compute_mask(&mut self, name: NodeName) -> u8 {
        (0..4).fold(0, |mask, child_index| {
            let child = self.get_node(name.get_child(child_index));
            let bits = if child.is_occupied { 1 | u8::from(child.is_changed) << 4 } else { 0 };
            mask | bits << child_index
        })
    }

    fn take_evicted_leaves(&mut self) -> Vec<u32> {
        let count = self.evicted_leaves.len().min(MAX_EVICTED_LEAF_COUNT);
        let mut leaves: Vec<_> = self.evicted_leaves.drain(..count).collect();
        // After 256 reuses of an index, its old ID names the current member.
        leaves.retain(|&leaf| {
            let node = self.get_node(NodeName::on_path(leaf, 0));
            !node.is_occupied || u32::from(node.reuse_count) != leaf >> LEAF_INDEX_BITS
        });
        leaves.sort_unstable();
        leaves
    }
}

#[cfg(test)]
mod tests;
