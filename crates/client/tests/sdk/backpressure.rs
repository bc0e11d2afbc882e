//! A sender that does not pace its frames is slowed to the rate of its link.

use blindrelay_client::{
    Call, CallEvent, Error, Frame, LinkProfile, NetworkOptions, Publisher, Track, Viewer, ViewerEvent,
};

use crate::broadcast::{FRAME_INTERVAL, start_publisher_with};
use crate::call::start_reporter;
use crate::cluster::{Cluster, get_loopback_options};
use crate::{TIMEOUT, run_while_sending, wait_for_event};

/// These frames take 5 s at the rate of [`get_slow_options`], which is longer than the sender's cache retains them.
const FRAME_COUNT: u64 = 250;
const FRAME_LENGTH: usize = 4000;

fn get_slow_options() -> NetworkOptions {
    NetworkOptions { link: LinkProfile { bandwidth_kbps: 1600.0, ..Default::default() }, ..get_loopback_options() }
}

async fn send_unpaced_frames(send_frame: impl AsyncFn(Frame) -> Result<u64, Error>) {
    let frame = Frame { track: Track::Data, is_keyframe: false, payload: vec![0; FRAME_LENGTH].into() };
    for _ in 0..FRAME_COUNT {
        tokio::time::timeout(TIMEOUT, send_frame(frame.clone())).await.unwrap().unwrap();
    }
}

async fn start_broadcast(cluster: &Cluster) -> (Publisher, Viewer) {
    let publisher = start_publisher_with(cluster, &get_slow_options()).await;
    let viewer = Viewer::start(cluster.issue_ticket(), &get_loopback_options()).unwrap();
    let first_frame = async { wait_for_event!(viewer, ViewerEvent::Frame(_)) };
    run_while_sending(async |frame| publisher.send_frame(frame).await, FRAME_INTERVAL, first_frame).await;
    (publisher, viewer)
}

#[tokio::test]
async fn viewer_receives_every_frame_of_an_unpaced_publisher() {
    let cluster = Cluster::start_with(&[1], 100);
    let (publisher, viewer) = start_broadcast(&cluster).await;
    send_unpaced_frames(async |frame| publisher.send_frame(frame).await).await;
    publisher.close().await;
    for _ in 0..FRAME_COUNT {
        wait_for_event!(viewer, ViewerEvent::Frame(received) if received.frame.track == Track::Data);
    }
}

#[tokio::test]
async fn reporter_receives_every_frame_of_an_unpaced_source() {
    let cluster = Cluster::start_with(&[1], 100);
    let (reporter, invite, entry) = start_reporter(&cluster);
    reporter.set_invites([entry]).await.unwrap();
    let source = Call::dial(invite, &get_slow_options()).unwrap();
    wait_for_event!(source, CallEvent::RelayChanged { .. });
    send_unpaced_frames(async |frame| source.send_frame(frame).await).await;
    for _ in 0..FRAME_COUNT {
        wait_for_event!(reporter, CallEvent::Frame(_));
    }
}

#[tokio::test]
async fn send_frame_completes_without_a_relay() {
    let mut cluster = Cluster::start_with(&[1], 100);
    let (publisher, _viewer) = start_broadcast(&cluster).await;
    cluster.relays.clear();
    send_unpaced_frames(async |frame| publisher.send_frame(frame).await).await;
}
