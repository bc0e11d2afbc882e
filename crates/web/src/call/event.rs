//! What only a call party tells the scripts. `player/src/call/messages.d.ts` declares the same types.

use blindrelay_client_core::chat::{AirMessage, ChatEvent};
use blindrelay_client_core::{CallEnd, CallState};
use blindrelay_e2ee::CallEnd as SessionEnd;
use blindrelay_proto::TrustError;
use bytes::Bytes;
use serde::Serialize;

use crate::event::get_fault_name;

#[derive(Debug, PartialEq, Serialize)]
#[serde(tag = "type", rename_all = "camelCase", rename_all_fields = "camelCase")]
pub enum PartyEvent {
    CallState { name: &'static str, is_ended: bool, safety_code: Option<String> },
    Incoming { invite: String },
    BusyCaller { invite: String },
    AirState { request: u32, is_on_air: bool },
    AirConfirmation { request: u32, start_timestamp_us: f64 },
    KeyframeRequest,
    Bitrate { bits_per_second: f64 },
    AudioBitrate { bits_per_second: f64 },
    Text { id: u32, text: String },
    FileOffer { id: u32, name: String, length: f64 },
    FileData { id: u32, data: Bytes },
    FileVerified { id: u32 },
    Progress { id: u32, length: f64 },
    Completed { id: u32 },
    Failed { id: u32, failure: &'static str },
}

impl From<CallState> for PartyEvent {
    fn from(state: CallState) -> Self {
        let name = match &state {
            CallState::NoRelay(fault) => get_fault_name(*fault),
            CallState::Waiting => "waiting",
            CallState::ReporterAbsent => "absent",
            CallState::Ringing { .. } => "ringing",
            CallState::Connected { .. } => "connected",
            CallState::Reconnecting => "reconnecting",
            CallState::Ended(CallEnd::Session(reason)) => get_end_name(*reason),
            CallState::Ended(CallEnd::Refused(error)) => get_refusal_name(*error),
            CallState::Ended(_) => "hung-up",
            _ => "connecting",
        };
        let safety_code = match &state {
            CallState::Connected { safety_code, .. } => Some(safety_code.to_string()),
            _ => None,
        };
        Self::CallState { name, is_ended: matches!(state, CallState::Ended(_)), safety_code }
    }
}

fn get_end_name(reason: SessionEnd) -> &'static str {
    match reason {
        SessionEnd::Busy => "busy",
        SessionEnd::Revoked => "revoked",
        SessionEnd::Expired => "expired",
        SessionEnd::Replaced | SessionEnd::TimedOut => "lost",
        SessionEnd::UnknownInvite => "unknown-invite",
        SessionEnd::Declined => "declined",
        SessionEnd::Unanswered => "unanswered",
        _ => "hung-up",
    }
}

/// Returns the state for an invite or a credential that fails its check with `error`.
pub fn get_refusal_name(error: TrustError) -> &'static str {
    match error {
        TrustError::Expired => "access-expired",
        TrustError::Revoked => "credential-revoked",
        TrustError::InvalidSignature | TrustError::Unauthorized => "foreign",
    }
}

impl From<AirMessage> for PartyEvent {
    fn from(message: AirMessage) -> Self {
        match message {
            AirMessage::State { request, is_on_air } => Self::AirState { request, is_on_air },
            AirMessage::Confirmation { request, start_time_us } => {
                Self::AirConfirmation { request, start_timestamp_us: start_time_us as f64 }
            }
        }
    }
}

impl From<ChatEvent> for PartyEvent {
    fn from(event: ChatEvent) -> Self {
        match event {
            ChatEvent::Text { id, text } => Self::Text { id: id.0, text },
            ChatEvent::FileOffered { id, name, length } => Self::FileOffer { id: id.0, name, length: length as f64 },
            ChatEvent::FileData { id, bytes } => Self::FileData { id: id.0, data: bytes },
            ChatEvent::FileVerified { id } => Self::FileVerified { id: id.0 },
            ChatEvent::Progress { id, length } => Self::Progress { id: id.0, length: length as f64 },
            ChatEvent::Completed { id } => Self::Completed { id: id.0 },
            ChatEvent::Failed { id, failure } => Self::Failed { id: id.0, failure: failure.into() },
        }
    }
}
