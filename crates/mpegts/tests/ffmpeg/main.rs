//! Streams that ffmpeg encodes, and decodes again. Without ffmpeg the tests are skipped, except in CI.

mod layouts;

use std::io::Write;
use std::process::{Command, Stdio};

use blindrelay_mpegts::{
    AccessUnit, CodecParameters, Demultiplexer, DemultiplexerStats, Multiplexer, PACKET_LENGTH, PictureFilter,
    ProgramConfig,
};

const SOURCES: &str = "-f lavfi -i testsrc2=size=320x180:rate=30 -f lavfi -i sine=sample_rate=48000";
/// As OBS sends it: B-frames, AAC, and ffmpeg's defaults for the container.
const H264_AAC: &str = "-c:v libx264 -preset veryfast -g 30 -c:a aac";
const H264_OPUS: &str = "-c:v libx264 -preset veryfast -tune zerolatency -g 30 -c:a libopus -b:a 32k";

fn is_ffmpeg_missing() -> bool {
    let is_missing = Command::new("ffmpeg").arg("-version").output().is_err();
    assert!(!is_missing || std::env::var_os("CI").is_none(), "CI requires ffmpeg");
    is_missing
}

/// Returns standard output, and asserts that ffmpeg reports no error.
#[track_caller]
fn run_ffmpeg(arguments: &str, input: &[u8]) -> Vec<u8> {
    let mut command = Command::new("ffmpeg");
    command.args(["-loglevel", "error"]).args(arguments.split_whitespace());
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut stdin = child.stdin.take().unwrap();
    let output = std::thread::scope(|scope| {
        scope.spawn(move || stdin.write_all(input));
        child.wait_with_output().unwrap()
    });
    assert!(output.status.success() && output.stderr.is_empty(), "{}", String::from_utf8_lossy(&output.stderr));
    output.stdout
}

fn encode_stream(duration_s: u32, options: &str) -> Vec<u8> {
    run_ffmpeg(&format!("{SOURCES} -t {duration_s} {options} -f mpegts -"), &[])
}

/// Returns the hash of each decoded frame of the stream `selector`, such as `v:0`.
#[track_caller]
fn decode_stream(stream: &[u8], selector: &str) -> Vec<String> {
    let arguments = format!("-f mpegts -i - -map 0:{selector} -vsync passthrough -autoscale 0 -f framemd5 -");
    parse_hashes(run_ffmpeg(&arguments, stream))
}

fn parse_hashes(output: Vec<u8>) -> Vec<String> {
    let text = String::from_utf8(output).unwrap();
    text.lines().filter(|line| !line.starts_with('#')).map(|line| line.rsplit(' ').next().unwrap().into()).collect()
}

fn demultiplex<'a>(chunks: impl IntoIterator<Item = &'a [u8]>) -> (Vec<Vec<AccessUnit>>, DemultiplexerStats) {
    let mut demultiplexer = Demultiplexer::default();
    chunks.into_iter().for_each(|chunk| demultiplexer.push_bytes(chunk));
    demultiplexer.finish();
    (std::iter::from_fn(|| demultiplexer.poll_units()).collect(), demultiplexer.get_stats())
}

fn multiplex<'a>(units: impl IntoIterator<Item = &'a AccessUnit>) -> Vec<u8> {
    let (mut multiplexer, mut stream) = (Multiplexer::default(), Vec::new());
    for unit in units {
        let parameters = CodecParameters::decode(&unit.parameters.encode(), unit.rendition > 0);
        assert_eq!(parameters, Some(unit.parameters));
        multiplexer.write_unit(unit, &mut stream);
    }
    stream
}

