//! A sender that keeps its bottleneck busy, as backpressure makes an unpaced one do.

use std::time::Duration;

use blindrelay_net::impairment::LinkProfile;
use blindrelay_proto::bundle::{FrameHeader, SealedFrame};
use blindrelay_proto::timeouts::{PING_TIMEOUT, SLOW_PING_DELAY};
use blindrelay_proto::{Bundle, StreamId, Track};
use blindrelay_session::message::Start;
use blindrelay_session::{Fanout, LinkRole};
use blindrelay_transport::Flow;

use crate::harness::{Pair, create_profile};

const MAX_BACKLOG: Duration = Duration::from_millis(500);
const BUNDLE_INTERVAL_MS: u64 = 40;
static FRAME: [u8; 4000] = [0; 4000];

/// The server sends and the client receives.
struct Transfer {
    pair: Pair,
    fanout: Fanout,
    sent_count: u64,
    received_count: u64,
}

impl Transfer {
    fn start(role: LinkRole, bandwidth_kbps: f64, seed: u64) -> Self {
        let mut pair = Pair::connect(LinkProfile { bandwidth_kbps, ..create_profile(0.0, 30.0) }, seed);
        pair.server.set_link_config(pair.server_link, role.get_config());
        pair.client.node_mut().set_link_config(pair.client_link, role.get_config());
        let mut fanout = Fanout::new(StreamId([0; 16]));
        fanout.subscribe(pair.now.instant, pair.server_link, Start::Recent(0));
        Self { pair, fanout, sent_count: 0, received_count: 0 }
    }

    /// Appends a bundle that takes a fifth of the remaining backlog, as the SDK does.
    fn append_bundle(&mut self) {
        let Self { pair, fanout, sent_count, .. } = self;
        let has_room = |frame_count: &usize| {
            let backlog =
                fanout.get_backlog(pair.now.instant, pair.server_link, 5 * frame_count * FRAME.len(), &pair.server);
            backlog.unwrap() <= MAX_BACKLOG
        };
        let header = FrameHeader::new(Track::Data, false, 0);
        let frames: Vec<_> = (0..).take_while(has_room).map(|_| SealedFrame { header, ciphertext: &FRAME }).collect();
        if !frames.is_empty() {
            *sent_count += 1;
            let bundle = Bundle { incarnation: 1, sequence: *sent_count, frames, ..Bundle::default() };
            fanout.append(pair.now.instant, bundle.encode().into(), &bundle, None);
        }
    }

    fn run_for(&mut self, duration_ms: u64, has_input: bool) {
        for elapsed_ms in 0..duration_ms {
            if has_input && elapsed_ms.is_multiple_of(BUNDLE_INTERVAL_MS) {
                self.append_bundle();
            }
            self.fanout.advance(self.pair.now.instant, &mut self.pair.server);
            self.received_count += self.pair.run_for(1).len() as u64;
        }
    }

    fn stall_receiver(&mut self, duration_ms: u64) {
        self.pair.is_client_stalled = true;
        self.run_for(duration_ms, true);
        self.pair.is_client_stalled = false;
    }

    /// Goes on for 3 s, lets the backlog drain, and returns how many bundles did not arrive.
    fn count_lost_bundles(mut self) -> u64 {
        self.run_for(3000, true);
        self.run_for(4000, false);
        assert!(self.sent_count >= 15, "sent_count is {}", self.sent_count);
        self.sent_count - self.received_count
    }
}

#[test]
fn stalls_of_the_receiver_lose_no_bundle() {
    for stalls_ms in [&[50][..], &[100], &[300], &[600], &[300, 300]] {
        for seed in 0..30 {
            let (bandwidth_kbps, start_ms) = if seed < 20 { (1600.0, 1000) } else { (400.0, 3000) };
            let mut transfer = Transfer::start(LinkRole::Call, bandwidth_kbps, seed);
            transfer.run_for(start_ms + seed * 7, true);
            for stall_ms in stalls_ms {
                transfer.stall_receiver(*stall_ms);
                transfer.run_for(30, true);
            }
            assert_eq!(transfer.count_lost_bundles(), 0, "seed {seed}, stalls_ms {stalls_ms:?}");
        }
    }
}

#[test]
fn stall_before_the_first_measurement_loses_no_bundle() {
    for seed in 0..10 {
        let mut transfer = Transfer::start(LinkRole::Call, 1600.0, seed);
        transfer.stall_receiver(300);
        assert_eq!(transfer.count_lost_bundles(), 0, "seed {seed}");
    }
}

#[test]
fn stall_of_both_ends_beyond_the_media_deadline_loses_no_bundle() {
    for role in [LinkRole::Call, LinkRole::Backbone] {
        for seed in 0..10 {
            let mut transfer = Transfer::start(role, 1600.0, seed);
            transfer.run_for(1000 + seed * 17, true);
            transfer.pair.now.instant += Duration::from_millis(1100);
            assert_eq!(transfer.count_lost_bundles(), 0, "{role:?}, seed {seed}");
        }
    }
}

#[test]
fn link_at_a_fifth_of_the_initial_rate_loses_no_bundle() {
    for role in [LinkRole::Call, LinkRole::Backbone] {
        for seed in 0..10 {
            let transfer = Transfer::start(role, 400.0, seed);
            assert_eq!(transfer.count_lost_bundles(), 0, "{role:?}, seed {seed}");
        }
    }
}

#[test]
fn backlog_counts_until_the_peer_has_been_silent_for_two_seconds() {
    let mut transfer = Transfer::start(LinkRole::Backbone, 1600.0, 1);
    transfer.run_for(1000, true);
    transfer.pair.is_client_stalled = true;
    for (duration_ms, expects_backlog) in [(1800, true), (600, false)] {
        transfer.run_for(duration_ms, false);
        let Transfer { pair, fanout, .. } = &transfer;
        assert_eq!(fanout.get_backlog(pair.now.instant, pair.server_link, 0, &pair.server).is_some(), expects_backlog);
    }
}

#[test]
fn link_that_waits_for_the_egress_limit_answers_pings() {
    let mut pair = Pair::connect_with_egress_limit(create_profile(0.0, 20.0), 1, Some(10_000.0));
    pair.run_for(1000);
    pair.server.set_link_config(pair.server_link, LinkRole::Viewer.get_config());
    // These take the limit for 2 s.
    (0..40).for_each(|_| pair.server.send_datagram(pair.server_link, &FRAME[..500]));
    assert_eq!(pair.run_for(100).len(), 40);
    pair.server.send_message(pair.server_link, Flow::Control, FRAME[..100].into());
    for _ in 0..1500 {
        assert_eq!(pair.run_for(1), []);
        let last_received = pair.client.node().get_status(pair.client_link).unwrap().last_received;
        assert!(pair.now.instant < last_received + SLOW_PING_DELAY + PING_TIMEOUT);
    }
    assert_eq!(pair.run_for(1000).len(), 1);
}
