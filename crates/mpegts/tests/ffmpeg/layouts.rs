//! The elementary streams of ffmpeg in the PES packets of other multiplexers.

use blindrelay_mpegts::{AccessUnit, AudioCodec, Demultiplexer, DemultiplexerStats, PACKET_LENGTH, VideoCodec};

use crate::{H264_AAC, H264_OPUS, decode_stream, demultiplex, encode_stream, is_ffmpeg_missing, multiplex, run_ffmpeg};

const PAYLOAD_LENGTH: usize = 184;
/// With both timestamps.
const PES_HEADER_LENGTH: usize = 19;
const H265: &str = "-c:v libx265 -preset ultrafast -x265-params log-level=none:keyint=30";

/// How a multiplexer writes a PES packet. None sets `random_access_indicator`.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Style {
    Unbounded,
    /// Modulo 65,536.
    StatedLength,
    /// With a stated length, and stuffing bytes after the payload instead of an adaptation field.
    Padded,
    /// The first transport packet ends inside the header.
    SplitHeader,
}

/// Returns the bytes that `unit` has in its elementary stream.
fn encode_unit(unit: &AccessUnit) -> Vec<u8> {
    let length = unit.payload.len();
    let opus_header = [vec![0x7f, 0xe0], vec![0xff; length / 255], vec![(length % 255) as u8]].concat();
    let is_opus = unit.rendition == 0 && unit.parameters.program.audio == Some(AudioCodec::Opus);
    [if is_opus { &opus_header[..] } else { &[] }, &unit.payload].concat()
}

/// Returns the index of each of `units` in their elementary stream.
fn list_starts(units: &[AccessUnit]) -> Vec<usize> {
    units.iter().scan(0, |index, unit| Some(std::mem::replace(index, *index + encode_unit(unit).len()))).collect()
}

fn encode_timestamp(prefix: u64, time_us: u64) -> Vec<u8> {
    let ticks = (time_us * 9 + 50) / 100;
    (prefix << 32 | (ticks >> 15) << 17 | 1 << 16 | (ticks & 0x7fff) << 1 | 1).to_be_bytes()[3..].to_vec()
}

/// Returns a transport stream in which a PES packet starts at each of `packet_starts` in the one stream of `units`.
fn packetize_units(units: &[AccessUnit], packet_starts: &[usize], style: Style) -> Vec<u8> {
    let bytes = Vec::from_iter(units.iter().flat_map(encode_unit));
    // The timestamp of MPEG-1 or MPEG-2 video belongs to the picture header.
    let is_mpeg = matches!(units[0].parameters.program.video, Some(VideoCodec::Mpeg1 | VideoCodec::Mpeg2));
    let find_picture_header =
        |unit: &AccessUnit| unit.payload.windows(4).position(|code| !is_mpeg || code == [0, 0, 1, 0]).unwrap_or(0);
    let starts = Vec::from_iter(
        list_starts(units).iter().zip(units).map(|(index, unit)| (index + find_picture_header(unit), unit)),
    );
    let mut stream = multiplex(&units[..1])[..2 * PACKET_LENGTH].to_vec();
    let mut counters = (0..16u8).cycle();
    for (&start, &end) in packet_starts.iter().zip(packet_starts[1..].iter().chain([&bytes.len()])) {
        let mut body = match starts.iter().find(|(index, _)| (start..end).contains(index)) {
            Some((_, unit)) => {
                let times = [(0x31, unit.presentation_time_us), (0x11, unit.get_decode_time_us())];
                [vec![0x80, 0xc0, 10], times.map(|(prefix, time_us)| encode_timestamp(prefix, time_us)).concat()]
                    .concat()
            }
            None => vec![0x80, 0, 0],
        };
        body.extend_from_slice(&bytes[start..end]);
        let length = if matches!(style, Style::StatedLength | Style::Padded) { body.len() as u16 } else { 0 };
        let packet = [&[0, 0, 1, 0xe0], &length.to_be_bytes()[..], &body].concat();
        let (first, remainder) = packet.split_at(if style == Style::SplitHeader { 7 } else { 0 });
        for (index, chunk) in first.chunks(PAYLOAD_LENGTH).chain(remainder.chunks(PAYLOAD_LENGTH)).enumerate() {
            let field_length = if style == Style::Padded { 0 } else { PAYLOAD_LENGTH - chunk.len() };
            let control = counters.next().unwrap() | if field_length > 0 { 0x30 } else { 0x10 };
            stream.extend([0x47, if index == 0 { 0x41 } else { 1 }, (units[0].rendition == 0).into(), control]);
            stream.extend(
                [field_length.saturating_sub(1) as u8, 0].into_iter().chain([0xff; PAYLOAD_LENGTH]).take(field_length),
            );
            stream.extend_from_slice(chunk);
            stream.resize(stream.len().next_multiple_of(PACKET_LENGTH), 0xff);
        }
    }
    stream
}

