//! What every command shares: the output mode, the passphrase source, and the loading of keys and manifests.

use std::cell::Cell;
use std::fs::File;
use std::io::{IsTerminal, Read};
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::task::Poll;
use std::time::Duration;

use anyhow::{Context as _, Result};
use blindrelay_client::admin::Admin;
use blindrelay_client::discovery::{NodeSurvey, survey_nodes};
use blindrelay_client::store::{
    CredentialFile, Envelope, FileError, FormatError, ManifestFile, Record, read_record_text, read_text, save_trust,
};
use blindrelay_net::process::is_sighup_ignored;
use blindrelay_net::{Blocking, get_now};
use blindrelay_proto::credential::Delegable;
use blindrelay_proto::{Bootstrap, Delegated, Reachable, Role, Trust, TrustError, UnixTime, VerifyingKey};
use clap::Args;
use nix::sys::termios::SpecialCharacterIndices::{VEOF, VERASE, VINTR, VKILL, VMIN, VQUIT, VTIME};
use nix::sys::termios::{LocalFlags, SetArg, Termios, tcgetattr, tcsetattr};
use tokio::signal::unix::{Signal, SignalKind, signal};
use zeroize::Zeroizing;

use crate::address_family::warn_about_address_family;
use crate::expiry::{describe_expiry, format_time, is_expired, parse_duration};
use crate::failure::failure;
use crate::media::carrier::print_carrier_event;
use crate::output::Output;

/// The default path of the manifest.
pub const MANIFEST_PATH: &str = "manifest";
/// The default path of an administrator's credential.
pub const ADMINISTRATOR_KEY_PATH: &str = "administrator.key";
/// The default path of the organization's key.
pub const ORGANIZATION_KEY_PATH: &str = "organization.key";

/// Ends a message about a manifest that was signed from an outdated copy.
pub const FORK_REMEDY: &str = "run `blindrelay manifest pull`, sign your change again, and push that";

/// How often a running client is asked for a newer manifest.
const MANIFEST_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The longest text that can be pasted at a prompt.
const MAX_PASTED_LENGTH: usize = 1 << 20;

/// The global options.
pub struct Context {
    pub output: Output,
    pub passphrase_file: Option<PathBuf>,
}

/// The options of commands that an administrator runs against the cluster.
#[derive(Args)]
pub struct AdminOptions {
    /// The administrator's credential
    #[arg(long, value_name = "FILE", default_value = ADMINISTRATOR_KEY_PATH)]
    pub credential: PathBuf,
    /// The signed manifest
    #[arg(long, value_name = "FILE", default_value = MANIFEST_PATH)]
    pub manifest: PathBuf,
    /// How long to wait for the nodes to answer; `status` and `manifest push` wait less unless it exceeds the default
    #[arg(long, value_name = "DURATION", default_value = "10s", value_parser = parse_duration)]
    pub timeout: Duration,
}

/// Returns the name of `role` as commands spell it.
pub fn get_role_name(role: Role) -> &'static str {
    match role {
        Role::Administrator => "administrator",
        Role::Publisher(_) => "publisher",
        Role::Reporter => "reporter",
        Role::Monitor => "monitor",
        Role::Distributor => "distributor",
        Role::Membership(_) => "membership",
        Role::Enrollment { .. } => "enrollment",
    }
}

impl Context {
    /// Reads the record at `path`, with a passphrase if it is encrypted.
    pub fn load_secret<T: Record>(&self, path: &Path) -> Result<T> {
        self.open_envelope(&Envelope::load(path)?, path)
    }

    /// Decodes `envelope`, which was read from `path`, with a passphrase if it is encrypted.
    pub fn open_envelope<T: Record>(&self, envelope: &Envelope, path: &Path) -> Result<T> {
        let needs_passphrase = envelope.is_encrypted() && envelope.kind() == T::KIND;
        let passphrase =
            needs_passphrase.then(|| read_passphrase(self.passphrase_file.as_deref(), path)).transpose()?;
        Ok(envelope.open(passphrase.as_deref().map(String::as_str)).map_err(|cause| FileError::format(path, cause))?)
    }

    /// Prints a warning if `subject` expires soon.
    pub fn warn_about_expiry(&self, subject: &str, expiry: UnixTime) {
        if let Some(warning) = describe_expiry(subject, expiry) {
            self.output.print_warning(warning);
        }
    }

