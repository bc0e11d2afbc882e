//! Arbitrary units through the multiplexer and the demultiplexer, with and without corruption.

use blindrelay_mpegts::{
    AccessUnit, AudioCodec, CodecParameters, Demultiplexer, Multiplexer, PACKET_LENGTH, Picture, Program, VideoCodec,
};
use proptest::prelude::*;

const PROGRAM: Program = Program { video: Some(VideoCodec::H264), audio: Some(AudioCodec::Opus), opus_channel_code: 2 };
/// Start codes and synchronization words of all codecs.
const PREFIXES: [&[u8]; 18] = [
    b"",
    b"\0\0\x01",
    b"\0\0\x01\0",
    b"\0\0\x01\x06",
    b"\0\0\x01\x65",
    b"\0\0\x01\x67",
    b"\0\0\x01\x68",
    b"\0\0\x01\x26\x01",
    b"\0\0\x01\x40\x01",
    b"\0\0\x01\x42\x01",
    b"\0\0\x01\x44\x01",
    b"\0\0\x01\xb3",
    b"\0\0\x01\xb5",
    b"\0\0\x01\xb6",
    b"\xff\xf1",
    b"\xff",
    b"\x0b\x77\0",
    b"\x56\xe0",
];

/// Returns a unit for each pair of whether it is video and its length. The first picture is a keyframe.
fn create_units(shapes: &[(bool, usize)]) -> Vec<AccessUnit> {
    let mut picture_indices = 0..;
    let create_unit = |(index, &(is_video, length)): (u64, &(bool, usize))| {
        let picture = is_video.then(|| Picture { index: picture_indices.next().unwrap(), decode_delay_us: 0 });
        let headers: &[u8] = match picture {
            Some(Picture { index: 0, .. }) => b"\0\0\0\x01\x67S\0\0\0\x01\x68P\0\0\x01\x65",
            Some(_) => b"\0\0\0\x01\x41",
            None => b"",
        };
        AccessUnit {
            rendition: is_video.into(),
            is_keyframe: picture.is_some_and(|picture| picture.index == 0),
            presentation_time_us: index * 20_000,
            parameters: CodecParameters { program: PROGRAM, picture },
            payload: [headers, &vec![0xfc; if is_video { length } else { 1 + length % 1275 }]].concat().into(),
        }
    };
    (0..).zip(shapes).map(create_unit).collect()
}

fn multiplex(units: &[AccessUnit]) -> Vec<u8> {
    let (mut multiplexer, mut stream) = (Multiplexer::default(), Vec::new());
    assert!(units.iter().all(|unit| multiplexer.write_unit(unit, &mut stream)));
    stream
}

fn take_units(demultiplexer: &mut Demultiplexer) -> Vec<AccessUnit> {
    let mut units: Vec<_> = std::iter::from_fn(|| demultiplexer.poll_units()).flatten().collect();
    units.sort_by_key(|unit| unit.presentation_time_us);
    units
}

fn generate_shapes() -> impl Strategy<Value = Vec<(bool, usize)>> {
    prop::collection::vec((any::<bool>(), prop_oneof![9 => 1..600usize, 1 => 65_400..66_000usize]), 1..40)
}

