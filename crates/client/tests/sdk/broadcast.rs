use std::time::Duration;

use blindrelay_client::{
    Error, Frame, NetworkOptions, Publisher, PublisherConfig, PublisherEnd, PublisherEvent, PublisherState, SealError,
    Track, UplinkHealth, Viewer, ViewerEnd, ViewerEvent, ViewerState,
};
use blindrelay_proto::Role;

use crate::cluster::{CHANNEL, Cluster, get_loopback_options};
use crate::{build_frame, get_lossy_options, run_while_sending, verify_frame, wait_for_event};

pub const FRAME_INTERVAL: Duration = Duration::from_millis(10);

pub async fn start_publisher(cluster: &Cluster) -> Publisher {
    start_publisher_with(cluster, &get_loopback_options()).await
}

pub async fn start_publisher_with(cluster: &Cluster, options: &NetworkOptions) -> Publisher {
    let signer = cluster.issue_signer(Role::Publisher(CHANNEL));
    let config = PublisherConfig { signer, trust: cluster.trust.clone(), audit: None };
    let publisher = Publisher::start(config, options).unwrap();
    wait_for_event!(publisher, PublisherEvent::State(PublisherState::Live));
    publisher
}

/// Receives `frame_count` intact frames in order, and returns the index of the last.
async fn receive_frames(viewer: &Viewer, frame_count: usize) -> u64 {
    let mut indices = Vec::new();
    while indices.len() < frame_count {
        indices.push(wait_for_event!(viewer, ViewerEvent::Frame(received) => verify_frame(&received.frame)));
    }
    assert!(indices.is_sorted_by(|earlier, later| earlier < later), "{indices:?}");
    indices[frame_count - 1]
}

pub async fn wait_for_session_count(publisher: &Publisher, expected_count: usize) {
    while publisher.get_stats().await.unwrap().session_count != expected_count {
        tokio::time::sleep(FRAME_INTERVAL).await;
    }
}

#[tokio::test]
async fn viewers_play_and_send_the_leave_signal_on_close_and_on_drop() {
    let cluster = Cluster::start();
    let publisher = start_publisher(&cluster).await;
    let start_viewer = |options| Viewer::start(cluster.issue_ticket(), &options).unwrap();
    let [closed, dropped, lossy] =
        [get_loopback_options(), get_loopback_options(), get_lossy_options()].map(start_viewer);
    let body = async {
        tokio::join!(receive_frames(&closed, 100), receive_frames(&dropped, 100), receive_frames(&lossy, 100));
        wait_for_session_count(&publisher, 3).await;
        closed.close().await;
        drop(dropped);
        wait_for_session_count(&publisher, 1).await;
    };
    run_while_sending(async |frame| publisher.send_frame(frame).await, FRAME_INTERVAL, body).await;
    wait_for_event!(closed, ViewerEvent::State(ViewerState::Ended(ViewerEnd::Left)));
    assert!(closed.next_event().await.is_none());

    // A frame that is sent just before `close` still arrives.
    let last_counter = publisher.send_frame(build_frame(1)).await.unwrap();
    publisher.close().await;
    wait_for_event!(lossy, ViewerEvent::Frame(received) if received.position.counter == last_counter);
    wait_for_event!(publisher, PublisherEvent::State(PublisherState::Ended(PublisherEnd::Stopped)));
    assert!(matches!(publisher.send_frame(build_frame(2)).await, Err(Error::Closed)));
}

#[tokio::test]
async fn slow_consumer_gets_an_exact_gap() {
    let cluster = Cluster::start();
    let publisher = start_publisher(&cluster).await;
    let viewer = Viewer::start(cluster.issue_ticket(), &get_loopback_options()).unwrap();
    let body = async {
        let mut next_counter = wait_for_event!(viewer, ViewerEvent::Frame(received) => received.position.counter + 1);
        while viewer.get_counters().await.unwrap().get("slow_consumer_frame_dropped") < 100 {
            tokio::time::sleep(FRAME_INTERVAL).await;
        }
        let (mut missing_count, mut received_count) = (0, 0);
        while received_count < 1100 {
            match viewer.next_event().await.unwrap() {
                ViewerEvent::Gap { frame_count } => {
                    missing_count += frame_count;
                    next_counter += frame_count;
                }
                ViewerEvent::Frame(received) => {
                    assert_eq!(received.position.counter, next_counter);
                    next_counter += 1;
                    received_count += 1;
                }
                _ => {}
            }
        }
        assert!(missing_count >= 100);
    };
    run_while_sending(async |frame| publisher.send_frame(frame).await, Duration::from_millis(1), body).await;
}