#[test]
fn every_codec_decodes_as_before() {
    if is_ffmpeg_missing() {
        return;
    }
    for options in [
        H264_AAC,
        H264_OPUS,
        "-c:v libx265 -preset ultrafast -x265-params log-level=none:keyint=30 -c:a ac3",
        "-c:v mpeg2video -c:a mp2 -muxrate 3M",
        "-c:v mpeg4 -c:a aac -mpegts_flags latm -omit_video_pes_length 0",
        // The 33-bit timestamps wrap after one second.
        &format!("{H264_AAC} -output_ts_offset 95441.3"),
    ] {
        let source = encode_stream(3, options);
        // This is ffmpeg's default datagram length, which splits packets.
        let (groups, stats) = demultiplex(source.chunks(1472));
        assert_eq!(stats, DemultiplexerStats::default(), "{options}");
        let units: Vec<_> = groups.into_iter().flatten().collect();
        let video_times: Vec<_> =
            units.iter().filter(|unit| unit.rendition > 0).map(AccessUnit::get_decode_time_us).collect();
        assert!(video_times.windows(2).all(|pair| (pair[1] - pair[0]).abs_diff(33_333) <= 2), "{options}");
        let copy = multiplex(&units);
        assert_eq!(decode_stream(&copy, "v"), decode_stream(&source, "v"), "{options}");
        assert_eq!(decode_stream(&copy, "v").len(), 90, "{options}");
        // Opus's trimming of the first and the last packet is not carried.
        let [expected, decoded] = [&source, &copy].map(|stream| decode_stream(stream, "a"));
        assert_eq!(decoded[1..decoded.len() - 1], expected[1..expected.len() - 1], "{options}");
    }
}

#[test]
fn aac_with_a_custom_channel_layout_decodes_from_any_packet() {
    if is_ffmpeg_missing() {
        return;
    }
    for (layout, expected_count) in [("2.1", 3), ("quad", 4), ("5.1(side)", 6), ("6.1", 7), ("7.1(wide)", 8)] {
        let source = encode_stream(1, &format!("-vn -c:a aac -aac_pns 0 -af aformat=channel_layouts={layout}"));
        let units = Vec::from_iter(demultiplex([&source[..]]).0.into_iter().flatten());
        for unit in &units {
            assert_eq!(ProgramConfig::read(&unit.payload).map(|config| config.channel_count), Some(expected_count));
        }
        let expected = decode_stream(&source, "a");
        assert_eq!(decode_stream(&multiplex(&units), "a"), expected, "{layout}");
        // A packet overlaps the previous one.
        assert_eq!(decode_stream(&multiplex(&units[10..]), "a")[1..], expected[11..], "{layout}");
    }
}

#[test]
fn audio_is_split_into_packets_with_their_own_times() {
    if is_ffmpeg_missing() {
        return;
    }
    for (options, duration_us) in [(H264_AAC, 21_333), (H264_OPUS, 20_000)] {
        let (groups, _) = demultiplex([&encode_stream(2, options)[..]]);
        let audio = groups.iter().flatten().filter(|unit| unit.rendition == 0);
        let times: Vec<_> = audio.map(|unit| unit.presentation_time_us).collect();
        assert!(times.len() >= 94 && times.windows(2).all(|pair| (pair[1] - pair[0]).abs_diff(duration_us) <= 12));
    }
}

#[test]
fn joiner_and_viewer_with_losses_get_only_intact_pictures() {
    if is_ffmpeg_missing() {
        return;
    }
    let source = encode_stream(6, H264_AAC);
    let expected = decode_stream(&source, "v");
    let units: Vec<_> = demultiplex([&source[..]]).0.into_iter().flatten().collect();
    for first_index in [0, 17, 100] {
        let received = units.iter().enumerate().skip(first_index).filter(|(index, _)| index % 131 != 130);
        let decoded = decode_stream(&multiplex(received.map(|(_, unit)| unit)), "v");
        assert!((60..180).contains(&decoded.len()), "{} pictures", decoded.len());
        assert!(decoded.iter().all(|hash| expected.contains(hash)));
    }
}

