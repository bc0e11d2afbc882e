//! Atomic writes, and a lock for read-modify-write sequences.
//!
//! Both follow symbolic links, so every path to a file sees a change.

use std::fs::{File, Metadata, Permissions, TryLockError};
use std::io::{self, Seek, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use rustix::fs::{AtFlags, CWD, linkat};
use tempfile::TempPath;

use super::FileError;
use super::file::MAX_FILE_LENGTH;

const TEMPORARY_PREFIX: &str = ".blindrelay-";
const OWNER_MODE: u32 = 0o600;
const GROUP_MODE: u32 = 0o060;
const READ_MODE: u32 = 0o444;
const GROUP_WRITE_MODE: u32 = 0o020;
/// How long [`DirectoryLock::acquire`] waits.
const LOCK_TIMEOUT: Duration = Duration::from_secs(30);
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// A file with mode 0600 that has no name until it is committed, so a process that is killed leaves nothing behind.
///
/// To change several files, stage all of them before committing the first.
pub struct StagedFile {
    file: File,
    /// The destination, with symbolic links resolved.
    path: PathBuf,
    /// Present only on a file system that cannot change a file without a name, such as gocryptfs.
    temporary_name: Option<TempPath>,
}

impl StagedFile {
    /// Stages an empty file for `path`.
    pub fn new(path: &Path) -> Result<Self, FileError> {
        let path = resolve_link(path);
        let (file, temporary_name) =
            create_temporary_file(get_parent(&path)).map_err(|cause| FileError::write(&path, cause.kind().into()))?;
        let staged = Self { file, path, temporary_name };
        staged.set_mode(OWNER_MODE)?;
        Ok(staged)
    }

    /// Fails if a line of `length` bytes in `path` would be too long to read again.
    pub fn check_line_length(path: &Path, length: usize) -> Result<(), FileError> {
        if length as u64 >= MAX_FILE_LENGTH {
            let cause = io::Error::new(io::ErrorKind::FileTooLarge, "it would exceed the limit of 256 MiB");
            return Err(FileError::write(path, cause));
        }
        Ok(())
    }

    /// Stages `line` and a line terminator for `path`. It refuses a line that would be too long to read again.
    pub fn with_line(path: &Path, line: &str) -> Result<Self, FileError> {
        Self::check_line_length(path, line.len())?;
        let mut file = Self::new(path)?;
        file.append(line.as_bytes())?;
        file.append(b"\n")?;
        Ok(file)
    }

    /// Appends `bytes`, unbuffered.
    pub fn append(&mut self, bytes: &[u8]) -> Result<(), FileError> {
        self.file.write_all(bytes).map_err(|cause| FileError::write(&self.path, cause))
    }

    /// Gives the file the mode of `template`, and its owner and group as far as this process may.
    pub fn copy_access(&self, template: &Metadata) -> Result<(), FileError> {
        // Only root may change the owner, and only a member of a group may select it.
        let _ = fchown(&self.file, Some(template.uid()), None);
        let has_group = fchown(&self.file, None, Some(template.gid())).is_ok();
        self.set_mode(OWNER_MODE | (template.mode() & if has_group { 0o666 } else { 0o606 }))
    }

    /// Lets the group of the file's directory read and write the file, if that group may write to the directory.
    pub fn share_with_directory_group(&self) -> Result<(), FileError> {
        let directory = get_parent(&self.path).metadata().map_err(|cause| FileError::write(&self.path, cause))?;
        let is_shared =
            directory.mode() & GROUP_WRITE_MODE != 0 && fchown(&self.file, None, Some(directory.gid())).is_ok();
        if is_shared { self.set_mode(OWNER_MODE | GROUP_MODE) } else { Ok(()) }
    }

    /// Lets every user read the file, which must hold no secret.
    pub fn share_for_reading(&self) -> Result<(), FileError> {
        let metadata = self.file.metadata().map_err(|cause| FileError::write(&self.path, cause))?;
        self.set_mode(metadata.mode() | READ_MODE)
    }

    fn set_mode(&self, mode: u32) -> Result<(), FileError> {
        match self.file.set_permissions(Permissions::from_mode(mode)) {
            // A file system without modes, such as FAT, refuses every change.
            Err(cause) if matches!(cause.kind(), io::ErrorKind::PermissionDenied | io::ErrorKind::Unsupported) => {
                Ok(())
            }
            result => result.map_err(|cause| FileError::write(&self.path, cause)),
        }
    }

    /// Commits the file durably. It replaces any file at its path, and keeps that file's owner, group and mode.
    pub fn replace(self) -> Result<(), FileError> {
        if let Ok(metadata) = self.path.metadata() {
            self.copy_access(&metadata)?;
        }
        self.commit(|temporary, path| temporary.persist(path))
    }

    /// Commits the file durably, and fails if its path exists.
    pub fn create(self) -> Result<(), FileError> {
        self.commit(|temporary, path| temporary.persist_noclobber(path))
    }

    fn commit(
        mut self,
        rename_file: impl FnOnce(TempPath, &Path) -> Result<(), tempfile::PathPersistError>,
    ) -> Result<(), FileError> {
        let commit_durably = || {
            rename_file(self.create_temporary_name()?, &self.path)?;
            File::open(get_parent(&self.path))?.sync_all()
        };
        commit_durably().map_err(|cause: io::Error| match cause.kind() {
            io::ErrorKind::AlreadyExists => FileError::Exists(self.path.clone()),
            _ => FileError::write(&self.path, cause),
        })
    }

    /// Returns a name in the destination's directory for the synchronized contents.
    fn create_temporary_name(&mut self) -> io::Result<TempPath> {
        let directory = get_parent(&self.path).to_owned();
        let mut builder = tempfile::Builder::new();
        builder.prefix(TEMPORARY_PREFIX);
        self.file.sync_all()?;
        if let Some(name) = self.temporary_name.take() {
            return Ok(name);
        }
        let descriptor_path = format!("/proc/self/fd/{}", self.file.as_raw_fd());
        let link_file = |name: &Path| Ok(linkat(CWD, &descriptor_path, CWD, name, AtFlags::SYMLINK_FOLLOW)?);
        if let Ok(linked) = builder.make_in(&directory, link_file) {
            return Ok(linked.into_temp_path());
        }
        // Only Linux can name an anonymous file, and not on every file system.
        let (copy, name) = builder.tempfile_in(&directory)?.into_parts();
        let mut original = std::mem::replace(&mut self.file, copy);
        original.rewind()?;
        io::copy(&mut original, &mut self.file)?;
        self.copy_access(&original.metadata()?).map_err(io::Error::other)?;
        self.file.sync_all()?;
        Ok(name)
    }
}

fn create_temporary_file(directory: &Path) -> io::Result<(File, Option<TempPath>)> {
    let file = tempfile::tempfile_in(directory)?;
    if file
        .set_permissions(Permissions::from_mode(OWNER_MODE))
        .is_err_and(|cause| cause.kind() == io::ErrorKind::NotFound)
    {
        let (file, name) = tempfile::Builder::new().prefix(TEMPORARY_PREFIX).tempfile_in(directory)?.into_parts();
        return Ok((file, Some(name)));
    }
    Ok((file, None))
}

/// An exclusive advisory lock on a directory, held until it is dropped. It creates no file.
///
/// Hold it only to read, change and write files, never while waiting for the network or for output.
pub struct DirectoryLock {
    _directory: File,
}

impl DirectoryLock {
    /// Locks the directory that contains `path`, and fails if that takes more than 30 s.
    pub fn acquire(path: &Path) -> Result<Self, FileError> {
        Self::acquire_within(path, LOCK_TIMEOUT)
    }

    /// Locks the directory that contains `path`, and fails if that takes more than `timeout`.
    pub fn acquire_within(path: &Path, timeout: Duration) -> Result<Self, FileError> {
        let resolved_path = resolve_link(path);
        let parent = get_parent(&resolved_path);
        let directory = File::open(parent).map_err(|cause| FileError::read(parent, cause))?;
        let deadline = Instant::now() + timeout;
        loop {
            match directory.try_lock() {
                Ok(()) => return Ok(Self { _directory: directory }),
                Err(TryLockError::WouldBlock) if Instant::now() < deadline => std::thread::sleep(LOCK_POLL_INTERVAL),
                Err(TryLockError::WouldBlock) => {
                    let message = "another command holds the lock of its directory";
                    return Err(FileError::write(path, io::Error::new(io::ErrorKind::TimedOut, message)));
                }
                Err(TryLockError::Error(cause)) => return Err(FileError::write(parent, cause)),
            }
        }
    }
}

/// Returns the file that `path` leads to if it is a symbolic link, whether or not that file exists.
pub fn resolve_link(path: &Path) -> PathBuf {
    /// Linux's limit, which also ends a cycle.
    const MAX_LINK_COUNT: usize = 40;
    let follow_link = |link: &PathBuf| Some(get_parent(link).join(link.read_link().ok()?));
    std::iter::successors(Some(path.to_owned()), follow_link).take(MAX_LINK_COUNT).last().unwrap_or_default()
}

fn get_parent(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::read_text;

    fn get_mode(path: &Path) -> u32 {
        path.metadata().unwrap().mode() & 0o777
    }

    #[test]
    fn only_a_successful_commit_changes_the_directory() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("secret");
        StagedFile::with_line(&path, "first").unwrap().create().unwrap();
        assert_eq!(get_mode(&path), 0o600);

        assert!(matches!(StagedFile::with_line(&path, "second").unwrap().create(), Err(FileError::Exists(_))));
        let _uncommitted = StagedFile::with_line(&path, "third").unwrap();
        assert_eq!(*read_text(&path).unwrap(), "first\n");
        assert_eq!(directory.path().read_dir().unwrap().count(), 1);

        StagedFile::with_line(&path, "fourth").unwrap().replace().unwrap();
        assert_eq!(*read_text(&path).unwrap(), "fourth\n");
    }

    #[test]
    fn replacement_follows_a_link_and_keeps_the_mode() {
        let directory = tempfile::tempdir().unwrap();
        let [target, link] = ["target", "link"].map(|name| directory.path().join(name));
        std::fs::write(&target, "first").unwrap();
        std::fs::set_permissions(&target, Permissions::from_mode(0o660)).unwrap();
        std::os::unix::fs::symlink("target", &link).unwrap();
        StagedFile::with_line(&link, "second").unwrap().replace().unwrap();
        assert_eq!(*read_text(&target).unwrap(), "second\n");
        assert_eq!(get_mode(&target), 0o660);
    }

    #[test]
    fn line_that_could_not_be_read_again_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        let line = "\0".repeat(MAX_FILE_LENGTH as usize);
        let error = StagedFile::with_line(&directory.path().join("list"), &line).err().unwrap();
        assert!(error.to_string().contains("limit of 256 MiB"), "{error}");
    }

    #[test]
    fn list_is_shared_only_with_the_group_of_a_group_writable_directory() {
        for (directory_mode, expected_mode) in [(0o750, 0o600), (0o770, 0o660)] {
            let directory = tempfile::tempdir().unwrap();
            std::fs::set_permissions(&directory, Permissions::from_mode(directory_mode)).unwrap();
            let path = directory.path().join("list");
            let file = StagedFile::with_line(&path, "first").unwrap();
            file.share_with_directory_group().unwrap();
            file.replace().unwrap();
            assert_eq!(get_mode(&path), expected_mode);
        }
    }

    #[test]
    fn held_lock_is_reported_after_the_timeout() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("list");
        let _lock = DirectoryLock::acquire(&path).unwrap();
        let error = DirectoryLock::acquire_within(&path, Duration::from_millis(20)).err().unwrap();
        assert!(error.to_string().contains("another command holds the lock"), "{error}");
    }
}
