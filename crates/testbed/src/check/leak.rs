//! P1: searches what relays held for the plaintext marker and for keys.
//!
//! The search runs on each machine, after the run, for every secret that a client on that machine made or learned.

use std::fs::File;
use std::io::{self, BufWriter, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rayon::prelude::*;
use rustc_hash::FxHashSet;

use crate::record::{Check, KeyRecord, Outcomes, PATTERN_LENGTH, Pattern, Record};

const CHUNK_LENGTH: usize = 1 << 20;
const PAGE_LENGTH: usize = 4096;
/// The filter has about this many bits for each pattern, so that few offsets need a lookup.
const FILTER_BITS_PER_PATTERN: usize = 128;

/// The occurrences in one source.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Matches {
    /// The length of the source.
    pub byte_count: u64,
    /// Occurrences of the marker.
    pub marker_count: u64,
    /// Occurrences of keys.
    pub key_count: u64,
}

/// Finds any of millions of patterns at any byte offset. An Aho-Corasick automaton would need kilobytes for each.
pub struct Searcher {
    marker: Pattern,
    /// Sorted.
    keys: Vec<Pattern>,
    /// A bit for the hash of each pattern's first eight bytes.
    filter: Vec<u64>,
    hash_shift: u32,
}

impl Searcher {
    /// Returns a searcher for `marker` and for the secrets of `record`, which it takes out of the record.
    pub fn new(record: &mut Record, marker: Pattern) -> Self {
        let mut keys = std::mem::take(&mut record.keys.secrets);
        keys.append(&mut record.keys.viewer_secrets);
        let searcher = Self::with_keys(keys, marker);
        record.leak_search.key_count += searcher.keys.len() as u64;
        searcher
    }

    fn with_keys(mut keys: Vec<Pattern>, marker: Pattern) -> Self {
        keys.sort_unstable();
        keys.dedup();
        let bit_count = ((keys.len() + 1) * FILTER_BITS_PER_PATTERN).next_power_of_two();
        let hash_shift = u64::BITS - bit_count.ilog2();
        let mut filter = vec![0; bit_count / 64];
        for hash in keys.iter().chain([&marker]).map(|pattern| hash_prefix(pattern, hash_shift)) {
            filter[hash / 64] |= 1 << (hash % 64);
        }
        Self { marker, keys, filter, hash_shift }
    }

    /// Searches all of `reader`.
    pub fn search(&self, mut reader: impl Read) -> io::Result<Matches> {
        let mut matches = Matches::default();
        let mut chunk = Vec::new();
        loop {
            // The tail of the previous chunk stays, for a pattern that spans both.
            chunk.drain(..chunk.len().saturating_sub(PATTERN_LENGTH - 1));
            match reader.by_ref().take(CHUNK_LENGTH as u64).read_to_end(&mut chunk)? {
                0 => return Ok(matches),
                length => matches.byte_count += length as u64,
            }
            for window in chunk.array_windows::<PATTERN_LENGTH>() {
                let hash = hash_prefix(window, self.hash_shift);
                if self.filter[hash / 64] & (1 << (hash % 64)) != 0 {
                    matches.marker_count += u64::from(*window == self.marker);
                    matches.key_count += u64::from(self.keys.binary_search(window).is_ok());
                }
            }
        }
    }

    /// Searches the files of relays in parallel, and those of clients as a control. Records the results.
    ///
    /// Each of `relay_files` comes with the kind of its contents, such as `memory`.
    pub fn search_files(
        &self,
        record: &mut Record,
        relay_files: &[(&str, PathBuf)],
        client_files: &[PathBuf],
    ) -> io::Result<()> {
        let paths: Vec<_> = relay_files.iter().map(|(_, path)| path).chain(client_files).collect();
        let results: Vec<_> = paths.par_iter().map(|path| self.search(File::open(path)?)).collect::<io::Result<_>>()?;
        let (relay_results, client_results) = results.split_at(relay_files.len());
        for ((kind, path), matches) in relay_files.iter().zip(relay_results) {
            matches.record_for_relay(record, kind, &path.file_name().unwrap_or_default().to_string_lossy());
        }
        client_results.iter().for_each(|matches| matches.record_for_control(record));
        Ok(())
    }
}

/// Searches the memory dump of a key distributor at `path` for the secrets that open frames.
pub fn search_distributor_memory(record: &mut Record, path: &Path) -> io::Result<()> {
    let searcher = Searcher::with_keys(record.keys.frame_secrets.clone(), Pattern::default());
    // Like every generator, the process holds the media pool, and so the marker.
    let matches = Matches { marker_count: 0, ..searcher.search(File::open(path)?)? };
    matches.record_for_relay(record, "memory", &path.file_name().unwrap_or_default().to_string_lossy());
    Ok(())
}

/// Checks that no key distributor has made or received a secret that opens frames.
pub(super) fn check_distributor_secrets(keys: &KeyRecord, outcomes: &mut Outcomes) {
    let frame_secrets: FxHashSet<_> = keys.frame_secrets.iter().collect();
    if let count @ 1.. = keys.distributor_secrets.iter().filter(|secret| frame_secrets.contains(secret)).count() {
        outcomes.add_violation(Check::RelayLeak, || format!("key distributors held {count} secrets that open frames"));
    }
}

