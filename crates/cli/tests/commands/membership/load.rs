//! Repeated and reordered events at two instances, while instances and roster nodes are killed.
//!
//! As a benchmark: `MEMBER_COUNT=400000 CHANGE_RATE=200 DURATION_S=300 RACE_INTERVAL=200 cargo test --release --test commands membership::load -- --nocapture`

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use blindrelay_client::store::{ManifestFile, Record, ShortTicket};
use blindrelay_proto::Entropy;
use serde_json::{Value, json};

use super::client::{Instance, connect_admin, extract_link, is_link_admitted_now, post_json, start_cluster};
use crate::support::{Cluster, TIMEOUT};

const FAULT_INTERVAL: Duration = Duration::from_secs(3);
/// How many of the links that are expected to play, and of the others, a real viewer tries.
const PLAYBACK_COUNT: usize = 5;

#[derive(Clone, Copy, Debug)]
struct Event {
    member: u64,
    is_active: bool,
    time: u64,
}

/// One delivery of an event, which is repeated until it succeeds.
struct Delivery {
    event: Event,
    is_active_afterwards: bool,
    start_time: Instant,
    end_time: Instant,
    /// For a lapse, what a request right before it returned.
    earlier_link: Option<String>,
    /// What a request right after it returned, and when.
    link: Option<(String, Instant)>,
}

fn read_variable(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |text| text.parse().unwrap())
}

/// Returns each delivery's offset. One event in `RACE_INTERVAL` has the opposite one at once, and one in 4 is repeated within 0.1 s.
fn create_schedule(member_count: u64, rate: u64, duration_s: u64, entropy: &mut Entropy) -> Vec<(Duration, Event)> {
    let (mut schedule, race_interval) = (Vec::new(), read_variable("RACE_INTERVAL", 2));
    for index in 0..rate * duration_s {
        let mut draw_number = |limit| entropy.generate_u64() % limit;
        let event = Event { member: draw_number(member_count), is_active: draw_number(2) == 0, time: 2 * index + 1 };
        let opposite = Event { is_active: !event.is_active, time: event.time + 1, ..event };
        let offset_us = index * 1_000_000 / rate + draw_number(2_000_000);
        for event in [event].into_iter().chain((draw_number(race_interval) == 0).then_some(opposite)) {
            for max_delay_us in [10_000].into_iter().chain((draw_number(4) == 0).then_some(100_000)) {
                schedule.push((Duration::from_micros(offset_us + draw_number(max_delay_us)), event));
            }
        }
    }
    schedule.sort_by_key(|(offset, _)| *offset);
    schedule
}

/// Alternates between the instances at `ports` until one gives an answer that is not a server's error.
fn post_until_answered(ports: [u16; 2], first_index: usize, operation: &str, request: &Value) -> Value {
    let deadline = Instant::now() + TIMEOUT;
    for index in first_index.. {
        match post_json(ports[index % 2], operation, request) {
            Ok((..500, body)) => return body,
            result => assert!(Instant::now() < deadline, "{request}: {result:?}"),
        }
        std::thread::sleep(Duration::from_millis(10));
    }
    unreachable!("the range is unbounded")
}

fn deliver_event(ports: [u16; 2], index: usize, event: Event) -> Delivery {
    let (email, status) = (format!("m{}@example.org", event.member), if event.is_active { "active" } else { "lapsed" });
    let get_link = || extract_link(post_until_answered(ports, index + 1, "link", &json!({ "email": email }))).ok();
    let earlier_link = (!event.is_active).then(get_link).flatten();
    let start_time = Instant::now();
    let request = json!({ "email": email, "status": status, "event_time": event.time });
    let is_active_afterwards =
        post_until_answered(ports, index, "status", &request)["status"].as_str().unwrap() == "active";
    let end_time = Instant::now();
    let link = get_link().map(|link| (link, Instant::now()));
    Delivery { event, is_active_afterwards, start_time, end_time, earlier_link, link }
}

/// Returns each link whose fate the record of one member determines, and whether it must play.
fn list_expectations(deliveries: &[Delivery]) -> Vec<(&str, bool)> {
    let newest = deliveries.iter().map(|delivery| delivery.event).max_by_key(|event| event.time).unwrap();
    let mut expectations = Vec::new();
    for delivery in deliveries {
        let is_newer = |other: &&Delivery| other.event.time > delivery.event.time;
        let mut opposites =
            deliveries.iter().filter(is_newer).filter(|other| other.event.is_active != delivery.event.is_active);
        let is_superseded = opposites.any(|other| other.start_time < delivery.end_time);
        assert!(delivery.is_active_afterwards == delivery.event.is_active || is_superseded, "{:?}", delivery.event);

        let lapses = || deliveries.iter().filter(|other| !other.event.is_active);
        let is_final = newest.is_active && lapses().all(|lapse| lapse.event.time < delivery.event.time);
        assert!(delivery.link.is_some() || !is_final, "{:?}: a confirmed member has no link", delivery.event);
        let earlier_link = delivery.earlier_link.as_deref().filter(|_| !delivery.is_active_afterwards);
        expectations.extend(earlier_link.map(|link| (link, false)));
        let Some((link, link_time)) = &delivery.link else { continue };
        let is_void =
            !newest.is_active || lapses().any(|lapse| !lapse.is_active_afterwards && lapse.start_time > *link_time);
        expectations.extend((is_final || is_void).then_some((link.as_str(), is_final)));
    }
    expectations
}

