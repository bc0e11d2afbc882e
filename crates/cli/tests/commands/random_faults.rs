//! Random commands from two directories under random faults, checked against what their exit codes have confirmed.
//!
//! `BLINDRELAY_FIRST_SEED` and `BLINDRELAY_SEED_COUNT` select the histories. A seed fixes the choices, not the timing.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use blindrelay_client::Entropy;
use blindrelay_net::process::Signal;

use crate::firewall::Firewall;
use crate::rollbacks::DiskSnapshot;
use crate::support::{Cluster, Port, Process, Workspace, fetch_path, is_tool_missing, wait_until};

const NAMES: [&str; 5] = ["ada@example.org", "ben@example.org", "cy@example.org", "dee@example.org", "eve@example.org"];
/// All but the first may be revoked.
const CREDENTIALS: [&str; 4] = ["administrator", "desk-1", "desk-2", "desk-3"];
const SLOTS: [usize; 3] = [0, 1, 2];
const STEP_COUNT: usize = 36;
/// A history mostly waits.
const CONCURRENT_HISTORY_COUNT: usize = 3;
/// P3.
const LOCKOUT_DELAY: Duration = Duration::from_secs(3);
/// The header of an audio frame of 8 bytes, which hold its send time.
const FRAME_HEADER: [u8; 4] = [1, 0, 0, 8];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Validity {
    Valid,
    /// A removal or revocation has started, and is not confirmed.
    Undecided,
    VoidSince(Duration),
}

struct Ticket {
    name: &'static str,
    credential: &'static str,
    validity: Validity,
    viewers: Vec<Process>,
}

#[derive(Default)]
struct SubscriberHistory {
    /// A removal was confirmed, and no readmission has started since.
    is_removed: bool,
    has_unconfirmed_readmission: bool,
    /// A readmission may complete such a removal.
    has_unconfirmed_removal: bool,
}

#[derive(Default)]
struct Command {
    directory_index: usize,
    arguments: String,
    /// Set if the command writes tickets.
    credential: Option<&'static str>,
    members: Vec<&'static str>,
    removed_names: Vec<&'static str>,
    revoked_credentials: Vec<&'static str>,
    is_readmission: bool,
    is_recovery: bool,
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    KillCommand,
    FillCommandDisk,
    KillNodes,
    PauseNodes,
    FillNodeDisks,
    /// Neither clients nor peers reach the nodes, which still reach the other nodes.
    PartitionNodes,
}

struct History {
    cluster: Cluster,
    directories: [Workspace; 2],
    /// Each node's firewall, and the port behind it.
    firewalls: Vec<(Firewall, Port)>,
    node_faults: BTreeMap<usize, Fault>,
    snapshots: Vec<DiskSnapshot>,
    publisher: Option<Arc<Mutex<Process>>>,
    /// The credentials whose revocation each directory has signed.
    revocations: [Vec<&'static str>; 2],
    tickets: Vec<Ticket>,
    subscribers: BTreeMap<&'static str, SubscriberHistory>,
    seed: u64,
    entropy: Entropy,
    start_time: Instant,
}

impl History {
    fn start(seed: u64) -> Self {
        let mut cluster = Cluster::create(1, SLOTS.len());
        for name in &CREDENTIALS[1..] {
            cluster.run_command(&format!("credential create administrator --name {name}"));
        }
        cluster.relays[0].start_process("");
        let firewalls = cluster.roster.iter().map(|node| {
            let port = Port::reserve();
            let firewall = Firewall::start(node.address, (node.address.ip(), port.number).into());
            firewall.set_open(true);
            (firewall, port)
        });
        let mut history = Self {
            directories: [(); 2].map(|()| cluster.copy_files()),
            firewalls: firewalls.collect(),
            cluster,
            node_faults: SLOTS.map(|slot| (slot, Fault::KillNodes)).into(),
            snapshots: Vec::new(),
            publisher: None,
            revocations: Default::default(),
            tickets: Vec::new(),
            subscribers: BTreeMap::new(),
            seed,
            entropy: Entropy::from_seed(seed),
            start_time: Instant::now(),
        };
        history.take_snapshots();
        history.restart_publisher();
        history
    }

