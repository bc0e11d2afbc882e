//! Runs an [`AdminNode`] on a thread, and resolves the aliases of channels and subscribers in its requests.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, SystemTime};

use blindrelay_net::get_now;
use blindrelay_proto::{Instant, Manifest, Node, Now, Outbox, Serial, Signer, StreamId, SubscriberId, Trust, UnixTime};
use blindrelay_roster::register::{GAP_SUBSCRIBER, METADATA_CHANNEL, get_clock_serial, get_completeness_marker};
use blindrelay_roster::{AdminEvent, AdminNode, Issuance, NodeReport, Register, RequestId, SubscriberState};
use tokio::sync::oneshot;

use super::{AdminError, MemberField};
use crate::sdk::driver::{Driven, Driver, QueuedEvent};
use crate::{CarrierEvent, Error, NetworkOptions};

/// The longest that an issue, or a removal from a fast clock, waits for the Unix time to reach a serial. A larger lead comes from a wrong clock.
const MAX_SERIAL_LEAD: Duration = Duration::from_secs(30);
/// The same for a removal whose serial is ahead because it repeats one of the same second.
const MAX_REMOVAL_LEAD: Duration = Duration::from_secs(2);
/// How far a removal's serial may be ahead of the roster's time, which bounds the delay of a readmission.
const MAX_CLOCK_LEAD_S: u64 = 24 * 3600;

/// The ID of a name, and the other IDs that an earlier release may have stored for it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Aliased<T> {
    /// The ID under which tickets are issued.
    pub canonical: T,
    /// IDs that an issue checks and a removal writes as well.
    pub aliases: Vec<T>,
}

impl<T> From<T> for Aliased<T> {
    fn from(canonical: T) -> Self {
        Self { canonical, aliases: Vec::new() }
    }
}

impl<T: Copy> Aliased<T> {
    fn iterate_ids(&self) -> impl Iterator<Item = T> {
        std::iter::once(self.canonical).chain(self.aliases.iter().copied())
    }
}

/// The subscribers of a channel who may hold a valid ticket.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Holders {
    /// The IDs in ascending order, each [`SubscriberState::Active`] or [`SubscriberState::Unknown`].
    pub subscribers: Vec<(SubscriberId, SubscriberState)>,
    /// False if others may hold tickets that were issued before a migration or a loss of the roster's data.
    pub is_complete: bool,
}

/// Returns the state of a subscriber whose IDs have `states`, with the canonical ID first.
///
/// Every issue and removal by name writes the canonical ID, so the aliases decide only until the first of those.
pub fn combine_states(states: &[SubscriberState]) -> SubscriberState {
    use SubscriberState::{Absent, Active, Removed, Removing, Unknown};
    match states.first() {
        Some(&state @ (Active | Removed)) => state,
        _ if states.contains(&Removing) => Unknown,
        _ => [Unknown, Removed, Active].into_iter().find(|state| states.contains(state)).unwrap_or(Absent),
    }
}

fn list_all_ids(subscribers: &[Aliased<SubscriberId>]) -> Vec<SubscriberId> {
    subscribers.iter().flat_map(Aliased::iterate_ids).collect()
}

/// Waits for `duration` without a timer of the caller's executor, which may have none.
pub(super) async fn sleep_on_thread(duration: Duration) -> Result<(), Error> {
    let (sender, receiver) = oneshot::channel();
    std::thread::Builder::new().name("blindrelay-wait".into()).spawn(move || {
        std::thread::sleep(duration);
        _ = sender.send(());
    })?;
    receiver.await.map_err(|_| Error::Closed)
}

/// Results are in the order of a request's subscribers. `timeout` is how long a request may make no progress.
pub(super) struct RosterClient(Driver<Dispatcher>, AppliedTrust);

/// The manifests that a majority of the roster was last seen to apply.
type AppliedTrust = Arc<Mutex<Option<Trust>>>;

impl RosterClient {
    pub fn start(trust: Trust, signer: Signer) -> Result<Self, Error> {
        let applied_trust = AppliedTrust::default();
        let create_dispatcher = |now, entropy| Dispatcher {
            applied_trust: applied_trust.clone(),
            node: AdminNode::new(trust, signer, now, entropy),
            waiters: BTreeMap::new(),
            is_stopped: false,
        };
        Driver::spawn(&NetworkOptions::default(), create_dispatcher).map(|driver| Self(driver, applied_trust))
    }

    pub fn watch_carrier<F: FnMut(CarrierEvent)>(&self, handle_event: F) -> impl Future<Output = ()> + use<F> {
        self.0.forward_events(handle_event)
    }

