//! Key updates: the changed part of a broadcast's 4-ary key tree, and the slice of it that one viewer needs.
//!
//! Every key in an update is wrapped, so relays can verify, cache and slice updates without a copy of the tree.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::{self, DecodeError};
use crate::distribution::ShareLabel;
use crate::id::StreamId;
use crate::identity::{Identity, Signature};
use crate::stream::Incarnation;

/// The largest encoded update.
pub const MAX_UPDATE_LENGTH: usize = 4_000_000;
/// The greatest height of the root, which allows 4^12 leaves.
pub const MAX_TREE_HEIGHT: u8 = 12;
/// The low bits of a leaf ID hold the leaf's index. The high bits count how often that index was reused.
pub const LEAF_INDEX_BITS: u32 = 2 * MAX_TREE_HEIGHT as u32;
/// The length of a 16-byte key after AES-KW.
pub const WRAP_LENGTH: usize = 24;

const SIGNATURE_CONTEXT: &str = "blindrelay key update";
const SIGNATURE_LENGTH: usize = size_of::<Signature>();

/// A 16-byte key, wrapped with AES-KW.
pub type WrappedKey = [u8; WRAP_LENGTH];

/// Which slices a viewer needs from its relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyCursor {
    /// The number of the incarnation that admitted the viewer.
    pub incarnation: u64,
    /// The viewer's leaf ID.
    pub leaf: u32,
    /// The first generation that the viewer lacks.
    pub next_generation: u64,
}

/// Names a node of the key tree. Leaves have height 0, and growth renames nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct NodeName {
    /// The distance from the leaves.
    pub height: u8,
    /// The index among the nodes of this height.
    pub index: u32,
}

impl NodeName {
    /// Returns the node at `height` (at most [`MAX_TREE_HEIGHT`]) on the path of the leaf ID `leaf`.
    pub fn on_path(leaf: u32, height: u8) -> Self {
        Self { height, index: (leaf % (1 << LEAF_INDEX_BITS)) >> (2 * height) }
    }

    /// Returns child number `child_index` (0 to 3) of an interior node.
    pub fn get_child(self, child_index: u8) -> Self {
        Self { height: self.height - 1, index: 4 * self.index + u32::from(child_index) }
    }
}

/// One wrapped key of an update.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Wrap<'a> {
    /// The node whose new key is wrapped, or `None` for the generation secret.
    pub target: Option<NodeName>,
    /// The node whose newest key wraps it.
    pub wrapping_node: NodeName,
    /// The AES-KW ciphertext.
    pub ciphertext: &'a WrappedKey,
}

/// The signed fields of an update.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UpdateBody<'a> {
    /// Counts the incarnation's updates from 1.
    pub generation: u64,
    /// On a key stream: the generation whose share takes the place of the generation secret, if the update carries one.
    pub label: Option<ShareLabel>,
    /// The height of the root.
    pub height: u8,
    /// The incarnation's signature over the generation secret.
    pub commitment: Signature,
    /// The generation secret, wrapped under the new root key.
    pub wrapped_secret: WrappedKey,
    /// The IDs of the evicted leaves, ascending.
    pub evicted_leaves: Vec<u32>,
    /// One byte for each node with a new key, breadth first from the root. Bit `i` says that child `i` is occupied,
    /// and bit `4 + i` that it has a new key too.
    #[serde(with = "serde_bytes")]
    pub masks: &'a [u8],
    /// For each node of `masks`, its new key wrapped under each occupied child.
    #[serde(with = "serde_bytes")]
    pub wraps: &'a [u8],
}

/// What one viewer receives of an update.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeySlice<'a> {
    /// The incarnation, leaf and generation of this slice.
    pub cursor: KeyCursor,
    /// On a key stream: the generation whose share takes the place of the generation secret, if the update carries one.
    pub label: Option<ShareLabel>,
    /// The height of the root.
    pub height: u8,
    /// The incarnation's signature over the generation secret.
    pub commitment: Signature,
    /// The wrapped generation secret, then the wrapped new keys of the leaf's path from the root downward.
    /// Each is wrapped under the key that follows it, and the last under a key that the viewer holds.
    #[serde(with = "serde_bytes")]
    pub wraps: &'a [u8],
}

/// A node with a new key.
#[derive(Debug)]
struct ChangedNode {
    name: NodeName,
    mask: u8,
    first_child_index: u32,
    first_wrap_index: u32,
}

#[derive(Debug)]
struct Contents {
    bytes: Bytes,
    incarnation: u64,
    generation: u64,
    label: Option<ShareLabel>,
    commitment: Signature,
    wrapped_secret: WrappedKey,
    evicted_leaves: Vec<u32>,
    /// Breadth first. The root is always present.
    nodes: Vec<ChangedNode>,
    wraps: Bytes,
}

/// An authentic update, indexed for slicing. Clones share the contents.
#[derive(Clone, Debug)]
pub struct KeyUpdate(Arc<Contents>);

impl KeyUpdate {
    /// Signs `body` with the `identity` of incarnation number `incarnation`. Fails if `body` is inconsistent.
    pub fn sign(
        body: &UpdateBody<'_>,
        stream: &StreamId,
        incarnation: u64,
        identity: &Identity,
    ) -> Result<Self, DecodeError> {
        let mut bytes = codec::encode(body);
        let signature = identity.sign(SIGNATURE_CONTEXT, &[&stream.0, &incarnation.to_be_bytes(), &bytes]);
        bytes.extend_from_slice(signature.0.as_flattened());
        Self::build_index(bytes.into(), incarnation).ok_or(DecodeError)
    }

