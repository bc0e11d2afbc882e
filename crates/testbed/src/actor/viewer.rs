//! A planned viewer, and a removed viewer's attempt to return.

use std::time::Duration;

use blindrelay_client::node::audience::{MAX_TEXT_CHARACTERS, QuestionState};
use blindrelay_client::node::driver::Shutdown;
use blindrelay_client::node::{RelayFault, ViewerConfig, ViewerEnd, ViewerEvent, ViewerNode, ViewerState};
use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{DistributorId, Incarnation, Instant, Now, Outbox};

use super::browser::Browser;
use super::client::{Activity, Client, Exit, Shared, Sink};
use super::emulated_host::{EmulatedHost, Links};
use super::{Context, Progress};
use crate::plan::{Departure, Member};
use crate::record::{Milestone, Rejoin, RunTime, ViewerKeys};

/// How long a removed viewer tries to return.
const REJOIN_TIMEOUT: Duration = Duration::from_secs(3);

fn create_host(shared: &mut Shared, now: Now, index: u32, instance: u32) -> EmulatedHost<ViewerNode> {
    let (context, entropy) = (&shared.context, shared.entropy.fork());
    let zone = context.deployment.topology.get_zone(index);
    let mut access = shared.credentials.take_ticket(context, index);
    let is_browser = context.plan.is_browser(Member::Viewer(index));
    if is_browser {
        access.bootstrap.merge_gateways(context.deployment.get_manifest());
    }
    let browser = is_browser.then(|| Browser::for_viewer(&access.bootstrap, shared.entropy.fork()));
    let config = ViewerConfig { access, trust: None, zone, last_position: None };
    let mut host = EmulatedHost::new(context, Member::Viewer(index), instance.into(), now, |now| {
        ViewerNode::new(config, now, entropy)
    });
    if is_browser {
        host.node_mut().require_gateways();
        host.node_mut().predict_distributor(&context.deployment.trust);
    }
    host.set_browser(browser);
    host
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// With the planned departure.
    Watching(Option<(Instant, Departure)>),
    /// Its removal has been requested. It keeps receiving for as long as it can.
    Removed,
    Leaving(Shutdown),
}

pub struct Viewer {
    host: EmulatedHost<ViewerNode>,
    sink: Sink,
    index: u32,
    phase: Phase,
    state: ViewerState,
    /// The secrets of all its instances.
    keys: ViewerKeys,
    /// When it asks, unless it has. It waits until it knows that questions are accepted.
    question_time: Option<Instant>,
    question_state: Option<QuestionState>,
    /// The incarnation that the viewer follows.
    incarnation: Option<Incarnation>,
    /// The incarnation number of its newest key, and its external distributor.
    key_source: Option<(u64, Option<DistributorId>)>,
}

impl Viewer {
    pub fn new(shared: &mut Shared, now: Now, index: u32, instance: u32) -> Self {
        let mut host = create_host(shared, now, index, instance);
        let context = &shared.context;
        let plan = &context.plan.viewers[index as usize];
        let stream = plan.stream;
        let mut sink = Sink::new(&context.plan, Member::Viewer(index), context.get_run_time(now));
        let node = host.node_mut();
        node.set_tap(sink.recorder.create_tap());
        if plan.has_signature_cache {
            node.receiver_mut().set_signature_cache(shared.signature_caches.entry(stream).or_default().clone());
        }
        let (keys, position) =
            shared.killed_viewers.remove(&index).unwrap_or_else(|| (ViewerKeys::new(stream, index.into()), None));
        sink.recorder.set_earlier_position(position);
        node.receiver_mut().set_key_log(keys.create_log());
        let phase = Phase::Watching(plan.departure.map(|(time, departure)| (context.origin + time, departure)));
        let question_time = context.plan.get_question_time(stream).map(|time| context.origin + time);
        Self {
            host,
            sink,
            index,
            phase,
            state: ViewerState::Connecting,
            keys,
            question_time,
            question_state: None,
            incarnation: None,
            key_source: None,
        }
    }

    fn record_key_milestones(&mut self, time: RunTime) {
        let receiver = self.host.node_mut().receiver_mut();
        let incarnation = receiver.get_incarnation();
        if std::mem::replace(&mut self.incarnation, incarnation) != incarnation {
            self.sink.record_milestone(time, Milestone::Announcement);
        }
        let key_source = receiver.get_newest_key().map(|key| (key.incarnation, receiver.get_distributor()));
        if std::mem::replace(&mut self.key_source, key_source) != key_source && key_source.is_some() {
            self.sink.record_milestone(time, Milestone::Admission);
        }
    }

    fn get_question_time(&self) -> Option<Instant> {
        self.question_time.filter(|_| self.host.node().info().accepts_questions)
    }

    /// Only a viewer that is playing departs.
    fn get_departure(&self) -> Option<(Instant, Departure)> {
        match self.phase {
            Phase::Watching(departure) if self.sink.recorder.is_playing() => departure,
            _ => None,
        }
    }
}

impl Client for Viewer {
    fn links_mut(&mut self) -> &mut dyn Links {
        &mut self.host
    }

    fn sink_mut(&mut self) -> Option<&mut Sink> {
        Some(&mut self.sink)
    }

