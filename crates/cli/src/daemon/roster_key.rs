//! The marks by which a roster node's key file shows that it has never run a node.

use std::fs::{File, OpenOptions};
use std::io::{self, Write as _};
use std::path::Path;

use anyhow::{Context as _, Result};
use blindrelay_client::store::{StagedFile, read_record_text};
use blindrelay_net::{FileIdentity, is_transient_error};
use rustix::fs::{XattrFlags, getxattr, setxattr};
use tracing::warn;

use crate::failure::failure;

/// Follows the record in a key file that has had a database. Readers of keys ignore text around the record.
const USED_KEY_MARKER: &str = "# This key has run a roster node. Keep this line: it detects a lost database.";
/// The extended attribute of a used original that cannot be replaced. It outlasts a change of the contents.
const USED_KEY_ATTRIBUTE: &str = "user.blindrelay.used";

/// Returns a line that is true only of `key_file` itself, and not of its copies.
fn format_origin_line(key_file: &File) -> io::Result<String> {
    let identity = FileIdentity::from_file(key_file)?;
    Ok(format!("# The original of this key is the file {identity}. Only that can start a new roster."))
}

fn append_line(mut file: &File, line: &str) -> io::Result<()> {
    file.write_all(format!("{line}\n").as_bytes()).and_then(|()| file.sync_all())
}

/// Records in a new key file that it is not a backup.
pub fn mark_key_as_original(key_path: &Path) -> Result<()> {
    let file = OpenOptions::new().append(true).open(key_path);
    let result = file.and_then(|file| append_line(&file, &format_origin_line(&file)?));
    result.with_context(|| format!("cannot write {key_path:?}"))
}

pub(super) struct RosterKeyFile<'a> {
    path: &'a Path,
    /// Whether this is the very file that `key create` wrote.
    is_original: bool,
    is_used: bool,
    /// Present if the file lacks [`USED_KEY_MARKER`] and can be given it.
    unmarked_file: Option<File>,
}

impl<'a> RosterKeyFile<'a> {
    /// Fails for an unused original that cannot be marked.
    pub fn open(path: &'a Path) -> Result<Self> {
        let mut key = Self { path, is_original: false, is_used: false, unmarked_file: None };
        if !path.is_file() {
            return Ok(key);
        }
        // A new database would count as lost because of a failure that the next start does not have.
        let describe_error = |cause| anyhow::Error::new(cause).context(format!("cannot open {path:?}"));
        let contents = read_record_text(path)?;
        let is_marked = contents.contains(USED_KEY_MARKER);
        match (!is_marked).then(|| OpenOptions::new().append(true).open(path)).transpose() {
            Ok(file) => key.unmarked_file = file,
            Err(cause) if is_transient_error(&cause) => return Err(describe_error(cause)),
            Err(cause) => warn!(%cause, "cannot mark the key as used, so a new database counts as lost"),
        }
        key.is_original = match File::open(path).and_then(|file| format_origin_line(&file)) {
            Err(cause) if is_transient_error(&cause) => return Err(describe_error(cause)),
            result => result.is_ok_and(|line| contents.contains(&line)),
        };
        key.is_used = is_marked || getxattr(path, USED_KEY_ATTRIBUTE, &mut [0_u8; 1][..]).is_ok();
        if key.is_unused_original() && key.unmarked_file.is_none() {
            return Err(failure!(
                InvalidInput,
                "cannot mark {path:?} as used, so it could later start a roster without the removals; make it \
                 writable for one start, or replace it with a copy"
            ));
        }
        Ok(key)
    }

    pub fn is_unused_original(&self) -> bool {
        self.is_original && !self.is_used
    }

    /// Returns whether the file has no mark, although its key may have been used.
    pub fn may_be_copy(&self) -> bool {
        self.unmarked_file.is_some() && !self.is_unused_original()
    }

    /// Marks the file, and with it its hard links. An original is then replaced with a copy, because `cp` restores a
    /// backup into the existing file, which would be an unused original again.
    pub fn mark_as_used(self) -> Result<()> {
        let path = self.path;
        if let Some(file) = &self.unmarked_file {
            append_line(file, &format!("\n{USED_KEY_MARKER}"))
                .with_context(|| format!("cannot mark {path:?} as used"))?;
        }
        let replace_file = || StagedFile::with_line(path, read_record_text(path)?.trim_end())?.replace();
        if self.is_original
            && let Err(cause) = replace_file()
            && setxattr(path, USED_KEY_ATTRIBUTE, b"1", XattrFlags::empty()).is_err()
        {
            warn!(%cause, "replace the key file with a copy, or a backup that overwrites it can hide a lost database");
        }
        Ok(())
    }
}