/// Checks every link against the roster's registers, and some with a real viewer.
fn check_links(cluster: &Cluster, expectations: &[(&str, bool)]) {
    let trust = ManifestFile::load(cluster.get_path("manifest")).unwrap().to_trust_ignoring_expiry().unwrap();
    let expand_link = |link| ShortTicket::parse(link).unwrap().expand(&trust, &mut Entropy::from_seed(1)).unwrap();
    let tickets =
        Vec::from_iter(expectations.iter().map(|(link, _)| expand_link(link).ticket.get_unverified().clone()));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let admin = connect_admin(cluster, "administrator.key");
    let ids = tickets.iter().map(|ticket| ticket.subscriber).collect();
    let registers = runtime.block_on(admin.read_registers(tickets[0].channel, ids)).unwrap();
    for ((ticket, register), (_, must_play)) in tickets.iter().zip(registers).zip(expectations) {
        assert_eq!(ticket.serial > register.revoked_serial, *must_play, "{ticket:?}, {register:?}");
    }
    let _publisher = cluster.start_publisher("--video-kbps 0");
    for must_play in [true, false] {
        let links = Vec::from_iter(expectations.iter().filter(|(_, expected)| *expected == must_play));
        println!("{} links with must_play = {must_play}", links.len());
        assert!(!links.is_empty(), "the record has no link with must_play = {must_play}");
        for (link, _) in links.iter().step_by(links.len().div_ceil(PLAYBACK_COUNT)) {
            // The publisher has started after every removal, so none needs time to reach it.
            assert_eq!(is_link_admitted_now(cluster, link), must_play);
        }
    }
}

#[test]
fn no_confirmed_lapse_plays_and_every_confirmed_member_does() {
    let (member_count, seed) = (read_variable("MEMBER_COUNT", 60), read_variable("SEED", 1));
    let (rate, duration_s) = (read_variable("CHANGE_RATE", 15), read_variable("DURATION_S", 12));
    let mut cluster = start_cluster(3);
    cluster.run_command("manifest sign hosts.txt");
    cluster.run_command("manifest push");
    cluster
        .write_file("members.csv", String::from_iter((0..member_count).map(|index| format!("m{index}@example.org\n"))));
    cluster.run_command("subscriber import --channel news members.csv --output tickets.csv");
    let mut instances = [(); 2].map(|()| Instance::start(&cluster, ""));
    let ports = [0, 1].map(|index| instances[index].port.number);
    let schedule = create_schedule(member_count, rate, duration_s, &mut Entropy::from_seed(seed));
    let record = Mutex::new(BTreeMap::<u64, Vec<Delivery>>::new());

    std::thread::scope(|scope| {
        let driver = scope.spawn(|| {
            let (start_time, record) = (Instant::now(), &record);
            std::thread::scope(|scope| {
                for (index, &(offset, event)) in schedule.iter().enumerate() {
                    std::thread::sleep(offset.saturating_sub(start_time.elapsed()));
                    scope.spawn(move || {
                        let delivery = deliver_event(ports, index, event);
                        record.lock().unwrap().entry(event.member).or_default().push(delivery);
                    });
                }
            });
        });
        for index in (0..).take_while(|_| !driver.is_finished()) {
            std::thread::sleep(FAULT_INTERVAL / 2);
            instances[index % 2].restart(&cluster);
            std::thread::sleep(FAULT_INTERVAL / 2);
            cluster.roster[index % 3].start_process("");
            cluster.wait_for_status(|status| status["healthy"] == true);
        }
    });

    let record = record.into_inner().unwrap();
    let mut latencies =
        Vec::from_iter(record.values().flatten().map(|delivery| delivery.end_time - delivery.start_time));
    latencies.sort_unstable();
    let [median, p99, maximum] = [50, 99, 100].map(|percent| latencies[(latencies.len() - 1) * percent / 100]);
    println!("{} deliveries, with their retries: median {median:?}, p99 {p99:?}, maximum {maximum:?}", latencies.len());
    check_links(&cluster, &Vec::from_iter(record.values().flat_map(|deliveries| list_expectations(deliveries))));
}
