use std::net::{Ipv4Addr, UdpSocket};

use nix::sys::signal::{SIGHUP, kill};
use nix::unistd::Pid;

use crate::support::{BINARY, Cluster, Node, Process, wait_until};

fn get_safety_code(process: &Process) -> String {
    let event = process.get_events("state").into_iter().rfind(|event| event["state"] == "connected").unwrap();
    event["safety_code"].as_str().unwrap().to_owned()
}

#[test]
fn call_carries_media_both_ways_and_the_listener_takes_the_next_one() {
    let cluster = Cluster::start(2, 1);
    let (mut listener, mut caller) = cluster.start_call("", "");
    listener.wait_for_frames();
    caller.wait_for_frames();
    assert_eq!(get_safety_code(&listener), get_safety_code(&caller));
    caller.terminate();
    listener.wait_for_state("ended");

    // The running listener accepts an invite that was created after it started.
    cluster.run_command("invite create second --output second.invite");
    listener.wait_for_stderr("\"invite_count\":2");
    let mut second_caller = cluster.spawn_process("call dial second.invite");
    second_caller.wait_for_frames();
    listener.terminate();
    second_caller.assert_exit(0);
}

#[test]
fn sighup_hangs_up_unless_it_is_ignored() {
    let cluster = Cluster::start(1, 1);
    cluster.run_command("invite create source --output source.invite");
    let send_sighup = |process: &Process| kill(Pid::from_raw(process.id() as i32), SIGHUP).unwrap();
    for commands in [["listen", "dial source.invite"], ["dial source.invite", "listen"]] {
        let [mut party, ignoring_party] =
            [("default", commands[0]), ("ignore", commands[1])].map(|(action, command)| {
                let arguments = format!("--{action}-signal=HUP {BINARY} --json call {command}");
                Process::spawn(&mut cluster.create_command("env", &arguments))
            });
        ignoring_party.wait_for_state("connected");
        send_sighup(&ignoring_party);
        party.wait_for_frames();
        send_sighup(&party);
        party.assert_exit(0);
        assert_eq!(party.get_events("summary").len(), 1);
        ignoring_party.wait_for_stderr("hung up");
    }
}

#[test]
fn zone_without_a_relay_causes_a_warning_and_the_call_connects() {
    let cluster = Cluster::start(2, 1);
    cluster.run_command("invite create source --zone north --output source.invite");
    let listener = Process::spawn(&mut cluster.create_command(BINARY, "call listen --zone north"));
    listener.wait_for_stderr("the manifest has no relay in the zone \"north\"");
    cluster.spawn_process("call dial source.invite").wait_for_frames();
}

#[test]
fn listener_describes_each_change_of_its_invites() {
    let cluster = Cluster::start(1, 1);
    let listener = Process::spawn(&mut cluster.create_command(BINARY, "call listen"));
    listener.wait_for_stderr("listening for calls");
    cluster.run_command("invite create source");
    listener.wait_for_stderr("invites: the list now has 1 invite\n");
    cluster.run_command("invite revoke source");
    listener.wait_for_stderr("invites: none is left, so no source can call\n");
}

#[test]
fn revoking_an_invite_ends_its_call_and_refuses_the_next() {
    let cluster = Cluster::start(2, 1);
    let (listener, mut caller) = cluster.start_call("", "");
    caller.wait_for_frames();
    assert_eq!(cluster.run_json("invite list")[0]["name"], "source");
    cluster.assert_failure("invite create source", 2, "exists");
    cluster.assert_failure("invite revoke sorce", 6, "did you mean \"source\"");

    cluster.run_command("invite revoke source");
    caller.assert_exit(4);
    listener.wait_for_state("ended");
    assert_eq!(cluster.run_json("invite list"), serde_json::json!([]));
    let mut refused_caller = cluster.spawn_process("call dial source.invite --duration 3s");
    assert_ne!(refused_caller.wait_for_exit(), 0);
    assert_eq!(refused_caller.get_events("summary")[0]["received_frame_count"], 0);
}

