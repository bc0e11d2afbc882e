//! Open bugs of the SDK. After a fix, remove the test's `should_panic` and its line in the README.

use blindrelay_client::{Error, OutgoingFrame, SealError};

use crate::broadcast::start_publisher;
use crate::build_frame;
use crate::cluster::Cluster;

#[tokio::test]
#[should_panic(expected = "a refused picture was sent")]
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
#[should_panic(expected = "InvalidRendition")]
async fn audio_may_have_rendition_0() {
    let cluster = Cluster::start();
    let mut audio = OutgoingFrame::from(build_frame(1));
    audio.rendition = 0;
    start_publisher(&cluster).await.send_frame(audio).await.unwrap();
}
