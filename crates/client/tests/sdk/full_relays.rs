//! Viewers that full relays refuse.

use blindrelay_client::{NetworkOptions, Viewer, ViewerEvent};

use crate::broadcast::{FRAME_INTERVAL, start_publisher};
use crate::cluster::{Cluster, get_loopback_options};
use crate::{run_while_sending, wait_for_event};

#[tokio::test]
async fn refused_viewer_finds_a_relay_that_its_ticket_does_not_list() {
    check_added_relay(&NetworkOptions::default()).await;
}

#[tokio::test]
async fn refused_viewer_with_a_bind_address_finds_an_added_relay() {
    check_added_relay(&get_loopback_options()).await;
}

async fn check_added_relay(options: &NetworkOptions) {
    let cluster = Cluster::start_with_limits(&[(1, 0), (1, 100)]);
    let publisher = start_publisher(&cluster).await;
    let mut config = cluster.issue_ticket();
    config.access.bootstrap.relays.retain(|relay| relay.contact.address == cluster.relays[0].local_address());
    let viewer = Viewer::start(config, options).unwrap();
    let body = async { wait_for_event!(viewer, ViewerEvent::Frame(_)) };
    run_while_sending(async |frame| publisher.send_frame(frame).await, FRAME_INTERVAL, body).await;
}
