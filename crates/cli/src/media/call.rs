//! `call listen` and `call dial`.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::future::pending;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::time::{Duration, Instant};

use anyhow::Result;
use blindrelay_client::discovery::survey_line_relays;
use blindrelay_client::node::{CallEnd, CallEvent, CallState};
use blindrelay_client::store::{CredentialFile, InviteList};
use blindrelay_client::{
    AnswerMode, Call, CallId, Error, FrameReceipt, Interface, OutgoingFrame, RelayBudget, SessionEnd, TransferProgress,
    is_chat_frame,
};
use blindrelay_proto::{Invite, InviteId, StreamId};
use clap::{Args, Subcommand};
use serde_json::json;
use tokio::sync::{mpsc, watch};

use super::MEDIA_HELP;
use super::answer::{AnswerChoice, show_question};
use super::call_lines::{Answer, CallLines, Recipient};
use super::chat::{ChatOptions, ChatSession};
use super::session::{Client, RINGING_STATE_NAME, SessionOptions, State, UnconfirmedFrames, Update, run_session};
use super::sink::{Sink, SinkOptions};
use super::source::{InputMode, SenderRole, Source, SourceOptions};
use super::totals::Totals;
use crate::commands::invite::{Reporter, ReporterOptions};
use crate::commands::invite_store::InviteStore;
use crate::context::{Context, MANIFEST_PATH, load_access_envelope, read_trust, renew_expired_trust};
use crate::failure::{FailureKind, classify_refusal, failure};
use crate::input::names::parse_label;
use crate::output::{Output, format_count};

/// How often a listener reads its invites again.
const RELOAD_INTERVAL: Duration = Duration::from_millis(100);
/// A party stops waiting for its texts and files after an outage of this length. A listener has ended the call by then.
const OUTAGE_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Subcommand)]
pub enum CallCommand {
    /// Answer the calls of invited sources, one at a time
    #[command(after_help = format!("{MEDIA_HELP}

Examples:
  blindrelay call listen --input-command ./microphone.sh --output - | ffplay -
  blindrelay call listen --output - --save-files inbox > received.ts"))]
    Listen {
        /// The signed manifest
        #[arg(long, value_name = "FILE", default_value = MANIFEST_PATH)]
        manifest: PathBuf,
        /// How to answer calls [default: ask in the foreground of a terminal, otherwise automatic]
        #[arg(long, value_name = "MODE")]
        answer: Option<AnswerChoice>,
        /// Take calls at a relay of this zone; pass the same to `invite create`
        #[arg(long, value_parser = parse_label)]
        zone: Option<String>,
        #[command(flatten)]
        reporter: ReporterOptions,
        #[command(flatten)]
        media: CallOptions,
        #[command(flatten)]
        chat: ChatOptions,
    },
    /// Call the reporter who made an invite; the call's relay sees both parties' IP addresses
    #[command(after_help = format!("{MEDIA_HELP}

Examples:
  blindrelay call dial source-1.invite --input-command ./microphone.sh --output - | ffplay -
  cat recording.ts | blindrelay call dial source-1.invite --input - --input-mode file
  blindrelay call dial source-1.invite --send-text Hello --send-file memo.pdf
  blindrelay call dial source-1.invite --video-kbps 0 --duration 10s"))]
    Dial {
        /// A file with the invite (- for standard input); line breaks, quoting and surrounding text are ignored
        invite: PathBuf,
        #[command(flatten)]
        media: CallOptions,
        #[command(flatten)]
        chat: ChatOptions,
    },
}

