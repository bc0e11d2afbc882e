use crate::support::{BINARY, Cluster, Process};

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
