//! Finding the list that belongs to a key: a reporter's invites, or an organization's credentials.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::Result;
use blindrelay_client::store::{FileError, resolve_link};

use crate::failure::failure;

/// Returns the path of the list of the key at `key_path`: `requested_path`, or else the key's path with `extension`.
///
/// If the key is a symbolic link, the list may be beside the link or beside its target. Two distinct lists are an
/// error, since a revocation in one would not reach the readers of the other.
pub fn find_companion_list(key_path: &Path, extension: &str, requested_path: Option<&Path>) -> Result<PathBuf> {
    key_path.metadata().map_err(|cause| FileError::Read { path: key_path.to_owned(), cause })?;
    let [beside_target, beside_link] = [&resolve_link(key_path), key_path].map(|path| path.with_extension(extension));
    let get_inode = |path: &Path| path.metadata().ok().map(|metadata| (metadata.dev(), metadata.ino()));
    let default_path = if get_inode(&beside_link).is_some() { &beside_link } else { &beside_target };
    let path = requested_path.unwrap_or(default_path);
    for other in [&beside_target, &beside_link] {
        if get_inode(other).is_some_and(|inode| Some(inode) != get_inode(path)) {
            return Err(failure!(
                InvalidInput,
                "the key {key_path:?} has two lists, {path:?} and {other:?}; keep the current one and remove the other"
            ));
        }
    }
    Ok(path.to_owned())
}