#[test]
fn damaged_input_is_counted_and_skipped() {
    if is_ffmpeg_missing() {
        return;
    }
    let source = encode_stream(8, H264_OPUS);
    let expected = decode_stream(&source, "v");
    for datagram_length in [7 * PACKET_LENGTH, 1472] {
        let datagrams = source.chunks(datagram_length).enumerate().skip(5);
        let (groups, stats) =
            demultiplex(datagrams.filter(|(index, _)| index % 100 != 0).map(|(_, datagram)| datagram));
        assert!(stats.damage_count >= (source.len() / datagram_length / 100) as u64 && stats.skipped_picture_count > 0);
        let copy = multiplex(groups.iter().flatten());
        let decoded = decode_stream(&copy, "v");
        assert!(decoded.len() > 100 && decoded.iter().all(|hash| expected.contains(hash)), "{}", decoded.len());
        assert!(decode_stream(&copy, "a").len() > 350);
    }
}

#[test]
fn restarted_encoder_may_change_its_codecs() {
    if is_ffmpeg_missing() {
        return;
    }
    let [first, second] = [H264_OPUS, "-c:v mpeg2video -c:a aac"].map(|options| encode_stream(1, options));
    let (groups, _) = demultiplex([&first[..first.len() - 100], &second]);
    let (expected, _) = demultiplex([&second[..]]);
    assert!(groups.ends_with(&expected) && groups.len() > expected.len() + 70);
}

#[test]
fn further_streams_are_reported() {
    if is_ffmpeg_missing() {
        return;
    }
    let (_, stats) = demultiplex([&encode_stream(1, "-map 0:v -map 1:a -map 1:a")[..]]);
    assert_eq!(stats, DemultiplexerStats { ignored_stream_count: 1, ..DemultiplexerStats::default() });
}

#[test]
fn twenty_switches_between_renditions_decode_without_an_error() {
    if is_ffmpeg_missing() {
        return;
    }
    let filter = "-filter_complex [0:v]split=3[a][b][high];[a]scale=-2:60[low];[b]scale=-2:120[middle]";
    let maps = "-map [low] -map [middle] -map [high] -map 1:a";
    let source = encode_stream(11, &format!("{filter} {maps} {H264_OPUS} -g 15 -g:v:0 5 -sc_threshold 0"));
    let renditions = ["v:0", "v:1", "v:2"].map(|selector| decode_stream(&source, selector));
    let (groups, _) = demultiplex(source.chunks(7 * PACKET_LENGTH));
    let (mut units, mut expected) = (Vec::new(), Vec::new());
    for group in &groups {
        if group[0].rendition == 0 {
            units.push(&group[0]);
        } else {
            assert_eq!(group.iter().map(|unit| unit.rendition).collect::<Vec<_>>(), [1, 2, 3]);
            let index = [0, 1, 2, 0, 2, 1][expected.len() / 15 % 6];
            units.push(&group[index]);
            expected.push(renditions[index][expected.len()].clone());
        }
    }
    assert_eq!(expected.len(), 22 * 15);
    assert_eq!(decode_stream(&multiplex(units), "v"), expected);
}

#[test]
fn loss_that_the_continuity_counter_misses_is_skipped() {
    if is_ffmpeg_missing() {
        return;
    }
    let source = encode_stream(2, &format!("{H264_OPUS} -an"));
    let list_payloads =
        |groups: Vec<Vec<AccessUnit>>| Vec::from_iter(groups.concat().into_iter().map(|unit| unit.payload));
    let expected = list_payloads(demultiplex([&source[..]]).0);
    // Two such datagrams often overlap exactly 16 packets.
    for lost_index in 1..20 {
        let datagrams =
            source.chunks(1472).enumerate().filter(|(index, _)| !(lost_index..lost_index + 2).contains(index));
        let payloads = list_payloads(demultiplex(datagrams.map(|(_, datagram)| datagram)).0);
        assert!(payloads.len() >= 30 && payloads.iter().all(|payload| expected.contains(payload)), "{lost_index}");
    }
}

