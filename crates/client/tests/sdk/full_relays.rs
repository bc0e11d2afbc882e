//! Viewers that full relays refuse.

use blindrelay_client::{Viewer, ViewerEvent};

use crate::broadcast::{FRAME_INTERVAL, start_publisher};
use crate::cluster::Cluster;
use crate::{run_while_sending, wait_for_event};

#[tokio::test]
async fn refused_viewer_finds_a_relay_that_its_ticket_does_not_list() {
    let cluster = Cluster::start_with_limits(&[(1, 0), (1, 100)]);
    let publisher = start_publisher(&cluster).await;
    let mut config = cluster.issue_ticket();
    config.access.bootstrap.relays.retain(|relay| relay.contact.address == cluster.relays[0].local_address());
    // A `bind_address` would disable the manifest search.
    let viewer = Viewer::start(config, &Default::default()).unwrap();
    let body = async { wait_for_event!(viewer, ViewerEvent::Frame(_)) };
    run_while_sending(async |frame| publisher.send_frame(frame).await, FRAME_INTERVAL, body).await;
}
