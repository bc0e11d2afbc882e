//! The forks that `manifest pull` has found to be out of service, which the next signature replaces.
//!
//! They are listed beside the manifest, with one hash on each line. Without the list, no fork is replaced.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result};
use blindrelay_client::store::{StagedFile, read_text};
use blindrelay_proto::{Manifest, ManifestHash, Signed};

fn get_list_path(manifest_path: &Path) -> PathBuf {
    manifest_path.with_added_extension("discarded")
}

fn format_hash(manifest: &Signed<Manifest>) -> String {
    ManifestHash::compute(manifest).to_string()
}

/// Replaces the list of the manifest at `manifest_path`, or deletes it if `forks` is empty.
pub fn save_discarded_forks(manifest_path: &Path, forks: &[Signed<Manifest>]) -> Result<()> {
    let path = get_list_path(manifest_path);
    if forks.is_empty() {
        return match path.exists().then(|| std::fs::remove_file(&path)) {
            Some(Err(error)) if error.kind() != ErrorKind::NotFound => {
                Err(error).context(format!("cannot delete {path:?}"))
            }
            _ => Ok(()),
        };
    }
    let lines: Vec<_> = forks.iter().map(format_hash).collect();
    let staged_file = StagedFile::with_line(&path, &lines.join("\n"))?;
    staged_file.share_with_directory_group()?;
    Ok(staged_file.replace()?)
}

/// Returns those of `forks` that are in the list of the manifest at `manifest_path`.
pub fn filter_discarded_forks<'a>(
    manifest_path: &Path,
    forks: &'a [Signed<Manifest>],
) -> Result<Vec<&'a Signed<Manifest>>> {
    match read_text(&get_list_path(manifest_path)) {
        Ok(text) => Ok(forks.iter().filter(|fork| text.contains(&format_hash(fork))).collect()),
        Err(error) if error.is_not_found() => Ok(Vec::new()),
        Err(error) => Err(error.into()),
    }
}
