//! A relay worker or roster node in a run.

use std::net::SocketAddr;
use std::sync::Arc;

use blindrelay_client::node::{ViewerConfig, ViewerNode};
use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{Entropy, Instant, Node, Now, Outbox};

use super::Context;
use super::emulated_host::{EmulatedHost, Links};
use super::faults::FaultTable;
use crate::plan::{Fault, Member};
use crate::scenario::Effect;
use crate::tamper::TapHandle;

/// Impairs what a server sends to other servers, and switches its tampering on and off.
pub struct ServerActor<N> {
    host: EmulatedHost<N>,
    context: Arc<Context>,
    member: Member,
    faults: FaultTable,
    tap: Option<TapHandle>,
}

impl<N: Node> ServerActor<N> {
    /// Wraps `node`. `seed_index` distinguishes instances and workers, and `tap` controls the tap of a relay.
    pub fn new(
        context: Arc<Context>,
        member: Member,
        seed_index: u64,
        now: Now,
        node: N,
        tap: Option<TapHandle>,
    ) -> Self {
        let (mut host, faults) =
            (EmulatedHost::new(&context, member, seed_index, now, |_| node), FaultTable::default());
        host.apply_faults(&context, &faults, now);
        Self { host, context, member, faults, tap }
    }

    /// Applies `fault` from its start to its end.
    pub fn handle_fault(&mut self, fault: Fault) {
        self.faults.insert(&self.context, fault);
    }

    /// Returns the handle of a relay's tap.
    pub fn tap(&self) -> Option<&TapHandle> {
        self.tap.as_ref()
    }

    /// Returns the time to pass to the node's own methods at the true time `now`.
    pub fn get_local_now(&self, now: Now) -> Now {
        self.host.get_local_now(now)
    }
}

impl<N: Node> AsMut<N> for ServerActor<N> {
    fn as_mut(&mut self) -> &mut N {
        self.host.node_mut()
    }
}

impl<N: Node> Node for ServerActor<N> {
    fn handle_datagram(&mut self, now: Now, source: SocketAddr, datagram: &mut [u8]) {
        self.host.handle_datagram(now, source, datagram);
    }

    fn advance(&mut self, now: Now, outbox: &mut Outbox) {
        while let Some((fault, _)) = self.faults.poll_edge(now) {
            self.host.apply_faults(&self.context, &self.faults, now);
            if let (Effect::Tamper(_), Some(tap)) = (fault.effect, &self.tap) {
                let mut active = self.faults.list_active(self.context.get_elapsed(now)).rev();
                tap.set_tamper(active.find_map(|fault| match fault.effect {
                    Effect::Tamper(tamper) if fault.has_target(self.member) => Some(tamper),
                    _ => None,
                }));
            }
        }
        self.host.advance(now, outbox);
    }

    fn poll_timeout(&self) -> Option<Instant> {
        find_earliest([self.host.poll_timeout(), self.faults.poll_timeout()])
    }
}

/// A subscriber of the first stream who gives every key to a relay that forges. It needs a socket of its own.
pub struct Colluder(ViewerNode);

impl Colluder {
    /// Returns the colluder of the relay worker with `tap`. Each colluder of a run needs another `index`.
    pub fn new(context: &Context, index: u32, tap: &TapHandle, now: Now, entropy: Entropy) -> Self {
        let access = context.deployment.issue_ticket(u32::MAX - index, 0);
        let mut node =
            ViewerNode::new(ViewerConfig { access, trust: None, zone: None, last_position: None }, now, entropy);
        node.receiver_mut().set_key_log(tap.create_colluder_log());
        Self(node)
    }
}

impl Node for Colluder {
    fn handle_datagram(&mut self, now: Now, source: SocketAddr, datagram: &mut [u8]) {
        self.0.handle_datagram(now, source, datagram);
    }

    fn advance(&mut self, now: Now, outbox: &mut Outbox) {
        self.0.advance(now, outbox);
        while self.0.poll_event().is_some() {}
    }

    fn poll_timeout(&self) -> Option<Instant> {
        self.0.poll_timeout()
    }
}
