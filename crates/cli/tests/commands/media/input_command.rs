//! `--input-command`: when the encoder runs, and what its exit does to the session.

use blindrelay_net::process::Signal;

use crate::support::{BINARY, Cluster, Process, wait_until};

/// Appends its process ID to `runs`, and writes audio frames whose only byte is the number of the run, as a digit.
const ENCODER: &str = r"echo $$ >> runs; run=$(wc -l < runs); while printf '\1\0\0\1%s' $run; do sleep 0.02; done";
/// Starts a child that ignores SIGTERM, uses no stream of the command, and appends its process ID to `children`.
const DETACHED_CHILD: &str = "sh -c 'trap \"\" TERM; echo $$ >> children; exec sleep 600' > /dev/null 2>&1 &";

fn start_cluster() -> Cluster {
    let cluster = Cluster::start(1, 1);
    cluster.run_command("invite create source --output source.invite");
    cluster
}

fn spawn_sender(cluster: &Cluster, arguments: &str, script: &str) -> Process {
    Process::spawn(cluster.create_command(BINARY, arguments).args(["--json", "--input-command", script]))
}

fn list_process_ids(cluster: &Cluster, name: &str) -> Vec<String> {
    std::fs::read_to_string(cluster.get_path(name)).unwrap_or_default().lines().map(str::to_owned).collect()
}

#[track_caller]
fn wait_for_end_of_processes(cluster: &Cluster) {
    for id in [list_process_ids(cluster, "runs"), list_process_ids(cluster, "children")].concat() {
        let read_status = || std::fs::read_to_string(format!("/proc/{id}/stat")).unwrap_or_default();
        wait_until(|| read_status().is_empty() || read_status().contains(") Z "), read_status);
    }
}

#[test]
fn listener_runs_its_encoder_only_during_each_call() {
    let cluster = start_cluster();
    let mut listener = spawn_sender(&cluster, "call listen", &format!("{DETACHED_CHILD} {ENCODER}"));
    wait_until(|| listener.get_events("progress").len() >= 2, || listener.get_stderr());
    for run in 1..=2 {
        assert_eq!(list_process_ids(&cluster, "runs").len(), run - 1);
        let mut caller = cluster.spawn_process("call dial source.invite --output -");
        let is_running = || caller.get_stdout().len() >= 50 && list_process_ids(&cluster, "children").len() == run;
        wait_until(is_running, || listener.get_stderr());
        caller.terminate();
        assert!(caller.get_stdout().chunks(5).all(|frame| frame == [1, 0, 0, 1, b'0' + run as u8]));
        wait_for_end_of_processes(&cluster);
    }
    listener.terminate();
}

#[test]
fn caller_starts_its_encoder_at_the_answer_and_no_signal_leaves_it_running() {
    for (signal, expected_code) in [(Signal::Terminate, 0), (Signal::Kill, -1)] {
        let cluster = start_cluster();
        let mut caller = spawn_sender(&cluster, "call dial source.invite", &format!("{DETACHED_CHILD} {ENCODER}"));
        caller.wait_for_state("absent");
        assert!(list_process_ids(&cluster, "runs").is_empty());
        let listener = cluster.spawn_process("call listen --output -");
        let is_running = || !listener.get_stdout().is_empty() && !list_process_ids(&cluster, "children").is_empty();
        wait_until(is_running, || caller.get_stderr());
        caller.send_signal(signal);
        caller.assert_exit(expected_code);
        wait_for_end_of_processes(&cluster);
    }
}

#[test]
fn listener_ends_each_call_with_its_command_and_goes_on_listening() {
    let cluster = start_cluster();
    let mut listener = spawn_sender(&cluster, "call listen --input-mode file", r"printf '\0\0\0\4text'");
    for _ in 0..2 {
        let mut caller = cluster.spawn_process("call dial source.invite --output -");
        caller.assert_exit(0);
        assert_eq!(caller.get_stdout(), b"\0\0\0\x04text");
    }
    listener.terminate();
}

