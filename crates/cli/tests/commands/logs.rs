//! The events that `RUST_LOG` selects.

use crate::support::{BINARY, Cluster, Process, Workspace};

fn spawn_with_filter(workspace: &Workspace, arguments: &str, filter: &str) -> Process {
    Process::spawn(workspace.create_command(BINARY, arguments).arg("--json").env("RUST_LOG", filter))
}

#[test]
fn viewer_logs_why_it_left_a_relay_only_on_request() {
    let mut cluster = Cluster::start(1, 1);
    let _publisher = cluster.start_publisher("");
    let default_viewer = cluster.start_viewer("ada", "");
    let logging_viewer = spawn_with_filter(&cluster, "watch ada.ticket", "info, blindrelay_session=debug");
    default_viewer.wait_for_state("playing");
    logging_viewer.wait_for_stderr(r#""message":"the viewer's state changed","state":"Playing""#);

    let relay_log = cluster.relays[0].process().get_stderr();
    assert!(!relay_log.contains("127.0.0.1") && !relay_log.contains("DEBUG"), "{relay_log}");
    cluster.relays[0].kill_process();
    logging_viewer.wait_for_stderr(r#""message":"the suspicion about the link changed""#);
    logging_viewer.wait_for_stderr(r#""reason":"Some(Silence)""#);
    assert!(!logging_viewer.get_stderr().contains("blindrelay_transport"));
    assert!(!default_viewer.get_stderr().contains(r#""level""#));
}

#[test]
fn invalid_filter_is_refused() {
    let workspace = Workspace::new();
    let mut process = spawn_with_filter(&workspace, "status", "blindrelay=verbose");
    process.assert_exit(2);
    process.wait_for_stderr("RUST_LOG");
}
