//! The roster's nodes according to a manifest, and the hash that binds links and batches to them.

use std::collections::BTreeSet;

use blindrelay_proto::id::{hash_parts, truncate};
use blindrelay_proto::{RosterEntry, Trust, VerifyingKey};

use crate::message::{Assignment, MembershipHash};

/// The most nodes that a roster may have.
pub const MAX_NODE_COUNT: usize = 15;

/// Why a node cannot serve under a manifest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MembershipError {
    /// The manifest's roster is unusable.
    #[error("the manifest must list 1 to {MAX_NODE_COUNT} roster nodes with distinct keys")]
    InvalidRoster,
    /// The node's key is absent.
    #[error("the manifest does not list this node's key as a roster node")]
    NotListed,
}

/// The nodes by slot. An invalid roster has no nodes, so it never forms a majority.
#[derive(Clone, Debug)]
pub(crate) struct Membership {
    pub nodes: Vec<RosterEntry>,
    /// Covers the keys and not the addresses, so a node can move without a change of membership.
    pub hash: MembershipHash,
    /// The number of memberships that came before this one.
    pub generation: u32,
}

impl Membership {
    pub fn new(trust: &Trust) -> Self {
        let mut nodes = trust.manifest().map(|manifest| manifest.roster.clone()).unwrap_or_default();
        let distinct_count = nodes.iter().map(|node| node.contact.key).collect::<BTreeSet<_>>().len();
        if nodes.len() > MAX_NODE_COUNT || distinct_count < nodes.len() {
            nodes.clear();
        }
        let keys = nodes.iter().flat_map(|node| [&node.signing_key.0[..], &node.contact.key.0[..]]);
        let parts: Vec<_> = [&trust.organization().0[..]].into_iter().chain(keys).collect();
        let hash = MembershipHash(truncate(&hash_parts("blindrelay roster membership", &parts)));
        let generation = trust.manifest().map_or(0, |manifest| manifest.roster_generation);
        Self { nodes, hash, generation }
    }

    pub fn find_assignment(&self, key: &VerifyingKey) -> Result<Assignment, MembershipError> {
        if self.nodes.is_empty() {
            return Err(MembershipError::InvalidRoster);
        }
        let slot = self.nodes.iter().position(|node| node.signing_key == *key).ok_or(MembershipError::NotListed)?;
        Ok(Assignment {
            membership: self.hash,
            generation: self.generation,
            node_count: self.nodes.len() as u8,
            slot: slot as u8,
        })
    }
}