#[derive(Args)]
pub struct CallOptions {
    /// Send and receive only through this network interface, such as a VPN's, and fail when it is gone
    #[arg(long, value_name = "NAME")]
    interface: Option<String>,
    /// How many relays may learn this device's IP address; beyond two, they are tried only after a failure
    #[arg(long, value_name = "COUNT", default_value_t = RelayBudget::DEFAULT_MAX_COUNT as u16)]
    #[arg(value_parser = clap::value_parser!(u16).range(2..=1000))]
    max_relays: u16,
    /// The longest audio frame of the input; every audio frame is padded to it [default: 160]
    #[arg(long, value_name = "BYTES", value_parser = clap::value_parser!(u16).range(1..))]
    max_audio_bytes: Option<u16>,
    /// Restart --input-command whenever another audio bitrate fits the path. The command must encode Opus at the constant
    /// rate of $BLINDRELAY_AUDIO_BITRATE bit/s, in frames of 20 ms
    #[arg(long, requires = "input_command", conflicts_with_all = ["max_audio_bytes", "input_mode", "input"])]
    follow_audio_bitrate: bool,
    #[command(flatten)]
    source: SourceOptions,
    #[command(flatten)]
    sink: SinkOptions,
    #[command(flatten)]
    session: SessionOptions,
}

impl CallOptions {
    fn get_client_options(&self) -> blindrelay_client::CallOptions {
        let mut options = blindrelay_client::CallOptions::from(&self.session.get_network_options());
        options.interface = self.interface.clone();
        options.max_audio_length = self.max_audio_bytes.map(usize::from);
        options.relay_budget = RelayBudget::new(self.max_relays.into());
        options
    }

    /// Opens the input and the output, which precedes any traffic because either may be refused.
    async fn open_media(&self, role: SenderRole, output: Output) -> Result<(Source, Sink)> {
        let mut source = Source::open(&self.source, role, output)?;
        source.follows_audio_bitrate = self.follow_audio_bitrate;
        Ok((source, Sink::open(&self.sink).await?))
    }
}

struct Party {
    call: Call,
    chat: ChatSession,
    lines: CallLines,
    output: Output,
    /// A listener's invites, or `None` for a source.
    invites: Option<RefCell<InviteList>>,
    /// The call of the last `Incoming` or `Redialed` event.
    incoming_call: Cell<Option<CallId>>,
    /// The value of `incoming_call` at the last `Connected` state.
    connected_call: Cell<Option<Option<CallId>>>,
    /// The call about which the reporter has been asked.
    ringing_call: Cell<Option<CallId>>,
    /// The `padded_length` of the newest audio frame.
    audio_length: Cell<usize>,
    /// The sum over all calls.
    unconfirmed_frame_count: Cell<u64>,
    /// The reliable frames that were not confirmed in a listener's calls before `connected_call`.
    earlier_undelivered_count: Cell<u64>,
    /// Whether a reliable frame has been output, and whether a source's call was lost after that.
    has_reliable_output: Cell<bool>,
    is_output_interrupted: Cell<bool>,
    is_connected: watch::Sender<bool>,
}