    fn log_event(&self, text: std::fmt::Arguments<'_>) {
        println!("seed {} {:7.3} {text}", self.seed, self.start_time.elapsed().as_secs_f64());
    }

    fn draw_index(&mut self, count: usize) -> usize {
        (self.entropy.generate_u64() % count as u64) as usize
    }

    fn restart_publisher(&mut self) {
        self.log_event(format_args!("restart the publisher"));
        self.publisher = None;
        self.clear_faults();
        let publisher = Arc::new(Mutex::new(self.cluster.spawn_process("publish --input -")));
        let (weak_publisher, start_time) = (Arc::downgrade(&publisher), self.start_time);
        std::thread::spawn(move || {
            while let Some(publisher) = weak_publisher.upgrade() {
                let send_time = (start_time.elapsed().as_micros() as u64).to_be_bytes();
                publisher.lock().unwrap().write_stdin(&[&FRAME_HEADER[..], &send_time].concat());
                drop(publisher);
                std::thread::sleep(Duration::from_millis(40));
            }
        });
        let get_stderr = || publisher.lock().unwrap().get_stderr();
        wait_until(|| get_stderr().contains("\"live\""), get_stderr);
        self.publisher = Some(publisher);
    }

    /// Returns false if the process has exited.
    fn limit_file_size(&self, process_id: u32, limit: &str) -> bool {
        let mut command = self.cluster.create_command("prlimit", &format!("--pid {process_id} --fsize={limit}:"));
        command.output().unwrap().status.success()
    }

    fn set_node_fault(&mut self, slot: usize, fault: Fault, is_active: bool) {
        let (node, (firewall, port)) = (&mut self.cluster.roster[slot], &self.firewalls[slot]);
        match fault {
            Fault::KillNodes if is_active => node.kill_process(),
            Fault::KillNodes => node.start_process(&format!("--listen 127.0.0.1:{}", port.number)),
            Fault::PauseNodes => node.process().send_signal(if is_active { Signal::Stop } else { Signal::Continue }),
            Fault::PartitionNodes => firewall.set_open(!is_active),
            Fault::FillNodeDisks => {
                let process_id = node.process().id();
                assert!(self.limit_file_size(process_id, if is_active { "4096" } else { "unlimited" }));
            }
            Fault::KillCommand | Fault::FillCommandDisk => unreachable!("{fault:?} is not a fault of a node"),
        }
    }

    /// Injects a fault at a random time in the run of `command`.
    fn inject_fault(&mut self, command: &mut Process) {
        use Fault::{FillCommandDisk, FillNodeDisks, KillCommand, KillNodes, PartitionNodes, PauseNodes};
        let faults =
            [KillCommand, FillCommandDisk, KillNodes, PauseNodes, FillNodeDisks, FillNodeDisks, PartitionNodes];
        let (fault, first_slot, node_count) =
            (faults[self.draw_index(faults.len())], self.draw_index(SLOTS.len()), 1 + self.draw_index(SLOTS.len()));
        std::thread::sleep(Duration::from_micros(self.draw_index(200).pow(2) as u64));
        self.log_event(format_args!("{fault:?}, node count {node_count}, first slot {first_slot}"));
        match fault {
            KillCommand => command.send_signal(Signal::Kill),
            FillCommandDisk => _ = self.limit_file_size(command.id(), "0"),
            _ => {
                for slot in (first_slot..first_slot + node_count).map(|index| index % SLOTS.len()) {
                    if let std::collections::btree_map::Entry::Vacant(entry) = self.node_faults.entry(slot) {
                        entry.insert(fault);
                        self.set_node_fault(slot, fault, true);
                    }
                }
            }
        }
    }

    /// Replaces the faults of `slots` with a kill, which discards what the nodes could not store.
    fn kill_nodes(&mut self, slots: &[usize]) {
        for &slot in slots {
            self.set_node_fault(slot, Fault::KillNodes, true);
            self.set_node_fault(slot, Fault::PartitionNodes, false);
            self.node_faults.insert(slot, Fault::KillNodes);
        }
    }

