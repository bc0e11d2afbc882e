//! One-to-one calls.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::time::Instant;

use blindrelay_e2ee::{AnswerMode, CallId, OutgoingFrame, SealError, TransferId, TransferProgress};
use blindrelay_net::Interface;
use blindrelay_proto::{Bootstrap, Counters, Entropy, Invite, InviteId, Now, Signer, Track, Trust};
use tokio::sync::watch;

use super::confinement::Confinement;
use super::driver::Driver;
use super::event_queue::implement_media_event;
use super::receipts::{FrameReceipt, ReadProgress};
use super::{Error, NetworkOptions};
use crate::node::{CallEvent, CallNode, CallState, PolledCalls, RelayBudget};
use crate::store::InviteEntry;

/// The progress of this many calls with reliable frames is remembered.
const MAX_PROGRESS_COUNT: usize = 4096;

/// The progress of the newest calls that had reliable frames, newest first.
type ProgressHistory = VecDeque<(Option<CallId>, TransferProgress)>;

/// The settings of a [`Call`]. Start from the default and set fields.
#[derive(Clone, Debug, Default)]
#[non_exhaustive]
pub struct CallOptions {
    /// How the party reaches the network.
    pub network: NetworkOptions,
    /// The name of a network interface, such as a VPN's, to which all traffic is confined. The party ends with
    /// [`CallEnd::InterfaceLost`](crate::CallEnd::InterfaceLost) when it is down or gone. It needs Linux.
    pub interface: Option<String>,
    /// How many relays may learn the party's address, six by default.
    pub relay_budget: RelayBudget,
    /// Whether a reporter's calls ring until [`CallHandle::accept`]. By default they connect at once.
    pub answer_mode: AnswerMode,
    /// The zone of the relay at which a reporter takes calls. Its invites must name the same one, through
    /// [`create_invite_in_zone`](crate::store::create_invite_in_zone). A source ignores it.
    pub zone: Option<String>,
    /// The longest audio payload that the encoder produces, 160 bytes by default. Every audio frame is padded to it.
    /// A longer frame doubles it for the rest of the call, which relays can see.
    pub max_audio_length: Option<usize>,
    /// Whether audio and video without a capture time are [reliable](Call::send_reliable_frame) too, as data always is.
    /// It suits a recording. Live input would be delivered late after an interruption, however old it is by then.
    pub waits_for_recovery: bool,
}

impl From<&NetworkOptions> for CallOptions {
    fn from(network: &NetworkOptions) -> Self {
        Self { network: network.clone(), ..Self::default() }
    }
}

/// A source, or a reporter's line. Dropping it hangs up in the background; [`close`](Self::close) also waits.
///
/// The methods act on the call that the application last learned of from [`next_event`](Self::next_event),
/// and never on a later one. [`get_handle`](Self::get_handle) names a call explicitly.
///
/// ```no_run
#[doc = include_str!("../../examples/call.rs")]
/// ```
pub struct Call {
    driver: Arc<Driver<CallNode>>,
    polled_calls: Mutex<PolledCalls>,
    read_progress: ReadProgress,
    /// Its drop tells the handles that no further event will be read.
    _presence: watch::Sender<()>,
    shared: Arc<SharedState>,
}

/// What a [`Call`] shares with its handles.
struct SharedState {
    is_caller: bool,
    waits_for_recovery: bool,
    dropped_picture_count: AtomicU64,
    progress: watch::Receiver<ProgressHistory>,
    presence: watch::Receiver<()>,
}

impl Call {
    /// Starts to dial the reporter who made `invite`, and returns at once.
    pub fn dial(invite: Invite, options: &NetworkOptions) -> Result<Self, Error> {
        Self::dial_with_options(invite, &options.into())
    }

    /// Like [`dial`](Self::dial), with all settings.
    pub fn dial_with_options(invite: Invite, options: &CallOptions) -> Result<Self, Error> {
        Self::spawn(options, invite.bootstrap.clone(), |now, entropy| CallNode::new_caller(invite, now, entropy))
    }

    /// Starts to listen as the reporter `signer` for the holders of `invites`, one call at a time.
    pub fn listen(
        signer: Signer,
        trust: Trust,
        invites: impl IntoIterator<Item = InviteEntry>,
        options: &NetworkOptions,
    ) -> Result<Self, Error> {
        Self::listen_with_options(signer, trust, invites, &options.into())
    }

