use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};

use blindrelay_net::process::Signal;

use crate::recovery::{issue_ticket, remove_subscriber};
use crate::support::{BINARY, Cluster, Node, Port, Process, Workspace, wait_until};

#[test]
fn dev_prints_commands_that_work_and_cleans_up() {
    let workspace = Workspace::new();
    let mut dev = Process::spawn(&mut workspace.create_command(BINARY, "dev"));
    wait_until(|| dev.get_stdout_text().contains("Ctrl-C"), || dev.get_stderr());
    let text = dev.get_stdout_text();
    let start_command = |name: &str| {
        let line = text.lines().find(|line| line.contains(" -C ") && line.contains(&format!(" {name}"))).unwrap();
        Process::spawn(workspace.create_command("sh", "-c").arg(format!("exec {line} --json")))
    };
    let [_publisher, mut viewer, listener, caller] =
        ["publish", "watch", "call listen", "call dial"].map(start_command);
    [&viewer, &listener, &caller].into_iter().for_each(Process::wait_for_frames);
    start_command("status").assert_exit(0);
    start_command("subscriber remove").assert_exit(0);
    viewer.assert_exit(4);

    let directory = text.split(" -C ").nth(1).unwrap().split(' ').next().unwrap();
    assert!(std::path::Path::new(directory).exists());
    for arguments in ["credential revoke publisher", "manifest push"] {
        workspace.run_command(&format!("-C {directory} {arguments}"));
    }
    dev.terminate();
    assert!(!std::path::Path::new(directory).exists());
}

#[test]
fn rolling_restart_of_all_relays_loses_no_frame() {
    let mut cluster = Cluster::start(3, 1);
    let _publisher = cluster.start_publisher("");
    let (listener, caller) = cluster.start_call("", "");
    let receivers = [cluster.start_viewer("ada", ""), cluster.start_viewer("ben", ""), listener, caller];
    receivers.iter().for_each(Process::wait_for_frames);
    for relay in &mut cluster.relays {
        relay.process().terminate();
        relay.process().wait_for_stderr("\"remaining_viewer_count\":0");
        relay.start_process("");
        receivers[0].wait_for_frames();
    }
    for receiver in &receivers {
        receiver.wait_for_frames();
        assert!(receiver.get_events("relay").len() >= 2, "{}", receiver.get_stderr());
        assert_eq!(receiver.get_progress("missing_frame_count"), 0, "{}", receiver.get_stderr());
    }
}

#[test]
fn draining_relay_is_unhealthy_and_exits_at_its_timeout() {
    let mut cluster = Cluster::start(1, 1);
    let _publisher = cluster.start_publisher("");
    let viewer = cluster.start_viewer("ada", "");
    viewer.wait_for_frames();
    let relay = &mut cluster.relays[0];
    relay.process().send_signal(Signal::Terminate);
    relay.process().wait_for_state("draining");
    assert_eq!(relay.fetch_path("/health"), (503, "draining\n".to_owned()));
    relay.process().assert_exit(0);
    relay.process().wait_for_stderr("\"remaining_viewer_count\":1");
}

#[test]
fn removal_survives_the_replacement_of_every_roster_node() {
    let mut cluster = Cluster::start(1, 3);
    let [_, viewer] = ["ada", "ben"].map(|name| cluster.start_viewer(name, ""));
    cluster.run_command("subscriber remove ada@example.org --channel news");
    for index in 0..3 {
        cluster.roster[index] = Node::new("roster", Ipv4Addr::LOCALHOST.into());
        cluster.write_hosts();
        cluster.assert_failure("manifest sign hosts.txt", 2, "--change-roster");
        cluster.assert_failure("manifest sign hosts.txt --change-roster --amend", 2, "omit --amend");
        cluster.run_command("manifest sign hosts.txt --change-roster");
        cluster.copy_manifest(&cluster.roster[index]);
        cluster.roster[index].start_process("");
        cluster.run_command("manifest push");
        cluster.wait_for_status(|status| status["healthy"] == true);
    }
    let _publisher = cluster.start_publisher("");
    viewer.wait_for_frames();
    cluster.spawn_process("watch ada.ticket").assert_exit(4);

    cluster.roster.truncate(1);
    cluster.write_hosts();
    let (exit_code, process) = cluster.run_to_exit("manifest sign hosts.txt --change-roster --assume-committed");
    assert_eq!(exit_code, 0);
    assert!(process.get_stderr().contains("no majority of the previous roster nodes remains"));
}