    fn clear_faults(&mut self) {
        for (slot, fault) in std::mem::take(&mut self.node_faults) {
            self.set_node_fault(slot, fault, false);
        }
        for (_, port) in &self.firewalls {
            wait_until(|| fetch_path(port.number, "/health").0 == 200, || fetch_path(port.number, "/health").1);
        }
    }

    fn take_snapshots(&mut self) {
        self.log_event(format_args!("take snapshots"));
        self.clear_faults();
        self.kill_nodes(&SLOTS);
        self.snapshots = self.cluster.roster.iter().map(DiskSnapshot::new).collect();
        self.clear_faults();
    }

    /// Gives the stopped node in `slot` a disk snapshot, a backup of its database, or no database.
    fn replace_database(&mut self, slot: usize) {
        let kind = self.draw_index(3);
        self.log_event(format_args!("slot {slot} gets {}", ["a snapshot", "a backup", "no database"][kind]));
        let (node, snapshot) = (&self.cluster.roster[slot], &self.snapshots[slot]);
        match kind {
            0 => snapshot.restore_disk(node),
            1 => node.workspace.write_file("roster.redb", &snapshot.database),
            _ => std::fs::remove_file(node.workspace.get_path("roster.redb")).unwrap(),
        }
    }

    fn restore_one_node(&mut self) {
        let slot = self.draw_index(SLOTS.len());
        self.clear_faults();
        self.kill_nodes(&[slot]);
        self.replace_database(slot);
        self.clear_faults();
    }

    /// Loses the latest database of every node, and follows "Lost databases" in docs/operations.md.
    fn restore_all_nodes(&mut self) {
        self.clear_faults();
        // A publisher that keeps running is a witness only of what it has received.
        self.restart_publisher();
        if self.draw_index(2) == 0 {
            self.publisher = None;
        }
        self.kill_nodes(&SLOTS);
        let first_index = self.draw_index(2);
        if self.draw_index(2) == 0 {
            self.log_event(format_args!("roll all disks back"));
            self.snapshots.iter().zip(&self.cluster.roster).for_each(|(snapshot, node)| snapshot.restore_disk(node));
            self.clear_faults();
            for _ in 0..NAMES.len() {
                let removal = self.create_removal(first_index);
                self.repeat_command(&removal);
            }
            self.kill_nodes(&SLOTS);
        } else {
            SLOTS.into_iter().for_each(|slot| self.replace_database(slot));
        }
        self.cluster.roster.iter().for_each(|node| _ = node.workspace.run_command("roster --accept-data-loss"));
        self.clear_faults();
        for directory_index in [first_index, 1 - first_index] {
            self.repeat_command(&self.create_push(directory_index));
            let sync = create_export_command(directory_index, "sync --yes --record-local-list", NAMES.to_vec());
            assert_eq!(self.repeat_command(&Command { is_recovery: true, ..sync }), 0);
        }
        if self.publisher.is_none() {
            self.restart_publisher();
        }
        // Later removals would hide a miss.
        std::thread::sleep(LOCKOUT_DELAY);
        self.check_admissions();
    }

    fn create_removal(&mut self, directory_index: usize) -> Command {
        let name = NAMES[self.draw_index(NAMES.len())];
        let arguments = format!("subscriber remove {name} --channel news");
        Command { directory_index, arguments, removed_names: vec![name], ..Command::default() }
    }

    fn create_push(&self, directory_index: usize) -> Command {
        let revoked_credentials = self.revocations[directory_index].clone();
        Command { directory_index, arguments: "manifest push".into(), revoked_credentials, ..Command::default() }
    }