impl CallCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        let (Self::Listen { media, .. } | Self::Dial { media, .. }) = &self;
        media.source.check_exclusive_input(context.passphrase_file.as_deref(), "--passphrase-file")?;
        match self {
            Self::Listen { manifest, answer, zone, reporter: reporter_options, media, chat } => {
                let chat = ChatSession::new(chat, context.output)?;
                let mut options = media.get_client_options();
                options.zone = zone;
                let (source, sink) = media.open_media(SenderRole::Listener, context.output).await?;
                let reporter = open_listening_reporter(context, &reporter_options, &manifest, &mut options)?;
                reporter.warn_of_unknown_zone(context, options.zone.as_deref());
                let Reporter { credential, trust, invites: store } = reporter;
                let (invites, warning) = store.load_list()?;
                if let Some(warning) = &warning {
                    context.output.print_warning(warning);
                } else if invites.entries.is_empty() {
                    context.output.print_warning(format_args!(
                        "no invite is listed beside {}, so no source can call",
                        reporter_options.credential.display()
                    ));
                }
                let detect_answer = || AnswerChoice::detect(context.output.is_json, media.source.is_standard_input());
                let asks = answer.unwrap_or_else(detect_answer) == AnswerChoice::Ask;
                let (lines, answers) = CallLines::start(context.output, asks, chat.create_line_sender())?;
                let entries = invites.entries.values().cloned();
                options.answer_mode = if asks { AnswerMode::Manual } else { AnswerMode::Automatic };
                options.waits_for_recovery = source.mode == InputMode::File;
                let call = Call::listen_with_options(credential.signer, trust, entries, &options)?;
                let party = Party::new(call, chat, lines, context.output, Some(invites));
                let session = party.run_session(&media.session, Some(source), sink);
                let mut session = pin!(context.run_storing_manifests(&manifest, || party.call.get_trust(), session));
                let guard = async {
                    tokio::select! {
                        result = party.follow_invites(context, &store, warning) => result,
                        result = party.follow_answers(answers) => result,
                    }
                };
                tokio::select! {
                    result = &mut session => result,
                    // The session still writes the frames that it has confirmed, and its summary.
                    result = guard => result.and(tokio::join!(party.call.close(), session).1),
                }
            }
            Self::Dial { invite: path, media, chat } => {
                let has_media = !(chat.is_finite() && media.source.is_unnamed());
                let chat = ChatSession::new(chat, context.output)?;
                media.source.check_exclusive_input(Some(&path), "the invite")?;
                let (source, sink) = media.open_media(SenderRole::Caller, context.output).await?;
                let invite: Invite = context.open_envelope(&load_access_envelope(&path)?, &path)?;
                context.check_access("the invite", invite.organization, &invite.pass, &invite.bootstrap)?;
                let mut options = media.get_client_options();
                options.waits_for_recovery = source.mode == InputMode::File;
                let (lines, _) = CallLines::start(context.output, false, chat.create_line_sender())?;
                let call = Call::dial_with_options(invite, &options)?;
                Party::new(call, chat, lines, context.output, None)
                    .run_session(&media.session, has_media.then_some(source), sink)
                    .await
            }
        }
    }
}

/// Opens the files of `reporter`. The search for an expired manifest's successor obeys the interface and the relay budget
/// of `options`.
fn open_listening_reporter(
    context: &Context,
    reporter: &ReporterOptions,
    manifest_path: &Path,
    options: &mut blindrelay_client::CallOptions,
) -> Result<Reporter> {
    let interface = options.interface.as_deref().map(Interface::find).transpose().map_err(Error::from)?;
    let stored = read_trust(manifest_path)?;
    let file: CredentialFile = context.load_secret(&reporter.credential)?;
    let line = StreamId::for_line(&file.credential().identity.signing);
    let trust = renew_expired_trust(stored, manifest_path, |stored| {
        let budget = &mut options.relay_budget;
        let survey = survey_line_relays(stored, &line, options.zone.as_deref(), interface.as_ref(), budget)?;
        if let Some(max_count) = budget.get_binding_limit().filter(|_| survey.find_prevailing_id().is_none()) {
            warn_of_relay_limit(context.output, max_count);
        }
        Ok(survey)
    })?;
    let credential = context.verify_credential(file, &reporter.credential, &trust, manifest_path, &["reporter"])?;
    Ok(Reporter { invites: reporter.create_store(&credential)?, credential, trust })
}

fn warn_of_relay_limit(output: Output, max_count: usize) {
    output.print_warning(format_args!(
        "at most {max_count} relays may learn this device's address, so the others are not tried; \
         if the network works, start again with a higher --max-relays"
    ));
}

impl Party {
    fn new(call: Call, chat: ChatSession, lines: CallLines, output: Output, invites: Option<InviteList>) -> Self {
        Self {
            call,
            chat,
            lines,
            output,
            invites: invites.map(RefCell::new),
            incoming_call: Cell::new(None),
            connected_call: Cell::new(None),
            ringing_call: Cell::new(None),
            audio_length: Cell::new(0),
            unconfirmed_frame_count: Cell::new(0),
            earlier_undelivered_count: Cell::new(0),
            has_reliable_output: Cell::new(false),
            is_output_interrupted: Cell::new(false),
            is_connected: watch::Sender::new(false),
        }
    }

    /// Without a `source`, the party hangs up once its text and files have arrived.
    async fn run_session(&self, options: &SessionOptions, source: Option<Source>, sink: Sink) -> Result<()> {
        let has_source = source.is_some();
        let send_items = async {
            self.chat.send_items(self.wait_for_outage()).await;
            if !has_source {
                self.hang_up().await;
            }
        };
        let result = tokio::select! {
            biased;
            _ = async { tokio::join!(send_items, self.chat.send_lines()) } => Ok(()),
            result = run_session(self.output, options, self, source, sink) => result,
        };
        result.and(self.chat.check_delivery())
    }

