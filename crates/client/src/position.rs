//! The position of the last frame that a viewer has output, so that a restarted viewer continues exactly after it (P4).
//!
//! Each run writes a file of its own and holds its lock. A new run takes over only unlocked files, so viewers that run
//! side by side do not affect each other. A run may leave no file, so a position covers only the device that saved
//! it, and the publisher bounds the frames of all others.

mod format;

use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use blindrelay_e2ee::{FRESHNESS_WINDOW, Position};
use blindrelay_proto::id::{hash_parts, truncate};
use blindrelay_proto::time::MAX_CLOCK_RATE;
use blindrelay_proto::{Instant, Ticket};

use self::format::{Record, ViewerId, encode_record, read_record};

/// The next run deletes an unlocked file of this age.
const FILE_LIFETIME: Duration = Duration::from_secs(90);
/// How long a new run waits for the subscriber's other runs, which may have just been sent a signal.
const EXIT_TIMEOUT: Duration = Duration::from_millis(250);
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// What the files say about the previous run of a channel and subscriber.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum PreviousRun {
    /// No exited run has left a position.
    Unknown,
    /// Every frame that it output is stale by now.
    Stale,
    /// This was its last frame.
    EndedAt(Position),
}

/// The file of this run.
pub struct PositionFile {
    file: File,
    path: PathBuf,
    record: Record,
    /// The identifier that is saved with this run's positions. The initial 0 names no device.
    pub device_id: u64,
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

/// Opens the file at `path` if it belongs to `viewer`. Deletes any unlocked file after `FILE_LIFETIME`.
fn open_other_file(path: PathBuf, viewer: ViewerId) -> Option<(File, PathBuf)> {
    let file = File::open(&path).ok()?;
    if file.metadata().ok()?.modified().ok()?.elapsed().is_ok_and(|age| age > FILE_LIFETIME)
        && file.try_lock_shared().is_ok()
    {
        // Another run may have deleted it already.
        let _ = fs::remove_file(path);
        return None;
    }
    (read_record(&file)?.viewer == viewer).then_some((file, path))
}

/// Deletes the files of the exited runs of `viewer`, so that no later run takes them for current, and returns their
/// records. Returns none if a run is still closing after `EXIT_TIMEOUT`, because its position is not final.
async fn take_records(directory: &Path, viewer: ViewerId) -> io::Result<Vec<Record>> {
    let files: Vec<_> =
        fs::read_dir(directory)?.filter_map(|entry| open_other_file(entry.ok()?.path(), viewer)).collect();
    let deadline = tokio::time::Instant::now() + EXIT_TIMEOUT;
    while files.iter().any(|(file, _)| file.try_lock_shared().is_err()) && tokio::time::Instant::now() < deadline {
        tokio::time::sleep(LOCK_POLL_INTERVAL).await;
    }
    let (mut records, mut has_closing_run) = (Vec::new(), false);
    for (file, path) in files {
        if file.try_lock_shared().is_err() {
            has_closing_run |= read_record(&file).is_none_or(|record| record.is_closing);
        } else if fs::remove_file(path).is_ok() {
            records.extend(read_record(&file));
        }
    }
    Ok(if has_closing_run { Vec::new() } else { records })
}

impl PositionFile {
    /// Creates this run's file in `directory`, with the highest position of the exited runs of `ticket`'s channel and
    /// subscriber. `read_clock` reads the machine's monotonic clock.
    pub async fn open(
        directory: &Path,
        ticket: &Ticket,
        read_clock: impl FnOnce() -> Instant,
    ) -> io::Result<(Self, PreviousRun)> {
        let viewer = truncate(&hash_parts("blindrelay position", &[&ticket.channel.0, &ticket.subscriber.0]));
        let records = take_records(directory, viewer).await?;
        let now = read_clock();
        let records = records.iter().filter(|record| record.position.is_some() && record.saved_at <= now);
        let is_fresh = |saved_at| saved_at >= now - FRESHNESS_WINDOW.mul_f64(MAX_CLOCK_RATE);
        let (position, saved_at, device_id) = records
            .max_by_key(|record| (is_fresh(record.saved_at), record.position))
            .map_or((None, now, 0), |record| (record.position, record.saved_at, record.device_id));
        let previous_run = match position {
            Some(position) if is_fresh(saved_at) => PreviousRun::EndedAt(position),
            Some(_) => PreviousRun::Stale,
            None => PreviousRun::Unknown,
        };
        let (file, path) = tempfile::Builder::new().prefix("position-").tempfile_in(directory)?.keep()?;
        file.lock()?;
        let record = Record { viewer, position, saved_at, is_closing: false, device_id };
        let position_file = Self { file, path, record, device_id: 0 };
        position_file.write_record()?;
        Ok((position_file, previous_run))
    }

    /// Returns the identifier of the run that output the file's position, if the file has one.
    pub fn get_saved_device_id(&self) -> Option<u64> {
        self.record.position.map(|_| self.record.device_id)
    }

    /// Saves `position` with one write, which survives the process. Call it before the frame is output.
    pub fn save(&mut self, position: Position, now: Instant) -> io::Result<()> {
        (self.record.position, self.record.saved_at) = (Some(position), now);
        self.record.device_id = self.device_id;
        self.write_record()
    }

    /// Tells a run that starts before this one has exited that it is a restart.
    pub fn mark_closing(&mut self) -> io::Result<()> {
        self.record.is_closing = true;
        self.write_record()
    }

    /// Writes the record, or else deletes the outdated file.
    fn write_record(&self) -> io::Result<()> {
        let bytes = encode_record(&self.record);
        // If the deletion fails too, so does that of the next run, which then ignores the file.
        self.file.write_all_at(&bytes, 0).inspect_err(|_| drop(fs::remove_file(&self.path)))
    }
}

#[cfg(test)]
mod tests;