    /// Like [`listen`](Self::listen), with all settings.
    pub fn listen_with_options(
        signer: Signer,
        trust: Trust,
        invites: impl IntoIterator<Item = InviteEntry>,
        options: &CallOptions,
    ) -> Result<Self, Error> {
        Self::spawn(options, Bootstrap::default(), |now, entropy| {
            let mut node = CallNode::new_listener_with_mode(signer, trust, options.answer_mode, now, entropy);
            node.set_zone(options.zone.clone());
            apply_invites(&mut node, invites);
            node
        })
    }

    fn spawn(
        options: &CallOptions,
        bootstrap: Bootstrap,
        create_node: impl FnOnce(Now, Entropy) -> CallNode,
    ) -> Result<Self, Error> {
        let interface = options.interface.as_deref().map(Interface::find).transpose()?;
        let (progress_sender, progress) = watch::channel(ProgressHistory::new());
        let (presence_sender, presence) = watch::channel(());
        let read_progress = ReadProgress::default();
        let mut is_caller = false;
        let create_party = |now: Now, entropy| {
            let mut node = create_node(now, entropy);
            is_caller = node.is_caller();
            let mut budget = options.relay_budget.clone();
            let confinement = Confinement::new(interface.clone(), options.network.bind_address);
            if confinement.is_confined() {
                budget.ignore_names();
            }
            node.set_relay_budget(budget);
            let read_progress = read_progress.clone();
            node.set_read_counter(Box::new(move || read_progress.get_confirmed_count()));
            node.set_transfer_observer(Box::new(move |call, progress| {
                progress_sender.send_modify(|history| {
                    history.pop_front_if(|(newest_call, _)| *newest_call == call);
                    history.push_front((call, progress));
                    history.truncate(MAX_PROGRESS_COUNT);
                });
            }));
            if let Some(payload_length) = options.max_audio_length {
                node.session_mut().set_max_audio_length(payload_length);
            }
            node.set_host_network(Box::new(confinement), now.instant);
            node
        };
        let driver = Driver::spawn_client(&options.network, interface.as_ref(), bootstrap, create_party)?;
        let shared = SharedState {
            is_caller,
            waits_for_recovery: options.waits_for_recovery,
            dropped_picture_count: AtomicU64::new(0),
            progress,
            presence,
        };
        Ok(Self {
            driver: Arc::new(driver),
            polled_calls: Mutex::default(),
            read_progress,
            _presence: presence_sender,
            shared: Arc::new(shared),
        })
    }

    /// Returns the handle of the `call` of a [`CallEvent::Incoming`] or [`CallEvent::Redialed`].
    pub fn get_handle(&self, call: CallId) -> CallHandle {
        self.create_handle(Some(call))
    }

    fn create_handle(&self, call: Option<CallId>) -> CallHandle {
        CallHandle { driver: Arc::downgrade(&self.driver), call, shared: self.shared.clone() }
    }

    fn lock_polled_calls(&self) -> MutexGuard<'_, PolledCalls> {
        self.polled_calls.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns the handle of the call whose `Connected` the application read last.
    pub fn get_connected_handle(&self) -> CallHandle {
        self.create_handle(self.lock_polled_calls().connected)
    }

    /// Replaces the invites that a reporter accepts. An invite that is missing is revoked, and a call under it ends.
    pub async fn set_invites(&self, invites: impl IntoIterator<Item = InviteEntry>) -> Result<(), Error> {
        let invites = Vec::from_iter(invites);
        self.driver.call(move |node, _| apply_invites(node, invites)).await
    }

    /// Stops accepting `invite` without revoking it. Its source is told that the reporter does not list it.
    pub async fn forget_invite(&self, invite: InviteId) -> Result<(), Error> {
        self.driver.call(move |node, _| node.session_mut().forget_invite(invite)).await
    }

    /// Encrypts `frame`, queues it for the other party, and returns its counter. It first waits while the link
    /// to the relay is more than 0.5 s behind. A data frame is a [reliable](Self::send_reliable_frame) one of the default transfer.
    ///
    /// It fails with [`SealError::Paused`] without a connected call, and after `Incoming` or `Redialed` until that call's
    /// `Connected` has been read.
    pub async fn send_frame(&self, frame: impl Into<OutgoingFrame>) -> Result<u64, Error> {
        self.get_connected_handle().send_frame(frame).await
    }

