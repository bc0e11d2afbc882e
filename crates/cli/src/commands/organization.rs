//! `organization`: the key that signs everything else.

use std::path::{Path, PathBuf};

use anyhow::Result;
use blindrelay_client::store::{Envelope, OrganizationKey, StagedFile};
use blindrelay_proto::Entropy;
use clap::Subcommand;
use serde_json::json;

use super::first_version::FirstVersionMarker;
use crate::context::{Context, EncryptionOptions, ORGANIZATION_KEY_PATH, check_absent};

#[derive(Subcommand)]
pub enum OrganizationCommand {
    /// Create the organization's key, which signs manifests and credentials; keep it offline
    #[command(after_help = "Examples:
  blindrelay organization create
  blindrelay organization create --encrypt")]
    Create {
        /// Where to write the key
        #[arg(long, short, value_name = "FILE", default_value = ORGANIZATION_KEY_PATH)]
        output: PathBuf,
        #[command(flatten)]
        encryption: EncryptionOptions,
    },
}

impl OrganizationCommand {
    pub fn run(self, context: &Context) -> Result<()> {
        let Self::Create { output, encryption } = self;
        let public_key = create_organization(&output, &encryption)?.public_key();
        let organization = public_key.to_string();
        let marker = FirstVersionMarker::for_key(&output, public_key);
        if let Err(cause) = marker.create_file() {
            context.output.print_warning(format_args!(
                "the first `manifest sign` needs --first-version, because {:?} cannot be created: {cause}",
                marker.path
            ));
        }
        if context.passphrase_file.is_some() && !Envelope::load(&output)?.is_encrypted() {
            context.output.print_warning(format_args!(
                "{output:?} is not encrypted: --passphrase-file only opens files, and a new one needs --new-passphrase-file"
            ));
        }
        let text = format!("Created the organization {organization} in {output:?}.");
        Ok(context
            .output
            .print_result(json!({ "organization": organization, "path": output.to_string_lossy() }), text)?)
    }
}

/// Writes a new organization key to `path`.
pub fn create_organization(path: &Path, encryption: &EncryptionOptions) -> Result<OrganizationKey> {
    check_absent(path)?;
    let key = OrganizationKey::generate(&mut Entropy::from_system());
    StagedFile::with_line(path, &encryption.encode_secret(&key, path)?)?.create()?;
    Ok(key)
}
