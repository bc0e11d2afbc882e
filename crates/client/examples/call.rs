//! Dials the invite in the file that the first argument names, and sends back what the reporter sends.

use blindrelay_client::store::Record;
use blindrelay_client::{Call, CallEvent, CallState, Invite, NetworkOptions};

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let invite = Invite::load(std::env::args().nth(1).ok_or("usage: call INVITE_FILE")?)?;
    let call = Call::dial(invite, &NetworkOptions::default())?;

    while let Some(event) = call.next_event().await {
        let result = match event {
            CallEvent::Frame(received) => call.send_frame(received.frame).await.map(drop),
            CallEvent::Gap { .. } | CallEvent::KeyframeRequested => call.request_keyframe().await,
            CallEvent::State(CallState::Connected { safety_code, .. }) => {
                eprintln!("connected; compare the safety code {safety_code} with the reporter's");
                continue;
            }
            other => {
                eprintln!("{other:?}");
                continue;
            }
        };
        if let Err(error) = result {
            eprintln!("{error}");
        }
    }
    Ok(())
}
