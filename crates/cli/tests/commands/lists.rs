//! The lists of invites, credentials and subscribers: their encryption, and the paths that lead to them.

use std::os::unix::fs::{PermissionsExt, symlink};

use crate::support::{Cluster, Workspace};

#[test]
fn revocation_reaches_a_listener_through_every_kind_of_link() {
    let cluster = Cluster::start(1, 1);
    for name in ["first", "second"] {
        cluster.run_command(&format!("invite create {name} --output {name}.invite"));
    }
    // Like a bind mount of a single file, a hard link stays with the file when its other name is replaced.
    let [container, links] = [Workspace::new(), Workspace::new()];
    for name in ["manifest", "reporter.key", "reporter.invites"] {
        std::fs::hard_link(cluster.get_path(name), container.get_path(name)).unwrap();
    }
    container.run_command("invite confirm --all");
    symlink(cluster.get_path("reporter.key"), links.get_path("reporter.key")).unwrap();
    let listener = container.spawn_process("call listen");
    for (name, workspace) in [("first", &*cluster), ("second", &links)] {
        let mut caller = cluster.spawn_process(&format!("call dial {name}.invite"));
        caller.wait_for_state("connected");
        workspace.run_command(&format!("invite revoke {name}"));
        caller.assert_exit(4);
    }
    listener.wait_for_stderr("\"invite_count\":0");
}

#[test]
fn list_is_named_by_a_flag_and_two_lists_are_refused() {
    let cluster = Cluster::create(1, 1);
    cluster.run_command("invite create first --invites elsewhere");
    assert_eq!(cluster.run_json("invite list --invites elsewhere")[0]["name"], "first");
    cluster.run_command("invite create second");
    cluster.assert_failure("invite revoke second --invites elsewhere", 2, "two lists");
    symlink("reporter.key", cluster.get_path("link.key")).unwrap();
    std::fs::rename(cluster.get_path("elsewhere"), cluster.get_path("link.invites")).unwrap();
    cluster.assert_failure("invite revoke first --credential link.key", 2, "two lists");

    cluster.assert_failure("credential list --credential-list elsewhere", 2, "two lists");
    std::fs::rename(cluster.get_path("organization.credentials"), cluster.get_path("elsewhere")).unwrap();
    cluster.run_command("credential revoke publisher --credential-list elsewhere");
}

#[test]
fn invite_list_survives_a_crash_during_its_write() {
    let cluster = Cluster::create(1, 1);
    cluster.run_command("invite create first");
    let list = cluster.read_file("reporter.invites");
    cluster.write_file("reporter.invites.pending", &list);
    cluster.write_file("reporter.invites", &list[..40]);
    cluster.run_command("invite create second");
    assert!(!cluster.get_path("reporter.invites.pending").exists());
    assert_eq!(cluster.run_json("invite list").as_array().unwrap().len(), 2);
}

#[test]
fn lists_with_names_are_encrypted_and_keep_their_mode() {
    let cluster = Cluster::start(1, 1);
    cluster.write_file("passphrase", "correct horse");
    cluster.run_command("credential create reporter --name desk --new-passphrase-file passphrase");
    cluster.run_command("invite create source --credential desk.key --passphrase-file passphrase");
    assert!(cluster.read_file("desk.invites").starts_with("blindrelay-invite-list-2-sealed-"));
    cluster.assert_failure("invite list --credential desk.key", 2, "needs a passphrase");

    let list_path = cluster.get_path("news.subscribers");
    std::fs::set_permissions(&list_path, std::fs::Permissions::from_mode(0o660)).unwrap();
    cluster.run_command("subscriber add ada@example.org --channel news");
    assert!(cluster.read_file("news.subscribers").starts_with("blindrelay-subscriber-list-3-sealed-"));
    assert_eq!(list_path.metadata().unwrap().permissions().mode() & 0o777, 0o660);
    cluster.run_command("credential create administrator --name second");
    let rows = cluster.run_json("subscriber list --channel news --credential second.key");
    assert_eq!(rows[0]["email"], "ada@example.org");
    cluster.assert_failure("subscriber list --channel news --offline --credential reporter.key", 2, "administrator");
}

#[test]
fn credential_that_the_list_lacks_is_revoked_by_its_file() {
    let cluster = Cluster::create(1, 1);
    let backup = cluster.read_file("organization.credentials");
    cluster.run_command("credential create administrator --name backend");
    cluster.write_file("organization.credentials", backup);
    cluster.assert_failure("credential revoke backend", 6, "name a copy of its file");
    cluster.write_file("foreign.key", Cluster::create(1, 1).read_file("reporter.key"));
    cluster.assert_failure("credential revoke foreign.key", 2, "another organization");
    cluster.run_command("credential revoke backend.key");
    cluster.assert_failure("status --credential backend.key", 4, "revoked");
}
