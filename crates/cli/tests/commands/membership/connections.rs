//! What other connections, a limit of open files, the token file and a wrong clock do to a request with a valid token.

use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpStream};

use serde_json::json;

use super::client::{Instance, PLAYER_URL, TOKEN, get_headers, post_json, start_cluster};
use crate::rollbacks::format_clock_variables;
use crate::support::{BINARY, Port, Process, TIMEOUT, Workspace, fetch_path, is_tool_missing, wait_until};

/// It leaves the service 32 connections.
const DESCRIPTOR_LIMIT: usize = 160;

fn start_limited_service(workspace: &Workspace) -> Instance {
    start_wrapped_service(workspace, "prlimit", &format!("--nofile={DESCRIPTOR_LIMIT}"))
}

/// Starts the service as the command of `program` with `arguments`.
fn start_wrapped_service(workspace: &Workspace, program: &str, arguments: &str) -> Instance {
    let (port, metrics_port) = (Port::reserve(), Port::reserve());
    let mut command = workspace.create_command(program, arguments);
    command.args([env!("CARGO_BIN_EXE_blindrelay"), "membership", "serve", "--link", PLAYER_URL]);
    command.arg(format!("--listen=127.0.0.1:{}", port.number));
    let process = Process::spawn(command.arg(format!("--metrics=127.0.0.1:{}", metrics_port.number)));
    process.wait_for_stderr("the membership service started");
    Instance { process, port, metrics_port }
}

fn connect_client(service: &Instance) -> TcpStream {
    let stream = TcpStream::connect((Ipv4Addr::LOCALHOST, service.port.number)).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    stream
}

#[test]
fn request_without_a_token_ends_its_connection() {
    let cluster = start_cluster(1);
    let service = Instance::start(&cluster, "");
    for (headers, expected_count) in [(String::new(), 1), (get_headers(), 2)] {
        let (mut stream, mut responses) = (connect_client(&service), String::new());
        let head = format!("GET /v1/openapi.json HTTP/1.1\r\nHost: members\r\n{headers}");
        stream.write_all(format!("{head}\r\n{head}Connection: close\r\n\r\n").as_bytes()).unwrap();
        stream.read_to_string(&mut responses).unwrap();
        assert_eq!(responses.matches("HTTP/1.1 200").count(), expected_count, "{headers}");
    }
}

#[test]
fn connections_that_never_read_do_not_block_a_lapse() {
    if is_tool_missing("prlimit") {
        return;
    }
    let cluster = start_cluster(1);
    let service = start_limited_service(&cluster);
    // The responses exceed the sockets' buffers.
    let requests = format!("GET /v1/openapi.json HTTP/1.1\r\nHost: members\r\n{}\r\n", get_headers()).repeat(2000);
    let connect_stalled_client = |_| {
        let mut stream = connect_client(&service);
        stream.set_nonblocking(true).unwrap();
        let _ = stream.write(requests.as_bytes());
        stream
    };
    let _streams: Vec<_> = (0..40).map(connect_stalled_client).collect();
    assert_eq!(service.set_status("ada", "lapsed", 100), "lapsed");
    let get_metrics = || fetch_path(service.metrics_port.number, "/metrics").1;
    wait_until(|| get_metrics().contains("connection_evicted"), get_metrics);
}

#[test]
fn more_connections_than_descriptors_leave_the_tokens_readable() {
    if is_tool_missing("prlimit") {
        return;
    }
    let cluster = start_cluster(1);
    let service = start_limited_service(&cluster);
    let mut first_stream = connect_client(&service);
    let body = json!({ "email": "ada@example.org", "status": "lapsed", "event_time": 100 }).to_string();
    let head = format!("POST /v1/members/status HTTP/1.0\r\n{}Content-Length: {}\r\n\r\n", get_headers(), body.len());
    first_stream.write_all(head.as_bytes()).unwrap();
    let idle_streams: Vec<_> = (0..DESCRIPTOR_LIMIT - 20).map(|_| connect_client(&service)).collect();
    assert_eq!((&idle_streams[0]).read(&mut [0]).unwrap(), 0, "the oldest connection without a token is closed");

    first_stream.write_all(body.as_bytes()).unwrap();
    let mut response = String::new();
    first_stream.read_to_string(&mut response).unwrap();
    assert!(response.starts_with("HTTP/1.0 200"), "{response}");
    assert!(!service.process.get_stderr().contains("no token is accepted"), "{}", service.process.get_stderr());
}

#[test]
fn unusable_token_file_asks_for_a_repeat() {
    let cluster = start_cluster(1);
    let service = Instance::start(&cluster, "");
    let request = json!({ "email": "ada@example.org", "status": "lapsed", "event_time": 100 });
    let post_lapse = || post_json(service.port.number, "status", &request).unwrap();
    let get_health = || fetch_path(service.metrics_port.number, "/health");
    for contents in [None, Some("")] {
        match contents {
            Some(contents) => cluster.write_file("membership.tokens", contents),
            None => std::fs::remove_file(cluster.get_path("membership.tokens")).unwrap(),
        }
        wait_until(|| post_lapse().0 != 200, || service.process.get_stderr());
        let (status, body) = post_lapse();
        assert_eq!((status, &body["code"]), (503, &json!("no_tokens")));
        wait_until(|| get_health().1.contains("no_tokens"), || get_health().1);
        cluster.write_file("membership.tokens", TOKEN);
        wait_until(|| post_lapse().0 == 200 && get_health().0 == 200, || service.process.get_stderr());
    }
}

