//! Viewers keep playing while their relay or publisher is flooded, and the flood's state stays bounded.

mod run;
mod source;

use std::time::{Duration, Instant};

use blindrelay_client::Counters;
use run::{Broadcast, Flood, Outcome, Target};
use source::Traffic;

use crate::TIMEOUT;

const VIEWER_COUNT: usize = 3;

/// Floods a new broadcast for 3 s. Asserts that its viewers receive the frames and that a new viewer can join.
async fn run_checked_flood(traffic: Traffic, target: Target, rate: f64) -> (Broadcast, Outcome) {
    let mut broadcast = Broadcast::start();
    let flood = Flood { traffic, target, rate, source_count: 1, duration: Duration::from_secs(3) };
    let outcome = broadcast.run_flood(VIEWER_COUNT, flood).await;
    let Outcome { sealed_count, paused_count, totals, .. } = outcome;
    assert!(totals.sent_count >= 100, "{totals:?}");
    assert!(sealed_count > 4 * paused_count, "{sealed_count} frames sealed, {paused_count} refused");
    let received_counts: Vec<_> = outcome.delays.iter().map(Vec::len).collect();
    assert_eq!(received_counts, [sealed_count; VIEWER_COUNT]);
    assert!(outcome.join_duration.is_some(), "the viewer that started during the flood has no frame");
    (broadcast, outcome)
}

/// Asserts that at least half of the junk was counted, each datagram at most once. The kernel may drop the rest.
fn check_junk_counters(counters: &Counters, outcome: &Outcome) {
    let counts = ["malformed_datagram", "unknown_connection"].map(|reason| counters.get(reason));
    let dropped_count = counts.iter().sum::<u64>() + counters.get("socket_receive_buffer_full");
    assert!(
        !counts.contains(&0) && dropped_count >= outcome.totals.sent_count / 2,
        "{counters:?} {:?}",
        outcome.totals
    );
    assert!(counts.iter().sum::<u64>() <= outcome.totals.sent_count, "{counters:?} {:?}", outcome.totals);
}

async fn wait_until(description: &str, is_done: impl AsyncFn() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !is_done().await {
        assert!(Instant::now() < deadline, "timeout before {description}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

#[tokio::test]
async fn relay_drops_and_counts_junk() {
    let (broadcast, outcome) = run_checked_flood(Traffic::Junk, Target::Relay, 5000.0).await;
    check_junk_counters(&broadcast.cluster.relays[0].get_stats().counters, &outcome);
}

#[tokio::test]
async fn publisher_drops_and_counts_junk() {
    let (broadcast, outcome) = run_checked_flood(Traffic::Junk, Target::Publisher, 5000.0).await;
    check_junk_counters(&broadcast.publisher.get_counters().await.unwrap(), &outcome);
}

#[tokio::test]
async fn relay_frees_the_links_of_a_handshake_flood() {
    let (broadcast, outcome) = run_checked_flood(Traffic::LinkHandshake, Target::Relay, 1000.0).await;
    let (relay, link_count) = (&broadcast.cluster.relays[0], outcome.totals.answered_count);
    assert!(link_count >= 100, "{:?}", outcome.totals);
    // The flood's links are anonymous, so they take no viewer capacity. A viewer may have two links.
    assert!(relay.get_stats().viewer_count <= 2 * (VIEWER_COUNT + 1));
    wait_until("the flood's links end", async || relay.get_stats().counters.get("link_timeout") >= link_count).await;
}

#[tokio::test]
async fn publisher_answers_no_link_handshake() {
    let (broadcast, outcome) = run_checked_flood(Traffic::LinkHandshake, Target::Publisher, 500.0).await;
    assert_eq!(outcome.totals.answered_count, 0);
    let counters = broadcast.publisher.get_counters().await.unwrap();
    assert!(counters.get("unexpected_handshake") >= outcome.totals.sent_count / 2, "{counters:?}");
}

#[tokio::test]
async fn handshakes_of_one_ticket_hold_at_most_16_sessions() {
    let traffic = Traffic::ViewerHandshake { link_count: 2, ticket_count: 1 };
    let (broadcast, outcome) = run_checked_flood(traffic, Target::Relay, 500.0).await;
    let counters =
        [broadcast.cluster.relays[0].get_stats().counters, broadcast.publisher.get_counters().await.unwrap()];
    let count = outcome.max_unconfirmed_count;
    assert!((16..=16 + VIEWER_COUNT + 1).contains(&count), "{count} sessions, {:?}, {counters:?}", outcome.totals);
    assert!(broadcast.cluster.relays[0].get_stats().counters.get("message_rate_exceeded") > 0);
    assert!(broadcast.publisher.get_counters().await.unwrap().get("unconfirmed_sessions_full") > 0);
}

#[tokio::test]
async fn publisher_frees_the_sessions_of_a_handshake_flood() {
    let traffic = Traffic::ViewerHandshake { link_count: 10, ticket_count: 200 };
    let (broadcast, outcome) = run_checked_flood(traffic, Target::Relay, 300.0).await;
    assert!(outcome.totals.answered_count >= 100 && outcome.max_unconfirmed_count >= 100, "{:?}", outcome.totals);
    wait_until("the flood's sessions expire", async || {
        let stats = broadcast.publisher.get_stats().await.unwrap();
        stats.unconfirmed_count + stats.pending_handshake_count == 0
    })
    .await;
}
