//! Turns MPEG-TS frames into the chunks and configurations of WebCodecs.

use blindrelay_e2ee::ReceivedFrame;
use blindrelay_mpegts::{
    ADTS_SAMPLE_RATES, AccessUnit, AudioCodec, CodecParameters, PictureFilter, Program, ProgramConfig, VideoCodec,
};
use blindrelay_proto::Track;

use crate::event::{AudioConfig, Event};

const START_CODE: [u8; 3] = [0, 0, 1];
const H264_LEVEL_1B: u8 = 9;
const H264_LEVEL_1_1: u8 = 11;
/// WebCodecs throws for a timestamp beyond 2^53, and the pages add offsets to it.
const MAX_PRESENTATION_TIME_US: u64 = 1 << 52;
const OPUS_SAMPLE_RATE: u32 = 48_000;

pub struct MediaConverter {
    filter: PictureFilter,
    is_keyframe_required: bool,
    program: Option<Program>,
    reported_program: Option<Program>,
}

impl Default for MediaConverter {
    fn default() -> Self {
        Self {
            filter: PictureFilter::for_strict_decoder(),
            is_keyframe_required: true,
            program: None,
            reported_program: None,
        }
    }
}

impl MediaConverter {
    /// Resumes the video at the next keyframe, which a new decoder then accepts.
    pub fn require_keyframe(&mut self) {
        self.filter.require_keyframe();
        self.is_keyframe_required = true;
    }

    /// Returns the tracks that the last frame has stated, if they have changed.
    pub fn take_tracks_event(&mut self) -> Option<Event> {
        let program = self.program.filter(|program| self.reported_program.replace(*program) != Some(*program))?;
        Some(Event::Tracks { has_audio: program.audio.is_some(), has_video: program.video.is_some() })
    }

    /// Returns `None` for a picture that depends on a missing one.
    pub fn convert_frame(&mut self, received: ReceivedFrame) -> Option<Event> {
        let is_video = received.frame.track == Track::Video;
        let track = if is_video { "video" } else { "audio" };
        let parameters = CodecParameters::decode(&received.description.codec_parameters, is_video);
        self.program = parameters.map(|parameters| parameters.program).or(self.program);
        let Some((parameters, presentation_time_us)) = parameters.zip(received.description.presentation_time_us) else {
            return Some(Event::Unsupported { track: "stream", format: "not MPEG-TS".to_owned() });
        };
        if presentation_time_us > MAX_PRESENTATION_TIME_US {
            return Some(Event::Unsupported { track, format: "a stream with invalid timestamps".to_owned() });
        }
        let mut unit = AccessUnit {
            rendition: received.rendition,
            is_keyframe: received.frame.is_keyframe,
            presentation_time_us,
            parameters,
            payload: received.frame.payload,
        };
        unit.payload = self.filter.prepare_payload(&unit)?;
        let timestamp = presentation_time_us as f64;
        let decode_timestamp = unit.get_decode_time_us() as f64;
        let event = match parameters.program.video.filter(|_| is_video) {
            Some(codec) => unit.is_keyframe.then(|| read_video_codec(codec, &unit.payload)).transpose().map(|codec| {
                let is_resumption = std::mem::take(&mut self.is_keyframe_required);
                Event::Video {
                    timestamp,
                    decode_timestamp,
                    rendition: unit.rendition,
                    codec,
                    is_resumption,
                    data: unit.payload,
                }
            }),
            None => read_audio_config(parameters.program, &unit.payload).map(|config| Event::Audio {
                timestamp,
                config,
                data: unit.payload,
            }),
        };
        Some(event.unwrap_or_else(|format| {
            // The following pictures depend on this one.
            if is_video {
                self.require_keyframe();
            }
            Event::Unsupported { track, format: format.to_owned() }
        }))
    }
}

/// Returns the codec string of RFC 6381 for `keyframe`, or the name of the format if it has none.
pub fn read_video_codec(codec: VideoCodec, keyframe: &[u8]) -> Result<String, &'static str> {
    let starts = keyframe.windows(START_CODE.len()).enumerate().filter(|(_, window)| *window == START_CODE);
    let mut units = starts.map(|(index, _)| &keyframe[index + START_CODE.len()..]);
    match codec {
        VideoCodec::H264 => units.find_map(read_h264_codec).ok_or("H.264 without parameter sets"),
        VideoCodec::H265 => units.find_map(read_h265_codec).ok_or("H.265 without parameter sets"),
        VideoCodec::Vp8 => Ok("vp8".to_owned()),
        _ => Err("MPEG-1, MPEG-2 or MPEG-4 part 2"),
    }
}

fn read_h264_codec(unit: &[u8]) -> Option<String> {
    let &[header, profile, constraints, level] = unit.first_chunk()?;
    // Chromium refuses level 1b, whose limits are within those of level 1.1.
    let level = if level == H264_LEVEL_1B { H264_LEVEL_1_1 } else { level };
    (header & 0x1f == 7).then(|| format!("avc1.{profile:02x}{constraints:02x}{level:02x}"))
}