    /// Runs `start_request` on the node's thread, and returns the event that ends that request unless it is a failure.
    async fn submit_request(
        &self,
        timeout: Duration,
        start_request: impl FnOnce(&mut AdminNode, Now) -> RequestId + Send + 'static,
    ) -> Result<AdminEvent, AdminError> {
        let (sender, receiver) = oneshot::channel();
        let register_request = move |dispatcher: &mut Dispatcher, now| {
            dispatcher.node.set_timeout(timeout);
            dispatcher.waiters.insert(start_request(&mut dispatcher.node, now), sender);
        };
        self.0.call(register_request).await?;
        match receiver.await.map_err(|_| Error::Closed)? {
            AdminEvent::Failed { error, .. } => Err(error.into()),
            event => Ok(event),
        }
    }

    /// Returns this host's time since the Unix epoch, corrected by the nodes' answers to earlier reads.
    pub async fn get_corrected_time(&self) -> Result<Duration, Error> {
        let get_times = |dispatcher: &mut Dispatcher, now: Now| (now.wall, dispatcher.node.get_corrected_time(now));
        let (own_time, corrected_time) = self.0.call(get_times).await?;
        let precise_time = SystemTime::UNIX_EPOCH.elapsed().ok().filter(|_| corrected_time == own_time);
        Ok(precise_time.unwrap_or(Duration::from_secs(corrected_time.0)))
    }

    /// Waits until the Unix time has reached `serial`, unless that takes longer than `max_lead`.
    async fn wait_for_serial(&self, serial: Serial, max_lead: Duration) -> Result<(), Error> {
        match Duration::from_secs(serial.0.into()).checked_sub(self.get_corrected_time().await?) {
            Some(lead) if lead <= max_lead => sleep_on_thread(lead).await,
            _ => Ok(()),
        }
    }

    /// Records an issue for each of `subscribers` who needs no readmission, and returns the serials for their tickets.
    pub async fn issue_serials(
        &self,
        timeout: Duration,
        channel: &Aliased<StreamId>,
        subscribers: &[Aliased<SubscriberId>],
    ) -> Result<Vec<Issuance>, AdminError> {
        self.request_serials(timeout, channel, subscribers, false).await
    }

    /// Undoes the removals of `subscribers`, and returns a serial for each. Their removed tickets stay void.
    pub async fn readmit_subscribers(
        &self,
        timeout: Duration,
        channel: &Aliased<StreamId>,
        subscribers: &[Aliased<SubscriberId>],
    ) -> Result<Vec<Issuance>, AdminError> {
        self.request_serials(timeout, channel, subscribers, true).await
    }

    async fn request_serials(
        &self,
        timeout: Duration,
        channel: &Aliased<StreamId>,
        subscribers: &[Aliased<SubscriberId>],
        is_readmission: bool,
    ) -> Result<Vec<Issuance>, AdminError> {
        // A removal after this read also writes the canonical ID, which the issue itself checks.
        let has_aliases = |subscriber: &&Aliased<_>| !channel.aliases.is_empty() || !subscriber.aliases.is_empty();
        let aliased: Vec<_> = subscribers.iter().filter(has_aliases).cloned().collect();
        let mut aliased_states = self.read_states(timeout, channel, &aliased).await?.into_iter();
        let mut issuances = Vec::new();
        for subscriber in subscribers {
            let state = if has_aliases(&subscriber) { aliased_states.next() } else { None };
            issuances.push(Issuance { previous_state: state.unwrap_or_default(), serial: None });
        }

        let is_allowed = |issuance: &Issuance| is_readmission || !issuance.previous_state.requires_readmission();
        let allowed = subscribers.iter().zip(&issuances).filter(|(_, issuance)| is_allowed(issuance));
        let ids = allowed.map(|(subscriber, _)| subscriber.canonical).collect();
        let start_request = if is_readmission { AdminNode::start_readmission } else { AdminNode::start_issue };
        let channel = channel.canonical;
        let event = self.submit_request(timeout, move |node, now| start_request(node, now, channel, ids)).await?;
        let AdminEvent::Issued { issuances: results, .. } = event else { unreachable!("an issue ends with serials") };
        for (issuance, result) in issuances.iter_mut().filter(|issuance| is_allowed(issuance)).zip(results) {
            issuance.previous_state = combine_states(&[result.previous_state, issuance.previous_state]);
            issuance.serial = result.serial;
        }
        Ok(issuances)
    }

