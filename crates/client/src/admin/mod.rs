//! Administration: issuing tickets, removing subscribers, monitoring nodes and distributing manifests.

mod relay_probe;
mod roster;
mod tickets;

use std::time::Duration;

use blindrelay_net::get_now;
use blindrelay_proto::{Role, Signer, StreamId, SubscriberId, Trust, TrustError, UnixTime};
use blindrelay_roster::DEFAULT_REQUEST_TIMEOUT;
pub use blindrelay_roster::{
    NodeReport as RosterReport, NodeState as RosterState, NodeStatus as RosterStatus,
    PublisherStatus as RosterPublisherStatus, Refusal as RosterRefusal, RequestError,
};
pub use blindrelay_session::message::{Refusal as RelayRefusal, RelayStatus};
use zeroize::Zeroizing;

pub use self::relay_probe::RelayReport;
use self::relay_probe::{ProbeConfig, RelayProbe};
use self::roster::RosterClient;
pub use self::tickets::Subscriber;
use crate::sdk::driver::Driver;
use crate::store::{CredentialFile, TicketFile};
use crate::{Error, NetworkOptions};

/// The longest that a status request or a manifest push waits for a relay.
const MAX_PROBE_DURATION: Duration = Duration::from_secs(5);

/// Why an operation of an [`Admin`] failed.
#[derive(Debug, thiserror::Error)]
pub enum AdminError {
    /// The credential is not an administrator's valid credential.
    #[error("the administrator's credential is not accepted: {0}")]
    Untrusted(TrustError),
    /// The roster did not confirm the operation. A removal may have taken effect for some subscribers.
    #[error(transparent)]
    Unconfirmed(RequestError),
    /// The client could not start, or has ended.
    #[error(transparent)]
    Client(#[from] Error),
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
    /// The relays.
    pub relays: Vec<RelayReport>,
    /// The roster nodes.
    pub roster: Vec<RosterReport>,
}

/// An administrator's client. Its methods need a Tokio runtime with timers.
///
/// The roster holds pseudonyms only, so it cannot detect a mistyped name. An application keeps its own list of
/// subscribers, such as a [`SubscriberList`](crate::store::SubscriberList), and checks names against it.
///
/// ```no_run
/// use blindrelay_client::admin::{Admin, Subscriber};
/// use blindrelay_client::store::{CredentialFile, ManifestFile, Record};
/// use std::time::Duration;
///
/// # async fn run() -> Result<(), Box<dyn std::error::Error>> {
/// let now = blindrelay_client::get_now().wall;
/// let admin = Admin::start(CredentialFile::load("administrator.key")?, ManifestFile::load("manifest")?.to_trust(now)?)?;
/// let channel = admin.get_channel("briefing");
/// let subscriber = Subscriber { name: "ada@example.org".into(), public_key: None };
/// let tickets = admin.issue_tickets(channel, &[subscriber], now + Duration::from_secs(86_400)).await?;
/// println!("{}", *tickets[0].to_text());
/// admin.remove_subscribers(channel, &["ada@example.org"]).await?;
/// # Ok(())
/// # }
/// ```
pub struct Admin {
    signer: Signer,
    name_key: Zeroizing<[u8; 32]>,
    trust: Trust,
    timeout: Duration,
    roster: RosterClient,
}

impl Admin {
    /// Checks `credential` against `trust`, and starts to connect to the roster in its manifest.
    pub fn start(credential: CredentialFile, trust: Trust) -> Result<Self, AdminError> {
        let CredentialFile { signer, name_key, .. } = credential;
        let role = trust.verify_credential(&signer.credential, get_now().wall).map_err(AdminError::Untrusted)?.role;
        let name_key = name_key.filter(|_| role == Role::Administrator);
        let name_key = name_key.ok_or(AdminError::Untrusted(TrustError::Unauthorized))?;
        let roster = RosterClient::start(trust.clone(), signer.clone())?;
        Ok(Self { signer, name_key, trust, timeout: DEFAULT_REQUEST_TIMEOUT, roster })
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

    /// Returns the identifier of the channel `name`.
    pub fn get_channel(&self, name: &str) -> StreamId {
        StreamId::for_channel(self.trust.organization(), name)
    }

    /// Returns a ticket for each of `subscribers`, in order. It signs on all cores.
    ///
    /// This also readmits a removed subscriber: the new ticket is valid, and the earlier ones stay void.
    pub async fn issue_tickets(
        &self,
        channel: StreamId,
        subscribers: &[Subscriber],
        expiry: UnixTime,
    ) -> Result<Vec<TicketFile>, AdminError> {
        let ids = self.list_ids(subscribers.iter().map(|subscriber| subscriber.name.as_str()));
        let request_ids: Vec<_> = ids.iter().copied().map(Into::into).collect();
        let issuances = self.roster.readmit_subscribers(self.timeout, &channel.into(), &request_ids).await?;
        let serials = issuances.into_iter().filter_map(|issuance| issuance.serial);
        let batch = tickets::Batch {
            signer: self.signer.clone(),
            // The roster may have supplied a newer manifest, with the relays that exist now.
            trust: self.roster.get_trust().await?,
            channel,
            expiry,
            entries: std::iter::zip(ids, serials).zip(subscribers.iter().map(|entry| entry.public_key)).collect(),
        };
        Ok(batch.sign_tickets().await?)
    }

    /// Voids every ticket of the subscribers `names`, and returns once a majority of the roster has stored that.
    /// They cannot decrypt a frame that is sent more than 3 s later. Letter case and surrounding spaces are ignored.
    pub async fn remove_subscribers(&self, channel: StreamId, names: &[impl AsRef<str>]) -> Result<(), AdminError> {
        let ids = self.list_ids(names.iter().map(AsRef::as_ref));
        let ids: Vec<_> = ids.into_iter().map(Into::into).collect();
        self.roster.remove_subscribers(self.timeout, &channel.into(), &ids).await
    }

    /// Asks every node for its state, and every relay about `channel`. A node that does not answer has no status.
    pub async fn get_status(&self, channel: Option<StreamId>) -> Result<ClusterStatus, AdminError> {
        self.survey_nodes(channel, false).await
    }

    /// Gives the manifest of [`trust`](Self::trust) to every node that it lists. Returns their states afterwards.
    pub async fn push_manifest(&self) -> Result<ClusterStatus, AdminError> {
        self.survey_nodes(None, true).await
    }

    fn list_ids<'a>(&self, names: impl Iterator<Item = &'a str>) -> Vec<SubscriberId> {
        names.map(|name| SubscriberId::for_name(&self.name_key, name)).collect()
    }

    async fn survey_nodes(&self, channel: Option<StreamId>, is_pushing: bool) -> Result<ClusterStatus, AdminError> {
        let config = ProbeConfig {
            trust: if is_pushing { self.trust.clone() } else { self.roster.get_trust().await? },
            signer: self.signer.clone(),
            stream: channel.unwrap_or(StreamId([0; 16])),
            is_pushing,
            timeout: self.timeout.min(MAX_PROBE_DURATION),
        };
        let probe = Driver::spawn(&NetworkOptions::default(), |now, entropy| RelayProbe::new(config, now, entropy))?;
        let survey_roster = async {
            if is_pushing {
                self.roster.push_manifests(self.timeout).await
            } else {
                self.roster.get_status(self.timeout, channel).await
            }
        };
        let (nodes, _) = tokio::join!(survey_roster, probe.next_event());
        let nodes = nodes?;
        let relays = probe.call(|probe, _| probe.list_reports()).await?;
        probe.close().await;
        Ok(ClusterStatus { relays, roster: nodes })
    }
}
