//! Administration: issuing tickets, removing subscribers, monitoring nodes and distributing manifests.
//!
//! [`Admin`] has the roster's operations. A [`ChannelAdmin`] adds a subscriber list in a [`ListStore`], with which
//! [`plan_sync`], [`plan_import`], [`plan_issue`] and [`plan_removal`] survive interruptions and the roster's data loss.

mod aliases;
mod auxiliary;
mod channel;
mod member_fields;
mod member_links;
mod registers;
mod relay_probe;
mod removal_records;
mod roster;
mod subscribers;
mod suspensions;
mod tickets;
mod unrecorded;

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use blindrelay_net::get_now;
use blindrelay_proto::{Bootstrap, ChannelRoot, Role, Signer, StreamId, Trust, TrustError, UnixTime};
use blindrelay_roster::DEFAULT_REQUEST_TIMEOUT;
pub use blindrelay_roster::register::SuspensionState;
pub use blindrelay_roster::{
    NodeReport as RosterReport, NodeState as RosterState, NodeStatus as RosterStatus, PublisherStatus,
    Refusal as RosterRefusal, Register, RequestError, SubscriberState,
};
pub use blindrelay_session::message::{Refusal as RelayRefusal, RelayStatus};
use zeroize::Zeroizing;

use self::aliases::Aliases;
pub use self::auxiliary::Renewal;
pub use self::channel::apply::apply_plan;
pub use self::channel::error::{ChannelError, Outcome};
pub use self::channel::issue::{TicketSink, apply_issue};
pub use self::channel::issue_plan::{IssueKind, IssuePlan, plan_import, plan_issue};
pub use self::channel::list_file::ListFile;
pub use self::channel::listing::{list_subscribers, list_subscribers_offline};
pub use self::channel::observer::{Observer, Phase, ProgressCallback, Warning};
pub use self::channel::removal::{RemovalPlan, apply_removal, plan_removal};
pub use self::channel::rollback::count_lost_removals;
pub use self::channel::session::ChannelAdmin;
pub use self::channel::standing::Standing;
pub use self::channel::store::{ListStore, StoredList, UpdateOptions};
pub use self::channel::sync_plan::{SyncChanges, SyncPlan, SyncPolicy, plan_sync};
pub use self::channel::validity::{EntryState, ListedState};
pub use self::member_fields::MemberField;
pub use self::relay_probe::RelayReport;
use self::relay_probe::{ProbeConfig, ProbeKind, RelayProbe};
pub use self::removal_records::{RemovalRecord, get_removal_time, get_repeated_serial, is_removal_overridden};
use self::roster::RosterClient;
pub use self::roster::{Holders, combine_states};
pub use self::subscribers::IssuedTickets;
pub use self::tickets::Subscriber;
use crate::sdk::driver::Driver;
pub use crate::sdk::tunnels::probe::{GatewayReport, GatewayState, probe_gateways};
use crate::store::CredentialFile;
use crate::{CarrierEvent, Error, NetworkOptions};

/// The longest that a status request or a manifest push waits for relays without any progress.
const MAX_PROBE_TIMEOUT: Duration = Duration::from_secs(5);

/// Why an operation of an [`Admin`] failed.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum AdminError {
    /// The credential is not valid, or its role does not permit the operation.
    #[error("the administrator's credential is not accepted: {0}")]
    Untrusted(TrustError),
    /// The roster did not confirm the operation. A removal may have taken effect for some subscribers.
    #[error(transparent)]
    Unconfirmed(RequestError),
    /// These subscribers were removed, so only [`Admin::readmit_subscribers`] gives them a ticket.
    #[error("{} of the subscribers were removed and need a readmission", .0.len())]
    Removed(Vec<String>),
    /// A ticket cannot outlast the credential that signs it.
    #[error("the expiry is after that of the administrator's credential, at Unix time {}", .credential_expiry.0)]
    ExpiryTooLate {
        /// The latest possible expiry.
        credential_expiry: UnixTime,
    },
    /// A removal has a time that the roster has not reached, so the subscriber cannot be readmitted yet.
    #[error(
        "a removal is dated {} s ahead of the roster's time; correct the clocks of the roster and of the host that \
         removed, and readmit when the roster has reached that time",
        .lead.as_secs()
    )]
    RemovedInFuture {
        /// The time until a readmission is possible.
        lead: Duration,
    },
    /// A removal was stored, but may miss tickets that the roster has lost the record of.
    #[error(
        "this host's clock is over a day ahead of the roster's; correct the clock that is wrong, and repeat the removal"
    )]
    ClockMismatch,
    /// The client could not start, or has ended.
    #[error(transparent)]
    Client(#[from] Error),
}

