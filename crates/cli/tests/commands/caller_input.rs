//! What a call sends of its standard input in each mode, and the prompt for an invite.

use std::fs::File;
use std::io::Write;
use std::thread::sleep;
use std::time::{Duration, Instant};

use blindrelay_net::process::Signal;

use crate::support::{BINARY, Cluster, Process, wait_until};

const DATA_KIND: u8 = 0;
const AUDIO_KIND: u8 = 1;
const DELTA_KIND: u8 = 2;
const KEYFRAME_KIND: u8 = 3;
const FRAME_LENGTH: usize = 8;
const FRAME_INTERVAL: Duration = Duration::from_millis(20);

fn encode_frame(kind: u8, index: u32) -> Vec<u8> {
    [[kind, 0, 0, 4], index.to_be_bytes()].concat()
}

fn list_received_indexes(listener: &Process, kind: u8) -> Vec<u32> {
    let output = listener.get_stdout();
    let frames = output.chunks_exact(FRAME_LENGTH).filter(|frame| frame[0] == kind);
    frames.map(|frame| u32::from_be_bytes(frame[4..].try_into().unwrap())).collect()
}

/// Returns the sent, late and unsent frames of the summary.
fn get_frame_counts(caller: &Process) -> [u64; 3] {
    let summary = &caller.get_events("summary")[0];
    ["sent", "late", "unsent"].map(|name| summary[format!("{name}_frame_count")].as_u64().unwrap())
}

/// Returns a caller without a listener that has been given 100 frames of each of `kinds`.
fn start_waiting_caller(cluster: &Cluster, mode: &str, kinds: &[u8]) -> Process {
    cluster.run_command("invite create source --output source.invite");
    let mut caller = cluster.spawn_process(&format!("call dial source.invite --input - --input-mode {mode}"));
    caller.wait_for_stderr("\"state\"");
    for index in 0..100 {
        kinds.iter().for_each(|kind| caller.write_stdin(&encode_frame(*kind, index)));
    }
    caller
}

#[test]
fn live_input_from_before_the_call_is_dropped() {
    let cluster = Cluster::start(1, 1);
    let mut caller = start_waiting_caller(&cluster, "live", &[AUDIO_KIND, DATA_KIND]);
    let listener = cluster.spawn_process("call listen --output -");
    caller.wait_for_state("connected");
    caller.write_stdin(&encode_frame(AUDIO_KIND, 100));
    caller.assert_exit(0);
    wait_until(|| listener.get_stdout().len() >= FRAME_LENGTH, || listener.get_stderr());
    assert_eq!(listener.get_stdout(), encode_frame(AUDIO_KIND, 100));
    caller.wait_for_stderr("cannot detect an encoder's backlog");
    assert_eq!(get_frame_counts(&caller), [1, 0, 200]);
}

#[test]
fn live_video_resumes_at_a_keyframe_unless_it_marks_none() {
    for (kinds, expected_indexes) in [(&[KEYFRAME_KIND, DELTA_KIND][..], &[103][..]), (&[DELTA_KIND], &[100, 103])] {
        let cluster = Cluster::start(1, 1);
        let mut caller = start_waiting_caller(&cluster, "live", kinds);
        let listener = cluster.spawn_process("call listen --output -");
        caller.wait_for_state("connected");
        for (kind, index) in [(DELTA_KIND, 100), (DATA_KIND, 101), (KEYFRAME_KIND, 102), (DELTA_KIND, 103)] {
            caller.write_stdin(&encode_frame(kind, index));
        }
        caller.assert_exit(0);
        let frame_count = expected_indexes.len() + 2;
        assert_eq!(get_frame_counts(&caller), [frame_count as u64, 0, 100]);
        let skipped_count = &caller.get_events("summary")[0]["skipped_picture_count"];
        assert_eq!(*skipped_count, 100 * kinds.len() + 4 - frame_count - 100);
        wait_until(|| listener.get_stdout().len() >= frame_count * FRAME_LENGTH, || listener.get_stderr());
        assert_eq!(list_received_indexes(&listener, DELTA_KIND), expected_indexes);
    }
}

#[test]
fn live_audio_that_ends_before_the_call_is_a_failure() {
    let cluster = Cluster::start(1, 1);
    let mut caller = start_waiting_caller(&cluster, "live", &[AUDIO_KIND]);
    caller.close_stdin();
    let _listener = cluster.spawn_process("call listen");
    caller.assert_exit(3);
    assert_eq!(get_frame_counts(&caller), [0, 0, 100]);
}