    /// Warns if the credential expires soon. A command that keeps running warns once that is so, and then daily.
    fn start_expiry_warnings(&self, expiry: UnixTime) {
        const POLL_INTERVAL: Duration = Duration::from_secs(1);
        const WARNING_INTERVAL: Duration = Duration::from_secs(24 * 3600);
        let output = self.output;
        let print_warning = move || {
            describe_expiry("the credential", expiry).inspect(|warning| output.print_warning(warning)).is_some()
        };
        let mut has_warned = print_warning();
        let Ok(runtime) = tokio::runtime::Handle::try_current() else { return };
        runtime.spawn(async move {
            loop {
                tokio::time::sleep(if has_warned { WARNING_INTERVAL } else { POLL_INTERVAL }).await;
                has_warned = print_warning();
            }
        });
    }

    /// Checks the signatures and expiry of the ticket or invite `subject`, and warns if it expires soon or
    /// this machine cannot reach its relays.
    pub fn check_access<T: Delegable>(
        &self,
        subject: &str,
        organization: VerifyingKey,
        record: &Delegated<T>,
        bootstrap: &Bootstrap,
    ) -> Result<()> {
        let issuer_expiry = record.credential.get_unverified().expiry;
        let expiry = record.get_unverified().get_expiry().map_or(issuer_expiry, |expiry| expiry.min(issuer_expiry));
        match Trust::new(organization).verify(record, get_now().wall) {
            Ok(_) => self.warn_about_expiry(subject, expiry),
            Err(TrustError::Expired) => {
                return Err(failure!(Expired, "{subject} has expired, at {}", format_time(expiry)));
            }
            Err(error) => return Err(error).context(format!("{subject} is not valid")),
        }
        warn_about_address_family(self.output, &bootstrap.list_contacts());
        Ok(())
    }

    /// Returns the time `validity` from now, or the expiry of `issuer` if that is earlier.
    pub fn limit_expiry(&self, validity: Duration, issuer: &CredentialFile) -> UnixTime {
        let (requested, limit) = (get_now().wall + validity, issuer.credential().expiry);
        if requested > limit {
            self.output
                .print_warning(format_args!("the validity ends with the credential's, at {}", format_time(limit)));
        }
        requested.min(limit)
    }

    /// Reads and verifies a manifest and a credential of the role `role_name`, and warns if either expires soon.
    pub fn load_credential(
        &self,
        path: &Path,
        manifest_path: &Path,
        role_name: &str,
    ) -> Result<(CredentialFile, Trust)> {
        let trust = load_trust(manifest_path, ExpiryPolicy::Refuse)?;
        Ok((self.verify_credential(self.load_secret(path)?, path, &trust, manifest_path, &[role_name])?, trust))
    }

    /// Verifies `file`, which was read from `path`, and warns if it or the manifest of `trust` expires soon.
    pub fn verify_credential(
        &self,
        file: CredentialFile,
        path: &Path,
        trust: &Trust,
        manifest_path: &Path,
        role_names: &[&str],
    ) -> Result<CredentialFile> {
        let found_role = get_role_name(file.credential().role);
        if !role_names.contains(&found_role) {
            let expected_roles = role_names.join(" or ");
            return Err(failure!(
                InvalidInput,
                "{path:?} has the role {found_role}; this command needs {expected_roles}"
            ));
        }
        trust
            .verify_credential(&file.signer.credential, get_now().wall)
            .with_context(|| format!("the credential {path:?} is not valid under the manifest {manifest_path:?}"))?;
        self.start_expiry_warnings(file.credential().expiry);
        if let Some(manifest) = trust.manifest() {
            self.warn_about_expiry("the manifest", manifest.expiry);
            let relays: Vec<_> = manifest.relays.iter().flat_map(Reachable::list_contacts).collect();
            warn_about_address_family(self.output, &relays);
        }
        Ok(file)
    }

    /// Starts an administrator's client.
    pub fn create_admin(&self, options: &AdminOptions, policy: ExpiryPolicy) -> Result<AdminSession> {
        self.start_session(options, policy, &["administrator"])
    }

