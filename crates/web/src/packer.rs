//! Turns the chunks of WebCodecs encoders into the frames that an MPEG-TS input would give, so any receiver plays them.

use blindrelay_e2ee::{Frame, FrameDescription, OutgoingFrame};
use blindrelay_mpegts::{AudioCodec, CodecParameters, Picture, Program, VideoCodec};
use blindrelay_proto::Track;
use blindrelay_proto::bundle::MAX_LAYER_COUNT;

/// Packs mono Opus, and H.264 in Annex B format without B-frames or VP8.
#[derive(Default)]
pub struct FramePacker {
    /// Whether the stream has video, which every frame states.
    pub has_video: bool,
    /// Whether the video is VP8.
    pub is_vp8: bool,
    /// By rendition.
    picture_indexes: [u16; MAX_LAYER_COUNT],
}

impl FramePacker {
    pub fn pack_audio(&self, timestamp_us: f64, payload: Vec<u8>) -> OutgoingFrame {
        self.pack_frame(Frame { track: Track::Audio, is_keyframe: false, payload: payload.into() }, timestamp_us, None)
    }

    pub fn pack_picture(&mut self, timestamp_us: f64, is_keyframe: bool, payload: Vec<u8>) -> OutgoingFrame {
        self.pack_rendition(1, timestamp_us, is_keyframe, payload)
    }

    /// A sender refuses the result if `rendition` is out of range.
    pub fn pack_rendition(
        &mut self,
        rendition: u8,
        timestamp_us: f64,
        is_keyframe: bool,
        payload: Vec<u8>,
    ) -> OutgoingFrame {
        let index = &mut self.picture_indexes[usize::from(rendition) % MAX_LAYER_COUNT];
        *index = index.wrapping_add(1);
        let picture = Picture { index: *index, decode_delay_us: 0 };
        let frame = Frame { track: Track::Video, is_keyframe, payload: payload.into() };
        let mut frame = self.pack_frame(frame, timestamp_us, Some(picture));
        frame.rendition = rendition;
        frame
    }

    fn pack_frame(&self, frame: Frame, timestamp_us: f64, picture: Option<Picture>) -> OutgoingFrame {
        let codec = if self.is_vp8 { VideoCodec::Vp8 } else { VideoCodec::H264 };
        let video = (self.has_video || picture.is_some()).then_some(codec);
        let program = Program { video, audio: Some(AudioCodec::Opus), opus_channel_code: 1 };
        let mut frame = OutgoingFrame::from(frame);
        frame.description = FrameDescription {
            presentation_time_us: Some(timestamp_us as u64),
            codec_parameters: CodecParameters { program, picture }.encode(),
        };
        frame
    }
}
