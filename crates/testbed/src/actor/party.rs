//! One party of a call.

use std::collections::VecDeque;
use std::time::Duration;

use blindrelay_client::OutgoingFrame;
use blindrelay_client::node::driver::{Shutdown, accepts_input};
use blindrelay_client::node::{CallEvent, CallNode, CallState, TrustHolder};
use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{Instant, Now, Outbox};

use super::browser::Browser;
use super::client::{Activity, Client, Exit, Shared, Sink};
use super::emulated_host::{EmulatedHost, Links};
use super::transfer::DataSource;
use super::{Context, Progress};
use crate::live_input::LiveInput;
use crate::media::{MediaSource, get_max_audio_length, number_renditions};
use crate::plan::Member;
use crate::record::{Milestone, RunTime, SenderInfo, SenderRecorder};

/// A listener starts this long before its caller, so that it is waiting on its relays.
pub const LISTENER_LEAD: Duration = Duration::from_secs(2);

pub struct Party {
    host: EmulatedHost<CallNode>,
    sink: Sink,
    /// Absent once the call has ended.
    source: Option<MediaSource>,
    /// The media that waits for the node, if the input is blocking.
    blocked_input: Option<VecDeque<Vec<OutgoingFrame>>>,
    live_input: LiveInput,
    data_source: DataSource,
    recorder: SenderRecorder,
    call: u32,
    is_caller: bool,
    is_connected: bool,
    end: Option<Instant>,
    shutdown: Option<Shutdown>,
}

impl Party {
    pub fn new(shared: &mut Shared, now: Now, call: u32, is_caller: bool, instance: u32) -> Self {
        let (entropy, context) = (shared.entropy.fork(), &shared.context);
        let plan = &context.plan.calls[call as usize];
        let member = if is_caller { Member::Caller(call) } else { Member::Listener(call) };
        let (reporter, invite, entry) = shared.credentials.get_invite(context, call);
        let mut host = EmulatedHost::new(context, member, instance.into(), now, |now| {
            if is_caller {
                return CallNode::new_caller(invite.clone(), now, entropy);
            }
            let mut node = CallNode::new_listener(reporter.clone(), context.deployment.trust.clone(), now, entropy);
            node.set_zone(context.deployment.topology.get_zone(call));
            node.set_invites(vec![(entry.id, entry.psk.clone(), entry.expiry)]);
            node
        });
        let is_browser = context.plan.is_browser(member);
        host.set_browser(is_browser.then(|| Browser::new(&invite.bootstrap, CallNode::trust, shared.entropy.fork())));
        let start = context.get_run_time(now).max(RunTime::ZERO + plan.start);
        let sink = Sink::new(&context.plan, member, start);
        let recorder = SenderRecorder::new(SenderInfo { stream: None, instance });
        host.node_mut().set_tap(sink.recorder.create_tap());
        host.node_mut().session_mut().set_key_log(recorder.create_log());
        // The synthetic audio has a constant rate, which its sender declares as an application would.
        host.node_mut().session_mut().set_max_audio_length(get_max_audio_length(&plan.media));
        let source = Some(shared.create_source(context.plan.get_source_id(member), instance, &plan.media, start));
        let end = plan.end.map(|end| context.origin + end);
        let blocked_input = plan.has_blocking_input.then(VecDeque::new);
        let data_source = DataSource::new(context.plan.get_source_id(member), instance, start, plan.data_kbps);
        Self {
            host,
            sink,
            source,
            blocked_input,
            live_input: LiveInput::default(),
            data_source,
            recorder,
            call,
            is_caller,
            is_connected: false,
            end,
            shutdown: None,
        }
    }

    /// Returns when the call ends, and after that when the party is dropped.
    fn get_deadline(&self) -> Option<Instant> {
        self.end.or(self.shutdown.map(|shutdown| self.host.get_true_instant(shutdown.get_deadline())))
    }
}

impl Client for Party {
    fn links_mut(&mut self) -> &mut dyn Links {
        &mut self.host
    }