    fn advance(&mut self, shared: &mut Shared, now: Now, outbox: &mut Outbox) -> Activity {
        let (time, local_now) = (shared.context.get_run_time(now), self.host.get_local_now(now));
        if let Some((_, departure)) = self.get_departure().filter(|(due_time, _)| *due_time <= now.instant) {
            self.sink.recorder.close(&mut shared.recorder, time);
            self.phase = match departure {
                Departure::Crash => return Activity::Stopped,
                Departure::Leave => Phase::Leaving(Shutdown::new(local_now.instant)),
                Departure::Removal => {
                    shared.removal_queue.push(self.index);
                    Phase::Removed
                }
            };
        }
        if let Phase::Leaving(shutdown) = &mut self.phase {
            shutdown.advance(self.host.node_mut(), local_now);
        }
        if self.get_question_time().is_some_and(|time| time <= now.instant) {
            self.question_time = None;
            // This fails only for a viewer that has ended.
            let _ = self.host.node_mut().ask_question(local_now, &"?".repeat(MAX_TEXT_CHARACTERS));
        }
        self.host.advance_node(now, outbox);
        self.sink.record_arrivals(time);
        self.record_key_milestones(time);
        while let Some(event) = self.host.node_mut().poll_event() {
            match event {
                ViewerEvent::Frame(received) => self.sink.record_frame(shared, time, &received),
                ViewerEvent::Failover { reason } => self.sink.recorder.record_failover(reason),
                ViewerEvent::RelayChanged { address } => self.sink.record_relay(shared, time, address),
                ViewerEvent::State(state) => self.state = state,
                ViewerEvent::Question(state) => self.question_state = Some(state),
                ViewerEvent::Gap { .. } | ViewerEvent::VideoGap { .. } => self.sink.recorder.record_gap_event(),
                _ => {}
            }
        }
        match self.phase {
            Phase::Leaving(shutdown) if shutdown.has_timed_out(local_now.instant) => Activity::Stopped,
            _ if self.host.node().is_finished() => Activity::Finished,
            _ => Activity::Running,
        }
    }

    fn poll_timeout(&self, _context: &Context) -> Option<Instant> {
        let own_timeout = match self.phase {
            Phase::Leaving(shutdown) => Some(self.host.get_true_instant(shutdown.get_deadline())),
            _ => self.get_departure().map(|(time, _)| time),
        };
        find_earliest([self.host.poll_node_timeout(), own_timeout, self.get_question_time()])
    }

    fn add_progress(&self, progress: &mut Progress) {
        if let Phase::Watching(_) = self.phase {
            progress.viewer_count += 1;
            progress.playing_count += u64::from(matches!(self.state, ViewerState::Playing | ViewerState::AudioOnly));
        }
    }

    fn finish(mut self: Box<Self>, shared: &mut Shared, now: Now, exit: Exit) {
        let mut counters = self.host.node().counters();
        counters.merge(&self.host.get_browser_counters());
        // A schedule has an upper bound on this counter, and `[expect]` fails for a field that is not reported.
        counters.add("handshake_repeated", 0);
        match (self.phase, self.state) {
            (Phase::Removed, ViewerState::Ended(ViewerEnd::Removed)) => counters.increment("ended_by_removal"),
            (Phase::Watching(_), ViewerState::Ended(_)) => counters.increment("ended_unexpectedly"),
            (Phase::Watching(_), ViewerState::NoRelay(RelayFault::Full)) => counters.increment("waiting_for_capacity"),
            (Phase::Watching(_), ViewerState::Connecting | ViewerState::Reconnecting | ViewerState::NoRelay(_)) => {
                counters.increment("waiting_for_relay")
            }
            _ => {}
        }
        match self.question_state {
            Some(QuestionState::Queued) => counters.increment("question_queued"),
            Some(QuestionState::Received) => counters.increment("question_received"),
            Some(_) => counters.increment("question_unsent"),
            None => {}
        }
        shared.add_counters("viewer", &counters);
        self.sink.recorder.record_competing_flows(&mut shared.recorder, self.host.get_competing_stats());
        let position = self.sink.recorder.get_newest_position();
        shared.recorder.record.client_traces.push(self.host.create_trace(&shared.context, self.sink.take_milestones()));
        self.sink.finish(shared, shared.context.get_run_time(now), exit);
        self.keys.record_secrets(&mut shared.recorder);
        if self.phase == Phase::Removed {
            self.keys.record_removal(&mut shared.recorder);
        } else if exit == Exit::Killed {
            shared.killed_viewers.insert(self.index, (self.keys, position));
        }
    }
}

/// A removed viewer that starts again with its old ticket.
pub struct RejoiningViewer {
    host: EmulatedHost<ViewerNode>,
    attempt: Rejoin,
    deadline: Instant,
}

impl RejoiningViewer {
    pub fn new(shared: &mut Shared, now: Now, index: u32, instance: u32) -> Self {
        let (stream, start_time) =
            (shared.context.plan.viewers[index as usize].stream, shared.context.get_run_time(now));
        let attempt = Rejoin { stream, subscriber: index.into(), start_time, is_admitted: false };
        Self { host: create_host(shared, now, index, instance), attempt, deadline: now.instant + REJOIN_TIMEOUT }
    }
}

impl Client for RejoiningViewer {
    fn links_mut(&mut self) -> &mut dyn Links {
        &mut self.host
    }

    fn advance(&mut self, _shared: &mut Shared, now: Now, outbox: &mut Outbox) -> Activity {
        self.host.advance_node(now, outbox);
        let node = self.host.node_mut();
        while let Some(event) = node.poll_event() {
            self.attempt.is_admitted |= matches!(event, ViewerEvent::Frame(_));
        }
        let receiver = node.receiver_mut();
        self.attempt.is_admitted |= receiver.key_cursor().is_some() || receiver.get_distributor().is_some();
        if now.instant < self.deadline && !node.is_finished() { Activity::Running } else { Activity::Stopped }
    }

    fn poll_timeout(&self, _context: &Context) -> Option<Instant> {
        find_earliest([self.host.poll_node_timeout(), Some(self.deadline)])
    }

    fn finish(self: Box<Self>, shared: &mut Shared, _now: Now, _exit: Exit) {
        shared.recorder.record.rejoins.push(self.attempt);
    }
}