    /// Returns once a call that was connected has not been for `OUTAGE_TIMEOUT`.
    async fn wait_for_outage(&self) {
        let mut states = self.is_connected.subscribe();
        loop {
            let _ = states.wait_for(|is_connected| !is_connected).await;
            if tokio::time::timeout(OUTAGE_TIMEOUT, states.wait_for(|is_connected| *is_connected)).await.is_err() {
                return;
            }
        }
    }

    /// Applies each answer to the call that rings. An answer that was typed earlier applies to no later call.
    async fn follow_answers(&self, answers: Option<mpsc::Receiver<Answer>>) -> Result<()> {
        let Some(mut answers) = answers else { return pending().await };
        while let Some((call, is_accepted)) = answers.recv().await {
            if self.ringing_call.get() == Some(call) {
                self.ringing_call.set(None);
                let handle = self.call.get_handle(call);
                // This fails only if the client has ended, which the session reports.
                let _ = if is_accepted { handle.accept().await } else { handle.hang_up().await };
            }
        }
        Err(failure!(InvalidInput, "the terminal's input has ended, so no call can be accepted"))
    }

    /// Applies each change of the stored invites. An unreadable list is an error, since it could hide a revocation.
    async fn follow_invites(
        &self,
        context: &Context,
        store: &InviteStore,
        mut last_warning: Option<String>,
    ) -> Result<()> {
        let Some(invites) = &self.invites else { return Ok(()) };
        let list_ids = |list: &InviteList| list.entries.values().map(|entry| entry.id).collect::<BTreeSet<_>>();
        loop {
            tokio::time::sleep(RELOAD_INTERVAL).await;
            let (list, warning) = store.load_list()?;
            if warning != last_warning {
                warning.iter().for_each(|warning| context.output.print_warning(warning));
                last_warning = warning;
            }
            let (previous_list, ids) = (invites.replace(list.clone()), list_ids(&list));
            if list_ids(&previous_list) != ids {
                for (name, entry) in &previous_list.entries {
                    if !ids.contains(&entry.id) && !store.is_revoked(name, entry) {
                        let _ = self.call.forget_invite(entry.id).await;
                    }
                }
                let invite_count = list.entries.len();
                // This fails only if the client has ended, which the session reports.
                let _ = self.call.set_invites(list.entries.into_values()).await;
                let text = describe_invites(invite_count);
                context.output.print_notice(json!({ "event": "invites", "invite_count": invite_count }), text);
            }
        }
    }

    /// Returns the name that a listener has given to `invite`.
    fn find_invite_name(&self, invite: InviteId) -> Option<String> {
        let invites = self.invites.as_ref()?.borrow();
        invites.entries.iter().find(|(_, entry)| entry.id == invite).map(|(name, _)| name.clone())
    }

    fn describe_party(&self, invite: InviteId) -> String {
        self.find_invite_name(invite).unwrap_or_else(|| "the other party".to_owned())
    }

    /// Records that `incoming_call` is connected, and returns whether that is its first connection.
    fn record_connection(&self) -> bool {
        let call = self.incoming_call.get();
        let previous_call = self.connected_call.replace(Some(call));
        if let Some(ended_call) = previous_call.flatten().filter(|id| Some(*id) != call && self.invites.is_some()) {
            let progress = self.call.get_handle(ended_call).get_transfer_progress();
            self.earlier_undelivered_count.update(|count| count + count_undelivered_frames(progress));
        }
        previous_call != Some(call)
    }

