//! Manifests that move nodes while those keep running.

use std::net::{Ipv4Addr, TcpListener, UdpSocket};

use crate::support::{Cluster, Node, Port, Workspace, wait_until};

/// Moves the node that `get_node` selects to another port during a broadcast.
fn check_port_change(get_node: fn(&mut Cluster) -> &mut Node) {
    let mut cluster = Cluster::start(1, 1);
    let _publisher = cluster.start_publisher("--standby");
    let viewer = cluster.start_viewer("ada", "");
    viewer.wait_for_frames();

    let (old_address, port) = (get_node(&mut cluster).address, Port::reserve());
    get_node(&mut cluster).address.set_port(port.number);
    cluster.write_hosts();
    cluster.run_command("manifest sign hosts.txt");
    cluster.run_command("manifest push");
    cluster.wait_for_status(|status| status["healthy"] == true);
    wait_until(
        || UdpSocket::bind(old_address).is_ok() && TcpListener::bind(old_address).is_ok(),
        || format!("{old_address} is still bound"),
    );
    let node = get_node(&mut cluster);
    wait_until(|| node.fetch_path("/health").0 == 200, || node.fetch_path("/health").1);
    viewer.wait_for_frames();
    cluster.start_viewer("bob", "").wait_for_frames();
}

#[test]
fn roster_node_listens_on_the_port_of_a_new_manifest() {
    check_port_change(|cluster| &mut cluster.roster[0]);
}

#[test]
fn relay_listens_on_the_port_of_a_new_manifest() {
    check_port_change(|cluster| &mut cluster.relays[0]);
}

#[test]
fn node_exits_if_the_port_of_a_new_manifest_is_in_use() {
    let mut cluster = Cluster::start(1, 1);
    let sockets = [(); 2].map(|()| UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap());
    [cluster.relays[0].address, cluster.roster[0].address] = [0, 1].map(|index| sockets[index].local_addr().unwrap());
    cluster.write_hosts();
    cluster.run_command("manifest sign hosts.txt");
    cluster.iter_nodes().for_each(|node| cluster.copy_manifest(node));
    for node in cluster.relays.iter_mut().chain(&mut cluster.roster) {
        node.process().assert_exit(1);
        node.process().wait_for_stderr("cannot listen on UDP");
    }
}

#[test]
fn relay_that_outlives_all_nodes_of_its_manifest_finds_the_next_through_the_bootstrap_name() {
    let mut cluster = Cluster::create(1, 1);
    let new_relay = Node::new("relay", Ipv4Addr::LOCALHOST.into());
    let bootstrap_line = format!("bootstrap localhost:{}\n", new_relay.address.port());
    let start_next_version = |cluster: &mut Cluster| {
        cluster.write_hosts();
        cluster.write_file("hosts.txt", cluster.read_file("hosts.txt") + &bootstrap_line);
        cluster.run_command("manifest sign hosts.txt");
        cluster.iter_nodes().for_each(|node| cluster.copy_manifest(node));
        cluster.start_nodes("");
    };
    start_next_version(&mut cluster);
    let viewer = cluster.start_viewer("ada", "");
    viewer.wait_for_state("paused");

    let _old_relay = std::mem::replace(&mut cluster.relays[0], new_relay);
    let roster_port = Port::reserve();
    cluster.roster[0].kill_process();
    cluster.roster[0].address.set_port(roster_port.number);
    start_next_version(&mut cluster);
    let _publisher = cluster.start_publisher("");
    viewer.wait_for_frames();
}

/// Signs one manifest for each of `versions` in a new organization, and returns the standard error of each command.
fn sign_versions<const COUNT: usize>(versions: [&str; COUNT]) -> [String; COUNT] {
    let operator = Workspace::new();
    operator.run_command("organization create");
    versions.map(|hosts| {
        operator.write_file("hosts.txt", hosts);
        let (exit_code, process) = operator.run_to_exit("manifest sign hosts.txt");
        assert_eq!(exit_code, 0, "{}", process.get_stderr());
        process.get_stderr()
    })
}

/// Returns a list of hosts whose only relay is at `127.0.0.1:7400`.
fn create_hosts() -> String {
    let cluster = Cluster::create(1, 1);
    cluster.read_file("hosts.txt").replace(&format!("relay {}", cluster.relays[0].address), "relay 127.0.0.1:7400")
}

#[test]
fn sign_warns_about_moved_relays_unless_every_version_had_the_bootstrap_name() {
    let hosts = create_hosts();
    let named = hosts.clone() + "bootstrap localhost:7400\n";
    let moved = named.replace("relay 127.0.0.1", "relay 127.0.0.2");
    assert_eq!(sign_versions([&named, &moved]), ["", ""]);
    let [earlier @ .., warning] = sign_versions([&hosts, &named, &moved]);
    assert_eq!(earlier, ["", ""]);
    assert!(warning.contains("1 of 1 relays keep no address"), "{warning}");
}

#[test]
fn sign_warns_that_a_source_may_not_ask_the_remaining_relay() {
    let hosts = create_hosts();
    let added_relay = create_hosts().lines().find(|line| line.starts_with("relay")).unwrap().replace(":7400", ":7600");
    let [_, warning] = sign_versions([&format!("{hosts}{added_relay}\n"), &hosts]);
    assert!(warning.contains("a source asks only up to 6 of its invite's relays"), "{warning}");
}

