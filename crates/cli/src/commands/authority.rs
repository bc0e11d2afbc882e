//! The files of whoever holds the organization's key: the key, the list of credentials and the newest manifest.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::Result;
use blindrelay_client::store::{CredentialList, DirectoryLock, ManifestFile, OrganizationKey, Record, StagedFile};
use blindrelay_proto::{Manifest, ManifestHash};
use clap::Args;

use super::companion::find_companion_list;
use super::discarded_forks::{filter_discarded_forks, save_discarded_forks};
use crate::context::{Context, MANIFEST_PATH, ORGANIZATION_KEY_PATH, load_optional};
use crate::expiry::is_expired;
use crate::failure::failure;

/// The options that select the organization's key and its list of credentials.
#[derive(Args)]
pub struct OrganizationOptions {
    /// The organization's key
    #[arg(long, value_name = "FILE", default_value = ORGANIZATION_KEY_PATH)]
    pub organization: PathBuf,
    /// The list of issued credentials [default: beside the key, with the extension .credentials]
    #[arg(long, value_name = "FILE")]
    pub credential_list: Option<PathBuf>,
}

impl OrganizationOptions {
    fn find_list_path(&self) -> Result<PathBuf> {
        find_companion_list(&self.organization, "credentials", self.credential_list.as_deref())
    }

    /// Reads the list of credentials, without reading the key.
    pub fn load_credential_list(&self) -> Result<CredentialList> {
        Ok(load_optional(&self.find_list_path()?)?.unwrap_or_default())
    }
}

/// The options of commands that sign with the organization's key.
#[derive(Args)]
pub struct AuthorityOptions {
    #[command(flatten)]
    pub key: OrganizationOptions,
    /// The signed manifest
    #[arg(long, value_name = "FILE", default_value = MANIFEST_PATH)]
    pub manifest: PathBuf,
}

/// The organization's files, locked against concurrent commands.
pub struct Authority {
    pub key: OrganizationKey,
    pub credentials: CredentialList,
    pub credentials_path: PathBuf,
    /// Whether a roster change replaces the previous one, and so keeps its generation.
    pub amends_roster_change: bool,
    /// The verified manifests, which may have expired.
    manifest_file: Option<ManifestFile>,
    manifest_path: PathBuf,
    _lock: DirectoryLock,
}

impl Authority {
    /// Reads the organization's files.
    pub fn open(context: &Context, options: &AuthorityOptions) -> Result<Self> {
        Self::with_key(context.load_secret(&options.key.organization)?, options)
    }

    /// Like [`open`](Self::open), with the `key` that was read from `options`.
    pub fn with_key(key: OrganizationKey, options: &AuthorityOptions) -> Result<Self> {
        let credentials_path = options.key.find_list_path()?;
        let lock = DirectoryLock::acquire(&credentials_path)?;
        Ok(Self {
            manifest_file: load_manifest_file(&options.manifest, &key)?,
            manifest_path: options.manifest.clone(),
            credentials: options.key.load_credential_list()?,
            credentials_path,
            amends_roster_change: false,
            key,
            _lock: lock,
        })
    }

    /// Returns the manifest whose nodes are in service, as far as these files know.
    pub fn manifest(&self) -> Option<&Manifest> {
        self.manifest_file.as_ref().map(|file| file.manifest.get_unverified())
    }

    /// Returns the manifests that the next one replaces. A fork that `manifest pull` has not discarded may be the one
    /// in service, so it supplies only revocations.
    fn list_predecessors(&self) -> Result<Vec<ManifestHash>> {
        let Some(file) = &self.manifest_file else { return Ok(Vec::new()) };
        let mut predecessors = Vec::new();
        for parent in [&file.manifest].into_iter().chain(filter_discarded_forks(&self.manifest_path, &file.forks)?) {
            predecessors.push(ManifestHash::compute(parent));
            predecessors.extend(&parent.get_unverified().predecessors);
        }
        let mut distinct_hashes = BTreeSet::new();
        predecessors.retain(|hash| distinct_hashes.insert(*hash));
        Ok(predecessors)
    }

    /// Writes the nodes and expiry of `manifest` as the next manifest, with every revocation so far.
    /// It also saves the list of credentials.
    pub fn sign_manifest(&mut self, mut manifest: Manifest) -> Result<Manifest> {
        let known: Vec<_> =
            self.manifest_file.iter().flat_map(|file| [&file.manifest].into_iter().chain(&file.forks)).collect();
        let highest_version = known.iter().map(|signed| signed.get_unverified().version).max();
        manifest.version = highest_version.unwrap_or(0).saturating_add(1);
        manifest.predecessors = self.list_predecessors()?;
        let history_start = known.first().map_or(manifest.version, |previous| previous.get_history_start());
        if let Some(previous) = self.manifest() {
            let [previous_keys, keys] =
                [previous, &manifest].map(|manifest| manifest.roster.iter().map(|node| node.signing_key));
            let is_new_generation = previous_keys.ne(keys) && !self.amends_roster_change;
            manifest.roster_generation = previous.roster_generation.saturating_add(is_new_generation.into());
        }

        manifest.revoked.extend(known.iter().flat_map(|signed| &signed.get_unverified().revoked));
        let revoked_entries = self.credentials.entries.values().filter(|entry| entry.is_revoked);
        manifest.revoked.extend(revoked_entries.map(|entry| entry.credential.identity.signing));
        manifest.revoked.sort();
        manifest.revoked.dedup();
        manifest.distributors.retain(|entry| manifest.revoked.binary_search(&entry.signing_key).is_err());
        for entry in self.credentials.entries.values_mut() {
            entry.is_revoked = manifest.revoked.binary_search(&entry.credential.identity.signing).is_ok();
        }

        // Links need their issuer's record until they expire, even if the list of credentials is from a backup.
        let listed_issuers = self.credentials.entries.values().filter_map(|entry| entry.issuer_record.clone());
        let issuers = known.iter().flat_map(|signed| signed.list_issuers()).chain(listed_issuers);
        let issuers = Vec::from_iter(BTreeSet::from_iter(issuers.filter(|issuer| !is_expired(issuer.expiry))));
        let signed = manifest.clone().sign_with_issuers(history_start, &issuers, &self.key.identity);
        let file = ManifestFile { organization: self.key.public_key(), manifest: signed, forks: Vec::new() };
        let staged_manifest = StagedFile::with_line(&self.manifest_path, &file.to_text())?;
        staged_manifest.share_with_directory_group()?;
        // A copy keeps this mode, and a web server or a node reads it as another user.
        staged_manifest.share_for_reading()?;
        let staged_list = StagedFile::with_line(&self.credentials_path, &self.credentials.to_text())?;
        // Only the manifest puts a revocation into effect, and the next signature copies it into the list.
        staged_manifest.replace()?;
        staged_list.replace()?;
        self.manifest_file = Some(file);
        save_discarded_forks(&self.manifest_path, &[])?;
        Ok(manifest)
    }
}

fn load_manifest_file(path: &Path, key: &OrganizationKey) -> Result<Option<ManifestFile>> {
    let Some(file) = load_optional::<ManifestFile>(path)? else { return Ok(None) };
    if [&file.manifest].into_iter().chain(&file.forks).any(|signed| signed.verify(&key.public_key()).is_none()) {
        return Err(failure!(InvalidInput, "{path:?} belongs to another organization"));
    }
    Ok(Some(file))
}
