//! `watch`.

use std::path::{Path, PathBuf};

use anyhow::Result;
use blindrelay_client::Viewer;
use blindrelay_client::node::{ViewerConfig, ViewerEnd, ViewerEvent, ViewerState};
use blindrelay_client::store::{PrivateKey, Record, TicketFile};
use blindrelay_proto::ViewerAccess;
use clap::Args;

use super::session::{Client, SessionOptions, State, Update, run_session};
use super::sink::{Sink, SinkOptions};
use crate::context::{Context, load_access_envelope};
use crate::failure::{FailureKind, classify_refusal, failure};
use crate::input::names::parse_label;

#[derive(Args)]
pub struct WatchOptions {
    /// A file with the ticket (- for standard input); line breaks, quoting and surrounding text are ignored
    ticket: PathBuf,
    /// The subscriber's own key, for a ticket that was issued for a public key
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// Prefer the relays of this zone
    #[arg(long, value_parser = parse_label)]
    zone: Option<String>,
    #[command(flatten)]
    sink: SinkOptions,
    #[command(flatten)]
    session: SessionOptions,
}

pub async fn watch_channel(context: &Context, options: WatchOptions) -> Result<()> {
    let access = load_access(context, &options.ticket, options.key.as_deref())?;
    context.check_access("the ticket", access.organization, &access.ticket)?;
    let sink = Sink::open(&options.sink).await?;
    let config = ViewerConfig { access, trust: None, zone: options.zone, last_position: None };
    let viewer = Viewer::start(config, &options.session.get_network_options())?;
    run_session(context.output, &options.session, &viewer, None, sink).await
}

fn load_access(context: &Context, path: &Path, key_path: Option<&Path>) -> Result<ViewerAccess> {
    let ticket: TicketFile = context.open_envelope(&load_access_envelope(path)?, path)?;
    let own_key = key_path.map(PrivateKey::load).transpose()?;
    ticket.into_access(own_key.map(|key| key.0)).map_err(|_| match key_path {
        Some(key_path) => failure!(InvalidInput, "{path:?} was issued for another key than {key_path:?}"),
        None => failure!(InvalidInput, "{path:?} was issued for your own key; name it with --key"),
    })
}

impl Client for Viewer {
    fn get_unreached_message(&self) -> Option<&'static str> {
        Some("no frame arrived")
    }

    async fn next_update(&self) -> Option<Update> {
        Some(match self.next_event().await? {
            ViewerEvent::State(state) => Update::State(describe_state(state)),
            ViewerEvent::Frame(received) => Update::Frame(received.frame),
            ViewerEvent::Gap { frame_count } | ViewerEvent::VideoGap { frame_count } => Update::Gap { frame_count },
            ViewerEvent::RelayChanged { address } => Update::RelayChanged { address },
        })
    }

    async fn close(&self) {
        self.close().await;
    }
}

fn describe_state(state: ViewerState) -> State {
    match state {
        ViewerState::Connecting => State::new("connecting", "waiting for a relay and the broadcast"),
        ViewerState::Playing => State::established("playing", "the broadcast is arriving"),
        ViewerState::AudioOnly => State::established("audio-only", "the connection is too slow for video"),
        ViewerState::Paused => State::new("paused", "the publisher is not sending; playback resumes when it does"),
        ViewerState::Reconnecting => State::new("reconnecting", "no relay answers; trying others"),
        ViewerState::Ended(reason) => {
            let failure_kind = match reason {
                ViewerEnd::Left => None,
                ViewerEnd::Removed | ViewerEnd::Replaced => Some(FailureKind::Denied),
                ViewerEnd::Expired => Some(FailureKind::Expired),
                ViewerEnd::Refused(error) => Some(classify_refusal(error)),
            };
            State::ended(reason, failure_kind)
        }
    }
}
