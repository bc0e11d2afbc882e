//! Which parts of which logs a node holds, so that a sync transfers only the entries that the requester lacks.

use std::collections::VecDeque;
use std::ops::Range;

use blindrelay_proto::StreamId;

use super::table::Table;
use crate::message::{BootId, Cursor, Entry, SyncRequest};

/// The number of a node's own earlier instances for which it accepts checkpoints.
const MAX_INSTANCE_COUNT: usize = 8;
const MAX_IMPORT_COUNT: usize = 1024;
/// A shorter run of merged entries is not recorded as an [`Import`].
const MIN_IMPORT_LENGTH: u64 = 64;

/// Entries of the node's log that it copied from a peer, which held them when its own log ended at `source`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Import {
    indices: Range<u64>,
    source: Cursor,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Progress {
    /// The end of each earlier instance's part of the log, oldest first. A restored backup lacks the later instances.
    instances: Vec<Cursor>,
    /// The checkpoint of each peer, by slot.
    pub checkpoints: Vec<Option<Cursor>>,
    imports: VecDeque<Import>,
}

impl Progress {
    pub fn new(instances: Vec<Cursor>, checkpoints: Vec<Option<Cursor>>) -> Self {
        let mut progress = Self { instances: Vec::new(), checkpoints, imports: VecDeque::new() };
        instances.into_iter().for_each(|end| progress.end_instance(end));
        progress
    }

    /// Records that an instance of this node ended with its log at `end`.
    pub fn end_instance(&mut self, end: Cursor) {
        if self.instances.len() == MAX_INSTANCE_COUNT {
            self.instances.remove(0);
        }
        self.instances.push(end);
    }

    /// Returns the ends of this node's instances, of which the last is `log_end`.
    pub fn list_instances(&self, log_end: Cursor) -> Vec<Cursor> {
        self.instances.iter().copied().chain([log_end]).collect()
    }

    /// Returns the checkpoints for a request: those of the peers, and those of this node.
    pub fn list_checkpoints(&self, log_end: Cursor) -> Vec<Cursor> {
        self.checkpoints.iter().flatten().copied().chain(self.list_instances(log_end)).collect()
    }

    /// Adopts a `checkpoint` that another peer holds of the peer in `slot`, whose latest reply had `known_boot`.
    pub fn adopt_checkpoint(&mut self, slot: usize, checkpoint: Cursor, known_boot: Option<BootId>) {
        let is_better = self.checkpoints[slot].is_none_or(|own| {
            if own.boot == checkpoint.boot { own.index < checkpoint.index } else { Some(own.boot) != known_boot }
        });
        if is_better {
            self.checkpoints[slot] = Some(checkpoint);
        }
    }

    /// Records that the entries with `indices` came from a page that ended at `source`.
    pub fn record_import(&mut self, indices: Range<u64>, source: Cursor) {
        if indices.end - indices.start >= MIN_IMPORT_LENGTH {
            if self.imports.len() == MAX_IMPORT_COUNT {
                self.imports.pop_front();
            }
            self.imports.push_back(Import { indices, source });
        }
    }

    /// Returns the ranges of the log that the sender of `request` may lack, in ascending order.
    fn find_missing_ranges(&self, log_end: Cursor, request: &SyncRequest) -> Vec<Range<u64>> {
        let get_held_length = |boot: BootId| {
            let checkpoints = request.checkpoints.iter().filter(|checkpoint| checkpoint.boot == boot);
            checkpoints.map(|checkpoint| checkpoint.index).max().unwrap_or(0)
        };
        // Unlike a checkpoint, a cursor skips replaced entries, which a crash can bring back. So it needs the same boot.
        let mut start = request.cursor.filter(|cursor| cursor.boot == log_end.boot).map_or(0, |cursor| cursor.index);
        for end in self.list_instances(log_end) {
            start = start.max(get_held_length(end.boot).min(end.index));
        }
        let mut ranges = Vec::new();
        for Import { indices, source } in &self.imports {
            if indices.end > start && get_held_length(source.boot) >= source.index {
                ranges.push(start..indices.start);
                start = indices.end;
            }
        }
        ranges.push(start..log_end.index);
        ranges
    }

    /// Returns the first `max_count` entries that the sender of `request` may lack, and the index after them.
    pub fn read_page(
        &self,
        table: &Table,
        log_end: Cursor,
        request: &SyncRequest,
        max_count: usize,
    ) -> (Vec<(StreamId, Vec<Entry>)>, u64) {
        let ranges = self.find_missing_ranges(log_end, request);
        let mut missing = ranges.into_iter().flat_map(|indices| table.iterate_log(indices));
        let page: Vec<_> = missing.by_ref().take(max_count).map(|(_, entry)| entry).collect();
        let runs = page
            .chunk_by(|left, right| left.channel == right.channel)
            .map(|run| (run[0].channel, run.iter().map(|entry| (entry.subscriber, entry.register)).collect()));
        (runs.collect(), missing.next().map_or(log_end.index, |(index, _)| index))
    }
}