    /// Fails if a readmission of `ids` would get a serial that is too far in the future to wait for. A removal after a
    /// data loss would miss that ticket.
    pub async fn check_readmission_time(
        &self,
        timeout: Duration,
        channel: StreamId,
        ids: Vec<SubscriberId>,
    ) -> Result<(), AdminError> {
        let registers = self.read_registers(timeout, channel, ids).await?;
        let removed = registers.into_iter().filter(|register| register.state.requires_readmission());
        let Some(serial) = removed.map(Register::get_next_serial).max() else { return Ok(()) };
        self.check_ticket_serial(serial, self.read_gap_serial(timeout).await?).await
    }

    /// Fails if `serial` is too far in the future to wait for. Every removal covers `gap_serial`, whatever the time.
    pub async fn check_ticket_serial(&self, serial: Serial, gap_serial: Serial) -> Result<(), AdminError> {
        let time_s = self.get_corrected_time().await?.as_secs();
        if u64::from(serial.0) > time_s.max(gap_serial.0.into()) + MAX_SERIAL_LEAD.as_secs() {
            return Err(AdminError::RemovedInFuture { lead: Duration::from_secs(u64::from(serial.0) - time_s) });
        }
        Ok(())
    }

    /// Returns the lowest serial that a new ticket may have, for `subscribers` with their next serials.
    ///
    /// That is the gap serial: a running publisher or another administrator may know a lower serial as revoked.
    /// The `readmitted_ids` are not recorded as gap issues, nor are their renewals, since their readmission follows every lost removal.
    pub async fn reserve_min_serial(
        &self,
        timeout: Duration,
        channel: StreamId,
        subscribers: &[(SubscriberId, Serial)],
        readmitted_ids: &BTreeSet<SubscriberId>,
    ) -> Result<Serial, AdminError> {
        let Some(max_serial) = subscribers.iter().map(|(_, serial)| *serial).max() else { return Ok(Serial(0)) };
        let gap_serial = self.read_gap_serial(timeout).await?;
        let (readmitted, raised): (Vec<_>, Vec<_>) = subscribers
            .iter()
            .filter(|(_, serial)| *serial < gap_serial)
            .partition(|(id, _)| readmitted_ids.contains(id));
        let readmitted = readmitted.into_iter().map(|(id, _)| id).collect();
        let once_removed = raised.iter().filter(|(_, serial)| *serial > Serial(1)).map(|(id, _)| *id).collect();
        let renewed_ids = self.update_gap_readmissions(timeout, channel, gap_serial, readmitted, once_removed).await?;
        let raised = raised.iter().filter(|(id, _)| !renewed_ids.contains(id));
        self.record_gap_issues(timeout, channel, raised.map(|(id, _)| (*id, gap_serial)).collect()).await?;
        self.wait_for_ticket_serial(max_serial.max(gap_serial)).await?;
        Ok(gap_serial)
    }

    /// Voids every ticket of `subscribers`, under each of their IDs, their recorded aliases and each ID of `channel`.
    /// Returns the registers that it wrote in the canonical channel.
    pub async fn remove_subscribers(
        &self,
        timeout: Duration,
        channel: &Aliased<StreamId>,
        subscribers: &[Aliased<SubscriberId>],
    ) -> Result<BTreeMap<SubscriberId, Register>, AdminError> {
        self.remove_subscribers_above(timeout, channel, subscribers, Vec::new()).await
    }

