//! Evidence outside a database of what the node has written to it.
//!
//! The marker is an empty file beside the database, whose name ends with the number of commits. A restored database has
//! a lower count than the marker. A restored marker is another file than the one that the database names.

use std::ffi::OsString;
use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use blindrelay_net::{FileIdentity, get_birth_time, is_on_fuse};
use serde::{Deserialize, Serialize};

/// What a marker says, and what a database records of its marker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitMarker {
    pub identity: FileIdentity,
    /// The commits that changed a subscriber, the manifests or the marker's identity. 0 until a database names it.
    pub commit_count: u64,
}

/// The markers of one database. There are several only after a crash or a restore.
pub struct MarkerFiles {
    directory: PathBuf,
    name_prefix: OsString,
}

impl MarkerFiles {
    pub fn new(database_path: &Path) -> io::Result<Self> {
        let mut directory = database_path.canonicalize()?;
        let mut name_prefix = directory.file_name().unwrap_or_default().to_owned();
        name_prefix.push(".commit-");
        directory.pop();
        if get_birth_time(&directory.metadata()?).is_none() && is_on_fuse(&directory)? {
            return Err(io::Error::other(
                "the FUSE file system has no birth times, so every remount would count as a data loss; \
                 use a directory on ext4, XFS or Btrfs",
            ));
        }
        Ok(Self { directory, name_prefix })
    }

    fn get_path(&self, commit_count: u64) -> PathBuf {
        let mut name = self.name_prefix.clone();
        name.push(commit_count.to_string());
        self.directory.join(name)
    }

    fn list_markers(&self) -> io::Result<Vec<CommitMarker>> {
        let mut markers = Vec::new();
        for entry in self.directory.read_dir()? {
            let path = entry?.path();
            let suffix = path
                .file_name()
                .and_then(|name| name.as_encoded_bytes().strip_prefix(self.name_prefix.as_encoded_bytes()));
            if let Some(commit_count) = suffix.and_then(|suffix| str::from_utf8(suffix).ok()?.parse().ok())
                && path == self.get_path(commit_count)
            {
                markers.push(CommitMarker { identity: FileIdentity::from_path(&path)?, commit_count });
            }
        }
        Ok(markers)
    }

    /// Makes a database without a marker count as lost if `metadata` shows that it is a copy: its contents are older than
    /// the file. Format versions 1 and 2 have no other evidence, and opening the database overwrites this one.
    pub fn mark_restored_copy(&self, metadata: &Metadata) -> io::Result<()> {
        if metadata.created().ok() > Some(metadata.modified()?) && self.list_markers()?.is_empty() {
            self.create_marker(1)?;
        }
        Ok(())
    }

    fn create_marker(&self, commit_count: u64) -> io::Result<File> {
        let file = File::options().append(true).create(true).mode(0o644).open(self.get_path(commit_count))?;
        file.sync_all()?;
        File::open(&self.directory)?.sync_all()?;
        Ok(file)
    }

    /// Returns whether a database that records the marker `recorded` has every commit that was made at its path.
    pub fn is_current(&self, recorded: Option<CommitMarker>) -> io::Result<bool> {
        let markers = self.list_markers()?;
        let commit_count = recorded.map_or(0, |recorded| recorded.commit_count);
        Ok(markers.iter().all(|marker| marker.commit_count <= commit_count)
            && recorded.is_none_or(|recorded| markers.iter().any(|marker| marker.identity == recorded.identity)))
    }

    /// Returns the marker that the next commit must record instead of `recorded`, and creates its file if there is none.
    pub fn prepare_commit(&self, recorded: Option<CommitMarker>, has_changes: bool) -> io::Result<CommitMarker> {
        let markers = self.list_markers()?;
        if let Some(recorded) =
            recorded.filter(|recorded| markers.iter().any(|marker| marker.identity == recorded.identity))
        {
            return Ok(CommitMarker {
                commit_count: recorded.commit_count.saturating_add(has_changes.into()),
                ..recorded
            });
        }
        let file = self.create_marker(0)?;
        let max_count = markers.iter().chain(&recorded).map(|marker| marker.commit_count).max().unwrap_or(0);
        Ok(CommitMarker { identity: FileIdentity::from_file(&file)?, commit_count: max_count.saturating_add(1) })
    }

    /// Makes `committed` the only marker, durably.
    pub fn finish_commit(&self, committed: CommitMarker) -> io::Result<()> {
        let markers = self.list_markers()?;
        // A backup that consists of hard links can bring back a second name of the same file.
        let own_markers = markers.iter().filter(|marker| marker.identity == committed.identity);
        let old_count = own_markers.map(|marker| marker.commit_count).max().ok_or(io::ErrorKind::NotFound)?;
        for marker in markers.iter().filter(|marker| marker.commit_count != old_count) {
            std::fs::remove_file(self.get_path(marker.commit_count))?;
        }
        std::fs::rename(self.get_path(old_count), self.get_path(committed.commit_count))?;
        File::open(&self.directory)?.sync_all()
    }
}

#[test]
fn marker_need_not_be_readable() {
    let directory = tempfile::tempdir().unwrap();
    let database_path = directory.path().join("database");
    let has_birth_times = File::create(&database_path).unwrap().metadata().unwrap().created().is_ok();
    let markers = MarkerFiles::new(&database_path).unwrap();
    // Not even root can open a socket.
    std::os::unix::net::UnixListener::bind(markers.get_path(1)).unwrap();
    assert_eq!(markers.list_markers().is_ok(), has_birth_times);
}
