//! `call listen` and `call dial`.

use std::cell::RefCell;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::Result;
use blindrelay_client::node::{CallEnd, CallEvent, CallState};
use blindrelay_client::store::InviteList;
use blindrelay_client::{Call, Error, Frame};
use blindrelay_e2ee::CallEnd as SessionEnd;
use blindrelay_proto::Invite;
use clap::{Args, Subcommand};
use serde_json::json;

use super::MEDIA_HELP;
use super::session::{Client, SessionOptions, State, Update, run_session};
use super::sink::{Sink, SinkOptions};
use super::source::{Source, SourceOptions};
use crate::commands::invite::{ReporterOptions, load_invites};
use crate::context::{Context, MANIFEST_PATH, load_access_envelope};
use crate::failure::{FailureKind, classify_refusal};
use crate::output::format_count;

/// How often a listener reads its invites again.
const RELOAD_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Subcommand)]
pub enum CallCommand {
    /// Answer the calls of invited sources, one at a time
    #[command(after_help = format!("{MEDIA_HELP}

Examples:
  blindrelay call listen
  blindrelay call listen --input udp://127.0.0.1:5000 --output udp://127.0.0.1:5002"))]
    Listen {
        /// The signed manifest
        #[arg(long, value_name = "FILE", default_value = MANIFEST_PATH)]
        manifest: PathBuf,
        #[command(flatten)]
        reporter: ReporterOptions,
        #[command(flatten)]
        media: CallOptions,
    },
    /// Call the reporter who made an invite; the call's relay sees both parties' IP addresses
    #[command(after_help = format!("{MEDIA_HELP}

Examples:
  blindrelay call dial source-1.invite
  blindrelay call dial source-1.invite --video-kbps 0 --duration 10s"))]
    Dial {
        /// A file with the invite (- for standard input); line breaks, quoting and surrounding text are ignored
        invite: PathBuf,
        #[command(flatten)]
        media: CallOptions,
    },
}

#[derive(Args)]
pub struct CallOptions {
    #[command(flatten)]
    source: SourceOptions,
    #[command(flatten)]
    sink: SinkOptions,
    #[command(flatten)]
    session: SessionOptions,
}

struct Party {
    call: Call,
    /// A listener's invites, or `None` for a source.
    invites: Option<RefCell<InviteList>>,
}

impl CallCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Listen { manifest, reporter, media } => {
                let (credential, trust) = context.load_credential(&reporter.credential, &manifest, "reporter")?;
                let invites = load_invites(&reporter.credential)?;
                let entries = invites.entries.values().cloned();
                let call = Call::listen(credential.signer, trust, entries, &media.session.get_network_options())?;
                let party = Party { call, invites: Some(invites.into()) };
                tokio::select! {
                    result = party.run_call(context, &media) => result,
                    result = party.follow_invites(context, &reporter.credential) => result,
                }
            }
            Self::Dial { invite: path, media } => {
                let invite: Invite = context.open_envelope(&load_access_envelope(&path)?, &path)?;
                context.check_access("the invite", invite.organization, &invite.pass)?;
                let call = Call::dial(invite, &media.session.get_network_options())?;
                Party { call, invites: None }.run_call(context, &media).await
            }
        }
    }
}

impl Party {
    async fn run_call(&self, context: &Context, options: &CallOptions) -> Result<()> {
        let (source, sink) = (Source::open(&options.source).await?, Sink::open(&options.sink).await?);
        run_session(context.output, &options.session, self, Some(source), sink).await
    }

    /// Applies each change of the stored invites. An unreadable list is an error, since it could hide a revocation.
    async fn follow_invites(&self, context: &Context, credential_path: &Path) -> Result<()> {
        let Some(invites) = &self.invites else { return Ok(()) };
        let list_ids = |list: &InviteList| list.entries.values().map(|entry| entry.id).collect::<Vec<_>>();
        loop {
            tokio::time::sleep(RELOAD_INTERVAL).await;
            let list = load_invites(credential_path)?;
            if list_ids(&invites.replace(list.clone())) != list_ids(&list) {
                let invite_count = list.entries.len();
                // This fails only if the client has ended, which the session reports.
                let _ = self.call.set_invites(list.entries.into_values()).await;
                let text = describe_invites(invite_count);
                context.output.print_notice(json!({ "event": "invites", "invite_count": invite_count }), text);
            }
        }
    }

    fn describe_state(&self, state: CallState) -> State {
        let is_listener = self.invites.is_some();
        match state {
            CallState::Waiting if is_listener => State::new("waiting", "listening for calls"),
            CallState::Waiting => State::new("waiting", "calling the reporter"),
            CallState::Connected { invite, safety_code } => {
                let invites = self.invites.as_ref().map(RefCell::borrow);
                let name = invites.iter().flat_map(|list| &list.entries).find(|(_, entry)| entry.id == invite);
                let party = name.map_or("the other party", |(name, _)| name);
                let message = format!("the safety code is {safety_code}; check that {party} sees the same");
                State { safety_code: Some(safety_code.to_string()), ..State::established("connected", message) }
            }
            CallState::Reconnecting => State::new("reconnecting", "the other party does not answer; still trying"),
            CallState::Ended(reason) => {
                let failure_kind = match reason {
                    CallEnd::Refused(error) => Some(classify_refusal(error)),
                    CallEnd::Stopped | CallEnd::Session(SessionEnd::HungUp) => None,
                    CallEnd::Session(_) if is_listener => None,
                    CallEnd::Session(SessionEnd::Busy | SessionEnd::TimedOut) => Some(FailureKind::Unavailable),
                    CallEnd::Session(SessionEnd::Revoked | SessionEnd::Replaced) => Some(FailureKind::Denied),
                    CallEnd::Session(SessionEnd::Expired) => Some(FailureKind::Expired),
                };
                State::ended(reason, failure_kind)
            }
        }
    }
}

fn describe_invites(invite_count: usize) -> String {
    match invite_count {
        0 => "invites: none is left, so no source can call".to_owned(),
        _ => format!("invites: the list now has {}", format_count(invite_count, "invite")),
    }
}

impl Client for Party {
    fn get_unreached_message(&self) -> Option<&'static str> {
        self.invites.is_none().then_some("the reporter did not answer")
    }

    async fn next_update(&self) -> Option<Update> {
        Some(match self.call.next_event().await? {
            CallEvent::State(state) => Update::State(self.describe_state(state)),
            CallEvent::Frame(received) => Update::Frame(received.frame),
            CallEvent::Gap { frame_count } => Update::Gap { frame_count },
            CallEvent::KeyframeRequested => Update::KeyframeRequested,
            CallEvent::Bitrate { bits_per_second } => Update::Bitrate { bits_per_second },
            CallEvent::RelayChanged { address } => Update::RelayChanged { address },
        })
    }

    async fn close(&self) {
        self.call.close().await;
    }

    async fn send_frame(&self, frame: Frame, capture_time: Option<Instant>) -> Result<u64, Error> {
        match capture_time {
            Some(capture_time) => self.call.send_live_frame(frame, capture_time).await,
            None => self.call.send_frame(frame).await,
        }
    }

    fn has_fixed_recipients(&self) -> bool {
        self.invites.is_none()
    }
}
