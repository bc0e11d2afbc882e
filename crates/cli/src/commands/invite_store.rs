//! A reporter's list of invites on disk.
//!
//! A listener in a container often sees the list through a bind mount of the single file, which would keep showing a
//! file that was replaced by renaming. So the list is overwritten in place. A complete copy is written beside it first,
//! and readers use that copy while the list itself is incomplete, as after a crash.

use std::fs::File;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use blindrelay_client::store::{
    CredentialFile, DirectoryLock, Envelope, FileError, FormatError, InviteEntry, InviteList, InviteRevocations,
    InviteStatus, ListKey, Record, StagedFile, resolve_link,
};
use zeroize::Zeroizing;

use crate::failure::failure;
use crate::output::format_count;

/// A reader that cannot see the copy tries an incomplete list this often, since a write may be under way.
const READ_ATTEMPT_COUNT: usize = 10;
const READ_RETRY_INTERVAL: Duration = Duration::from_millis(20);

pub struct InviteStore {
    /// Absolute and with its links unresolved, so that a listener follows a replaced directory or link.
    path: PathBuf,
    credential_path: PathBuf,
    confirmation_key: Zeroizing<[u8; 32]>,
    key: ListKey,
    /// Whether the list is written encrypted. It is if the credential is.
    is_sealed: bool,
}

impl InviteStore {
    /// Returns the store at `path` of the reporter `credential`, which was read from `credential_path`.
    pub fn new(path: &Path, credential: &CredentialFile, credential_path: &Path) -> Result<Self> {
        let store = Self {
            confirmation_key: InviteRevocations::derive_key(credential),
            path: std::path::absolute(path)?,
            credential_path: std::path::absolute(credential_path)?,
            key: credential.derive_list_key(),
            is_sealed: Envelope::load(credential_path)?.is_encrypted(),
        };
        // The release 0.1.0 never encrypted the list. One on a read-only mount stays as it is.
        // Anyone can write a plain list, but not the confirmations of its invites.
        if store.is_sealed && Envelope::load(&store.path).is_ok_and(|envelope| !envelope.is_sealed())
            // Another credential could no longer open its own list.
            && store.load_invites().is_ok_and(|invites| invites.iter().all(|(.., status)| *status != InviteStatus::Foreign))
        {
            let _ = store.update_list(|_| Ok(()));
        }
        Ok(store)
    }

