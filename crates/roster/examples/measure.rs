//! Measures the roster with real servers, database files and loopback sockets.
//!
//! Usage: `measure [ROSTER_SIZE [STORED_REMOVAL_COUNT [LOSS_PERCENT RTT_MS]]]`. The files go to `$TMPDIR`.

#[allow(dead_code)]
#[path = "../tests/roster/fixture.rs"]
mod fixture;

use std::error::Error;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use blindrelay_net::{Direction, EventLoop, Impaired, LinkProfile, Socket, get_now};
use blindrelay_proto::{Entropy, Node, Role};
use blindrelay_roster::server::{ServerConfig, ServerHandle, run_with};
use blindrelay_roster::storage::DiskStorage;
use blindrelay_roster::{AdminEvent, AdminNode, Provenance, RequestId, RosterConfig};
use fixture::{CHANNEL, NEVER, Organization, create_records, create_subscribers};

const LOOPBACK: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 0);

fn impair_node<N: Node>(node: N, profile: LinkProfile) -> Impaired<N> {
    let mut impaired = Impaired::new(node, Entropy::from_system().generate_u64());
    impaired.set_default(Direction::Outbound, profile);
    impaired
}

/// A node with its own socket.
struct Client<N> {
    node: Impaired<N>,
    event_loop: EventLoop,
}

impl<N: Node> Client<N> {
    fn new(node: N, profile: LinkProfile) -> std::io::Result<Self> {
        Ok(Self { node: impair_node(node, profile), event_loop: EventLoop::new(Socket::bind(LOOPBACK)?)? })
    }

    fn run_until(&mut self, mut is_done: impl FnMut(&mut N) -> bool) {
        while !is_done(self.node.node_mut()) {
            self.event_loop.run_once(&mut self.node, Some(get_now().instant + Duration::from_millis(1)));
        }
    }
}

/// Times one request from a new administrator process, handshakes included.
fn time_request(
    mut admin: Client<AdminNode>,
    label: &str,
    start_request: impl FnOnce(&mut AdminNode) -> RequestId,
) -> Result<(), Box<dyn Error>> {
    let (start, mut event) = (Instant::now(), None);
    start_request(admin.node.node_mut());
    admin.run_until(|admin| {
        event = admin.poll_event();
        event.is_some()
    });
    if let Some(AdminEvent::Failed { error, .. }) = event {
        return Err(error.into());
    }
    println!("{label}: {:.2?}", start.elapsed());
    Ok(())
}

/// Removes 100 subscribers a second for 20 s, each in its own request, and returns the sorted latencies.
fn remove_steadily(mut admin: Client<AdminNode>, first_index: usize) -> Vec<Duration> {
    let (start, mut start_times, mut latencies) = (Instant::now(), std::collections::HashMap::new(), Vec::new());
    admin.run_until(|admin| {
        let index = start_times.len();
        if index < 2_000 && start.elapsed() >= Duration::from_millis(10 * index as u64) {
            let subscribers = create_subscribers(first_index + index..first_index + index + 1);
            start_times.insert(admin.start_removal(get_now(), CHANNEL, subscribers), Instant::now());
        }
        while let Some(event) = admin.poll_event() {
            assert!(matches!(event, AdminEvent::Removed { .. }), "{event:?}");
            latencies.push(start_times[&event.request()].elapsed());
        }
        latencies.len() == 2_000
    });
    latencies.sort();
    latencies
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments = std::env::args().skip(1).map(|argument| argument.parse()).collect::<Result<Vec<usize>, _>>()?;
    let get_argument = |index: usize, default| arguments.get(index).copied().unwrap_or(default);
    let (node_count, stored_count) = (get_argument(0, 3), get_argument(1, 1_000_000));
    let (loss_percent, rtt_ms) = (get_argument(2, 0) as f64, get_argument(3, 0) as f64);
    let profile = LinkProfile { loss_percent, rtt_ms, ..LinkProfile::default() };

    let directory = tempfile::tempdir()?;
    let sockets = (0..node_count).map(|_| Socket::bind(LOOPBACK)).collect::<Result<Vec<_>, _>>()?;
    let addresses: Vec<_> = sockets.iter().map(Socket::local_address).collect();
    let mut organization = Organization::new(&addresses, Entropy::from_system());
    let get_path = |slot| directory.path().join(format!("{slot}.redb"));
    for slot in 0..node_count {
        DiskStorage::create_if_absent(&get_path(slot), Provenance::New)?;
        DiskStorage::open(&get_path(slot))?.0.append(&create_records(0..stored_count))?;
    }
    let (start, mut handles) = (Instant::now(), Vec::new());
    for (slot, socket) in sockets.into_iter().enumerate() {
        let node = RosterConfig::new(organization.nodes[slot].clone(), organization.create_trust());
        let (config, handle) = (ServerConfig { node, database_path: get_path(slot) }, ServerHandle::default());
        handles.push(handle.clone());
        let wrap_node = move |node| impair_node(node, profile);
        std::thread::spawn(move || run_with(config, socket, &handle, wrap_node).expect("the server starts"));
    }
    while !handles.iter().all(|handle| handle.get_stats().status.is_serving) {
        std::thread::sleep(Duration::from_millis(5));
    }
    println!("start of {node_count} nodes with {stored_count} removals: {:.2?}", start.elapsed());

    let (signer, trust) = (organization.create_signer(Role::Administrator, NEVER), organization.create_trust());
    let create_admin =
        || Client::new(AdminNode::new(trust.clone(), signer.clone(), get_now(), Entropy::from_system()), profile);
    let subscribers = create_subscribers(stored_count..stored_count + 4_000);
    time_request(create_admin()?, "removal of 4000", |admin| admin.start_removal(get_now(), CHANNEL, subscribers))?;
    for count in [40_000, 400_000] {
        let (label, subscribers) =
            (format!("issue of {count}"), create_subscribers(stored_count..stored_count + count));
        time_request(create_admin()?, &label, |admin| admin.start_issue(get_now(), CHANNEL, subscribers))?;
    }

    let admin = create_admin()?;
    let removals = std::thread::spawn(move || remove_steadily(admin, stored_count + 4_000));
    let signer = organization.create_signer(Role::Publisher(CHANNEL), NEVER);
    let (start, mut publisher) =
        (Instant::now(), Client::new(organization.create_publisher(signer, CHANNEL), profile)?);
    publisher.run_until(|publisher| publisher.incarnation.is_some());
    println!("publisher registered: {:.2?}", start.elapsed());
    publisher.run_until(|publisher| publisher.view_time.is_some());
    println!("first view: {:.2?}, {} revocations received", start.elapsed(), publisher.node.node().received_count);
    let mut max_view_age = Duration::ZERO;
    publisher.run_until(|publisher| {
        max_view_age = max_view_age.max(get_now().instant - publisher.view_time.unwrap_or_default());
        removals.is_finished()
    });
    let latencies = removals.join().map_err(|_| "a removal was not confirmed")?;
    let [median, p99, slowest] = [1_000, 1_980, 1_999].map(|index| latencies[index]);
    println!(
        "100 removals/s: confirmation p50 {median:.2?}, p99 {p99:.2?}, max {slowest:.2?}; view age max {max_view_age:.2?}"
    );
    Ok(())
}