    /// Starts the client of a command that only reads, for which a monitor's credential suffices.
    pub fn create_monitor(&self, options: &AdminOptions) -> Result<AdminSession> {
        self.start_session(options, ExpiryPolicy::Accept, &["administrator", "monitor"])
    }

    fn start_session(&self, options: &AdminOptions, policy: ExpiryPolicy, role_names: &[&str]) -> Result<AdminSession> {
        let trust = load_trust(&options.manifest, policy)?;
        let file = self.load_secret(&options.credential)?;
        let credential = self.verify_credential(file, &options.credential, &trust, &options.manifest, role_names)?;
        let admin = Admin::start(credential.clone(), trust)?.with_timeout(options.timeout);
        let output = self.output;
        tokio::spawn(admin.watch_carrier(move |event| print_carrier_event(output, event)));
        Ok(AdminSession { admin, credential, manifest_path: options.manifest.clone() })
    }

    /// Runs `session`, and meanwhile stores each newer result of `get_trust` in the manifest at `path`.
    pub async fn run_storing_manifests(
        &self,
        path: &Path,
        get_trust: impl Fn() -> Trust,
        session: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let output = self.output;
        let stored_id = Cell::new(read_trust(path).map(|trust| trust.manifest_id()).unwrap_or_default());
        let follow_manifests = async {
            loop {
                let trust = get_trust();
                let id = trust.manifest_id();
                if id != stored_id.get() {
                    // The disk must not delay media. A failure is reported by the task, and is not retried.
                    let path = path.to_owned();
                    let _ = tokio::task::spawn_blocking(move || store_trust(output, &trust, &path)).await;
                    stored_id.set(id);
                }
                tokio::time::sleep(MANIFEST_POLL_INTERVAL).await;
            }
        };
        let result = tokio::select! {
            result = session => result,
            result = follow_manifests => result,
        };
        let trust = get_trust();
        if trust.manifest_id() != stored_id.get() {
            store_trust(output, &trust, path);
        }
        result
    }
}

/// Adds what is new in `trust` to the manifest at `path`, and warns if that fails or the file has a fork.
fn store_trust(output: Output, trust: &Trust, path: &Path) {
    if let Err(cause) = save_trust(trust, path) {
        output.print_warning(format_args!("manifest version {} is not stored: {cause}", trust.manifest_version()));
    } else if read_trust(path).is_ok_and(|stored| !stored.descends_from(trust.manifest_id())) {
        let version = trust.manifest_version();
        output.print_warning(format_args!(
            "the nodes have manifest version {version}, and {path:?} was not signed from it; {FORK_REMEDY}"
        ));
    }
}

/// A running client with the files that it started from.
pub struct AdminSession {
    pub admin: Admin,
    pub credential: CredentialFile,
    manifest_path: PathBuf,
}

impl AdminSession {
    /// Stores the newest manifest that the nodes have supplied. A command that only reads does not call this.
    pub fn store_manifest(&self, context: &Context) {
        store_trust(context.output, &self.admin.get_newest_trust(), &self.manifest_path);
    }

    /// Returns a cause for the lack of a roster majority, if a node has answered with the previous roster's manifest.
    pub async fn describe_pending_roster_change(&self) -> Option<&'static str> {
        let text = "a roster node lacks the signed roster change, and may still serve with the previous roster; complete \
            the change as under \"Roster\" in docs/operations.md";
        self.admin.is_roster_change_pending().await.ok()?.then_some(text)
    }
}

/// What a command does if the newest manifest that it can find has expired.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ExpiryPolicy {
    Refuse,
    /// For removals and diagnosis, which must work for as long as any node serves.
    Accept,
}

/// Reads the manifest at `path` and verifies its signature. It may have expired.
pub fn read_trust(path: &Path) -> Result<Trust> {
    let file = ManifestFile::load(path)?;
    file.to_trust_ignoring_expiry().with_context(|| format!("the manifest {path:?} is not valid"))
}

/// Reads and verifies the manifest at `path`. If it has expired, the nodes are asked for its successor.
pub fn load_trust(path: &Path, policy: ExpiryPolicy) -> Result<Trust> {
    let stored = read_trust(path)?;
    match policy {
        ExpiryPolicy::Accept => Ok(stored),
        ExpiryPolicy::Refuse => renew_expired_trust(stored, path, |stored| Ok(survey_nodes(stored, None)?)),
    }
}