    /// Like [`send_frame`](Self::send_frame), for a source that cannot be slowed. A frame that is not encrypted within
    /// 0.3 s of `capture_time` is dropped with [`Error::Late`], so the delay stays bounded on a slow link.
    /// A data frame is never dropped, and may wait.
    pub async fn send_live_frame(&self, frame: impl Into<OutgoingFrame>, capture_time: Instant) -> Result<u64, Error> {
        self.get_connected_handle().send_live_frame(frame, capture_time).await
    }

    /// Like [`send_frame`](Self::send_frame), for all renditions of one picture, of which it sends the one that fits
    /// the path. The other party gets it as rendition 1, and a change of encoding starts with a keyframe.
    /// With a `capture_time` it behaves like [`send_live_frame`](Self::send_live_frame).
    pub async fn send_renditions(
        &self,
        frames: Vec<OutgoingFrame>,
        capture_time: Option<Instant>,
    ) -> Result<(), Error> {
        self.get_connected_handle().send_renditions(frames, capture_time).await
    }

    /// Queues `frame`, of any track, and returns its index among the call's reliable frames. The other party gets the frames
    /// of `transfer` once and in order, through outages and failovers, for as long as the call lasts.
    ///
    /// It waits while the path or the other application is behind, and fails with [`Error::Undelivered`] if no receipt
    /// comes for 20 s meanwhile. Call [`wait_for_receipts`](Self::wait_for_receipts) before a hang-up.
    pub async fn send_reliable_frame(
        &self,
        transfer: TransferId,
        frame: impl Into<OutgoingFrame>,
    ) -> Result<u64, Error> {
        self.get_connected_handle().send_reliable_frame(transfer, frame).await
    }

    /// Waits until the other application has read every reliable frame of the call. It fails with [`Error::Undelivered`]
    /// if the call ends before that, or no receipt comes for 20 s. It also works after the end.
    pub async fn wait_for_receipts(&self) -> Result<(), Error> {
        self.get_connected_handle().wait_for_receipts().await
    }

    /// Returns what has become of the reliable frames of a reporter's call or of all calls of a source, also after the end.
    pub fn get_transfer_progress(&self) -> TransferProgress {
        self.get_connected_handle().get_transfer_progress()
    }

    /// Replaces [`CallOptions::max_audio_length`] from the next frame on, after the encoder has followed
    /// [`CallEvent::AudioBitrate`]. Change it only for that event, since relays see the change.
    pub async fn set_max_audio_length(&self, payload_length: usize) -> Result<(), Error> {
        self.driver.call(move |node, _| node.session_mut().set_max_audio_length(payload_length)).await
    }

    /// Asks the other party for a keyframe, for example after a gap.
    pub async fn request_keyframe(&self) -> Result<(), Error> {
        self.get_connected_handle().request_keyframe().await
    }

    /// Ends the call once its last frames have arrived, or declines it. A reporter goes on listening, and a source ends.
    pub async fn hang_up(&self) -> Result<(), Error> {
        if self.shared.is_caller {
            return self.driver.call(CallNode::hang_up).await;
        }
        let call = self.lock_polled_calls().incoming;
        self.create_handle(call).hang_up().await
    }

    /// Returns the next event, or `None` after the last. It is cancel safe.
    ///
    /// If the application falls far behind, [`CallEvent::Gap`] replaces new live frames, which the other party
    /// reports as [`CallEvent::Unconfirmed`]. Reliable frames wait, and are confirmed when this returns them.
    pub async fn next_event(&self) -> Option<CallEvent> {
        let (event, receipt) = self.next_event_with_receipt().await?;
        receipt.into_iter().for_each(FrameReceipt::confirm);
        Some(event)
    }

    /// Like [`next_event`](Self::next_event), for an application that stores reliable frames before it confirms them.
    /// Each of those comes with its receipt.
    pub async fn next_event_with_receipt(&self) -> Option<(CallEvent, Option<FrameReceipt>)> {
        let event = self.driver.next_event().await?;
        let mut calls = self.lock_polled_calls();
        calls.record_event(&event);
        let receipt =
            event.get_frame().and_then(|frame| self.read_progress.record_frame(calls.incoming, frame.is_reliable));
        Some((event, receipt))
    }

    /// Returns the newest manifest that the client has learned, also after it has ended. An application that starts
    /// from a stored manifest should store this one with [`save_trust`](crate::store::save_trust).
    pub fn get_trust(&self) -> Trust {
        self.driver.get_trust()
    }

