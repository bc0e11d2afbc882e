//! An encoder's transport stream.

use blindrelay_mpegts::{
    AccessUnit, AudioCodec, CodecParameters, DatagramDetector, Demultiplexer, Multiplexer, Picture, Program, VideoCodec,
};
use blindrelay_proto::{Instant, codec};

/// Demultiplexes `input`, and multiplexes its units again.
pub fn parse_stream(input: &[u8]) -> bool {
    let mut detector = DatagramDetector::default();
    input.chunks(500).for_each(|chunk| detector.push_datagram(Instant::ZERO, chunk.to_vec()));
    let mut demultiplexer = Demultiplexer::default();
    input.chunks(1472).for_each(|chunk| demultiplexer.push_bytes(chunk));
    demultiplexer.finish();
    let (mut multiplexer, mut output) = (Multiplexer::default(), Vec::new());
    for unit in std::iter::from_fn(|| demultiplexer.poll_units()).flatten() {
        assert_eq!(CodecParameters::decode(&unit.parameters.encode(), unit.rendition > 0), Some(unit.parameters));
        multiplexer.write_unit(&unit, &mut output);
    }
    write_sender_units(input);
    !output.is_empty()
}

/// Multiplexes `input` as a list of frames whose fields a sender has chosen freely.
fn write_sender_units(input: &[u8]) {
    let mut multiplexer = Multiplexer::default();
    let mut remainder = input;
    while let Ok(((rendition, is_keyframe, presentation_time_us, parameters, payload), tail)) =
        codec::decode_prefix::<(u8, bool, u64, &[u8], &[u8])>(remainder)
    {
        remainder = tail;
        let rendition = rendition % 8;
        if let Some(parameters) = CodecParameters::decode(parameters, rendition > 0) {
            let payload = payload.to_vec().into();
            let unit = AccessUnit { rendition, is_keyframe, presentation_time_us, parameters, payload };
            multiplexer.write_unit(&unit, &mut Vec::new());
        }
    }
}

pub fn create_streams() -> Vec<Vec<u8>> {
    let create_stream = |(audio, audio_payload): (AudioCodec, &'static [u8])| {
        let program = Program { video: Some(VideoCodec::H264), audio: Some(audio), opus_channel_code: 2 };
        let picture = Picture { index: 0, decode_delay_us: 40_000 };
        let keyframe = [&b"\0\0\x01\x09\xf0\0\0\x01\x67S\0\0\x01\x68P\0\0\x01\x65"[..], &[7; 300]].concat();
        let (mut multiplexer, mut stream) = (Multiplexer::default(), Vec::new());
        for (picture, payload) in [(Some(picture), keyframe), (None, audio_payload.to_vec())] {
            let unit = AccessUnit {
                rendition: picture.is_some().into(),
                is_keyframe: picture.is_some(),
                presentation_time_us: 1_000_000,
                parameters: CodecParameters { program, picture },
                payload: payload.into(),
            };
            multiplexer.write_unit(&unit, &mut stream);
        }
        stream
    };
    [(AudioCodec::Opus, &b"\xfcopus"[..]), (AudioCodec::Aac, b"\xff\xf1\x4c\x80\x01\x1f\xfcA")]
        .map(create_stream)
        .into()
}
