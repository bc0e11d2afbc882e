//! The async handles against real relays and roster nodes.

mod admin;
mod backpressure;
mod broadcast;
mod call;
mod candidates;
mod cluster;
mod delivery;
mod drain;
mod driver;
mod enrollment;
mod flood;
mod full_relays;
mod hostile_relay;

use std::time::Duration;

use blindrelay_client::{Error, Frame, LinkProfile, NetworkOptions, SealError, Track};

/// Only a broken run takes this long.
const TIMEOUT: Duration = Duration::from_secs(30);

/// Reads events of `$handle` until one matches `$pattern`, and evaluates to `$result`.
macro_rules! wait_for_event {
    ($handle:expr, $pattern:pat $(if $guard:expr)? $(=> $result:expr)?) => {
        tokio::time::timeout($crate::TIMEOUT, async {
            loop {
                match $handle.next_event().await.expect(concat!("ended before ", stringify!($pattern))) {
                    $pattern $(if $guard)? => break $($result)?,
                    _ => {}
                }
            }
        })
        .await
        .expect(concat!("timeout before ", stringify!($pattern)))
    };
}
pub(crate) use wait_for_event;

fn get_lossy_options() -> NetworkOptions {
    let link = LinkProfile { loss_percent: 10.0, rtt_ms: 20.0, ..Default::default() };
    NetworkOptions { link, ..cluster::get_loopback_options() }
}

/// Returns a frame whose payload is a function of `index`. Every tenth is a video keyframe of several datagrams.
fn build_frame(index: u64) -> Frame {
    let is_keyframe = index.is_multiple_of(10);
    let payload = index.to_le_bytes().repeat(if is_keyframe { 400 } else { 10 }).into();
    Frame { track: if is_keyframe { Track::Video } else { Track::Audio }, is_keyframe, payload }
}

/// Checks that `frame` equals a result of [`build_frame`], and returns its index.
fn verify_frame(frame: &Frame) -> u64 {
    let index = u64::from_le_bytes(*frame.payload.first_chunk().unwrap());
    let expected = build_frame(index);
    assert_eq!(
        (frame.track, frame.is_keyframe, &frame.payload),
        (expected.track, expected.is_keyframe, &expected.payload)
    );
    index
}

/// Passes consecutive frames to `send_frame`, one every `interval`, until `body` completes.
async fn run_while_sending<R>(
    send_frame: impl AsyncFn(Frame) -> Result<u64, Error>,
    interval: Duration,
    body: impl Future<Output = R>,
) -> R {
    let send_frames = async {
        for index in 0.. {
            let result = send_frame(build_frame(index)).await;
            assert!(matches!(result, Ok(_) | Err(Error::Seal(SealError::Paused))), "{result:?}");
            tokio::time::sleep(interval).await;
        }
    };
    tokio::select! {
        result = tokio::time::timeout(2 * TIMEOUT, body) => result.expect("timeout while sending"),
        () = send_frames => unreachable!(),
    }
}