/// Returns `stored`, which was read from `path`, or the successor that `run_survey` finds if it has expired.
pub fn renew_expired_trust(
    stored: Trust,
    path: &Path,
    run_survey: impl FnOnce(&Trust) -> Result<NodeSurvey>,
) -> Result<Trust> {
    let has_expired = |trust: &Trust| trust.manifest().is_some_and(|manifest| is_expired(manifest.expiry));
    if !has_expired(&stored) {
        return Ok(stored);
    }
    let survey = run_survey(&stored)?;
    let Some(applied_id) = survey.find_prevailing_id() else {
        return Err(failure!(
            Expired,
            "the manifest {path:?} has expired, and no node answered; copy a newer one from a node, or sign one"
        ));
    };
    let mut trust = survey.trust().clone();
    trust.select_descendant(applied_id);
    if has_expired(&trust) {
        return Err(failure!(
            Expired,
            "the manifest {path:?} has expired, and no relay has a newer one; sign and push one"
        ));
    }
    Ok(trust)
}

/// The options of commands that write a new secret.
#[derive(Args, Default)]
pub struct EncryptionOptions {
    /// Encrypt the new file under a passphrase that is typed at the terminal
    #[arg(long)]
    encrypt: bool,
    /// Encrypt the new file under the first line of FILE (- for standard input)
    #[arg(long, value_name = "FILE", conflicts_with = "encrypt")]
    new_passphrase_file: Option<PathBuf>,
}

impl EncryptionOptions {
    /// Encodes `record`, which will be written to `path`, encrypted if the options say so.
    pub fn encode_secret(&self, record: &impl Record, path: &Path) -> Result<Zeroizing<String>> {
        if !self.encrypt && self.new_passphrase_file.is_none() {
            return Ok(record.to_text());
        }
        let passphrase = read_passphrase(self.new_passphrase_file.as_deref(), path)?;
        if self.encrypt && passphrase != Zeroizing::new(rpassword::prompt_password("Repeat the passphrase: ")?) {
            return Err(failure!(InvalidInput, "the two passphrases differ"));
        }
        Ok(record.to_encrypted_text(&passphrase))
    }
}

/// Reads the passphrase of `secret_path` from `source`, or from the terminal.
fn read_passphrase(source: Option<&Path>, secret_path: &Path) -> Result<Zeroizing<String>> {
    let passphrase = Zeroizing::new(match source {
        Some(source) => read_text(source)?.trim_start_matches('\u{feff}').lines().next().unwrap_or("").to_owned(),
        None if std::io::stderr().is_terminal() => {
            rpassword::prompt_password(format!("Passphrase for {secret_path:?}: "))?
        }
        None => {
            return Err(failure!(
                InvalidInput,
                "{secret_path:?} needs a passphrase and there is no terminal; use --passphrase-file \
                 (--new-passphrase-file for a new file)"
            ));
        }
    });
    if passphrase.is_empty() {
        return Err(failure!(InvalidInput, "the passphrase for {secret_path:?} is empty"));
    }
    Ok(passphrase)
}

/// Reads the record at `path`, or returns `None` if the file does not exist.
pub fn load_optional<T: Record>(path: &Path) -> Result<Option<T>, FileError> {
    match T::load(path) {
        Err(error) if error.is_not_found() => Ok(None),
        result => result.map(Some),
    }
}

/// Fails if `path` exists or is `-`. Commands call this before work that would otherwise be lost.
pub fn check_absent(path: &Path) -> Result<()> {
    if path == "-" {
        return Err(failure!(
            InvalidInput,
            "this command does not write secrets to standard output; name a file in place of -"
        ));
    }
    if path.symlink_metadata().is_ok() { Err(FileError::Exists(path.to_owned()).into()) } else { Ok(()) }
}

/// Reads the ticket or invite at `path`. One that is passed in place of a path is refused, without being repeated.
pub fn load_access_envelope(path: &Path) -> Result<Envelope> {
    Ok(read_access_text(path)?.parse().map_err(|cause| FileError::format(path, cause))?)
}

