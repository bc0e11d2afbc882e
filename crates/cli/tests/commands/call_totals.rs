//! Each frame is delivered or counted, and a command that could not deliver its input or output does not exit with 0.

use std::fs::File;
use std::io::Read;
use std::thread::sleep;
use std::time::Duration;

use blindrelay_net::process::Signal;
use blindrelay_proto::Entropy;

use crate::support::{BINARY, Cluster, Process, wait_until};

const FRAME_LENGTH: usize = 2000;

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

/// Returns a listener that has accepted 100 frames, and the pipe of its output, which holds only some of them.
fn start_blocked_listener(cluster: &Cluster) -> (Process, File) {
    cluster.run_command("invite create source --output source.invite");
    nix::unistd::mkfifo(&cluster.get_path("output"), nix::sys::stat::Mode::S_IRWXU).unwrap();
    let script = "exec \"$0\" --json call listen --input - --output - > output";
    let listener = Process::spawn(cluster.create_command("sh", "-c").args([script, BINARY]));
    let reader = File::open(cluster.get_path("output")).unwrap();
    let mut caller = cluster.spawn_process("call dial source.invite --input -");
    write_frames(&mut caller, 0..100);
    caller.assert_exit(0);
    (listener, reader)
}

#[test]
fn command_waits_for_a_reader_that_is_behind_at_its_end() {
    let cluster = Cluster::start(1, 1);
    let (mut listener, mut reader) = start_blocked_listener(&cluster);
    listener.close_stdin();
    sleep(Duration::from_secs(4));
    let mut output = Vec::new();
    assert_eq!(reader.read_to_end(&mut output).unwrap(), 100 * FRAME_LENGTH);
    assert!(output == Vec::from_iter((0..100).flat_map(encode_frame)));
    listener.assert_exit(0);
}

#[test]
fn signal_that_truncates_the_output_counts_its_frames_and_is_a_failure() {
    let cluster = Cluster::start(1, 1);
    let (mut listener, mut reader) = start_blocked_listener(&cluster);
    listener.send_signal(Signal::Terminate);
    listener.assert_exit(1);
    let written_count = reader.read_to_end(&mut Vec::new()).unwrap() / FRAME_LENGTH;
    assert_eq!(get_total(&listener, "received_frame_count"), 100);
    assert_eq!(get_total(&listener, "unwritten_frame_count"), 100 - written_count);
}

fn assert_totals_after_suspension(seed: u64) {
    let (cluster, mut entropy) = (Cluster::start(2, 1), Entropy::from_seed(seed));
    let (listener, caller) = cluster.start_call("--input - --output -", "--input -");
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