    /// Like [`remove_subscribers`](Self::remove_subscribers), and exceeds `known_registers`, which the roster may have lost.
    pub async fn remove_subscribers_above(
        &self,
        timeout: Duration,
        channel: &Aliased<StreamId>,
        subscribers: &[Aliased<SubscriberId>],
        known_registers: Vec<(SubscriberId, Register)>,
    ) -> Result<BTreeMap<SubscriberId, Register>, AdminError> {
        if subscribers.is_empty() {
            return Ok(BTreeMap::new());
        }
        let recorded = self.read_aliases(timeout, channel.canonical).await?;
        let mut ids = BTreeSet::from_iter(list_all_ids(subscribers));
        ids.extend(subscribers.iter().flat_map(|subscriber| recorded.get_aliases(&subscriber.canonical)));
        let ids = Vec::from_iter(ids);
        // The read of the aliases has supplied the nodes' times. A roster that was rolled back may have an old time too.
        let (time_s, local_time_s) = (self.get_corrected_time().await?.as_secs(), get_now().wall.0);
        let clock_serial = get_clock_serial(UnixTime(local_time_s.clamp(time_s, time_s + MAX_CLOCK_LEAD_S)));
        let (groups, removed_activations) = tokio::try_join!(
            self.record_removals(timeout, channel.canonical, ids.clone(), clock_serial),
            self.record_removed_activations(timeout, channel.canonical, &ids, clock_serial)
        )?;
        // The state makes an interruption after this step visible.
        let announce_removal = |(id, register)| (id, Register { state: SubscriberState::Removing, ..register });
        let announcements = known_registers.into_iter().map(announce_removal).collect();
        self.merge_registers(timeout, channel.canonical, announcements).await?;
        let mut registers = BTreeMap::new();
        for (bound, ids) in groups {
            let results = self.remove_ids(timeout, channel.canonical, ids.clone(), bound).await?;
            registers.extend(ids.into_iter().zip(results));
        }
        for alias in &channel.aliases {
            self.remove_ids(timeout, *alias, ids.clone(), Serial(0)).await?;
        }
        if local_time_s > time_s + MAX_CLOCK_LEAD_S {
            return Err(AdminError::ClockMismatch);
        }
        let max_serial = registers.values().map(|register| register.revoked_serial).max().unwrap_or_default();
        // An event that follows the confirmation must be later than the removal, which a fast clock has dated ahead.
        self.wait_for_serial(clock_serial, MAX_SERIAL_LEAD).await?;
        self.wait_for_removal_serial(max_serial).await?;
        registers.extend(removed_activations);
        Ok(registers)
    }

    /// Delays the confirmation of a removal up to `serial`, since the gap serial of a later accepted loss must exceed it.
    pub async fn wait_for_removal_serial(&self, serial: Serial) -> Result<(), Error> {
        self.wait_for_serial(serial, MAX_REMOVAL_LEAD).await
    }

    /// Delays a ticket with `serial`: removals and accepted losses take their serials from the Unix time, and must reach it.
    pub async fn wait_for_ticket_serial(&self, serial: Serial) -> Result<(), Error> {
        self.wait_for_serial(serial, MAX_SERIAL_LEAD).await
    }

    pub async fn remove_ids(
        &self,
        timeout: Duration,
        channel: StreamId,
        ids: Vec<SubscriberId>,
        min_serial: Serial,
    ) -> Result<Vec<Register>, AdminError> {
        let event = self
            .submit_request(timeout, move |node, now| node.start_removal_up_to(now, channel, ids, min_serial))
            .await?;
        let AdminEvent::Removed { registers, .. } = event else { unreachable!("a removal ends with registers") };
        Ok(registers)
    }

    /// Raises the registers of `channel` to at least `entries`.
    pub async fn merge_registers(
        &self,
        timeout: Duration,
        channel: StreamId,
        entries: Vec<(SubscriberId, Register)>,
    ) -> Result<(), AdminError> {
        self.submit_request(timeout, move |node, now| node.start_merge(now, channel, entries)).await.map(drop)
    }

    /// Like [`merge_registers`](Self::merge_registers), but sends all `entries` without reading them first.
    pub async fn write_registers(
        &self,
        timeout: Duration,
        channel: StreamId,
        entries: Vec<(SubscriberId, Register)>,
    ) -> Result<(), AdminError> {
        self.submit_request(timeout, move |node, now| node.start_write(now, channel, entries)).await.map(drop)
    }

    pub async fn read_gap_serial(&self, timeout: Duration) -> Result<Serial, AdminError> {
        Ok(self.read_registers(timeout, METADATA_CHANNEL, vec![GAP_SUBSCRIBER]).await?[0].revoked_serial)
    }

    /// Returns every recorded holder of `channel`, and perhaps some whose removal a node has missed.
    pub async fn list_candidates(&self, timeout: Duration, channel: StreamId) -> Result<Vec<SubscriberId>, AdminError> {
        self.run_listing(timeout, move |node, now| node.start_listing(now, channel)).await
    }

    /// Returns every recorded subscriber of `channel`, whether removed or not.
    pub async fn list_recorded_ids(
        &self,
        timeout: Duration,
        channel: StreamId,
    ) -> Result<Vec<SubscriberId>, AdminError> {
        self.run_listing(timeout, move |node, now| node.start_full_listing(now, channel)).await
    }

