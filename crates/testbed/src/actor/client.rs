//! What a generator's clients have in common.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;

use blindrelay_e2ee::{HandshakeJob, HandshakeResult, ReceivedFrame};
use blindrelay_proto::{Counters, Entropy, Instant, Now, Outbox, Track};

use super::emulated_host::Links;
use super::exemptions::{ExemptionCache, Route};
use super::faults::FaultTable;
use super::milestones::PlaybackMilestones;
use super::signature_cache::SharedSignatureCache;
use super::{Context, Credentials, Progress};
use crate::media::{MediaPool, MediaSource, create_grid};
use crate::plan::{Member, Plan};
use crate::record::{
    CaptureGrid, Milestone, Payload, ReceiverInfo, ReceiverRecorder, ReceiverRole, Recorder, RunTime, TransferChecker,
    ViewerKeys,
};
use crate::scenario::MediaProfile;

/// Why a generator drops a client.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exit {
    /// The client is done, or the run is over.
    Finished,
    /// A `kill` event.
    Killed,
}

/// Whether a generator keeps a client.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Activity {
    Running,
    /// It is dropped once its datagrams have crossed its links.
    Finished,
    /// It is dropped at once, with the datagrams that are in flight.
    Stopped,
}

/// Something that a generator does at a later time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Task {
    /// Starts the next instance of a client.
    Start(Member),
    /// Drops a removed viewer that has not stopped by itself, and starts its attempt to return if it makes one.
    ExpireRemoval(u32),
    /// Makes the sampled removed viewers of this stream try their tickets again.
    RetryRemoved(u32),
}

/// The state that the clients of one generator share.
pub struct Shared {
    pub context: Arc<Context>,
    pub recorder: Recorder,
    pub faults: FaultTable,
    pub exemption_cache: ExemptionCache,
    pub credentials: Credentials,
    pub entropy: Entropy,
    pub pool: Arc<MediaPool>,
    /// One for each stream.
    pub signature_caches: BTreeMap<u32, Arc<SharedSignatureCache>>,
    /// The secrets and the newest accepted position of each killed viewer, for its next instance.
    pub killed_viewers: BTreeMap<u32, (ViewerKeys, Option<(u32, u32)>)>,
    /// The viewers whose removal the administrator must request.
    pub removal_queue: Vec<u32>,
    /// Handshakes, with the stream of their publisher or the index of their distributor.
    pub jobs: VecDeque<(u32, HandshakeJob)>,
    /// Whether a publisher has recorded something that must reach storage before its next datagram leaves.
    pub has_unsaved_seals: bool,
    /// The product's counters of clients that are gone, by role.
    pub counters: BTreeMap<&'static str, Counters>,
    /// The totals so far. Its gauges are zero.
    pub progress: Progress,
    /// By time and then in the order of insertion.
    pub tasks: BTreeMap<(Instant, u64), Task>,
    pub task_count: u64,
}

impl Shared {
    pub fn schedule_task(&mut self, time: Instant, task: Task) {
        self.task_count += 1;
        self.tasks.insert((time, self.task_count), task);
    }

    pub fn add_counters(&mut self, role: &'static str, counters: &Counters) {
        self.counters.entry(role).or_default().merge(counters);
    }

    pub fn create_source(&self, id: u32, instance: u32, profile: &MediaProfile, start: RunTime) -> MediaSource {
        MediaSource::new(self.pool.clone(), self.context.plan.scenario.seed, id, instance, profile, start)
    }
}

/// A client with a socket of its own.
pub trait Client {
    /// Returns the client's node behind its links.
    fn links_mut(&mut self) -> &mut dyn Links;

    /// Returns the recorder of what the client receives.
    fn sink_mut(&mut self) -> Option<&mut Sink> {
        None
    }

    fn handle_datagram(&mut self, shared: &Shared, now: Now, source: SocketAddr, datagram: &mut [u8]) {
        if let Some(sink) = self.sink_mut() {
            sink.recorder.record_wire_bytes(&shared.recorder, shared.context.get_run_time(now), datagram.len());
        }
        self.links_mut().handle_datagram(now, source, datagram);
    }

    /// Acts as its user would, advances the node and records its events.
    fn advance(&mut self, shared: &mut Shared, now: Now, outbox: &mut Outbox) -> Activity;

