//! A revoked invite stays refused, whatever happens to the reporter's files.

use std::os::unix::fs::symlink;

use crate::support::{BINARY, Cluster, Workspace};

fn run_shell(workspace: &Workspace, script: &str) {
    assert!(workspace.create_command("sh", "-ec").arg(script).status().unwrap().success(), "{script}");
}

fn list_invite_states(workspace: &Workspace, flags: &str) -> Vec<String> {
    let describe = |row: &serde_json::Value| format!("{} {}", row["name"], row["state"]).replace('"', "");
    workspace.run_json(&format!("invite list {flags}")).as_array().unwrap().iter().map(describe).collect()
}

/// Creates the invites `kept` and `source` in the directory `desk`, and copies it to `backup`.
fn create_desk(cluster: &Cluster) {
    run_shell(cluster, "mkdir desk; cp manifest reporter.key desk");
    for name in ["kept", "source"] {
        cluster.run_command(&format!("-C desk invite create {name} --output ../{name}.invite"));
    }
    run_shell(cluster, "cp -a desk backup");
}

#[test]
fn restored_directory_accepts_only_the_invites_that_are_confirmed_again() {
    let cluster = Cluster::start(1, 1);
    create_desk(&cluster);
    cluster.run_command("-C desk invite revoke source");
    run_shell(&cluster, "rm -r desk; cp -a backup desk");
    let listener = cluster.spawn_process("-C desk call listen");
    cluster.spawn_process("call dial source.invite --duration 20s").assert_exit(4);
    listener.wait_for_stderr("calls are refused for 2 unconfirmed invites");

    cluster.assert_failure("-C desk invite confirm source kep", 6, "did you mean \"kept\"");
    cluster.run_command("-C desk invite confirm kept");
    assert_eq!(list_invite_states(&cluster, "-C desk"), ["kept active", "source unconfirmed"]);
    cluster.spawn_process("call dial kept.invite").wait_for_state("connected");
}

#[test]
fn restore_under_a_running_listener_reports_only_revoked_invites_as_revoked() {
    let cluster = Cluster::start(1, 1);
    create_desk(&cluster);
    let listener = cluster.spawn_process("-C desk call listen");
    listener.wait_for_state("waiting");
    cluster.run_command("-C desk invite revoke source");
    run_shell(&cluster, "cp -a --remove-destination backup/reporter.invites.revoked desk");
    listener.wait_for_stderr("\"invite_count\":0");
    for (name, expected_reason) in [("source", "was revoked"), ("kept", "does not list this invite")] {
        let mut caller = cluster.spawn_process(&format!("call dial {name}.invite"));
        caller.assert_exit(4);
        assert!(caller.get_stderr().contains(expected_reason), "{}", caller.get_stderr());
    }
}

#[test]
fn restore_that_deletes_the_revocation_leaves_the_invite_unconfirmed() {
    let cluster = Cluster::create(1, 1);
    create_desk(&cluster);
    cluster.run_command("-C desk invite revoke source");
    run_shell(&cluster, "find desk/reporter.invites.revoked -type f -empty -delete; cp -a backup/. desk");
    assert_eq!(list_invite_states(&cluster, "-C desk"), ["kept active", "source unconfirmed"]);
}

#[test]
fn revocation_through_a_link_reaches_the_records_that_stayed_beside_it() {
    let cluster = Cluster::create(1, 1);
    create_desk(&cluster);
    run_shell(&cluster, "mkdir volume; mv desk/reporter.invites volume; ln -s ../volume/reporter.invites desk");
    cluster.run_command("-C desk invite revoke source");
    assert_eq!(list_invite_states(&cluster, "-C desk"), ["kept active"]);
    cluster.run_command("-C desk invite revoke kept --invites ../volume/reporter.invites");
    run_shell(&cluster, "mv backup/reporter.invites desk");
    assert_eq!(list_invite_states(&cluster, "-C desk"), [""; 0]);
}

#[test]
fn listener_follows_a_replaced_link_or_directory() {
    let cluster = Cluster::start(1, 1);
    create_desk(&cluster);
    run_shell(&cluster, "mkdir volume; mv desk/reporter.invites* volume; ln -s ../volume/reporter.invites desk");
    for (directory, replacement) in [
        ("desk", "cp volume/reporter.invites copy; mv copy desk/reporter.invites"),
        ("backup", "cp -a backup copy; mv backup old; mv copy backup"),
    ] {
        cluster.run_command(&format!("-C {directory} invite confirm --all"));
        let mut listener = cluster.spawn_process(&format!("-C {directory} call listen"));
        let mut caller = cluster.spawn_process("call dial source.invite");
        caller.wait_for_state("connected");
        run_shell(&cluster, replacement);
        cluster.run_command(&format!("-C {directory} invite revoke source"));
        caller.assert_exit(4);
        listener.terminate();
    }
}

