//! The files of whoever holds the organization's key: the key, the list of credentials and the newest manifest.

use std::path::{Path, PathBuf};

use anyhow::Result;
use blindrelay_client::store::{
    CredentialList, DirectoryLock, FileError, ManifestFile, OrganizationKey, Record, StagedFile,
};
use blindrelay_proto::Manifest;
use clap::Args;

use crate::context::{Context, MANIFEST_PATH, ORGANIZATION_KEY_PATH, load_optional};
use crate::failure::failure;

/// The options of commands that sign with the organization's key.
#[derive(Args)]
pub struct AuthorityOptions {
    /// The organization's key
    #[arg(long, value_name = "FILE", default_value = ORGANIZATION_KEY_PATH)]
    pub organization: PathBuf,
    /// The signed manifest
    #[arg(long, value_name = "FILE", default_value = MANIFEST_PATH)]
    pub manifest: PathBuf,
}

/// The organization's files, locked against concurrent commands.
pub struct Authority {
    pub key: OrganizationKey,
    pub credentials: CredentialList,
    pub credentials_path: PathBuf,
    /// The newest manifest, which may have expired.
    pub manifest: Option<Manifest>,
    manifest_path: PathBuf,
    _lock: DirectoryLock,
}

impl Authority {
    /// Reads the organization's files.
    pub fn open(context: &Context, options: &AuthorityOptions) -> Result<Self> {
        let key: OrganizationKey = context.load_secret(&options.organization)?;
        let lock = DirectoryLock::acquire(&options.organization)?;
        let verify_manifest = |file: ManifestFile| {
            let manifest = file.manifest.verify(&key.public_key()).cloned();
            manifest.ok_or_else(|| failure!(InvalidInput, "{:?} belongs to another organization", options.manifest))
        };
        Ok(Self {
            manifest: load_optional(&options.manifest)?.map(verify_manifest).transpose()?,
            manifest_path: options.manifest.clone(),
            credentials: load_credential_list(&options.organization)?,
            credentials_path: get_credentials_path(&options.organization),
            key,
            _lock: lock,
        })
    }

    /// Writes `manifest` with the next version and every revocation so far, and saves the list of credentials.
    pub fn sign_manifest(&mut self, mut manifest: Manifest) -> Result<&Manifest> {
        if let Some(previous) = &self.manifest {
            manifest.version = manifest.version.max(previous.version.saturating_add(1));
            manifest.revoked.extend(&previous.revoked);
            let is_same_roster = manifest
                .roster
                .iter()
                .map(|node| node.signing_key)
                .eq(previous.roster.iter().map(|node| node.signing_key));
            manifest.roster_generation = previous.roster_generation + u32::from(!is_same_roster);
        }
        let revoked_entries = self.credentials.entries.values().filter(|entry| entry.is_revoked);
        manifest.revoked.extend(revoked_entries.map(|entry| entry.credential.identity.signing));
        manifest.revoked.sort();
        manifest.revoked.dedup();
        let text = self.key.sign_manifest(manifest.clone()).to_text();
        let staged_manifest = StagedFile::with_line(&self.manifest_path, &text)?;
        self.credentials.save(&self.credentials_path)?;
        staged_manifest.replace()?;
        Ok(self.manifest.insert(manifest))
    }
}

/// Reads the list of credentials that is kept beside the organization's key at `key_path`.
pub fn load_credential_list(key_path: &Path) -> Result<CredentialList> {
    key_path.metadata().map_err(|cause| FileError::Read { path: key_path.to_owned(), cause })?;
    Ok(load_optional(&get_credentials_path(key_path))?.unwrap_or_default())
}

fn get_credentials_path(key_path: &Path) -> PathBuf {
    key_path.with_extension("credentials")
}