    fn draw_command(&mut self) -> Command {
        // The second directory is used rarely, so that its list is outdated.
        let directory_index = usize::from(self.draw_index(4) == 0);
        let mut credential = CREDENTIALS[self.draw_index(CREDENTIALS.len())];
        if self.revocations.concat().contains(&credential) {
            credential = CREDENTIALS[0];
        }
        let (members, absent_names): (Vec<_>, Vec<_>) = NAMES.into_iter().partition(|_| self.draw_index(4) > 0);
        let create_export = |verb| create_export_command(directory_index, verb, members);
        let command = match self.draw_index(15) {
            0 | 1 | 10 => return self.create_removal(directory_index),
            2 | 3 => {
                if self.draw_index(2) == 0 && credential != CREDENTIALS[0] {
                    self.log_event(format_args!("directory {directory_index} revokes {credential}"));
                    self.directories[directory_index].run_command(&format!("credential revoke {credential}"));
                    self.revocations[directory_index].push(credential);
                    self.invalidate_tickets(Validity::Undecided, |ticket| ticket.credential == credential);
                }
                return self.create_push(directory_index);
            }
            4 => create_export("import"),
            5 | 6 => create_export("import --reissue"),
            7 | 8 => Command { removed_names: absent_names, ..create_export("sync --yes") },
            9 => Command { removed_names: absent_names, is_readmission: true, ..create_export("sync --yes --readmit") },
            _ => {
                let mut names = NAMES;
                names.rotate_left(self.draw_index(NAMES.len()));
                let is_removed = |name: &&str| self.subscribers.get(name).is_some_and(|history| history.is_removed);
                let name = names.into_iter().find(is_removed).unwrap_or(names[0]);
                let arguments = format!("subscriber readmit {name} --channel news");
                Command { directory_index, arguments, members: vec![name], is_readmission: true, ..Command::default() }
            }
        };
        Command { credential: Some(credential), ..command }
    }

    /// Returns the exit code, or -1 after a kill.
    fn run_command(&mut self, command: &Command, has_fault: bool) -> i32 {
        let directory = &self.directories[command.directory_index];
        let timeout = if has_fault || !self.node_faults.is_empty() { "1s" } else { "10s" };
        let mut arguments = format!("{} --timeout {timeout}", command.arguments);
        if let Some(credential) = command.credential {
            directory.write_file("members.csv", command.members.join("\n") + "\npermanent@example.org\n");
            _ = std::fs::remove_file(directory.get_path("output"));
            arguments += &format!(" --credential {credential}.key --output output");
        }
        let mut process = directory.spawn_process(&arguments);
        if has_fault {
            self.inject_fault(&mut process);
        }
        let exit_code = process.wait_for_exit();
        let (Command { directory_index, members, .. }, stderr) = (command, process.get_stderr());
        self.log_event(format_args!("directory {directory_index}: {arguments} {members:?}: exit {exit_code} {stderr}"));
        match exit_code {
            0 => self.record_command(command, true),
            // These codes promise that nothing was changed.
            2 | 6 => {}
            3 => self.record_command(command, false),
            -1 | 1 if has_fault => self.record_command(command, false),
            _ => panic!("`{arguments}` exited with {exit_code}: {stderr}"),
        }
        exit_code
    }

    /// Runs `command` without faults until it exits with another code than 3, which it returns.
    fn repeat_command(&mut self, command: &Command) -> i32 {
        self.clear_faults();
        let mut exit_code = 3;
        let is_finished = || {
            exit_code = self.run_command(command, false);
            let is_fork = exit_code == 2 && command.arguments == "manifest push";
            if is_fork {
                for arguments in ["manifest pull", "manifest sign hosts.txt"] {
                    self.directories[command.directory_index].run_command(arguments);
                }
            }
            exit_code != 3 && !is_fork
        };
        wait_until(is_finished, || format!("`{}` is never confirmed", command.arguments));
        exit_code
    }

    fn invalidate_tickets(&mut self, validity: Validity, is_affected: impl Fn(&Ticket) -> bool) {
        for ticket in self.tickets.iter_mut().filter(|ticket| is_affected(ticket)) {
            if !matches!(ticket.validity, Validity::VoidSince(_)) {
                ticket.validity = validity;
            }
        }
    }

