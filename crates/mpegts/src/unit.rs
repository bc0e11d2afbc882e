//! Access units, and the codec parameters that accompany each one.

use bytes::Bytes;

use crate::SYNC_BYTE;
use crate::order_count::OrderCountShifter;
use crate::references::ReferenceRepairer;
use crate::video::mark_broken_link;

/// A video codec. Its value is the stream type in a program map table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::FromRepr)]
#[repr(u8)]
#[non_exhaustive]
pub enum VideoCodec {
    /// MPEG-1 video.
    Mpeg1 = 0x01,
    /// MPEG-2 video.
    Mpeg2 = 0x02,
    /// MPEG-4 part 2.
    Mpeg4 = 0x10,
    /// H.264 in Annex B format. A keyframe has its parameter sets.
    H264 = 0x1b,
    /// H.265 in Annex B format. A keyframe has its parameter sets.
    H265 = 0x24,
    /// VP8, which only the pages of a call send each other. A transport stream has no type for it.
    Vp8 = 0xf8,
}

impl VideoCodec {
    pub(crate) fn has_nal_units(self) -> bool {
        matches!(self, Self::H264 | Self::H265)
    }
}

/// An audio codec. Its value is the stream type in a program map table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::FromRepr)]
#[repr(u8)]
#[non_exhaustive]
pub enum AudioCodec {
    /// MPEG-1 audio (MP2 or MP3). A unit is one frame.
    Mpeg1 = 0x03,
    /// MPEG-2 audio. A unit is one frame.
    Mpeg2 = 0x04,
    /// Opus. A unit is one packet, without the transport stream's control header.
    Opus = 0x06,
    /// AAC. A unit is one ADTS frame, with its header.
    Aac = 0x0f,
    /// AAC in LATM. A unit is one frame.
    AacLatm = 0x11,
    /// AC-3. A unit is one frame.
    Ac3 = 0x81,
    /// E-AC-3. A unit is one frame.
    EnhancedAc3 = 0x87,
}

/// The tracks of a stream. Every unit states them, so that a player is complete from its first unit on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Program {
    /// The codec of the unit's own rendition, or for audio that of the lowest.
    pub video: Option<VideoCodec>,
    /// The audio codec.
    pub audio: Option<AudioCodec>,
    /// Opus's `channel_config_code`, which from 1 to 8 is the number of channels. It is 0 for other codecs.
    pub opus_channel_code: u8,
}

/// What only a video unit states.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Picture {
    /// Counts the pictures of one rendition in decoding order, and wraps.
    pub index: u16,
    /// The presentation time minus the decoding time. It is 0 without B-frames.
    pub decode_delay_us: u32,
}

/// The codec parameters of a frame that came from a transport stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CodecParameters {
    /// The stream's tracks.
    pub program: Program,
    /// Present for video, and absent for audio.
    pub picture: Option<Picture>,
}

impl CodecParameters {
    /// Returns the 4 bytes of an audio unit, or the 10 bytes of a video unit.
    pub fn encode(&self) -> Bytes {
        let Program { video, audio, opus_channel_code } = self.program;
        let video_type = video.map_or(0, |codec| codec as u8);
        let audio_type = audio.map_or(0, |codec| codec as u8);
        let mut bytes = vec![SYNC_BYTE, video_type, audio_type, opus_channel_code];
        if let Some(picture) = self.picture {
            bytes.extend(picture.index.to_be_bytes());
            bytes.extend(picture.decode_delay_us.to_be_bytes());
        }
        bytes.into()
    }

    /// Returns `None` if `bytes` have another format, or if the unit's own codec is unknown. Ignores trailing bytes.
    pub fn decode(bytes: &[u8], is_video: bool) -> Option<Self> {
        let (&[SYNC_BYTE, video_type, audio_type, opus_channel_code], remainder) = bytes.split_first_chunk()? else {
            return None;
        };
        let program = Program {
            video: VideoCodec::from_repr(video_type),
            audio: AudioCodec::from_repr(audio_type),
            opus_channel_code,
        };
        if !is_video {
            return program.audio.map(|_| Self { program, picture: None });
        }
        let (index, remainder) = remainder.split_first_chunk()?;
        let picture = Picture {
            index: u16::from_be_bytes(*index),
            decode_delay_us: u32::from_be_bytes(*remainder.first_chunk()?),
        };
        program.video.map(|_| Self { program, picture: Some(picture) })
    }
}