#[test]
fn piped_file_waits_for_the_call_also_if_its_end_is_malformed() {
    for (suffix, expected_code) in [(&b""[..], 0), (b"\xff\0\0\0", 2)] {
        let cluster = Cluster::start(1, 1);
        let mut caller = start_waiting_caller(&cluster, "file", &[AUDIO_KIND]);
        caller.write_stdin(suffix);
        sleep(Duration::from_secs(2));
        let listener = cluster.spawn_process("call listen --output -");
        wait_until(|| listener.get_stdout().len() >= 100 * FRAME_LENGTH, || listener.get_stderr());
        assert_eq!(list_received_indexes(&listener, AUDIO_KIND), Vec::from_iter(0..100));
        caller.assert_exit(expected_code);
        assert_eq!(get_frame_counts(&caller), [100, 0, 0]);
    }
}

#[test]
fn large_piped_file_is_delivered_whole() {
    let cluster = Cluster::start(1, 1);
    cluster.run_command("invite create source --output source.invite");
    let create_frame = |index: u32| [4000u32.to_be_bytes().to_vec(), index.to_be_bytes().repeat(1000)].concat();
    let input = Vec::from_iter((0..4500).flat_map(create_frame));
    cluster.write_file("frames", &input);
    let script = "cat frames | \"$0\" --json call dial source.invite --input - --input-mode file";
    let mut caller = Process::spawn(cluster.create_command("sh", "-c").args([script, BINARY]));
    caller.wait_for_state("absent");
    let listener = cluster.spawn_process("call listen --output -");
    for frame_count in (500..=4500).step_by(500) {
        wait_until(|| listener.get_progress("received_frame_count") >= frame_count, || caller.get_stderr());
    }
    caller.assert_exit(0);
    wait_until(|| listener.get_stdout() == input, || listener.get_stderr());
}

#[test]
fn caller_that_stops_before_the_call_counts_its_frames() {
    let cluster = Cluster::start(1, 1);
    let mut caller = start_waiting_caller(&cluster, "live", &[AUDIO_KIND, DATA_KIND]);
    caller.wait_for_state("absent");
    caller.send_signal(Signal::Terminate);
    caller.wait_for_stderr("summary");
    caller.assert_exit(0);
    assert_eq!(get_frame_counts(&caller), [0, 0, 200]);
}

#[test]
fn live_audio_from_a_delayed_start_does_not_reach_the_reporter() {
    let cluster = Cluster::start(1, 1);
    cluster.run_command("invite create source --output source.invite");
    let listener = cluster.spawn_process("call listen --output -");
    for name in ["input", "prompt"] {
        nix::unistd::mkfifo(&cluster.get_path(name), nix::sys::stat::Mode::S_IRWXU).unwrap();
    }
    let script = "exec \"$0\" call dial prompt --input - --input-mode live < input";
    let caller = Process::spawn(cluster.create_command("sh", "-c").args([script, BINARY]));
    let (mut input, start) = (File::create(cluster.get_path("input")).unwrap(), Instant::now());
    // It ends with the caller.
    std::thread::spawn(move || {
        (0..).try_for_each(|index| {
            sleep((FRAME_INTERVAL * index).saturating_sub(start.elapsed()));
            input.write_all(&encode_frame(AUDIO_KIND, index))
        })
    });
    sleep(FRAME_INTERVAL * 150);
    cluster.write_file("prompt", cluster.read_file("source.invite"));
    wait_until(|| listener.get_stdout().len() >= FRAME_LENGTH, || caller.get_stderr());
    let first_index = list_received_indexes(&listener, AUDIO_KIND)[0];
    assert!(first_index >= 150, "frame {first_index} was sent");
}

#[test]
fn live_audio_from_a_suspension_of_the_caller_is_dropped_as_late() {
    let cluster = Cluster::start(1, 1);
    let (listener, mut caller) = cluster.start_call("--output -", "--input - --input-mode live");
    caller.send_signal(Signal::Stop);
    sleep(Duration::from_millis(200));
    caller.write_stdin(&[encode_frame(AUDIO_KIND, 0), encode_frame(DATA_KIND, 1)].concat());
    sleep(Duration::from_millis(600));
    caller.send_signal(Signal::Continue);
    wait_until(|| caller.get_progress("late_frame_count") == 1, || caller.get_stderr());
    wait_until(|| listener.get_stdout() == encode_frame(DATA_KIND, 1), || listener.get_stderr());
}