impl AdminError {
    /// Returns whether the roster has no room for a new entry.
    pub fn is_roster_full(&self) -> bool {
        matches!(self, Self::Unconfirmed(RequestError::Refused(RosterRefusal::Full)))
    }
}

impl From<RequestError> for AdminError {
    fn from(error: RequestError) -> Self {
        match error {
            RequestError::Refused(RosterRefusal::Untrusted(error)) => Self::Untrusted(error),
            error => Self::Unconfirmed(error),
        }
    }
}

/// What the nodes of a cluster answered, in the order of the manifest.
#[derive(Clone, Debug)]
pub struct ClusterStatus {
    /// The relays. [`Admin::get_status`] appends the enrolled ones.
    pub relays: Vec<RelayReport>,
    /// The roster nodes.
    pub roster: Vec<RosterReport>,
}

/// The client of an administrator, or of a monitor, who can only read. Its methods need a Tokio runtime with timers.
///
/// The roster holds pseudonyms only, so a removal cannot detect a mistyped name. [`read_states`](Self::read_states)
/// tells whether the roster has a record of one.
///
/// ```no_run
#[doc = include_str!("../../examples/admin.rs")]
/// ```
pub struct Admin {
    signer: Signer,
    /// `None` for a monitor.
    name_key: Option<Zeroizing<[u8; 32]>>,
    channel_root: Option<ChannelRoot>,
    trust: Trust,
    timeout: Duration,
    roster: RosterClient,
    aliases: Mutex<Aliases>,
}

impl Admin {
    /// Checks `credential` against `trust`, and starts to connect to the roster in its manifest.
    pub fn start(credential: CredentialFile, trust: Trust) -> Result<Self, AdminError> {
        let CredentialFile { signer, name_key, channel_root, .. } = credential;
        let role = trust.verify_credential(&signer.credential, get_now().wall).map_err(AdminError::Untrusted)?.role;
        if !matches!((role, &name_key), (Role::Administrator | Role::Membership(_), Some(_)) | (Role::Monitor, None)) {
            return Err(AdminError::Untrusted(TrustError::Unauthorized));
        }
        let roster = RosterClient::start(trust.clone(), signer.clone())?;
        Ok(Self {
            signer,
            name_key,
            channel_root,
            trust,
            timeout: DEFAULT_REQUEST_TIMEOUT,
            roster,
            aliases: Mutex::default(),
        })
    }

    /// Sets how long an operation may make no progress before it fails. The default is 10 s.
    #[must_use]
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// Returns the organization's key and the manifest that this client started with.
    pub fn trust(&self) -> &Trust {
        &self.trust
    }

    /// Returns the newest manifest that this client has learned. [`save_trust`](crate::store::save_trust) stores it.
    pub fn get_newest_trust(&self) -> Trust {
        self.roster.get_trust()
    }

    /// Returns what writes this credential's tickets as short links, if the manifest that the roster applies lists it
    /// as an issuer. That is unknown until the roster has answered, so call this after issuing the tickets.
    pub fn create_shortener(&self) -> Option<crate::store::TicketShortener> {
        crate::store::TicketShortener::new(&self.roster.get_applied_trust()?, &self.signer.credential)
    }

    /// Returns a future that reports each change between UDP and TCP on the way to the roster, and why a gateway cannot be
    /// reached. It ends when this client is dropped.
    pub fn watch_carrier<F: FnMut(CarrierEvent)>(&self, handle_event: F) -> impl Future<Output = ()> + use<F> {
        self.roster.watch_carrier(handle_event)
    }

    /// Returns the identifier of the channel `name`, whatever its letter case and surrounding spaces.
    pub fn get_channel(&self, name: &str) -> StreamId {
        self.lock_aliases().add_channel_name(self.trust.organization(), name)
    }

    /// Asks every relay and roster node of the newest manifest for its state and about `channel`. It changes nothing on any node.
    /// A node that does not answer has no status.
    pub async fn get_status(&self, channel: Option<StreamId>) -> Result<ClusterStatus, AdminError> {
        let trust = self.get_newest_trust();
        let (relays, roster) = tokio::join!(
            self.probe_nodes(ProbeKind::RelayStatus, trust, channel),
            self.roster.get_status(self.timeout, channel)
        );
        Ok(ClusterStatus { relays: relays?, roster: roster? })
    }

    /// Like [`get_status`](Self::get_status), for the key distributors that are not revoked. They answer as relays do,
    /// and count their sessions as viewers.
    pub async fn get_distributor_status(&self, channel: Option<StreamId>) -> Result<Vec<RelayReport>, AdminError> {
        Ok(self.probe_nodes(ProbeKind::DistributorStatus, self.get_newest_trust(), channel).await?)
    }

