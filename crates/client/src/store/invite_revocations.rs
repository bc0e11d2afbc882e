//! The records that decide whether a listed invite is valid: one file for each, in a directory beside the list.
//!
//! A revocation is an empty file, which outlasts a restore that only replaces files. A confirmation is bound to the
//! identity of its own file, so no copy of it is valid: a backup cannot know of a later revocation.

use std::fs::{File, Permissions};
use std::io::{self, Read, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use blindrelay_net::{FileIdentity, get_birth_time, is_on_fuse};
use blindrelay_proto::codec;
use blindrelay_proto::identity::derive_secret;
use data_encoding::HEXLOWER;
use nix::fcntl::{OFlag, open, openat};
use nix::sys::stat::Mode;
use nix::unistd::{UnlinkatFlags, unlinkat};
use zeroize::Zeroizing;

use super::{CredentialFile, FileError, InviteEntry};

const TAG_LENGTH: usize = 16;

/// What the records say about an invite. Of two directories, the one with the greater value decides.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
#[expect(clippy::exhaustive_enums, reason = "a listener must decide each status")]
pub enum InviteStatus {
    /// The confirmation is missing or is a copy, so a revocation may be missing too.
    Unconfirmed,
    /// Another credential has issued the invite, so its source dials another line.
    Foreign,
    /// A listener accepts the invite.
    Confirmed,
    /// The reporter has revoked it.
    Revoked,
}

/// The records of one list.
pub struct InviteRevocations<'a> {
    directory: PathBuf,
    key: &'a [u8; 32],
}

/// The name is derived from the invite's secret, so it does not match the ID that relays see.
fn get_revocation_name(entry: &InviteEntry) -> String {
    HEXLOWER.encode(&*derive_secret::<16>(&*entry.psk, "blindrelay revoked invite"))
}

fn get_confirmation_name(entry: &InviteEntry) -> String {
    get_revocation_name(entry) + ".confirmed"
}

/// An empty file whose change time stands for the birth time of the confirmation.
fn get_anchor_name(entry: &InviteEntry) -> String {
    get_revocation_name(entry) + ".anchor"
}

/// Returns whether the records of the list at `list_path` hold a revocation of `entry`.
pub(super) fn has_revocation(list_path: &Path, entry: &InviteEntry) -> Result<bool, FileError> {
    let directory = get_directory(list_path);
    find_revocation(&directory, entry).map_err(|cause| FileError::Read { path: directory, cause })
}

fn get_directory(list_path: &Path) -> PathBuf {
    list_path.with_added_extension("revoked")
}

fn find_revocation(directory: &Path, entry: &InviteEntry) -> io::Result<bool> {
    match directory.join(get_revocation_name(entry)).symlink_metadata() {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
        result => result.map(|_| true),
    }
}

impl<'a> InviteRevocations<'a> {
    /// Returns the key of the records of the reporter `credential`.
    pub fn derive_key(credential: &CredentialFile) -> Zeroizing<[u8; 32]> {
        let identity = Zeroizing::new(codec::encode(&credential.signer.identity));
        derive_secret(&identity, "blindrelay invite confirmations")
    }

    /// Returns the records of the list at `list_path`. `key` is from [`derive_key`](Self::derive_key).
    pub fn new(list_path: &Path, key: &'a [u8; 32]) -> Self {
        Self { directory: get_directory(list_path), key }
    }

    /// Returns whether the file system has no birth times, and file handles that last only while the inode is cached.
    fn needs_anchor(&self, file: &File) -> io::Result<bool> {
        Ok(get_birth_time(&file.metadata()?).is_none() && is_on_fuse(&self.directory)?)
    }

    fn read_identity(&self, entry: &InviteEntry, file: &File) -> io::Result<String> {
        if !self.needs_anchor(file)? {
            return Ok(FileIdentity::from_file(file)?.to_string());
        }
        let metadata = self.directory.join(get_anchor_name(entry)).symlink_metadata()?;
        Ok(format!("{}-{}.{:09}", metadata.ino(), metadata.ctime(), metadata.ctime_nsec()))
    }

    /// Returns the contents of the confirmation `file`: a tag of the credential, and one of the entry and the file.
    fn compute_tags(&self, name: &str, entry: &InviteEntry, file: &File) -> io::Result<Vec<u8>> {
        let secret = Zeroizing::new([*self.key, *entry.psk]);
        let (id, identity) = (HEXLOWER.encode(&entry.id.0), self.read_identity(entry, file)?);
        let label = format!("blindrelay confirmed invite {identity} {id} {} {name}", entry.expiry.0);
        Ok(["blindrelay invite issuer", &label]
            .map(|label| *derive_secret::<TAG_LENGTH>(secret.as_flattened(), label))
            .concat())
    }