    fn get_revocations(&self) -> InviteRevocations<'_> {
        InviteRevocations::new(&resolve_link(&self.path), &self.confirmation_key)
    }

    /// Returns the records that were left behind when the list was moved, and linked or named by `--invites`. A restore
    /// of the list at its old path makes them the only ones, so they must not miss a revocation.
    fn list_link_revocations(&self) -> Vec<InviteRevocations<'_>> {
        let find_directory = |path: &Path| path.with_added_extension("revoked").canonicalize().ok();
        let main_directory = find_directory(&resolve_link(&self.path));
        let default_paths =
            [&self.credential_path, &resolve_link(&self.credential_path)].map(|path| path.with_extension("invites"));
        (default_paths.iter().chain([&self.path]))
            .filter(|path| find_directory(path).is_some_and(|directory| Some(directory) != main_directory))
            .map(|path| InviteRevocations::new(path, &self.confirmation_key))
            .collect()
    }

    /// Reads the invites that are not revoked. There are none if the list does not exist.
    pub fn load_invites(&self) -> Result<Vec<(String, InviteEntry, InviteStatus)>> {
        if self.path.metadata().is_ok_and(|metadata| metadata.nlink() == 0) {
            return Err(failure!(
                InvalidInput,
                "{:?} is a mount of a file that was deleted or replaced, so it may lack revocations; mount it again",
                self.path
            ));
        }
        let envelope = match self.read_envelope() {
            Err(error) if error.is_not_found() => return Ok(Vec::new()),
            result => result?,
        };
        let stored: InviteList = match envelope.open_sealed(&self.key) {
            Err(FormatError::KeyIncorrect) => {
                return Err(failure!(
                    InvalidInput,
                    "{:?} is encrypted for another credential than {:?}. If the credential was renewed, move that \
                     list away and give its sources new invites",
                    self.path,
                    self.credential_path
                ));
            }
            result => result.map_err(|cause| FileError::format(&self.path, cause))?,
        };
        let (revocations, mut invites) = (self.get_revocations(), Vec::with_capacity(stored.entries.len()));
        let link_revocations = self.list_link_revocations();
        for (name, entry) in stored.entries {
            let mut status = revocations.get_status(&name, &entry)?;
            for link_revocations in &link_revocations {
                status = status.max(link_revocations.get_status(&name, &entry)?);
            }
            if status != InviteStatus::Revoked {
                invites.push((name, entry, status));
            }
        }
        Ok(invites)
    }

    /// Returns the invites that a listener accepts, and a warning about the others if there are any.
    pub fn load_list(&self) -> Result<(InviteList, Option<String>)> {
        let invites = self.load_invites()?;
        let count_invites = |expected| invites.iter().filter(|(.., status)| *status == expected).count();
        let warning = match [InviteStatus::Unconfirmed, InviteStatus::Foreign].map(count_invites) {
            [0, 0] => None,
            [0, count] => Some(format!(
                "another credential has issued {} of the list; those sources need new invites",
                format_count(count, "invite")
            )),
            [count, _] => Some(format!(
                "calls are refused for {}: the list or its directory {:?} is missing, copied, replaced or from an \
                 earlier release, so revocations may be lost. Check `invite list`, repeat them, and run `invite confirm`",
                format_count(count, "unconfirmed invite"),
                resolve_link(&self.path).with_added_extension("revoked")
            )),
        };
        let confirmed = invites.iter().filter(|(.., status)| *status == InviteStatus::Confirmed);
        Ok((InviteList { entries: confirmed.map(|(name, entry, _)| (name.clone(), entry.clone())).collect() }, warning))
    }

    /// Returns whether a revocation of `entry` is recorded.
    pub fn is_revoked(&self, name: &str, entry: &InviteEntry) -> bool {
        let mut records = self.list_link_revocations().into_iter().chain([self.get_revocations()]);
        records.any(|records| records.get_status(name, entry).is_ok_and(|status| status == InviteStatus::Revoked))
    }

    /// Makes listeners accept `entry` under `name`, until the records are replaced by a copy.
    pub fn record_confirmation(&self, name: &str, entry: &InviteEntry) -> Result<()> {
        Ok(self.get_revocations().insert_confirmation(name, entry, &self.credential_path)?)
    }

    /// Revokes `entry` also for older copies of the list that may be restored.
    pub fn record_revocation(&self, entry: &InviteEntry) -> Result<()> {
        for link_revocations in self.list_link_revocations() {
            link_revocations.insert(entry, &self.credential_path)?;
        }
        Ok(self.get_revocations().insert(entry, &self.credential_path)?)
    }

    fn read_envelope(&self) -> Result<Envelope, FileError> {
        for _ in 1..READ_ATTEMPT_COUNT {
            match Envelope::load(&self.path) {
                Err(FileError::Format { .. }) => {}
                result => return result,
            }
            if let Ok(envelope) = Envelope::load(&self.get_copy_path()) {
                return Ok(envelope);
            }
            std::thread::sleep(READ_RETRY_INTERVAL);
        }
        Envelope::load(&self.path)
    }

    /// Reads the list, applies `change`, and writes the result durably unless `change` fails.
    pub fn update_list(&self, change: impl FnOnce(&mut InviteList) -> Result<()>) -> Result<()> {
        let _lock = DirectoryLock::acquire(&self.path)?;
        let invites = self.load_invites()?;
        let mut list =
            InviteList { entries: invites.iter().map(|(name, entry, _)| (name.clone(), entry.clone())).collect() };
        change(&mut list)?;
        let mut text = if self.is_sealed { list.to_sealed_text(&self.key) } else { list.to_text() };
        let describe_error = |cause| FileError::Write { path: self.path.clone(), cause };
        let stage_text = |path: &Path| {
            let staged = StagedFile::with_line(path, &text)?;
            // Root may run the command for a listener that runs as the credential's owner.
            staged.copy_access(&self.credential_path.metadata().map_err(describe_error)?)?;
            Ok::<_, FileError>(staged)
        };
        if !self.path.exists() {
            return Ok(stage_text(&self.path)?.create()?);
        }
        let file = File::options().write(true).open(&self.path).map_err(describe_error)?;
        // Readers ignore line breaks, so a full disk fails here, while the list is still whole.
        let length = file.metadata().map_err(describe_error)?.len();
        let padding = vec![b'\n'; (text.len() + 1).saturating_sub(length as usize)];
        file.write_all_at(&padding, length).map_err(describe_error)?;
        stage_text(&self.get_copy_path())?.replace()?;
        text.push('\n');
        let overwrite_list = || {
            file.write_all_at(text.as_bytes(), 0)?;
            file.set_len(text.len() as u64)?;
            file.sync_all()?;
            std::fs::remove_file(self.get_copy_path())
        };
        Ok(overwrite_list().map_err(describe_error)?)
    }

    fn get_copy_path(&self) -> PathBuf {
        resolve_link(&self.path).with_added_extension("pending")
    }
}