#[test]
fn call_refuses_an_undeclared_pipe_or_udp_input() {
    let cluster = Cluster::create(1, 1);
    cluster.run_command("invite create source --output source.invite");
    for command in ["listen", "dial source.invite"] {
        for (input, flag) in [("-", "--input-command"), ("-", "--input-mode"), ("udp://127.0.0.1:5000", "--input-mode")]
        {
            cluster.assert_failure(&format!("call {command} --input {input} --duration 1s"), 2, flag);
        }
    }
}

#[test]
fn listener_sends_a_regular_file_whole_to_its_first_caller() {
    let cluster = Cluster::start(1, 1);
    cluster.run_command("invite create source --output source.invite");
    let input = Vec::from_iter((0..100).flat_map(|index| encode_frame(DATA_KIND, index)));
    cluster.write_file("frames", &input);
    let script = "exec \"$0\" --json call listen --input - < frames";
    let mut listener = Process::spawn(cluster.create_command("sh", "-c").args([script, BINARY]));
    listener.wait_for_state("waiting");
    let mut caller = cluster.spawn_process("call dial source.invite --output -");
    caller.assert_exit(0);
    listener.assert_exit(0);
    assert_eq!(caller.get_stdout(), input);
}

#[test]
fn regular_file_that_changes_while_it_is_sent_is_a_failure() {
    let cluster = Cluster::start(1, 1);
    cluster.run_command("invite create source --output source.invite");
    cluster.write_file("frames", encode_frame(DATA_KIND, 0).repeat(100_000));
    let script = "exec \"$0\" --json call dial source.invite --input - < frames";
    let mut caller = Process::spawn(cluster.create_command("sh", "-c").args([script, BINARY]));
    caller.wait_for_state("absent");
    cluster.write_file("frames", "");
    let _listener = cluster.spawn_process("call listen");
    caller.assert_exit(3);
    caller.wait_for_stderr("has changed while it was sent");
}

#[test]
fn signal_before_the_end_of_a_file_is_a_failure_of_every_sender() {
    const FLAGS: &str = "--input - --input-mode file";
    for stopped_index in 0..2 {
        let cluster = Cluster::start(1, 1);
        let (listener, caller) = cluster.start_call(FLAGS, FLAGS);
        let mut senders = [listener, caller, cluster.start_publisher(FLAGS)];
        senders.iter_mut().for_each(|sender| sender.write_stdin(&encode_frame(AUDIO_KIND, 0)));
        // The other party gets a hang-up.
        for index in [stopped_index, 2] {
            senders[index].send_signal(Signal::Terminate);
        }
        for mut sender in senders {
            sender.wait_for_stderr("before the end of the file");
            sender.assert_exit(3);
        }
    }
}

/// Types `text` at the prompt of `call dial -`, checks that the terminal is restored, and returns its output.
fn paste_text(cluster: &Cluster, text: &str) -> String {
    // A test run in a script's background inherits an ignored SIGINT.
    let caller = format!("env --default-signal=INT {BINARY} call dial - --duration 3s");
    let script = format!("trap : INT; stty -g > before; {caller}; echo code $?; stty -g > after");
    let mut command = cluster.create_command("script", "--quiet /dev/null --command");
    let mut terminal = Process::spawn(command.arg(script).env("SHELL", "/bin/sh"));
    wait_until(|| terminal.get_stdout_text().contains("Paste the text"), || terminal.get_stdout_text());
    terminal.write_stdin(text.as_bytes());
    wait_until(|| terminal.get_stdout_text().contains("code "), || terminal.get_stdout_text());
    terminal.assert_exit(0);
    assert_eq!(cluster.read_file("before"), cluster.read_file("after"));
    terminal.get_stdout_text()
}

#[test]
fn pasted_line_may_exceed_the_terminals_line_limit() {
    let cluster = Cluster::start(1, 1);
    cluster.run_command("invite create source --output source.invite");
    let listener = cluster.spawn_process("call listen");
    listener.wait_for_state("waiting");
    let invite = cluster.read_file("source.invite");
    let output = paste_text(&cluster, &format!("{}{}\r\x04", " ".repeat(4000), invite.trim()));
    assert!(output.contains("code 0") && !output.contains(&invite[40..80]), "{output}");
}

#[test]
fn interrupt_at_the_prompt_restores_the_terminal() {
    let output = paste_text(&Cluster::create(1, 1), "text\x03");
    assert!(output.contains("code 130"), "{output}");
}