    /// Returns the status of `entry`, which the list holds under `name`.
    pub fn get_status(&self, name: &str, entry: &InviteEntry) -> Result<InviteStatus, FileError> {
        let read_status = || -> io::Result<_> {
            if find_revocation(&self.directory, entry)? {
                return Ok(InviteStatus::Revoked);
            }
            let (file, mut tags) = (File::open(self.directory.join(get_confirmation_name(entry)))?, Vec::new());
            let expected_tags = self.compute_tags(name, entry, &file)?;
            file.take(expected_tags.len() as u64).read_to_end(&mut tags)?;
            Ok(if tags == expected_tags {
                InviteStatus::Confirmed
            } else if tags.len() == expected_tags.len() && tags[..TAG_LENGTH] != expected_tags[..TAG_LENGTH] {
                InviteStatus::Foreign
            } else {
                InviteStatus::Unconfirmed
            })
        };
        match read_status() {
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(InviteStatus::Unconfirmed),
            result => result.map_err(|cause| FileError::Read { path: self.directory.clone(), cause }),
        }
    }

    /// Records the revocation of `entry` durably. A new directory gets the owner of the file at `owner_path`.
    pub fn insert(&self, entry: &InviteEntry, owner_path: &Path) -> Result<(), FileError> {
        self.update_directory(owner_path, |directory| {
            // The second step alone refuses the invite, so it also runs on a full disk.
            let result = create_record(directory, &get_revocation_name(entry)).and_then(|file| file.sync_all());
            let names = [get_confirmation_name(entry), get_anchor_name(entry)];
            names.iter().map(|name| remove_record(directory, name)).fold(result, Result::and)
        })
    }

    /// Records durably that `entry` is not revoked. See [`insert`](Self::insert) for `owner_path`.
    pub fn insert_confirmation(&self, name: &str, entry: &InviteEntry, owner_path: &Path) -> Result<(), FileError> {
        self.update_directory(owner_path, |directory| {
            let mut file = create_record(directory, &get_confirmation_name(entry))?;
            if self.needs_anchor(&file)? {
                create_record(directory, &get_anchor_name(entry))?.sync_all()?;
            }
            file.write_all(&self.compute_tags(name, entry, &file)?)?;
            file.sync_all()
        })
    }

    /// Follows no symbolic link, since root may run the command in another user's directory.
    fn update_directory(
        &self,
        owner_path: &Path,
        change: impl FnOnce(&File) -> io::Result<()>,
    ) -> Result<(), FileError> {
        let update_durably = || {
            let is_new = !self.directory.try_exists()?;
            if is_new {
                std::fs::create_dir(&self.directory)?;
            }
            let flags = OFlag::O_DIRECTORY | OFlag::O_NOFOLLOW | OFlag::O_CLOEXEC;
            let directory = match open(&self.directory, flags, Mode::empty()) {
                Err(_) if self.directory.is_symlink() => {
                    return Err(io::Error::other("it is a symbolic link; replace it with the directory itself"));
                }
                result => File::from(result?),
            };
            if is_new {
                // Root may run the command for a listener that runs as that owner. Nobody else may change an owner.
                let owner = owner_path.metadata()?;
                let _ = fchown(&directory, Some(owner.uid()), Some(owner.gid()));
                File::open(self.directory.join(".."))?.sync_all()?;
            }
            change(&directory).and(directory.sync_all())
        };
        update_durably().map_err(|cause| FileError::Write { path: self.directory.clone(), cause })
    }
}

fn remove_record(directory: &File, name: &str) -> io::Result<()> {
    match unlinkat(directory, name, UnlinkatFlags::NoRemoveDir) {
        Err(nix::Error::ENOENT) => Ok(()),
        result => Ok(result?),
    }
}

fn create_record(directory: &File, name: &str) -> io::Result<File> {
    remove_record(directory, name)?;
    let flags = OFlag::O_WRONLY | OFlag::O_CREAT | OFlag::O_EXCL | OFlag::O_CLOEXEC;
    let file = File::from(openat(directory, name, flags, Mode::S_IRUSR | Mode::S_IWUSR)?);
    // A record is no secret, and the listener may be another user. A file system without modes refuses the change.
    let _ = file.set_permissions(Permissions::from_mode(0o644));
    Ok(file)
}
