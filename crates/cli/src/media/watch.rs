//! `watch`.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::io;
use std::path::PathBuf;
use std::pin::pin;

use anyhow::Result;
use blindrelay_client::node::{ViewerConfig, ViewerEnd, ViewerEvent, ViewerState};
use blindrelay_client::position::{PositionFile, PreviousRun, create_directory};
use blindrelay_client::store::{FileError, FormatError, PrivateKey, Record, TicketFile};
use blindrelay_client::{Viewer, get_now};
use blindrelay_proto::ViewerAccess;
use clap::Args;

use super::audience::{ViewerAudience, ViewerAudienceOptions};
use super::session::{Client, SessionOptions, State, Update, poll_once, run_session};
use super::sink::{Sink, SinkOptions};
use crate::context::{Context, read_access_text};
use crate::failure::{FailureKind, classify_refusal, failure};
use crate::input::names::parse_label;
use crate::output::Output;

/// The most events that are read ahead of the output. A crash skips their frames.
const MAX_BATCH_SIZE: usize = 32;

#[derive(Args)]
pub struct WatchOptions {
    /// A file with the ticket or link (- for standard input); line breaks, quoting and surrounding text are ignored
    ticket: PathBuf,
    /// The subscriber's own key, for a ticket that was issued for a public key
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// The manifest with which to open a short link [default: the one beside the link's page]
    #[arg(long, value_name = "FILE")]
    manifest: Option<PathBuf>,
    /// Prefer the relays of this zone
    #[arg(long, value_parser = parse_label)]
    zone: Option<String>,
    /// Take no higher rendition of the video than this, unless only higher ones are left; 1 is the lowest [default: the best that the link carries]
    #[arg(long, value_name = "NUMBER", value_parser = clap::value_parser!(u8).range(1..=7))]
    max_rendition: Option<u8>,
    #[command(flatten)]
    sink: SinkOptions,
    #[command(flatten)]
    session: SessionOptions,
    #[command(flatten)]
    audience: ViewerAudienceOptions,
}

pub async fn watch_channel(context: &Context, options: WatchOptions) -> Result<()> {
    let access = load_access(context, &options).await?;
    context.check_access("the ticket", access.organization, &access.ticket, &access.bootstrap)?;
    let sink = Sink::open(&options.sink).await?;
    let open_position_file =
        async { PositionFile::open(&create_directory()?, access.ticket.get_unverified(), || get_now().instant).await };
    let (mut position_file, previous_run) =
        open_position_file.await.inspect_err(|error| warn_about_position(context.output, error)).ok().unzip();
    let last_position = if let Some(PreviousRun::EndedAt(position)) = previous_run { Some(position) } else { None };
    let config = ViewerConfig { access, trust: None, zone: options.zone, last_position };
    let network_options = options.session.get_network_options();
    let viewer = match position_file.as_ref().and_then(PositionFile::get_saved_device_id) {
        Some(device_id) => Viewer::start_after_device(config, device_id, &network_options)?,
        None => Viewer::start(config, &network_options)?,
    };
    if let (Some(file), Ok(device_id)) = (&mut position_file, viewer.get_device_id().await) {
        file.device_id = device_id;
    }
    // This fails only if the viewer has ended, which the session reports.
    let _ = viewer.set_max_rendition(options.max_rendition).await;
    run_session(
        context.output,
        &options.session,
        &WatchClient {
            viewer,
            audience: ViewerAudience::new(options.audience, context.output),
            output: context.output,
            has_output: !sink.is_discarding(),
            position_file: position_file.into(),
            events: RefCell::default(),
        },
        None,
        sink,
    )
    .await
}

fn warn_about_position(output: Output, error: &io::Error) {
    output.print_warning(format_args!(
        "cannot save the position ({error}), so a restart will skip frames; set XDG_RUNTIME_DIR to a writable directory"
    ));
}

