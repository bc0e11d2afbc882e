//! The position of the last frame that `watch` has output, so that a restarted `watch` outputs no frame again (P4).
//!
//! Each run writes a file of its own and holds its lock. A new run reads only unlocked files, so viewers that run side
//! by side do not affect each other.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Read};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use blindrelay_e2ee::{FRESHNESS_WINDOW, Position};
use blindrelay_proto::id::truncate;
use blindrelay_proto::{Instant, Signed, Ticket, codec};
use serde::{Deserialize, Serialize};

/// The next run deletes an unlocked file of this age.
const FILE_LIFETIME: Duration = Duration::from_secs(60);
/// Exceeds the length of an encoded [`Record`].
const MAX_RECORD_LENGTH: u64 = 128;

/// Tells the files of different tickets apart.
type TicketId = [u8; 16];

#[derive(Serialize, Deserialize)]
struct Record {
    ticket: TicketId,
    position: Position,
    /// On the machine's monotonic clock, which no change of the wall clock affects.
    saved_at: Instant,
}

/// The file of this run.
pub struct PositionFile {
    file: File,
    ticket: TicketId,
}

/// Returns the user's private directory for position files, which need not survive a reboot.
pub fn create_directory() -> io::Result<PathBuf> {
    let user_id = nix::unistd::geteuid().as_raw();
    let runtime_directory = std::env::var_os("XDG_RUNTIME_DIR").map(PathBuf::from);
    let create_in = |parent: PathBuf| {
        let directory = parent.join(format!("blindrelay-{user_id}"));
        DirBuilder::new().mode(0o700).create(&directory).or_else(|error| {
            let metadata = fs::symlink_metadata(&directory)?;
            let is_private = metadata.is_dir() && metadata.uid() == user_id && metadata.mode() & 0o077 == 0;
            if is_private { Ok(()) } else { Err(error) }
        })?;
        Ok(directory)
    };
    // After `su`, the variable names another user's directory.
    runtime_directory.and_then(|parent| create_in(parent).ok()).map_or_else(|| create_in(std::env::temp_dir()), Ok)
}

/// Returns the record in the file at `path` if its writer has exited. Deletes the file after `FILE_LIFETIME`.
fn read_record(path: &Path) -> Option<Record> {
    let file = File::open(path).ok()?;
    file.try_lock_shared().ok()?;
    if file.metadata().ok()?.modified().ok()?.elapsed().is_ok_and(|age| age > FILE_LIFETIME) {
        // Another run may have deleted it already.
        let _ = fs::remove_file(path);
    }
    let mut bytes = Vec::new();
    file.take(MAX_RECORD_LENGTH).read_to_end(&mut bytes).ok()?;
    codec::decode_prefix(&bytes).ok().map(|(record, _)| record)
}

impl PositionFile {
    /// Creates this run's file in `directory`. Also returns the highest position that an earlier run with `ticket`
    /// saved within the freshness window. A frame that was output before that is stale by now.
    pub fn open(directory: &Path, ticket: &Signed<Ticket>, now: Instant) -> io::Result<(Self, Option<Position>)> {
        let ticket = truncate(&ticket.compute_hash());
        let last_position = fs::read_dir(directory)?
            .filter_map(|entry| read_record(&entry.ok()?.path()))
            .filter(|record| record.ticket == ticket && (now - FRESHNESS_WINDOW..=now).contains(&record.saved_at))
            .map(|record| record.position)
            .max();
        let (file, _) = tempfile::Builder::new().prefix("position-").tempfile_in(directory)?.keep()?;
        file.lock()?;
        Ok((Self { file, ticket }, last_position))
    }

    /// Saves `position` with one write, which survives the process. Call it before the frame is output.
    pub fn save(&self, position: Position, now: Instant) -> io::Result<()> {
        self.file.write_all_at(&codec::encode(&Record { ticket: self.ticket, position, saved_at: now }), 0)
    }
}

#[cfg(test)]
mod tests {
    use blindrelay_proto::{Entropy, Identity, Incarnation, Serial, StreamId, SubscriberId, UnixTime, VerifyingKey};

    use super::*;

    const START: Instant = Instant::from_micros(100_000_000);

    fn create_ticket(seed: u64) -> Signed<Ticket> {
        let identity = Identity::generate(&mut Entropy::from_seed(seed));
        let ticket = Ticket {
            channel: StreamId([1; 16]),
            subscriber: SubscriberId([2; 16]),
            serial: Serial(1),
            expiry: UnixTime(1),
            identity: *identity.public(),
        };
        Signed::new(ticket, &identity)
    }

    fn create_position(counter: u64) -> Position {
        Position { incarnation: Incarnation { number: 1, signing_key: VerifyingKey([3; 32]) }, counter }
    }

    #[test]
    fn next_run_gets_the_highest_fresh_position_of_the_exited_runs_of_its_ticket() {
        let directory = tempfile::tempdir().unwrap();
        let open = |seed, now| PositionFile::open(directory.path(), &create_ticket(seed), now).unwrap();
        fs::write(directory.path().join("damaged"), [0xff; 200]).unwrap();
        let [first, second] = [700, 5].map(|counter| {
            let (file, last_position) = open(1, START);
            assert_eq!(last_position, None);
            file.save(create_position(counter), START).unwrap();
            file
        });
        drop(second);
        assert_eq!(open(1, START).1, Some(create_position(5)));
        drop(first);
        assert_eq!(open(1, START + FRESHNESS_WINDOW).1, Some(create_position(700)));
        assert_eq!(open(2, START).1, None);
        assert_eq!(open(1, START + FRESHNESS_WINDOW + Duration::from_millis(1)).1, None);
        // The monotonic clock starts again at a reboot.
        assert_eq!(open(1, START - Duration::from_secs(1)).1, None);
    }
}