#[test]
fn restoring_an_older_list_revives_no_revoked_invite() {
    let cluster = Cluster::start(1, 1);
    cluster.run_command("invite create source --output source.invite");
    cluster.run_command("invite create kept --output kept.invite");
    let list_path = cluster.get_path("reporter.invites");
    let backup = std::fs::read(&list_path).unwrap();
    cluster.run_command("invite revoke source");
    std::fs::write(&list_path, backup).unwrap();

    let invites = cluster.run_json("invite list");
    assert_eq!(invites.as_array().unwrap().iter().map(|invite| &invite["name"]).collect::<Vec<_>>(), ["kept"]);
    let listener = cluster.spawn_process("call listen");
    listener.wait_for_state("waiting");
    cluster.spawn_process("call dial source.invite").assert_exit(4);
    cluster.spawn_process("call dial kept.invite").wait_for_frames();
    // The name is free again, and the new invite is valid.
    cluster.run_command("invite create source --output renewed.invite");
    listener.wait_for_stderr("\"invite_count\":2");
}

#[test]
fn second_listener_and_second_holder_of_the_invite_do_not_disturb_a_call() {
    let cluster = Cluster::start(2, 1);
    let (listener, caller) = cluster.start_call("", "");
    caller.wait_for_frames();
    let mut intruder = cluster.spawn_process("call dial source.invite");
    intruder.assert_exit(3);
    assert_eq!(intruder.get_events("summary")[0]["received_frame_count"], 0);
    assert_eq!(listener.get_events("busy_caller")[0]["invite"], "source");

    // An idle call exchanges signals, which the relay must keep delivering to the first listener.
    let mut second_listener = cluster.spawn_process("call listen --duration 3s");
    second_listener.assert_exit(0);
    assert!(second_listener.get_events("state").iter().all(|event| event["state"] != "connected"));
    assert!(listener.get_events("state").iter().all(|event| event["state"] != "ended"));
    assert_eq!(get_safety_code(&listener), get_safety_code(&caller));
}

#[test]
fn states_tell_unreachable_relays_from_an_absent_reporter() {
    let mut cluster = Cluster::start(1, 1);
    cluster.run_command("invite create source --output source.invite");
    let caller = cluster.spawn_process("call dial source.invite");
    caller.wait_for_state("absent");
    cluster.relays[0].process().terminate();
    caller.wait_for_state("no-relay");
    let listener = cluster.spawn_process("call listen");
    listener.wait_for_state("no-relay");
    assert!(listener.get_events("state").iter().all(|event| event["state"] != "waiting"));
}

#[test]
fn dial_writes_nothing_to_disk() {
    let cluster = Cluster::start(2, 1);
    cluster.run_command("invite create source --output source.invite");
    let _listener = cluster.spawn_process("call listen");
    let home = tempfile::tempdir().unwrap();
    let mut command = cluster.create_command(BINARY, "--json call dial source.invite");
    std::fs::copy(command.get_current_dir().unwrap().join("source.invite"), home.path().join("source.invite")).unwrap();
    for name in ["HOME", "TMPDIR", "XDG_CACHE_HOME", "XDG_DATA_HOME", "XDG_RUNTIME_DIR", "XDG_STATE_HOME"] {
        command.env(name, home.path());
    }
    let mut caller = Process::spawn(command.current_dir(home.path()));
    caller.wait_for_frames();
    caller.terminate();
    assert_eq!(std::fs::read_dir(home.path()).unwrap().count(), 1);
}

#[test]
#[cfg(target_os = "linux")]
fn call_uses_the_named_interface_and_refuses_a_missing_one() {
    let cluster = Cluster::start(1, 1);
    let (_listener, caller) = cluster.start_call("--interface lo", "--interface lo");
    caller.wait_for_frames();
    cluster.assert_failure("call dial source.invite --interface vpn-missing", 1, "does not exist or is down");
}

/// Binds the addresses of the nodes of `cluster`, and answers nothing.
fn bind_silent_nodes(cluster: &Cluster) -> Vec<UdpSocket> {
    let sockets = Vec::from_iter(cluster.iter_nodes().map(|node| UdpSocket::bind(node.address).unwrap()));
    sockets.iter().for_each(|socket| socket.set_nonblocking(true).unwrap());
    sockets
}

/// Drains `sockets`, and returns how many of them had a datagram.
fn count_contacted_nodes(sockets: &[UdpSocket]) -> usize {
    sockets.iter().filter(|socket| std::iter::from_fn(|| socket.recv(&mut [0; 2048]).ok()).count() > 0).count()
}

