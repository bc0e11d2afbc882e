//! `credential`: the credentials of administrators, publishers, reporters, monitors, services and enrolled relays.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use blindrelay_client::store::{
    CredentialEntry, CredentialFile, CredentialList, IssuerRecord, OrganizationKey, Record, StagedFile,
};
use blindrelay_net::get_now;
use blindrelay_proto::enrollment::MAX_ENROLLED_RELAY_COUNT;
use blindrelay_proto::{Entropy, Role};
use clap::{Args, Subcommand, ValueEnum};
use serde_json::json;

use super::authority::{Authority, AuthorityOptions, OrganizationOptions};
use super::subscriber::store::SubscriberStore;
use crate::context::{Context, EncryptionOptions, MANIFEST_PATH, check_absent, get_role_name, read_trust};
use crate::expiry::{describe_state, format_time, is_expired, parse_duration};
use crate::failure::failure;
use crate::input::names::{parse_label, quote_with_suggestion};
use crate::output::format_table;

/// How long a revocation renews a manifest that has expired.
const RENEWAL_VALIDITY: Duration = Duration::from_secs(365 * 24 * 3600);

#[derive(Subcommand)]
pub enum CredentialCommand {
    /// Issue a credential and write it to NAME.key
    #[command(after_help = "Examples:
  blindrelay credential create administrator --encrypt
  blindrelay credential create publisher --channel briefing
  blindrelay credential create reporter --name desk-2 --valid-for 90d
  blindrelay credential create distributor --name keys-1
  blindrelay credential create enrollment --max-relays 40 --valid-for 90d")]
    Create(CreateOptions),
    /// List the credentials that the organization has issued
    #[command(after_help = "Examples:
  blindrelay credential list")]
    List {
        #[command(flatten)]
        organization: OrganizationOptions,
        /// The signed manifest, whose revocations count too
        #[arg(long, value_name = "FILE", default_value = MANIFEST_PATH)]
        manifest: PathBuf,
    },
    /// Sign a new manifest that revokes a credential, with the tickets or invites that it issued
    #[command(after_help = "Examples:
  blindrelay credential revoke desk-2 && blindrelay manifest push
  blindrelay credential revoke copies/stolen.key && blindrelay manifest push")]
    Revoke {
        /// The credential's name, as `credential list` shows it, or the path of a copy of its file
        #[arg(value_name = "NAME|FILE")]
        name: PathBuf,
        #[command(flatten)]
        authority: AuthorityOptions,
    },
}

#[derive(Clone, Copy, ValueEnum)]
enum RoleName {
    /// Issues tickets and removes subscribers
    Administrator,
    /// Broadcasts on one channel
    Publisher,
    /// Issues invites and receives calls
    Reporter,
    /// Runs `status`, and can change nothing
    Monitor,
    /// Admits the viewers of every channel, once the manifest lists its public key
    Distributor,
    /// Issues tickets and removes subscribers on one channel, for `membership serve`
    Membership,
    /// Adds relays that serve only viewers, for `relay --enroll`
    Enrollment,
}

#[derive(Args)]
pub struct CreateOptions {
    /// What the holder may do
    role: RoleName,
    /// The channel of a publisher or of a membership service
    #[arg(long, value_parser = parse_label)]
    channel: Option<String>,
    /// How many relays may run with an enrollment credential at once
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..=i64::from(MAX_ENROLLED_RELAY_COUNT)))]
    max_relays: Option<u16>,
    /// A unique name for the credential and its file [default: the role]
    #[arg(long, value_parser = parse_label)]
    name: Option<String>,
    /// How long the credential is valid; tickets and invites expire with their issuer's credential
    #[arg(long, value_name = "DURATION", default_value = "2y", value_parser = parse_duration)]
    valid_for: Duration,
    #[command(flatten)]
    encryption: EncryptionOptions,
    #[command(flatten)]
    authority: AuthorityOptions,
}

impl CredentialCommand {
    pub fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Create(options) => run_create(context, options),
            Self::List { organization, manifest } => list_credentials(context, &organization, &manifest),
            Self::Revoke { name, authority } => revoke_credential(context, &name, &authority),
        }
    }
}