    /// Returns for each roster node whether it answers, and serves after the latest roster change of [`trust`](Self::trust).
    pub async fn check_roster_change(&self) -> Result<Vec<bool>, AdminError> {
        // A node that has another manifest sends it before its status.
        let reports = self.roster.get_status(self.timeout, None).await?;
        let received_generation = self.roster.get_received_manifest().await?.map(|manifest| manifest.roster_generation);
        let is_current = received_generation >= self.trust.manifest().map(|manifest| manifest.roster_generation);
        let has_committed = |status: RosterStatus| {
            status.is_serving && (is_current || status.manifest.hash() == self.trust.manifest_id().hash())
        };
        Ok(reports.iter().map(|report| report.status.is_some_and(has_committed)).collect())
    }

    /// Returns whether the nodes that have sent their manifest lack the latest roster change of [`trust`](Self::trust).
    pub async fn is_roster_change_pending(&self) -> Result<bool, AdminError> {
        let received = self.roster.get_received_manifest().await?;
        Ok(received
            .zip(self.trust.manifest())
            .is_some_and(|(received, own)| received.roster_generation < own.roster_generation))
    }

    /// Gives the manifest of [`trust`](Self::trust) to its relays and roster nodes. Returns their states afterwards.
    /// A node has confirmed it if its `manifest` and `stored_manifest` equal [`Trust::manifest_id`].
    pub async fn push_manifest(&self) -> Result<ClusterStatus, AdminError> {
        self.get_name_key()?;
        let (relays, roster) = tokio::join!(
            self.probe_nodes(ProbeKind::RelayPush, self.trust.clone(), None),
            self.roster.push_manifests(self.timeout)
        );
        Ok(ClusterStatus { relays: relays?, roster: roster? })
    }

    /// Like [`push_manifest`](Self::push_manifest), for the key distributors. They also fetch it from the other nodes.
    pub async fn push_manifest_to_distributors(&self) -> Result<Vec<RelayReport>, AdminError> {
        self.get_name_key()?;
        Ok(self.probe_nodes(ProbeKind::DistributorPush, self.trust.clone(), None).await?)
    }

    /// Returns whether a majority of the roster has stored every revocation that this client knows.
    ///
    /// If it has not, this pushes the manifest to the roster, unless that would also change the list of nodes.
    pub async fn restore_revocations(&self) -> Result<bool, AdminError> {
        // A node that has another manifest sends it before its status.
        let reports = self.roster.get_status(self.timeout, None).await?;
        let (trust, applied) = (self.get_newest_trust(), self.roster.get_received_manifest().await?);
        let Some((local, applied)) = trust.manifest().zip(applied) else { return Ok(true) };
        let has_majority = |reports: &[RosterReport]| {
            let statuses = reports.iter().filter_map(|report| report.status);
            statuses.filter(|status| !trust.manifest_id().has_news_for(status.stored_manifest)).count()
                > reports.len() / 2
        };
        if has_majority(&reports) || trust.list_revoked_keys().all(|key| applied.revoked.contains(key)) {
            return Ok(true);
        }
        if local.relays != applied.relays
            || local.roster != applied.roster
            || local.distributors != applied.distributors
        {
            return Ok(false);
        }
        Ok(has_majority(&self.roster.push_manifests(self.timeout).await?))
    }

    async fn probe_nodes(
        &self,
        kind: ProbeKind,
        trust: Trust,
        channel: Option<StreamId>,
    ) -> Result<Vec<RelayReport>, Error> {
        // This names the nodes' gateways to the driver.
        let relays = Vec::from_iter(kind.list_nodes(&trust).iter().map(Into::into));
        if relays.is_empty() {
            return Ok(Vec::new());
        }
        let bootstrap = Bootstrap { relays, names: Vec::new() };
        let config = ProbeConfig {
            kind,
            trust,
            signer: self.signer.clone(),
            stream: channel.unwrap_or(StreamId([0; 16])),
            timeout: blindrelay_roster::limit_survey_timeout(self.timeout, MAX_PROBE_TIMEOUT),
        };
        let probe = Driver::spawn_client(&NetworkOptions::default(), None, bootstrap, |now, entropy| {
            RelayProbe::new(config, now, entropy)
        })?;
        probe.next_event().await;
        let reports = probe.call(|probe, _| probe.list_reports()).await?;
        probe.close().await;
        Ok(reports)
    }

    /// Fails for a monitor.
    fn get_name_key(&self) -> Result<&[u8; 32], AdminError> {
        self.name_key.as_deref().ok_or(AdminError::Untrusted(TrustError::Unauthorized))
    }

    fn lock_aliases(&self) -> MutexGuard<'_, Aliases> {
        self.aliases.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
