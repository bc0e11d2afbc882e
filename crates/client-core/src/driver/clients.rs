//! [`Driven`] for the viewer, the publisher and the call party.

use std::time::Duration;

use blindrelay_e2ee::OutputCheck;
use blindrelay_proto::{Now, Trust};

use super::driven::{Driven, Job};
use crate::TrustHolder;
use crate::call::{CallEnd, CallEvent, CallNode, RelayBudget};
use crate::publisher::{PublisherEvent, PublisherNode};
use crate::suspension::RestoreCheck;
use crate::tunnel::CarrierEvent;
use crate::viewer::{ViewerEvent, ViewerNode};

impl Driven for ViewerNode {
    type Event = ViewerEvent;
    const CARRIER_EVENT: Option<fn(CarrierEvent) -> ViewerEvent> = Some(ViewerEvent::Carrier);
    const SET_RESTORE_CHECK: Option<fn(&mut Self, RestoreCheck)> = Some(Self::set_restore_check);

    fn take_event(&mut self) -> Option<ViewerEvent> {
        self.poll_event()
    }

    fn list_link_statuses(&self) -> Vec<blindrelay_transport::LinkStatus> {
        self.list_link_statuses()
    }

    fn get_trust(&self) -> Option<&Trust> {
        Some(self.trust())
    }

    fn adopt_trust(&mut self, _now: Now, trust: &Trust) {
        self.merge_trust(trust);
    }

    fn take_manifest_hint(&mut self) -> bool {
        self.take_hinted_manifest_version() > self.trust().manifest().map_or(0, |manifest| manifest.version)
    }

    fn start_shutdown(&mut self, now: Now) {
        self.leave(now);
    }

    fn has_ended(&self) -> bool {
        self.is_finished()
    }
}

impl Driven for PublisherNode {
    type Event = PublisherEvent;
    const CARRIER_EVENT: Option<fn(CarrierEvent) -> PublisherEvent> = Some(PublisherEvent::Carrier);

    fn take_event(&mut self) -> Option<PublisherEvent> {
        self.poll_event()
    }

    fn take_job(&mut self) -> Option<Job<Self>> {
        let job = self.poll_job()?;
        Some(Box::new(move || {
            let result = job.run();
            Box::new(move |node: &mut Self, now| node.handle_job_result(now, result))
        }))
    }

    fn get_send_backlog(&self, now: Now) -> Duration {
        self.get_backlog(now.instant)
    }

    fn get_live_backlog(&self, now: Now) -> Duration {
        self.get_input_backlog(now.instant)
    }

    fn list_link_statuses(&self) -> Vec<blindrelay_transport::LinkStatus> {
        self.list_link_statuses()
    }

    fn get_trust(&self) -> Option<&Trust> {
        Some(self.trust())
    }

    fn adopt_trust(&mut self, _now: Now, trust: &Trust) {
        self.merge_trust(trust);
    }

    fn start_shutdown(&mut self, now: Now) {
        self.stop(now);
    }

    fn has_ended(&self) -> bool {
        self.is_finished()
    }
}

impl Driven for CallNode {
    type Event = CallEvent;
    const CARRIER_EVENT: Option<fn(CarrierEvent) -> CallEvent> = Some(CallEvent::Carrier);
    const SET_OUTPUT_CHECK: Option<fn(&mut Self, OutputCheck)> =
        Some(|node, is_output_full| node.session_mut().set_output_check(is_output_full));
    const SET_RESTORE_CHECK: Option<fn(&mut Self, RestoreCheck)> = Some(Self::set_restore_check);

    fn take_event(&mut self) -> Option<CallEvent> {
        self.poll_event()
    }

    fn get_send_backlog(&self, now: Now) -> Duration {
        // Pending reliable frames delay a shutdown, but no live frame.
        let min_backlog = Duration::from_millis((self.get_transfer_progress().pending_count > 0).into());
        self.get_backlog(now.instant).max(min_backlog)
    }

    fn get_live_backlog(&self, now: Now) -> Duration {
        self.get_input_backlog(now.instant)
    }

    fn list_link_statuses(&self) -> Vec<blindrelay_transport::LinkStatus> {
        self.list_link_statuses()
    }

    fn get_trust(&self) -> Option<&Trust> {
        Some(self.trust())
    }

    fn adopt_trust(&mut self, _now: Now, trust: &Trust) {
        self.merge_trust(trust);
    }

    fn get_relay_budget(&mut self) -> Option<&mut RelayBudget> {
        Some(self.relay_budget_mut())
    }

    fn start_shutdown(&mut self, now: Now) {
        self.stop(now);
    }

    fn abort_shutdown(&mut self) {
        self.abort(CallEnd::Stopped);
    }

    fn has_ended(&self) -> bool {
        self.is_finished()
    }
}
