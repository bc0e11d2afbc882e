//! The file beside a new organization's key, which shows that the key has signed no manifest.
//!
//! It contains the public key and its own birth time, so a restored copy is not valid unless the file system records none.

use std::fs::File;
use std::io::{self, Write as _};
use std::path::{Path, PathBuf};
use std::time::Duration;

use blindrelay_client::store::resolve_link;
use blindrelay_net::get_birth_time;
use blindrelay_proto::VerifyingKey;

/// A signature from a copy of the key does not delete the file, so it expires.
const MAX_AGE: Duration = Duration::from_secs(24 * 3600);

pub struct FirstVersionMarker {
    pub path: PathBuf,
    public_key: VerifyingKey,
}

impl FirstVersionMarker {
    /// Returns the marker of the organization key at `key_path`. Its file may not exist.
    pub fn for_key(key_path: &Path, public_key: VerifyingKey) -> Self {
        Self { path: resolve_link(key_path).with_extension("first-version"), public_key }
    }

    /// Creates the file, in place of any that an earlier key has left.
    pub fn create_file(&self) -> io::Result<()> {
        // If this fails for an existing file, so does the creation.
        let _ = std::fs::remove_file(&self.path);
        let mut file = File::create_new(&self.path)?;
        file.write_all(self.format_contents()?.as_bytes()).and_then(|()| file.sync_all())
    }

    /// Returns whether the file is the one that [`create_file`](Self::create_file) wrote, within `MAX_AGE`.
    pub fn is_valid(&self) -> bool {
        let write_time = self.path.metadata().and_then(|metadata| metadata.modified());
        write_time.is_ok_and(|time| time.elapsed().unwrap_or_default() < MAX_AGE)
            && self
                .format_contents()
                .is_ok_and(|expected| std::fs::read(&self.path).is_ok_and(|bytes| bytes == expected.as_bytes()))
    }

    fn format_contents(&self) -> io::Result<String> {
        let birth_time_ns = get_birth_time(&self.path.metadata()?).unwrap_or_default().as_nanos();
        Ok(format!(
            "The first `manifest sign` of {} deletes this file, whose birth time is {birth_time_ns} ns.\n",
            self.public_key
        ))
    }
}
