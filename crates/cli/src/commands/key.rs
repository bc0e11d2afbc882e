//! `key`: the key of a node, or of a subscriber who brings their own.

use std::path::PathBuf;

use anyhow::Result;
use blindrelay_client::store::{CredentialFile, Envelope, Kind, PrivateKey, Record, StagedFile};
use blindrelay_proto::{Entropy, Identity};
use clap::Subcommand;
use serde_json::json;

use crate::context::{Context, check_absent};
use crate::daemon::NODE_KEY_PATH;
use crate::daemon::roster_key::mark_key_as_original;

#[derive(Subcommand)]
pub enum KeyCommand {
    /// Create a key on this machine and print its public key
    #[command(after_help = "Examples:
  blindrelay key create
  echo \"relay 192.0.2.1:7400 $(ssh relay1 blindrelay key create)\" >> hosts.txt")]
    Create {
        /// Where to write the key
        #[arg(default_value = NODE_KEY_PATH)]
        file: PathBuf,
    },
    /// Print the public key of an existing key or credential
    #[command(after_help = "Examples:
  blindrelay key show node.key")]
    Show {
        /// The key, or a distributor's credential
        #[arg(default_value = NODE_KEY_PATH)]
        file: PathBuf,
    },
}

impl KeyCommand {
    pub fn run(self, context: &Context) -> Result<()> {
        let identity = match self {
            Self::Create { file } => {
                check_absent(&file)?;
                let key = PrivateKey(Identity::generate(&mut Entropy::from_system()));
                StagedFile::with_line(&file, &key.to_text())?.create()?;
                mark_key_as_original(&file)?;
                key.0
            }
            Self::Show { file } => match Envelope::load(&file)? {
                envelope if envelope.kind() == Kind::Credential => {
                    context.open_envelope::<CredentialFile>(&envelope, &file)?.signer.identity
                }
                envelope => context.open_envelope::<PrivateKey>(&envelope, &file)?.0,
            },
        };
        let public_key = identity.public().to_text();
        Ok(context.output.print_result(json!({ "public_key": *public_key }), &*public_key)?)
    }
}