#[test]
fn requests_for_links_leave_room_for_a_lapse() {
    const REQUEST_COUNT: usize = 2100;
    let mut cluster = start_cluster(1);
    let service = Instance::start(&cluster, "");
    blindrelay_net::process::raise_descriptor_limit().unwrap();
    // Without a roster, each request is in progress until its timeout.
    cluster.roster[0].kill_process();
    let body = json!({ "email": "ada@example.org" }).to_string();
    let request =
        format!("POST /v1/members/link HTTP/1.0\r\n{}Content-Length: {}\r\n\r\n{body}", get_headers(), body.len());
    let mut streams = Vec::new();
    let overload_service = || {
        streams = Vec::from_iter((0..REQUEST_COUNT).map(|_| connect_client(&service)));
        streams.iter().for_each(|mut stream| stream.write_all(request.as_bytes()).unwrap());
        std::thread::sleep(std::time::Duration::from_millis(500));
        service.get_link("ada") == Err("overloaded".into())
    };
    wait_until(overload_service, || "the service was never overloaded".to_owned());
    let lapse = json!({ "email": "ada@example.org", "status": "lapsed", "event_time": 100 });
    assert_eq!(service.post_json("status", lapse).1["code"], "unconfirmed");
}

#[test]
fn event_time_is_compared_with_the_rosters_clock() {
    if is_tool_missing("faketime") {
        return;
    }
    let cluster = start_cluster(1);
    for offset_s in [-900, 900] {
        let variables = format_clock_variables(&cluster, offset_s);
        let (service, time) = (start_wrapped_service(&cluster, "env", &variables), blindrelay_net::get_now().wall.0);
        for (event_time, expected_status) in [(time, 200), (time + 1200, 400)] {
            let lapse = json!({ "email": "ada@example.org", "status": "lapsed", "event_time": event_time });
            assert_eq!(service.post_json("status", lapse).0, expected_status, "offset_s {offset_s}");
        }
    }
}

/// An open bug: journal/bug-administrator-clock.md.
#[test]
#[should_panic(expected = "the command's clock offset has outranked a later renewal")]
fn renewal_undoes_an_earlier_removal_from_a_fast_clock() {
    let failure = "the command's clock offset has outranked a later renewal";
    assert!(!is_tool_missing("faketime"), "not tested without faketime: {failure}");
    assert_eq!(renew_after_fast_removal(600).0, "active", "{failure}");
}

#[test]
fn renewal_undoes_an_earlier_removal_from_a_clock_that_is_seconds_ahead() {
    if !is_tool_missing("faketime") {
        let (status, warnings) = renew_after_fast_removal(8);
        assert_eq!(status, "active");
        assert!(warnings.contains("s ahead of the roster's"), "{warnings}");
    }
}

/// Returns the status after a renewal that follows a removal by a command whose clock is `offset_s` ahead, and
/// that command's standard error.
fn renew_after_fast_removal(offset_s: i64) -> (String, String) {
    let cluster = start_cluster(1);
    let service = Instance::start(&cluster, "");
    service.set_status("ada", "active", 100);
    let mut command = cluster.create_command("env", &format_clock_variables(&cluster, offset_s));
    command.args([BINARY, "subscriber", "remove", "ada@example.org", "--channel", "news"]);
    let mut removal = Process::spawn(&mut command);
    removal.assert_exit(0);
    (service.set_status("ada", "active", blindrelay_net::get_now().wall.0 + 3), removal.get_stderr())
}

#[test]
fn renewal_undoes_a_lapse_from_a_roster_host_with_a_fast_clock() {
    if !is_tool_missing("faketime") {
        assert_renewal_after_fast_lapse(true);
    }
}

#[test]
#[should_panic(expected = "one host's clock offset has blocked a renewal")]
fn renewal_undoes_a_lapse_from_a_fast_host_that_has_heard_only_one_other_node() {
    assert!(!is_tool_missing("faketime"), "not tested without faketime: one host's clock offset has blocked a renewal");
    assert_renewal_after_fast_lapse(false);
}

fn assert_renewal_after_fast_lapse(has_third_time: bool) {
    let failure = "one host's clock offset has blocked a renewal";
    let mut cluster = start_cluster(3);
    let variables = format_clock_variables(&cluster, 300);
    cluster.roster[0].kill_process();
    let mut command = cluster.roster[0].workspace.create_command("env", &variables);
    let fast_node = Process::spawn(command.args([BINARY, "roster", "--json"]));
    fast_node.wait_for_stderr("serving");

    // With one other node stopped, the majority includes `fast_node`, so `fast_service` receives its time.
    cluster.roster[2].kill_process();
    let fast_service = start_wrapped_service(&cluster, "env", &variables);
    fast_service.set_status("ada", "active", 100);
    if has_third_time {
        // A request waits only for a majority, so the second node must be stopped for it.
        cluster.roster[2].start_process("");
        cluster.roster[2].process().wait_for_stderr("serving");
        cluster.roster[1].kill_process();
        fast_service.set_status("ada", "active", 100);
        cluster.roster[1].start_process("");
    }
    fast_service.set_status("ada", "lapsed", 200);
    if !has_third_time {
        cluster.roster[2].start_process("");
    }

    let service = Instance::start(&cluster, "");
    let renewal = json!({ "email": "ada@example.org", "status": "active", "event_time": 300 });
    let responses =
        [service.post_json("status", renewal), service.post_json("link", json!({ "email": "ada@example.org" }))];
    assert!(responses.iter().all(|(_, body)| body["code"] != "clock_mismatch"), "{failure}");
    assert!(responses.iter().all(|(status, _)| *status == 200), "{responses:?}");
}