#[test]
fn search_for_an_expired_manifests_successor_obeys_the_interface_and_the_relay_limit() {
    let cluster = Cluster::create(12, 1);
    cluster.run_command("manifest sign hosts.txt --valid-for 1s");
    std::thread::sleep(std::time::Duration::from_secs(2));
    let sockets = bind_silent_nodes(&cluster);
    cluster.assert_failure("call listen --interface vpn-missing", 1, "does not exist or is down");
    assert_eq!(count_contacted_nodes(&sockets), 0);
    let (exit_code, listener) = cluster.run_to_exit("call listen");
    assert_eq!((exit_code, count_contacted_nodes(&sockets)), (5, 6));
    listener.wait_for_stderr("--max-relays");
}

#[test]
#[cfg(target_os = "linux")]
fn party_with_an_interface_reserves_no_relay_for_a_bootstrap_name() {
    let cluster = Cluster::create(12, 1);
    let bootstrap_line = format!("bootstrap localhost:{}\n", cluster.relays[0].address.port());
    cluster.write_file("hosts.txt", cluster.read_file("hosts.txt") + &bootstrap_line);
    cluster.run_command("manifest sign hosts.txt");
    let sockets = bind_silent_nodes(&cluster);
    let _listener = cluster.spawn_process("call listen --interface lo");
    let count_nonempty_sockets = || sockets.iter().filter(|socket| socket.peek(&mut [0; 2048]).is_ok()).count();
    crate::support::wait_until(|| count_nonempty_sockets() >= 6, || format!("{} relays", count_nonempty_sockets()));
    // This covers the first manifest search.
    std::thread::sleep(std::time::Duration::from_secs(5));
    assert_eq!(count_contacted_nodes(&sockets), 6);
}

#[test]
fn invite_with_a_bootstrap_name_outlives_twelve_relays_within_the_relay_limit() {
    let mut cluster = Cluster::create(12, 1);
    let new_relay = Node::new("relay", Ipv4Addr::LOCALHOST.into());
    let bootstrap_line = format!("bootstrap localhost:{}\n", new_relay.address.port());
    let sign_manifest = |cluster: &Cluster| {
        cluster.write_hosts();
        cluster.write_file("named.txt", cluster.read_file("hosts.txt") + &bootstrap_line);
        cluster.run_command("manifest sign named.txt");
        cluster.iter_nodes().for_each(|node| cluster.copy_manifest(node));
    };
    sign_manifest(&cluster);
    cluster.run_command("invite create source --output source.invite");
    let mut sockets = bind_silent_nodes(&cluster);
    sockets.truncate(cluster.relays.len());
    let _old_relays = std::mem::replace(&mut cluster.relays, vec![new_relay]);
    sign_manifest(&cluster);
    cluster.start_nodes("");
    let _listener = cluster.spawn_process("call listen");
    cluster.spawn_process("call dial source.invite").wait_for_state("connected");
    assert_eq!(count_contacted_nodes(&sockets), 5);
}

#[test]
fn listener_in_a_terminal_asks_although_its_input_is_a_pipe() {
    assert_listener_asks(&format!("sleep 60 | {BINARY} call listen --input - --input-mode live"));
}

#[test]
fn listener_in_a_terminal_asks_although_its_log_is_redirected() {
    assert_listener_asks(&format!("{BINARY} call listen 2>&1 | cat"));
    assert_listener_asks(&format!("{BINARY} call listen 2> listener.log"));
    assert_listener_asks(&format!("sleep 60 | {BINARY} call listen --input - --input-mode live 2>&1 | cat"));
}

fn assert_listener_asks(pipeline: &str) {
    let cluster = Cluster::start(2, 1);
    cluster.run_command("invite create source --output source.invite");
    let terminal = Process::spawn(cluster.create_command("script", "--quiet /dev/null --command").arg(pipeline));
    let _caller = cluster.spawn_process("call dial source.invite");
    let has_call = || ["accept?", "safety code"].iter().any(|text| terminal.get_stdout_text().contains(text));
    wait_until(has_call, || terminal.get_stdout_text());
    assert!(terminal.get_stdout_text().contains("accept?"), "{}", terminal.get_stdout_text());
}