#[test]
fn failed_command_fails_a_call_and_its_log_is_json() {
    let cluster = start_cluster();
    let _listener = cluster.spawn_process("call listen");
    for (script, expected_code, expected_log) in
        [("echo no device >&2; exit 9", 1, "no device"), ("./absent", 2, "absent")]
    {
        let mut caller = spawn_sender(&cluster, "call dial source.invite", script);
        caller.assert_exit(expected_code);
        assert!(caller.get_events("input_command_log")[0]["message"].as_str().unwrap().contains(expected_log));
    }
}

#[test]
fn publisher_restarts_a_failed_encoder_and_ends_with_a_successful_one() {
    let cluster = start_cluster();
    let viewer = cluster.start_viewer("ada", "--output -");
    // The first run is killed inside a frame, and leaves a child that holds its output open.
    let script = r"echo $$ >> runs; run=$(wc -l < runs)
        until [ -e stop-$run ]; do printf '\1\0\0\1%s' $run; sleep 0.02; done
        [ $run = 2 ] || { sleep 600 & echo $! >> children; printf '\1\0'; kill -KILL $$; }";
    let mut publisher = spawn_sender(&cluster, "publish", script);
    for run in ["1", "2"] {
        wait_until(|| viewer.get_stdout().ends_with(run.as_bytes()), || publisher.get_stderr());
        cluster.write_file(&format!("stop-{run}"), "");
    }
    publisher.assert_exit(0);
    assert_eq!(list_process_ids(&cluster, "runs").len(), 2);
    assert!(viewer.get_stdout().chunks(5).all(|frame| frame.starts_with(&[1, 0, 0, 1])));
    wait_for_end_of_processes(&cluster);
}

#[test]
fn publisher_whose_encoder_never_works_fails() {
    let cluster = start_cluster();
    let mut publisher = spawn_sender(&cluster, "publish", "echo $$ >> runs; exit 1");
    wait_until(|| list_process_ids(&cluster, "runs").len() >= 3, || publisher.get_stderr());
    publisher.send_signal(Signal::Terminate);
    publisher.assert_exit(1);
}

#[test]
fn listener_with_a_blocked_output_stops_its_encoder_at_the_hang_up() {
    let cluster = start_cluster();
    nix::unistd::mkfifo(&cluster.get_path("output"), nix::sys::stat::Mode::S_IRWXU).unwrap();
    let script = "exec \"$0\" --json call listen --input-command \"$1\" --output - > output";
    let listener = Process::spawn(cluster.create_command("sh", "-c").args([script, BINARY, ENCODER]));
    let _reader = std::fs::File::open(cluster.get_path("output")).unwrap();
    let mut caller = cluster.spawn_process("call dial source.invite --output -");
    wait_until(|| caller.get_stdout().len() >= 1000, || listener.get_stderr());
    caller.terminate();
    wait_for_end_of_processes(&cluster);
}

#[test]
fn caller_with_a_blocked_output_stops_a_silent_encoder_at_the_hang_up() {
    let cluster = start_cluster();
    let mut listener =
        spawn_sender(&cluster, "call listen", r"while printf '\0\1\0\0%65536s'; do echo >> frames; done");
    let arguments = "call dial source.invite --output - --input-command ./encoder";
    cluster.write_file("encoder", "echo $$ >> runs; exec sleep 600");
    cluster.create_command("chmod", "+x encoder").status().unwrap();
    let (caller, _reader) = cluster.spawn_with_pipe(arguments, 1);
    let is_blocked =
        || caller.get_progress("received_frame_count") >= 3 && !list_process_ids(&cluster, "runs").is_empty();
    wait_until(is_blocked, || caller.get_stderr());
    wait_until(|| list_process_ids(&cluster, "frames").len() >= 30, || listener.get_stderr());
    listener.send_signal(Signal::Terminate);
    wait_for_end_of_processes(&cluster);
}

#[test]
fn encoder_in_its_own_process_group_ends_with_the_call() {
    for (signal, expected_code) in [(Signal::Terminate, 0), (Signal::Kill, -1)] {
        let cluster = start_cluster();
        let _listener = cluster.spawn_process("call listen");
        let script = format!(
            "(env -i setsid {DETACHED_CHILD}); env -i timeout 600 sh -c 'echo $$ >> runs; exec sleep 600' | cat"
        );
        let mut caller = spawn_sender(&cluster, "call dial source.invite", &script);
        let is_running = || ["runs", "children"].iter().all(|name| !list_process_ids(&cluster, name).is_empty());
        wait_until(is_running, || caller.get_stderr());
        caller.send_signal(signal);
        caller.assert_exit(expected_code);
        wait_for_end_of_processes(&cluster);
    }
}

