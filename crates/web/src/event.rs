//! What the clients tell the scripts. `player/src/messages.d.ts` declares the same types.

use blindrelay_client_core::audience::{BroadcastInfo, Caption};
use blindrelay_client_core::tunnel::TunnelAction;
use blindrelay_client_core::{RelayFault, ViewerEnd, ViewerState};
use bytes::Bytes;
use serde::Serialize;

/// The fields of a WebCodecs `AudioDecoderConfig`.
#[derive(Debug, PartialEq, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct AudioConfig {
    pub codec: String,
    pub sample_rate: u32,
    pub number_of_channels: u8,
}

#[derive(Debug, PartialEq, Serialize)]
#[serde(tag = "type", rename_all = "camelCase", rename_all_fields = "camelCase")]
pub enum Event {
    Open {
        tunnel: u32,
        url: String,
        certificate_hashes: Vec<Bytes>,
    },
    Send {
        tunnel: u32,
        message: Bytes,
    },
    Close {
        tunnel: u32,
    },
    State {
        name: &'static str,
        is_final: bool,
    },
    Carrier {
        name: &'static str,
    },
    Relay {
        address: String,
    },
    Renditions {
        numbers: Vec<u8>,
    },
    /// The tracks of the stream, when they change.
    Tracks {
        has_audio: bool,
        has_video: bool,
    },
    Gap {
        frame_count: f64,
    },
    Audio {
        timestamp: f64,
        config: AudioConfig,
        data: Bytes,
    },
    Video {
        timestamp: f64,
        decode_timestamp: f64,
        rendition: u8,
        /// The WebCodecs codec string. Exactly the keyframes have one.
        codec: Option<String>,
        /// Whether it is the first keyframe since one was required, and so refers to no earlier picture.
        is_resumption: bool,
        data: Bytes,
    },
    Info {
        title: String,
        /// A Unix time in milliseconds.
        start_time: Option<f64>,
        accepts_questions: bool,
        shown_question: Option<String>,
    },
    Caption {
        text: String,
        timestamp: Option<f64>,
        duration_ms: f64,
    },
    /// The viewer follows another publisher.
    Incarnation,
    Question {
        state: &'static str,
    },
    /// A frame that no browser can decode.
    Unsupported {
        track: &'static str,
        format: String,
    },
}

impl From<TunnelAction> for Event {
    fn from(action: TunnelAction) -> Self {
        match action {
            TunnelAction::Open { tunnel, gateway, .. } => {
                let certificate_hashes =
                    gateway.certificate_hashes.iter().map(|hash| Bytes::copy_from_slice(hash)).collect();
                Self::Open { tunnel: tunnel.0, url: gateway.url, certificate_hashes }
            }
            TunnelAction::Send { tunnel, message } => Self::Send { tunnel: tunnel.0, message: message.into() },
            TunnelAction::Close { tunnel } => Self::Close { tunnel: tunnel.0 },
        }
    }
}

impl From<BroadcastInfo> for Event {
    fn from(BroadcastInfo { title, start_time, accepts_questions, shown_question, .. }: BroadcastInfo) -> Self {
        Self::Info {
            title,
            start_time: start_time.map(|time| time.0 as f64 * 1000.0),
            accepts_questions,
            shown_question,
        }
    }
}

impl From<Caption> for Event {
    fn from(Caption { text, start_time_us, duration, .. }: Caption) -> Self {
        Self::Caption {
            text,
            timestamp: start_time_us.map(|time| time as f64),
            duration_ms: duration.as_millis() as f64,
        }
    }
}

impl From<ViewerState> for Event {
    fn from(state: ViewerState) -> Self {
        let name = match state {
            ViewerState::Playing => "playing",
            ViewerState::AudioOnly => "audio-only",
            ViewerState::Paused => "paused",
            ViewerState::BroadcastEnded => "broadcast-ended",
            ViewerState::Reconnecting => "reconnecting",
            ViewerState::NoRelay(fault) => get_fault_name(fault),
            ViewerState::Ended(ViewerEnd::Left) => "left",
            ViewerState::Ended(ViewerEnd::Removed) => "removed",
            ViewerState::Ended(ViewerEnd::Expired) => "expired",
            ViewerState::Ended(ViewerEnd::Replaced) => "replaced",
            ViewerState::Ended(_) => "refused",
            _ => "connecting",
        };
        Self::State { name, is_final: matches!(state, ViewerState::Ended(_)) }
    }
}

/// Returns the state of a client that no relay serves.
pub fn get_fault_name(fault: RelayFault) -> &'static str {
    match fault {
        RelayFault::Full => "relays-full",
        RelayFault::Refused(_) => "relays-refuse",
        RelayFault::Incompatible => "incompatible",
        _ => "unreachable",
    }
}