/// One picture, or one packet of audio.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AccessUnit {
    /// From 1 for the program's first video stream, and 0 for audio.
    pub rendition: u8,
    /// Whether a video decoder can start at this unit.
    pub is_keyframe: bool,
    /// On the encoder's clock, which jumps when the encoder restarts.
    pub presentation_time_us: u64,
    /// The codec parameters.
    pub parameters: CodecParameters,
    /// The coded media.
    pub payload: Bytes,
}

impl AccessUnit {
    /// Returns when the unit must be decoded.
    pub fn get_decode_time_us(&self) -> u64 {
        let delay_us = self.parameters.picture.map_or(0, |picture| picture.decode_delay_us);
        self.presentation_time_us.saturating_sub(delay_us.into())
    }
}

/// Passes only the pictures that a decoder can decode: a keyframe, and those that follow it without a loss.
#[derive(Debug, Default)]
pub struct PictureFilter {
    /// The rendition and the index of the picture that may follow.
    expected: Option<(u8, u16)>,
    /// The presentation time of the keyframe at which decoding resumed, until a picture is presented after it.
    resume_time_us: Option<u64>,
    order_counts: OrderCountShifter,
    references: Option<ReferenceRepairer>,
}

impl PictureFilter {
    /// Returns a filter for a decoder that fails at any error, as Chromium's does. Where H.264 resumes at a keyframe that
    /// is no IDR picture, its payloads release no reference that the decoder lacks.
    pub fn for_strict_decoder() -> Self {
        Self { references: Some(ReferenceRepairer::default()), ..Self::default() }
    }

    /// Omits the pictures before the next keyframe, at which a new decoder can then start.
    pub fn require_keyframe(&mut self) {
        self.expected = None;
    }

    /// Like [`accept_unit`](Self::accept_unit), but returns the payload for the decoder, in which an H.265 keyframe
    /// that follows a loss is marked as a broken link, and H.264 continues its picture order count.
    pub fn prepare_payload(&mut self, unit: &AccessUnit) -> Option<Bytes> {
        self.accept_unit(unit).then(|| {
            let is_resuming = unit.is_keyframe && self.resume_time_us.is_some();
            let replacement = match unit.parameters.picture.and(unit.parameters.program.video) {
                Some(VideoCodec::H264) => {
                    let shifted = self.order_counts.shift_picture(&unit.payload, unit.is_keyframe, is_resuming);
                    let picture = shifted.as_deref().unwrap_or(&unit.payload);
                    let repairer = self.references.as_mut();
                    repairer
                        .and_then(|repairer| repairer.repair_picture(picture, unit.is_keyframe, is_resuming))
                        .or(shifted)
                }
                Some(VideoCodec::H265) if is_resuming => Some(mark_broken_link(&unit.payload)),
                _ => None,
            };
            replacement.map_or_else(|| unit.payload.clone(), Bytes::from)
        })
    }

    /// Returns whether `unit` is decodable, and if so assumes that it is decoded. Audio always is.
    pub fn accept_unit(&mut self, unit: &AccessUnit) -> bool {
        let Some(picture) = unit.parameters.picture else { return true };
        let is_consecutive = self.expected == Some((unit.rendition, picture.index));
        let is_decodable = unit.is_keyframe || is_consecutive;
        self.expected = is_decodable.then_some((unit.rendition, picture.index.wrapping_add(1)));
        if unit.is_keyframe {
            self.resume_time_us = (!is_consecutive).then_some(unit.presentation_time_us);
            return true;
        }
        // In an open GOP, the pictures that are presented before their keyframe refer to the previous GOP.
        self.resume_time_us.take_if(|time_us| unit.presentation_time_us >= *time_us);
        is_decodable && self.resume_time_us.is_none()
    }
}
