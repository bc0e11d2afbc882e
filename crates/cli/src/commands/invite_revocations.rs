//! A reporter's revoked invites: one empty file for each, in a directory beside the list.
//!
//! A backup that is restored over the list, or over the whole directory, replaces files and deletes none. So unlike a
//! change of the list, these records outlast it.

use std::fs::File;
use std::os::unix::fs::{MetadataExt, chown};
use std::path::{Path, PathBuf};

use blindrelay_client::store::{FileError, InviteEntry};
use blindrelay_proto::identity::derive_secret;
use data_encoding::HEXLOWER;

pub struct InviteRevocations {
    directory: PathBuf,
}

impl InviteRevocations {
    /// Returns the revocations of the list at `list_path`.
    pub fn new(list_path: &Path) -> Self {
        Self { directory: list_path.with_added_extension("revoked") }
    }

    /// The name is derived from the invite's secret, so it does not match the ID that relays see.
    fn get_path(&self, entry: &InviteEntry) -> PathBuf {
        self.directory.join(HEXLOWER.encode(&*derive_secret::<16>(&*entry.psk, "blindrelay revoked invite")))
    }

    pub fn contains(&self, entry: &InviteEntry) -> Result<bool, FileError> {
        let path = self.get_path(entry);
        path.try_exists().map_err(|cause| FileError::Read { path, cause })
    }

    /// Records the revocation of `entry` durably. A new directory gets the owner of the file at `owner_path`.
    pub fn insert(&self, entry: &InviteEntry, owner_path: &Path) -> Result<(), FileError> {
        let path = self.get_path(entry);
        let write_record = || {
            if !self.directory.try_exists()? {
                std::fs::create_dir(&self.directory)?;
                // Root may run the command for a listener that runs as that owner. Nobody else may change an owner.
                let owner = owner_path.metadata()?;
                let _ = chown(&self.directory, Some(owner.uid()), Some(owner.gid()));
                File::open(self.directory.join(".."))?.sync_all()?;
            }
            File::create(&path)?.sync_all()?;
            File::open(&self.directory)?.sync_all()
        };
        write_record().map_err(|cause| FileError::Write { path: path.clone(), cause })
    }
}
