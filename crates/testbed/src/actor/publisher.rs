//! The publisher of one stream.

use blindrelay_client::node::{PublisherConfig, PublisherEnd, PublisherEvent, PublisherNode, PublisherState};
use blindrelay_e2ee::HandshakeResult;
use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{Incarnation, Instant, Now, Outbox};

use super::Context;
use super::client::{Activity, Client, Exit, Shared};
use super::emulated_host::{EmulatedHost, Links};
use crate::live_input::LiveInput;
use crate::media::{MediaSource, number_renditions};
use crate::plan::Member;
use crate::record::{RunTime, SenderInfo, SenderRecorder};

pub struct Publisher {
    host: EmulatedHost<PublisherNode>,
    source: MediaSource,
    input: LiveInput,
    recorder: SenderRecorder,
    stream: u32,
    /// The node's incarnation when it last ran.
    incarnation: Option<Incarnation>,
    /// A pause begins only after the publisher has been live.
    has_started: bool,
    recorded_uplink_length: u64,
    question_count: u64,
}

impl Publisher {
    pub fn new(shared: &mut Shared, now: Now, member: Member, stream: u32, instance: u32) -> Self {
        let (entropy, context) = (shared.entropy.fork(), &shared.context);
        let recorder = SenderRecorder::new(SenderInfo { stream: Some(stream), instance });
        let (signer, trust) = (context.deployment.issue_publisher(stream), context.deployment.trust.clone());
        let config = PublisherConfig { signer, trust, audit: Some(recorder.create_log()) };
        let is_immediate = instance > 0 && context.plan.scenario.simulator.is_restart_immediate;
        let is_standby = context.plan.has_standby(stream) && !is_immediate;
        let create_publisher = if is_standby { PublisherNode::new_standby } else { PublisherNode::new };
        let create_node = |now| {
            let mut node = create_publisher(config, now, entropy);
            if context.plan.get_question_time(stream).is_some() {
                let mut info = node.info().clone();
                info.accepts_questions = true;
                node.set_info(info).expect("the info has no text");
                node.enable_audience_summary();
            }
            node
        };
        Self {
            host: EmulatedHost::new(context, member, instance.into(), now, create_node),
            source: shared.create_source(
                stream,
                instance,
                &context.plan.streams[stream as usize].media,
                context.get_run_time(now),
            ),
            input: LiveInput::default(),
            recorder,
            stream,
            incarnation: None,
            has_started: false,
            recorded_uplink_length: 0,
            question_count: 0,
        }
    }

    /// Makes each incarnation of a stream with a standby an instance of its own, numbered by its start in milliseconds.
    fn follow_incarnation(&mut self, shared: &Shared, time: RunTime) {
        let incarnation = self.host.node().get_incarnation();
        let plan = &shared.context.plan;
        if incarnation != self.incarnation && plan.has_standby(self.stream) {
            let instance = (time.as_micros() / 1000) as u32;
            self.recorder.set_instance(instance);
            self.source = shared.create_source(self.stream, instance, &plan.streams[self.stream as usize].media, time);
            self.incarnation = incarnation;
            self.has_started = false;
        }
    }
}

impl Client for Publisher {
    fn links_mut(&mut self) -> &mut dyn Links {
        &mut self.host
    }

    fn advance(&mut self, shared: &mut Shared, now: Now, outbox: &mut Outbox) -> Activity {
        let (time, local_now) = (shared.context.get_run_time(now), self.host.get_local_now(now));
        self.follow_incarnation(shared, time);
        let is_capturing = now.instant >= shared.context.origin;
        while is_capturing
            && let Some(frames) = self.input.poll_frames(&mut self.source, time, self.host.node(), local_now)
        {
            let is_refused = self.host.node_mut().send_renditions(local_now, number_renditions(&frames)).is_err();
            if is_refused {
                self.source.handle_refusal(&frames[0]);
            }
            self.has_started |= !is_refused;
            self.recorder.record_pause(&mut shared.recorder, time, is_refused && self.has_started);
        }
        self.host.advance_node(now, outbox);
        self.follow_incarnation(shared, time);
        let node = self.host.node_mut();
        while let Some(event) = node.poll_event() {
            match event {
                PublisherEvent::KeyframeRequested => self.source.request_keyframe(),
                PublisherEvent::QuestionArrived => self.question_count += u64::from(node.take_question().is_some()),
                PublisherEvent::State(PublisherState::Ended(PublisherEnd::Superseded))
                    if shared.context.plan.has_standby(self.stream) => {}
                PublisherEvent::State(PublisherState::Ended(reason)) => {
                    shared
                        .recorder
                        .record
                        .errors
                        .push(format!("the publisher of stream {} ended: {reason}", self.stream));
                }
                _ => {}
            }
        }
        shared.jobs.extend(std::iter::from_fn(|| node.poll_job()).map(|job| (self.stream, job)));
        self.recorder.record_output(&mut shared.recorder, time);
        let sent_length = self.host.get_sent_length();
        let new_length = sent_length - std::mem::replace(&mut self.recorded_uplink_length, sent_length);
        shared.recorder.record.uplink_bytes += if is_capturing { new_length } else { 0 };
        shared.has_unsaved_seals = true;
        Activity::Running
    }

    fn poll_timeout(&self, context: &Context) -> Option<Instant> {
        let input_time = self.input.poll_timeout(&self.source).map(|time| context.get_instant(time));
        find_earliest([self.host.poll_node_timeout(), input_time])
    }

    fn handle_job_result(&mut self, now: Now, result: HandshakeResult) {
        let local_now = self.host.get_local_now(now);
        self.host.node_mut().handle_job_result(local_now, result);
    }

    fn finish(self: Box<Self>, shared: &mut Shared, now: Now, _exit: Exit) {
        let mut counters = self.host.node().counters();
        if let Some(summary) = self.host.node().get_status(self.host.get_local_now(now)).audience_summary {
            counters.add("question", self.question_count);
            counters.add("summary_viewer", summary.viewer_count);
            counters.add("summary_stalled", summary.stalled_count);
        }
        shared.add_counters("publisher", &counters);
        shared.add_counters("publisher", &self.input.counters);
    }
}
