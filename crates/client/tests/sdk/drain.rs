//! A drain ends because the peers have left, not because of its timeout.

use blindrelay_client::{Call, CallEvent, Viewer, ViewerEvent};

use crate::broadcast::{FRAME_INTERVAL, start_publisher};
use crate::call::start_reporter;
use crate::cluster::{CHANNEL, Cluster, get_loopback_options};
use crate::{run_while_sending, wait_for_event};

/// Drains the relay at `rank` in the broadcast's tree, while a broadcast and a call are running.
async fn verify_drain(relay_count: usize, rank: usize) {
    let worker_count = if cfg!(target_os = "linux") { 2 } else { 1 };
    let cluster = Cluster::start_with(&vec![worker_count; relay_count], 100);
    let publisher = start_publisher(&cluster).await;
    let viewers = [(); 4].map(|()| Viewer::start(cluster.issue_ticket(), &get_loopback_options()).unwrap());
    let (reporter, invite, entry) = start_reporter(&cluster);
    reporter.set_invites([entry]).await.unwrap();
    let source = Call::dial(invite, &get_loopback_options()).unwrap();
    let address = cluster.trust.manifest().unwrap().rank_relays(&CHANNEL)[rank].contact.address;
    let relay = cluster.relays.iter().find(|relay| relay.local_address() == address).unwrap();
    let body = async {
        wait_for_event!(source, CallEvent::RelayChanged { .. });
        for viewer in &viewers {
            wait_for_event!(viewer, ViewerEvent::Frame(_));
        }
        relay.start_drain();
        while !relay.is_drained() {
            tokio::time::sleep(FRAME_INTERVAL).await;
        }
    };
    run_while_sending(async |frame| publisher.send_frame(frame).await, FRAME_INTERVAL, body).await;
    let stats = relay.get_stats();
    assert_eq!(stats.counters.get("drain_timeout"), 0, "{stats:?}");
}

#[tokio::test]
async fn root_drains_although_its_child_has_no_other_parent() {
    verify_drain(3, 0).await;
}

#[tokio::test]
async fn inner_relay_drains() {
    verify_drain(3, 1).await;
}

#[tokio::test]
async fn relay_drains_although_no_standby_relay_remains() {
    verify_drain(2, 0).await;
}