/// Replaces a dead roster node, first with a wrong key. `sign_correction` gets the manifest from before both changes.
fn correct_roster_change(is_pushed: bool, sign_correction: impl Fn(&Cluster, &str)) {
    let mut cluster = Cluster::start(1, 3);
    issue_ticket(&cluster, "add", "ada");
    remove_subscriber(&cluster, "ada");
    let original = cluster.read_file("manifest");
    let replace_node = |cluster: &mut Cluster| {
        cluster.roster[2] = Node::new("roster", Ipv4Addr::LOCALHOST.into());
        cluster.write_hosts();
    };
    replace_node(&mut cluster);
    cluster.run_command("manifest sign hosts.txt --change-roster");
    if is_pushed {
        assert_eq!(cluster.run_to_exit("manifest push").0, 3);
    }
    replace_node(&mut cluster);
    sign_correction(&cluster, &original);
    cluster.copy_manifest(&cluster.roster[2]);
    cluster.roster[2].start_process("");
    cluster.run_to_exit("manifest push");
    cluster.wait_for_status(|status| {
        assert!(!status.to_string().contains("data-loss"), "the roster reports a data loss");
        status["healthy"] == true
    });
    assert_eq!(cluster.list_states(), ["ada@example.org removed"]);
}

#[test]
fn roster_change_is_corrected_from_the_manifest_in_service() {
    correct_roster_change(false, |cluster, original| {
        cluster.write_file("manifest", original);
        cluster.run_command("manifest sign hosts.txt --change-roster");
    });
}

#[test]
fn second_roster_change_is_refused_until_it_amends_the_first() {
    for is_pushed in [false, true] {
        correct_roster_change(is_pushed, |cluster, _| {
            let manifest = cluster.read_file("manifest");
            cluster.assert_failure("manifest sign hosts.txt --change-roster", 3, "--amend");
            assert_eq!(cluster.read_file("manifest"), manifest);
            cluster.run_command("manifest sign hosts.txt --change-roster --amend");
        });
    }
}

#[test]
fn only_the_directory_of_a_new_organization_signs_a_first_manifest_and_only_once() {
    let operator = crate::support::Workspace::new();
    operator.write_file("hosts.txt", Cluster::create(1, 1).read_file("hosts.txt"));
    operator.run_command("organization create");
    // Birth times have the resolution of the kernel's tick.
    std::thread::sleep(std::time::Duration::from_millis(20));
    let backup = operator.copy_files();
    operator.run_command("manifest sign hosts.txt");
    for name in ["manifest", "organization.credentials"] {
        std::fs::remove_file(operator.get_path(name)).unwrap();
    }
    for workspace in [backup, operator] {
        workspace.assert_failure("manifest sign hosts.txt", 2, "--accept-data-loss");
        workspace.run_command("manifest sign hosts.txt --first-version");
    }
}

#[test]
fn first_version_marker_is_invalid_for_another_key_or_after_a_day() {
    let cluster = Cluster::create(1, 1);
    let exit_codes = [false, true].map(|is_key_restored| {
        let operator = crate::support::Workspace::new();
        operator.write_file("hosts.txt", cluster.read_file("hosts.txt"));
        operator.run_command("organization create");
        if is_key_restored {
            operator.write_file("organization.key", cluster.read_file("organization.key"));
        } else {
            let marker = std::fs::File::open(operator.get_path("organization.first-version")).unwrap();
            marker.set_modified(std::time::SystemTime::now() - std::time::Duration::from_secs(25 * 3600)).unwrap();
        }
        operator.run_to_exit("manifest sign hosts.txt").0
    });
    assert_eq!(exit_codes, [2, 2]);
}

#[test]
fn new_roster_accepts_a_data_loss_after_every_manifest_was_lost() {
    let mut cluster = Cluster::create(1, 1);
    cluster.roster[0].workspace.run_command("roster --accept-data-loss");
    cluster.start_nodes("");
    cluster.assert_failure(&crate::recovery::prepare_sync(&cluster, "ada", ""), 3, "--record-local-list");
}