    /// Returns the update in `bytes` if it is well formed and `incarnation` of `stream` signed all of it.
    pub fn verify(bytes: Bytes, stream: &StreamId, incarnation: &Incarnation) -> Option<Self> {
        let (body, signature) = bytes.split_last_chunk::<SIGNATURE_LENGTH>()?;
        let parts = [&stream.0, &incarnation.number.to_be_bytes()[..], body];
        let is_authentic = incarnation.signing_key.verify(SIGNATURE_CONTEXT, &parts, &codec::decode(signature).ok()?);
        is_authentic.then(|| Self::build_index(bytes, incarnation.number))?
    }

    fn build_index(bytes: Bytes, incarnation: u64) -> Option<Self> {
        let body: UpdateBody<'_> = codec::decode(bytes.split_last_chunk::<SIGNATURE_LENGTH>()?.0).ok()?;
        if bytes.len() > MAX_UPDATE_LENGTH
            || !(1..=MAX_TREE_HEIGHT).contains(&body.height)
            || !body.evicted_leaves.is_sorted()
        {
            return None;
        }
        let mut names = vec![NodeName { height: body.height, index: 0 }];
        let mut nodes = Vec::new();
        let mut wrap_count = 0;
        for (index, &mask) in body.masks.iter().enumerate() {
            let name = *names.get(index)?;
            let changed_mask = mask >> 4;
            if changed_mask & !mask != 0 || (name.height == 1 && changed_mask != 0) {
                return None;
            }
            nodes.push(ChangedNode { name, mask, first_child_index: names.len() as u32, first_wrap_index: wrap_count });
            names.extend(iterate_children(changed_mask).map(|child_index| name.get_child(child_index)));
            wrap_count += count_children_before(mask, 4);
        }
        if names.len() != nodes.len() || body.wraps.len() != wrap_count as usize * WRAP_LENGTH {
            return None;
        }
        let wraps = bytes.slice_ref(body.wraps);
        let UpdateBody { generation, label, commitment, wrapped_secret, evicted_leaves, .. } = body;
        let contents = Contents {
            bytes,
            incarnation,
            generation,
            label,
            commitment,
            wrapped_secret,
            evicted_leaves,
            nodes,
            wraps,
        };
        Some(Self(Arc::new(contents)))
    }

    /// Returns the generation's number. An incarnation's updates are numbered consecutively from 1.
    pub fn generation(&self) -> u64 {
        self.0.generation
    }

    /// Returns the label of the share that the update carries, if it carries one.
    pub fn label(&self) -> Option<ShareLabel> {
        self.0.label
    }

    /// Returns the encoding that [`verify`](Self::verify) accepts.
    pub fn bytes(&self) -> &Bytes {
        &self.0.bytes
    }

    /// Returns whether this update evicts the leaf ID `leaf`. A viewer that reuses the index has another ID.
    pub fn is_evicted(&self, leaf: u32) -> bool {
        self.0.evicted_leaves.binary_search(&leaf).is_ok()
    }

    /// Returns the encoded [`KeySlice`] for the leaf ID `leaf`. Any ID is allowed; only a member can use the result.
    pub fn slice(&self, leaf: u32) -> Bytes {
        let contents = &*self.0;
        let mut wraps = [contents.wrapped_secret; MAX_TREE_HEIGHT as usize + 1];
        let mut wrap_count = 1;
        let mut node = &contents.nodes[0];
        let height = node.name.height;
        loop {
            let child_index = (NodeName::on_path(leaf, node.name.height - 1).index % 4) as u8;
            if node.mask & (1 << child_index) == 0 {
                break;
            }
            wraps[wrap_count] = *self.get_wrap(node, child_index);
            wrap_count += 1;
            if node.mask & (16 << child_index) == 0 {
                break;
            }
            let offset = count_children_before(node.mask >> 4, child_index);
            node = &contents.nodes[(node.first_child_index + offset) as usize];
        }
        let cursor = KeyCursor { incarnation: contents.incarnation, leaf, next_generation: contents.generation };
        let slice = KeySlice {
            cursor,
            label: contents.label,
            height,
            commitment: contents.commitment,
            wraps: wraps[..wrap_count].as_flattened(),
        };
        // The cursor, the label, the height and the length prefix take at most 49 bytes.
        let mut buffer = Vec::with_capacity(49 + SIGNATURE_LENGTH + slice.wraps.len());
        postcard::to_extend(&slice, &mut buffer).expect("a vector grows as required");
        buffer.into()
    }

    /// Iterates over every wrapped key, children before parents, so that one pass unwraps all that a key can reach.
    pub fn wraps(&self) -> impl Iterator<Item = Wrap<'_>> {
        let node_wraps = self.0.nodes.iter().rev().flat_map(move |node| {
            iterate_children(node.mask).map(move |child_index| Wrap {
                target: Some(node.name),
                wrapping_node: node.name.get_child(child_index),
                ciphertext: self.get_wrap(node, child_index),
            })
        });
        node_wraps.chain([Wrap {
            target: None,
            wrapping_node: self.0.nodes[0].name,
            ciphertext: &self.0.wrapped_secret,
        }])
    }

    fn get_wrap(&self, node: &ChangedNode, child_index: u8) -> &WrappedKey {
        &self.0.wraps.as_chunks().0[(node.first_wrap_index + count_children_before(node.mask, child_index)) as usize]
    }
}

/// Iterates over the children that the low four bits of `mask` select.
pub fn iterate_children(mask: u8) -> impl Iterator<Item = u8> {
    (0..4).filter(move |child_index| mask & (1 << child_index) != 0)
}

fn count_children_before(mask: u8, child_index: u8) -> u32 {
    (mask & ((1 << child_index) - 1)).count_ones()
}