    async fn run_listing(
        &self,
        timeout: Duration,
        start_request: impl FnOnce(&mut AdminNode, Now) -> RequestId + Send + 'static,
    ) -> Result<Vec<SubscriberId>, AdminError> {
        let event = self.submit_request(timeout, start_request).await?;
        let AdminEvent::Listed { subscribers, .. } = event else { unreachable!("a listing ends with subscribers") };
        Ok(subscribers.into_iter().filter(|id| !id.is_suspension_key()).collect())
    }

    pub async fn read_registers(
        &self,
        timeout: Duration,
        channel: StreamId,
        ids: Vec<SubscriberId>,
    ) -> Result<Vec<Register>, AdminError> {
        let event = self.submit_request(timeout, move |node, now| node.start_read(now, channel, ids)).await?;
        let AdminEvent::Read { registers, .. } = event else { unreachable!("a read ends with registers") };
        Ok(registers)
    }

    /// Returns the register of `field` for each of the members `ids` of `channel`.
    pub async fn read_field(
        &self,
        timeout: Duration,
        channel: StreamId,
        field: MemberField,
        ids: Vec<SubscriberId>,
    ) -> Result<Vec<Register>, AdminError> {
        let table = field.get_table(channel);
        let start_read = move |node: &mut AdminNode, now| match field.get_hashed_number() {
            Some(number) => node.start_field_read(now, table, number, ids),
            None => node.start_read(now, table, ids.into_iter().map(|id| field.get_key(id)).collect()),
        };
        let event = self.submit_request(timeout, start_read).await?;
        let AdminEvent::Read { registers, .. } = event else { unreachable!("a read ends with registers") };
        Ok(registers)
    }

    /// See [`AdminNode::start_peek`].
    pub async fn peek_registers(
        &self,
        timeout: Duration,
        channel: StreamId,
        ids: Vec<SubscriberId>,
    ) -> Result<Vec<Register>, AdminError> {
        let event = self.submit_request(timeout, move |node, now| node.start_peek(now, channel, ids)).await?;
        let AdminEvent::Read { registers, .. } = event else { unreachable!("a read ends with registers") };
        Ok(registers)
    }

    /// Returns `combine` of the registers of all IDs of each subscriber, of which the canonical one is the first.
    async fn read_combined<T>(
        &self,
        timeout: Duration,
        channel: &Aliased<StreamId>,
        subscribers: &[Aliased<SubscriberId>],
        combine: impl Fn(Vec<Register>) -> T,
    ) -> Result<Vec<T>, AdminError> {
        let mut channel_registers = Vec::new();
        for channel in channel.iterate_ids() {
            channel_registers.push(self.read_registers(timeout, channel, list_all_ids(subscribers)).await?.into_iter());
        }
        let mut results = Vec::new();
        for subscriber in subscribers {
            let id_count = 1 + subscriber.aliases.len();
            let registers = channel_registers.iter_mut().flat_map(|registers| registers.take(id_count));
            results.push(combine(registers.collect()));
        }
        Ok(results)
    }

    pub async fn read_states(
        &self,
        timeout: Duration,
        channel: &Aliased<StreamId>,
        subscribers: &[Aliased<SubscriberId>],
    ) -> Result<Vec<SubscriberState>, AdminError> {
        let get_state = |registers: Vec<Register>| {
            combine_states(&registers.iter().map(|register| register.state).collect::<Vec<_>>())
        };
        self.read_combined(timeout, channel, subscribers, get_state).await
    }

    /// Returns whether each of `subscribers` has a revoked serial that reaches the gap serial, as every removal's does.
    pub async fn check_removals(
        &self,
        timeout: Duration,
        channel: &Aliased<StreamId>,
        subscribers: &[Aliased<SubscriberId>],
    ) -> Result<Vec<bool>, AdminError> {
        if subscribers.is_empty() {
            return Ok(Vec::new());
        }
        let min_serial = self.read_gap_serial(timeout).await?.max(Serial(1));
        let has_removal =
            |registers: Vec<Register>| registers.iter().any(|register| register.revoked_serial >= min_serial);
        self.read_combined(timeout, channel, subscribers, has_removal).await
    }

