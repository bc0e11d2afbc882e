//! Publishes a counter as 50 audio frames a second. Reads `publisher.key` and `manifest` from the current directory.

use std::time::Duration;

use blindrelay_client::store::{CredentialFile, ManifestFile, Record};
use blindrelay_client::{Error, Frame, NetworkOptions, Publisher, PublisherConfig, SealError, Track, get_now};

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let signer = CredentialFile::load("publisher.key")?.signer;
    let trust = ManifestFile::load("manifest")?.to_trust(get_now().wall)?;
    let publisher = Publisher::start(PublisherConfig { signer, trust, audit: None }, &NetworkOptions::default())?;

    let mut interval = tokio::time::interval(Duration::from_millis(20));
    let mut frame_index = 0;
    while frame_index < 3000 {
        tokio::select! {
            event = publisher.next_event() => match event {
                Some(event) => eprintln!("{event:?}"),
                None => break,
            },
            _ = interval.tick() => {
                let payload = format!("frame {frame_index}").into();
                match publisher.send_frame(Frame { track: Track::Audio, is_keyframe: false, payload }).await {
                    Ok(_) => frame_index += 1,
                    // The publisher is not live, and an event says why.
                    Err(Error::Seal(SealError::Paused) | Error::Closed) => {}
                    Err(error) => return Err(error.into()),
                }
            }
        }
    }
    publisher.close().await;
    Ok(())
}
