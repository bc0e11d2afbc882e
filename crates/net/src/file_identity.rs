//! What tells a file from a restored copy of it.

use std::fs::{File, Metadata};
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use blindrelay_proto::identity::derive_secret;
use serde::{Deserialize, Serialize};

use crate::system::read_file_handle;

/// Tells a file from its copies. A change of its name, owner, mode or contents keeps the value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileIdentity {
    inode: u64,
    /// The birth time since the Unix epoch, or a hash of the file handle if the file system records none.
    creation_time: Duration,
}

impl FileIdentity {
    /// Fails if the file system has neither birth times nor file handles, since a copy can reuse an inode number.
    pub fn from_file(file: &File) -> io::Result<Self> {
        Self::from_metadata(&file.metadata()?, || hash_file_handle(file))
    }

    /// Opens the file only if it must, since root may have created it for a node that runs as another user.
    pub fn from_path(path: &Path) -> io::Result<Self> {
        Self::from_metadata(&path.metadata()?, || hash_file_handle(&File::open(path)?))
    }

    fn from_metadata(metadata: &Metadata, hash_handle: impl FnOnce() -> io::Result<Duration>) -> io::Result<Self> {
        let creation_time = get_birth_time(metadata).map_or_else(hash_handle, Ok)?;
        Ok(Self { inode: metadata.ino(), creation_time })
    }
}

/// Returns the birth time since the Unix epoch, if the file system records one.
pub fn get_birth_time(metadata: &Metadata) -> Option<Duration> {
    metadata.created().ok()?.duration_since(UNIX_EPOCH).ok().filter(|time| !time.is_zero())
}

fn hash_file_handle(file: &File) -> io::Result<Duration> {
    let handle = read_file_handle(file.as_fd()).map_err(|cause| {
        io::Error::other(format!(
            "the file system has neither birth times nor file handles ({cause}), so a restored backup would go \
             unnoticed; use a directory on ext4, XFS or Btrfs"
        ))
    })?;
    Ok(Duration::from_nanos(u64::from_be_bytes(*derive_secret(&handle, "blindrelay file handle"))))
}

impl std::fmt::Display for FileIdentity {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "{}-{}", self.inode, self.creation_time.as_nanos())
    }
}

#[test]
fn file_handle_survives_a_rename_and_differs_for_a_file_that_reuses_the_inode() {
    let directory = tempfile::tempdir().unwrap();
    let [path, new_path] = ["first", "second"].map(|name| directory.path().join(name));
    let original = hash_file_handle(&File::create(&path).unwrap()).unwrap();
    std::fs::rename(&path, &new_path).unwrap();
    assert_eq!(hash_file_handle(&File::open(&new_path).unwrap()).unwrap(), original);
    std::fs::remove_file(&new_path).unwrap();
    assert_ne!(hash_file_handle(&File::create(&path).unwrap()).unwrap(), original);
}
