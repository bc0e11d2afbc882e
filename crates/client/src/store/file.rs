//! Bounded reads, and the errors of all file operations.

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use zeroize::Zeroizing;

use super::FormatError;

/// The largest file that is read. No record is written that would exceed it.
pub(super) const MAX_FILE_LENGTH: u64 = 256 * 1024 * 1024;

/// Why a file could not be read or written.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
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
    /// Returns whether the error is that a file to read does not exist.
    pub fn is_not_found(&self) -> bool {
        matches!(self, Self::Read { cause, .. } if cause.kind() == io::ErrorKind::NotFound)
    }

    /// Returns the error for invalid contents in `path`.
    pub fn format(path: &Path, cause: FormatError) -> Self {
        Self::Format { path: path.to_owned(), cause }
    }

    pub(super) fn read(path: &Path, cause: io::Error) -> Self {
        Self::Read { path: path.to_owned(), cause }
    }

    pub(super) fn write(path: &Path, cause: io::Error) -> Self {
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
pub fn read_record_text(path: &Path) -> Result<Zeroizing<String>, FileError> {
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

#[cfg(test)]
mod tests {
    use tempfile::NamedTempFile;

    use super::*;

    #[test]
    fn oversized_file_is_refused() {
        let file = NamedTempFile::new().unwrap();
        file.as_file().set_len(MAX_FILE_LENGTH + 1).unwrap();
        assert!(read_text(file.path()).unwrap_err().to_string().contains("256 MiB"));
    }

    #[test]
    fn only_a_record_may_be_surrounded_by_text_in_a_legacy_encoding() {
        let file = NamedTempFile::new().unwrap();
        std::fs::write(&file, b"Gr\xfc\xdfe, record").unwrap();
        assert!(read_text(file.path()).unwrap_err().to_string().contains("save it as UTF-8"));
        assert!(read_record_text(file.path()).unwrap().ends_with(", record"));

        let utf16: Vec<u8> = "\u{feff}Gr\u{fc}\u{df}e".encode_utf16().flat_map(u16::to_le_bytes).collect();
        std::fs::write(&file, utf16).unwrap();
        assert_eq!(*read_text(file.path()).unwrap(), "Gr\u{fc}\u{df}e");
    }
}
