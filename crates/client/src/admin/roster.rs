//! Runs an [`AdminNode`] on a thread and matches its events to the callers that wait for them.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use blindrelay_proto::{Instant, Node, Now, Outbox, Signer, Trust};
use blindrelay_roster::{AdminEvent, AdminNode, RequestId};
use tokio::sync::oneshot;

use super::AdminError;
use crate::sdk::driver::{Driven, Driver, QueuedEvent};
use crate::{Error, NetworkOptions};

pub(super) struct RosterClient(Driver<Dispatcher>);

impl RosterClient {
    pub fn start(trust: Trust, signer: Signer) -> Result<Self, Error> {
        let create_dispatcher = |now, entropy| Dispatcher {
            node: AdminNode::new(trust, signer, now, entropy),
            waiters: BTreeMap::new(),
            is_stopped: false,
        };
        Driver::spawn(&NetworkOptions::default(), create_dispatcher).map(Self)
    }

    /// Runs `start_request` on the node's thread, and returns the event that ends that request unless it is a failure.
    pub async fn submit_request(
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

    pub async fn get_trust(&self) -> Result<Trust, Error> {
        self.0.call(|dispatcher, _| dispatcher.node.trust().clone()).await
    }
}

struct Dispatcher {
    node: AdminNode,
    waiters: BTreeMap<RequestId, oneshot::Sender<AdminEvent>>,
    is_stopped: bool,
}

/// Each event goes to its waiter, so none is queued.
enum NoEvent {}

impl QueuedEvent for NoEvent {}

impl Node for Dispatcher {
    fn handle_datagram(&mut self, now: Now, source: SocketAddr, datagram: &mut [u8]) {
        self.node.handle_datagram(now, source, datagram);
    }

    fn advance(&mut self, now: Now, outbox: &mut Outbox) {
        self.node.advance(now, outbox);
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
    type Event = NoEvent;

    fn take_event(&mut self) -> Option<NoEvent> {
        None
    }

    fn start_shutdown(&mut self, _now: Now) {
        self.is_stopped = true;
    }

    fn has_ended(&self) -> bool {
        self.is_stopped
    }
}