#[tokio::test]
async fn viewer_leaves_a_draining_relay() {
    let cluster = Cluster::start();
    let publisher = start_publisher(&cluster).await;
    let viewer = Viewer::start(cluster.issue_ticket(), &get_loopback_options()).unwrap();
    let body = async {
        let first_address = wait_for_event!(viewer, ViewerEvent::RelayChanged { address } => address);
        let last_index = receive_frames(&viewer, 10).await;
        let relay = cluster.relays.iter().find(|relay| relay.local_address() == first_address).unwrap();
        relay.start_drain();
        while !relay.is_drained() {
            tokio::time::sleep(FRAME_INTERVAL).await;
        }
        wait_for_event!(viewer, ViewerEvent::RelayChanged { address } if address != first_address);
        assert!(receive_frames(&viewer, 100).await > last_index);
    };
    run_while_sending(async |frame| publisher.send_frame(frame).await, FRAME_INTERVAL, body).await;
}

#[tokio::test]
async fn publisher_refuses_frames_without_the_roster() {
    let mut cluster = Cluster::start();
    let publisher = start_publisher(&cluster).await;
    publisher.send_frame(build_frame(0)).await.unwrap();
    cluster.stop_roster();
    wait_for_event!(publisher, PublisherEvent::State(PublisherState::Paused));
    assert!(matches!(publisher.send_frame(build_frame(1)).await, Err(Error::Seal(SealError::Paused))));
}

#[tokio::test]
async fn viewer_learns_the_end_of_a_broadcast_and_resumes_with_the_next_publisher() {
    let cluster = Cluster::start();
    let viewer = Viewer::start(cluster.issue_ticket(), &get_loopback_options()).unwrap();
    for _ in 0..2 {
        let publisher = start_publisher(&cluster).await;
        run_while_sending(async |frame| publisher.send_frame(frame).await, FRAME_INTERVAL, receive_frames(&viewer, 5))
            .await;
        let status = publisher.get_status().await.unwrap();
        assert_eq!((status.state, status.audience.admission_count), (PublisherState::Live, 1));
        assert!(status.input.frame_count >= 5 && status.sent_byte_count > status.input.byte_count / 2);
        assert!(status.uplink.is_some() && status.roster_view_age.is_some());
        publisher.close().await;
        wait_for_event!(viewer, ViewerEvent::State(ViewerState::BroadcastEnded));
    }
}

#[tokio::test]
async fn standby_takes_over_from_a_stopped_publisher_and_yields_to_a_new_one() {
    let cluster = Cluster::start();
    let viewer = Viewer::start(cluster.issue_ticket(), &get_loopback_options()).unwrap();
    let mut active = start_publisher(&cluster).await;
    let signer = cluster.issue_signer(Role::Publisher(CHANNEL));
    let config = PublisherConfig { signer, trust: cluster.trust.clone(), audit: None };
    let standby = Publisher::start_standby(config, &get_loopback_options()).unwrap();
    let mut last_incarnation = None;
    for _ in 0..2 {
        wait_for_event!(standby, PublisherEvent::State(PublisherState::Standby));
        assert!(matches!(standby.send_frame(build_frame(0)).await, Err(Error::Seal(SealError::Paused))));
        active.close().await;
        wait_for_event!(active, PublisherEvent::State(PublisherState::Ended(PublisherEnd::Stopped)));
        wait_for_event!(standby, PublisherEvent::State(PublisherState::Live));
        let receive_frame = async {
            wait_for_event!(viewer, ViewerEvent::Frame(received)
                if Some(received.position.incarnation) > last_incarnation => received.position.incarnation)
        };
        let send_frame = async |frame| standby.send_frame(frame).await;
        last_incarnation = Some(run_while_sending(send_frame, FRAME_INTERVAL, receive_frame).await);
        active = start_publisher(&cluster).await;
    }
}

