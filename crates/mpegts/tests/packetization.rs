//! Legal divisions into PES packets and transport packets that the multiplexer itself does not produce.

use blindrelay_mpegts::{
    AccessUnit, AudioCodec, CodecParameters, Demultiplexer, DemultiplexerStats, Multiplexer, PACKET_LENGTH, Picture,
    Program, VideoCodec,
};

const PROGRAM: Program = Program { video: Some(VideoCodec::H264), audio: Some(AudioCodec::Aac), opus_channel_code: 0 };
const RANDOM_ACCESS_FLAG: u8 = 0x40;

/// Returns the transport packets of a PES packet for each pair of a presentation time and a payload.
fn packetize(is_video: bool, parts: impl IntoIterator<Item = (u64, Vec<u8>)>) -> Vec<Vec<u8>> {
    packetize_program(PROGRAM, is_video, parts)
}

fn packetize_program(
    program: Program,
    is_video: bool,
    parts: impl IntoIterator<Item = (u64, Vec<u8>)>,
) -> Vec<Vec<u8>> {
    let mut multiplexer = Multiplexer::default();
    let write_part = |(presentation_time_us, payload): (u64, Vec<u8>)| {
        let unit = AccessUnit {
            rendition: is_video.into(),
            is_keyframe: is_video,
            presentation_time_us,
            parameters: CodecParameters { program, picture: is_video.then(Picture::default) },
            payload: payload.into(),
        };
        let mut stream = Vec::new();
        multiplexer.write_unit(&unit, &mut stream);
        if is_video {
            // The adaptation field of the packet that follows the two tables.
            stream[2 * PACKET_LENGTH + 5] &= !RANDOM_ACCESS_FLAG;
        }
        stream
    };
    parts.into_iter().map(write_part).collect()
}

fn demultiplex(stream: &[u8]) -> (Vec<AccessUnit>, DemultiplexerStats) {
    let mut demultiplexer = Demultiplexer::default();
    demultiplexer.push_bytes(stream);
    demultiplexer.finish();
    (std::iter::from_fn(|| demultiplexer.poll_units()).flatten().collect(), demultiplexer.get_stats())
}

fn list_payloads(units: &[AccessUnit]) -> Vec<Vec<u8>> {
    units.iter().map(|unit| unit.payload.to_vec()).collect()
}

/// Returns the NAL units of nine pictures of growing length with three slices each. Every third is a keyframe.
fn create_pictures() -> Vec<Vec<Vec<u8>>> {
    let create_picture = |index: usize| {
        let is_keyframe = index.is_multiple_of(3);
        let (headers, slice_type): (&[u8], u8) = if is_keyframe { (&[9, 0x67, 0x68], 0x65) } else { (&[9], 0x41) };
        let create_slice = |position| [&[0, 0, 0, 1, slice_type, position][..], &vec![7; 1 + index * 100]].concat();
        let headers = headers.iter().map(|header| vec![0, 0, 0, 1, *header, 0xf0]);
        headers.chain([0x88, 0x42, 0x23].map(create_slice)).collect()
    };
    (0..9).map(create_picture).collect()
}

fn packetize_pictures(split_picture: impl Fn(Vec<Vec<u8>>) -> Vec<Vec<u8>>) -> Vec<Vec<u8>> {
    let pictures = (0..).step_by(40_000).zip(create_pictures());
    packetize(true, pictures.flat_map(|(time_us, units)| std::iter::repeat(time_us).zip(split_picture(units))))
}

#[test]
fn picture_may_span_several_pes_packets() {
    let by_length = |units: Vec<Vec<u8>>| units.concat().chunks(1000).map(Vec::from).collect();
    for packets in [packetize_pictures(|units| units), packetize_pictures(by_length)] {
        let (units, stats) = demultiplex(&packets.concat());
        assert_eq!(stats, DemultiplexerStats::default());
        assert!(list_payloads(&units).into_iter().eq(create_pictures().iter().map(|units| units.concat())));
        assert!(units.iter().map(|unit| unit.is_keyframe).eq([true, false, false].repeat(3)));
    }
}

#[test]
fn no_picture_lacks_a_slice_after_a_join_a_loss_or_a_pause() {
    let packets = packetize_pictures(|units| units);
    let slices = Vec::from_iter(create_pictures().iter().map(|units| units[units.len() - 3..].concat()));
    for index in 0..packets.len() / 2 {
        for (before, after) in [(0, index), (index, index + 1), (index, index)] {
            let mut demultiplexer = Demultiplexer::default();
            demultiplexer.push_bytes(&packets[..before].concat());
            demultiplexer.flush();
            demultiplexer.push_bytes(&packets[after..].concat());
            demultiplexer.finish();
            let units = Vec::from_iter(std::iter::from_fn(|| demultiplexer.poll_units()).flatten());
            let is_intact = |unit: &AccessUnit| slices.iter().any(|slices| unit.payload.ends_with(slices));
            assert!(units.len() >= 3 && units.iter().all(is_intact), "without {before}..{after}");
        }
    }
}

