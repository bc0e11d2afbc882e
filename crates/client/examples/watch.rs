//! Watches the channel of the ticket in the file that the first argument names.

use blindrelay_client::store::Record;
use blindrelay_client::{NetworkOptions, Viewer, ViewerAccess, ViewerConfig, ViewerEvent, ViewerState};

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let access = ViewerAccess::load(std::env::args().nth(1).ok_or("usage: watch TICKET_FILE")?)?;
    let config = ViewerConfig { access, trust: None, zone: None, last_position: None };
    let viewer = Viewer::start(config, &NetworkOptions::default())?;

    while let Some(event) = viewer.next_event().await {
        match event {
            ViewerEvent::Frame(received) => {
                println!("{:?} frame of {} bytes", received.frame.track, received.frame.payload.len());
            }
            ViewerEvent::Gap { frame_count } => eprintln!("{frame_count} frames are missing"),
            ViewerEvent::State(ViewerState::Ended(reason)) => eprintln!("ended: {reason}"),
            other => eprintln!("{other:?}"),
        }
    }
    Ok(())
}