#[test]
fn pushed_manifest_adds_and_drops_relays_and_is_stored() {
    let mut cluster = Cluster::start(1, 1);
    let _publisher = cluster.start_publisher("");
    let viewer = cluster.start_viewer("ada", "");
    viewer.wait_for_frames();
    let first_manifest = cluster.read_file("manifest");

    cluster.relays.push(Node::new("relay", Ipv4Addr::LOCALHOST.into()));
    cluster.write_hosts();
    assert_eq!(cluster.run_json("manifest sign hosts.txt")["version"], 2);
    cluster.assert_failure("manifest push --timeout 5s", 3, "1 of 3 nodes did not confirm");
    cluster.copy_manifest(&cluster.relays[1]);
    cluster.relays[1].start_process("");
    cluster.run_command("manifest push");
    viewer.wait_for_frames();

    let mut dropped_relay = cluster.relays.remove(0);
    cluster.write_hosts();
    cluster.run_command("manifest sign hosts.txt");
    cluster.run_command("manifest push");
    dropped_relay.process().terminate();
    viewer.wait_for_frames();
    for node in cluster.iter_nodes() {
        wait_until(|| node.workspace.read_file("manifest") == cluster.read_file("manifest"), || node.role.to_owned());
    }

    cluster.write_file("old.manifest", first_manifest);
    cluster.assert_failure("manifest push --manifest old.manifest --timeout 5s", 2, "a node has manifest version 3");
    let listing = cluster.run_command("manifest show");
    assert!(listing.ends_with(&cluster.read_file("hosts.txt")), "{listing}");
}

#[test]
fn pushed_revocation_stops_a_publisher_and_an_administrator() {
    let cluster = Cluster::start(2, 1);
    let mut publisher = cluster.start_publisher("");
    let mut viewer = cluster.start_viewer("ada", "");
    viewer.wait_for_frames();
    cluster.write_file("stolen.manifest", cluster.read_file("manifest"));

    cluster.run_command("credential create administrator --name successor");
    cluster.assert_failure("credential revoke adminstrator", 6, "did you mean \"administrator\"");
    cluster.run_command("credential revoke administrator");
    cluster.assert_failure("manifest push", 4, "revoked");
    cluster.run_command("manifest push --credential successor.key");
    viewer.assert_exit(4);
    let (exit_code, _) =
        cluster.run_to_exit("subscriber add eve@example.org --channel news --manifest stolen.manifest");
    assert_eq!(exit_code, 4);

    cluster.run_command("credential revoke publisher");
    cluster.run_command("manifest push --credential successor.key");
    publisher.assert_exit(4);
    cluster.run_command("manifest sign hosts.txt");
    assert_eq!(cluster.run_json("manifest show")["revoked"].as_array().unwrap().len(), 2);
    assert_eq!(cluster.run_json("credential list")[0]["state"], "revoked");
}

#[test]
fn cluster_runs_on_ipv6_with_several_threads() {
    if UdpSocket::bind((Ipv6Addr::LOCALHOST, 0)).is_err() {
        return eprintln!("skipped: this machine has no IPv6 loopback address");
    }
    let create_node = |role| Node::new(role, Ipv6Addr::LOCALHOST.into());
    let mut cluster =
        Cluster::with_nodes(vec![create_node("relay"), create_node("relay")], vec![create_node("roster")]);
    cluster.start_nodes("--threads 3");
    let _publisher = cluster.start_publisher("");
    let viewers = ["ada", "ben", "eve"].map(|name| cluster.start_viewer(name, ""));
    viewers.iter().for_each(Process::wait_for_frames);
    cluster.wait_for_status(|status| status["channel"]["viewer_count"] == 3 && status["channel"]["state"] == "live");
    cluster.start_call("", "").1.wait_for_frames();
}

/// Forwards between `private_address` and the newest client of `public_address`, like a port mapping.
fn start_port_mapping(public_address: SocketAddr, private_address: SocketAddr, blocked_source: Option<SocketAddr>) {
    let public_socket = UdpSocket::bind(public_address).unwrap();
    std::thread::spawn(move || {
        let mut buffer = [0; 2048];
        let mut client = private_address;
        while let Ok((length, source)) = public_socket.recv_from(&mut buffer) {
            if source == private_address {
                let _ = public_socket.send_to(&buffer[..length], client);
            } else if Some(source) != blocked_source {
                client = source;
                let _ = public_socket.send_to(&buffer[..length], private_address);
            }
        }
    });
}

#[test]
fn relay_listens_behind_a_separate_advertised_address() {
    let mut cluster = Cluster::create(1, 1);
    let private_port = Port::reserve();
    let private_address = SocketAddr::from((Ipv4Addr::LOCALHOST, private_port.number));
    start_port_mapping(cluster.relays[0].address, private_address, None);
    cluster.start_nodes(&format!("--listen {private_address}"));
    assert_eq!(cluster.run_json("status")["nodes"][0]["address"], cluster.relays[0].address.to_string());
}

