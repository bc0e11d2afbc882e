//! MPEG-TS from ffmpeg through the commands and into ffmpeg. Without ffmpeg the tests are skipped, except in CI.

use std::collections::BTreeSet;
use std::time::Duration;

use blindrelay_client::store::Record;
use blindrelay_client::{LinkProfile, NetworkOptions, Track, Viewer, ViewerAccess, ViewerConfig, ViewerEvent};

use crate::support::{Cluster, Port, Process, TIMEOUT, Workspace, is_tool_missing, wait_until};

const SOURCES: &str = "-f lavfi -i testsrc2=size=320x180:rate=30 -f lavfi -i sine=sample_rate=48000";
/// As OBS sends it, at 1.2 Mbit/s.
const CODECS: &str = "-c:v libx264 -preset veryfast -g 60 -b:v 1200k -minrate 1200k -maxrate 1200k -bufsize 600k \
                      -x264-params nal-hrd=cbr -c:a aac -b:a 64k";

/// Writes `source.ts`, and returns the hashes of its pictures.
fn encode_source(workspace: &Workspace, duration_s: u32) -> Vec<String> {
    workspace.spawn_ffmpeg(&format!("{SOURCES} -t {duration_s} {CODECS} source.ts")).assert_exit(0);
    decode_pictures(workspace, "source.ts")
}

/// Removes each last picture of `source.ts` that may fill its last packet, and returns the hashes of the others.
/// A UDP input has no end, so it cannot tell such a picture from a truncated one, and waits for its successor.
fn trim_source(workspace: &Workspace, mut hashes: Vec<String>) -> Vec<String> {
    /// An adaptation field with flags and a clock reference has this length without stuffing.
    const MAX_UNSTUFFED_FIELD_LENGTH: u8 = 7;
    loop {
        let source = std::fs::read(workspace.get_path("source.ts")).unwrap();
        let packet = source.chunks(188).rfind(|packet| [packet[1] & 0x1f, packet[2]] == [1, 0]).unwrap();
        if packet[3] & 0x20 != 0 && packet[4] > MAX_UNSTUFFED_FIELD_LENGTH {
            return hashes;
        }
        workspace.write_file("untrimmed.ts", source);
        let arguments = format!("-y -i untrimmed.ts -c copy -frames:v {} source.ts", hashes.len() - 1);
        workspace.spawn_ffmpeg(&arguments).assert_exit(0);
        hashes = decode_pictures(workspace, "source.ts");
    }
}

/// Returns the hashes of the pictures of the file `name`, and asserts that its audio and video have no error.
#[track_caller]
fn decode_pictures(workspace: &Workspace, name: &str) -> Vec<String> {
    let mut decoder =
        workspace.spawn_ffmpeg(&format!("-f mpegts -i {name} -vsync passthrough -map 0:v -map 0:a -f framemd5 -"));
    decoder.assert_exit(0);
    assert_eq!(decoder.get_stderr(), "");
    let text = decoder.get_stdout_text();
    text.lines().filter(|line| line.starts_with("0,")).map(|line| line.rsplit(' ').next().unwrap().into()).collect()
}

/// Asserts that `receiver` wrote at least `min_count` pictures, and that they are the last of `expected`.
#[track_caller]
fn assert_playback(workspace: &Workspace, receiver: &Process, expected: &[String], min_count: usize) {
    workspace.write_file("received.ts", receiver.get_stdout());
    let decoded = decode_pictures(workspace, "received.ts");
    assert!(decoded.len() >= min_count && expected.ends_with(&decoded), "{}\n{}", decoded.len(), receiver.get_stderr());
}

/// Waits until `receiver` has had frames, and then none for two seconds.
#[track_caller]
fn wait_for_silence(receiver: &Process) {
    let is_silent = || match &receiver.get_events("progress")[..] {
        [.., first, _, _, _, last] => first["received_frame_count"] != 0 && first == last,
        _ => false,
    };
    wait_until(is_silent, || receiver.get_stderr());
}

