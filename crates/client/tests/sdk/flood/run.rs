//! A broadcast of about 1.2 Mbit/s through one relay thread, while its relay or its publisher is flooded.

use std::net::UdpSocket;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use blindrelay_client::{Frame, NetworkOptions, Publisher, PublisherConfig, Track, Viewer, ViewerEvent};
use blindrelay_proto::{Contact, Role};

use super::source::{Source, SourceTotals, Traffic};
use crate::cluster::{CHANNEL, Cluster, get_loopback_options};

/// Only a broken run waits this long for its viewers.
const VIEWER_TIMEOUT: Duration = Duration::from_secs(30);

/// The socket that receives the flood.
#[derive(Clone, Copy, Debug)]
pub enum Target {
    Relay,
    Publisher,
}

#[derive(Clone, Copy, Debug)]
pub struct Flood {
    pub traffic: Traffic,
    pub target: Target,
    /// Units per second, over all sources.
    pub rate: f64,
    pub source_count: u8,
    pub duration: Duration,
}

/// What happened during a flood.
#[derive(Debug, Default)]
pub struct Outcome {
    pub totals: SourceTotals,
    /// The frames that the publisher accepted.
    pub sealed_count: usize,
    /// The frames that the publisher refused.
    pub paused_count: usize,
    /// For each viewer, the delay of each frame that it received.
    pub delays: Vec<Vec<Duration>>,
    /// The time to the first frame of a viewer that started halfway through the flood.
    pub join_duration: Option<Duration>,
    pub max_unconfirmed_count: usize,
    pub max_pending_handshake_count: usize,
}

/// When a frame was sent, relative to the flood. It is the first byte of the payload.
#[derive(Clone, Copy)]
enum Phase {
    Before,
    During,
    After,
}

pub struct Broadcast {
    pub cluster: Cluster,
    pub publisher: Publisher,
    publisher_contact: Contact,
    origin: Instant,
    ticker: tokio::time::Interval,
    tick_count: u64,
}

impl Broadcast {
    pub fn start() -> Self {
        let cluster = Cluster::start_with(&[1], 2500);
        let signer = cluster.issue_signer(Role::Publisher(CHANNEL));
        // Another socket may take the port before the publisher binds it.
        let start_publisher = |_| {
            let address = UdpSocket::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
            let config = PublisherConfig { signer: signer.clone(), trust: cluster.trust.clone(), audit: None };
            let options = NetworkOptions { bind_address: Some(address), ..Default::default() };
            Some((
                Publisher::start(config, &options).ok()?,
                Contact { address, key: signer.identity.public().exchange },
            ))
        };
        let (publisher, publisher_contact) = (0..10).find_map(start_publisher).expect("no port in 10 attempts");
        let ticker = tokio::time::interval(Duration::from_millis(20));
        Self { cluster, publisher, publisher_contact, origin: Instant::now(), ticker, tick_count: 0 }
    }

    /// Starts `viewer_count` viewers, and runs `flood` once all of them are playing.
    pub async fn run_flood(&mut self, viewer_count: usize, flood: Flood) -> Outcome {
        let sources = self.create_sources(flood);
        let playing_count = Arc::new(AtomicUsize::new(0));
        let viewers: Vec<_> = (0..viewer_count).map(|_| self.spawn_viewer(playing_count.clone())).collect();
        let deadline = Instant::now() + VIEWER_TIMEOUT;
        while playing_count.load(Ordering::Relaxed) < viewer_count {
            assert!(Instant::now() < deadline, "{playing_count:?} of {viewer_count} viewers play before the flood");
            self.send_frames(Phase::Before).await;
        }

        let (rate, start) = (flood.rate / f64::from(flood.source_count), Instant::now());
        let threads: Vec<_> =
            sources.into_iter().map(|source| thread::spawn(move || source.send_flood(rate, flood.duration))).collect();
        let (mut outcome, mut joiner) = (Outcome::default(), None);
        while joiner.is_none() || !threads.iter().all(JoinHandle::is_finished) {
            let (sealed_count, paused_count) = self.send_frames(Phase::During).await;
            outcome.sealed_count += sealed_count;
            outcome.paused_count += paused_count;
            let stats = self.publisher.get_stats().await.unwrap();
            outcome.max_unconfirmed_count = outcome.max_unconfirmed_count.max(stats.unconfirmed_count);
            outcome.max_pending_handshake_count =
                outcome.max_pending_handshake_count.max(stats.pending_handshake_count);
            if joiner.is_none() && start.elapsed() >= flood.duration / 2 {
                joiner = Some(self.spawn_viewer(playing_count.clone()));
            }
        }
        for totals in threads.into_iter().map(|thread| thread.join().unwrap()) {
            outcome.totals.sent_count += totals.sent_count;
            outcome.totals.answered_count += totals.answered_count;
        }

        let deadline = Instant::now() + VIEWER_TIMEOUT;
        while Instant::now() < deadline && !viewers.iter().chain(&joiner).all(|viewer| viewer.is_finished()) {
            self.send_frames(Phase::After).await;
        }
        for viewer in viewers {
            assert!(viewer.is_finished(), "a viewer has no frame {VIEWER_TIMEOUT:?} after the flood");
            outcome.delays.push(viewer.await.unwrap().1);
        }
        if let Some(joiner) = joiner.filter(|joiner| joiner.is_finished()) {
            outcome.join_duration = joiner.await.unwrap().0;
        }
        outcome
    }