    fn record_command(&mut self, command: &Command, is_confirmed: bool) {
        let validity = if is_confirmed { Validity::VoidSince(self.start_time.elapsed()) } else { Validity::Undecided };
        self.invalidate_tickets(validity, |ticket| {
            command.removed_names.contains(&ticket.name) || command.revoked_credentials.contains(&ticket.credential)
        });
        for name in &command.removed_names {
            let subscriber = self.subscribers.entry(name).or_default();
            // `sync` removes only those who have had a ticket.
            if !is_confirmed || self.tickets.iter().any(|ticket| ticket.name == *name) {
                subscriber.is_removed |= is_confirmed;
                subscriber.has_unconfirmed_removal = !is_confirmed;
            }
        }
        for name in command.members.iter().filter(|_| command.is_readmission) {
            let subscriber = self.subscribers.entry(name).or_default();
            subscriber.has_unconfirmed_readmission |= std::mem::take(&mut subscriber.is_removed);
            if subscriber.has_unconfirmed_removal {
                self.invalidate_tickets(Validity::Undecided, |ticket| ticket.name == *name);
            }
        }
        if is_confirmed && command.credential.is_some() {
            let output = self.directories[command.directory_index].read_file("output");
            if command.arguments.starts_with("subscriber readmit") {
                return self.record_ticket(command, command.members[0], &output);
            }
            for row in csv::Reader::from_reader(output.as_bytes()).records().map(Result::unwrap) {
                if let Some(name) = NAMES.into_iter().find(|name| *name == &row[0]) {
                    self.record_ticket(command, name, &row[1]);
                }
            }
        }
    }

    fn record_ticket(&mut self, command: &Command, name: &'static str, text: &str) {
        let subscriber = self.subscribers.entry(name).or_default();
        let validity = match command.is_recovery {
            // The list that knows of the removal may come second.
            true if subscriber.is_removed => Validity::VoidSince(self.start_time.elapsed()),
            true if subscriber.has_unconfirmed_readmission || subscriber.has_unconfirmed_removal => Validity::Undecided,
            _ => {
                assert!(!subscriber.is_removed, "{name} was removed, and got a ticket without a readmission");
                subscriber.has_unconfirmed_readmission = false;
                Validity::Valid
            }
        };
        let index = self.tickets.len();
        self.log_event(format_args!("ticket {index} for {name} is {validity:?}"));
        self.cluster.write_file(&format!("{index}.ticket"), text);
        // A subscriber's devices are limited.
        let is_watching = self.tickets.iter().any(|ticket| {
            ticket.name == name && !ticket.viewers.is_empty() && !matches!(ticket.validity, Validity::VoidSince(_))
        });
        let viewers = Vec::from_iter((validity == Validity::Valid && !is_watching).then(|| self.start_viewer(index)));
        self.tickets.push(Ticket { name, credential: command.credential.unwrap(), validity, viewers });
    }

    fn start_viewer(&self, ticket_index: usize) -> Process {
        self.cluster.spawn_process(&format!("watch {ticket_index}.ticket --output -"))
    }

    fn run_step(&mut self) {
        match self.draw_index(20) {
            0 => self.take_snapshots(),
            1 => self.restore_one_node(),
            2 => self.restore_all_nodes(),
            3 => self.restart_publisher(),
            4..=6 => {
                self.log_event(format_args!("restart all nodes"));
                self.kill_nodes(&SLOTS);
                self.clear_faults();
            }
            _ => {}
        }
        let (command, has_fault) = (self.draw_command(), self.draw_index(2) == 0);
        let (repetition, is_killed, ticket_index) = (self.draw_index(3), self.draw_index(2) == 0, self.draw_index(64));
        let mut exit_code = self.run_command(&command, has_fault);
        if exit_code == 3 && repetition > 0 {
            exit_code = self.run_command(&command, false);
        }
        if self.node_faults.len() > 1 {
            if is_killed {
                self.kill_nodes(&SLOTS);
            }
            self.clear_faults();
        }
        if exit_code != 0 && repetition > 1 {
            self.repeat_command(&command);
        }
        if self.tickets.get(ticket_index).is_some_and(|ticket| matches!(ticket.validity, Validity::VoidSince(_))) {
            let viewer = self.start_viewer(ticket_index);
            self.tickets[ticket_index].viewers.push(viewer);
        }
    }