fn run_create(context: &Context, options: CreateOptions) -> Result<()> {
    let key: OrganizationKey = context.load_secret(&options.authority.key.organization)?;
    let role = resolve_role(&key, &options)?;
    let name = options.name.unwrap_or_else(|| get_role_name(role).to_owned());
    let request = CredentialRequest { name: &name, role, channel_name: options.channel, validity: options.valid_for };
    check_unused_name(&options.authority.key.load_credential_list()?, &name)?;
    // The passphrase is read before the directory is locked, so that an open prompt blocks no removal or revocation.
    let staged = StagedCredential::new(&key, request, &options.encryption)?;
    let expiry = format_time(staged.entry.credential.expiry);
    let public_key = (role == Role::Distributor).then(|| staged.entry.credential.identity.to_text());
    let issues_links = staged.entry.issuer_record.is_some();
    staged.commit(&mut Authority::with_key(key, &options.authority)?)?;
    let (role, path) = (get_role_name(role), get_credential_path(&name));
    let mut text = format!("Wrote the {role} credential {path:?}, valid until {expiry}.");
    let mut value = json!({ "name": name, "role": role, "path": path.to_string_lossy(), "expiry": expiry });
    if issues_links {
        text += " Its links are short from the next `manifest sign` and `manifest push` on.";
    }
    if let Some(public_key) = public_key {
        text += &format!(
            "\nAdd this line to the hosts, and sign the manifest:\n\ndistributor ADDRESS:PORT {}",
            *public_key
        );
        value["public_key"] = public_key.as_str().into();
    }
    Ok(context.output.print_result(value, text)?)
}

fn resolve_role(key: &OrganizationKey, options: &CreateOptions) -> Result<Role> {
    let role = options.role;
    if options.max_relays.is_some() && !matches!(role, RoleName::Enrollment) {
        return Err(failure!(InvalidInput, "--max-relays applies only to an enrollment credential"));
    }
    match (role, options.channel.as_deref()) {
        (RoleName::Enrollment, None) => match options.max_relays {
            Some(max_relay_count) => Ok(Role::Enrollment { max_relay_count }),
            None => Err(failure!(InvalidInput, "an enrollment credential needs --max-relays")),
        },
        (RoleName::Administrator, None) => Ok(Role::Administrator),
        (RoleName::Reporter, None) => Ok(Role::Reporter),
        (RoleName::Monitor, None) => Ok(Role::Monitor),
        (RoleName::Distributor, None) => Ok(Role::Distributor),
        (RoleName::Publisher | RoleName::Membership, Some(name)) => {
            let list = SubscriberStore::new(key.public_key(), name, key.derive_list_key()).load_list()?;
            let create_role = if matches!(role, RoleName::Publisher) { Role::Publisher } else { Role::Membership };
            Ok(create_role(list.get_channel()))
        }
        (RoleName::Publisher, None) => Err(failure!(InvalidInput, "a publisher credential needs --channel")),
        (RoleName::Membership, None) => Err(failure!(InvalidInput, "a membership credential needs --channel")),
        (_, Some(_)) => Err(failure!(InvalidInput, "--channel applies only to a publisher or membership credential")),
    }
}

fn get_credential_path(name: &str) -> PathBuf {
    format!("{name}.key").into()
}

/// The contents of a new credential.
pub struct CredentialRequest<'a> {
    pub name: &'a str,
    pub role: Role,
    pub channel_name: Option<String>,
    pub validity: Duration,
}

fn check_unused_name(list: &CredentialList, name: &str) -> Result<()> {
    if list.entries.contains_key(name) {
        return Err(failure!(InvalidInput, "a credential named {name:?} was already issued; choose another --name"));
    }
    Ok(())
}

/// A new credential whose file does not exist yet.
pub struct StagedCredential<'a> {
    name: &'a str,
    entry: CredentialEntry,
    file: StagedFile,
}

impl<'a> StagedCredential<'a> {
    pub fn new(key: &OrganizationKey, request: CredentialRequest<'a>, encryption: &EncryptionOptions) -> Result<Self> {
        let CredentialRequest { name, role, channel_name, validity } = request;
        let path = get_credential_path(name);
        check_absent(&path)?;
        let file = key.issue_credential(role, get_now().wall + validity, &mut Entropy::from_system());
        let issuer_record = matches!(role, Role::Administrator | Role::Membership(_))
            .then(|| IssuerRecord::seal(&file.signer.credential));
        let entry =
            CredentialEntry { credential: file.credential().clone(), channel_name, is_revoked: false, issuer_record };
        Ok(Self { name, entry, file: StagedFile::with_line(&path, &encryption.encode_secret(&file, &path)?)? })
    }