#[track_caller]
fn assert_same_units(stream: &[u8], expected: &[AccessUnit], description: &str) {
    let (groups, stats) = demultiplex(stream.chunks(1316));
    assert_eq!((groups.len(), stats), (expected.len(), DemultiplexerStats::default()), "{description}");
    for (index, (unit, expected)) in groups.iter().flatten().zip(expected).enumerate() {
        assert!(
            unit.payload == expected.payload && unit.is_keyframe == expected.is_keyframe,
            "{description}: unit {index}"
        );
        let times_us = [unit, expected].map(|unit| (unit.presentation_time_us, unit.get_decode_time_us()));
        let error_us = times_us[0].0.abs_diff(times_us[1].0).max(times_us[0].1.abs_diff(times_us[1].1));
        assert!(error_us < 100, "{description}: unit {index} has the times {times_us:?}");
    }
}

fn encode_units(duration_s: u32, options: &str) -> Vec<AccessUnit> {
    demultiplex([&encode_stream(duration_s, options)[..]]).0.concat()
}

/// Asserts that `units` survive PES packets with one unit, five units or a fixed length, in each style.
fn check_layouts(units: &[AccessUnit], description: &str) {
    let starts = list_starts(units);
    let by_count = |count| Vec::from_iter(starts.iter().copied().step_by(count));
    let by_length = |length| Vec::from_iter((0..starts[starts.len() - 1]).step_by(length));
    for (index, packet_starts) in [by_count(1), by_count(5), by_length(331), by_length(4001)].iter().enumerate() {
        for style in [Style::Unbounded, Style::StatedLength, Style::Padded, Style::SplitHeader] {
            let stream = packetize_units(units, packet_starts, style);
            assert_same_units(&stream, units, &format!("{description}, layout {index}, {style:?}"));
        }
    }
}

#[test]
fn pictures_may_span_or_share_pes_packets() {
    if is_ffmpeg_missing() {
        return;
    }
    for options in [
        H264_AAC,
        H264_OPUS,
        &format!("{H264_AAC} -x264-params open-gop=1:slices=3"),
        // Until its second timestamp, H.265 is assumed to have this rate.
        &format!("{H265} -vf fps=60"),
        "-c:v mpeg2video -bf 2",
        "-c:v mpeg1video",
    ] {
        check_layouts(&encode_units(3, &format!("{options} -an")), options);
    }
}

#[test]
fn access_unit_delimiters_are_optional() {
    if is_ffmpeg_missing() {
        return;
    }
    let mut units = encode_units(2, &format!("{H264_AAC} -x264-params slices=3 -an"));
    for unit in &mut units {
        unit.payload = unit.payload.strip_prefix(b"\0\0\0\x01\x09\xf0").unwrap().to_vec().into();
    }
    check_layouts(&units, "without delimiters");
}

#[test]
fn audio_frames_may_span_or_share_pes_packets() {
    if is_ffmpeg_missing() {
        return;
    }
    for options in [
        "libopus",
        "aac -ar 44100",
        "aac -mpegts_flags latm",
        "mp2 -ar 44100",
        "mp2 -ar 24000 -b:a 64k",
        "libmp3lame",
        "libmp3lame -ar 11025",
        "ac3 -ar 44100",
        "eac3",
    ] {
        let source = encode_stream(2, &format!("-vn -c:a {options}"));
        let units = demultiplex([&source[..]]).0.concat();
        assert_eq!(units.len(), decode_stream(&source, "a").len(), "{options}");
        check_layouts(&units, options);
    }
}

/// When ffmpeg copies H.265, it leaves the first zero of each picture's start code in the previous PES packet.
#[test]
fn copied_h265_keeps_its_timestamps() {
    if is_ffmpeg_missing() {
        return;
    }
    let source = encode_stream(2, &format!("{H265} -an"));
    let copy = run_ffmpeg("-f mpegts -i - -c copy -f mpegts -", &source);
    let [expected, times] = [source, copy].map(|stream| {
        let units = demultiplex([&stream[..]]).0.concat();
        Vec::from_iter(
            units.iter().map(|unit| (unit.presentation_time_us.abs_diff(units[0].presentation_time_us) + 500) / 1000),
        )
    });
    assert_eq!(times, expected);
}