    /// Returns the counts of dropped input by reason.
    pub async fn get_counters(&self) -> Result<Counters, Error> {
        self.driver.get_counters(CallNode::counters).await
    }

    /// Returns how many pictures [`send_renditions`](Self::send_renditions) has left out because they lacked the rendition
    /// that was being sent, also after the end.
    pub fn get_dropped_picture_count(&self) -> u64 {
        self.shared.dropped_picture_count.load(Ordering::Relaxed)
    }

    /// Hangs up and stops listening. Takes at most 3 s.
    pub async fn close(&self) {
        self.driver.close().await;
    }
}

/// A [`CallHandle`] that waits to send holds the driver, so the driver's own drop may never come.
impl Drop for Call {
    fn drop(&mut self) {
        self.driver.request_stop();
    }
}

/// One call of a party. Once that call has ended, frames fail with [`SealError::Paused`] and the other methods do
/// nothing. Dropping the handle does not end the call, and holding it does not keep the [`Call`] running.
#[derive(Clone)]
pub struct CallHandle {
    driver: Weak<Driver<CallNode>>,
    /// `None` for the first call of a source.
    call: Option<CallId>,
    shared: Arc<SharedState>,
}

impl CallHandle {
    /// Connects the call if it is ringing.
    pub async fn accept(&self) -> Result<(), Error> {
        self.run_command(CallNode::accept_call).await
    }

    /// Declines the call if it is ringing. Otherwise ends it once its last frames have arrived.
    pub async fn hang_up(&self) -> Result<(), Error> {
        self.run_command(CallNode::hang_up).await
    }

    /// Returns whether the call has ended, even if the application has not read that event yet.
    pub async fn has_ended(&self) -> bool {
        let Ok(driver) = self.get_driver() else { return true };
        driver.call(|node, _| node.get_call()).await.map_or(true, |call| call != self.call)
    }

    /// Returns once the [`Call`] has been dropped.
    pub(super) async fn wait_for_drop(&self) {
        let _ = self.shared.presence.clone().changed().await;
    }

    /// See [`Call::request_keyframe`].
    pub async fn request_keyframe(&self) -> Result<(), Error> {
        self.run_command(CallNode::request_keyframe).await
    }

    /// See [`Call::send_frame`].
    pub async fn send_frame(&self, frame: impl Into<OutgoingFrame>) -> Result<u64, Error> {
        self.dispatch_frame(frame.into(), None).await
    }

    /// See [`Call::send_live_frame`].
    pub async fn send_live_frame(&self, frame: impl Into<OutgoingFrame>, capture_time: Instant) -> Result<u64, Error> {
        self.dispatch_frame(frame.into(), Some(capture_time)).await
    }

    fn is_reliable(&self, track: Track, capture_time: Option<Instant>) -> bool {
        track == Track::Data || (self.shared.waits_for_recovery && capture_time.is_none())
    }

    async fn dispatch_frame(&self, frame: OutgoingFrame, capture_time: Option<Instant>) -> Result<u64, Error> {
        if self.is_reliable(frame.frame.track, capture_time) {
            return self.queue_frame(TransferId::DEFAULT, frame, capture_time.is_some()).await;
        }
        self.run_send_command(capture_time, move |node, now| node.send_frame(now, frame)).await
    }

    /// See [`Call::send_reliable_frame`].
    pub async fn send_reliable_frame(
        &self,
        transfer: TransferId,
        frame: impl Into<OutgoingFrame>,
    ) -> Result<u64, Error> {
        self.queue_frame(transfer, frame.into(), false).await
    }

    /// A frame that `is_live` is a data frame of the default transfer.
    async fn queue_frame(&self, transfer: TransferId, frame: OutgoingFrame, is_live: bool) -> Result<u64, Error> {
        let mut changes = self.shared.progress.clone();
        loop {
            changes.mark_unchanged();
            let frame = frame.clone();
            let command = self.restrict_to_call(move |node, now| match is_live {
                true => node.send_frame(now, frame),
                false => node.send_reliable_frame(now, transfer, frame),
            });
            match self.get_driver()?.call_without_backpressure(command).await? {
                Err(SealError::BufferFull) => {}
                result => return Ok(result?),
            }
            let progress = self.get_transfer_progress();
            if progress.has_timed_out {
                check_delivery(progress)?;
            }
            changes.changed().await.map_err(|_| Error::Closed)?;
        }
    }