#[test]
fn list_that_was_written_without_the_credential_has_no_active_invite() {
    let cluster = Cluster::create(1, 1);
    cluster.write_file("passphrase", "correct horse");
    cluster.run_command("credential create reporter --name desk --new-passphrase-file passphrase");
    cluster.run_command("invite create forged");
    let flags = "--credential desk.key --passphrase-file passphrase";
    run_shell(&cluster, "cp reporter.invites desk.invites");
    assert_eq!(list_invite_states(&cluster, flags), ["forged unconfirmed"]);
    run_shell(&cluster, "mv reporter.invites.revoked desk.invites.revoked");
    assert_eq!(list_invite_states(&cluster, flags), ["forged other-credential"]);
    cluster.assert_failure(&format!("invite confirm forged {flags}"), 2, "another credential");
}

#[test]
fn revocation_creates_no_file_through_a_symbolic_link() {
    let cluster = Cluster::create(1, 1);
    create_desk(&cluster);
    cluster.run_command("-C backup invite revoke source");
    let outside = Workspace::new();
    let directory = cluster.get_path("desk/reporter.invites.revoked");
    run_shell(&cluster, "rm -rf desk/reporter.invites.revoked");
    symlink(outside.get_path(""), &directory).unwrap();
    cluster.assert_failure("-C desk invite revoke source", 1, "symbolic link");

    run_shell(&cluster, "rm desk/reporter.invites.revoked; mkdir desk/reporter.invites.revoked");
    for entry in std::fs::read_dir(cluster.get_path("backup/reporter.invites.revoked")).unwrap() {
        symlink(outside.get_path("created"), directory.join(entry.unwrap().file_name())).unwrap();
    }
    cluster.assert_failure("-C desk invite revoke source", 6, "unknown invite");
    cluster.run_command("-C desk invite confirm kept");
    assert!(outside.read_files().is_empty());
}

#[test]
#[cfg(target_os = "linux")]
fn full_disk_leaves_the_list_whole() {
    let cluster = Cluster::create(1, 1);
    let run_in_namespace =
        |script: &str| cluster.create_command("unshare", "--map-root-user --mount sh -ec").arg(script).output();
    if std::env::var_os("CI").is_none() && !run_in_namespace("true").is_ok_and(|output| output.status.success()) {
        return eprintln!("skipped: this user cannot create a mount namespace");
    }
    for index in 0..17 {
        cluster.run_command(&format!("invite create {index:064}"));
    }
    // For each amount of free space, the list grows beyond its first page. It is then read without its complete copy.
    let script = format!(
        "mkdir desk; mount -t tmpfs -o size=256k tmpfs desk; cd desk
        for page_count in 2 3 4 5 6 7 8 9 10; do
            rm -rf ./*; cp ../manifest ../reporter.key ../reporter.invites .
            cat /dev/zero > filler 2> /dev/null || truncate -s -$((page_count * 4096)) filler
            for index in 1 2 3 4 5 6; do {BINARY} invite create $(printf a%063d $index) > /dev/null 2>&1 || break; done
            rm -f reporter.invites.pending; {BINARY} invite list > /dev/null
        done"
    );
    let output = run_in_namespace(&script).unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

#[test]
fn encrypted_list_of_a_replaced_credential_gets_a_remedy_that_works() {
    let cluster = Cluster::create(1, 1);
    cluster.write_file("passphrase", "correct horse");
    for name in ["desk", "renewed"] {
        cluster.run_command(&format!("credential create reporter --name {name} --new-passphrase-file passphrase"));
    }
    let command = "invite create source --credential desk.key --passphrase-file passphrase";
    cluster.run_command(command);
    run_shell(&cluster, "mv renewed.key desk.key");
    cluster.assert_failure(command, 2, "move that list away");
    run_shell(&cluster, "mv desk.invites old.invites");
    cluster.run_command(command);
    assert_eq!(list_invite_states(&cluster, "--credential desk.key --passphrase-file passphrase"), ["source active"]);
}

#[test]
fn reading_with_a_renewed_credential_leaves_the_list_usable_with_the_old_one() {
    let cluster = Cluster::create(1, 1);
    cluster.write_file("passphrase", "correct horse");
    cluster.run_command("credential create reporter --name renewed --new-passphrase-file passphrase");
    cluster.run_command("invite create source");
    let flags = "--credential renewed.key --invites reporter.invites --passphrase-file passphrase";
    assert_eq!(list_invite_states(&cluster, flags), ["source other-credential"]);
    assert_eq!(list_invite_states(&cluster, ""), ["source active"]);
}
