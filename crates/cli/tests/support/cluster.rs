//! A cluster that is set up with the commands of docs/operations.md. Each node has a directory of its own.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::ops::Deref;

use serde_json::Value;

use super::{Port, Process, Workspace, fetch_path, wait_until};

pub struct Node {
    process: Option<Process>,
    pub role: &'static str,
    pub address: SocketAddr,
    pub workspace: Workspace,
    public_key: String,
    _port: Port,
}

impl Node {
    /// Creates the node's key.
    pub fn new(role: &'static str, ip: IpAddr) -> Self {
        let (workspace, port) = (Workspace::new(), Port::reserve());
        let public_key = workspace.run_command("key create").trim().to_owned();
        Self { process: None, role, address: (ip, port.number).into(), workspace, public_key, _port: port }
    }

    /// Starts the node and waits for its first sample.
    pub fn start_process(&mut self, flags: &str) {
        self.process = None;
        let process = self.workspace.spawn_process(&format!("{} {flags}", self.role));
        process.wait_for_stderr("the state changed");
        self.process = Some(process);
    }

    pub fn kill_process(&mut self) {
        self.process = None;
    }

    pub fn process(&mut self) -> &mut Process {
        self.process.as_mut().unwrap()
    }

    /// Returns the status code and body of the node's HTTP endpoint `path`.
    pub fn fetch_path(&self, path: &str) -> (u16, String) {
        fetch_path(self.address.port(), path)
    }

    /// Returns the sum of the samples whose name starts with `blindrelay_` and `name`.
    pub fn get_metric(&self, name: &str) -> u64 {
        let (prefix, (_, body)) = (format!("blindrelay_{name}"), self.fetch_path("/metrics"));
        let lines = body.lines().filter(|line| line.starts_with(&prefix));
        lines.map(|line| line.rsplit(' ').next().unwrap().parse::<u64>().unwrap()).sum()
    }
}

/// Dereferences to the operator's directory, which has the channel `news` and a credential for each role.
pub struct Cluster {
    pub relays: Vec<Node>,
    pub roster: Vec<Node>,
    pub distributors: Vec<Node>,
    workspace: Workspace,
}

impl Deref for Cluster {
    type Target = Workspace;

    fn deref(&self) -> &Workspace {
        &self.workspace
    }
}

impl Cluster {
    /// Starts a cluster on 127.0.0.1 and waits until it is healthy.
    pub fn start(relay_count: usize, roster_count: usize) -> Self {
        let mut cluster = Self::create(relay_count, roster_count);
        cluster.start_nodes("");
        cluster
    }

    /// Creates the files of a cluster on 127.0.0.1.
    pub fn create(relay_count: usize, roster_count: usize) -> Self {
        let create_nodes = |role, count| (0..count).map(|_| Node::new(role, Ipv4Addr::LOCALHOST.into())).collect();
        Self::with_nodes(create_nodes("relay", relay_count), create_nodes("roster", roster_count))
    }

    /// Creates the files of a cluster.
    pub fn with_nodes(relays: Vec<Node>, roster: Vec<Node>) -> Self {
        let cluster = Self { relays, roster, distributors: Vec::new(), workspace: Workspace::new() };
        cluster.write_hosts();
        for arguments in [
            "organization create",
            "manifest sign hosts.txt",
            "channel create news",
            "credential create administrator",
            "credential create publisher --channel news",
            "credential create reporter",
        ] {
            cluster.run_command(arguments);
        }
        cluster.iter_nodes().for_each(|node| cluster.copy_manifest(node));
        cluster
    }

    /// Issues the credential `keys-INDEX`, adds its distributor to the running cluster, and pushes the manifest.
    pub fn add_distributor(&mut self) {
        let name = format!("keys-{}", self.distributors.len());
        let result = self.run_json(&format!("credential create distributor --name {name}"));
        let public_key = result["public_key"].as_str().unwrap().to_owned();
        let node = Node { public_key, ..Node::new("distributor", Ipv4Addr::LOCALHOST.into()) };
        node.workspace.write_file("distributor.key", self.read_file(&format!("{name}.key")));
        self.distributors.push(node);
        self.write_hosts();
        self.run_command("manifest sign hosts.txt");
        self.copy_manifest(self.distributors.last().unwrap());
        self.distributors.last_mut().unwrap().start_process("");
        self.run_command("manifest push");
    }

    pub fn iter_nodes(&self) -> impl Iterator<Item = &Node> {
        self.relays.iter().chain(&self.roster).chain(&self.distributors)
    }

    pub fn write_hosts(&self) {
        let lines = self.iter_nodes().map(|node| format!("{} {} {}\n", node.role, node.address, node.public_key));
        self.write_file("hosts.txt", lines.collect::<String>());
    }

    pub fn copy_manifest(&self, node: &Node) {
        node.workspace.write_file("manifest", self.read_file("manifest"));
    }

    pub fn start_nodes(&mut self, relay_flags: &str) {
        self.relays.iter_mut().for_each(|relay| relay.start_process(relay_flags));
        self.roster.iter_mut().for_each(|node| node.start_process(""));
        self.wait_for_status(|status| status["healthy"] == true);
    }

    #[track_caller]
    pub fn wait_for_status(&self, is_expected: impl Fn(&Value) -> bool) {
        let get_status = || self.run_to_exit("status --channel news --json").1.get_stdout_text();
        wait_until(|| serde_json::from_str(&get_status()).is_ok_and(|status| is_expected(&status)), get_status);
    }

    /// Starts a publisher and waits until it is live.
    pub fn start_publisher(&self, flags: &str) -> Process {
        let publisher = self.spawn_process(&format!("publish {flags}"));
        publisher.wait_for_state("live");
        publisher
    }

    /// Adds the subscriber `name@example.org`, and starts a viewer with the ticket `name.ticket`.
    pub fn start_viewer(&self, name: &str, flags: &str) -> Process {
        self.run_command(&format!("subscriber add {name}@example.org --channel news --output {name}.ticket"));
        self.spawn_process(&format!("watch {name}.ticket {flags}"))
    }

    /// Creates `source.invite`, and returns the reporter's and the source's process once they are connected.
    pub fn start_call(&self, listener_flags: &str, caller_flags: &str) -> (Process, Process) {
        self.run_command("invite create source --output source.invite");
        let listener = self.spawn_process(&format!("call listen {listener_flags}"));
        let caller = self.spawn_process(&format!("call dial source.invite {caller_flags}"));
        listener.wait_for_state("connected");
        caller.wait_for_state("connected");
        (listener, caller)
    }
}
