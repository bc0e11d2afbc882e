//! One-to-one calls.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::time::Instant;

use blindrelay_e2ee::{AnswerMode, CallId, OutgoingFrame, SealError};
use blindrelay_net::Interface;
use blindrelay_proto::{Bootstrap, Counters, Entropy, Invite, InviteId, Now, Signer, Trust};

use super::confinement::Confinement;
use super::driver::Driver;
use super::event_queue::implement_media_event;
use super::{Error, NetworkOptions};
use crate::node::{CallEvent, CallNode, CallState, PolledCalls, RelayBudget};
use crate::store::InviteEntry;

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
    /// Whether sending waits, for up to 15 s, while the call is interrupted. It suits input that is not live, such as a
    /// file. By default the frames of that time are lost, or fail with [`SealError::Paused`].
    pub waits_for_recovery: bool,
}

impl From<&NetworkOptions> for CallOptions {
    fn from(network: &NetworkOptions) -> Self {
        Self { network: network.clone(), ..Self::default() }
    }
}

/// A source, or a reporter's line. Dropping it hangs up in the background; [`close`](Self::close) also waits.
///
/// A reporter's methods act on the call that the application last learned of from [`next_event`](Self::next_event),
/// and never on a later one. [`get_handle`](Self::get_handle) names a call explicitly.
///
/// ```no_run
#[doc = include_str!("../../examples/call.rs")]
/// ```
pub struct Call {
    driver: Arc<Driver<CallNode>>,
    polled_calls: Mutex<PolledCalls>,
    dropped_picture_count: Arc<AtomicU64>,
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
        let create_party = |now: Now, entropy| {
            let mut node = create_node(now, entropy);
            let mut budget = options.relay_budget.clone();
            let confinement = Confinement::new(interface.clone(), options.network.bind_address);
            if confinement.is_confined() {
                budget.ignore_names();
            }
            node.set_relay_budget(budget);
            node.set_blocking_input(options.waits_for_recovery);
            if let Some(payload_length) = options.max_audio_length {
                node.session_mut().set_max_audio_length(payload_length);
            }
            node.set_host_network(Box::new(confinement), now.instant);
            node
        };
        let driver = Driver::spawn_client(&options.network, interface.as_ref(), bootstrap, create_party)?;
        Ok(Self { driver: Arc::new(driver), polled_calls: Mutex::default(), dropped_picture_count: Arc::default() })
    }

    /// Returns the handle of the `call` of a [`CallEvent::Incoming`].
    pub fn get_handle(&self, call: CallId) -> CallHandle {
        self.create_handle(Some(call))
    }

    fn create_handle(&self, call: Option<CallId>) -> CallHandle {
        CallHandle {
            driver: Arc::downgrade(&self.driver),
            call,
            dropped_picture_count: self.dropped_picture_count.clone(),
        }
    }

    fn lock_polled_calls(&self) -> MutexGuard<'_, PolledCalls> {
        self.polled_calls.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns the handle of the call whose `Connected` the application read last.
    fn get_connected_handle(&self) -> CallHandle {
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
    /// to the relay is more than 0.5 s behind.
    ///
    /// It fails with [`SealError::Paused`] without a connected call, and until a reporter has read that call's `Connected`.
    pub async fn send_frame(&self, frame: impl Into<OutgoingFrame>) -> Result<u64, Error> {
        self.get_connected_handle().send_frame(frame).await
    }

    /// Like [`send_frame`](Self::send_frame), for a source that cannot be slowed. A frame that is not encrypted within
    /// 0.3 s of `capture_time` is dropped with [`Error::Late`], so the delay stays bounded on a slow link.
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

    /// Asks the other party for a keyframe, for example after a gap.
    pub async fn request_keyframe(&self) -> Result<(), Error> {
        self.get_connected_handle().request_keyframe().await
    }

    /// Ends the call once its last frames have arrived, or declines it. A reporter goes on listening, and a source ends.
    pub async fn hang_up(&self) -> Result<(), Error> {
        let call = self.lock_polled_calls().incoming;
        self.create_handle(call).hang_up().await
    }

    /// Returns the next event, or `None` after the last. It is cancel safe.
    ///
    /// If the application falls far behind, [`CallEvent::Gap`] replaces new frames, which the other party
    /// reports as [`CallEvent::Unconfirmed`].
    pub async fn next_event(&self) -> Option<CallEvent> {
        let event = self.driver.next_event().await?;
        self.lock_polled_calls().record_event(&event);
        Some(event)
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
        self.dropped_picture_count.load(Ordering::Relaxed)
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

/// One call of a reporter. Once that call has ended, frames fail with [`SealError::Paused`] and the other methods do
/// nothing. Dropping the handle does not end the call, and holding it does not keep the [`Call`] running.
#[derive(Clone)]
pub struct CallHandle {
    driver: Weak<Driver<CallNode>>,
    /// `None` for the only call of a source.
    call: Option<CallId>,
    dropped_picture_count: Arc<AtomicU64>,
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

    /// See [`Call::request_keyframe`].
    pub async fn request_keyframe(&self) -> Result<(), Error> {
        self.run_command(CallNode::request_keyframe).await
    }

    /// See [`Call::send_frame`].
    pub async fn send_frame(&self, frame: impl Into<OutgoingFrame>) -> Result<u64, Error> {
        let frame = frame.into();
        self.run_send_command(None, move |node, now| node.send_frame(now, frame)).await
    }

    /// See [`Call::send_live_frame`].
    pub async fn send_live_frame(&self, frame: impl Into<OutgoingFrame>, capture_time: Instant) -> Result<u64, Error> {
        let frame = frame.into();
        self.run_send_command(Some(capture_time), move |node, now| node.send_frame(now, frame)).await
    }

    /// See [`Call::send_renditions`].
    pub async fn send_renditions(
        &self,
        frames: Vec<OutgoingFrame>,
        capture_time: Option<Instant>,
    ) -> Result<(), Error> {
        let send_picture = move |node: &mut CallNode, now| {
            node.send_renditions(now, frames).map(|()| node.get_dropped_picture_count())
        };
        self.dropped_picture_count
            .fetch_max(self.run_send_command(capture_time, send_picture).await?, Ordering::Relaxed);
        Ok(())
    }

    fn get_driver(&self) -> Result<Arc<Driver<CallNode>>, Error> {
        self.driver.upgrade().ok_or(Error::Closed)
    }

    async fn run_send_command<R: Send + 'static>(
        &self,
        capture_time: Option<Instant>,
        command: impl FnOnce(&mut CallNode, Now) -> Result<R, SealError> + Send + 'static,
    ) -> Result<R, Error> {
        let call = self.call;
        let run_in_call = move |node: &mut CallNode, now| {
            if node.get_call() == call { command(node, now) } else { Err(SealError::Paused) }
        };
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

fn apply_invites(node: &mut CallNode, invites: impl IntoIterator<Item = InviteEntry>) {
    node.set_invites(invites.into_iter().map(|invite| (invite.id, invite.psk, invite.expiry)).collect());
}

implement_media_event!(CallEvent, CallEvent::State(CallState::Ended(_)));
