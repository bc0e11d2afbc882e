//! `manifest follow` and `status --site`.

use std::net::Ipv4Addr;
use std::os::unix::fs::PermissionsExt;

use serde_json::{Value, json};

use crate::support::{Cluster, Node, Port, Process, Workspace, is_tool_missing, wait_until};

#[test]
fn site_and_targets_follow_a_pushed_manifest() {
    let (mut cluster, host) = (Cluster::start(1, 1), Workspace::new());
    host.write_file("manifest", cluster.read_file("manifest"));
    host.assert_failure("manifest follow --site player", 2, "is not a directory");
    std::fs::create_dir(host.get_path("player")).unwrap();
    let mut follower = host.spawn_process("manifest follow --site player --prometheus-targets targets.json");
    follower.wait_for_stderr("targets.json");

    cluster.relays.push(Node::new("relay", Ipv4Addr::LOCALHOST.into()));
    cluster.write_hosts();
    cluster.run_command("manifest sign hosts.txt");
    cluster.copy_manifest(&cluster.relays[1]);
    cluster.relays[1].start_process("");
    cluster.run_command("manifest push");
    let read_targets = || serde_json::from_str::<Value>(&host.read_file("targets.json")).unwrap();
    let expected = json!({ "labels": { "job": "blindrelay-relay" }, "targets": [cluster.relays[0].address, cluster.relays[1].address] });
    wait_until(|| read_targets()[0] == expected, || follower.get_stderr());
    for path in ["manifest", "player/manifest"] {
        assert_eq!(host.read_file(path).trim(), cluster.read_file("manifest").trim(), "{path}");
    }
    assert_eq!(host.get_path("player/manifest").metadata().unwrap().permissions().mode() & 0o044, 0o044);
    follower.terminate();

    host.write_file("player/manifest", Cluster::create(1, 1).read_file("manifest"));
    let (exit_code, process) = host.run_to_exit("manifest follow --site player");
    assert!(exit_code == 2 && process.get_stderr().contains("another organization"), "{}", process.get_stderr());
}

#[test]
fn status_fails_for_a_site_that_lacks_the_clusters_relays() {
    if is_tool_missing("python3") {
        return;
    }
    let (mut cluster, site, port) = (Cluster::start(2, 1), Workspace::new(), Port::reserve());
    let get_state = |cluster: &Cluster| {
        let (exit_code, process) =
            cluster.run_to_exit(&format!("status --json --site http://127.0.0.1:{}/", port.number));
        let status: Value = serde_json::from_str(&process.get_stdout_text()).unwrap();
        let state = status["sites"][0]["state"].as_str().unwrap().to_owned();
        assert_eq!(
            (exit_code, &status["healthy"]),
            if state == "current" { (0, &json!(true)) } else { (3, &json!(false)) }
        );
        state
    };
    assert_eq!(get_state(&cluster), "unreachable");
    site.write_file("manifest", Cluster::create(1, 1).read_file("manifest"));
    let arguments = format!("-m http.server --bind 127.0.0.1 {}", port.number);
    let server = Process::spawn(&mut site.create_command("python3", &arguments));
    wait_until(|| get_state(&cluster) == "invalid", || server.get_stderr());

    // From this version on, the manifest lists the administrator as an issuer.
    cluster.run_command("manifest sign hosts.txt");
    site.write_file("manifest", cluster.read_file("manifest"));
    for (relay_count, expected_state) in [(2, "current"), (1, "outdated")] {
        cluster.relays.truncate(relay_count);
        cluster.write_hosts();
        cluster.run_command("manifest sign hosts.txt");
        cluster.run_command("manifest push");
        assert_eq!(get_state(&cluster), expected_state);
    }
}

#[test]
fn follower_that_reaches_no_node_warns_and_keeps_a_newer_manifest_of_the_site() {
    let (cluster, host) = (Cluster::create(1, 1), Workspace::new());
    host.write_file("manifest", cluster.read_file("manifest"));
    std::fs::create_dir(host.get_path("player")).unwrap();
    cluster.run_command("manifest sign hosts.txt");
    host.write_file("player/manifest", cluster.read_file("manifest"));
    let follower = host.spawn_process("manifest follow --site player");
    follower.wait_for_stderr("no node of the manifest answers");
    for path in ["manifest", "player/manifest"] {
        assert_eq!(host.read_file(path), cluster.read_file("manifest"), "{path}");
    }
}

#[test]
fn site_returns_to_the_clusters_manifest_after_a_copy_that_is_not_pushed() {
    let (cluster, host) = (Cluster::start(1, 1), Workspace::new());
    let pushed_manifest = cluster.read_file("manifest");
    host.write_file("manifest", &pushed_manifest);
    std::fs::create_dir(host.get_path("player")).unwrap();
    cluster.run_command("manifest sign hosts.txt");
    host.write_file("player/manifest", cluster.read_file("manifest"));
    let follower = host.spawn_process("manifest follow --site player");
    wait_until(|| host.read_file("player/manifest") == pushed_manifest, || follower.get_stderr());
}
