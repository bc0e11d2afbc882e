//! The files of the subscriber lists in the working directory.

use std::path::{Path, PathBuf};

use anyhow::Result;

const LIST_SUFFIX: &str = ".subscribers";

/// Returns the path of the subscriber list of the channel `name`.
pub fn get_list_path(name: &str) -> PathBuf {
    format!("{name}{LIST_SUFFIX}").into()
}

/// Returns the names of the channels that have a list in the working directory.
pub fn find_channel_names() -> Result<Vec<String>> {
    let mut names = Vec::new();
    for entry in Path::new(".").read_dir()? {
        names.extend(entry?.file_name().to_str().and_then(|name| name.strip_suffix(LIST_SUFFIX)).map(str::to_owned));
    }
    names.sort();
    Ok(names)
}