async fn load_access(context: &Context, options: &WatchOptions) -> Result<ViewerAccess> {
    let (path, key_path) = (&options.ticket, options.key.as_deref());
    let text = read_access_text(path)?;
    let ticket: TicketFile = match text.parse() {
        Err(FormatError::ManifestRequired) => {
            super::short_link::expand_link(&text, path, options.manifest.as_deref()).await?
        }
        envelope => context.open_envelope(&envelope.map_err(|cause| FileError::format(path, cause))?, path)?,
    };
    let own_key = key_path.map(PrivateKey::load).transpose()?;
    ticket.into_access(own_key.map(|key| key.0)).map_err(|_| match key_path {
        Some(key_path) => failure!(InvalidInput, "{path:?} was issued for another key than {key_path:?}"),
        None => failure!(InvalidInput, "{path:?} was issued for your own key; name it with --key"),
    })
}

struct WatchClient {
    viewer: Viewer,
    audience: ViewerAudience,
    output: Output,
    has_output: bool,
    position_file: RefCell<Option<PositionFile>>,
    /// Events whose position is saved.
    events: RefCell<VecDeque<ViewerEvent>>,
}

impl WatchClient {
    /// Applies `write` to the position file, and gives the file up if that fails. A full disk must not stop playback.
    fn update_position_file(&self, write: impl FnOnce(&mut PositionFile) -> io::Result<()>) {
        let mut position_file = self.position_file.borrow_mut();
        if let Some(Err(error)) = position_file.as_mut().map(write) {
            warn_about_position(self.output, &error);
            *position_file = None;
        }
    }

    /// Waits for an event, takes those that are ready with it, and saves the position of all with one write.
    async fn read_batch(&self) -> Option<()> {
        let mut events = VecDeque::from([self.viewer.next_event().await?]);
        while events.len() < MAX_BATCH_SIZE
            && let Some(Some(event)) = poll_once(pin!(self.viewer.next_event())).await
        {
            events.push_back(event);
        }
        let position = events.iter().rev().find_map(|event| match event {
            ViewerEvent::Frame(received) => Some(received.position),
            _ => None,
        });
        if let Some(position) = position {
            self.update_position_file(|file| file.save(position, get_now().instant));
        }
        self.events.replace(events);
        Some(())
    }
}

impl Client for WatchClient {
    fn get_unreached_message(&self) -> Option<&'static str> {
        // A run that only asks needs no frame, and may precede the first.
        (self.has_output || !self.audience.has_delivered_question()).then_some("no frame arrived")
    }

    async fn next_update(&self) -> Option<Update> {
        if self.events.borrow().is_empty() {
            self.read_batch().await?;
        }
        let event = self.events.borrow_mut().pop_front()?;
        Some(match event {
            ViewerEvent::State(state) => Update::State(describe_state(state)),
            ViewerEvent::Frame(received) => Update::Frame(received, None),
            ViewerEvent::Gap { frame_count } | ViewerEvent::VideoGap { frame_count } => Update::Gap { frame_count },
            ViewerEvent::Failover { reason } => Update::Failover { reason: reason.name() },
            ViewerEvent::RelayChanged { address } => Update::RelayChanged { address },
            ViewerEvent::Carrier(event) => Update::Carrier(event),
            event => {
                self.audience.handle_event(&self.viewer, event).await;
                Update::Unknown
            }
        })
    }

    fn check_end(&self) -> Result<()> {
        self.audience.check_question()
    }

    async fn close(&self) {
        self.update_position_file(PositionFile::mark_closing);
        self.viewer.close().await;
    }
}

fn describe_state(state: ViewerState) -> State {
    match state {
        ViewerState::Connecting => State::new("connecting", "waiting for the broadcast"),
        ViewerState::Playing => State::established("playing", "the broadcast is arriving"),
        ViewerState::AudioOnly => State::established("audio-only", "the connection is too slow for video"),
        ViewerState::Paused => State::new("paused", "the publisher is not sending; playback resumes when it does"),
        ViewerState::BroadcastEnded => {
            State::new("broadcast-ended", "the publisher has ended the broadcast; playback resumes with the next one")
        }
        ViewerState::Reconnecting => State::new("reconnecting", "no relay answers; trying others"),
        ViewerState::NoRelay(fault) => State::new("no-relay", fault),
        ViewerState::Ended(reason) => {
            let failure_kind = match reason {
                ViewerEnd::Left => None,
                ViewerEnd::Expired => Some(FailureKind::Expired),
                ViewerEnd::Refused(error) => Some(classify_refusal(error)),
                _ => Some(FailureKind::Denied),
            };
            State::ended(reason, failure_kind)
        }
        _ => State::new("unknown", format!("{state:?}")),
    }
}