#[test]
fn stated_length_may_have_wrapped() {
    if is_ffmpeg_missing() {
        return;
    }
    let units = encode_units(1, &format!("{H264_OPUS} -an -r 5 -vf noise=alls=100 -qp 1"));
    assert!(units[0].payload.len() > 1 << 16);
    assert_same_units(&packetize_units(&units, &list_starts(&units), Style::StatedLength), &units, "wrapped");
}

#[test]
fn multiplexer_may_start_to_avoid_stuffing() {
    if is_ffmpeg_missing() {
        return;
    }
    let units = encode_units(4, &format!("{H264_OPUS} -an"));
    let mut starts = list_starts(&units);
    for index in 70..starts.len() {
        starts[index] -= (PES_HEADER_LENGTH + starts[index] - starts[index - 1]) % PAYLOAD_LENGTH;
    }
    for style in [Style::Unbounded, Style::StatedLength] {
        assert_same_units(&packetize_units(&units, &starts, style), &units, &format!("{style:?}"));
    }
}

#[test]
fn no_picture_of_a_recording_is_released_too_early() {
    if is_ffmpeg_missing() {
        return;
    }
    let units = encode_units(4, &format!("{H264_OPUS} -an -sc_threshold 0"));
    let mut starts = list_starts(&units);
    starts[70..].iter_mut().for_each(|start| *start -= 9);
    let mut demultiplexer = Demultiplexer::for_recording();
    for packet in packetize_units(&units, &starts, Style::Unbounded).chunks(PACKET_LENGTH) {
        demultiplexer.push_bytes(packet);
        demultiplexer.flush();
    }
    demultiplexer.finish();
    assert_eq!(demultiplexer.get_stats(), DemultiplexerStats::default());
    let payloads = std::iter::from_fn(|| demultiplexer.poll_units()).map(|group| group[0].payload.clone());
    assert!(payloads.eq(units.into_iter().map(|unit| unit.payload)));
}

#[test]
fn recording_of_joined_segments_loses_no_picture() {
    if is_ffmpeg_missing() {
        return;
    }
    let mut demultiplexer = Demultiplexer::for_recording();
    demultiplexer.push_bytes(&encode_stream(2, &format!("{H264_OPUS} -an")).repeat(3));
    demultiplexer.finish();
    assert_eq!(std::iter::from_fn(|| demultiplexer.poll_units()).count(), 180);
    assert_eq!(demultiplexer.get_stats(), DemultiplexerStats::default());
}

#[test]
fn recording_counts_damage_wherever_it_discards_input() {
    if is_ffmpeg_missing() {
        return;
    }
    let read_recording = |bytes: &[u8]| {
        let mut demultiplexer = Demultiplexer::for_recording();
        demultiplexer.push_bytes(bytes);
        demultiplexer.finish();
        (std::iter::from_fn(|| demultiplexer.poll_units()).count(), demultiplexer.get_stats().damage_count)
    };
    for options in ["-vn", "-g 1"] {
        let source = encode_stream(2, &format!("{H264_OPUS} {options}"));
        let (unit_count, _) = read_recording(&source);
        assert_eq!(read_recording(&source.repeat(3)), (3 * unit_count, 0), "{options}: joined segments");
        // The second packet of a PES packet, which has no payload_unit_start_indicator.
        let is_continuation = |index: &usize| source[index + 1] & 0x40 == 0;
        let start =
            (source.len() / PACKET_LENGTH / 3..).map(|index| index * PACKET_LENGTH).find(is_continuation).unwrap();
        let (head, tail) = (&source[..start], &source[start + PACKET_LENGTH..]);
        for bytes in [&[head, &[0; PACKET_LENGTH], tail].concat(), &[head, tail].concat(), &source[..start + 100]] {
            let (damaged_unit_count, damage_count) = read_recording(bytes);
            assert!(damaged_unit_count < unit_count && damage_count > 0, "{options}: {damaged_unit_count} units");
        }
    }
}