#[tokio::test]
async fn publisher_without_a_relay_says_so_and_does_not_end_the_current_one() {
    let mut cluster = Cluster::start();
    let current = start_publisher(&cluster).await;
    cluster.relays.clear();
    let signer = cluster.issue_signer(Role::Publisher(CHANNEL));
    let config = PublisherConfig { signer, trust: cluster.trust.clone(), audit: None };
    let second_publisher = Publisher::start(config, &get_loopback_options()).unwrap();
    wait_for_event!(second_publisher, PublisherEvent::State(PublisherState::Unreachable));
    wait_for_event!(current, PublisherEvent::State(PublisherState::Unreachable));
    assert_eq!(second_publisher.get_status().await.unwrap().roster_view_age, None);
    assert_eq!(current.get_status().await.unwrap().state, PublisherState::Unreachable);
}

#[tokio::test]
async fn viewer_that_restarts_without_its_position_gets_no_frame_again() {
    let cluster = Cluster::start();
    let publisher = start_publisher(&cluster).await;
    let config = cluster.issue_ticket();
    let body = async {
        let mut last_position = None;
        for _ in 0..3 {
            let viewer = Viewer::start(config.clone(), &get_loopback_options()).unwrap();
            let first_position = wait_for_event!(viewer, ViewerEvent::Frame(received) => received.position);
            assert!(Some(first_position) > last_position, "{first_position:?} follows {last_position:?}");
            // The relay starts the next run at this keyframe.
            let counter = publisher.send_frame(build_frame(0)).await.unwrap();
            last_position = wait_for_event!(
                viewer,
                ViewerEvent::Frame(received) if received.position.counter >= counter => Some(received.position)
            );
        }
    };
    run_while_sending(async |_| publisher.send_frame(build_frame(1)).await, FRAME_INTERVAL, body).await;
}

#[tokio::test]
async fn standby_that_refused_a_picture_requests_a_keyframe_when_it_takes_over() {
    let cluster = Cluster::start();
    let active = start_publisher(&cluster).await;
    let signer = cluster.issue_signer(Role::Publisher(CHANNEL));
    let config = PublisherConfig { signer, trust: cluster.trust.clone(), audit: None };
    let standby = Publisher::start_standby(config, &get_loopback_options()).unwrap();
    wait_for_event!(standby, PublisherEvent::State(PublisherState::Standby));
    assert!(matches!(standby.send_frame(build_frame(0)).await, Err(Error::Seal(SealError::Paused))));
    active.close().await;
    wait_for_event!(standby, PublisherEvent::KeyframeRequested);
}

#[tokio::test]
async fn close_reports_the_video_that_a_relay_is_still_omitting() {
    let cluster = Cluster::start();
    let publisher = start_publisher(&cluster).await;
    for options in [get_loopback_options(), get_lossy_options()] {
        let viewer = Viewer::start(cluster.issue_ticket(), &options).unwrap();
        let (mut counters, mut missing_count) = (Vec::new(), 0);
        let body = async {
            while let Some(event) = viewer.next_event().await {
                match event {
                    ViewerEvent::Frame(received) => counters.push(received.position.counter),
                    ViewerEvent::Gap { frame_count } | ViewerEvent::VideoGap { frame_count } => {
                        missing_count += frame_count
                    }
                    _ => {}
                }
                if counters.len() == 50 {
                    viewer.close().await;
                }
            }
        };
        // A relay sends no picture before a keyframe.
        let send_frame =
            async |frame| publisher.send_frame(blindrelay_client::Frame { is_keyframe: false, ..frame }).await;
        run_while_sending(send_frame, FRAME_INTERVAL, body).await;
        assert_eq!(counters.len() as u64 + missing_count, counters.last().unwrap() - counters[0] + 1);
    }
}

#[tokio::test]
async fn uplink_without_room_for_the_video_is_poor() {
    let cluster = Cluster::start();
    let mut options = get_loopback_options();
    options.link.bandwidth_kbps = 300.0;
    let publisher = start_publisher_with(&cluster, &options).await;
    for index in 0_u32.. {
        for (track, length) in [(Track::Audio, 80), (Track::Video, 10_000)] {
            let frame = Frame { track, is_keyframe: index.is_multiple_of(50), payload: vec![0; length].into() };
            // A frame is refused while it is late or the publisher pauses.
            let _ = publisher.send_live_frame(frame, std::time::Instant::now()).await;
        }
        let status = publisher.get_status().await.unwrap();
        if status.uplink.is_some_and(|uplink| uplink.health == UplinkHealth::Poor) {
            break;
        }
        assert!(index < 4500, "{status:?}");
        tokio::time::sleep(FRAME_INTERVAL * 2).await;
    }
}