#[test]
fn relays_that_only_clients_reach_are_isolated() {
    let mut cluster = Cluster::create(2, 1);
    let private_ports = [Port::reserve(), Port::reserve()];
    let addresses = private_ports.each_ref().map(|port| SocketAddr::from((Ipv4Addr::LOCALHOST, port.number)));
    for (index, relay) in cluster.relays.iter_mut().enumerate() {
        start_port_mapping(relay.address, addresses[index], Some(addresses[1 - index]));
        relay.start_process(&format!("--listen {}", addresses[index]));
    }
    cluster.roster[0].start_process("");
    cluster.wait_for_status(|status| {
        status["healthy"] == false && (0..2).all(|index| status["nodes"][index]["state"] == "isolated")
    });
}

#[test]
fn metrics_status_and_logs_report_health_without_private_data() {
    let mut cluster = Cluster::start(1, 1);
    assert_eq!(cluster.run_json("status --channel news")["channel"]["state"], "offline");
    let _publisher = cluster.start_publisher("");
    let viewer = cluster.start_viewer("subscriber-name", "");
    viewer.wait_for_frames();
    cluster.wait_for_status(|status| status["channel"]["state"] == "live" && status["nodes"][0]["viewer_count"] == 1);

    let relay = &cluster.relays[0];
    wait_until(|| relay.get_metric("viewers ") == 1, || relay.fetch_path("/metrics").1);
    assert!(relay.get_metric("viewer_sent_bytes_total") > 0);
    let event_count = relay.get_metric("events_total");
    let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    (1..=100).for_each(|length| drop(socket.send_to(&vec![0xa5; length], relay.address)));
    wait_until(|| relay.get_metric("events_total") >= event_count + 100, || relay.fetch_path("/metrics").1);
    viewer.wait_for_frames();

    for node in cluster.relays.iter_mut().chain(&mut cluster.roster) {
        assert_eq!(node.fetch_path("/health"), (200, "serving\n".to_owned()));
        let limits = std::fs::read_to_string(format!("/proc/{}/limits", node.process().id())).unwrap();
        assert!(limits.lines().any(|line| line.split_whitespace().eq("Max core file size 0 0 bytes".split(' '))));
        let (_, metrics) = node.fetch_path("/metrics");
        node.process().send_signal(Signal::Kill);
        let log = node.process().get_stderr();
        assert!(log.lines().all(|line| serde_json::from_str::<serde_json::Value>(line).unwrap()["level"].is_string()));
        for private_text in ["127.0.0.1", "subscriber-name", "news", "blindrelay-"] {
            assert!(!log.contains(private_text) && !metrics.contains(private_text), "{private_text}:\n{log}{metrics}");
        }
    }
}

#[test]
fn commands_and_nodes_warn_before_an_expiry() {
    let mut cluster = Cluster::start(1, 1);
    assert_eq!(cluster.run_to_exit("status").1.get_stderr(), "");
    cluster.run_command("credential create administrator --name temporary --valid-for 20d");
    cluster.run_command("manifest sign hosts.txt --valid-for 10d");
    let warnings = cluster.run_to_exit("manifest push --credential temporary.key").1.get_stderr();
    assert!(
        warnings.contains("the credential expires at") && warnings.contains("the manifest expires at"),
        "{warnings}"
    );
    cluster.relays[0].process().wait_for_stderr("the manifest expires");
    cluster.roster[0].process().wait_for_stderr("the manifest expires");

    let (_, process) =
        cluster.run_to_exit("subscriber add ada@example.org --channel news --credential temporary.key -o ticket");
    assert!(process.get_stderr().contains("the validity ends with the credential's"));
    cluster.spawn_process("watch ticket").wait_for_stderr("the ticket expires at");
    assert!(
        cluster.run_to_exit("subscriber list --channel news").1.get_stderr().contains("1 ticket expired or expiring")
    );
}

#[test]
fn status_that_reaches_no_node_does_not_call_a_channel_offline() {
    let (exit_code, process) = Cluster::create(1, 1).run_to_exit("status --channel news --timeout 1s --json");
    let status: serde_json::Value = serde_json::from_str(&process.get_stdout_text()).unwrap();
    assert_eq!((exit_code, status["channel"]["state"].as_str()), (3, Some("unknown")));
}
