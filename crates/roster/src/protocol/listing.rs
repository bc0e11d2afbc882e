//! An administrator's listing of the subscribers who may hold a ticket.
//!
//! It omits a recorded subscriber only if a majority has stored the same removal. The first pass compares checksums of
//! the nodes' removals. If some differ, a second pass lists every subscriber of those buckets.

use std::collections::BTreeSet;

use blindrelay_proto::{Instant, StreamId, SubscriberId};

use super::write::{QuorumWrite, Round};
use crate::message::{BootId, HolderPage, LISTING_BUCKET_COUNT, Request, WriteTag};

/// One node's progress through its log.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Scan {
    nonce: u64,
    round: Round,
    /// The index of the next page, and whether it has been requested.
    next_start: u64,
    is_requested: bool,
    /// The instance whose log the earlier pages are from.
    boot: Option<BootId>,
    removal_checksums: Vec<u64>,
}

impl Scan {
    fn new(nonce: u64, round: Round) -> Self {
        let next_start = if round == Round::Write { 0 } else { u64::MAX };
        Self {
            nonce,
            round,
            next_start,
            is_requested: false,
            boot: None,
            removal_checksums: vec![0; LISTING_BUCKET_COUNT],
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Listing {
    pub channel: StreamId,
    /// The listing fails at this time unless it makes progress.
    pub deadline: Instant,
    quorum: QuorumWrite,
    /// By slot.
    scans: Vec<Option<Scan>>,
    /// The checksums of the scans that have reached the end of a log.
    finished_checksums: Vec<Vec<u64>>,
    /// The buckets of the second pass, or 0 in the first.
    bucket_mask: u64,
    /// Whether removed subscribers are listed too, which takes only the second pass.
    includes_removed: bool,
    /// Is added to the nonces in requests, so that a late page of an earlier pass is ignored.
    nonce_offset: u64,
    is_complete: bool,
    subscribers: BTreeSet<SubscriberId>,
}

impl Listing {
    pub fn new(channel: StreamId, deadline: Instant, node_count: usize) -> Self {
        Self {
            channel,
            deadline,
            quorum: QuorumWrite::new(node_count),
            scans: vec![None; node_count],
            finished_checksums: Vec::new(),
            bucket_mask: 0,
            includes_removed: false,
            nonce_offset: 0,
            is_complete: false,
            subscribers: BTreeSet::new(),
        }
    }

    /// Makes a listing that has sent no request list every recorded subscriber.
    pub fn include_removed(self) -> Self {
        Self { bucket_mask: u64::MAX, includes_removed: true, ..self }
    }

    /// Reports that the node in `slot` may have missed the requests so far. Its scan continues if it is the same instance.
    pub fn handle_connection(&mut self, slot: usize) {
        self.quorum.handle_connection(slot);
    }

    /// Starts over with the `node_count` nodes of another membership.
    pub fn reset_nodes(&mut self, node_count: usize) {
        self.start_pass(node_count, if self.includes_removed { u64::MAX } else { 0 });
    }

    fn start_pass(&mut self, node_count: usize, bucket_mask: u64) {
        *self = Self {
            bucket_mask,
            includes_removed: self.includes_removed,
            nonce_offset: self.nonce_offset + (1 << u32::BITS),
            subscribers: std::mem::take(&mut self.subscribers),
            ..Self::new(self.channel, self.deadline, node_count)
        };
    }

    pub fn poll_request(&mut self, operation: u64) -> Option<(usize, Request)> {
        while let Some((slot, round, nonce)) = self.quorum.poll_round() {
            let scan = self.scans[slot].take().filter(|scan| scan.round == round);
            self.scans[slot] =
                Some(scan.map_or_else(|| Scan::new(nonce, round), |scan| Scan { nonce, is_requested: false, ..scan }));
        }
        self.scans.iter_mut().enumerate().find_map(|(slot, scan)| {
            let scan = scan.as_mut().filter(|scan| !scan.is_requested)?;
            scan.is_requested = true;
            let (tag, start) = (WriteTag { operation, nonce: self.nonce_offset + scan.nonce }, scan.next_start);
            Some((slot, Request::List { tag, channel: self.channel, start, bucket_mask: self.bucket_mask }))
        })
    }

    pub fn add_page(&mut self, slot: usize, nonce: u64, page: HolderPage) {
        let nonce = nonce.wrapping_sub(self.nonce_offset);
        let Some(mut scan) = self.scans[slot].take_if(|scan| scan.nonce == nonce && !self.is_complete) else { return };
        if scan.boot.replace(page.boot).is_some_and(|boot| boot != page.boot) {
            self.scans[slot] = Some(Scan::new(nonce, scan.round));
            return;
        }
        self.subscribers.extend(page.subscribers);
        for (sum, checksum) in scan.removal_checksums.iter_mut().zip(page.removal_checksums) {
            *sum = sum.wrapping_add(checksum);
        }
        if let Some(next_start) = page.next_start {
            self.scans[slot] = Some(Scan { next_start, is_requested: false, ..scan });
            return;
        }
        if scan.round == Round::Write {
            self.finished_checksums.push(scan.removal_checksums);
        }
        if self.quorum.handle_acknowledgement(slot, nonce, Ok(page.boot)).is_some() {
            self.finish_pass();
        }
    }

    fn finish_pass(&mut self) {
        let is_different =
            |bucket: &usize| self.finished_checksums.windows(2).any(|pair| pair[0][*bucket] != pair[1][*bucket]);
        let bucket_mask = (0..LISTING_BUCKET_COUNT).filter(is_different).fold(0, |mask, bucket| mask | 1 << bucket);
        self.is_complete = self.bucket_mask != 0 || bucket_mask == 0;
        if !self.is_complete {
            self.start_pass(self.scans.len(), bucket_mask);
        }
    }

    pub fn is_complete(&self) -> bool {
        self.is_complete
    }

    pub fn into_subscribers(self) -> Vec<SubscriberId> {
        self.subscribers.into_iter().collect()
    }
}
