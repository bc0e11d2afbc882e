//! Each frame that a [`Publisher`](blindrelay_client::Publisher) is given arrives or is in exactly one drop counter.

use std::time::Instant;

use blindrelay_client::{Error, Frame, LinkProfile, NetworkOptions, OutgoingFrame, SealError, Track};
use blindrelay_client::{Viewer, ViewerEvent};
use blindrelay_proto::Entropy;

use crate::broadcast::{FRAME_INTERVAL, start_publisher, start_publisher_with};
use crate::cluster::{Cluster, get_loopback_options};
use crate::{build_frame, run_while_sending, wait_for_event};

/// Longer than the frames of [`build_frame`], which precede the input.
const MIN_FRAME_LENGTH: u64 = 4000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Stop {
    AfterDelivery,
    AfterInput,
    /// The relay exits in the middle of the input.
    WithoutRelay,
}

async fn check_sum(seed: u64, is_live: bool, stop: Stop) {
    let mut entropy = Entropy::from_seed(seed);
    let mut draw_number = |end: u64| entropy.generate_u64() % end;
    let mut cluster = Cluster::start_with(&[1], 100);
    let link = LinkProfile {
        bandwidth_kbps: (1000 + draw_number(1000)) as f64,
        rtt_ms: draw_number(100) as f64,
        ..Default::default()
    };
    let publisher = start_publisher_with(&cluster, &NetworkOptions { link, ..get_loopback_options() }).await;
    let viewer = Viewer::start(cluster.issue_ticket(), &get_loopback_options()).unwrap();
    let first_picture = async { wait_for_event!(viewer, ViewerEvent::Frame(received) if received.rendition > 0) };
    let send_frame =
        async |frame| publisher.send_renditions(vec![OutgoingFrame::from(frame)], is_live.then(Instant::now)).await;
    let ignore_lateness = |error| if matches!(error, Error::Late) { Ok(()) } else { Err(error) };
    run_while_sending(
        async |frame: Frame| send_frame(frame).await.or_else(ignore_lateness).map(|()| 0),
        FRAME_INTERVAL,
        first_picture,
    )
    .await;
    // This send follows one that the end of `run_while_sending` may have left queued.
    send_frame(build_frame(1)).await.or_else(ignore_lateness).unwrap();
    let initial = publisher.wait_for_delivery().await;

    let (input_count, mut refused_count) = (60 + draw_number(40), 0);
    for index in 0..input_count {
        if stop == Stop::WithoutRelay && index == input_count / 2 {
            cluster.relays.clear();
        }
        let track = [Track::Video, Track::Audio, Track::Data][draw_number(3) as usize];
        let payload = vec![0; (MIN_FRAME_LENGTH + draw_number(8000)) as usize].into();
        match send_frame(Frame { track, is_keyframe: false, payload }).await {
            Err(Error::Late | Error::Seal(SealError::Paused)) => refused_count += 1,
            result => result.unwrap(),
        }
    }
    if stop == Stop::AfterDelivery {
        publisher.wait_for_delivery().await;
    }
    publisher.close().await;

    let stats = publisher.get_input_stats();
    let context = format!("seed {seed}, is_live {is_live}, {stop:?}: {initial:?} became {stats:?}");
    let delivered_count = stats.delivered_frame_count - initial.delivered_frame_count;
    let undelivered_count = stats.undelivered_frame_count - initial.undelivered_frame_count;
    assert_eq!(delivered_count + undelivered_count + refused_count, input_count, "{context}");
    if stop == Stop::WithoutRelay {
        assert!(delivered_count <= input_count / 2 && stats.has_unconfirmed_end, "{context}");
    } else if !is_live {
        assert_eq!((delivered_count, stats.has_unconfirmed_end), (input_count, false), "{context}");
        for _ in 0..input_count {
            wait_for_event!(viewer, ViewerEvent::Frame(received) if received.frame.payload.len() as u64 >= MIN_FRAME_LENGTH);
        }
    }
}

#[test]
fn each_frame_arrives_or_is_in_one_drop_counter() {
    let stops = [Stop::AfterDelivery, Stop::AfterInput, Stop::WithoutRelay];
    std::thread::scope(|scope| {
        for (seed, stop) in (0..6).zip(stops.into_iter().cycle()) {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
            scope.spawn(move || runtime.block_on(check_sum(seed, seed % 2 == 0, stop)));
        }
    });
}

#[tokio::test]
async fn refused_picture_sends_no_rendition() {
    let cluster = Cluster::start();
    let publisher = start_publisher(&cluster).await;
    let first_counter = publisher.send_frame(build_frame(1)).await.unwrap();
    let mut oversized = OutgoingFrame::from(build_frame(0));
    oversized.rendition = 2;
    oversized.frame.payload = vec![0; 2 << 20].into();
    let result = publisher.send_renditions(vec![build_frame(0).into(), oversized], None).await;
    assert!(matches!(result, Err(Error::Seal(SealError::TooLarge))), "{result:?}");
    let next_counter = publisher.send_frame(build_frame(2)).await.unwrap();
    assert_eq!(next_counter, first_counter + 1, "a refused picture was sent");
}

/// 0 is the rendition of a received audio frame.
#[tokio::test]
async fn audio_may_have_rendition_0() {
    let cluster = Cluster::start();
    let mut audio = OutgoingFrame::from(build_frame(1));
    audio.rendition = 0;
    start_publisher(&cluster).await.send_frame(audio).await.unwrap();
}