    pub async fn list_holders(&self, timeout: Duration, channel: &Aliased<StreamId>) -> Result<Holders, AdminError> {
        // The marker is read first, so that the listing includes every issue that was recorded before it was written.
        let markers = vec![GAP_SUBSCRIBER, get_completeness_marker(channel.canonical)];
        let markers = self.read_registers(timeout, METADATA_CHANNEL, markers).await?;
        let mut candidates = BTreeSet::new();
        for channel in channel.iterate_ids() {
            candidates.extend(self.list_candidates(timeout, channel).await?);
        }
        let ids: Vec<_> = candidates.iter().copied().map(Aliased::from).collect();
        let states = self.read_states(timeout, channel, &ids).await?;
        let mut subscribers: Vec<_> =
            candidates.into_iter().zip(states).filter(|(_, state)| state.may_hold_ticket()).collect();
        // A canonical ID stands for its recorded aliases, which its removal covers.
        let recorded = self.read_aliases(timeout, channel.canonical).await?;
        let aliases: BTreeSet<_> = subscribers.iter().flat_map(|(id, _)| recorded.get_aliases(id)).collect();
        subscribers.retain(|(id, _)| !aliases.contains(id));
        Ok(Holders { subscribers, is_complete: markers[1].revoked_serial >= markers[0].revoked_serial })
    }

    /// Records the operator's statement that the roster knows every ticket holder of `channel`.
    pub async fn mark_complete(&self, timeout: Duration, channel: &Aliased<StreamId>) -> Result<(), AdminError> {
        let marker = get_completeness_marker(channel.canonical);
        self.remove_ids(timeout, METADATA_CHANNEL, vec![marker], Serial(0)).await.map(drop)
    }

    /// Asks every node for its state, and about the publisher of `channel`.
    pub async fn get_status(
        &self,
        timeout: Duration,
        channel: Option<StreamId>,
    ) -> Result<Vec<NodeReport>, AdminError> {
        self.survey_nodes(timeout, move |node, now| node.start_status(now, channel)).await
    }

    /// Sends the manifests to every node, and returns the nodes' states once they have stored them or a timeout ends.
    pub async fn push_manifests(&self, timeout: Duration) -> Result<Vec<NodeReport>, AdminError> {
        self.survey_nodes(timeout, AdminNode::start_push).await
    }

    async fn survey_nodes(
        &self,
        timeout: Duration,
        start_request: impl FnOnce(&mut AdminNode, Now) -> RequestId + Send + 'static,
    ) -> Result<Vec<NodeReport>, AdminError> {
        let event = self.submit_request(timeout, start_request).await?;
        let AdminEvent::Status { nodes, .. } = event else { unreachable!("a survey ends with its reports") };
        Ok(nodes)
    }

    pub fn get_trust(&self) -> Trust {
        self.0.get_trust()
    }

    pub fn get_applied_trust(&self) -> Option<Trust> {
        self.1.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }

    pub async fn get_received_manifest(&self) -> Result<Option<Manifest>, Error> {
        self.0.call(|dispatcher, _| dispatcher.node.get_received_manifest().cloned()).await
    }
}

struct Dispatcher {
    node: AdminNode,
    applied_trust: AppliedTrust,
    waiters: BTreeMap<RequestId, oneshot::Sender<AdminEvent>>,
    is_stopped: bool,
}

/// Each of the node's events goes to its waiter, so only these are queued.
impl QueuedEvent for CarrierEvent {}

impl Node for Dispatcher {
    fn handle_datagram(&mut self, now: Now, source: SocketAddr, datagram: &mut [u8]) {
        self.node.handle_datagram(now, source, datagram);
    }

    fn advance(&mut self, now: Now, outbox: &mut Outbox) {
        self.node.advance(now, outbox);
        if let Some(trust) = self.node.find_applied_trust() {
            let mut applied_trust = self.applied_trust.lock().unwrap_or_else(PoisonError::into_inner);
            if applied_trust.as_ref().is_none_or(|previous| previous.manifest_id() != trust.manifest_id()) {
                *applied_trust = Some(trust.clone());
            }
        }
        while let Some(event) = self.node.poll_event() {
            if let Some(waiter) = self.waiters.remove(&event.request()) {
                // A caller that was cancelled no longer receives.
                let _ = waiter.send(event);
            }
        }
    }

    fn poll_timeout(&self) -> Option<Instant> {
        self.node.poll_timeout()
    }
}

impl Driven for Dispatcher {
    type Event = CarrierEvent;
    const CARRIER_EVENT: Option<fn(CarrierEvent) -> CarrierEvent> = Some(std::convert::identity);

    fn take_event(&mut self) -> Option<CarrierEvent> {
        None
    }

    fn get_trust(&self) -> Option<&Trust> {
        Some(self.node.trust())
    }

    fn adopt_trust(&mut self, now: Now, trust: &Trust) {
        self.node.merge_trust(now, trust);
    }

    fn start_shutdown(&mut self, _now: Now) {
        self.is_stopped = true;
    }

    fn has_ended(&self) -> bool {
        self.is_stopped
    }
}