/// Reads the general `profile_tier_level` of a sequence parameter set, as in ISO/IEC 14496-15, annex E.
fn read_h265_codec(unit: &[u8]) -> Option<String> {
    if unit.first()? >> 1 & 0x3f != 33 {
        return None;
    }
    let is_escape = |index: usize| index >= 2 && unit[index - 2..=index] == [0, 0, 3];
    let bytes: Vec<u8> = (0..unit.len()).filter(|index| !is_escape(*index)).map(|index| unit[index]).take(15).collect();
    let [_, _, _, profile_byte, a, b, c, d, constraints, .., level] = <[u8; 15]>::try_from(bytes).ok()?;
    let tier = if profile_byte & 0x20 == 0 { 'L' } else { 'H' };
    let compatibility = u32::from_be_bytes([a, b, c, d]).reverse_bits();
    Some(format!("hev1.{}.{compatibility:X}.{tier}{level}.{constraints:X}", profile_byte & 0x1f))
}

/// Returns the configuration for `packet`, or the name of the format if it has none.
pub fn read_audio_config(program: Program, packet: &[u8]) -> Result<AudioConfig, &'static str> {
    match (program.audio, program.opus_channel_code) {
        (Some(AudioCodec::Opus), number_of_channels @ (1 | 2)) => {
            Ok(AudioConfig { codec: "opus".to_owned(), sample_rate: OPUS_SAMPLE_RATE, number_of_channels })
        }
        (Some(AudioCodec::Opus), _) => Err("Opus with more than two channels"),
        (Some(AudioCodec::Aac), _) => match read_adts_config(packet) {
            Some(AudioConfig { number_of_channels: 0, .. }) => Err("AAC that does not state its channel layout"),
            config => config.ok_or("AAC with an invalid header"),
        },
        (Some(AudioCodec::Mpeg1 | AudioCodec::Mpeg2), _) => Err("MP2 or MP3"),
        (Some(AudioCodec::AacLatm), _) => Err("AAC in LATM"),
        _ => Err("AC-3"),
    }
}

fn read_adts_config(frame: &[u8]) -> Option<AudioConfig> {
    let &[_, _, third, fourth] = frame.first_chunk()?;
    let number_of_channels = match (third & 1) << 2 | fourth >> 6 {
        0 => ProgramConfig::read(frame).map_or(0, |config| config.channel_count),
        7 => 8,
        count => count,
    };
    let sample_rate = *ADTS_SAMPLE_RATES.get(usize::from(third >> 2 & 0x0f))? as u32;
    Some(AudioConfig { codec: format!("mp4a.40.{}", (third >> 6) + 1), sample_rate, number_of_channels })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn codec_strings_come_from_the_sequence_parameter_set() {
        let h264 = b"\0\0\0\x01\x09\xf0\0\0\0\x01\x67\x64\x00\x1f\xac";
        let h265 = b"\0\0\x01\x46\x01\x10\0\0\x01\x42\x01\x01\x01\x60\0\0\x03\0\x90\0\0\x03\0\0\x03\0\x5d\xa0";
        for (codec, keyframe, expected) in
            [(VideoCodec::H264, &h264[..], "avc1.64001f"), (VideoCodec::H265, h265, "hev1.1.6.L93.90")]
        {
            assert_eq!(read_video_codec(codec, keyframe).unwrap(), expected);
            assert!((0..keyframe.len() - 1).all(|length| read_video_codec(codec, &keyframe[..length]).is_err()));
        }
    }

    #[test]
    fn level_1b_is_stated_as_level_1_1() {
        assert_eq!(read_video_codec(VideoCodec::H264, b"\0\0\x01\x67\x64\x00\x09").unwrap(), "avc1.64000b");
    }

    #[test]
    fn aac_with_a_program_config_element_has_a_configuration() {
        let program = Program { audio: Some(AudioCodec::Aac), ..Program::default() };
        let frame = b"\xff\xf1\x50\x00\x3b\x5f\xfc\xa0\xa1\x08\x80\x04\x00\x18\x80\x00";
        assert_eq!(read_audio_config(program, frame).map(|config| config.number_of_channels), Ok(6));
        assert!(read_audio_config(program, &frame[..7]).is_err());
    }

    #[test]
    fn adts_header_gives_the_profile_rate_and_channels() {
        let expected = AudioConfig { codec: "mp4a.40.2".to_owned(), sample_rate: 44_100, number_of_channels: 2 };
        assert_eq!(read_adts_config(&[0xff, 0xf1, 0x50, 0x80]), Some(expected));
        assert_eq!(read_adts_config(&[0xff, 0xf1, 0x7c, 0x80]), None);
    }
}
