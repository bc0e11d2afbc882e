mod input_command;
mod srt;

use std::net::{Ipv4Addr, UdpSocket};
use std::time::Duration;

use blindrelay_net::process::Signal;

use crate::support::{BINARY, Cluster, Port, Process, is_tool_missing, wait_until};

/// Returns 40 frames of all four kinds and of lengths from 0 to 39,000 bytes, with their prefixes.
fn create_frames(seed: u8) -> Vec<u8> {
    let encode_frame = |index: u8| {
        let length = u32::from(index) * 1000;
        let prefix = (u32::from(3 - index % 4) << 24 | length).to_be_bytes();
        prefix.into_iter().chain((0..length).map(move |offset| (offset as u8) ^ index ^ seed))
    };
    (0..40).flat_map(encode_frame).collect()
}

/// Writes `bytes` at about 1.6 Mbit/s, like a live source.
fn write_paced(process: &mut Process, bytes: &[u8]) {
    for chunk in bytes.chunks(4000) {
        process.write_stdin(chunk);
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// Calls `send_padding` until `viewer` has joined, so that it receives every later frame.
#[track_caller]
fn wait_for_playback(viewer: &Process, mut send_padding: impl FnMut()) {
    let is_playing = || {
        send_padding();
        viewer.get_events("state").iter().any(|event| event["state"] == "playing")
    };
    wait_until(is_playing, || viewer.get_stderr());
}

#[track_caller]
fn wait_for_stdout(process: &Process, expected: &[u8]) {
    let describe_failure =
        || format!("{} of {} bytes:\n{}", process.get_stdout().len(), expected.len(), process.get_stderr());
    wait_until(|| process.get_stdout().ends_with(expected), describe_failure);
}

#[test]
fn broadcast_copies_frames_from_stdin_to_stdout() {
    let cluster = Cluster::start(2, 1);
    let mut publisher = cluster.start_publisher("--input -");
    let viewer = cluster.start_viewer("ada", "--output -");
    wait_for_playback(&viewer, || publisher.write_stdin(&[0; 4]));
    let frames = create_frames(0);
    write_paced(&mut publisher, &frames);
    publisher.assert_exit(0);
    wait_for_stdout(&viewer, &frames);
}

#[test]
fn call_copies_frames_from_stdin_to_stdout_both_ways() {
    let cluster = Cluster::start(1, 1);
    let (mut listener, mut caller) =
        cluster.start_call("--input - --input-mode file --output -", "--input - --input-mode file --output -");
    write_paced(&mut listener, &create_frames(1));
    write_paced(&mut caller, &create_frames(2));
    wait_for_stdout(&caller, &create_frames(1));
    wait_for_stdout(&listener, &create_frames(2));
    caller.assert_exit(0);
}

/// Writes one data frame, and waits until `process` has dropped `expected_count` frames in total.
#[track_caller]
fn write_dropped_frame(process: &mut Process, expected_count: u64) {
    process.write_stdin(b"\0\0\0\x05stale");
    wait_until(|| process.get_progress("unsent_frame_count") == expected_count, || process.get_stderr());
}

#[test]
fn listener_input_from_before_a_call_does_not_reach_the_caller() {
    const FRAME: &[u8] = b"\0\0\0\x04live";
    let cluster = Cluster::start(1, 1);
    cluster.run_command("invite create source --output source.invite");
    let mut listener = cluster.spawn_process("call listen --input - --input-mode live");
    for call_count in 1..=2 {
        write_dropped_frame(&mut listener, call_count);
        let mut caller = cluster.spawn_process("call dial source.invite --output -");
        caller.wait_for_state("connected");
        wait_until(|| get_last_state(&listener) == "connected", || listener.get_stderr());
        listener.write_stdin(FRAME);
        wait_for_stdout(&caller, FRAME);
        assert_eq!(caller.get_stdout(), FRAME);
        caller.terminate();
        wait_until(|| get_last_state(&listener) == "waiting", || listener.get_stderr());
    }
}

fn get_last_state(process: &Process) -> serde_json::Value {
    process.get_events("state").pop().unwrap_or_default()["state"].take()
}

#[test]
fn publisher_input_is_dropped_during_a_pause() {
    let mut cluster = Cluster::start(1, 1);
    let mut publisher = cluster.start_publisher("--input -");
    let viewer = cluster.start_viewer("ada", "");
    wait_for_playback(&viewer, || publisher.write_stdin(&[0; 4]));
    cluster.roster[0].kill_process();
    publisher.wait_for_state("paused");
    write_dropped_frame(&mut publisher, 1);
}

#[test]
fn udp_input_from_a_suspension_is_dropped_as_late() {
    const STALE_COUNT: u64 = 10;
    let (cluster, port) = (Cluster::start(1, 1), Port::reserve());
    let mut publisher = cluster.start_publisher(&format!("--input udp://127.0.0.1:{}", port.number));
    let viewer = cluster.start_viewer("ada", "--output -");
    let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    let send_datagram = |payload: &[u8]| drop(socket.send_to(payload, (Ipv4Addr::LOCALHOST, port.number)));
    let has_received = |payload: &[u8]| viewer.get_stdout().windows(payload.len()).any(|window| window == payload);
    wait_for_playback(&viewer, || send_datagram(b"padding"));

    // The publisher must be waiting on an empty socket when it stops.
    std::thread::sleep(Duration::from_millis(500));
    publisher.send_signal(Signal::Stop);
    std::thread::sleep(Duration::from_millis(200));
    (0..STALE_COUNT).for_each(|_| send_datagram(b"stale"));
    std::thread::sleep(Duration::from_secs(1));
    publisher.send_signal(Signal::Continue);
    let has_resumed = || {
        send_datagram(b"fresh");
        has_received(b"fresh")
    };
    wait_until(has_resumed, || viewer.get_stderr());
    assert!(!has_received(b"stale"));
    wait_until(|| publisher.get_progress("late_frame_count") >= STALE_COUNT, || publisher.get_stderr());
}

#[test]
fn malformed_stdin_ends_the_publisher() {
    let cluster = Cluster::start(1, 1);
    let mut publisher = cluster.start_publisher("--input -");
    publisher.write_stdin(b"GET / HTTP/1.0");
    publisher.assert_exit(2);
    assert!(publisher.get_stderr().contains("frame prefix 0x47455420"));
}

/// Needs ffmpeg. Without it the test is skipped, except in CI.
#[test]
fn mpeg_ts_decodes_after_15_percent_loss_on_both_client_links() {
    if is_tool_missing("ffmpeg") {
        return;
    }
    let cluster = Cluster::start(3, 1);
    let run_ffmpeg = |arguments: &str| cluster.spawn_ffmpeg(arguments);
    let source = "-f lavfi -i testsrc2=size=320x240:rate=30 -f lavfi -i sine -t 8";
    run_ffmpeg(&format!("{source} -c:v mpeg2video -b:v 800k -c:a mp2 source.ts")).assert_exit(0);
    let hash_frames = "-map 0:v -f framemd5 -";
    let mut reference = run_ffmpeg(&format!("-i source.ts {hash_frames}"));
    reference.assert_exit(0);

    let ports = [Port::reserve(), Port::reserve()];
    let [input, output] = ports.each_ref().map(|port| format!("udp://127.0.0.1:{}", port.number));
    let _publisher = cluster.start_publisher(&format!("--input {input} --loss-percent 15"));
    let viewer = cluster.start_viewer("ada", &format!("--output {output} --loss-percent 15"));
    let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    let null_packet = [&[0x47, 0x1f, 0xff, 0x10][..], &[0xff; 184]].concat();
    wait_for_playback(&viewer, || drop(socket.send_to(&null_packet, (Ipv4Addr::LOCALHOST, ports[0].number))));
    let mut decoder = run_ffmpeg(&format!("-f mpegts -i {output}?timeout=10000000 {hash_frames}"));
    let is_bound = || std::fs::read_to_string("/proc/net/udp").unwrap().contains(&format!(":{:04X} ", ports[1].number));
    wait_until(is_bound, || decoder.get_stderr());
    run_ffmpeg(&format!("-re -i source.ts -c copy -f mpegts {input}?pkt_size=1316")).assert_exit(0);
    decoder.wait_for_exit();

    let list_hashes = |process: &Process| -> Vec<String> {
        let text = process.get_stdout_text();
        text.lines().filter(|line| !line.starts_with('#')).map(|line| line.rsplit(' ').next().unwrap().into()).collect()
    };
    let (expected, decoded) = (list_hashes(&reference), list_hashes(&decoder));
    assert_eq!(expected.len(), 240);
    assert!(
        decoded == expected,
        "decoded {} pictures:\n{}{}",
        decoded.len(),
        decoder.get_stderr(),
        viewer.get_stderr()
    );
}

#[test]
fn killed_and_restarted_viewer_outputs_no_frame_again() {
    let cluster = Cluster::start(1, 1);
    let mut publisher = cluster.start_publisher("--input -");
    // A joiner starts at the keyframe, which the relay still holds when the second run starts.
    let create_frame = |kind: u8, index: u8| [kind, 0, 0, 1, index];
    let mut first_run = cluster.start_viewer("ada", "--output -");
    wait_for_playback(&first_run, || publisher.write_stdin(&[0; 4]));
    let early_frames = [create_frame(3, 1), create_frame(2, 2)].concat();
    publisher.write_stdin(&early_frames);
    wait_for_stdout(&first_run, &early_frames);
    first_run.send_signal(Signal::Kill);
    first_run.wait_for_exit();

    let second_run = cluster.spawn_process("watch ada.ticket --output -");
    wait_for_playback(&second_run, || publisher.write_stdin(&create_frame(1, 3)));
    wait_for_stdout(&second_run, &create_frame(1, 3));
    assert!(second_run.get_stdout().chunks_exact(5).all(|frame| frame == create_frame(1, 3)));
}

#[test]
fn viewer_plays_where_it_cannot_save_its_position() {
    let cluster = Cluster::start(1, 1);
    let _publisher = cluster.start_publisher("");
    cluster.run_command("subscriber add ada@example.org --channel news --output ada.ticket");
    let mut command = cluster.create_command(BINARY, "watch ada.ticket --json");
    Process::spawn(command.env("XDG_RUNTIME_DIR", "absent").env("TMPDIR", "absent")).wait_for_frames();
}
