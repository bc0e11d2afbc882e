//! What all processes of a run agree on: the scenario with its overrides, and where each node runs.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener, ToSocketAddrs, UdpSocket};

use anyhow::{Context, bail, ensure};
use blindrelay_proto::Entropy;
use serde::{Deserialize, Serialize};

use crate::plan::{Member, Topology};
use crate::scenario::{Scenario, ScenarioError};

/// Local runs draw their ports from here, below the range that kernels give to ephemeral sockets.
const LOCAL_PORTS: std::ops::Range<u16> = 10_000..14_000;
const RESERVATION_ATTEMPT_COUNT: usize = 20;

/// The workload. Every shard of a run must have the same.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Workload {
    pub scenario_text: String,
    pub seed: Option<u64>,
    pub viewer_count: Option<u32>,
    pub call_count: Option<u32>,
    /// Whether the profiles that `[network]` names apply.
    pub is_impaired: bool,
}

impl Workload {
    /// Returns the scenario with the overrides applied.
    pub fn parse_scenario(&self) -> Result<Scenario, ScenarioError> {
        let mut scenario = Scenario::parse(&self.scenario_text)?;
        scenario.seed = self.seed.unwrap_or(scenario.seed);
        self.viewer_count.map_or(Ok(()), |count| scenario.set_viewer_count(count))?;
        self.call_count.map_or(Ok(()), |count| scenario.set_call_count(count))?;
        if !self.is_impaired {
            scenario.clear_base_links();
        }
        Ok(scenario)
    }
}

/// The machines of a run, and which of them this is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    pub hosts: Vec<IpAddr>,
    pub shard_index: u32,
    /// The first hosts run the servers and publishers, and the others the clients. With `None` all run both.
    pub server_host_count: Option<u32>,
    /// The last host runs the publishers, and nothing else.
    pub has_publisher_host: bool,
    /// This many hosts run the roster nodes and key distributors, and nothing else. Only the publishers' host follows them.
    pub control_host_count: u32,
    /// The port of the clock service. The servers' ports follow it.
    pub base_port: u16,
}

impl Layout {
    /// Returns a layout on a loopback address of its own, with the socket that reserves it against concurrent runs.
    pub fn reserve_loopback(scenario: &Scenario) -> anyhow::Result<(Self, UdpSocket)> {
        let mut entropy = Entropy::from_system();
        let mut reserve_layout = || {
            let [second, third] = entropy.generate_array();
            let host = IpAddr::from([127, second.max(1), third, 1]);
            let base_port = LOCAL_PORTS.start + (entropy.generate_u64() % LOCAL_PORTS.len() as u64) as u16;
            let layout = Self {
                hosts: vec![host],
                shard_index: 0,
                server_host_count: None,
                has_publisher_host: false,
                control_host_count: 0,
                base_port,
            };
            let reservation = UdpSocket::bind((host, LOCAL_PORTS.start - 1))?;
            let topology = layout.create_topology(scenario);
            topology.list_servers().try_for_each(|(_, address)| UdpSocket::bind(address).map(drop))?;
            for relay in topology.relays.iter().filter(|_| scenario.network.has_browsers()) {
                let address = topology.get_gateway_address(*relay);
                UdpSocket::bind(address).and_then(|_| TcpListener::bind(address))?;
            }
            std::io::Result::Ok((layout, reservation))
        };
        let result = (1..RESERVATION_ATTEMPT_COUNT).find_map(|_| reserve_layout().ok());
        result.map_or_else(reserve_layout, Ok).context("cannot reserve UDP ports on a 127.x address")
    }

    /// Checks that the layout can run `scenario`.
    pub fn validate(&self, scenario: &Scenario) -> anyhow::Result<()> {
        ensure!(scenario.simulator == Default::default(), "only `sim` can apply the [simulator] table");
        for (name, link) in &scenario.links {
            ensure!(link.clock_rate_percent == 0.0, "link.{name}: only `sim` can apply clock_rate_percent");
        }
        let host_count = self.get_shared_host_count();
        ensure!(host_count > 0, "--publisher-host and --control-hosts leave no host for the relays");
        if let Some(count) = self.server_host_count {
            ensure!(
                (1..host_count).contains(&count),
                "--server-hosts is {count}, but must be at least 1 and below the host count {host_count}"
            );
        }
        let server_count =
            scenario.cluster.relay_count + scenario.cluster.roster_count + scenario.cluster.distributor_count;
        let last_port = u32::from(self.base_port) + server_count * (1 + u32::from(scenario.network.has_browsers()));
        ensure!(
            self.base_port > 0 && last_port <= u16::MAX.into(),
            "--base-port {} leaves no room for the servers' ports",
            self.base_port
        );
        Ok(())
    }

    pub fn get_shard_count(&self) -> u32 {
        self.hosts.len() as u32
    }

    /// Returns the number of hosts that run relays or clients.
    fn get_shared_host_count(&self) -> u32 {
        (self.get_shard_count() - u32::from(self.has_publisher_host)).saturating_sub(self.control_host_count)
    }

