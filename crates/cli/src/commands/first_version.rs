//! The file beside a new organization's key, which shows that the key has signed no manifest.
//!
//! It contains its own birth time, so a restored copy is not valid unless the file system records none.

use std::fs::File;
use std::io::{self, Write as _};
use std::path::{Path, PathBuf};

use blindrelay_client::store::resolve_link;
use blindrelay_net::get_birth_time;

pub struct FirstVersionMarker {
    pub path: PathBuf,
}

impl FirstVersionMarker {
    /// Returns the marker of the organization key at `key_path`. Its file may not exist.
    pub fn for_key(key_path: &Path) -> Self {
        Self { path: resolve_link(key_path).with_extension("first-version") }
    }

    pub fn create_file(&self) -> io::Result<()> {
        let mut file = File::create_new(&self.path)?;
        file.write_all(self.format_contents()?.as_bytes()).and_then(|()| file.sync_all())
    }

    /// Returns whether the file exists and is the one that [`create_file`](Self::create_file) wrote.
    pub fn is_valid(&self) -> bool {
        self.format_contents()
            .is_ok_and(|expected| std::fs::read(&self.path).is_ok_and(|bytes| bytes == expected.as_bytes()))
    }

    fn format_contents(&self) -> io::Result<String> {
        let birth_time_ns = get_birth_time(&self.path.metadata()?).unwrap_or_default().as_nanos();
        Ok(format!("The first `manifest sign` deletes this file, whose birth time is {birth_time_ns} ns.\n"))
    }
}
