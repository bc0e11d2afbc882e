//! A reader of `--output -` that stalls gets all data, and no backlog of live media.

use std::io::Read;
use std::time::Duration;

use crate::support::{Cluster, Process};

/// Sends 2 s of live audio. Returns the cluster, the listener, the caller, and the unread output of the listener.
fn send_audio_to_stalled_reader() -> (Cluster, Process, Process, impl Read) {
    let cluster = Cluster::start(1, 1);
    cluster.run_command("invite create source --output source.invite");
    let (listener, reader) = cluster.spawn_with_pipe("call listen --video-kbps 0 --output -", 1);
    let mut caller = cluster.spawn_process("call dial source.invite --input - --input-mode live");
    caller.wait_for_state("connected");
    for _ in 0..100 {
        caller.write_stdin(b"\x01\0\0\x01a");
        std::thread::sleep(Duration::from_millis(20));
    }
    (cluster, listener, caller, reader)
}

#[test]
fn live_audio_expires_while_the_reader_stalls_and_data_waits() {
    let (_cluster, mut listener, mut caller, mut reader) = send_audio_to_stalled_reader();
    caller.write_stdin(b"\0\0\0\x01d");
    // Frames are handled in order, so the data frame is confirmed only after all audio has been written or has expired.
    caller.wait_for_exit();
    listener.wait_for_state("ended");
    listener.terminate();
    let mut output = Vec::new();
    reader.read_to_end(&mut output).unwrap();
    let [received_count, expired_count] = ["received_frame_count", "expired_frame_count"]
        .map(|field| listener.get_events("summary")[0][field].as_u64().unwrap() as usize);
    assert!(output.ends_with(b"\0\0\0\x01d") && expired_count > 0, "{}", listener.get_stderr());
    assert_eq!(output.len() / 5, received_count);
    let gap_length: u64 = listener.get_events("gap").iter().map(|event| event["frame_count"].as_u64().unwrap()).sum();
    assert!(gap_length as usize >= expired_count, "{}", listener.get_stderr());
}

/// An open bug: journal/bug-stalled-reader-gets-stale-frames.md.
#[test]
#[should_panic(expected = "the reader has got expired audio")]
fn reader_that_stalls_beyond_the_window_gets_no_audio_from_before() {
    let (_cluster, mut listener, _caller, mut reader) = send_audio_to_stalled_reader();
    // A call's window is 2 s.
    std::thread::sleep(Duration::from_secs(3));
    listener.terminate();
    let mut output = Vec::new();
    reader.read_to_end(&mut output).unwrap();
    assert!(output.is_empty(), "the reader has got expired audio: {} frames", output.len() / 5);
}