#[test]
fn joiner_gets_no_decoder_error_from_an_encoder_with_default_datagrams() {
    if is_tool_missing("ffmpeg") {
        return;
    }
    let (cluster, port) = (Cluster::start(1, 1), Port::reserve());
    let expected = trim_source(&cluster, encode_source(&cluster, 10));
    let input = format!("udp://127.0.0.1:{}", port.number);
    let mut encoder = cluster.spawn_ffmpeg(&format!("-re -i source.ts -c copy -f mpegts {input}"));
    std::thread::sleep(Duration::from_millis(700));
    let publisher = cluster.start_publisher(&format!("--input {input}"));
    wait_until(|| publisher.get_progress("sent_frame_count") > 100, || publisher.get_stderr());
    let viewer = cluster.start_viewer("ada", "--output -");
    encoder.assert_exit(0);
    wait_for_silence(&viewer);
    assert_playback(&cluster, &viewer, &expected, 60);
    assert_eq!(publisher.get_progress("damaged_input_count"), 0);
}

#[test]
fn call_carries_a_transport_stream_between_standard_streams() {
    if is_tool_missing("ffmpeg") {
        return;
    }
    let cluster = Cluster::start(1, 1);
    let expected = encode_source(&cluster, 3);
    let (listener, mut caller) =
        cluster.start_call("--input - --input-mode live --output -", "--input - --input-mode file");
    for chunk in std::fs::read(cluster.get_path("source.ts")).unwrap().chunks(3000) {
        caller.write_stdin(chunk);
        std::thread::sleep(Duration::from_millis(20));
    }
    caller.assert_exit(0);
    wait_for_silence(&listener);
    assert_playback(&cluster, &listener, &expected, expected.len());
}

#[test]
fn frames_format_keeps_a_transport_stream_opaque() {
    let (cluster, port) = (Cluster::start(1, 1), Port::reserve());
    let _publisher = cluster.start_publisher(&format!("--input udp://127.0.0.1:{} --input-format frames", port.number));
    let viewer = cluster.start_viewer("ada", "--output -");
    let table = [&[0x47, 0x40, 0, 0x10][..], &[0; 184]].concat();
    let encoder = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let has_arrived = || {
        encoder.send_to(&table, ("127.0.0.1", port.number)).unwrap();
        viewer.get_stdout().starts_with(&[&[0, 0, 0, 188], &table[..]].concat())
    };
    wait_until(has_arrived, || viewer.get_stderr());
}

#[tokio::test]
async fn viewer_on_600_kbit_per_second_keeps_the_audio() {
    const AUDIO_FRAME_COUNT: usize = 600;
    const AUDIO_FRAME_DURATION_US: f64 = 1024e6 / 48_000.0;
    if is_tool_missing("ffmpeg") {
        return;
    }
    let (cluster, port) = (Cluster::start(1, 1), Port::reserve());
    encode_source(&cluster, 20);
    let input = format!("udp://127.0.0.1:{}", port.number);
    let _publisher = cluster.start_publisher(&format!("--input {input}"));
    cluster.run_command("subscriber add ada@example.org --channel news --output ada.ticket");
    let access = ViewerAccess::load(cluster.get_path("ada.ticket")).unwrap();
    let link = LinkProfile { bandwidth_kbps: 600.0, rtt_ms: 40.0, ..LinkProfile::default() };
    let config = ViewerConfig { access, trust: None, zone: None, last_position: None };
    let viewer = Viewer::start(config, &NetworkOptions { link, ..NetworkOptions::default() }).unwrap();
    let _encoder = cluster.spawn_ffmpeg(&format!("-re -i source.ts -c copy -f mpegts {input}?pkt_size=1316"));
    let mut times_us = BTreeSet::new();
    while times_us.len() < AUDIO_FRAME_COUNT {
        if let ViewerEvent::Frame(received) = tokio::time::timeout(TIMEOUT, viewer.next_event()).await.unwrap().unwrap()
            && received.frame.track == Track::Audio
        {
            times_us.insert(received.description.presentation_time_us.unwrap());
        }
    }
    let sent_count = (times_us.last().unwrap() - times_us.first().unwrap()) as f64 / AUDIO_FRAME_DURATION_US + 1.0;
    assert!(AUDIO_FRAME_COUNT as f64 >= 0.995 * sent_count.round(), "{AUDIO_FRAME_COUNT} of {sent_count:.0} frames");
}

