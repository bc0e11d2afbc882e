//! `publish`.

use std::cell::{Cell, OnceCell};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Result;
use blindrelay_client::node::{PublisherConfig, PublisherEnd, PublisherEvent, PublisherState};
use blindrelay_client::{Error, OutgoingFrame, Publisher};
use clap::Args;

use super::audience::{AudienceOptions, PublisherAudience};
use super::distributor_warnings::DistributorWarnings;
use super::publisher_metrics::PublisherMetrics;
use super::session::{Client, STANDBY_STATE_NAME, SessionOptions, State, Update, run_session};
use super::sink::Sink;
use super::source::{SenderRole, Source, SourceOptions};
use super::totals::Totals;
use crate::context::{Context, MANIFEST_PATH};
use crate::failure::{FailureKind, classify_refusal, failure};
use crate::output::Output;

/// After the end of its input, a broadcast lasts until it is this old, so that waiting viewers can finish their handshakes.
const MIN_BROADCAST_DURATION: Duration = Duration::from_secs(3);
/// Test data without `--input` waits this long for a vacant channel. A roster node reports a vacancy after 1 s, or 2.5 s
/// after its own start.
const VACANCY_TIMEOUT: Duration = Duration::from_millis(3500);

#[derive(Args)]
pub struct PublishOptions {
    /// The publisher's credential, which names the channel
    #[arg(long, value_name = "FILE", default_value = "publisher.key")]
    credential: PathBuf,
    /// The signed manifest
    #[arg(long, value_name = "FILE", default_value = MANIFEST_PATH)]
    manifest: PathBuf,
    /// Go live only when the channel has had no publisher for 1 s, and wait again when another one takes over
    #[arg(long)]
    standby: bool,
    /// Serve /metrics and /health on this TCP address, such as 127.0.0.1:7410
    #[arg(long, value_name = "ADDRESS")]
    metrics: Option<SocketAddr>,
    #[command(flatten)]
    source: SourceOptions,
    #[command(flatten)]
    session: SessionOptions,
    #[command(flatten)]
    audience: AudienceOptions,
}

pub async fn publish_channel(context: &Context, options: PublishOptions) -> Result<()> {
    options.source.check_exclusive_input(context.passphrase_file.as_deref(), "--passphrase-file")?;
    let (credential, trust) = context.load_credential(&options.credential, &options.manifest, "publisher")?;
    let role = if options.standby { SenderRole::Standby } else { SenderRole::Publisher };
    let audience = PublisherAudience::new(options.audience, context.output)?;
    let source = Source::open(&options.source, role, context.output)?;
    let expiry = credential.credential().expiry;
    let metrics = options.metrics.map(|address| PublisherMetrics::start(address, expiry)).transpose()?;
    let distributor_warnings = DistributorWarnings::new(context.output, &credential.signer, &trust);
    let config = PublisherConfig { signer: credential.signer, trust, audit: None };
    let network = options.session.get_network_options();
    let publisher = match role {
        _ if options.source.is_unnamed() => Publisher::start_test_data(config, &network, options.standby),
        SenderRole::Standby => Publisher::start_standby(config, &network),
        _ => Publisher::start(config, &network),
    }?;
    let needs_vacancy = options.source.is_unnamed() && !options.standby;
    let client = PublishClient {
        publisher,
        audience,
        metrics,
        distributor_warnings,
        needs_vacancy,
        vacancy_deadline: Cell::new(None),
        live_since: OnceCell::new(),
        is_standby: Cell::new(options.standby),
        predecessor_end: Cell::new(None),
        output: context.output,
    };
    let session = async {
        tokio::select! {
            biased;
            () = client.audience.send_inputs(&client.publisher) => Ok(()),
            result = run_session(context.output, &options.session, &client, Some(source), Sink::default()) => result,
        }
    };
    context.run_storing_manifests(&options.manifest, || client.publisher.get_trust(), session).await
}

struct PublishClient {
    publisher: Publisher,
    audience: PublisherAudience,
    metrics: Option<PublisherMetrics>,
    distributor_warnings: DistributorWarnings,
    /// Whether the command fails instead of replacing another publisher.
    needs_vacancy: bool,
    /// Is set while the roster reports no vacancy.
    vacancy_deadline: Cell<Option<Instant>>,
    live_since: OnceCell<Instant>,
    is_standby: Cell<bool>,
    predecessor_end: Cell<Option<Instant>>,
    output: Output,
}

impl PublishClient {
    fn is_channel_occupied(&self) -> bool {
        self.vacancy_deadline.get().is_some_and(|deadline| Instant::now() >= deadline)
    }

    fn handle_state(&self, state: PublisherState) -> Update {
        if matches!(state, PublisherState::Ended(PublisherEnd::Stopped)) && self.is_channel_occupied() {
            let message = "another publisher is running on the channel, or is cut off, and test data does not replace it; \
                           to take over, pass --input synthetic, or name the media with --input or --input-command";
            return Update::State(State::ended(message, Some(FailureKind::InvalidInput)));
        }
        self.is_standby.set(state == PublisherState::Standby);
        let is_waiting = self.needs_vacancy && state == PublisherState::Standby;
        self.vacancy_deadline.set(is_waiting.then(|| Instant::now() + VACANCY_TIMEOUT));
        if state == PublisherState::Live {
            self.live_since.get_or_init(Instant::now);
        }
        let state = State { predecessor_end: self.predecessor_end.get(), ..describe_state(state) };
        if is_waiting { Update::Unknown } else { Update::State(state) }
    }
}

