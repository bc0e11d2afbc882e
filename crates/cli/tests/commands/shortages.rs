//! Nodes whose host briefly lacks a resource.

use std::path::Path;

use crate::support::{BINARY, Cluster, Process, is_tool_missing};

#[test]
fn manifest_during_a_shortage_of_descriptors_keeps_the_listening_address() {
    let mut cluster = Cluster::create(1, 1);
    // With a second address, the relay listens on all interfaces.
    let address = cluster.relays[0].address;
    let endpoints = format!("{address} 127.0.0.2:{} ", address.port());
    cluster.write_file("hosts.txt", cluster.read_file("hosts.txt").replace(&format!("{address} "), &endpoints));
    cluster.run_command("manifest sign hosts.txt");
    cluster.iter_nodes().for_each(|node| cluster.copy_manifest(node));
    cluster.start_nodes("");
    let process_id = cluster.relays[0].process().id();
    let limit_descriptors = |cluster: &Cluster, limit: u32| {
        let mut command = cluster.create_command("prlimit", &format!("--pid {process_id} --nofile={limit}:"));
        assert!(command.status().unwrap().success());
    };
    let is_free = |index: &u32| Path::new(&format!("/proc/{process_id}/fd/{index}")).symlink_metadata().is_err();
    limit_descriptors(&cluster, (0..1024).find(is_free).unwrap());
    cluster.run_command("manifest sign hosts.txt");
    cluster.copy_manifest(&cluster.roster[0]);
    cluster.relays[0].process().wait_for_stderr("cannot store the manifest");
    limit_descriptors(&cluster, 1024);
    cluster.run_command("manifest push");
    let log = cluster.relays[0].process().get_stderr();
    assert!(!log.contains("changes the address"), "{log}");
}

#[test]
fn transient_read_error_at_the_start_gives_an_exit_code_that_the_units_restart() {
    if is_tool_missing("strace") {
        return;
    }
    let cluster = Cluster::create(1, 1);
    let (relay, roster) = (&cluster.relays[0], &cluster.roster[0]);
    for (node, flags, fault, expected_code) in [
        (relay, "", "manifest -e inject=openat:error=ENFILE", 1),
        (relay, "", "node.key -e inject=openat:error=EIO", 1),
        (relay, "", "node.key -e inject=openat:error=EACCES", 2),
        (relay, "--certificate chain.pem", "chain.pem -e inject=openat:error=ENOMEM", 1),
        (roster, "", "node.key -e inject=openat:error=EMFILE:when=3", 1),
        (roster, "", "node.key -e inject=openat:error=EMFILE:when=4", 1),
    ] {
        let mut command = node.workspace.create_command("strace", &format!("-D -o /dev/null -P {fault}"));
        Process::spawn(command.args([BINARY, node.role]).args(flags.split_whitespace())).assert_exit(expected_code);
    }
    assert!(!roster.workspace.get_path("roster.redb").exists());
}