#[test]
fn nested_encoder_that_ignores_sigterm_ends_when_its_caller_or_its_group_is_killed() {
    let nested_child = "env -i timeout 600 sh -c 'trap : TERM; (trap : TERM; sh child; true); true' & wait";
    let group_kill = "setsid sh child & until [ -s children ]; do sleep 0.02; done; kill -KILL 0";
    for (script, kills_caller) in [(nested_child, true), (group_kill, false)] {
        let cluster = start_cluster();
        cluster.write_file("child", "trap '' TERM; echo $$ >> children; exec sleep 600");
        let _listener = cluster.spawn_process("call listen");
        let mut caller = spawn_sender(&cluster, "call dial source.invite", script);
        wait_until(|| !list_process_ids(&cluster, "children").is_empty(), || caller.get_stderr());
        if kills_caller {
            caller.send_signal(Signal::Kill);
        }
        wait_for_end_of_processes(&cluster);
    }
}

#[test]
fn reliable_frame_that_the_output_refuses_fails_both_parties() {
    for track in [0, 1] {
        let cluster = start_cluster();
        let mut listener =
            spawn_sender(&cluster, "call listen --input-mode file", &format!(r"printf '\{track}\0\0\4text'"));
        let mut caller = cluster.spawn_process("call dial source.invite --output - --output-format mpegts");
        caller.assert_exit(3);
        caller.wait_for_stderr("not written whole");
        listener.send_signal(Signal::Terminate);
        listener.assert_exit(3);
    }
}

#[test]
fn caller_restarts_its_encoder_when_another_listener_answers() {
    let cluster = start_cluster();
    let listener = cluster.spawn_process("call listen --output -");
    let caller = spawn_sender(&cluster, "call dial source.invite", ENCODER);
    wait_until(|| !listener.get_stdout().is_empty(), || caller.get_stderr());
    drop(listener);
    let listener = cluster.spawn_process("call listen --output -");
    wait_until(|| listener.get_stdout().len() >= 5, || caller.get_stderr());
    assert_eq!(listener.get_stdout()[4], b'2', "the second call gets the encoder of the first call");
}

#[test]
fn file_that_another_listener_gets_the_remainder_of_is_a_failure() {
    let cluster = start_cluster();
    let listener = cluster.spawn_process("call listen --output -");
    let script = r"printf '\0\0\0\1a'; until [ -e resume ]; do sleep 0.05; done; printf '\0\0\0\1b'";
    let mut caller = spawn_sender(&cluster, "call dial source.invite --input-mode file", script);
    wait_until(|| !listener.get_stdout().is_empty(), || caller.get_stderr());
    // The receipt has left by the third report after the frame.
    let report_count = listener.get_events("progress").len();
    wait_until(|| listener.get_events("progress").len() >= report_count + 3, || listener.get_stderr());
    drop(listener);
    let listener = cluster.spawn_process("call listen --output -");
    listener.wait_for_state("connected");
    cluster.write_file("resume", "");
    assert_ne!(caller.wait_for_exit(), 0, "the file is split between two calls");
}

#[test]
fn caller_fails_if_a_listener_restarts_while_it_sends_a_file() {
    let cluster = start_cluster();
    let listener = spawn_sender(&cluster, "call listen --input-mode file", r"printf '\0\0\0\1a'; exec sleep 600");
    let mut caller = spawn_sender(&cluster, "call dial source.invite --output -", "exec sleep 600");
    wait_until(|| !caller.get_stdout().is_empty(), || caller.get_stderr());
    drop(listener);
    let _listener = spawn_sender(&cluster, "call listen --input-mode file", r"printf '\0\0\0\1a\0\0\0\1b'");
    caller.assert_exit(3);
    caller.wait_for_stderr("may lack or repeat a part");
}
