//! Collects what this machine's relays held, and searches it for plaintext and keys (P1).

use std::path::PathBuf;
use std::thread::{self, JoinHandle};
use std::{fs, io};

use super::process::{Condition, Process};
use super::worker::get_traffic_path;
use crate::check::leak::{Searcher, dump_memory, search_distributor_memory};
use crate::plan::{Fault, Member};
use crate::record::{ProcessRole, Record, compute_marker};

const MAX_RELAY_DUMP_LENGTH: u64 = 1 << 30;
/// The control needs only a part of a generator's memory.
const MAX_CLIENT_DUMP_LENGTH: u64 = 64 << 20;

/// Memory dumps that a thread takes while the run goes on.
pub struct MemoryDumps(JoinHandle<Vec<(ProcessRole, io::Result<PathBuf>)>>);

impl MemoryDumps {
    /// Dumps each live relay and key distributor, and one process with clients as the control. A relay that forges is left out, because
    /// its process also runs the viewer that colludes with it.
    pub fn start(processes: &[Process], faults: &[Fault]) -> Self {
        let live = processes.iter().filter(|process| process.condition != Condition::Terminating);
        let is_honest =
            |process: &&Process| !faults.iter().any(|fault| fault.is_forged_by(Member::Relay(process.index)));
        let relays = live.clone().filter(|process| process.role == ProcessRole::Relay).filter(is_honest);
        let distributors = live.clone().filter(|process| process.role == ProcessRole::Distributor);
        let find_process = |role| live.clone().find(|process| process.role == role);
        let control = find_process(ProcessRole::Generator).or_else(|| find_process(ProcessRole::Publisher));
        let describe = |process: &Process| {
            Some((process.role, process.get_process_id()?, process.config.directory.with_extension("memory")))
        };
        let targets: Vec<_> = control.into_iter().chain(relays).chain(distributors).filter_map(describe).collect();
        let take_dump = |(role, process_id, path): (_, _, PathBuf)| {
            let is_server = matches!(role, ProcessRole::Relay | ProcessRole::Distributor);
            let max_length = if is_server { MAX_RELAY_DUMP_LENGTH } else { MAX_CLIENT_DUMP_LENGTH };
            (role, dump_memory(process_id, &path, max_length).map(|()| path))
        };
        Self(thread::spawn(move || targets.into_iter().map(take_dump).collect()))
    }

    /// Waits for the dumps. A process may exit before its turn, so only a failure of all dumps is an error.
    pub fn finish(self, record: &mut Record) -> Vec<(ProcessRole, PathBuf)> {
        let results = self.0.join().expect("taking dumps does not panic");
        if let Some((_, Err(error))) = results.first().filter(|_| results.iter().all(|(_, result)| result.is_err())) {
            record.errors.push(format!("cannot read the memory of child processes: {error}"));
        }
        results.into_iter().filter_map(|(role, result)| Some((role, result.ok()?))).collect()
    }
}

/// Searches the `dumps` and the files, logs and traffic samples of the relays for the secrets in `record`.
pub fn search_evidence(
    record: &mut Record,
    seed: u64,
    processes: &[Process],
    dumps: Vec<(ProcessRole, PathBuf)>,
) -> io::Result<()> {
    let (mut relay_files, mut client_files) = (Vec::new(), Vec::new());
    for (role, path) in dumps {
        match role {
            ProcessRole::Relay => relay_files.push(("memory", path)),
            ProcessRole::Distributor => search_distributor_memory(record, &path)?,
            _ => client_files.push(path),
        }
    }
    for relay in processes.iter().filter(|process| process.role == ProcessRole::Relay) {
        relay_files.extend([("logs", relay.get_log_path()), ("traffic", get_traffic_path(&relay.config.directory))]);
        for entry in fs::read_dir(&relay.config.directory)? {
            relay_files.push(("files", entry?.path()));
        }
    }
    relay_files.retain(|(_, path)| path.is_file());
    Searcher::new(record, compute_marker(seed)).search_files(record, &relay_files, &client_files)
}