fn hash_prefix(pattern: &Pattern, shift: u32) -> usize {
    let prefix = u64::from_le_bytes(*pattern.first_chunk().expect("a pattern has at least 8 bytes"));
    (prefix.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> shift) as usize
}

impl Matches {
    /// Records the search of a relay's source of this `kind` and `name`. Every match is a violation.
    pub fn record_for_relay(&self, record: &mut Record, kind: &str, name: &str) {
        *record.leak_search.searched_bytes.entry(kind.to_owned()).or_default() += self.byte_count;
        record.outcomes.add_cases(Check::RelayLeak, self.byte_count);
        for (label, count) in [("plaintext", self.marker_count), ("keys", self.key_count)] {
            if count > 0 {
                record
                    .outcomes
                    .add_violation(Check::RelayLeak, || format!("{kind} of {name} has {label} {count} times"));
            }
        }
    }

    /// Records the search of a client, in which both the marker and keys must occur.
    pub fn record_for_control(&self, record: &mut Record) {
        record.leak_search.control_marker_count += self.marker_count;
        record.leak_search.control_key_count += self.key_count;
    }
}

/// Copies the writable memory of the running child process `pid` to `path`, up to about `max_length` bytes.
///
/// The process is not stopped. Pages that hold only zeros are left out.
pub fn dump_memory(pid: u32, path: &Path, max_length: u64) -> io::Result<()> {
    let memory = File::open(format!("/proc/{pid}/mem"))?;
    let mut output = BufWriter::with_capacity(CHUNK_LENGTH, File::create(path)?);
    let mut chunk = vec![0; CHUNK_LENGTH];
    let mut total_length = 0;
    for (start, end) in std::fs::read_to_string(format!("/proc/{pid}/maps"))?.lines().filter_map(parse_writable_range) {
        for offset in (start..end).step_by(CHUNK_LENGTH) {
            let chunk = &mut chunk[..CHUNK_LENGTH.min((end - offset) as usize)];
            // The process may have unmapped the range since its map was read.
            let length = memory.read_at(chunk, offset).unwrap_or(0);
            for page in chunk[..length].chunks(PAGE_LENGTH).filter(|page| **page != [0; PAGE_LENGTH]) {
                output.write_all(page)?;
                total_length += page.len() as u64;
            }
            if total_length >= max_length {
                return output.flush();
            }
        }
    }
    if total_length == 0 {
        return Err(io::Error::other(format!("no memory of process {pid} could be read")));
    }
    output.flush()
}

/// Parses a line of `/proc/PID/maps`.
fn parse_writable_range(line: &str) -> Option<(u64, u64)> {
    let (range, _) = line.split_once(' ').filter(|(_, permissions)| permissions.starts_with("rw"))?;
    let (start, end) = range.split_once('-')?;
    Some((u64::from_str_radix(start, 16).ok()?, u64::from_str_radix(end, 16).ok()?))
}

#[cfg(test)]
mod tests {
    use blindrelay_proto::Entropy;

    use super::*;

    #[test]
    fn patterns_are_found_at_any_offset_and_across_chunks() {
        let mut entropy = Entropy::from_seed(1);
        let mut record = Record::default();
        record.keys.secrets = (0..1000).map(|_| entropy.generate_array()).collect();
        let (key, marker) = (record.keys.secrets[7], entropy.generate_array());
        let searcher = Searcher::new(&mut record, marker);
        let mut haystack = vec![0; 2 * CHUNK_LENGTH + 100];
        entropy.fill(&mut haystack);
        let byte_count = haystack.len() as u64;
        assert_eq!(searcher.search(&haystack[..]).unwrap(), Matches { byte_count, marker_count: 0, key_count: 0 });
        for (offset, pattern) in
            [(0, key), (CHUNK_LENGTH - 1, key), (2 * CHUNK_LENGTH - 16, marker), (2 * CHUNK_LENGTH + 84, key)]
        {
            haystack[offset..][..PATTERN_LENGTH].copy_from_slice(&pattern);
        }
        assert_eq!(searcher.search(&haystack[..]).unwrap(), Matches { byte_count, marker_count: 1, key_count: 3 });
    }

    #[test]
    fn a_dump_holds_what_a_process_has_on_its_heap() {
        let marker = *b"sixteen byte txt";
        let mut child = std::process::Command::new("sh")
            .args(["-c", r#"while read line; do printf %s "$line"; done"#])
            .stdin(std::process::Stdio::piped())
            .stdout(std::process::Stdio::piped())
            .spawn()
            .unwrap();
        let directory = tempfile::tempdir().unwrap();
        let searcher = Searcher::new(&mut Record::default(), marker);
        let mut count_markers_after = |input: &Pattern| {
            child.stdin.as_mut().unwrap().write_all(&[&input[..], b"\n"].concat()).unwrap();
            child.stdout.as_mut().unwrap().read_exact(&mut [0; PATTERN_LENGTH]).unwrap();
            let path = directory.path().join("dump");
            dump_memory(child.id(), &path, u64::MAX).unwrap();
            searcher.search(File::open(path).unwrap()).unwrap().marker_count
        };
        assert_eq!(count_markers_after(b"some other bytes"), 0);
        assert!(count_markers_after(&marker) > 0);
        child.wait().unwrap();
    }
}