/// Like [`load_access_envelope`], without parsing the text.
pub fn read_access_text(path: &Path) -> Result<Zeroizing<String>> {
    // A file's name may start like a link's fragment.
    if !matches!(format!("path {}", path.display()).parse::<Envelope>(), Err(FormatError::Missing)) {
        let message = "other users can read a secret in an argument; save it in a file, or pass - and paste it";
        return Err(failure!(InvalidInput, "{message}"));
    }
    if path == Path::new("-") && std::io::stdin().is_terminal() {
        return prompt_for_text();
    }
    Ok(read_record_text(path)?)
}

/// Reads a secret from the terminal on standard input. In canonical mode, Linux would truncate lines to 4,095 bytes.
fn prompt_for_text() -> Result<Zeroizing<String>> {
    let terminal = File::from(std::io::stdin().as_fd().try_clone_to_owned()?);
    let original_settings = tcgetattr(&terminal)?;
    let mut settings = original_settings.clone();
    // Without `ISIG`, Ctrl-C cannot end the process before the settings are restored.
    settings.local_flags.remove(LocalFlags::ICANON | LocalFlags::ECHO | LocalFlags::ISIG);
    (settings.control_chars[VMIN as usize], settings.control_chars[VTIME as usize]) = (1, 0);
    tcsetattr(&terminal, SetArg::TCSANOW, &settings)?;
    eprintln!("Paste the text, then press Enter and Ctrl-D. It is not shown.");
    let result = read_pasted_text(&terminal, &original_settings);
    tcsetattr(&terminal, SetArg::TCSANOW, &original_settings)?;
    if let (Ok(None), Ok(process_group)) = (&result, nix::unistd::tcgetpgrp(&terminal)) {
        // The terminal would have signaled the whole foreground pipeline.
        nix::sys::signal::killpg(process_group, nix::sys::signal::SIGINT)?;
    }
    result?.context("the prompt was interrupted")
}

/// Reads `terminal` up to the end-of-file character of `settings`. Returns `None` at an interrupt character.
fn read_pasted_text(terminal: &File, settings: &Termios) -> Result<Option<Zeroizing<String>>> {
    let [end, interrupt, quit, erase, kill] =
        [VEOF, VINTR, VQUIT, VERASE, VKILL].map(|index| settings.control_chars[index as usize]);
    // A reallocation would leave a copy of the secret.
    let mut bytes = Zeroizing::new(Vec::with_capacity(MAX_PASTED_LENGTH));
    let (mut buffer, mut is_too_long) = ([0], false);
    while Blocking(terminal).read(&mut buffer).context("cannot read the terminal")? > 0 {
        match buffer[0] {
            // Linux stores an end-of-file character that was typed before the prompt as 0.
            byte if byte == end || byte == 0 => break,
            byte if byte == interrupt || byte == quit => return Ok(None),
            byte if byte == erase => drop(bytes.pop()),
            byte if byte == kill => {
                let line_start = bytes.iter().rposition(|byte| *byte == b'\n').map_or(0, |index| index + 1);
                bytes.truncate(line_start);
            }
            // The excess is read too, because the shell would run it.
            _ if bytes.len() == MAX_PASTED_LENGTH => is_too_long = true,
            byte => bytes.push(byte),
        }
    }
    if is_too_long {
        return Err(failure!(InvalidInput, "the pasted text exceeds {MAX_PASTED_LENGTH} bytes; save it in a file"));
    }
    Ok(Some(Zeroizing::new(String::from_utf8_lossy(&bytes).into_owned())))
}

/// SIGINT, SIGTERM, and SIGHUP unless the process was started to ignore it.
pub struct StopSignals(Vec<Signal>);

impl StopSignals {
    pub fn register() -> std::io::Result<Self> {
        let mut signals = vec![signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?];
        if !is_sighup_ignored()? {
            signals.push(signal(SignalKind::hangup())?);
        }
        Ok(Self(signals))
    }

    pub async fn wait_for_signal(&mut self) {
        std::future::poll_fn(|context| {
            let has_signal = self.0.iter_mut().any(|signal| signal.poll_recv(context).is_ready());
            if has_signal { Poll::Ready(()) } else { Poll::Pending }
        })
        .await
    }
}

/// Runs `future` to completion on the current thread.
pub fn block_on<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let result = runtime.block_on(future);
    // The runtime polls `future` before its tasks, so one of those may still have a notice to print.
    runtime.block_on(tokio::task::yield_now());
    // A blocked read of standard input must not delay the exit.
    runtime.shutdown_background();
    result
}
