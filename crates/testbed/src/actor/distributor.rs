//! An external key distributor.

use blindrelay_client::node::{DistributorConfig, DistributorNode};
use blindrelay_e2ee::HandshakeResult;
use blindrelay_proto::{Instant, Now, Outbox};

use super::Context;
use super::client::{Activity, Client, Exit, Shared};
use super::emulated_host::{EmulatedHost, Links};
use crate::plan::Member;
use crate::record::DistributorRecorder;

pub struct Distributor {
    host: EmulatedHost<DistributorNode>,
    recorder: DistributorRecorder,
    index: u32,
}

impl Distributor {
    pub fn new(shared: &mut Shared, now: Now, index: u32, instance: u32) -> Self {
        let (entropy, context, recorder) = (shared.entropy.fork(), &shared.context, DistributorRecorder::default());
        let (signer, trust) = (context.deployment.issue_distributor(index), context.deployment.trust.clone());
        let node =
            DistributorNode::new(DistributorConfig { signer, trust, audit: Some(recorder.create_log()) }, entropy);
        let host = EmulatedHost::new(context, Member::Distributor(index), instance.into(), now, |_| node);
        Self { host, recorder, index }
    }
}

impl Client for Distributor {
    fn links_mut(&mut self) -> &mut dyn Links {
        &mut self.host
    }

    fn advance(&mut self, shared: &mut Shared, now: Now, outbox: &mut Outbox) -> Activity {
        self.host.advance_node(now, outbox);
        let node = self.host.node_mut();
        shared.jobs.extend(std::iter::from_fn(|| node.poll_job()).map(|job| (self.index, job)));
        shared.has_unsaved_seals |= self.recorder.record_output(&mut shared.recorder, shared.context.get_run_time(now));
        Activity::Running
    }

    fn poll_timeout(&self, _context: &Context) -> Option<Instant> {
        self.host.poll_node_timeout()
    }

    fn handle_job_result(&mut self, now: Now, result: HandshakeResult) {
        let local_now = self.host.get_local_now(now);
        self.host.node_mut().handle_job_result(local_now, result);
    }

    fn finish(self: Box<Self>, shared: &mut Shared, _now: Now, _exit: Exit) {
        let node = self.host.node();
        let mut counters = node.counters();
        counters.add("admission", node.count_admissions());
        shared.add_counters("distributor", &counters);
    }
}