    fn sink_mut(&mut self) -> Option<&mut Sink> {
        Some(&mut self.sink)
    }

    fn advance(&mut self, shared: &mut Shared, now: Now, outbox: &mut Outbox) -> Activity {
        let (time, local_now) = (shared.context.get_run_time(now), self.host.get_local_now(now));
        if self.end.take_if(|end| *end <= now.instant).is_some() {
            self.source = None;
            self.sink.recorder.close(&mut shared.recorder, time);
            shared.credentials.release_invite(self.call);
            self.shutdown = Some(Shutdown::new(local_now.instant));
        }
        if let Some(shutdown) = &mut self.shutdown {
            if shutdown.has_timed_out(local_now.instant) {
                return Activity::Stopped;
            }
            shutdown.advance(self.host.node_mut(), local_now);
        }
        if let Some(source) = self.source.as_mut().filter(|_| now.instant >= shared.context.origin) {
            if let Some(queue) = &mut self.blocked_input {
                queue.extend(
                    std::iter::from_fn(|| source.poll_renditions(time)).map(|frames| number_renditions(&frames)),
                );
                while let Some(frames) = queue.pop_front_if(|_| accepts_input(self.host.node(), local_now)) {
                    _ = self.host.node_mut().send_renditions(local_now, frames);
                }
            } else {
                while let Some(frames) = self.live_input.poll_frames(source, time, self.host.node(), local_now) {
                    if self.host.node_mut().send_renditions(local_now, number_renditions(&frames)).is_err() {
                        source.handle_refusal(&frames[0]);
                    }
                }
            }
            let live_count =
                source.get_next_sequence() - self.blocked_input.as_ref().map_or(0, |queue| queue.len() as u32);
            self.data_source.send_frames(&shared.pool, time, live_count, self.host.node_mut(), local_now);
        }
        self.host.advance_node(now, outbox);
        self.recorder.record_output(&mut shared.recorder, time);
        self.sink.record_arrivals(time);
        while let Some(event) = self.host.node_mut().poll_event() {
            match event {
                CallEvent::Frame(received) => self.sink.record_frame(shared, time, &received),
                CallEvent::RelayChanged { address } => self.sink.record_relay(shared, time, address),
                CallEvent::KeyframeRequested => {
                    if let Some(source) = &mut self.source {
                        source.request_keyframe();
                    }
                }
                CallEvent::State(state) => {
                    self.is_connected = matches!(state, CallState::Connected { .. });
                    if self.is_connected {
                        self.sink.record_milestone(time, Milestone::Admission);
                    }
                    if matches!(state, CallState::Ended(_)) {
                        self.data_source.ended_call_count += 1;
                        self.sink.transfer_checker.record_call_end();
                    }
                }
                CallEvent::Bitrate { bits_per_second } => {
                    let member = if self.is_caller { Member::Caller(self.call) } else { Member::Listener(self.call) };
                    shared.recorder.record.call_bitrates.entry(member).or_default().push((time, bits_per_second));
                }
                _ => {}
            }
        }
        if self.host.node().is_finished() && self.source.is_none() { Activity::Finished } else { Activity::Running }
    }

    fn poll_timeout(&self, context: &Context) -> Option<Instant> {
        let capture_time = self.source.as_ref().and_then(|source| self.live_input.poll_timeout(source));
        let capture_time = capture_time.map(|time| context.get_instant(time));
        find_earliest([self.host.poll_node_timeout(), capture_time, self.get_deadline()])
    }

    fn add_progress(&self, progress: &mut Progress) {
        progress.call_count += u64::from(self.is_caller && self.is_connected);
    }

    fn finish(mut self: Box<Self>, shared: &mut Shared, now: Now, exit: Exit) {
        shared.add_counters("call", &self.host.node().counters());
        shared.add_counters("call", &self.live_input.counters);
        shared.add_counters("call", &self.host.get_browser_counters());
        shared.recorder.record.client_traces.push(self.host.create_trace(&shared.context, self.sink.take_milestones()));
        self.sink.finish(shared, shared.context.get_run_time(now), exit);
    }
}