    /// Records the credential in the list of `authority`, and creates its file.
    pub fn commit(self, authority: &mut Authority) -> Result<()> {
        check_unused_name(&authority.credentials, self.name)?;
        authority.credentials.entries.insert(self.name.to_owned(), self.entry);
        // The list is committed first, so that no credential exists that cannot be revoked by name.
        authority.credentials.save(&authority.credentials_path)?;
        Ok(self.file.create()?)
    }
}

fn list_credentials(context: &Context, options: &OrganizationOptions, manifest_path: &Path) -> Result<()> {
    // A restored list lacks the later revocations. No manifest exists before the first `manifest sign`.
    let trust = manifest_path.exists().then(|| read_trust(manifest_path)).transpose()?;
    let (mut values, mut rows) = (Vec::new(), Vec::new());
    for (name, entry) in options.load_credential_list()?.entries {
        let (role, expiry) = (get_role_name(entry.credential.role), entry.credential.expiry);
        let is_signed = trust.as_ref().map(|trust| trust.is_revoked(&entry.credential.identity.signing));
        let revoked_label = match (is_signed, entry.is_revoked) {
            (Some(true), _) | (None, true) => Some("revoked"),
            (Some(false), true) => {
                context.output.print_warning(format_args!(
                    "{manifest_path:?} lacks the revocation of {name}; run `manifest pull`, and if that does not add \
                     it, `credential revoke` and `manifest push`"
                ));
                Some("revocation-unsigned")
            }
            (_, false) => {
                context.warn_about_expiry(&format!("the credential {name}"), expiry);
                None
            }
        };
        let (state, expiry) = (describe_state(expiry, revoked_label), format_time(expiry));
        values.push(
            json!({ "name": name, "role": role, "channel": entry.channel_name, "state": state, "expiry": expiry }),
        );
        rows.push([name, role.to_owned(), entry.channel_name.unwrap_or_default(), state.to_owned(), expiry]);
    }
    Ok(context.output.print_result(values, format_table(["NAME", "ROLE", "CHANNEL", "STATE", "EXPIRY"], rows))?)
}

fn revoke_credential(context: &Context, name_or_path: &Path, options: &AuthorityOptions) -> Result<()> {
    let mut authority = Authority::open(context, options)?;
    let name = find_credential(context, &mut authority, name_or_path)?;
    authority.credentials.entries.entry(name.clone()).and_modify(|entry| entry.is_revoked = true);
    let Some(mut manifest) = authority.manifest().cloned() else {
        return Err(failure!(InvalidInput, "{:?} is missing; copy it from any node", options.manifest));
    };
    if is_expired(manifest.expiry) {
        manifest.expiry = get_now().wall + RENEWAL_VALIDITY;
        let expiry = format_time(manifest.expiry);
        context.output.print_warning(format_args!("the manifest had expired; the new one is valid until {expiry}"));
    }
    let version = authority.sign_manifest(manifest)?.version;
    drop(authority);
    let text = format!("Manifest version {version} revokes {name}. It takes effect with `blindrelay manifest push`.");
    Ok(context.output.print_result(json!({ "name": name, "manifest_version": version }), text)?)
}

/// Returns the name of a credential in the list. A credential that is given as a file is added if it is not listed.
fn find_credential(context: &Context, authority: &mut Authority, name_or_path: &Path) -> Result<String> {
    let entries = &mut authority.credentials.entries;
    let text = name_or_path.to_string_lossy();
    if let Some(name) = parse_label(&text).ok().filter(|name| entries.contains_key(name)) {
        return Ok(name);
    }
    if !name_or_path.exists() {
        let quoted_name = quote_with_suggestion(&text, entries.keys());
        return Err(failure!(
            UnknownName,
            "unknown credential {quoted_name}; nothing was revoked. If the list lacks it, name a copy of its file"
        ));
    }
    let file: CredentialFile = context.load_secret(name_or_path)?;
    let Some(credential) = file.signer.credential.verify(&authority.key.public_key()) else {
        return Err(failure!(InvalidInput, "{name_or_path:?} belongs to another organization"));
    };
    if let Some((name, _)) = entries.iter().find(|(_, entry)| entry.credential.identity == credential.identity) {
        return Ok(name.clone());
    }
    let name = format!("unlisted-{:.16}", credential.identity.signing.to_string());
    entries.insert(
        name.clone(),
        CredentialEntry { credential: credential.clone(), channel_name: None, is_revoked: false, issuer_record: None },
    );
    Ok(name)
}