    fn describe_state(&self, state: CallState) -> State {
        let is_listener = self.invites.is_some();
        match state {
            CallState::Connecting => State::new("connecting", "looking for a relay"),
            CallState::NoRelay(fault) => State::new("no-relay", fault),
            CallState::Waiting if is_listener => State::new("waiting", "listening for calls"),
            CallState::Waiting => State::new("waiting", "calling the reporter"),
            CallState::ReporterAbsent => {
                State::new("absent", "the relays answer, but the reporter is not listening; still trying")
            }
            CallState::Ringing { invite, .. } if is_listener => {
                let question = format!("{} is calling; accept? Type y or n, and Enter", self.describe_party(invite));
                if self.ringing_call.replace(self.incoming_call.get()) != self.incoming_call.get() {
                    self.lines.set_recipient(self.incoming_call.get().map_or(Recipient::Nobody, Recipient::Prompt));
                    show_question(&question);
                }
                State::new(RINGING_STATE_NAME, question)
            }
            CallState::Ringing { .. } => State::new(RINGING_STATE_NAME, "waiting for the reporter to accept the call"),
            CallState::Connected { invite, safety_code } => {
                let party = self.describe_party(invite);
                let message = format!("the safety code is {safety_code}; check that {party} sees the same");
                State {
                    safety_code: Some(safety_code.to_string()),
                    has_new_recipient: self.record_connection(),
                    ..State::established("connected", message)
                }
            }
            CallState::Reconnecting => State::new("reconnecting", "the other party does not answer; still trying"),
            CallState::Ended(reason) => State::ended(reason, classify_end(reason, is_listener)),
            state => State::new("unknown", format!("{state:?}")),
        }
    }

    fn start_chat(&self) {
        if let Some(chat) = self.chat.start_chat(self.call.get_connected_handle()) {
            self.lines.set_recipient(Recipient::Chat(chat));
        }
    }

    async fn close_chat(&self) {
        self.lines.set_recipient(Recipient::Nobody);
        self.chat.close_chat().await;
    }

    fn report_busy_caller(&self, invite: InviteId) {
        let value = json!({ "event": "busy_caller", "invite": self.find_invite_name(invite) });
        let party = self.describe_party(invite);
        self.output.print_notice(value, format_args!("busy: {party} dialed while the line was in use"));
    }

    fn report_unconfirmed_frames(&self, frame_count: u64) {
        self.unconfirmed_frame_count.set(self.unconfirmed_frame_count.get() + frame_count);
        let value = json!({ "event": "unconfirmed", "frame_count": frame_count });
        self.output.print_notice(value, format_args!("unconfirmed: {}", describe_unconfirmed_frames(frame_count)));
    }
}

/// Returns the command's failure if `reason` is its last state.
fn classify_end(reason: CallEnd, is_listener: bool) -> Option<FailureKind> {
    match reason {
        CallEnd::Refused(error) => Some(classify_refusal(error)),
        CallEnd::Stopped | CallEnd::Session(SessionEnd::HungUp) => None,
        CallEnd::Session(_) if is_listener => None,
        CallEnd::Session(SessionEnd::Revoked | SessionEnd::UnknownInvite | SessionEnd::Declined) => {
            Some(FailureKind::Denied)
        }
        CallEnd::Session(SessionEnd::Expired) => Some(FailureKind::Expired),
        _ => Some(FailureKind::Unavailable),
    }
}

fn count_undelivered_frames(progress: TransferProgress) -> u64 {
    progress.undelivered_count + progress.pending_count
}

fn describe_unconfirmed_frames(frame_count: u64) -> String {
    format!("the other party did not confirm {}", format_count(frame_count as usize, "frame"))
}

fn describe_invites(invite_count: usize) -> String {
    match invite_count {
        0 => "invites: none is left, so no source can call".to_owned(),
        _ => format!("invites: the list now has {}", format_count(invite_count, "invite")),
    }
}

