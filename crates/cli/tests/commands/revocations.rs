//! What the lists say about a revoked credential.

use crate::support::{BINARY, Cluster, Process, is_tool_missing};

fn get_reporter_state(cluster: &Cluster) -> serde_json::Value {
    let rows = cluster.run_json("credential list");
    rows.as_array().unwrap().iter().find(|row| row["name"] == "reporter").unwrap()["state"].clone()
}

#[test]
fn revocation_that_is_interrupted_between_its_files_is_in_the_manifest() {
    if is_tool_missing("strace") {
        return;
    }
    let cluster = Cluster::create(1, 1);
    // The second `fsync` is that of the directory, after the first rename.
    let mut command = cluster.create_command("strace", "-D -o /dev/null -e inject=fsync:signal=KILL:when=2");
    Process::spawn(command.args([BINARY, "credential", "revoke", "reporter"])).assert_exit(-1);
    assert_eq!(cluster.run_json("manifest show")["revoked"].as_array().unwrap().len(), 1);
    assert_eq!(get_reporter_state(&cluster), "revoked");
}

#[test]
fn revocation_that_a_restored_manifest_lacks_is_not_listed_as_in_effect() {
    let cluster = Cluster::create(1, 1);
    let backup = cluster.read_file("manifest");
    cluster.run_command("credential revoke reporter");
    cluster.write_file("manifest", backup);
    assert_eq!(get_reporter_state(&cluster), "revocation-unsigned");
    cluster.run_command("credential revoke reporter");
    assert_eq!(get_reporter_state(&cluster), "revoked");
}

#[test]
fn invite_of_a_revoked_reporter_is_not_listed_as_active() {
    let cluster = Cluster::create(1, 1);
    cluster.run_command("invite create source");
    cluster.run_command("credential revoke reporter");
    assert_eq!(cluster.run_json("invite list")[0]["state"], "issuer-revoked");
    cluster.write_file("manifest", "damaged");
    assert_eq!(cluster.run_json("invite list")[0]["name"], "source");
}
