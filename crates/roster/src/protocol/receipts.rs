//! The revocations that each node has signed for a publisher, which returns them to a node that has lost them.
//!
//! A node merges only what it has signed itself, so a publisher cannot remove anyone.

use std::collections::BTreeMap;

use blindrelay_proto::{Instant, Serial, SubscriberId, VerifyingKey};

use super::quorum::SlotSet;
use crate::message::{Cursor, MAX_RECEIPT_COUNT, Receipt, Request, Revocation};

/// A request gets no further receipt once it has this many revocations.
const REQUEST_REVOCATION_COUNT: usize = 128;

#[derive(Default)]
struct NodeReceipts {
    /// Oldest first, each with a position up to which the node's log contains it.
    receipts: Vec<(Cursor, Receipt)>,
    /// The indices of the receipts that the node's log may lack.
    missing_indices: Vec<usize>,
    /// Whether the node may have restarted since it last reported its instances.
    is_check_due: bool,
    /// The nonce of the request in flight, and the indices of its receipts.
    in_flight: Option<(u64, Vec<usize>)>,
    /// Whether the node has needed a receipt since it began to serve.
    has_needed_receipts: bool,
    /// The send time of the first probe that it has answered since then.
    first_probe_time: Option<Instant>,
}

#[derive(Default)]
pub struct ReceiptLog {
    /// By slot.
    nodes: Vec<(VerifyingKey, NodeReceipts)>,
    /// The highest revoked serial of each subscriber, and the slots for which a receipt has it.
    serials: BTreeMap<SubscriberId, (Serial, SlotSet)>,
    nonce: u64,
    /// The send time of the newest probe that a node has answered which needed no receipt.
    intact_probe_time: Option<Instant>,
}

impl ReceiptLog {
    /// Sets the nodes' signing `keys` by slot. A node that stays keeps its receipts.
    pub fn set_nodes(&mut self, keys: Vec<VerifyingKey>) {
        if !self.nodes.iter().map(|(key, _)| key).eq(&keys) {
            let mut old_nodes = BTreeMap::from_iter(std::mem::take(&mut self.nodes));
            self.nodes = keys.into_iter().map(|key| (key, old_nodes.remove(&key).unwrap_or_default())).collect();
            self.serials.values_mut().for_each(|(_, slots)| *slots = SlotSet::default());
        }
    }

    pub fn list_revocations(&self) -> Vec<Revocation> {
        self.serials.iter().map(|(subscriber, (serial, _))| (*subscriber, *serial)).collect()
    }

    /// Keeps `receipt`, which the node in `slot` signed at `log_end`, unless it only repeats earlier ones.
    pub fn insert_receipt(&mut self, slot: usize, log_end: Cursor, receipt: Receipt) {
        let mut is_new = false;
        for &(subscriber, serial) in &receipt.revocations {
            let (max_serial, slots) = self.serials.entry(subscriber).or_default();
            if serial > *max_serial {
                (*max_serial, *slots) = (serial, SlotSet::default());
            }
            if serial == *max_serial && !slots.contains(slot) {
                slots.set(slot, true);
                is_new = true;
            }
        }
        self.nodes[slot].1.receipts.extend(is_new.then_some((log_end, receipt)));
    }

    /// Reports that the node in `slot` has begun to serve, perhaps as another instance.
    pub fn handle_connection(&mut self, slot: usize) {
        let node = &mut self.nodes[slot].1;
        node.is_check_due = !node.receipts.is_empty();
        node.missing_indices.clear();
        (node.in_flight, node.has_needed_receipts, node.first_probe_time) = (None, false, None);
    }

    /// Records that the node in `slot` has answered the probe of `send_time`, and returns whether it can have lost no
    /// revocation. That holds if it has all that it has signed, or if it serves beside an intact node, from which it has
    /// then caught up.
    pub fn check_reply(&mut self, slot: usize, send_time: Instant) -> bool {
        let node = &mut self.nodes[slot].1;
        let first_probe_time = *node.first_probe_time.get_or_insert(send_time);
        let is_complete = !node.is_check_due && node.in_flight.is_none() && node.missing_indices.is_empty();
        if is_complete && !node.has_needed_receipts && !node.receipts.is_empty() {
            self.intact_probe_time = self.intact_probe_time.max(Some(send_time));
        }
        is_complete || self.intact_probe_time > Some(first_probe_time)
    }

    /// Returns the request that is due for the node in `slot`. The newest receipts go first.
    pub fn poll_request(&mut self, slot: usize) -> Option<Request> {
        let node = &mut self.nodes[slot].1;
        if node.in_flight.is_some() || (!std::mem::take(&mut node.is_check_due) && node.missing_indices.is_empty()) {
            return None;
        }
        let (mut indices, mut revocation_count) = (Vec::new(), 0);
        while indices.len() < MAX_RECEIPT_COUNT
            && revocation_count < REQUEST_REVOCATION_COUNT
            && let Some(index) = node.missing_indices.pop()
        {
            revocation_count += node.receipts[index].1.revocations.len();
            indices.push(index);
        }
        let receipts = indices.iter().map(|index| node.receipts[*index].1.clone()).collect();
        self.nonce += 1;
        node.in_flight = Some((self.nonce, indices));
        Some(Request::Restore { nonce: self.nonce, receipts })
    }

    /// Merges the reply to a request. `instances` are the ends of the node's recent instances, the current one last.
    pub fn handle_instances(&mut self, slot: usize, nonce: u64, instances: &[Cursor]) {
        let node = &mut self.nodes[slot].1;
        let Some(&log_end) = instances.last() else { return };
        let Some((_, indices)) = node.in_flight.take_if(|(sent_nonce, _)| *sent_nonce == nonce) else { return };
        if !indices.is_empty() {
            return indices.into_iter().for_each(|index| node.receipts[index].0 = log_end);
        }
        for (index, (cursor, _)) in node.receipts.iter_mut().enumerate() {
            if instances.iter().any(|end| end.boot == cursor.boot && end.index >= cursor.index) {
                *cursor = log_end;
            } else {
                node.missing_indices.push(index);
                node.has_needed_receipts = true;
            }
        }
    }
}