    /// See [`Call::wait_for_receipts`].
    pub async fn wait_for_receipts(&self) -> Result<(), Error> {
        let is_decided = |history: &ProgressHistory| {
            let progress = self.find_progress(history);
            progress.pending_count == 0 || progress.has_timed_out
        };
        let progress =
            self.shared.progress.clone().wait_for(is_decided).await.map(|history| self.find_progress(&history));
        // If the node has exited, its last progress decides.
        check_delivery(progress.unwrap_or_else(|_| self.get_transfer_progress()))
    }

    /// See [`Call::get_transfer_progress`].
    pub fn get_transfer_progress(&self) -> TransferProgress {
        self.find_progress(&self.shared.progress.borrow())
    }

    fn find_progress(&self, history: &ProgressHistory) -> TransferProgress {
        let expected_call = self.call.filter(|_| !self.shared.is_caller);
        history.iter().find(|(call, _)| *call == expected_call).map(|(_, progress)| *progress).unwrap_or_default()
    }

    /// See [`Call::send_renditions`].
    pub async fn send_renditions(
        &self,
        mut frames: Vec<OutgoingFrame>,
        capture_time: Option<Instant>,
    ) -> Result<(), Error> {
        let is_queued = |frame: &mut OutgoingFrame| {
            frame.frame.track != Track::Video && self.is_reliable(frame.frame.track, capture_time)
        };
        for frame in Vec::from_iter(frames.extract_if(.., is_queued)) {
            self.dispatch_frame(frame, capture_time).await?;
        }
        if frames.is_empty() {
            return Ok(());
        }
        let (is_reliable, shared) = (self.is_reliable(Track::Video, capture_time), self.shared.clone());
        let process_picture = move |node: &mut CallNode, now| {
            let result = if is_reliable {
                node.select_rendition(now, frames)
            } else {
                node.send_renditions(now, frames).map(|()| None)
            };
            shared.dropped_picture_count.store(node.get_dropped_picture_count(), Ordering::Relaxed);
            result
        };
        if let Some(frame) = self.run_send_command(capture_time, process_picture).await? {
            self.send_reliable_frame(TransferId::DEFAULT, frame).await?;
        }
        Ok(())
    }

    /// Returns a command that runs `command` during this handle's call, and fails otherwise.
    fn restrict_to_call<R, F: FnOnce(&mut CallNode, Now) -> Result<R, SealError>>(
        &self,
        command: F,
    ) -> impl FnOnce(&mut CallNode, Now) -> Result<R, SealError> + use<R, F> {
        let call = self.call;
        move |node, now| if node.get_call() == call { command(node, now) } else { Err(SealError::Paused) }
    }

    fn get_driver(&self) -> Result<Arc<Driver<CallNode>>, Error> {
        self.driver.upgrade().ok_or(Error::Closed)
    }

    async fn run_send_command<R: Send + 'static>(
        &self,
        capture_time: Option<Instant>,
        command: impl FnOnce(&mut CallNode, Now) -> Result<R, SealError> + Send + 'static,
    ) -> Result<R, Error> {
        let run_in_call = self.restrict_to_call(command);
        let driver = self.get_driver()?;
        Ok(match capture_time {
            Some(capture_time) => driver.call_for_live_frame(capture_time, run_in_call).await??,
            None => driver.call_with_backpressure(run_in_call).await??,
        })
    }

    async fn run_command(&self, command: fn(&mut CallNode, Now)) -> Result<(), Error> {
        let call = self.call;
        let run_in_call = move |node: &mut CallNode, now| {
            if node.get_call() == call {
                command(node, now);
            }
        };
        self.get_driver()?.call(run_in_call).await
    }
}

/// Fails unless `progress` shows that every frame is confirmed.
fn check_delivery(progress: TransferProgress) -> Result<(), Error> {
    match progress.undelivered_count + progress.pending_count {
        0 => Ok(()),
        frame_count => Err(Error::Undelivered { frame_count }),
    }
}

fn apply_invites(node: &mut CallNode, invites: impl IntoIterator<Item = InviteEntry>) {
    node.set_invites(invites.into_iter().map(|invite| (invite.id, invite.psk, invite.expiry)).collect());
}

implement_media_event!(
    CallEvent,
    CallEvent::get_frame,
    CallEvent::State(CallState::Ended(_)),
    CallEvent::Incoming { .. }
        | CallEvent::Redialed { .. }
        | CallEvent::Unconfirmed { .. }
        | CallEvent::State(CallState::Connected { .. })
);