#[test]
fn keyframe_with_only_some_parameter_sets_gets_the_others() {
    let keyframe = &create_pictures()[0];
    let remove_unit = |index: usize| [&keyframe[..index], &keyframe[index + 1..]].concat().concat();
    let parts = [(0, keyframe.concat()), (40_000, remove_unit(1)), (80_000, remove_unit(2))];
    let (units, _) = demultiplex(&packetize(true, parts).concat());
    let remove_zeros = |bytes: &[u8]| Vec::from_iter(bytes.iter().copied().filter(|byte| *byte != 0));
    let payloads = Vec::from_iter(units.iter().map(|unit| remove_zeros(&unit.payload)));
    assert_eq!(payloads, vec![remove_zeros(&keyframe.concat()); 3]);
}

/// Returns ADTS frames of 100 bytes and 32 ms.
fn create_adts_frames() -> Vec<Vec<u8>> {
    (0..20).map(|index| [&[0xff, 0xf1, 0x54, 0x80, 12, 0x9f, 0xfc][..], &[index; 93]].concat()).collect()
}

#[test]
fn aac_frame_may_span_several_pes_packets() {
    let frames = create_adts_frames();
    for length in [70, 101, 230] {
        // A timestamp belongs to the first frame that starts in its PES packet.
        let times_us = (0..).step_by(length).map(|offset: u64| offset.div_ceil(100) * 32_000);
        let packets = packetize(false, times_us.zip(frames.concat().chunks(length).map(Vec::from)));
        let (units, stats) = demultiplex(&packets.concat());
        assert_eq!((list_payloads(&units), stats), (frames.clone(), DemultiplexerStats::default()));
        assert!(
            units.iter().zip((100_000..).step_by(32_000)).all(|(unit, time_us)| unit.presentation_time_us == time_us)
        );

        let (units, stats) = demultiplex(&[&packets[..1], &packets[2..]].concat().concat());
        let payloads = list_payloads(&units);
        assert!(stats.damage_count > 0 && payloads.ends_with(&frames[7..]));
        assert!(payloads.iter().all(|payload| frames.contains(payload)));
    }
}

#[test]
fn free_format_mp3_has_the_length_between_its_headers() {
    let create_frame = |index: u8| {
        let padding = index % 2;
        [vec![0xff, 0xfb, 0x04 | padding << 1, 0], vec![index; 1196 + usize::from(padding)]].concat()
    };
    let frames = Vec::from_iter((1..=9).map(create_frame));
    let program = Program { audio: Some(AudioCodec::Mpeg1), ..PROGRAM };
    let parts = (0..).step_by(72_000).zip(frames.chunks(3).map(<[_]>::concat));
    let (units, stats) = demultiplex(&packetize_program(program, false, parts).concat());
    assert_eq!(list_payloads(&units), frames);
    assert_eq!(stats.damage_count, 0);
    assert!(units.windows(2).all(|pair| pair[1].presentation_time_us - pair[0].presentation_time_us == 24_000));
}

#[test]
fn duplicate_packet_may_have_another_clock_reference() {
    let frames = create_adts_frames();
    let mut packets = packetize(false, (0..).step_by(32_000).zip(frames.clone()));
    let mut duplicate = packets[1].clone();
    duplicate[9] ^= 1;
    packets.insert(2, duplicate);
    let (units, stats) = demultiplex(&packets.concat());
    assert_eq!((list_payloads(&units), stats), (frames, DemultiplexerStats::default()));
}

#[test]
fn picture_that_waits_for_more_input_is_counted_when_discarded() {
    let mut demultiplexer = Demultiplexer::default();
    demultiplexer.push_bytes(&packetize_pictures(|units| units).concat());
    demultiplexer.flush();
    assert_eq!(std::iter::from_fn(|| demultiplexer.poll_units()).count(), 8);
    assert_eq!(demultiplexer.discard_input(), 1);
}

/// GStreamer writes this with `alignment=nal`.
#[test]
fn later_pes_packets_of_a_picture_may_state_its_decoding_time_as_presentation_time() {
    let (mut multiplexer, mut stream) = (Multiplexer::default(), Vec::new());
    let delays_us = [80_000, 120_000, 40_000].repeat(3);
    for (index, nal_units) in create_pictures().into_iter().enumerate() {
        for (nal_index, payload) in nal_units.into_iter().enumerate() {
            let decode_delay_us = if nal_index == 0 { delays_us[index] } else { 0 };
            let picture = Some(Picture { index: 0, decode_delay_us });
            let unit = AccessUnit {
                rendition: 1,
                is_keyframe: true,
                presentation_time_us: index as u64 * 40_000 + u64::from(decode_delay_us),
                parameters: CodecParameters { program: PROGRAM, picture },
                payload: payload.into(),
            };
            multiplexer.write_unit(&unit, &mut stream);
        }
    }
    let (units, _) = demultiplex(&stream);
    assert_eq!(Vec::from_iter(units.iter().map(|unit| unit.parameters.picture.unwrap().decode_delay_us)), delays_us);
    assert!(units.windows(2).all(|pair| pair[1].get_decode_time_us() - pair[0].get_decode_time_us() == 40_000));
}
