//! Removes a generator's viewers through the roster, and reads the removals back at the end of the run.

use std::collections::BTreeMap;
use std::time::Duration;

use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{Instant, Now, Outbox, Serial};
use blindrelay_roster::{AdminEvent, AdminNode, Register, RequestId};

use super::Context;
use super::client::{Activity, Client, Exit, Shared, Task};
use super::emulated_host::{EmulatedHost, Links};
use crate::plan::Member;
use crate::record::{RemovalRecord, RosterRead, RunTime, TAIL_DURATION};

/// A removed viewer keeps its session for this long after the confirmation, which is beyond the 3 s of P3.
const REMOVAL_EXPIRY: Duration = Duration::from_millis(3500);

struct Request {
    is_removal: bool,
    stream: u32,
    viewers: Vec<u32>,
    /// The start of the first attempt.
    start_time: RunTime,
}

pub struct Administrator {
    host: EmulatedHost<AdminNode>,
    requests: BTreeMap<RequestId, Request>,
    /// The viewers whose removal is confirmed, by stream.
    removed_viewers: BTreeMap<u32, Vec<u32>>,
    read_time: Option<Instant>,
}

impl Administrator {
    pub fn new(shared: &mut Shared, now: Now, index: u32) -> Self {
        let (context, entropy) = (&shared.context, shared.entropy.fork());
        let (trust, signer) = (context.deployment.trust.clone(), context.deployment.administrator.clone());
        Self {
            host: EmulatedHost::new(context, Member::Administrator(index), 0, now, |now| {
                AdminNode::new(trust, signer, now, entropy)
            }),
            requests: BTreeMap::new(),
            removed_viewers: BTreeMap::new(),
            read_time: Some(context.origin + context.plan.scenario.get_duration().saturating_sub(TAIL_DURATION)),
        }
    }

    fn start_request(&mut self, context: &Context, now: Now, request: Request) {
        let channel = context.deployment.get_channel(request.stream);
        let subscribers = request.viewers.iter().map(|viewer| context.deployment.get_subscriber(*viewer)).collect();
        let start = if request.is_removal { AdminNode::start_removal } else { AdminNode::start_read };
        let local_now = self.host.get_local_now(now);
        self.requests.insert(start(self.host.node_mut(), local_now, channel, subscribers), request);
    }

    fn start_requests(&mut self, context: &Context, now: Now, is_removal: bool, viewers: BTreeMap<u32, Vec<u32>>) {
        for (stream, viewers) in viewers {
            self.start_request(
                context,
                now,
                Request { is_removal, stream, viewers, start_time: context.get_run_time(now) },
            );
        }
    }

    fn handle_event(&mut self, shared: &mut Shared, now: Now, event: AdminEvent) {
        let Some(request) = self.requests.remove(&event.request()) else { return };
        let (stream, start_time) = (request.stream, request.start_time);
        match event {
            AdminEvent::Removed { .. } => {
                record_removals(shared, &request, Some(shared.context.get_run_time(now)));
                shared.progress.removal_count += request.viewers.len() as u64;
                for &viewer in &request.viewers {
                    shared.schedule_task(now.instant + REMOVAL_EXPIRY, Task::ExpireRemoval(viewer));
                }
                if self.read_time.is_some() {
                    self.removed_viewers.entry(stream).or_default().extend(request.viewers);
                }
            }
            AdminEvent::Read { registers, .. } => {
                let create_read = |(viewer, register): (u32, Register)| RosterRead {
                    stream,
                    subscriber: viewer.into(),
                    start_time,
                    revoked_serial: register.revoked_serial,
                };
                shared.recorder.record.roster_reads.extend(request.viewers.into_iter().zip(registers).map(create_read));
            }
            // A user repeats a request that has failed.
            _ => self.start_request(&shared.context, now, request),
        }
    }
}

fn record_removals(shared: &mut Shared, request: &Request, confirm_time: Option<RunTime>) {
    shared.recorder.record.removals.extend(request.viewers.iter().map(|viewer| RemovalRecord {
        stream: request.stream,
        subscriber: (*viewer).into(),
        serial: Serial(1),
        request_time: request.start_time,
        confirm_time,
    }));
}

impl Client for Administrator {
    fn links_mut(&mut self) -> &mut dyn Links {
        &mut self.host
    }

    fn advance(&mut self, shared: &mut Shared, now: Now, outbox: &mut Outbox) -> Activity {
        let mut removals = BTreeMap::<_, Vec<_>>::new();
        for viewer in shared.removal_queue.drain(..) {
            removals.entry(shared.context.plan.viewers[viewer as usize].stream).or_default().push(viewer);
        }
        self.start_requests(&shared.context, now, true, removals);
        if self.read_time.take_if(|time| *time <= now.instant).is_some() {
            let removed_viewers = std::mem::take(&mut self.removed_viewers);
            self.start_requests(&shared.context, now, false, removed_viewers);
        }
        self.host.advance_node(now, outbox);
        while let Some(event) = self.host.node_mut().poll_event() {
            self.handle_event(shared, now, event);
        }
        Activity::Running
    }

    fn poll_timeout(&self, _context: &Context) -> Option<Instant> {
        find_earliest([self.host.poll_node_timeout(), self.read_time])
    }

    fn finish(self: Box<Self>, shared: &mut Shared, _now: Now, _exit: Exit) {
        shared.add_counters("administrator", self.host.node().counters());
        self.requests
            .values()
            .filter(|request| request.is_removal)
            .for_each(|request| record_removals(shared, request, None));
    }
}