#[test]
fn output_has_the_format_of_each_call() {
    if is_tool_missing("ffmpeg") {
        return;
    }
    let cluster = Cluster::start(1, 1);
    cluster.spawn_ffmpeg("-f lavfi -i sine -t 0.5 -c:a aac first.ts").assert_exit(0);
    let (listener, mut first) = cluster.start_call("--video-kbps 0 --output -", "--input - --input-mode file");
    first.write_stdin(&std::fs::read(cluster.get_path("first.ts")).unwrap());
    first.assert_exit(0);
    let mut second = cluster.spawn_process("call dial source.invite --input - --input-mode file");
    let frame = b"\0\0\0\x08document";
    second.write_stdin(frame);
    wait_until(|| listener.get_stdout().ends_with(frame), || listener.get_stderr());
    assert_eq!(listener.get_stdout()[0], 0x47);
}

#[test]
fn late_reporter_gets_a_file_whole_and_a_live_stream_from_a_keyframe() {
    if is_tool_missing("ffmpeg") {
        return;
    }
    let cluster = Cluster::start(1, 1);
    cluster.run_command("invite create source --output source.invite");
    cluster
        .spawn_ffmpeg(&format!("{SOURCES} -t 16 -s 32x18 -c:v libx264 -g 30 -b:v 8k -c:a aac -b:a 8k source.ts"))
        .assert_exit(0);
    let expected = decode_pictures(&cluster, "source.ts");
    let [unpaced, paced] = [("", "file"), ("-re", "live")].map(|(flag, mode)| {
        let encoder = format!("ffmpeg -nostdin -loglevel error {flag} -i source.ts -c copy -f mpegts -");
        let script = format!("{encoder} | \"$0\" --json call dial source.invite --input - --input-mode {mode}");
        let mut caller = Process::spawn(cluster.create_command("sh", "-c").args([&script, crate::support::BINARY]));
        caller.wait_for_state("absent");
        std::thread::sleep(Duration::from_secs(2));
        let mut listener = cluster.spawn_process("call listen --input - --input-mode live --output -");
        caller.assert_exit(0);
        wait_for_silence(&listener);
        listener.terminate();
        assert_playback(&cluster, &listener, &expected, if flag.is_empty() { expected.len() } else { 30 });
        let summary = &caller.get_events("summary")[0];
        assert_eq!(summary["sent_frame_count"], listener.get_progress("received_frame_count"));
        ["sent_frame_count", "unsent_frame_count", "skipped_picture_count"].map(|name| summary[name].as_u64().unwrap())
    });
    assert_eq!(unpaced, [paced.iter().sum(), 0, 0], "{paced:?}");
    assert!(paced[1] >= 100, "{paced:?}");
}

#[test]
fn viewer_loses_no_picture_when_the_encoder_restarts_with_fewer_renditions() {
    if is_tool_missing("ffmpeg") {
        return;
    }
    let cluster = Cluster::start(1, 1);
    let codecs = "-s 160x96 -c:v libx264 -tune zerolatency -g 30 -b:v:0 50k -c:a aac -map 1:a";
    cluster.spawn_ffmpeg(&format!("{SOURCES} -t 2 {codecs} -map 0:v -map 0:v -b:v:1 100k two.ts")).assert_exit(0);
    cluster.spawn_ffmpeg(&format!("{SOURCES} -t 2 {codecs} -map 0:v one.ts")).assert_exit(0);
    let script = "send() { ffmpeg -loglevel error -re -i $1 -map 0 -c copy -pes_payload_size 0 -f mpegts -; }
        until [ -e restart ]; do send two.ts; done; send one.ts";
    let mut command = cluster.create_command(crate::support::BINARY, "publish --json --input-command");
    let mut publisher = Process::spawn(command.arg(script));
    let viewer = cluster.start_viewer("ada", "--output -");
    viewer.wait_for_stderr("\"rendition\":2");
    cluster.write_file("restart", "");
    publisher.assert_exit(0);
    viewer.wait_for_state("broadcast-ended");
    let gaps = viewer.get_events("gap");
    assert!(gaps.is_empty(), "{gaps:?}");
}
