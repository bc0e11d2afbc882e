//! The manifest, as it is stored.

use std::path::Path;
use std::time::Duration;

use blindrelay_proto::{Manifest, Signed, Trust, TrustError, UnixTime, VerifyingKey, codec};
use serde::{Deserialize, Serialize};

use super::{DirectoryLock, FileError, FormatError, Kind, Record};

/// How long [`save_trust`] waits for a command that changes files in the same directory.
const LOCK_TIMEOUT: Duration = Duration::from_secs(1);

/// A signed manifest with the key of its organization. It holds no secret, but it is the trust anchor of whoever
/// loads it, so it must come from the operator.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ManifestFile {
    /// The organization's key.
    pub organization: VerifyingKey,
    /// The manifest.
    pub manifest: Signed<Manifest>,
    /// Manifests that were signed from another copy of the operator's files. Their revocations apply too.
    pub forks: Vec<Signed<Manifest>>,
}

impl Record for ManifestFile {
    const KIND: Kind = Kind::Manifest;

    fn decode_body(_kind: Kind, version: u32, body: &[u8]) -> Result<Self, FormatError> {
        if version > 1 {
            return Ok(codec::decode(body)?);
        }
        let (organization, manifest) = codec::decode(body)?;
        Ok(Self { organization, manifest, forks: Vec::new() })
    }
}

impl ManifestFile {
    /// Returns the manifests of `trust`, if it has any.
    pub fn from_trust(trust: &Trust) -> Option<Self> {
        let (manifest, forks) = trust.signed_manifests().split_first()?;
        Some(Self { organization: *trust.organization(), manifest: manifest.clone(), forks: forks.to_vec() })
    }

    /// Verifies the signatures, and the manifest's expiry at `wall`.
    pub fn to_trust(&self, wall: UnixTime) -> Result<Trust, TrustError> {
        let mut trust = Trust::with_manifest(self.organization, self.manifest.clone(), wall)?;
        for fork in &self.forks {
            trust.update_manifest(fork.clone(), wall)?;
        }
        Ok(trust)
    }

    /// Verifies the signatures, and accepts a manifest that has expired.
    pub fn to_trust_ignoring_expiry(&self) -> Result<Trust, TrustError> {
        self.to_trust(UnixTime(0))
    }
}

/// Adds the manifests of `trust` to the file at `path`, and returns whether the file changed.
///
/// The file's manifest is replaced only by a successor, and its revocations are kept. A missing or invalid file is
/// replaced.
pub fn save_trust(trust: &Trust, path: &Path) -> Result<bool, FileError> {
    merge_into_file(trust, path, false)
}

/// Like [`save_trust`], but if the manifests of `trust` and the file are forks of each other, that of `trust` applies.
pub fn save_applied_trust(trust: &Trust, path: &Path) -> Result<bool, FileError> {
    merge_into_file(trust, path, true)
}

fn merge_into_file(trust: &Trust, path: &Path, replaces_fork: bool) -> Result<bool, FileError> {
    // `None` if the file lacks nothing.
    let merge_stored = || {
        let stored = ManifestFile::load(path).ok().filter(|file| file.organization == *trust.organization());
        let stored = stored.and_then(|file| file.to_trust_ignoring_expiry().ok());
        let mut merged = stored.unwrap_or_else(|| Trust::new(*trust.organization()));
        let has_merged = merged.merge(trust);
        let has_selected = replaces_fork && merged.select_fork(trust.manifest_id().hash());
        if has_merged || has_selected { ManifestFile::from_trust(&merged) } else { None }
    };
    if merge_stored().is_none() {
        return Ok(false);
    }
    let _lock = DirectoryLock::acquire_within(path, LOCK_TIMEOUT)?;
    merge_stored().map_or(Ok(false), |file| file.save(path).map(|()| true))
}