    /// Checks the viewers that ran during the faults, and then presents every ticket to a new publisher.
    fn check_tickets(&mut self) {
        self.clear_faults();
        std::thread::sleep(LOCKOUT_DELAY + Duration::from_millis(500));
        for (index, Ticket { validity, viewers, .. }) in self.tickets.iter_mut().enumerate() {
            for viewer in viewers.drain(..) {
                let (output, stderr) = (viewer.get_stdout(), viewer.get_stderr());
                let is_refused = ["removed you", "revoked"].iter().any(|text| stderr.contains(text));
                assert!(*validity != Validity::Valid || !is_refused, "valid ticket {index} was refused: {stderr}");
                let Validity::VoidSince(void_time) = *validity else { continue };
                for frame in output.chunks_exact(FRAME_HEADER.len() + size_of::<u64>()) {
                    let send_time = Duration::from_micros(u64::from_be_bytes(*frame.last_chunk().unwrap()));
                    let delay = send_time.saturating_sub(void_time);
                    assert!(delay <= LOCKOUT_DELAY, "void ticket {index} got a frame {delay:?} after {void_time:?}");
                }
            }
        }
        self.publisher = None;
        self.kill_nodes(&SLOTS);
        self.restart_publisher();
        self.check_admissions();
        assert!(self.tickets.iter().any(|ticket| ticket.validity != Validity::Undecided), "no ticket was checked");
    }

    fn check_admissions(&self) {
        for (index, ticket) in self.tickets.iter().enumerate() {
            let mut viewer = self.start_viewer(index);
            let is_refused = || ["removed you", "revoked"].iter().any(|text| viewer.get_stderr().contains(text));
            wait_until(|| is_refused() || !viewer.get_stdout().is_empty(), || viewer.get_stderr());
            viewer.send_signal(Signal::Terminate);
            viewer.wait_for_exit();
            match (ticket.validity, viewer.get_stdout().is_empty()) {
                (Validity::Valid, true) => panic!("valid ticket {index} is refused: {}", viewer.get_stderr()),
                (Validity::VoidSince(time), false) => panic!("ticket {index} plays, and is void since {time:?}"),
                _ => {}
            }
        }
        let validities: Vec<_> = self.tickets.iter().map(|ticket| ticket.validity).collect();
        self.log_event(format_args!("checked {validities:?}"));
    }
}

fn create_export_command(directory_index: usize, verb: &str, members: Vec<&'static str>) -> Command {
    let arguments = format!("subscriber {verb} members.csv --channel news");
    Command { directory_index, arguments, credential: Some(CREDENTIALS[0]), members, ..Command::default() }
}

fn run_history(seed: u64) {
    let mut history = History::start(seed);
    (0..STEP_COUNT / 2).for_each(|_| history.run_step());
    history.restore_all_nodes();
    (0..STEP_COUNT / 2).for_each(|_| history.run_step());
    history.check_tickets();
}

#[test]
fn confirmed_removals_revocations_and_tickets_survive_random_faults() {
    if is_tool_missing("prlimit") {
        return;
    }
    let read_variable = |name, default: u64| std::env::var(name).map_or(default, |text| text.parse().unwrap());
    let first_seed = read_variable("BLINDRELAY_FIRST_SEED", 0);
    let seeds = Vec::from_iter(first_seed..first_seed + read_variable("BLINDRELAY_SEED_COUNT", 3));
    for seeds in seeds.chunks(CONCURRENT_HISTORY_COUNT) {
        std::thread::scope(|scope| {
            for &seed in seeds {
                let builder = std::thread::Builder::new().name(format!("seed {seed}"));
                builder.spawn_scoped(scope, move || run_history(seed)).unwrap();
            }
        });
    }
}
