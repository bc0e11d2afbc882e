//! Directories on gocryptfs, a FUSE file system without birth times or anonymous files.

use std::process::Output;

use crate::support::{BINARY, Cluster, is_tool_missing};

/// Runs `script` in an encrypted directory beside the files of `cluster`, or returns `None` if that cannot be mounted.
fn run_on_gocryptfs(cluster: &Cluster, script: &str) -> Option<Output> {
    if is_tool_missing("gocryptfs") {
        return None;
    }
    let script = format!(
        "mkdir cipher plain; echo test > passphrase; gocryptfs -q -init -scryptn 10 -passfile passphrase cipher
        gocryptfs -q -nosyslog -passfile passphrase cipher plain; touch mounted; cd plain; {script}"
    );
    // The end of the PID namespace stops gocryptfs.
    let mut command = cluster.create_command("unshare", "--map-root-user --mount --pid --fork --mount-proc sh -ec");
    let output = command.arg(script).output().unwrap();
    if !cluster.get_path("mounted").exists() {
        eprintln!("skipped: this user cannot mount FUSE: {}", String::from_utf8_lossy(&output.stderr));
        return None;
    }
    Some(output)
}

#[test]
fn commands_create_and_replace_files() {
    let script = format!(
        "cp ../manifest ../reporter.key .; {BINARY} invite create ada; {BINARY} invite create ben; {BINARY} invite list"
    );
    if let Some(output) = run_on_gocryptfs(&Cluster::create(1, 1), &script) {
        assert!(output.status.success(), "{output:?}");
        assert_eq!(String::from_utf8_lossy(&output.stdout).matches("active").count(), 2, "{output:?}");
    }
}

#[test]
fn invite_stays_confirmed_when_its_inode_is_evicted_but_not_when_it_is_copied() {
    let script = format!(
        "cp ../manifest ../reporter.key .; {BINARY} invite create ada > /dev/null; mount -i -o remount .; {BINARY} invite list
        cp -a reporter.invites.revoked copy; rm -r reporter.invites.revoked; mv copy reporter.invites.revoked; {BINARY} invite list"
    );
    if let Some(output) = run_on_gocryptfs(&Cluster::create(1, 1), &script) {
        let words = String::from_utf8_lossy(&output.stdout);
        let states = Vec::from_iter(words.split_whitespace().filter(|word| ["active", "unconfirmed"].contains(word)));
        assert_eq!(states, ["active", "unconfirmed"], "{output:?}");
    }
}

#[test]
fn restore_that_skips_unchanged_files_revives_no_revoked_invite() {
    let script = format!(
        "cp ../manifest ../reporter.key .; {BINARY} invite create ada > /dev/null; mkdir backup; cp -a reporter.invites* backup
        {BINARY} invite revoke ada > /dev/null; find reporter.invites.revoked -type f ! -name '*.*' -delete
        cp backup/reporter.invites .; cp -an backup/reporter.invites.revoked . || true; {BINARY} invite list"
    );
    if let Some(output) = run_on_gocryptfs(&Cluster::create(1, 1), &script) {
        assert!(String::from_utf8_lossy(&output.stdout).contains("unconfirmed"), "{output:?}");
    }
}

#[test]
fn roster_node_refuses_a_directory_whose_remount_would_be_a_data_loss() {
    let cluster = Cluster::create(1, 1);
    let script = format!("cp {}/* .; timeout 30 {BINARY} roster", cluster.roster[0].workspace.get_path("").display());
    if let Some(output) = run_on_gocryptfs(&cluster, &script) {
        assert!(String::from_utf8_lossy(&output.stderr).contains("every remount"), "{output:?}");
    }
}
