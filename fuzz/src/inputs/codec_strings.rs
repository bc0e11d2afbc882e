//! A publisher's frame, from which the web player derives the configuration of its decoder.

use blindrelay_mpegts::{AudioCodec, Program, VideoCodec};
use blindrelay_web::{read_audio_config, read_video_codec};

/// Reads `input` as a keyframe of H.264 and of H.265, and as an AAC packet.
pub fn parse_frame(input: &[u8]) -> bool {
    let program = Program { video: None, audio: Some(AudioCodec::Aac), opus_channel_code: 0 };
    let results = [
        read_video_codec(VideoCodec::H264, input),
        read_video_codec(VideoCodec::H265, input),
        read_audio_config(program, input).map(|config| config.codec),
    ];
    for codec in results.iter().flatten() {
        assert!(codec.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'.'), "{codec}");
    }
    results.iter().any(Result::is_ok)
}

pub fn create_frames() -> Vec<Vec<u8>> {
    vec![
        b"\0\0\0\x01\x09\xf0\0\0\0\x01\x67\x64\x00\x1f\xac".to_vec(),
        b"\0\0\x01\x46\x01\x10\0\0\x01\x42\x01\x01\x01\x60\0\0\x03\0\x90\0\0\x03\0\0\x03\0\x5d\xa0".to_vec(),
        b"\xff\xf1\x50\x80\x01\x1f\xfcA".to_vec(),
    ]
}