#[test]
fn dvb_signaling_of_ac3_is_recognized() {
    if is_ffmpeg_missing() {
        return;
    }
    for codec in ["ac3", "eac3"] {
        let source = encode_stream(1, &format!("-c:a {codec} -mpegts_flags system_b"));
        let (groups, stats) = demultiplex([&source[..]]);
        assert_eq!(stats, DemultiplexerStats::default());
        assert_eq!(decode_stream(&multiplex(groups.iter().flatten()), "a"), decode_stream(&source, "a"));
    }
}

#[test]
fn further_stream_of_an_earlier_segment_is_reported() {
    if is_ffmpeg_missing() {
        return;
    }
    let segments = ["-map 0:v -map 1:a -map 1:a", "-map 0:v -map 1:a"].map(|options| encode_stream(1, options));
    assert_eq!(demultiplex([&segments.concat()[..]]).1.ignored_stream_count, 1);
}

#[test]
fn streams_of_further_programs_are_reported() {
    if is_ffmpeg_missing() {
        return;
    }
    let source = encode_stream(1, "-map 0:v -map 1:a -map 0:v -map 1:a -program st=0:st=1 -program st=2:st=3");
    let (groups, stats) = demultiplex([&source[..]]);
    assert_eq!(stats, DemultiplexerStats { ignored_stream_count: 2, ..DemultiplexerStats::default() });
    assert_eq!(decode_stream(&multiplex(groups.iter().flatten()), "v").len(), 30);
}

/// Removes parts of a stream, before and after the demultiplexer, and asserts that each decoded picture is intact.
/// Returns whether ffmpeg also showed every written picture, in order.
fn decode_after_losses(options: &str) -> bool {
    let source = encode_stream(12, &format!("{options} -s 160x90 -an"));
    let expected = decode_stream(&source, "v");
    let units = demultiplex([&source[..]]).0.concat();
    let get_offset = |index: usize| source.len() / PACKET_LENGTH * index / units.len() * PACKET_LENGTH;
    let mut is_complete = true;
    for (start, end) in [(0, 50), (40, 41), (40, 100), (45, 200), (50, 280)] {
        let after_network_loss = [&units[..start], &units[end..]].concat();
        let after_input_loss = demultiplex([&source[..get_offset(start)], &source[get_offset(end) + 1..]]).0.concat();
        for received in [after_network_loss, after_input_loss] {
            let copy = multiplex(&received);
            // H.264's decoder logs an error when a picture releases a reference that was never sent.
            let hashes = decode_stream(&copy, "v -loglevel fatal");
            let indices = Vec::from_iter(hashes.iter().map(|hash| expected.iter().position(|other| other == hash)));
            assert!(indices.len() > 60 && !indices.contains(&None), "{options}, without {start}..{end}: {indices:?}");
            is_complete &= indices.is_sorted() && indices.len() == demultiplex([&copy[..]]).0.len();
        }
    }
    is_complete
}

#[test]
fn every_written_picture_of_open_gops_is_shown() {
    for options in [
        "-c:v libx265 -preset ultrafast -x265-params log-level=none:keyint=28",
        "-c:v mpeg2video -bf 2 -g 15",
        "-c:v mpeg4 -bf 2 -g 15",
    ] {
        assert!(is_ffmpeg_missing() || decode_after_losses(options), "{options}");
    }
}

#[test]
fn every_written_picture_of_open_h264_gops_is_shown() {
    for parameters in ["", ":interlaced=1:slices=3:cqm=jvt -pix_fmt yuv444p", ":cabac=0:b-pyramid=none"] {
        let options = format!("-c:v libx264 -preset veryfast -x264-params open-gop=1:b-adapt=0{parameters} -g 30");
        assert!(is_ffmpeg_missing() || decode_after_losses(&options), "{options}");
    }
}

