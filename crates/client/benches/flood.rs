//! Measures 200 viewers on loopback during one flood of 10 s from 16 source addresses. Needs Linux.

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/sdk/cluster.rs"]
mod cluster;
#[path = "../tests/sdk/flood/run.rs"]
mod run;
#[path = "../tests/sdk/flood/source.rs"]
mod source;

use std::time::Duration;

use run::{Broadcast, Flood, Target};
use source::Traffic;

const VIEWER_COUNT: usize = 200;
const SOURCE_COUNT: u8 = 16;
/// Stays below the relay's limit on the messages of one link.
const LINK_MESSAGE_RATE: f64 = 16.0;

fn parse_flood(arguments: &[String]) -> Option<Flood> {
    let [kind, rate] = arguments else { return None };
    let rate: f64 = rate.parse().ok()?;
    let link_count = (rate / LINK_MESSAGE_RATE / f64::from(SOURCE_COUNT)).ceil() as usize;
    let (traffic, target) = match kind.as_str() {
        "relay-junk" => (Traffic::Junk, Target::Relay),
        "publisher-junk" => (Traffic::Junk, Target::Publisher),
        "relay-links" => (Traffic::LinkHandshake, Target::Relay),
        "publisher-links" => (Traffic::LinkHandshake, Target::Publisher),
        "viewers" => (Traffic::ViewerHandshake { link_count, ticket_count: 10_000 }, Target::Relay),
        _ => return None,
    };
    Some(Flood { traffic, target, rate, source_count: SOURCE_COUNT, duration: Duration::from_secs(10) })
}

#[tokio::main(worker_threads = 4)]
async fn main() {
    let arguments: Vec<_> = std::env::args().skip(1).filter(|argument| argument != "--bench").collect();
    let Some(flood) = parse_flood(&arguments) else {
        return eprintln!("expected relay-junk, publisher-junk, relay-links, publisher-links or viewers, and a rate");
    };
    blindrelay_net::process::raise_descriptor_limit().unwrap();
    let mut broadcast = Broadcast::start();
    let outcome = broadcast.run_flood(VIEWER_COUNT, flood).await;
    let mut delays = outcome.delays.concat();
    delays.sort_unstable();
    let expected_count = (outcome.sealed_count + outcome.paused_count) * VIEWER_COUNT;
    let seconds = flood.duration.as_secs();
    println!(
        "sent/s {} answered/s {} delivered_percent {:.3} p99_ms {:?} paused {} join_ms {:?} unconfirmed {} pending {} rss_mb {}",
        outcome.totals.sent_count / seconds,
        outcome.totals.answered_count / seconds,
        100.0 * delays.len() as f64 / expected_count as f64,
        delays.get(delays.len() * 99 / 100).map(Duration::as_millis),
        outcome.paused_count,
        outcome.join_duration.as_ref().map(Duration::as_millis),
        outcome.max_unconfirmed_count,
        outcome.max_pending_handshake_count,
        blindrelay_net::process::get_usage(std::process::id()).unwrap().peak_rss_bytes >> 20,
    );
    println!("relay {:?}", broadcast.cluster.relays[0].get_stats().counters);
    println!("publisher {:?}", broadcast.publisher.get_counters().await.unwrap());
}
