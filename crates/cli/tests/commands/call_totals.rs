//! Each frame is delivered or counted, and a command that could not deliver its input or output does not exit with 0.

use std::fs::File;
use std::io::{Read, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::thread::sleep;
use std::time::{Duration, Instant};

use blindrelay_net::process::Signal;
use blindrelay_proto::Entropy;

use crate::support::{BINARY, Cluster, Process, is_tool_missing, wait_until};

const FRAME_LENGTH: usize = 2000;
const PIPE_CAPACITY: usize = 4096;
/// A listener takes few frames beyond a full pipe.
const BLOCKED_FRAME_COUNT: usize = PIPE_CAPACITY / FRAME_LENGTH + 2;

/// Returns a data frame with its prefix.
fn encode_frame(index: u8) -> Vec<u8> {
    [&(FRAME_LENGTH as u32 - 4).to_be_bytes()[..], &[index; FRAME_LENGTH - 4]].concat()
}

fn write_frames(process: &mut Process, indexes: std::ops::Range<u8>) {
    for index in indexes {
        process.write_stdin(&encode_frame(index));
        sleep(Duration::from_millis(10));
    }
}

fn get_total(process: &Process, field: &str) -> usize {
    process.get_events("summary")[0][field].as_u64().unwrap() as usize
}

/// Returns a listener that has received `BLOCKED_FRAME_COUNT` frames in a call that has ended, and the pipe of its output, which holds only some of them.
fn start_blocked_listener(cluster: &Cluster) -> (Process, File) {
    cluster.run_command("invite create source --output source.invite");
    let (listener, reader) = cluster.spawn_with_pipe("call listen --input - --input-mode live --output -", 1);
    nix::fcntl::fcntl(&reader, nix::fcntl::FcntlArg::F_SETPIPE_SZ(PIPE_CAPACITY as i32)).unwrap();
    let mut caller = cluster.spawn_process("call dial source.invite --input - --input-mode file");
    write_frames(&mut caller, 0..BLOCKED_FRAME_COUNT as u8);
    wait_until(
        || listener.get_progress("received_frame_count") == BLOCKED_FRAME_COUNT as u64,
        || listener.get_stderr(),
    );
    // The frames that the pipe has not taken are not confirmed.
    caller.send_signal(Signal::Terminate);
    caller.assert_exit(3);
    caller.wait_for_stderr("2 frames were not confirmed");
    (listener, reader)
}

#[test]
fn command_waits_for_a_reader_that_is_behind_at_its_end() {
    let cluster = Cluster::start(1, 1);
    let (mut listener, mut reader) = start_blocked_listener(&cluster);
    listener.close_stdin();
    sleep(Duration::from_secs(4));
    let mut output = Vec::new();
    assert_eq!(reader.read_to_end(&mut output).unwrap(), BLOCKED_FRAME_COUNT * FRAME_LENGTH);
    assert!(output == Vec::from_iter((0..BLOCKED_FRAME_COUNT as u8).flat_map(encode_frame)));
    listener.assert_exit(0);
}

#[test]
fn listener_with_an_unreadable_invite_list_writes_its_received_frames() {
    let cluster = Cluster::start(1, 1);
    let (mut listener, mut reader) = start_blocked_listener(&cluster);
    cluster.write_file("reporter.invites", "damaged");
    sleep(Duration::from_secs(4));
    assert_eq!(reader.read_to_end(&mut Vec::new()).unwrap(), BLOCKED_FRAME_COUNT * FRAME_LENGTH);
    listener.assert_exit(2);
}

#[test]
fn standby_fails_only_for_the_input_that_it_drops_after_its_takeover() {
    for (is_paused, expected_code) in [(false, 0), (true, 3)] {
        let mut cluster = Cluster::start(1, 1);
        let mut active = cluster.start_publisher("");
        let mut standby = cluster.spawn_process("publish --standby --input -");
        standby.wait_for_state("standby");
        write_frames(&mut standby, 0..10);
        wait_until(|| standby.get_progress("unsent_frame_count") == 10, || standby.get_stderr());
        active.terminate();
        standby.wait_for_state("live");
        write_frames(&mut standby, 10..20);
        if is_paused {
            cluster.roster[0].kill_process();
            standby.wait_for_state("paused");
            write_frames(&mut standby, 20..30);
        }
        standby.assert_exit(expected_code);
    }
}

#[test]
fn signal_that_truncates_the_output_counts_its_frames_and_is_a_failure() {
    let cluster = Cluster::start(1, 1);
    let (mut listener, mut reader) = start_blocked_listener(&cluster);
    listener.send_signal(Signal::Terminate);
    listener.assert_exit(1);
    let written_count = reader.read_to_end(&mut Vec::new()).unwrap() / FRAME_LENGTH;
    assert_eq!(get_total(&listener, "received_frame_count"), BLOCKED_FRAME_COUNT);
    assert_eq!(get_total(&listener, "unwritten_frame_count"), BLOCKED_FRAME_COUNT - written_count);
}

fn assert_totals_after_suspension(seed: u64) {
    let (cluster, mut entropy) = (Cluster::start(2, 1), Entropy::from_seed(seed));
    let (listener, caller) =
        cluster.start_call("--input - --input-mode live --output -", "--input - --input-mode file");
    let mut parties = [listener, caller];
    // The longer suspensions need a new handshake.
    let (index, suspension_ms) = (seed as usize % 2, 1100 + seed / 2 * 2100 + entropy.generate_u64() % 1000);
    let frame_count = 40 + (entropy.generate_u64() % 2 * 60) as u8;
    write_frames(&mut parties[1], 0..20);
    parties[index].send_signal(Signal::Stop);
    write_frames(&mut parties[1], 20..40);
    sleep(Duration::from_millis(suspension_ms));
    parties[index].send_signal(Signal::Continue);
    let [mut listener, mut caller] = parties;
    write_frames(&mut caller, 40..frame_count);
    let exit_code = caller.wait_for_exit();
    wait_until(|| listener.get_stderr().contains("\"ended\""), || listener.get_stderr());
    listener.assert_exit(0);

    let logs = format!("seed {seed}:\n{}{}", caller.get_stderr(), listener.get_stderr());
    let lost_count = usize::from(frame_count) - listener.get_stdout().len() / FRAME_LENGTH;
    let events = caller.get_events("unconfirmed");
    let unconfirmed_count: u64 = events.iter().map(|event| event["frame_count"].as_u64().unwrap()).sum();
    assert_eq!(get_total(&caller, "unsent_frame_count"), 0, "{logs}");
    assert_eq!(unconfirmed_count as usize, lost_count, "{logs}");
    assert_eq!(get_total(&listener, "missing_frame_count"), lost_count, "{logs}");
    assert_eq!(exit_code, if lost_count == 0 { 0 } else { 3 }, "{logs}");
}

#[test]
fn input_waits_and_both_parties_count_the_frames_that_a_suspension_loses() {
    std::thread::scope(|scope| {
        for seed in 0..4 {
            scope.spawn(move || assert_totals_after_suspension(seed));
        }
    });
}

#[test]
fn end_of_a_file_waits_for_receipts_through_an_outage() {
    let mut cluster = Cluster::start(1, 1);
    let (listener, mut caller) = cluster.start_call("--video-kbps 0 --output -", "--input - --input-mode file");
    cluster.relays[0].process().send_signal(Signal::Stop);
    write_frames(&mut caller, 0..3);
    caller.close_stdin();
    // Longer than a close may take.
    sleep(Duration::from_secs(4));
    cluster.relays[0].process().send_signal(Signal::Continue);
    caller.assert_exit(0);
    wait_until(|| listener.get_stdout() == Vec::from_iter((0..3).flat_map(encode_frame)), || listener.get_stderr());
}

#[test]
fn listener_fails_for_data_that_an_earlier_caller_did_not_confirm() {
    let cluster = Cluster::start(1, 1);
    cluster.run_command("invite create second --output second.invite");
    let (mut listener, mut caller) = cluster.start_call("--input - --input-mode live", "--video-kbps 0");
    caller.send_signal(Signal::Kill);
    caller.wait_for_exit();
    write_frames(&mut listener, 0..1);
    wait_until(|| listener.get_progress("sent_frame_count") == 1, || listener.get_stderr());
    cluster.run_command("invite revoke source");
    listener.wait_for_state("ended");
    let _second_caller = cluster.spawn_process("call dial second.invite --video-kbps 0");
    listener.wait_for_stderr("that second sees");
    listener.send_signal(Signal::Terminate);
    listener.wait_for_stderr("summary");
    listener.assert_exit(3);
}

#[test]
fn party_whose_last_input_is_not_confirmed_fails() {
    for sender_index in 0..2 {
        let cluster = Cluster::start(1, 1);
        let mut parties =
            <[Process; 2]>::from(cluster.start_call("--input - --input-mode live", "--input - --input-mode live"));
        parties[1 - sender_index].send_signal(Signal::Kill);
        parties[1 - sender_index].wait_for_exit();
        write_frames(&mut parties[sender_index], 0..1);
        parties[sender_index].assert_exit(3);
    }
}

/// Delays the listener for 3 s, by a late passphrase or by a suspension, while a source is dialing.
fn assert_no_input_from_before_the_call(is_suspended: bool) {
    const INTERVAL: Duration = Duration::from_millis(20);
    let cluster = Cluster::start(1, 1);
    cluster.write_file("passphrase", "a long passphrase for a test");
    cluster.run_command("credential create reporter --name desk --new-passphrase-file passphrase");
    cluster.run_command("--passphrase-file passphrase invite create b --credential desk.key --output b.invite");
    for name in ["input", "prompt"] {
        nix::unistd::mkfifo(&cluster.get_path(name), nix::sys::stat::Mode::S_IRWXU).unwrap();
    }
    let script = "exec \"$0\" --json --passphrase-file prompt call listen --credential desk.key --input - --input-mode live < input";
    let mut listener = Process::spawn(cluster.create_command("sh", "-c").args([script, BINARY]));
    let mut input = File::create(cluster.get_path("input")).unwrap();
    if is_suspended {
        // A producer that a full pipe has blocked has a backlog of its own, which needs `--input-command`.
        nix::fcntl::fcntl(&input, nix::fcntl::FcntlArg::F_SETPIPE_SZ(1 << 20)).unwrap();
    }
    let written_count = Arc::new(AtomicU32::new(0));
    let producer_count = written_count.clone();
    // It ends with the listener.
    std::thread::spawn(move || {
        (0u32..).try_for_each(|index| {
            sleep(INTERVAL);
            let mut frame = encode_frame(0);
            frame[4..8].copy_from_slice(&index.to_be_bytes());
            input.write_all(&frame).inspect(|()| producer_count.store(index + 1, Ordering::SeqCst))
        })
    });
    let enter_passphrase = || cluster.write_file("prompt", cluster.read_file("passphrase"));
    if is_suspended {
        enter_passphrase();
        listener.wait_for_state("waiting");
        listener.send_signal(Signal::Stop);
    }
    let caller = cluster.spawn_process("call dial b.invite --video-kbps 0 --output -");
    // These exceed a default pipe, so a listener that waits for its passphrase must not block the producer.
    let expected_count = written_count.load(Ordering::SeqCst) + 150;
    wait_until(|| written_count.load(Ordering::SeqCst) >= expected_count, || "the producer is blocked".to_owned());
    let earlier_count = written_count.load(Ordering::SeqCst);
    if is_suspended {
        listener.send_signal(Signal::Continue)
    } else {
        enter_passphrase()
    }
    wait_until(|| caller.get_stdout().len() >= FRAME_LENGTH, || caller.get_stderr());
    let index = u32::from_be_bytes(caller.get_stdout()[4..8].try_into().unwrap());
    assert!(index >= earlier_count, "a call after {earlier_count} frames got frame {index}");
}

#[test]
fn input_from_the_wait_for_a_passphrase_does_not_reach_a_caller() {
    assert_no_input_from_before_the_call(false);
}

#[test]
fn input_from_a_suspension_of_the_listener_does_not_reach_a_caller() {
    assert_no_input_from_before_the_call(true);
}

/// The listener discards what is in its pipe, but cannot see what a producer holds while that pipe is full.
#[test]
#[should_panic(expected = "the caller got a frame from before the call")]
fn backlog_of_a_producer_that_the_suspended_listener_has_blocked_does_not_reach_a_caller() {
    const INTERVAL: Duration = Duration::from_millis(20);
    let cluster = Cluster::start(1, 1);
    cluster.run_command("invite create source --output source.invite");
    nix::unistd::mkfifo(&cluster.get_path("input"), nix::sys::stat::Mode::S_IRWXU).unwrap();
    let script = "exec \"$0\" --json call listen --input - --input-mode live < input";
    let mut listener = Process::spawn(cluster.create_command("sh", "-c").args([script, BINARY]));
    let (mut input, start) = (File::create(cluster.get_path("input")).unwrap(), Instant::now());
    // It never catches up, so the result does not depend on the duration of the call's setup. It ends with the listener.
    std::thread::spawn(move || {
        (0u32..).try_for_each(|index| {
            sleep(INTERVAL);
            let mut frame = encode_frame(0);
            frame[4..8].copy_from_slice(&index.to_be_bytes());
            input.write_all(&frame)
        })
    });
    listener.wait_for_state("waiting");
    listener.send_signal(Signal::Stop);
    sleep(Duration::from_secs(6));
    let resume_time = start.elapsed();
    listener.send_signal(Signal::Continue);
    let caller = cluster.spawn_process("call dial source.invite --video-kbps 0 --output -");
    wait_until(|| caller.get_stdout().len() >= FRAME_LENGTH, || caller.get_stderr());
    let capture_time = INTERVAL * u32::from_be_bytes(caller.get_stdout()[4..8].try_into().unwrap());
    assert!(capture_time >= resume_time, "the caller got a frame from before the call");
}

#[test]
fn hang_up_of_the_reporter_fails_only_a_caller_with_a_file_or_waiting_data() {
    // Each write of the first producer ends inside a frame, as those of an encoder do.
    let cases = [
        ("printf '\\1'; while cat frame; do sleep 0.002; done", "live", 0),
        ("cat frames", "file", 3),
        ("cat frames", "live", 3),
    ];
    for (producer, mode, expected_code) in cases {
        let cluster = Cluster::start(1, 1);
        cluster.run_command("invite create source --output source.invite");
        cluster.write_file("frame", b"\0\0\x01a\x01");
        cluster.write_file("frames", encode_frame(0).repeat(50_000));
        let mut listener = cluster.spawn_process("call listen");
        let script = format!(
            "{{ read line; {producer}; }} | \"$0\" --json call dial source.invite --input - --input-mode {mode}"
        );
        let mut caller = Process::spawn(cluster.create_command("sh", "-c").args([&script, BINARY]));
        caller.wait_for_state("connected");
        caller.write_stdin(b"\n");
        wait_until(|| listener.get_progress("received_frame_count") > 0, || caller.get_stderr());
        listener.terminate();
        caller.assert_exit(expected_code);
    }
}

#[test]
fn input_without_a_supported_stream_is_a_failure() {
    if is_tool_missing("ffmpeg") {
        return;
    }
    let cluster = Cluster::create(1, 1);
    cluster.run_command("invite create source --output source.invite");
    cluster.spawn_ffmpeg("-f lavfi -i sine=sample_rate=48000 -ac 2 -t 1 -c:a s302m -strict -2 input.ts").assert_exit(0);
    let script = format!("exec {BINARY} call dial source.invite --input - < input.ts");
    let mut caller = Process::spawn(cluster.create_command("sh", "-c").arg(script));
    caller.assert_exit(2);
    caller.wait_for_stderr("supported codec");
}

/// A publisher of live standard input, and its viewer.
struct PipeBroadcast {
    cluster: Cluster,
    publisher: Process,
    viewer: Process,
}

impl PipeBroadcast {
    const COMMAND: &str = "publish --input - --input-mode live";

    fn start() -> Self {
        let cluster = Cluster::start(1, 1);
        let mut publisher = cluster.spawn_process(Self::COMMAND);
        write_frames(&mut publisher, 0..1);
        publisher.wait_for_state("live");
        let viewer = cluster.start_viewer("ada", "--output - --captions");
        let mut broadcast = Self { cluster, publisher, viewer };
        broadcast.write_until_received(1);
        broadcast
    }

    fn count_frames(&self, index: u8) -> usize {
        self.viewer.get_stdout().chunks(FRAME_LENGTH).filter(|it| *it == encode_frame(index)).count()
    }

    fn write_until_received(&mut self, index: u8) {
        let expected = encode_frame(index);
        let is_received = || {
            write_frames(&mut self.publisher, index..index + 1);
            self.viewer.get_stdout().chunks(FRAME_LENGTH).any(|it| it == expected)
        };
        wait_until(is_received, || self.viewer.get_stderr());
    }

    /// Starts a successor with frame 2 in its pipe, and runs `action` before the roster lets it go live.
    fn replace_publisher(&mut self, action: impl FnOnce(&mut Self)) {
        self.replace_with_input(&[], action);
    }

    /// The same with `input` before that frame.
    fn replace_with_input(&mut self, input: &[u8], action: impl FnOnce(&mut Self)) {
        self.cluster.roster[0].process().send_signal(Signal::Stop);
        let mut successor = self.cluster.spawn_process(Self::COMMAND);
        successor.wait_for_state("starting");
        successor.write_stdin(input);
        write_frames(&mut successor, 2..3);
        action(self);
        self.cluster.roster[0].process().send_signal(Signal::Continue);
        successor.wait_for_state("live");
        self.publisher = successor;
        self.write_until_received(4);
    }
}

#[test]
fn publisher_that_replaces_a_live_one_repeats_nothing_of_their_shared_pipe() {
    let mut broadcast = PipeBroadcast::start();
    broadcast.replace_publisher(|broadcast| {
        write_frames(&mut broadcast.publisher, 2..3);
        broadcast.write_until_received(3);
    });
    assert_eq!(broadcast.count_frames(2), 1);
    broadcast.publisher.close_stdin();
    broadcast.publisher.assert_exit(0);
    assert_eq!(get_total(&broadcast.publisher, "unsent_frame_count"), 1);
}

#[test]
fn publisher_that_replaces_a_live_one_sends_only_the_waiting_video_of_a_new_encoder() {
    const PICTURE: u8 = 2;
    const KEYFRAME: u8 = 3;
    for (kinds, expected_count) in [([KEYFRAME, PICTURE, PICTURE], 3), ([PICTURE, KEYFRAME, PICTURE], 0)] {
        let input = kinds.map(|kind| [&[kind], &encode_frame(9)[1..]].concat()).concat();
        let mut broadcast = PipeBroadcast::start();
        broadcast.replace_with_input(&input, |broadcast| broadcast.write_until_received(3));
        let picture_count = broadcast.viewer.get_stdout().chunks(FRAME_LENGTH).filter(|it| it[0] >= PICTURE).count();
        assert_eq!((picture_count, broadcast.count_frames(2)), (expected_count, 0), "{kinds:?}");
        broadcast.publisher.close_stdin();
        broadcast.publisher.assert_exit(0);
    }
}

#[test]
fn publisher_sends_the_waiting_input_from_after_the_end_of_a_live_predecessor() {
    let mut broadcast = PipeBroadcast::start();
    broadcast.cluster.roster[0].process().send_signal(Signal::Stop);
    let mut successor = broadcast.cluster.spawn_process(PipeBroadcast::COMMAND);
    successor.wait_for_state("starting");
    write_frames(&mut successor, 2..3);
    write_frames(&mut broadcast.publisher, 2..3);
    wait_until(|| broadcast.count_frames(2) > 0, || broadcast.viewer.get_stderr());
    broadcast.publisher.send_signal(Signal::Kill);
    // This exceeds the errors of the two times that the successor compares.
    sleep(Duration::from_secs(1));
    write_frames(&mut successor, 3..4);
    broadcast.cluster.roster[0].process().send_signal(Signal::Continue);
    successor.wait_for_state("live");
    broadcast.publisher = successor;
    broadcast.write_until_received(4);
    assert_eq!([2, 3].map(|index| broadcast.count_frames(index)), [1, 1]);
}

/// That may be a new encoder's only keyframe.
#[test]
fn publisher_that_replaces_a_crashed_one_sends_what_waits_in_its_pipe() {
    let mut broadcast = PipeBroadcast::start();
    write_frames(&mut broadcast.publisher, 3..4);
    wait_until(|| broadcast.count_frames(3) > 0, || broadcast.viewer.get_stderr());
    broadcast.publisher.send_signal(Signal::Kill);
    broadcast.replace_publisher(|_| {});
    assert_eq!(broadcast.count_frames(2), 1);
}

#[test]
fn cues_of_a_file_count_from_input_that_was_left_to_the_previous_publisher() {
    if is_tool_missing("ffmpeg") {
        return;
    }
    let mut broadcast = PipeBroadcast::start();
    let cluster = &mut broadcast.cluster;
    cluster.spawn_ffmpeg("-f lavfi -i sine -t 4 -c:a aac -b:a 16k -f mpegts input.ts").assert_exit(0);
    cluster.write_file("captions.vtt", "WEBVTT\n\n00:03.000 --> 10:00.000\nText\n");
    let input = std::fs::read(cluster.get_path("input.ts")).unwrap();
    cluster.roster[0].process().send_signal(Signal::Stop);
    let mut successor = cluster.spawn_process(&format!("{} --captions captions.vtt", PipeBroadcast::COMMAND));
    successor.wait_for_state("starting");
    successor.write_stdin(&input);
    broadcast.write_until_received(3);
    broadcast.cluster.roster[0].process().send_signal(Signal::Continue);
    broadcast.viewer.wait_for_stderr("\"text\":\"Text\"");
}

/// A known issue: a frame that the successor's encoder writes late looks like a new one.
#[test]
#[should_panic(expected = "a frame arrives twice")]
fn publisher_that_replaces_a_live_one_repeats_nothing_that_its_encoder_still_held() {
    let mut broadcast = PipeBroadcast::start();
    broadcast.replace_publisher(|broadcast| {
        write_frames(&mut broadcast.publisher, 5..6);
        broadcast.write_until_received(3);
    });
    write_frames(&mut broadcast.publisher, 5..6);
    broadcast.write_until_received(6);
    assert!(broadcast.count_frames(5) < 2, "a frame arrives twice");
}
