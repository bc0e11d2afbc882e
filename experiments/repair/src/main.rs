//! Compares repair schemes, send intervals and forwarding modes on virtual time, and prints Markdown tables.
//!
//! Every scheme encodes and decodes real bytes over the product's link model. The results are in
//! `journal/repair-schemes.md`, `journal/send-interval.md` and `journal/forwarding.md`.

mod block;
mod hop;
mod run;
mod sliding;
mod traffic;

use blindrelay_net::LinkProfile;
use clap::Parser;

use hop::RequestPolicy;
use run::{Code, Forwarding, Outcome, run_chain, run_one_hop};
use traffic::{Media, Traffic, generate_traffic};

const SEEDS: [u64; 3] = [101, 102, 103];
const VIEWERS_PER_SEED: u64 = 20;
const DURATION_MS: u32 = 60_000;
const POLICY: RequestPolicy = RequestPolicy { reply_failure_target: 0.1, copy_count: 2, is_reply_deferred: false };

/// The comparison to run.
#[derive(Parser)]
enum Comparison {
    /// Retransmission, block coding and a sliding window, on each link.
    Schemes,
    /// The parameters of block coding at 20% loss.
    Policies,
    /// Send intervals at 20% loss.
    Intervals { media: Media },
    /// Forwarding modes over three hops.
    Forwarding,
}

fn create_link(loss_percent: f64, rtt_ms: f64, jitter_ms: f64) -> LinkProfile {
    LinkProfile { loss_percent, rtt_ms, jitter_ms, ..LinkProfile::default() }
}

fn print_header(columns: &str) {
    let header = format!("| {columns} | Wire ratio | p50 ms | p99 ms (3 seeds) | Sends/s | Feedback/s |");
    println!("{header}\n|{}", " --- |".repeat(header.matches('|').count() - 1));
}

/// Prints the mean cost over all seeds, the median delay, and each seed's 99th percentile.
fn print_row(label: &str, media: Media, interval_ms: u32, run_viewer: impl Fn(&Traffic, u64) -> Outcome + Sync) {
    let run_seed = |seed| {
        let traffic = generate_traffic(media, interval_ms, DURATION_MS, seed);
        let outcomes: Vec<_> = (0..VIEWERS_PER_SEED).map(|index| run_viewer(&traffic, seed * 1000 + index)).collect();
        (traffic.media_bytes * outcomes.len(), outcomes)
    };
    let results = std::thread::scope(|scope| {
        SEEDS.map(|seed| scope.spawn(move || run_seed(seed))).map(|thread| thread.join().expect("a run panicked"))
    });
    let get_percentile = |outcomes: &mut dyn Iterator<Item = &Outcome>, percent: usize| {
        let mut delays_ms: Vec<u32> = outcomes.flat_map(|outcome| &outcome.delays_ms).copied().collect();
        let index = delays_ms.len() * percent / 100;
        *delays_ms.select_nth_unstable(index).1
    };
    let outcomes = || results.iter().flat_map(|(_, outcomes)| outcomes);
    let sum_cost = |select: fn(&Outcome) -> usize| outcomes().map(select).sum::<usize>() as f64;
    let media_bytes: usize = results.iter().map(|(media_bytes, _)| media_bytes).sum();
    let viewer_seconds = outcomes().count() as f64 * f64::from(DURATION_MS) / 1000.0;
    println!(
        "| {label} | {:.3} | {} | {} | {:.1} | {:.1} |",
        sum_cost(|outcome| outcome.cost.wire_bytes) / media_bytes as f64,
        get_percentile(&mut outcomes(), 50),
        results.each_ref().map(|(_, outcomes)| get_percentile(&mut outcomes.iter(), 99).to_string()).join("/"),
        sum_cost(|outcome| outcome.cost.send_count) / viewer_seconds,
        sum_cost(|outcome| outcome.cost.feedback_count) / viewer_seconds,
    );
}

