use std::net::SocketAddr;

use super::*;
use crate::scenario::{Disk, Effect};

const BUSY_NIGHT_FAULTS: &str = include_str!("../../../../scenarios/busy-night-faults.toml");

fn create_plan(text: &str) -> Plan {
    Plan::new(Scenario::parse(text).unwrap())
}

fn create_deployment(plan: &Plan, zone_count: u32) -> Deployment {
    let list_addresses =
        |host, count| (0..count).map(|port| SocketAddr::from(([10, 0, 0, host], port as u16))).collect();
    let cluster = &plan.scenario.cluster;
    let (relays, rosters) = (list_addresses(1, cluster.relay_count), list_addresses(2, cluster.roster_count));
    Deployment::new(Topology { relays, rosters, distributors: Vec::new(), zone_count }, plan.scenario.seed)
}

fn collect_steps(plan: &Plan, viewer_counts: &[u32]) -> Vec<(u64, Step)> {
    let (mut fault_scheduler, deployment) = (FaultScheduler::new(plan), create_deployment(plan, 0));
    let poll_step = || {
        let time = fault_scheduler.poll_timeout()?;
        Some((time.as_secs(), fault_scheduler.poll_step(time, plan, &deployment, viewer_counts)?))
    };
    std::iter::from_fn(poll_step).filter(|(_, step)| !matches!(step, Step::Announce(_))).collect()
}

fn assert_close(actual: usize, expected: f64) {
    assert!((actual as f64 / expected - 1.0).abs() < 0.03, "{actual} is not within 3% of {expected}");
}

#[test]
fn the_seed_determines_the_plan_and_the_targets() {
    let [first, second] = [(); 2].map(|()| create_plan(BUSY_NIGHT_FAULTS));
    let other = create_plan(&BUSY_NIGHT_FAULTS.replace("seed = 4", "seed = 5"));
    assert!(first == second && first.viewers != other.viewers && first.calls != other.calls);
    assert_eq!(collect_steps(&first, &[]), collect_steps(&second, &[]));
    assert_ne!(collect_steps(&first, &[]), collect_steps(&other, &[]));
}

#[test]
fn the_plan_has_the_rates_and_shares_of_the_scenario() {
    let plan = create_plan(BUSY_NIGHT_FAULTS);
    let count_viewers =
        |predicate: fn(&ViewerPlan) -> bool| plan.viewers.iter().filter(|viewer| predicate(viewer)).count();
    let (churn_s, viewer_count) = (170.0 - 40.0 - 3.0, plan.viewers.len() as f64);
    assert_eq!(count_viewers(|viewer| viewer.join_time < Duration::from_secs(20)), 20_000);
    assert_close(plan.viewers.len() - 44_000, 200.0 * churn_s);
    assert_close(count_viewers(ViewerPlan::is_removed) - 4000, 100.0 * churn_s);
    assert_close(count_viewers(|viewer| matches!(viewer.departure, Some((_, Departure::Crash)))), 50.0 * churn_s);
    assert_close(count_viewers(|viewer| !viewer.has_signature_cache), 0.01 * viewer_count);
    assert_close(count_viewers(|viewer| viewer.link == 0), 0.2 * viewer_count);
    assert_eq!(count_viewers(|viewer| viewer.departure.is_some_and(|(time, _)| time <= viewer.join_time)), 0);
    assert_eq!(plan.calls.iter().filter(|call| call.is_active(Duration::from_secs(160))).count(), 3000);
    assert_close(plan.calls.iter().filter(|call| call.media.video_kbps > 0.0).count(), 0.5 * plan.calls.len() as f64);
}

#[test]
fn streams_follow_the_zipf_law() {
    let plan = create_plan(&BUSY_NIGHT_FAULTS.replace("viewer_count =", "stream_count = 4\nviewer_count ="));
    for (stream, share) in (0..).zip([0.48, 0.24, 0.16, 0.12]) {
        let viewer_count = plan.viewers.iter().filter(|viewer| viewer.stream == stream).count();
        assert_close(viewer_count, share * plan.viewers.len() as f64);
    }
}

#[test]
fn targets_follow_the_load_and_the_ranking() {
    let plan = create_plan(include_str!("../../../../scenarios/relay-faults.toml"));
    let steps = collect_steps(&plan, &[1, 1, 1, 1, 1, 9, 1, 1]);
    let ingest = Member::Relay(create_deployment(&plan, 0).rank_relays(0)[0]);
    let expected = [(10, Step::Kill(Member::Relay(5))), (13, Step::Restart(Member::Relay(5), Disk::Intact))];
    assert_eq!(steps[..2], expected);
    assert_eq!(steps[2], (20, Step::Kill(ingest)));
}

#[test]
fn tickets_name_relays_of_every_zone() {
    let relays = (1..=6).map(|port| ([127, 0, 0, 1], port).into()).collect();
    let topology =
        Topology { relays, rosters: vec![([127, 0, 0, 1], 7).into()], distributors: Vec::new(), zone_count: 2 };
    let deployment = Deployment::new(topology, 1);
    assert_eq!(deployment.issue_ticket(0, 0).bootstrap.relays.len(), 6);
}

#[test]
fn blocked_relays_and_earlier_removals_follow_the_scenario() {
    let text = "name = 'plan'\nduration_s = 10\ncluster = { relay_count = 6, roster_count = 1 }\n\
        media.m = { audio_kbps = 32 }\nlink = { censored = { blocked_relay_percent = 67 }, open = {} }\n\
        broadcast = [{ name = 'b', media = 'm', stream_count = 2, earlier_removal_count = 300 }]";
    let plan = Plan::new(Scenario::parse(text).unwrap());
    assert_eq!([0, 1].map(|link| plan.get_blocked_relays(link).len()), [4, 0]);
    let [relays, rosters] = [1, 2].map(|port| vec![([127, 0, 0, 1], port).into()]);
    let deployment = Deployment::new(Topology { relays, rosters, distributors: Vec::new(), zone_count: 0 }, 1);
    assert_eq!(deployment.create_roster_history(&plan).entries.len(), 300);
}

#[test]
fn repeated_random_drains_reach_every_relay_once() {
    let (head, _) = BUSY_NIGHT_FAULTS.split_once("[[event]]").unwrap();
    let format_event = |index: u32| {
        format!("[[event]]\nat_s = {}\naction = 'drain'\ntarget = 'relay:random'\nduration_s = 1\n", 2 * index)
    };
    let steps = collect_steps(&create_plan(&(head.to_owned() + &(0..60).map(format_event).collect::<String>())), &[]);
    assert!((0..60).all(|index| steps.iter().any(|(_, step)| *step == Step::Drain(Member::Relay(index)))));
}

#[test]
fn a_partition_blocks_only_its_sides_and_directions() {
    let (relay, roster, viewer) = (Member::Relay(0), Member::Roster(0), Member::Viewer(0));
    let list_blocked_links = |is_one_way, peers| {
        let (effect, start) = (Effect::Partition { is_one_way }, Duration::ZERO);
        let fault =
            Fault { event_index: 0, effect, start, end: None, targets: vec![relay], peers, ingest_streams: vec![] };
        [(relay, roster), (roster, relay), (relay, viewer), (viewer, relay), (viewer, roster)]
            .map(|(sender, receiver)| fault.is_blocking(sender, receiver))
    };
    assert_eq!(list_blocked_links(false, None), [true, true, true, true, false]);
    assert_eq!(list_blocked_links(true, None), [true, false, true, false, false]);
    assert_eq!(list_blocked_links(false, Some(vec![roster])), [true, true, false, false, false]);
}