proptest! {
    #[test]
    fn units_survive_any_division_into_chunks(shapes in generate_shapes(), chunk_length in 1..3000usize) {
        let mut units = create_units(&shapes);
        let mut demultiplexer = Demultiplexer::default();
        multiplex(&units).chunks(chunk_length).for_each(|chunk| demultiplexer.push_bytes(chunk));
        demultiplexer.finish();
        // The multiplexer puts the clock reference 100 ms before the first timestamp.
        units.iter_mut().for_each(|unit| unit.presentation_time_us += 100_000);
        prop_assert_eq!(take_units(&mut demultiplexer), units);
        prop_assert_eq!(demultiplexer.get_stats(), Default::default());
    }

    #[test]
    fn arbitrary_elementary_streams_cause_no_panic(
        video_type in prop::sample::select(&[0x02, 0x10, 0x1b, 0x24][..]),
        audio_type in prop::sample::select(&[0x03, 0x06, 0x0f, 0x11, 0x81][..]),
        parts in prop::collection::vec(
            (any::<bool>(), prop::sample::select(&PREFIXES[..]), prop::collection::vec(any::<u8>(), 0..40), 0..3u64),
            1..200,
        ),
    ) {
        let program = Program { video: VideoCodec::from_repr(video_type), audio: AudioCodec::from_repr(audio_type), ..PROGRAM };
        let units = Vec::from_iter(parts.into_iter().map(|(is_video, prefix, bytes, time_index)| AccessUnit {
            rendition: is_video.into(),
            is_keyframe: is_video,
            presentation_time_us: time_index * 40_000,
            parameters: CodecParameters { program, picture: is_video.then_some(Picture { index: 0, decode_delay_us: 150_000 }) },
            payload: [prefix, &bytes].concat().into(),
        }));
        let mut demultiplexer = Demultiplexer::default();
        demultiplexer.push_bytes(&multiplex(&units));
        demultiplexer.finish();
        prop_assert!(take_units(&mut demultiplexer).iter().all(|unit| !unit.payload.is_empty()));
    }

    #[test]
    fn corrupted_headers_cause_no_panic(
        shapes in generate_shapes(),
        changes in prop::collection::vec((any::<prop::sample::Index>(), 0..32usize, any::<u8>()), 1..60),
    ) {
        let mut stream = multiplex(&create_units(&shapes));
        for (packet_index, offset, byte) in changes {
            let index = packet_index.index(stream.len() / PACKET_LENGTH) * PACKET_LENGTH + offset;
            stream[index] = byte;
        }
        let mut demultiplexer = Demultiplexer::default();
        demultiplexer.push_bytes(&stream);
        demultiplexer.finish();
        let (mut multiplexer, mut copy) = (Multiplexer::default(), Vec::new());
        for unit in take_units(&mut demultiplexer) {
            multiplexer.write_unit(&unit, &mut copy);
        }
        prop_assert!(copy.len().is_multiple_of(PACKET_LENGTH));
    }
}

#[test]
fn picture_of_unknown_length_needs_no_successor_once_stuffing_has_proved_to_end_pictures() {
    let (mut multiplexer, mut demultiplexer) = (Multiplexer::default(), Demultiplexer::default());
    let mut delivered_counts = Vec::new();
    for unit in create_units(&[(true, 70_000); 40]) {
        let mut stream = Vec::new();
        multiplexer.write_unit(&unit, &mut stream);
        demultiplexer.push_bytes(&stream);
        delivered_counts.push(delivered_counts.last().unwrap_or(&0) + take_units(&mut demultiplexer).len());
    }
    assert_eq!([delivered_counts[9], delivered_counts[39]], [9, 40]);
}

#[test]
fn oversized_picture_is_damage() {
    let mut demultiplexer = Demultiplexer::default();
    demultiplexer.push_bytes(&multiplex(&create_units(&[(true, 2 << 20), (true, 10), (false, 10)])));
    demultiplexer.flush();
    let stats = demultiplexer.get_stats();
    assert_eq!((stats.damage_count, stats.skipped_picture_count, take_units(&mut demultiplexer).len()), (1, 1, 1));
    assert_eq!(stats.oversized_picture_count, 1);
}

#[test]
fn no_unit_has_a_part_of_discarded_input_or_depends_on_it() {
    let units = create_units(&[(true, 1000), (false, 1000), (true, 1000), (false, 1000)]);
    let stream = multiplex(&units);
    for offset in multiplex(&units[..1]).len() + 1..=multiplex(&units[..2]).len() {
        let mut demultiplexer = Demultiplexer::default();
        demultiplexer.push_bytes(&stream[..offset]);
        demultiplexer.discard_input();
        demultiplexer.push_bytes(&stream[offset..]);
        demultiplexer.finish();
        let times_us = Vec::from_iter(take_units(&mut demultiplexer).iter().map(|unit| unit.presentation_time_us));
        assert_eq!(times_us, [160_000], "offset {offset}");
    }
}
