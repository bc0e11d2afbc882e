//! Gives a call's audio frames one size, since the sizes of a variable-rate codec reveal speech.

use blindrelay_proto::Track;
use blindrelay_proto::bundle::MAX_FRAME_LENGTH;

use crate::frame::OutgoingFrame;
use crate::plaintext::MIN_TRAILER_LENGTH;

/// 20 ms at 64 kbit/s, which is twice the usual mean rate of Opus speech.
const DEFAULT_PAYLOAD_LENGTH: usize = 160;
/// The most bytes that a plaintext needs besides its payload and codec parameters, without a presentation time.
const FRAMING_LENGTH: usize = 6;
const MAX_TIME_LENGTH: usize = 10;

#[derive(Clone, Copy)]
pub struct AudioPadding {
    /// It doubles until the longest frame so far fits, and never shrinks within a call.
    payload_length: usize,
    /// The longest codec parameters so far.
    parameter_length: usize,
}

impl Default for AudioPadding {
    fn default() -> Self {
        Self::new(DEFAULT_PAYLOAD_LENGTH)
    }
}

impl AudioPadding {
    pub fn new(payload_length: usize) -> Self {
        Self { payload_length: payload_length.clamp(1, MAX_FRAME_LENGTH), parameter_length: 0 }
    }

    pub fn get_slot_length(mut self, length: usize) -> usize {
        while self.payload_length < length.min(MAX_FRAME_LENGTH) {
            self.payload_length *= 2;
        }
        self.payload_length.min(MAX_FRAME_LENGTH)
    }

    /// Sets the `padded_length` of an audio frame to that of its slot in a packet.
    pub fn pad_live_frame(&mut self, frame: &mut OutgoingFrame) {
        if frame.frame.track == Track::Audio {
            self.payload_length = self.get_slot_length(frame.frame.payload.len());
            frame.padded_length = frame.padded_length.max(self.payload_length);
        }
    }

    /// Sets the `padded_length` of a reliable audio frame, which includes its description.
    pub fn pad_frame(&mut self, frame: &mut OutgoingFrame) {
        let length = frame.frame.payload.len();
        if frame.frame.track != Track::Audio || length > MAX_FRAME_LENGTH {
            return;
        }
        self.payload_length = self.get_slot_length(length);
        self.parameter_length = self.parameter_length.max(frame.description.codec_parameters.len());
        let time_length = frame.description.presentation_time_us.map_or(0, |_| MAX_TIME_LENGTH);
        // Shorter length prefixes leave the trailer's room within `FRAMING_LENGTH`.
        let has_long_prefix = self.parameter_length >= 1 << 7 || self.payload_length >= 1 << 14;
        let framing_length = FRAMING_LENGTH + if has_long_prefix { MIN_TRAILER_LENGTH } else { 0 };
        let padded_length =
            (self.payload_length + self.parameter_length + framing_length + time_length).min(MAX_FRAME_LENGTH);
        frame.padded_length = frame.padded_length.max(padded_length);
    }
}

#[test]
fn codec_parameters_do_not_count_against_the_longest_payload() {
    let mut padding = AudioPadding::default();
    let padded_lengths = [(10, "opus"), (160, "opus"), (160, "")].map(|(payload_length, parameters)| {
        let payload = vec![0; payload_length].into();
        let mut frame = OutgoingFrame::from(crate::Frame { track: Track::Audio, is_keyframe: false, payload });
        frame.description.codec_parameters = parameters.into();
        padding.pad_frame(&mut frame);
        frame.padded_length
    });
    assert_eq!(padded_lengths, [160 + 4 + FRAMING_LENGTH; 3]);
}
