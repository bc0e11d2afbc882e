//! What only a publisher tells the scripts. `player/src/studio/messages.d.ts` declares the same types.

use blindrelay_client_core::audience::AudienceSummary;
use blindrelay_client_core::{PublisherEnd, PublisherState, UplinkStatus};
use serde::Serialize;

use crate::call::get_refusal_name;

#[derive(Debug, PartialEq, Serialize)]
#[serde(tag = "type", rename_all = "camelCase", rename_all_fields = "camelCase")]
pub enum StudioEvent {
    PublisherState { name: &'static str, is_ended: bool, incarnation_number: Option<f64> },
    KeyframeRequest,
    Question,
    CaptionResult { caption_id: f64, is_sent: bool },
    Bitrate { bits_per_second: f64 },
}

/// Returns the name under which the page knows `state`.
pub fn get_state_name(state: PublisherState) -> &'static str {
    match state {
        PublisherState::Live => "live",
        PublisherState::Paused => "paused",
        PublisherState::Unreachable => "unreachable",
        PublisherState::Standby => "standby",
        PublisherState::Ended(PublisherEnd::Stopped) => "ended",
        PublisherState::Ended(PublisherEnd::Superseded) => "superseded",
        PublisherState::Ended(PublisherEnd::Refused(error)) => get_refusal_name(error),
        PublisherState::Ended(_) => "not-registered",
        _ => "starting",
    }
}

/// The link to the ingest relay.
#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub struct UplinkReport {
    relay: String,
    health: &'static str,
    loss: f64,
    round_trip_ms: f64,
    backlog_ms: f64,
}

impl From<UplinkStatus> for UplinkReport {
    fn from(status: UplinkStatus) -> Self {
        Self {
            relay: status.relay.to_string(),
            health: status.health.into(),
            loss: status.loss,
            round_trip_ms: status.round_trip.as_secs_f64() * 1000.0,
            backlog_ms: status.backlog.as_secs_f64() * 1000.0,
        }
    }
}

/// The viewers, as the relays count them.
#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub struct AudienceReport {
    viewer_count: f64,
    stalled_count: f64,
    rendition_counts: Vec<f64>,
}

impl From<AudienceSummary> for AudienceReport {
    fn from(summary: AudienceSummary) -> Self {
        Self {
            viewer_count: summary.viewer_count as f64,
            stalled_count: summary.stalled_count as f64,
            rendition_counts: summary.rendition_counts.map(|count| count as f64).into(),
        }
    }
}

/// A subscriber's question.
#[derive(Serialize)]
pub struct QuestionReport {
    pub asker: [u8; 16],
    pub text: String,
}

/// A publisher's gauges and totals.
#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub struct StatusReport {
    pub uplink: Option<UplinkReport>,
    /// The payload bytes that were sealed.
    pub byte_count: f64,
    pub audience: Option<AudienceReport>,
    pub queued_question_count: f64,
    pub needs_distributors: bool,
}
