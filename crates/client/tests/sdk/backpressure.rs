//! A sender that does not pace its frames is slowed to the rate of its link, and a live one drops frames.

use std::time::{Duration, Instant};

use blindrelay_client::store::create_invite;
use blindrelay_client::{
    Call, CallEvent, CallState, Error, Frame, LinkProfile, NetworkOptions, Publisher, Track, Viewer, ViewerEvent,
};
use blindrelay_proto::{Entropy, Role};

use crate::broadcast::{FRAME_INTERVAL, start_publisher_with};
use crate::call::{start_reporter, wait_for_safety_code};
use crate::cluster::{Cluster, get_expiry, get_loopback_options};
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
    let start = Instant::now();
    cluster.relays.clear();
    send_unpaced_frames(async |frame| publisher.send_frame(frame).await).await;
    assert!(start.elapsed() > Duration::from_secs(1), "backpressure ended after {:?} of silence", start.elapsed());
}

#[tokio::test]
async fn live_frames_at_twice_the_link_rate_are_dropped_instead_of_delayed() {
    const LIVE_FRAME_COUNT: u32 = 400;
    let cluster = Cluster::start_with(&[1], 100);
    let (reporter, invite, entry) = start_reporter(&cluster);
    reporter.set_invites([entry]).await.unwrap();
    let source = Call::dial(invite, &get_slow_options()).unwrap();
    wait_for_event!(source, CallEvent::RelayChanged { .. });
    let start = Instant::now();
    let get_capture_time = |index| start + FRAME_INTERVAL * index;
    let send_frames = async {
        let mut late_count = 0;
        for index in 0..LIVE_FRAME_COUNT {
            tokio::time::sleep_until(get_capture_time(index).into()).await;
            let payload = index.to_le_bytes().repeat(FRAME_LENGTH / 4).into();
            let frame = Frame { track: Track::Audio, is_keyframe: false, payload };
            match source.send_live_frame(frame, get_capture_time(index)).await {
                Err(Error::Late) => late_count += 1,
                result => drop(result.unwrap()),
            }
        }
        let counters = source.get_counters().await.unwrap();
        source.close().await;
        reporter.close().await;
        (late_count, counters)
    };
    let receive_frames = async {
        let mut ages = Vec::new();
        while let Some(event) = reporter.next_event().await {
            if let CallEvent::Frame(received) = event {
                let index = u32::from_le_bytes(*received.frame.payload.first_chunk().unwrap());
                ages.push(get_capture_time(index).elapsed());
            }
        }
        ages
    };
    let ((late_count, counters), ages) = tokio::join!(send_frames, receive_frames);
    let max_age = *ages.iter().max().unwrap();
    assert!(max_age < Duration::from_millis(2300), "max_age is {max_age:?}");
    assert!(ages.len() > LIVE_FRAME_COUNT as usize / 5, "{} frames arrived", ages.len());
    assert!(late_count > 0);
    assert_eq!(counters.get("late_frame_dropped"), late_count);
}

#[tokio::test]
async fn dropping_a_call_hangs_up_while_its_handles_wait_to_send() {
    let cluster = Cluster::start_with(&[1], 100);
    let signer = cluster.issue_signer(Role::Reporter);
    let (invite, entry) = create_invite(&signer, &cluster.trust, get_expiry(), &mut Entropy::from_system());
    let reporter = Call::listen(signer, cluster.trust.clone(), [entry], &get_slow_options()).unwrap();
    let source = Call::dial(invite, &get_loopback_options()).unwrap();
    let handle = reporter.get_handle(wait_for_event!(reporter, CallEvent::Incoming { call, .. } => call));
    wait_for_safety_code(&reporter).await;
    let frame = Frame { track: Track::Data, is_keyframe: false, payload: vec![0; FRAME_LENGTH].into() };
    let tasks =
        Vec::from_iter(std::iter::repeat_n((handle, frame), 32).map(|(handle, frame)| {
            tokio::spawn(async move { while handle.send_frame(frame.clone()).await.is_ok() {} })
        }));
    wait_for_event!(source, CallEvent::Frame(_));
    drop(reporter);
    tokio::time::timeout(TIMEOUT, futures_util::future::join_all(tasks)).await.expect("the handles still send");
    wait_for_event!(source, CallEvent::State(CallState::Ended(_)));
}
