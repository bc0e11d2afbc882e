//! One-to-one calls.

use std::time::{Duration, Instant};

use blindrelay_e2ee::OutgoingFrame;
use blindrelay_proto::{Counters, Invite, Now, Signer, Trust};

use super::driver::{Driven, Driver};
use super::event_queue::implement_media_event;
use super::{Error, NetworkOptions};
use crate::node::{CallEvent, CallNode};
use crate::store::InviteEntry;

/// One party of a call. Dropping it hangs up in the background; [`close`](Self::close) also waits.
///
/// ```no_run
#[doc = include_str!("../../examples/call.rs")]
/// ```
pub struct Call(Driver<CallNode>);

impl Call {
    /// Starts to dial the reporter who made `invite`, and returns at once.
    pub fn dial(invite: Invite, options: &NetworkOptions) -> Result<Self, Error> {
        Driver::spawn(options, |now, entropy| CallNode::new_caller(invite, now, entropy)).map(Self)
    }

    /// Starts to listen as the reporter `signer` for the holders of `invites`, one call at a time.
    pub fn listen(
        signer: Signer,
        trust: Trust,
        invites: impl IntoIterator<Item = InviteEntry>,
        options: &NetworkOptions,
    ) -> Result<Self, Error> {
        let create_listener = |now, entropy| {
            let mut node = CallNode::new_listener(signer, trust, now, entropy);
            apply_invites(&mut node, invites);
            node
        };
        Driver::spawn(options, create_listener).map(Self)
    }

    /// Replaces the invites that a reporter accepts. An invite that is missing is revoked, and a call under it ends.
    pub async fn set_invites(&self, invites: impl IntoIterator<Item = InviteEntry>) -> Result<(), Error> {
        let invites = Vec::from_iter(invites);
        self.0.call(move |node, _| apply_invites(node, invites)).await
    }

    /// Encrypts `frame`, queues it for the other party, and returns its counter. It first waits while the link
    /// to the relay is more than 0.5 s behind.
    ///
    /// Without a connected call, this fails with [`SealError::Paused`](crate::SealError::Paused).
    pub async fn send_frame(&self, frame: impl Into<OutgoingFrame>) -> Result<u64, Error> {
        let frame = frame.into();
        Ok(self.0.call_with_backpressure(move |node, now| node.send_frame(now, frame)).await??)
    }

    /// Like [`send_frame`](Self::send_frame), for a source that cannot be slowed. A frame that is not encrypted within
    /// 0.3 s of `capture_time` is dropped with [`Error::Late`], so the delay stays bounded on a slow link.
    pub async fn send_live_frame(&self, frame: impl Into<OutgoingFrame>, capture_time: Instant) -> Result<u64, Error> {
        let frame = frame.into();
        Ok(self.0.call_for_live_frame(capture_time, move |node, now| node.send_frame(now, frame)).await??)
    }

    /// Asks the other party for a keyframe, for example after a gap.
    pub async fn request_keyframe(&self) -> Result<(), Error> {
        self.0.call(CallNode::request_keyframe).await
    }

    /// Ends the current call. A reporter goes on listening, and a source ends.
    pub async fn hang_up(&self) -> Result<(), Error> {
        self.0.call(CallNode::hang_up).await
    }

    /// Returns the next event, or `None` after the last. It is cancel safe.
    ///
    /// If the application falls 1,024 events or 16 MiB behind, [`CallEvent::Gap`] replaces the oldest frames.
    pub async fn next_event(&self) -> Option<CallEvent> {
        self.0.next_event().await
    }

    /// Returns the counts of dropped input by reason.
    pub async fn get_counters(&self) -> Result<Counters, Error> {
        self.0.get_counters(CallNode::counters).await
    }

    /// Hangs up and stops listening. Takes at most 3 s.
    pub async fn close(&self) {
        self.0.close().await;
    }
}

fn apply_invites(node: &mut CallNode, invites: impl IntoIterator<Item = InviteEntry>) {
    node.set_invites(invites.into_iter().map(|invite| (invite.id, invite.psk, invite.expiry)).collect());
}

implement_media_event!(CallEvent);

impl Driven for CallNode {
    type Event = CallEvent;

    fn take_event(&mut self) -> Option<CallEvent> {
        self.poll_event()
    }

    fn get_send_backlog(&self, now: Now) -> Duration {
        self.get_backlog(now.instant)
    }

    fn start_shutdown(&mut self, now: Now) {
        self.stop(now);
    }

    fn has_ended(&self) -> bool {
        self.is_finished()
    }
}