    /// Returns when `advance` must run next. The datagrams that the client has sent do not count.
    fn poll_timeout(&self, context: &Context) -> Option<Instant>;

    fn handle_job_result(&mut self, _now: Now, _result: HandshakeResult) {}

    /// Adds the client to the gauges of `progress`.
    fn add_progress(&self, _progress: &mut Progress) {}

    /// Completes the client's record.
    fn finish(self: Box<Self>, shared: &mut Shared, now: Now, exit: Exit);
}

/// Checks and records the frames that one client accepts from one source.
pub struct Sink {
    pub recorder: ReceiverRecorder,
    pub transfer_checker: TransferChecker,
    source_id: u32,
    grid: CaptureGrid,
    route: Route,
    playback: PlaybackMilestones,
}

impl Sink {
    /// Returns the sink of the viewer or call party `member`.
    pub fn new(plan: &Plan, member: Member, start: RunTime) -> Self {
        let (role, sender, profile) = match member {
            Member::Viewer(index) => {
                let stream = plan.viewers[index as usize].stream;
                (ReceiverRole::Viewer { stream }, Member::Publisher(stream), &plan.streams[stream as usize].media)
            }
            Member::Caller(call) => (ReceiverRole::Caller, Member::Listener(call), &plan.calls[call as usize].media),
            Member::Listener(call) => (ReceiverRole::Listener, Member::Caller(call), &plan.calls[call as usize].media),
            _ => unreachable!("{member} receives no media"),
        };
        let source_id = plan.get_source_id(sender);
        let grid = create_grid(source_id, profile);
        let info = ReceiverInfo { member, role, link: plan.get_base_link(member), grid };
        Self {
            recorder: ReceiverRecorder::new(info, start),
            transfer_checker: TransferChecker::default(),
            source_id,
            grid,
            route: Route::new(member, sender, profile),
            playback: PlaybackMilestones::default(),
        }
    }

    pub fn record_milestone(&mut self, time: RunTime, milestone: Milestone) {
        self.playback.milestones.push((time, milestone));
    }

    pub fn take_milestones(&mut self) -> Vec<(RunTime, Milestone)> {
        std::mem::take(&mut self.playback.milestones)
    }

    /// See [`ReceiverRecorder::record_arrivals`].
    pub fn record_arrivals(&mut self, time: RunTime) {
        let earlier_count = self.recorder.arrival_count();
        self.recorder.record_arrivals(time);
        if self.recorder.arrival_count() > earlier_count {
            self.playback.record_arrival(time);
        }
    }

    /// Gives the recorder the exemptions that follow from the faults announced so far.
    pub fn update_exemptions(&mut self, shared: &mut Shared) {
        self.recorder.set_exemptions(shared.exemption_cache.get_exemptions(
            &shared.context,
            &shared.faults,
            self.route,
        ));
    }

    pub fn record_frame(&mut self, shared: &mut Shared, time: RunTime, received: &ReceivedFrame) {
        let mut payload = shared.pool.verify_frame(self.source_id, &self.grid, &received.frame);
        if received.frame.track == Track::Data {
            return self.transfer_checker.check_frame(&mut shared.recorder.record.outcomes, time, payload);
        }
        self.transfer_checker.check_live_frame(&mut shared.recorder.record.outcomes, time, payload);
        // A call party sends only its highest rendition, under the number 1.
        let has_rendition = received.frame.track == Track::Video && self.route.is_broadcast();
        if matches!(payload, Payload::Genuine(stamp) if has_rendition && received.rendition != stamp.rendition + 1) {
            payload = Payload::Corrupt;
        }
        self.recorder.record_frame(&mut shared.recorder, time, received, payload);
        self.playback.record_frame(time);
        shared.progress.frame_count += 1;
    }

    pub fn record_relay(&mut self, shared: &mut Shared, time: RunTime, address: SocketAddr) {
        if let Some(index) = shared.context.deployment.topology.find_relay(address) {
            self.recorder.record_relay(&mut shared.recorder, time, index);
            self.record_milestone(time, Milestone::Relay(index));
        }
    }

    pub fn finish(mut self, shared: &mut Shared, time: RunTime, exit: Exit) {
        if exit == Exit::Killed {
            self.recorder.close(&mut shared.recorder, time);
        }
        self.recorder.finish(&mut shared.recorder, time);
    }
}
