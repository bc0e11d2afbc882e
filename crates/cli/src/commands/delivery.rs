//! The destination of one new ticket or invite: a new file with mode 0600, or standard output.

use std::path::PathBuf;

use anyhow::Result;
use blindrelay_client::store::StagedFile;
use blindrelay_proto::UnixTime;
use serde_json::json;
use zeroize::Zeroizing;

use crate::context::{Context, check_absent};
use crate::expiry::format_time;

/// Holds a secret until the list that records it has been saved.
pub struct SecretDestination {
    file: Option<(PathBuf, StagedFile)>,
    text: Zeroizing<String>,
}

impl SecretDestination {
    /// Fails if `path` is set and cannot be created. The path `-` stands for standard output.
    pub fn new(path: Option<PathBuf>) -> Result<Self> {
        let stage_file =
            |path: PathBuf| check_absent(&path).and_then(|()| Ok(StagedFile::new(&path)?)).map(|file| (path, file));
        Ok(Self { file: path.filter(|path| path != "-").map(stage_file).transpose()?, text: Zeroizing::default() })
    }

    /// Sets the secret.
    pub fn stage(&mut self, text: Zeroizing<String>) -> Result<()> {
        if let Some((_, file)) = &mut self.file {
            file.append(text.as_bytes())?;
            file.append(b"\n")?;
        }
        self.text = text;
        Ok(())
    }

    /// Commits the file, if there is one, and returns its path.
    pub fn commit_file(&mut self) -> Result<Option<PathBuf>> {
        Ok(self.file.take().map(|(path, file)| file.create().map(|()| path)).transpose()?)
    }

    /// Commits the file or prints the secret, which is the `kind` of record for `name`.
    pub fn commit(mut self, context: &Context, kind: &str, name: &str, expiry: UnixTime) -> Result<()> {
        let expiry = format_time(expiry);
        let Some(path) = self.commit_file()? else {
            return Ok(context
                .output
                .print_result(json!({ "name": name, "expiry": expiry, kind: *self.text }), &*self.text)?);
        };
        let text = format!("Wrote the {kind} for {name} to {path:?}, valid until {expiry}.");
        Ok(context
            .output
            .print_result(json!({ "name": name, "expiry": expiry, "path": path.to_string_lossy() }), text)?)
    }
}
