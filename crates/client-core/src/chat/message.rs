//! The encoding of a chat's messages.

use blindrelay_e2ee::{Frame, OutgoingFrame, ReceivedFrame, TransferId};
use blindrelay_proto::{Track, codec};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::ItemId;

/// The codec parameters that tell a chat's frames from an application's data.
const CODEC_PARAMETERS: &[u8] = b"blindrelay-chat";
/// It leaves room for a suffix within the 255 bytes of a file system.
const MAX_NAME_LENGTH: usize = 200;

/// The hash of a file's last chunk and of the digest before that, which starts as zeros.
pub type Digest = [u8; 32];

/// What a studio and its guest tell each other. The studio broadcasts only what the guest has captured knowingly.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(clippy::exhaustive_enums, reason = "a party that ignores a message misleads its user")]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum AirMessage {
    /// Whether the guest is on air. The studio numbers each `request`.
    State { request: u32, is_on_air: bool },
    /// The guest shows `request`, and its frames from the presentation time `start_time_us` on may be broadcast.
    Confirmation { request: u32, start_time_us: u64 },
}

#[derive(Serialize, Deserialize)]
pub enum Body {
    Text(String),
    Offer {
        name: String,
        length: u64,
    },
    Chunk(Bytes),
    End(Digest),
    /// The bytes that the receiver has. The first accepts the offer.
    Progress(u64),
    Confirmation,
    Cancellation,
    Air(AirMessage),
    Vp8Request,
    Vp8Permission,
    /// It precedes the cancellation of a file that the party cannot read or store.
    Failure,
}

impl Body {
    pub fn is_file_data(&self) -> bool {
        matches!(self, Self::Chunk(_) | Self::End(_))
    }
}

#[derive(Serialize, Deserialize)]
pub struct Message {
    /// As the message's sender knows it.
    pub id: ItemId,
    pub body: Body,
}

impl Message {
    pub fn encode(&self) -> (TransferId, OutgoingFrame) {
        let payload = codec::encode(self).into();
        let mut frame = OutgoingFrame::from(Frame { track: Track::Data, is_keyframe: false, payload });
        frame.description.codec_parameters = Bytes::from_static(CODEC_PARAMETERS);
        // Transfers take turns, so a file delays no text.
        (if self.body.is_file_data() { TransferId::CHAT_FILE } else { TransferId::CHAT_TEXT }, frame)
    }

    pub fn decode(received: &ReceivedFrame) -> Option<Self> {
        codec::decode(&received.frame.payload).ok()
    }
}

/// Returns whether `received` belongs to a [`Chat`](super::Chat).
pub fn is_chat_frame(received: &ReceivedFrame) -> bool {
    received.frame.track == Track::Data && received.description.codec_parameters == CODEC_PARAMETERS
}

/// Returns `name` as one visible path component. Direction marks could disguise its extension.
pub fn sanitize_file_name(name: &str) -> String {
    let is_unsafe = |character: char| {
        character.is_control()
            || matches!(character, '/' | '\\' | ':' | '\u{61c}' | '\u{200e}' | '\u{200f}')
            || matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
    };
    // The end has the extension.
    let name = name[name.ceil_char_boundary(name.len().saturating_sub(MAX_NAME_LENGTH))..].replace(is_unsafe, "_");
    match name.trim_start_matches(|character: char| matches!(character, '.' | '-') || character.is_whitespace()) {
        "" => "file".to_owned(),
        name => name.to_owned(),
    }
}
