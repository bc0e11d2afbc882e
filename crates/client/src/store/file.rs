//! Bounded reads, atomic writes with mode 0600, and a lock for read-modify-write sequences.

use std::fs::File;
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};

use tempfile::NamedTempFile;
use zeroize::Zeroizing;

use super::FormatError;

/// The largest file that is read. A subscriber list of this size has about four million entries.
const MAX_FILE_LENGTH: u64 = 256 * 1024 * 1024;

/// Why a file could not be read or written.
#[derive(Debug, thiserror::Error)]
pub enum FileError {
    /// Reading failed.
    #[error("cannot read {path:?}: {cause}")]
    Read {
        /// The file.
        path: PathBuf,
        /// The operating system's error.
        cause: io::Error,
    },
    /// Writing failed.
    #[error("cannot write {path:?}: {cause}")]
    Write {
        /// The file.
        path: PathBuf,
        /// The operating system's error.
        cause: io::Error,
    },
    /// The file exists and was not overwritten.
    #[error("{0:?} already exists; choose another name or delete it")]
    Exists(PathBuf),
    /// The file's contents are invalid.
    #[error("{path:?}: {cause}")]
    Format {
        /// The file.
        path: PathBuf,
        /// What is invalid.
        cause: FormatError,
    },
}

impl FileError {
    /// Returns the error for invalid contents in `path`.
    pub fn format(path: &Path, cause: FormatError) -> Self {
        Self::Format { path: path.to_owned(), cause }
    }

    fn read(path: &Path, cause: io::Error) -> Self {
        Self::Read { path: path.to_owned(), cause }
    }

    fn write(path: &Path, cause: io::Error) -> Self {
        Self::Write { path: path.to_owned(), cause }
    }
}

/// Reads the file at `path`, or standard input if `path` is `-`. Files over 256 MiB are refused.
///
/// The text is UTF-8, or UTF-16 with a byte-order mark.
pub fn read_text(path: &Path) -> Result<Zeroizing<String>, FileError> {
    match decode_file(path)? {
        (text, false) => Ok(text),
        (_, true) => {
            let message = "it is not UTF-8 text; save it as UTF-8 (in Excel, as \"CSV UTF-8\")";
            Err(FileError::read(path, io::Error::new(io::ErrorKind::InvalidData, message)))
        }
    }
}

/// Like [`read_text`], but replaces invalid bytes. A record is ASCII, so the encoding of the prose around it is moot.
pub(super) fn read_record_text(path: &Path) -> Result<Zeroizing<String>, FileError> {
    decode_file(path).map(|(text, _)| text)
}

/// Returns the text of the file at `path`, and whether invalid bytes were replaced.
fn decode_file(path: &Path) -> Result<(Zeroizing<String>, bool), FileError> {
    let bytes = read_bytes(path).map_err(|cause| FileError::read(path, cause))?;
    let (text, _, has_errors) = encoding_rs::UTF_8.decode(&bytes);
    Ok((Zeroizing::new(text.into_owned()), has_errors))
}

fn read_bytes(path: &Path) -> io::Result<Zeroizing<Vec<u8>>> {
    let create_size_error = || io::Error::new(io::ErrorKind::FileTooLarge, "it exceeds the limit of 256 MiB");
    let (reader, length): (Box<dyn Read>, u64) = if path == Path::new("-") {
        (Box::new(blindrelay_net::Blocking(io::stdin())), 0)
    } else {
        let file = File::open(path)?;
        let length = file.metadata()?.len();
        (Box::new(file), length)
    };
    if length > MAX_FILE_LENGTH {
        return Err(create_size_error());
    }
    let mut bytes = Zeroizing::new(Vec::with_capacity(length.max(8192) as usize));
    let read_length = reader.take(MAX_FILE_LENGTH + 1).read_to_end(&mut bytes)?;
    if read_length as u64 > MAX_FILE_LENGTH { Err(create_size_error()) } else { Ok(bytes) }
}

/// A temporary file with mode 0600 beside its destination. Dropping it leaves the directory unchanged.
///
/// To change several files, stage all of them before committing the first.
pub struct StagedFile {
    temporary: NamedTempFile,
    path: PathBuf,
}

impl StagedFile {
    /// Stages an empty file for `path`.
    pub fn new(path: &Path) -> Result<Self, FileError> {
        let temporary = NamedTempFile::with_prefix_in(".blindrelay-", get_parent(path))
            .map_err(|cause| FileError::write(path, cause.kind().into()))?;
        Ok(Self { temporary, path: path.to_owned() })
    }

    /// Stages `line` and a line terminator for `path`.
    pub fn with_line(path: &Path, line: &str) -> Result<Self, FileError> {
        let mut file = Self::new(path)?;
        file.append(line.as_bytes())?;
        file.append(b"\n")?;
        Ok(file)
    }

    /// Appends `bytes`, unbuffered.
    pub fn append(&mut self, bytes: &[u8]) -> Result<(), FileError> {
        self.temporary.as_file_mut().write_all(bytes).map_err(|cause| FileError::write(&self.path, cause))
    }

    /// Commits the file durably, replacing any file at its path.
    pub fn replace(self) -> Result<(), FileError> {
        self.commit(|temporary, path| temporary.persist(path))
    }

    /// Commits the file durably, and fails if its path exists.
    pub fn create(self) -> Result<(), FileError> {
        self.commit(|temporary, path| temporary.persist_noclobber(path))
    }

    fn commit(
        self,
        rename_file: impl FnOnce(NamedTempFile, &Path) -> Result<File, tempfile::PersistError>,
    ) -> Result<(), FileError> {
        let Self { temporary, path } = self;
        let commit_durably = || {
            temporary.as_file().sync_all()?;
            rename_file(temporary, &path)?;
            File::open(get_parent(&path))?.sync_all()
        };
        commit_durably().map_err(|cause: io::Error| match cause.kind() {
            io::ErrorKind::AlreadyExists => FileError::Exists(path.clone()),
            _ => FileError::write(&path, cause),
        })
    }
}

/// An exclusive advisory lock on a directory, held until it is dropped. It creates no file.
pub struct DirectoryLock {
    _directory: File,
}

impl DirectoryLock {
    /// Blocks until this process holds the lock of the directory that contains `path`.
    pub fn acquire(path: &Path) -> Result<Self, FileError> {
        let parent = get_parent(path);
        let directory = File::open(parent).map_err(|cause| FileError::read(parent, cause))?;
        directory.lock().map_err(|cause| FileError::write(parent, cause))?;
        Ok(Self { _directory: directory })
    }
}

fn get_parent(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn only_a_successful_commit_changes_the_directory() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("secret");
        StagedFile::with_line(&path, "first").unwrap().create().unwrap();
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);

        assert!(matches!(StagedFile::with_line(&path, "second").unwrap().create(), Err(FileError::Exists(_))));
        drop(StagedFile::with_line(&path, "third").unwrap());
        assert_eq!(*read_text(&path).unwrap(), "first\n");
        assert_eq!(directory.path().read_dir().unwrap().count(), 1);

        StagedFile::with_line(&path, "fourth").unwrap().replace().unwrap();
        assert_eq!(*read_text(&path).unwrap(), "fourth\n");
    }

    #[test]
    fn oversized_file_is_refused() {
        let file = NamedTempFile::new().unwrap();
        file.as_file().set_len(MAX_FILE_LENGTH + 1).unwrap();
        assert!(read_text(file.path()).unwrap_err().to_string().contains("256 MiB"));
    }
}