impl Client for Party {
    fn get_unreached_message(&self) -> Option<&'static str> {
        self.invites.is_none().then_some("the call was not connected")
    }

    async fn next_update(&self) -> Option<Update> {
        loop {
            let (event, receipt) = self.call.next_event_with_receipt().await?;
            match event {
                CallEvent::State(state) => {
                    self.is_connected.send_replace(matches!(state, CallState::Connected { .. }));
                    match state {
                        CallState::Connected { .. } => self.start_chat(),
                        CallState::Ended(_) => self.close_chat().await,
                        _ => {}
                    }
                    return Some(Update::State(self.describe_state(state)));
                }
                CallEvent::TransferFrame { frame, .. } if is_chat_frame(&frame) => {
                    // The chat confirms each text and file itself.
                    receipt.into_iter().for_each(FrameReceipt::confirm);
                    if let Some(chat) = self.chat.get_chat() {
                        chat.handle_frame(frame).await;
                    }
                }
                CallEvent::Frame(received) | CallEvent::TransferFrame { frame: received, .. } => {
                    self.has_reliable_output.update(|has_output| has_output || received.is_reliable);
                    return Some(Update::Frame(received, receipt.map(Into::into)));
                }
                CallEvent::Gap { frame_count } => return Some(Update::Gap { frame_count }),
                CallEvent::KeyframeRequested => return Some(Update::KeyframeRequested),
                CallEvent::Bitrate { bits_per_second } => return Some(Update::Bitrate { bits_per_second }),
                CallEvent::AudioBitrate { bits_per_second } => return Some(Update::AudioBitrate { bits_per_second }),
                CallEvent::RelayChanged { address } => return Some(Update::RelayChanged { address }),
                CallEvent::Carrier(event) => return Some(Update::Carrier(event)),
                CallEvent::Incoming { call, .. } => self.incoming_call.set(Some(call)),
                CallEvent::Redialed { call } => {
                    self.incoming_call.set(Some(call));
                    self.is_output_interrupted.set(self.has_reliable_output.get());
                    self.close_chat().await;
                    self.output.print_notice(
                        json!({ "event": "redialed" }),
                        "redialed: the reporter has lost the call, so this is a new one",
                    );
                }
                CallEvent::RelayLimitReached { max_count } => warn_of_relay_limit(self.output, max_count),
                CallEvent::BusyCaller { invite } => self.report_busy_caller(invite),
                CallEvent::Unconfirmed { frame_count } => self.report_unconfirmed_frames(frame_count),
                _ => {}
            }
        }
    }

    async fn close(&self) {
        self.call.close().await;
    }

    async fn send_frames(&self, frames: Vec<OutgoingFrame>, capture_time: Option<Instant>) -> Result<(), Error> {
        // The source states the length in each frame, so that the padding changes exactly when its encoder does.
        let length = frames[0].padded_length;
        if length > 0 && self.audio_length.replace(length) != length {
            self.call.set_max_audio_length(length).await?;
        }
        self.call.send_renditions(frames, capture_time).await
    }

    fn update_totals(&self, totals: &mut Totals) {
        let added_count = self.call.get_dropped_picture_count() - totals.dropped_rendition_frame_count;
        totals.dropped_rendition_frame_count += added_count;
        totals.sent_frame_count -= added_count;
    }

    async fn hang_up(&self) {
        // This fails only if the client has ended, which the session reports.
        let _ = self.call.hang_up().await;
    }

    async fn request_keyframe(&self) {
        // This fails only if the client has ended, which the session reports.
        let _ = self.call.request_keyframe().await;
    }

    async fn has_call_ended(&self) -> bool {
        self.connected_call.get().is_some() && self.call.get_connected_handle().has_ended().await
    }

    async fn wait_for_delivery(&self) {
        // `get_unconfirmed_frames` reports a failure, unless the receipts still arrive during the hang-up.
        if self.call.wait_for_receipts().await.is_ok() {
            self.chat.wait_for_items().await;
        }
        self.chat.wait_for_lines().await;
    }

    fn check_end(&self) -> Result<()> {
        let message =
            "the reporter lost the call while sending a file or data, so the output may lack or repeat a part";
        if self.is_output_interrupted.get() { Err(failure!(Unavailable, "{message}")) } else { Ok(()) }
    }

    fn get_unconfirmed_frames(&self) -> UnconfirmedFrames {
        let reliable_count =
            self.earlier_undelivered_count.get() + count_undelivered_frames(self.call.get_transfer_progress());
        UnconfirmedFrames { count: self.unconfirmed_frame_count.get().max(reliable_count), reliable_count }
    }
}