fn compare_schemes(fringe: LinkProfile) {
    print_header("Link | Scheme");
    for (name, link) in [
        ("5%, 30 ms", create_link(5.0, 30.0, 5.0)),
        ("15%, 60 ms", create_link(15.0, 60.0, 10.0)),
        ("20%, 80 ms", fringe),
        ("20%, bursts of 4", LinkProfile { mean_burst_length: 4.0, ..fringe }),
        ("20%, outages of 30 ms", LinkProfile { mean_burst_ms: 30.0, ..fringe }),
        ("20%, 200 ms", LinkProfile { rtt_ms: 200.0, ..fringe }),
    ] {
        let single_reply = RequestPolicy { reply_failure_target: 1.0, ..POLICY };
        let double_reply = RequestPolicy { reply_failure_target: (link.loss_percent / 100.0).powf(1.5), ..POLICY };
        for (scheme, code, policy) in [
            ("retransmit once", Code::Retransmission, single_reply),
            ("retransmit twice", Code::Retransmission, double_reply),
            ("block, 0.3", Code::Block(0.3), POLICY),
            ("block, 0.1", Code::Block(0.1), POLICY),
            ("sliding, 1.25", Code::Sliding(1.25), POLICY),
            ("sliding, 1.6", Code::Sliding(1.6), POLICY),
        ] {
            let label = format!("{name} | {scheme}");
            print_row(&label, Media::Broadcast, 100, |traffic, seed| run_one_hop(traffic, code, policy, link, seed));
        }
    }
}

fn compare_policies(link: LinkProfile) {
    print_header("First target | Reply target | Copies | Reply");
    for failure_target in [1.0, 0.5, 0.3, 0.2, 0.1] {
        for (reply_failure_target, copy_count, is_reply_deferred) in
            [(0.3, 2, false), (0.1, 1, false), (0.1, 2, false), (0.1, 3, false), (0.03, 2, false), (0.03, 2, true)]
        {
            let policy = RequestPolicy { reply_failure_target, copy_count, is_reply_deferred };
            let timing = if is_reply_deferred { "with next batch" } else { "at once" };
            let label = format!("{failure_target} | {reply_failure_target} | {copy_count} | {timing}");
            let code = Code::Block(failure_target);
            print_row(&label, Media::Broadcast, 100, |traffic, seed| run_one_hop(traffic, code, policy, link, seed));
        }
    }
}

fn compare_intervals(media: Media, link: LinkProfile) {
    print_header("Interval ms | Scheme");
    let (intervals_ms, codes): (&[u32], &[Code]) = match media {
        Media::Broadcast => (&[20, 40, 80, 100, 150, 200], &[Code::Block(0.3), Code::Block(0.1), Code::Sliding(1.6)]),
        _ => (
            &[1, 20, 40, 100, 200],
            &[Code::Retransmission, Code::Block(0.045), Code::Sliding(2.0), Code::Sliding(3.0)],
        ),
    };
    for &interval_ms in intervals_ms {
        for &code in codes {
            let label = format!("{interval_ms} | {code:?}");
            print_row(&label, media, interval_ms, |traffic, seed| run_one_hop(traffic, code, POLICY, link, seed));
        }
    }
}

fn compare_forwarding(fringe: LinkProfile) {
    print_header("Loss | Targets per hop | Forwarding");
    for link in [create_link(5.0, 20.0, 2.0), fringe] {
        for targets in [[0.3; 3], [0.045, 0.045, 0.3], [0.005, 0.005, 0.3]] {
            for mode in [Forwarding::DecodedInOrder, Forwarding::DecodedInAnyOrder, Forwarding::SymbolsAtOnce] {
                let label = format!("{}% | {targets:?} | {mode:?}", link.loss_percent);
                print_row(&label, Media::Broadcast, 40, |traffic, seed| {
                    run_chain(traffic, mode, &targets, POLICY, link, seed)
                });
            }
        }
    }
}

fn main() {
    let fringe = create_link(20.0, 80.0, 10.0);
    match Comparison::parse() {
        Comparison::Schemes => compare_schemes(fringe),
        Comparison::Policies => compare_policies(fringe),
        Comparison::Intervals { media } => compare_intervals(media, fringe),
        Comparison::Forwarding => compare_forwarding(fringe),
    }
}