    fn create_sources(&self, flood: Flood) -> Vec<Source> {
        let target = match flood.target {
            Target::Relay => self.cluster.trust.manifest().unwrap().relays[0].contact,
            Target::Publisher => self.publisher_contact,
        };
        let ticket_count = match flood.traffic {
            Traffic::ViewerHandshake { ticket_count, .. } => ticket_count.div_ceil(flood.source_count.into()),
            _ => 0,
        };
        let issue_tickets = || (0..ticket_count).map(|_| self.cluster.issue_ticket().access).collect();
        (0..flood.source_count).map(|index| Source::new(index, flood.traffic, target, issue_tickets())).collect()
    }

    /// Plays until the first frame after the flood. The task returns the time to its first frame, and the delays of
    /// the frames that were sent during the flood.
    fn spawn_viewer(
        &self,
        playing_count: Arc<AtomicUsize>,
    ) -> tokio::task::JoinHandle<(Option<Duration>, Vec<Duration>)> {
        let viewer = Viewer::start(self.cluster.issue_ticket(), &get_loopback_options()).unwrap();
        let (origin, start) = (self.origin, Instant::now());
        tokio::spawn(async move {
            let (mut join_duration, mut delays) = (None, Vec::new());
            let mut has_keyframe = false;
            while let Some(event) = viewer.next_event().await {
                let ViewerEvent::Frame(received) = event else { continue };
                join_duration.get_or_insert_with(|| start.elapsed());
                // A viewer gets no video before its first keyframe.
                if received.frame.is_keyframe && !has_keyframe {
                    has_keyframe = true;
                    playing_count.fetch_add(1, Ordering::Relaxed);
                }
                let (phase, send_time) = received.frame.payload.split_first().unwrap();
                if *phase == Phase::During as u8 {
                    delays.push(
                        origin.elapsed() - Duration::from_micros(u64::from_le_bytes(*send_time.first_chunk().unwrap())),
                    );
                } else if *phase == Phase::After as u8 {
                    break;
                }
            }
            (join_duration, delays)
        })
    }

    /// Sends the frames of the next 20 ms: audio, and on every second tick video with a keyframe every 2 s. Returns
    /// how many the publisher accepted and how many it refused.
    async fn send_frames(&mut self, phase: Phase) -> (usize, usize) {
        let send_time = self.ticker.tick().await.into_std().saturating_duration_since(self.origin);
        let is_keyframe = self.tick_count.is_multiple_of(100);
        let video = (Track::Video, is_keyframe, if is_keyframe { 42_000 } else { 5_250 });
        let frames = [(Track::Audio, false, 80), video];
        let frames = &frames[..if self.tick_count.is_multiple_of(2) { 2 } else { 1 }];
        self.tick_count += 1;
        let mut sealed_count = 0;
        for &(track, is_keyframe, length) in frames {
            let mut payload = vec![phase as u8; length];
            payload[1..9].copy_from_slice(&(send_time.as_micros() as u64).to_le_bytes());
            let result = self.publisher.send_frame(Frame { track, is_keyframe, payload: payload.into() }).await;
            sealed_count += usize::from(result.is_ok());
        }
        (sealed_count, frames.len() - sealed_count)
    }
}