#[test]
fn renditions_with_different_b_frame_counts_are_grouped_by_picture() {
    if is_ffmpeg_missing() {
        return;
    }
    for counts in ["-bf:v:0 0 -bf:v:1 3", "-bf:v:0 3 -bf:v:1 0"] {
        let source = encode_stream(3, &format!("-map 0 -map 0 -map 1 {H264_AAC} -sc_threshold 0 {counts}"));
        let (groups, _) = demultiplex(source.chunks(7 * PACKET_LENGTH));
        let pictures: Vec<_> = groups.iter().filter(|group| group[0].rendition > 0).collect();
        assert_eq!(pictures.len(), 90, "{counts}");
        assert!(pictures.iter().all(|group| group[0].is_keyframe == group[1].is_keyframe), "{counts}");
        let renditions = ["v:0", "v:1"].map(|selector| decode_stream(&source, selector));
        let copy = multiplex(pictures.iter().enumerate().map(|(index, group)| &group[index / 30 % 2]));
        let expected = Vec::from_iter((0..90).map(|index| renditions[index / 30 % 2][index].clone()));
        assert_eq!(decode_stream(&copy, "v"), expected, "{counts}");
    }
}

/// At low frame rates, ffmpeg holds a picture's last rendition until the next picture.
#[test]
fn renditions_are_grouped_across_a_pause_of_the_input() {
    if is_ffmpeg_missing() {
        return;
    }
    // The start of a PES packet with PID 0x101, which is the second stream's.
    const PACKET_PREFIX: [u8; 3] = [0x47, 0x41, 0x01];
    let source = encode_stream(1, &format!("-map 0 -map 0 {H264_OPUS}"));
    let count_groups = |has_pauses: bool| {
        let mut demultiplexer = Demultiplexer::default();
        for packet in source.chunks(PACKET_LENGTH) {
            if has_pauses && packet.starts_with(&PACKET_PREFIX) {
                demultiplexer.flush();
            }
            demultiplexer.push_bytes(packet);
        }
        demultiplexer.finish();
        std::iter::from_fn(|| demultiplexer.poll_units()).count()
    };
    assert_eq!(count_groups(false), 30);
    assert_eq!(count_groups(true), 30, "a pause splits the renditions");
}

#[test]
fn pictures_stop_waiting_for_a_rendition_that_has_ended() {
    if is_ffmpeg_missing() {
        return;
    }
    let filter = "-filter_complex [0:v]fps=1,split[low][a];[a]trim=end=2[high] -map [low] -map [high]";
    let mut demultiplexer = Demultiplexer::default();
    demultiplexer.push_bytes(&encode_stream(20, &format!("{filter} {H264_OPUS} -omit_video_pes_length 0")));
    demultiplexer.flush();
    assert_eq!(std::iter::from_fn(|| demultiplexer.poll_units()).count(), 20);
}

/// A call sends every rendition as the first.
#[test]
fn change_of_rendition_in_a_call_omits_the_leading_pictures() {
    if is_ffmpeg_missing() {
        return;
    }
    let source = encode_stream(3, "-map 0 -map 0 -c:v mpeg2video -bf 2 -g 15 -q:v:0 4 -q:v:1 20");
    let expected = ["v:0", "v:1"].map(|selector| decode_stream(&source, selector)).concat();
    let mut keyframe_count = 0;
    let select_unit = |group: &Vec<AccessUnit>| {
        keyframe_count += usize::from(group[0].is_keyframe);
        AccessUnit { rendition: 1, ..group[keyframe_count % 2].clone() }
    };
    let units = Vec::from_iter(demultiplex([&source[..]]).0.iter().map(select_unit));
    let hashes = decode_stream(&multiplex(&units), "v");
    let wrong_count = hashes.iter().filter(|hash| !expected.contains(hash)).count();
    assert!(hashes.len() > 70 && wrong_count == 0, "{wrong_count} of {} pictures are wrong", hashes.len());
}