    /// Returns the shard that runs the server or publisher `member`.
    pub fn get_shard(&self, member: Member) -> u32 {
        let server_host_count = self.server_host_count.unwrap_or(self.get_shared_host_count());
        match member {
            Member::Publisher(_) if self.has_publisher_host => self.get_shard_count() - 1,
            Member::Roster(index) if self.control_host_count > 0 => {
                self.get_shared_host_count() + index % self.control_host_count
            }
            // Counted from the last control host, so that with enough hosts no roster node is beside a distributor.
            Member::Distributor(index) if self.control_host_count > 0 => {
                self.get_shared_host_count() + self.control_host_count - 1 - index % self.control_host_count
            }
            Member::Relay(index) | Member::Publisher(index) => index % server_host_count,
            // Counted from the last host, so that the largest publisher has no roster node beside it.
            Member::Roster(index) | Member::Distributor(index) => server_host_count - 1 - index % server_host_count,
            _ => unreachable!("{member} belongs to a generator"),
        }
    }

    pub fn is_local(&self, member: Member) -> bool {
        self.get_shard(member) == self.shard_index
    }

    /// Returns this shard's index among the shards that run clients, and their number.
    pub fn get_client_shard(&self) -> Option<(u32, u32)> {
        let first_index = self.server_host_count.unwrap_or(0);
        let (index, count) = (self.shard_index.checked_sub(first_index)?, self.get_shared_host_count() - first_index);
        (index < count).then_some((index, count))
    }

    pub fn create_topology(&self, scenario: &Scenario) -> Topology {
        let cluster = &scenario.cluster;
        let get_address = |member, offset: u32| {
            SocketAddr::new(self.hosts[self.get_shard(member) as usize], self.base_port + 1 + offset as u16)
        };
        let relays = (0..cluster.relay_count).map(|index| get_address(Member::Relay(index), index));
        let rosters =
            (0..cluster.roster_count).map(|index| get_address(Member::Roster(index), cluster.relay_count + index));
        let first_offset = cluster.relay_count + cluster.roster_count;
        let distributors =
            (0..cluster.distributor_count).map(|index| get_address(Member::Distributor(index), first_offset + index));
        let zone_count = match (cluster.zone_count, self.server_host_count) {
            (0, None) => self.get_shared_host_count().min(cluster.relay_count),
            (zone_count, _) => zone_count,
        };
        Topology {
            relays: relays.collect(),
            rosters: rosters.collect(),
            distributors: distributors.collect(),
            zone_count,
        }
    }

    /// Returns the address on which this shard listens at `port`.
    pub fn get_bind_address(&self, port: u16) -> SocketAddr {
        let host = match self.hosts[self.shard_index as usize] {
            host if self.hosts.iter().all(IpAddr::is_loopback) => host,
            IpAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
            IpAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
        };
        SocketAddr::new(host, port)
    }

    /// Returns where the client socket number `index` binds. On loopback, clients are spread over a /24 network,
    /// because one address has only about 28,000 ephemeral ports.
    pub fn get_client_address(&self, index: usize) -> SocketAddr {
        match self.get_bind_address(0).ip() {
            IpAddr::V4(host) if host.is_loopback() => {
                let [first, second, third, _] = host.octets();
                ([first, second, third, 2 + (index % 250) as u8], 0).into()
            }
            host => (host, 0).into(),
        }
    }
}

/// Resolves `host`, to an IPv4 address if it has one.
pub fn resolve_host(host: &str) -> anyhow::Result<IpAddr> {
    let addresses = (host.trim(), 0).to_socket_addrs().with_context(|| format!("cannot resolve the host {host:?}"))?;
    match addresses.map(|address| address.ip()).min_by_key(IpAddr::is_ipv6) {
        Some(address) => Ok(address),
        None => bail!("the host {host:?} has no address"),
    }
}

#[test]
fn control_hosts_run_only_roster_nodes_and_distributors() {
    let text = "name = 'control'\nseed = 1\nduration_s = 5\n\
        cluster = { relay_count = 4, roster_count = 3, distributor_count = 2 }";
    let scenario = Scenario::parse(text).unwrap();
    let create_layout = |shard_index, control_host_count| Layout {
        hosts: (0..8).map(|index| IpAddr::from([127, 0, 0, 1 + index])).collect(),
        shard_index,
        server_host_count: None,
        has_publisher_host: true,
        control_host_count,
        base_port: 7400,
    };
    let layout = create_layout(0, 5);
    let topology = layout.create_topology(&scenario);
    let shards: Vec<_> = topology.list_servers().map(|(member, _)| layout.get_shard(member)).collect();
    assert_eq!(shards, [0, 1, 0, 1, 2, 3, 4, 6, 5]);
    assert_eq!((layout.get_shard(Member::Publisher(0)), topology.zone_count), (7, 2));
    let client_shards: Vec<_> = (0..8).filter_map(|index| create_layout(index, 5).get_client_shard()).collect();
    assert_eq!(client_shards, [(0, 2), (1, 2)]);
    for control_host_count in [7, u32::MAX] {
        let error = create_layout(0, control_host_count).validate(&scenario).unwrap_err();
        assert!(error.to_string().contains("--control-hosts"), "{error}");
    }
}