#[test]
fn sign_warns_if_the_relays_leave_the_port_of_the_bootstrap_name() {
    let named = create_hosts() + "bootstrap localhost:7400\n";
    let [_, warning] = sign_versions([&named, &named.replace("127.0.0.1:7400", "127.0.0.1:7500")]);
    assert!(warning.contains("every issued ticket and invite stops working"), "{warning}");
    assert!(warning.contains("no relay has the port of the bootstrap name localhost:7400"), "{warning}");
}

#[test]
fn sign_warns_if_a_name_or_address_is_replaced_in_two_steps() {
    let hosts = create_hosts();
    let with_endpoints = |endpoints| hosts.replace("127.0.0.1:7400", endpoints);
    let (old_name, new_name) = ("bootstrap localhost:7400\n", "bootstrap localhost:7500\n");
    let moved = with_endpoints("127.0.0.2:7400 127.0.0.3:7500") + new_name;
    for (dropped, versions) in [
        ("localhost:7400", [hosts.clone() + old_name, moved.clone() + old_name, moved]),
        ("127.0.0.1:7400", ["127.0.0.1:7400", "127.0.0.1:7400 127.0.0.2:7400", "127.0.0.2:7400"].map(with_endpoints)),
    ] {
        let [first, second, third] = &versions;
        let [earlier @ .., warning, repeated] = sign_versions([first, second, third, third]);
        assert_eq!(earlier, ["", ""]);
        assert!(warning.contains(&format!("this manifest has no relay at {dropped},")), "{warning}");
        assert_eq!(repeated, "");
    }
}

#[test]
fn sign_warns_if_version_2_replaces_one_of_two_addresses() {
    let hosts = create_hosts().replace("127.0.0.1:7400", "127.0.0.1:7400 [::1]:7400");
    let [_, warning] = sign_versions([&hosts, &hosts.replace("127.0.0.1:7400", "127.0.0.2:7400")]);
    assert!(warning.contains("this manifest has no relay at 127.0.0.1:7400,"), "{warning}");
}

#[test]
fn sign_warns_if_a_gateway_loses_its_url_or_its_pin() {
    let hosts = create_hosts() + "bootstrap localhost:7400\n";
    let add_gateway = |url: &str| hosts.replace("127.0.0.1:7400", &format!("127.0.0.1:7400 {url}"));
    let url = format!("wss://localhost:8400/#sha256={}", "ab".repeat(32));
    for next in [&url.replace("ab", "cd"), &url.replace("8400", "8401"), ""].map(add_gateway) {
        let [earlier @ .., warning, repeated] = sign_versions([&hosts, &add_gateway(&url), &next, &next]);
        assert_eq!(earlier, ["", ""]);
        assert!(warning.contains("1 of 1 WebSocket gateways"), "{warning}");
        assert_eq!(repeated, "");
    }
}

#[test]
fn call_continues_after_its_relays_get_new_addresses() {
    let mut cluster = Cluster::create(2, 1);
    for relay in &mut cluster.relays {
        relay.start_process(&format!("--listen 0.0.0.0:{}", relay.address.port()));
    }
    cluster.roster[0].start_process("");
    let (listener, caller) = cluster.start_call("", "");
    cluster.relays.iter_mut().for_each(|relay| relay.address.set_ip([127, 0, 0, 2].into()));
    cluster.write_hosts();
    cluster.run_command("manifest sign hosts.txt");
    cluster.run_command("manifest push");
    for party in [&listener, &caller, &listener, &caller] {
        party.wait_for_frames();
    }
}

#[test]
fn status_with_an_old_manifest_follows_a_moved_roster_and_reports_a_revocation() {
    let mut cluster = Cluster::start(1, 1);
    cluster.run_command("credential create monitor");
    let monitor = cluster.copy_files();
    let port = Port::reserve();
    cluster.roster[0].address.set_port(port.number);
    cluster.write_hosts();
    cluster.run_command("manifest sign hosts.txt");
    cluster.run_command("manifest push");
    cluster.wait_for_status(|status| status["healthy"] == true);
    monitor.run_command("status --credential monitor.key");

    monitor.run_command("manifest pull");
    cluster.run_command("credential revoke monitor");
    cluster.run_command("manifest push");
    monitor.assert_failure("status --credential monitor.key", 4, "revoked");
}

#[test]
fn returning_node_gets_the_manifest_from_nodes_that_have_all_moved() {
    for is_relay_returning in [true, false] {
        let mut cluster = Cluster::start(1, 1);
        let port = Port::reserve();
        fn get_node(cluster: &mut Cluster, is_relay: bool) -> &mut Node {
            if is_relay { &mut cluster.relays[0] } else { &mut cluster.roster[0] }
        }
        get_node(&mut cluster, is_relay_returning).kill_process();
        get_node(&mut cluster, !is_relay_returning).kill_process();
        get_node(&mut cluster, !is_relay_returning).address.set_port(port.number);
        cluster.write_hosts();
        cluster.run_command("manifest sign hosts.txt");
        let manifest = cluster.read_file("manifest");
        get_node(&mut cluster, !is_relay_returning).workspace.write_file("manifest", &manifest);
        [true, false].into_iter().for_each(|is_relay| get_node(&mut cluster, is_relay).start_process(""));
        let workspace = &get_node(&mut cluster, is_relay_returning).workspace;
        wait_until(|| workspace.read_file("manifest") == manifest, || "the manifest is outdated".to_owned());
    }
}