#[test]
fn joiner_gets_the_sequence_header_that_the_encoder_sent_once() {
    if is_ffmpeg_missing() {
        return;
    }
    for (codec, gop_code) in [("mpeg1video", 0xb8), ("mpeg2video", 0xb8), ("mpeg4", 0xb3)] {
        let source = encode_stream(3, &format!("-an -c:v {codec} -g 15"));
        let expected = decode_stream(&source, "v");
        for has_random_access_flag in [true, false] {
            let mut units: Vec<_> = demultiplex([&source[..]]).0.into_iter().flatten().collect();
            for unit in units.iter_mut().skip(1).filter(|unit| unit.is_keyframe) {
                let header_length = unit.payload.windows(4).position(|code| code == [0, 0, 1, gop_code]).unwrap();
                assert!(header_length > 0);
                unit.payload = unit.payload[header_length..].to_vec().into();
            }
            let mut input = multiplex(&units);
            for packet in input.chunks_mut(PACKET_LENGTH).filter(|packet| packet[3] & 0x20 != 0 && packet[4] > 0) {
                packet[5] &= if has_random_access_flag { 0xff } else { !0x40 };
            }
            let (groups, _) = demultiplex([&input[..]]);
            assert!(groups[30][0].is_keyframe, "{codec}, has_random_access_flag = {has_random_access_flag}");
            for first_index in [0, 30] {
                let copy = multiplex(groups[first_index..].iter().flatten());
                assert_eq!(decode_stream(&copy, "v"), expected[first_index..], "{codec}");
            }
        }
    }
}

/// Decodes H.264 that resumes at each keyframe, as a join and after a loss, with a decoder that fails at any error.
/// Every picture must be intact from `refresh_count` pictures after that keyframe on.
fn decode_strictly_from_each_keyframe(options: &str, refresh_count: usize) {
    let source = encode_stream(8, &format!("-an -s 160x90 -c:v libx264 -g 20 {options}"));
    let expected = decode_stream(&source, "v");
    let units = demultiplex([&source[..]]).0.concat();
    let mut times_us = Vec::from_iter(units.iter().map(|unit| unit.presentation_time_us));
    times_us.sort_unstable();
    let starts = Vec::from_iter((30..units.len() - 60).filter(|index| units[*index].is_keyframe));
    assert!(starts.len() >= 6, "{options}");
    for (start, earlier_count) in starts.into_iter().flat_map(|start| [(start, 0), (start, start % 4 + 4)]) {
        let mut filter = PictureFilter::for_strict_decoder();
        let received = units[..earlier_count].iter().chain(&units[start..start + 60]);
        let (mut stream, mut indices) = (Vec::new(), Vec::new());
        for (unit, payload) in received.filter_map(|unit| Some((unit, filter.prepare_payload(unit)?))) {
            stream.extend_from_slice(&payload);
            indices.push(times_us.binary_search(&unit.presentation_time_us).unwrap());
        }
        indices.sort_unstable();
        // During a refresh, the decoder logs that its invented references have no motion vectors, and continues.
        let level = if refresh_count == 0 { "error" } else { "fatal" };
        let arguments =
            format!("-loglevel {level} -xerror -err_detect explode -f h264 -i - -vsync passthrough -f framemd5 -");
        let hashes = parse_hashes(run_ffmpeg(&arguments, &stream));
        let intact_indices = &indices[if refresh_count == 0 { 0 } else { earlier_count + refresh_count }..];
        let intact_hashes = Vec::from_iter(intact_indices.iter().map(|index| expected[*index].clone()));
        assert!(hashes.ends_with(&intact_hashes), "{options}, from {start} after {earlier_count} pictures");
    }
}

#[test]
fn strict_decoder_starts_at_each_keyframe_of_open_h264_gops() {
    if is_ffmpeg_missing() {
        return;
    }
    for parameters in ["", ":interlaced=1:slices=3:cqm=jvt -pix_fmt yuv444p", ":cabac=0:ref=6:b-pyramid=strict"] {
        decode_strictly_from_each_keyframe(&format!("-x264-params open-gop=1{parameters}"), 0);
    }
}

#[test]
fn strict_decoder_starts_at_each_recovery_point_of_intra_refresh() {
    if is_ffmpeg_missing() {
        return;
    }
    for options in ["-intra-refresh 1", "-intra-refresh 1 -tune zerolatency -profile:v baseline"] {
        decode_strictly_from_each_keyframe(options, 40);
    }
}
