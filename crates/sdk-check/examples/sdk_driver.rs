//! The SDK application of `tests/reproductions`. It reads commands, whose fields are separated by `|`, from standard
//! input, and prints results and events.
//!
//! Usage, in a cluster's directory: `sdk_driver admin | listen | dial INVITE`

use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use blindrelay_client::admin::{Admin, AdminError, Subscriber};
use blindrelay_client::store::*;
use blindrelay_client::*;
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};

fn read_commands() -> UnboundedReceiver<Vec<String>> {
    let (sender, receiver) = unbounded_channel();
    std::thread::spawn(move || {
        let mut lines = std::io::stdin().lines().map_while(Result::ok);
        lines.try_for_each(|line| sender.send(line.split('|').map(String::from).collect()))
    });
    receiver
}

/// `fields` is `issue|PREFIX|COUNT` or `remove|ADDRESS`.
async fn run_admin_command(admin: &Admin, fields: &[String]) -> Result<(), AdminError> {
    let channel = admin.get_channel("news");
    if fields[0] == "remove" {
        return admin.remove_subscribers(channel, &fields[1..]).await.map(drop);
    }
    let subscribers: Vec<_> = (0..fields[2].parse::<usize>().expect("COUNT is a number"))
        .map(|index| Subscriber { name: format!("{}{index}@example.org", fields[1]), public_key: None })
        .collect();
    admin.issue_tickets(channel, &subscribers, get_now().wall + Duration::from_secs(86_400)).await.map(drop)
}

/// Runs each command in its own task. The first field is an ID, which the result repeats.
async fn drive_admin(admin: Arc<Admin>) {
    let mut commands = read_commands();
    while let Some(fields) = commands.recv().await {
        let admin = admin.clone();
        tokio::spawn(async move {
            match run_admin_command(&admin, &fields[1..]).await {
                Ok(()) => println!("{} ok", fields[0]),
                Err(error) => println!("{} error {error}", fields[0]),
            }
        });
    }
}

/// `text` is `KIND,RENDITION,LENGTH,LABEL`, where KIND is 3 for a keyframe and 2 for any other picture.
fn parse_picture(text: &str) -> OutgoingFrame {
    let fields: Vec<_> = text.split(',').collect();
    let mut payload = fields[3].as_bytes().to_vec();
    payload.resize(fields[2].parse().expect("LENGTH is a number"), 0);
    let frame = Frame { track: Track::Video, is_keyframe: fields[0] == "3", payload: payload.into() };
    let mut picture = OutgoingFrame::from(frame);
    picture.rendition = fields[1].parse().expect("RENDITION is a number");
    picture
}

async fn print_events(call: Arc<Call>) {
    while let Some(event) = call.next_event().await {
        match event {
            CallEvent::Frame(received) => {
                let label = String::from_utf8_lossy(&received.frame.payload);
                println!("Frame {:?} {} {}", received.frame.track, received.rendition, label.trim_end_matches('\0'));
            }
            event => println!("{event:?}"),
        }
    }
}

/// The commands are `renditions|PICTURE...`, `counters` and `close`.
async fn drive_call(call: Arc<Call>) -> Result<(), Box<dyn Error>> {
    let printer = tokio::spawn(print_events(call.clone()));
    let mut commands = read_commands();
    while let Some(fields) = commands.recv().await {
        let result = match fields[0].as_str() {
            "renditions" => {
                call.send_renditions(fields[1..].iter().map(|text| parse_picture(text)).collect(), None).await
            }
            "counters" => call.get_counters().await.map(|counters| println!("{counters:?}")),
            _ => break,
        };
        if let Err(error) = result {
            println!("Error {} {error:?}", fields.join("|"));
        }
    }
    call.close().await;
    Ok(printer.await?)
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = std::env::args().collect();
    let trust = ManifestFile::load("manifest")?.to_trust(get_now().wall)?;
    let options = NetworkOptions::default();
    let call = match arguments[1].as_str() {
        "admin" => {
            drive_admin(Arc::new(Admin::start(CredentialFile::load("administrator.key")?, trust)?)).await;
            return Ok(());
        }
        "dial" => Call::dial(Invite::load(&arguments[2])?, &options)?,
        _ => {
            let invites = InviteList::load("reporter.invites")?.entries;
            Call::listen(CredentialFile::load("reporter.key")?.signer, trust, invites.into_values(), &options)?
        }
    };
    drive_call(Arc::new(call)).await
}
