//! The commands in ordinary environments: unread and non-blocking pipes, stalled HTTP clients, bursty encoders.

use std::ffi::OsString;
use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpStream, UdpSocket};
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::net::UnixStream;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use blindrelay_net::process::{Signal, kill_on_parent_death, send_signal};

use crate::support::{BINARY, Cluster, Port, Process, TIMEOUT, wait_until};

/// A child with standard streams of the test's choice. It is killed when dropped.
struct RawProcess(Child);

impl RawProcess {
    fn spawn(command: &mut Command) -> Self {
        Self(kill_on_parent_death(command).spawn().unwrap())
    }

    #[track_caller]
    fn terminate(&mut self) {
        assert_eq!(self.stop_process(), Some(0));
    }

    /// Sends SIGTERM, and returns the exit code.
    #[track_caller]
    fn stop_process(&mut self) -> Option<i32> {
        send_signal(&mut self.0, Signal::Terminate).unwrap();
        wait_until(|| self.0.try_wait().unwrap().is_some(), || "SIGTERM had no effect".to_owned());
        self.0.wait().unwrap().code()
    }
}

impl Drop for RawProcess {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// Returns the test's end of a stream, the child's end, and how many bytes fill the direction from the child.
fn create_full_stream(is_blocking: bool) -> (UnixStream, Stdio, usize) {
    let (own_end, mut child_end) = UnixStream::pair().unwrap();
    own_end.set_read_timeout(Some(TIMEOUT)).unwrap();
    own_end.set_write_timeout(Some(TIMEOUT)).unwrap();
    child_end.set_nonblocking(true).unwrap();
    let length = std::iter::from_fn(|| child_end.write(&[b'\n'; 1024]).ok()).sum();
    child_end.set_nonblocking(!is_blocking).unwrap();
    (own_end, OwnedFd::from(child_end).into(), length)
}

#[test]
fn unread_standard_error_stops_neither_a_broadcast_nor_a_relay() {
    let mut cluster = Cluster::create(1, 1);
    cluster.roster[0].start_process("");
    let [(_relay_log, relay_stderr, _), (_publisher_log, publisher_stderr, _)] = [true; 2].map(create_full_stream);
    let mut relay = RawProcess::spawn(cluster.relays[0].workspace.create_command(BINARY, "relay").stderr(relay_stderr));
    let mut publisher = RawProcess::spawn(cluster.create_command(BINARY, "publish --json").stderr(publisher_stderr));
    cluster.start_viewer("ada", "").wait_for_frames();
    assert_eq!(cluster.relays[0].fetch_path("/health"), (200, "serving\n".to_owned()));
    publisher.terminate();
    relay.terminate();
}

#[test]
fn text_that_an_unread_standard_error_has_lost_fails_both_parties() {
    let cluster = Cluster::start(1, 1);
    cluster.run_command("invite create source --output source.invite");
    let (_log, stderr, _) = create_full_stream(true);
    let mut listener = RawProcess::spawn(cluster.create_command(BINARY, "call listen --json").stderr(stderr));
    cluster.spawn_process("call dial source.invite --send-text Hello").assert_exit(3);
    assert_eq!(listener.stop_process(), Some(3));
}

#[test]
fn non_blocking_standard_streams_carry_every_frame() {
    const FRAME: &[u8] = b"\x01\0\0\x05audio";
    let cluster = Cluster::start(1, 1);
    cluster.run_command("subscriber add ada@example.org --channel news --output ada.ticket");
    let (mut input, publisher_stdin, _) = create_full_stream(false);
    let (mut output, viewer_stdout, filler_length) = create_full_stream(false);
    let mut publisher =
        RawProcess::spawn(cluster.create_command(BINARY, "publish --input - --input-mode live").stdin(publisher_stdin));
    let log = std::fs::File::create(cluster.get_path("viewer.log")).unwrap();
    let mut command = cluster.create_command(BINARY, "watch ada.ticket --output -");
    let mut viewer = RawProcess::spawn(command.stdout(viewer_stdout).stderr(log));
    let is_playing = || {
        input.write_all(FRAME).unwrap();
        cluster.read_file("viewer.log").contains("playing")
    };
    wait_until(is_playing, || cluster.read_file("viewer.log"));
    std::thread::sleep(Duration::from_millis(200));
    let mut bytes = vec![0; filler_length + FRAME.len()];
    output.read_exact(&mut bytes).unwrap();
    assert!(bytes.ends_with(FRAME));
    publisher.terminate();
    viewer.terminate();
}

#[test]
fn result_waits_for_a_full_non_blocking_standard_output() {
    let cluster = Cluster::create(1, 1);
    let (mut output, stdout, filler_length) = create_full_stream(false);
    let mut process = RawProcess::spawn(cluster.create_command(BINARY, "manifest show").stdout(stdout));
    std::thread::sleep(Duration::from_millis(300));
    let mut text = String::new();
    output.read_to_string(&mut text).unwrap();
    assert_eq!(text[filler_length..], cluster.run_command("manifest show"));
    assert!(process.0.wait().unwrap().success());
}

#[test]
fn incomplete_requests_do_not_block_health() {
    let cluster = Cluster::start(1, 1);
    let relay = &cluster.relays[0];
    let requests = ["", "GET /hea", "POST /health HTTP/1.1\r\nHost: a\r\nContent-Length: 100000\r\n\r\n"];
    let open_connection = |request: &&str| {
        let mut stream = TcpStream::connect((Ipv4Addr::LOCALHOST, relay.address.port())).unwrap();
        stream.write_all(request.as_bytes()).unwrap();
        stream
    };
    let _connections: Vec<_> = requests.iter().cycle().take(300).map(open_connection).collect();
    assert_eq!(relay.fetch_path("/health"), (200, "serving\n".to_owned()));
}

#[test]
fn health_survives_a_lack_of_descriptors() {
    let cluster = Cluster::create(1, 1);
    let relay = &cluster.relays[0];
    let mut command = relay.workspace.create_command("sh", "-c");
    let _process = RawProcess::spawn(command.args(["ulimit -n 32 && exec \"$0\" relay", BINARY]).stderr(Stdio::null()));
    let connect = || TcpStream::connect((Ipv4Addr::LOCALHOST, relay.address.port()));
    wait_until(|| connect().is_ok() && relay.fetch_path("/health").0 == 200, || "the relay did not start".to_owned());
    let _connections: Vec<_> = (0..60).map(|_| connect().unwrap()).collect();
    assert_eq!(relay.fetch_path("/health"), (200, "serving\n".to_owned()));
}

#[test]
fn health_fails_once_the_manifest_has_expired() {
    let mut cluster = Cluster::start(1, 1);
    cluster.run_command("manifest sign hosts.txt --valid-for 5s");
    cluster.run_command("manifest push");
    for node in cluster.relays.iter_mut().chain(&mut cluster.roster) {
        node.process().wait_for_state("manifest_expired");
        assert_eq!(node.fetch_path("/health"), (503, "manifest_expired\n".to_owned()));
    }
}

#[test]
fn plaintext_endpoint_off_loopback_needs_a_flag() {
    let cluster = Cluster::start(1, 1);
    cluster.run_command("subscriber add ada@example.org --channel news --output ada.ticket");
    cluster.run_command("invite create source --output source.invite");
    for command in ["publish", "call listen", "call dial source.invite"] {
        cluster.assert_failure(&format!("{command} --input udp://0.0.0.0:5000"), 2, "--allow-remote-input");
    }
    for command in ["watch ada.ticket", "call listen", "call dial source.invite"] {
        cluster.assert_failure(&format!("{command} --output udp://[::]:5002"), 2, "--allow-remote-output");
    }
    let port = Port::reserve();
    cluster.start_publisher(&format!("--input udp://0.0.0.0:{} --allow-remote-input", port.number));
}

#[test]
fn udp_output_counts_an_oversized_frame_and_continues() {
    let cluster = Cluster::start(1, 1);
    let player = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    player.set_nonblocking(true).unwrap();
    let mut publisher = cluster.start_publisher("--input -");
    let viewer = cluster.start_viewer("ada", &format!("--output udp://{}", player.local_addr().unwrap()));
    let mut buffer = [0; 16];
    let mut wait_for_datagram = |publisher: &mut Process, payload: &[u8; 5]| {
        let has_arrived = || {
            publisher.write_stdin(&[&[0, 0, 0, 5], &payload[..]].concat());
            std::iter::from_fn(|| player.recv(&mut buffer).ok().map(|_| buffer.starts_with(payload)))
                .any(|is_match| is_match)
        };
        wait_until(has_arrived, || viewer.get_stderr());
    };
    wait_for_datagram(&mut publisher, b"first");
    publisher.write_stdin(&[&90_000u32.to_be_bytes()[..], &[0; 90_000]].concat());
    wait_for_datagram(&mut publisher, b"later");
    viewer.wait_for_stderr("cannot send 90000 bytes");
    assert_eq!(viewer.get_progress("unwritten_frame_count"), 1);
}

#[test]
fn udp_input_reports_every_datagram_that_overflows() {
    const DATAGRAM_COUNT: u64 = 10_000;
    let (cluster, port) = (Cluster::start(1, 1), Port::reserve());
    let mut publisher = cluster.start_publisher(&format!("--input udp://127.0.0.1:{}", port.number));
    publisher.send_signal(Signal::Stop);
    let encoder = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    for _ in 0..DATAGRAM_COUNT {
        encoder.send_to(&[0; 1316], (Ipv4Addr::LOCALHOST, port.number)).unwrap();
    }
    std::thread::sleep(Duration::from_millis(400));
    publisher.send_signal(Signal::Continue);
    let fields = ["sent_frame_count", "unsent_frame_count", "late_frame_count", "overflow_datagram_count"];
    let is_complete = || fields.iter().map(|field| publisher.get_progress(field)).sum::<u64>() == DATAGRAM_COUNT;
    wait_until(is_complete, || publisher.get_stderr());
    publisher.wait_for_stderr("overflowed the receive buffer");
}

#[test]
fn file_names_need_not_be_utf_8_or_short() {
    let cluster = Cluster::start(1, 1);
    let commands = [
        "organization create",
        "key create",
        "subscriber add ada@example.org --channel news --reissue",
        "invite create",
    ];
    for (stem_index, stem) in [&b"caf\xe9"[..], b"two\nlines", &[b'x'; 250]].into_iter().enumerate() {
        for (index, arguments) in commands.into_iter().enumerate() {
            let name = OsString::from_vec([stem, index.to_string().as_bytes()].concat());
            let mut command = cluster.create_command(BINARY, arguments);
            match arguments {
                "key create" => command.arg("--json"),
                "invite create" => command.args([&format!("source-{stem_index}"), "--json", "--output"]),
                _ => command.args(["--json", "--output"]),
            };
            Process::spawn(command.arg(&name)).assert_exit(0);
            assert!(cluster.get_path("").join(name).exists());
        }
    }
}

/// An address-space limit refuses a thread as a container's process limit does, and also applies to root.
#[test]
fn import_works_when_few_threads_can_start() {
    let cluster = Cluster::start(1, 1);
    cluster
        .write_file("members.csv", (0..200).map(|index| format!("member-{index}@example.org\n")).collect::<String>());
    let script = "ulimit -v 8000000 && exec \"$0\" subscriber import members.csv --channel news --output tickets.csv";
    let mut command = cluster.create_command("sh", "-c");
    Process::spawn(command.args([script, BINARY]).env("RUST_MIN_STACK", "2000000000")).assert_exit(0);
    assert_eq!(cluster.read_file("tickets.csv").lines().count(), 201);
}

#[test]
fn viewer_plays_where_no_file_may_grow() {
    let cluster = Cluster::start(1, 1);
    let _publisher = cluster.start_publisher("");
    cluster.run_command("subscriber add ada@example.org --channel news --output ada.ticket");
    let mut command = cluster.create_command("sh", "-c");
    command.args(["ulimit -f 0 && exec \"$0\" watch ada.ticket --output -", BINARY]);
    let mut viewer = RawProcess::spawn(command.stdout(Stdio::piped()).stderr(Stdio::null()));
    viewer.0.stdout.as_mut().unwrap().read_exact(&mut [0; 100_000]).unwrap();
}