impl Client for PublishClient {
    fn get_unreached_message(&self) -> Option<&'static str> {
        Some("the broadcast never started")
    }

    async fn next_update(&self) -> Option<Update> {
        Some(match self.publisher.next_event().await? {
            PublisherEvent::State(state) => self.handle_state(state),
            PublisherEvent::LivePredecessorReplaced { silence } => {
                self.predecessor_end.set(Instant::now().checked_sub(silence));
                Update::Unknown
            }
            PublisherEvent::KeyframeRequested => Update::KeyframeRequested,
            PublisherEvent::Bitrate { bits_per_second } => Update::Bitrate { bits_per_second },
            PublisherEvent::Carrier(event) => Update::Carrier(event),
            PublisherEvent::QuestionArrived => {
                self.audience.moderator.handle_question_arrival();
                Update::Unknown
            }
            PublisherEvent::CaptionExpired { .. } if !self.is_standby.get() => {
                self.output.print_warning("dropped a caption: it has ended before any relay confirmed it");
                Update::Unknown
            }
            _ => Update::Unknown,
        })
    }

    async fn close(&self) {
        self.publisher.close().await;
    }

    async fn send_frames(&self, frames: Vec<OutgoingFrame>, capture_time: Option<Instant>) -> Result<(), Error> {
        let Some((captions, frame)) = self.audience.captions.as_ref().zip(frames.first()) else {
            return self.publisher.send_renditions(frames, capture_time).await;
        };
        captions.handle_frame(&self.publisher, frame).await;
        let result = self.publisher.send_renditions(frames, capture_time).await;
        captions.handle_sent_frame();
        result
    }

    async fn skip_frames(&self, frames: &[OutgoingFrame]) {
        if let Some((captions, frame)) = self.audience.captions.as_ref().zip(frames.first()) {
            captions.handle_frame(&self.publisher, frame).await;
            captions.handle_sent_frame();
        }
    }

    async fn stop_rendition(&self, rendition: u8) {
        // This fails only if the publisher has ended, which the session reports.
        let _ = self.publisher.stop_rendition(rendition).await;
    }

    async fn wait_for_delivery(&self) {
        if let Some(captions) = &self.audience.captions {
            captions.wait_for_piped_cues().await;
        }
        if self.publisher.wait_for_delivery().await.delivered_frame_count > 0 {
            let live_since = *self.live_since.get_or_init(Instant::now);
            tokio::time::sleep_until((live_since + MIN_BROADCAST_DURATION).into()).await;
        }
    }

    fn update_totals(&self, totals: &mut Totals) {
        let stats = self.publisher.get_input_stats();
        totals.sent_frame_count = stats.delivered_frame_count;
        totals.undelivered_frame_count = stats.undelivered_frame_count;
        totals.dropped_rendition_frame_count = stats.dropped_rendition_frame_count;
    }

    fn check_end(&self) -> Result<()> {
        if self.publisher.get_input_stats().has_unconfirmed_end {
            return Err(failure!(
                Unavailable,
                "no relay has confirmed the end of the broadcast, so viewers may lack its last frames; check the uplink"
            ));
        }
        Ok(())
    }

    async fn handle_progress(&self, totals: &Totals) {
        if self.is_channel_occupied() {
            self.publisher.close().await;
        }
        // The calls fail only once the publisher has ended, which the session reports.
        let Ok(status) = self.publisher.get_status().await else { return };
        self.distributor_warnings.check_audience(&status);
        self.audience.report_status(&status);
        if let Some(metrics) = &self.metrics
            && let Ok(counters) = self.publisher.get_counters().await
        {
            metrics.update_sample(&status, counters, totals);
        }
    }
}

fn describe_state(state: PublisherState) -> State {
    match state {
        PublisherState::Starting => State::new("starting", "waiting for the roster and a relay"),
        PublisherState::Live => State::established("live", "subscribers can watch"),
        PublisherState::Paused => State::new(
            "paused",
            "the roster does not answer or cannot write, or the link is too slow, so removals cannot be enforced; sending resumes when they can",
        ),
        PublisherState::Unreachable => {
            State::new("unreachable", "no relay takes the stream, so nobody can watch; trying all relays")
        }
        PublisherState::Standby => {
            State::established(STANDBY_STATE_NAME, "ready to take over when the channel has no publisher")
        }
        PublisherState::Ended(reason) => {
            let failure_kind = match reason {
                PublisherEnd::Stopped => None,
                PublisherEnd::Superseded => Some(FailureKind::Superseded),
                PublisherEnd::Refused(error) => Some(classify_refusal(error)),
                _ => Some(FailureKind::Denied),
            };
            State::ended(reason, failure_kind)
        }
        _ => State::new("unknown", format!("{state:?}")),
    }
}