/// A known issue. Without ffmpeg it cannot be shown, and fails with the expected message.
#[test]
#[should_panic(expected = "a picture is truncated")]
fn no_picture_of_a_live_input_is_released_too_early() {
    assert!(!is_ffmpeg_missing(), "cannot test whether a picture is truncated");
    let units = encode_units(4, &format!("{H264_OPUS} -an -sc_threshold 0"));
    let mut starts = list_starts(&units);
    starts[70..].iter_mut().for_each(|start| *start -= 9);
    let (groups, _) = demultiplex([&packetize_units(&units, &starts, Style::Unbounded)[..]]);
    let is_whole = |group: &Vec<AccessUnit>| units.iter().any(|unit| unit.payload == group[0].payload);
    assert!(groups.iter().all(is_whole), "a picture is truncated");
}

#[test]
fn picture_that_was_released_too_early_is_counted_once() {
    if is_ffmpeg_missing() {
        return;
    }
    let units = encode_units(4, &format!("{H264_OPUS} -an -sc_threshold 0"));
    let mut starts = list_starts(&units);
    starts[70..].iter_mut().for_each(|start| *start -= 9);
    let (groups, stats) = demultiplex([&packetize_units(&units, &starts, Style::Unbounded)[..]]);
    assert_eq!((stats.damage_count, groups.len() as u64 + stats.skipped_picture_count), (1, 120));
    assert!(
        groups[groups.len() - 30..]
            .iter()
            .map(|group| &group[0].payload)
            .eq(units[90..].iter().map(|unit| &unit.payload))
    );
}

#[test]
fn recovery_point_is_a_keyframe_without_the_random_access_indicator() {
    if is_ffmpeg_missing() {
        return;
    }
    for parameters in ["open-gop=1:b-adapt=0", "intra-refresh=1"] {
        let units = encode_units(4, &format!("{H264_AAC} -an -x264-params scenecut=0:{parameters}"));
        let stream = packetize_units(&units, &list_starts(&units)[1..], Style::Unbounded);
        assert_eq!(demultiplex([&stream[..]]).0.iter().filter(|group| group[0].is_keyframe).count(), 3, "{parameters}");
    }
}

#[test]
fn two_fields_with_one_timestamp_are_one_unit() {
    if is_ffmpeg_missing() {
        return;
    }
    // No encoder of ffmpeg writes field pictures, so each picture is repeated with the structure of either field.
    let mut units = encode_units(2, "-c:v mpeg2video -an");
    for unit in &mut units {
        let picture_index = unit.payload.windows(4).position(|code| code == [0, 0, 1, 0]).unwrap();
        let extension_index = unit.payload.windows(5).position(|code| matches!(code, [0, 0, 1, 0xb5, 0x80..=0x8f]));
        let [mut top, mut bottom] = [(); 2].map(|()| unit.payload.to_vec());
        top[extension_index.unwrap() + 6] &= !2;
        bottom[extension_index.unwrap() + 6] &= !1;
        unit.payload = [&top, &bottom[picture_index..]].concat().into();
    }
    assert_same_units(&packetize_units(&units, &list_starts(&units), Style::Unbounded), &units, "fields");
}

#[test]
fn packets_before_the_first_tables_are_carried_unless_discarded() {
    if is_ffmpeg_missing() {
        return;
    }
    let units = encode_units(1, &format!("{H264_OPUS} -an"));
    let mut stream = packetize_units(&units, &list_starts(&units), Style::Unbounded);
    stream.rotate_left(2 * PACKET_LENGTH);
    assert_same_units(&stream, &units, "late tables");

    let (mut demultiplexer, (media, tables)) =
        (Demultiplexer::default(), stream.split_at(stream.len() - 2 * PACKET_LENGTH));
    demultiplexer.push_bytes(media);
    demultiplexer.discard_input();
    demultiplexer.push_bytes(tables);
    assert!(demultiplexer.has_found_stream() && demultiplexer.poll_units().is_none());
}

#[test]
fn pictures_of_ffmpeg_do_not_wait_for_their_successors() {
    if is_ffmpeg_missing() {
        return;
    }
    let source = encode_stream(6, &format!("{H264_OPUS} -an"));
    let (mut demultiplexer, mut started_count, mut released_count, mut delayed_count) =
        (Demultiplexer::default(), 0, 0, 0);
    for packet in source.chunks(PACKET_LENGTH) {
        if packet.starts_with(&[0x47, 0x41, 0x00]) {
            delayed_count += usize::from(started_count > 30 && released_count < started_count);
            started_count += 1;
        }
        demultiplexer.push_bytes(packet);
        released_count += std::iter::from_fn(|| demultiplexer.poll_units()).count();
    }
    // About 1 picture in 184 fills its last transport packet.
    assert!(started_count == 180 && delayed_count <= 8, "{delayed_count} of {started_count} pictures waited");
}
