//! Starts this machine's processes, applies the faults to them, measures them and collects their records.

use std::fs::File;
use std::io::BufReader;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use blindrelay_net::clock::get_instant;
use blindrelay_net::process::{Signal, raise_descriptor_limit};
use blindrelay_proto::Instant;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

use super::Options;
use super::clock::SharedClock;
use super::evidence::{MemoryDumps, search_evidence};
use super::machine::sample_machine;
use super::pipe::{Instruction, Job, Status};
use super::placement::create_processes;
use super::process::{Condition, Process};
use super::progress::ProgressDisplay;
use crate::actor::Progress;
use crate::plan::{Deployment, FaultScheduler, Member, Plan, Step, WARM_UP};
use crate::record::{FaultRecord, ProcessRole, Record, RunTime, TAIL_DURATION};
use crate::scenario::{Action, Disk};

/// The longest that an exit of a child or an interrupt goes unnoticed.
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const MACHINE_SAMPLE_INTERVAL: Duration = Duration::from_millis(200);
const READY_TIMEOUT: Duration = Duration::from_secs(120);
const EXIT_TIMEOUT: Duration = Duration::from_secs(60);

struct Supervisor<'a> {
    options: &'a Options,
    plan: Plan,
    deployment: Deployment,
    fault_scheduler: FaultScheduler,
    executable: PathBuf,
    processes: Vec<Process>,
    origin: Instant,
    record: Record,
    display: ProgressDisplay,
    is_interrupted: Arc<AtomicBool>,
}

/// Runs this machine's share of the scenario and returns its record. No child process outlives the call.
pub fn run_shard(options: &Options) -> anyhow::Result<Record> {
    let is_interrupted = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM, SIGHUP] {
        // A second signal ends this process at once, and the kernel then kills the children.
        signal_hook::flag::register_conditional_default(signal, is_interrupted.clone())?;
        signal_hook::flag::register(signal, is_interrupted.clone())?;
    }
    raise_descriptor_limit()?;
    let parent_directory = std::path::absolute(options.parent_directory.clone().unwrap_or_else(std::env::temp_dir))?;
    let directory = tempfile::Builder::new()
        .prefix("blindrelay-bench-")
        .disable_cleanup(options.parent_directory.is_some())
        .tempdir_in(parent_directory)
        .context("cannot create the directory of the run")?;
    let plan = Plan::new(options.scenario.clone());
    let mut supervisor = Supervisor {
        options,
        deployment: Deployment::new(options.layout.create_topology(&plan.scenario), plan.scenario.seed),
        fault_scheduler: FaultScheduler::new(&plan),
        executable: std::env::current_exe()?,
        processes: create_processes(options, &plan, directory.path())?,
        origin: Instant::ZERO,
        record: Record::default(),
        display: ProgressDisplay::new(plan.scenario.get_duration()),
        is_interrupted,
        plan,
    };
    if options.parent_directory.is_some() {
        supervisor.display.print_line(&format!("files are kept in {:?}", directory.path()));
    }
    let clock = supervisor.start_processes()?;
    let dumps = supervisor.run_schedule()?.finish(&mut supervisor.record);
    supervisor.record.clock_error_us = clock.map_or(0, |clock| clock.get_error_us());
    supervisor.collect_records()?;
    supervisor.display.print_line("checking the record");
    search_evidence(&mut supervisor.record, options.scenario.seed, &supervisor.processes, dumps)
        .context("cannot search the relays' files")?;
    Ok(std::mem::take(&mut supervisor.record))
}

impl Supervisor<'_> {
    fn get_elapsed(&self) -> Duration {
        get_instant() - self.origin
    }

    /// Sleeps until `deadline`, or for the poll interval if that is shorter, and handles the exits of children.
    /// Fails after an interrupt, and if a child has failed before the run has begun.
    fn wait_for_children(&mut self, deadline: Instant) -> anyhow::Result<()> {
        thread::sleep((deadline - get_instant()).min(POLL_INTERVAL));
        ensure!(!self.is_interrupted.load(Ordering::Relaxed), "the run was interrupted");
        let time = self.get_elapsed();
        for process in &mut self.processes {
            let Some(status) = process.poll_exit()? else { continue };
            if let Job::Relay(index) = process.config.job {
                self.fault_scheduler.handle_exit(time, Member::Relay(index));
            }
            // An exit by a signal has no code.
            if process.condition != Condition::Terminating || status.code().is_some_and(|code| code != 0) {
                let message = format!("{} ended with {status}: {}", process.name, process.read_log_excerpt());
                ensure!(!time.is_zero(), message);
                self.display.print_event(time, &message);
                self.record.errors.push(message);
            }
        }
        Ok(())
    }

    /// Starts all processes, waits until they are ready, and tells them the origin.
    fn start_processes(&mut self) -> anyhow::Result<Option<SharedClock>> {
        let count_processes = |role| self.processes.iter().filter(|process| process.role == role).count();
        let roles = [
            ProcessRole::Relay,
            ProcessRole::Roster,
            ProcessRole::Distributor,
            ProcessRole::Publisher,
            ProcessRole::Generator,
        ];
        let counts = roles.map(|role| format!("{} {}", count_processes(role), format!("{role:?}").to_lowercase()));
        self.display.print_line(&format!("starting {} processes", counts.join(", ")));
        let deadline = get_instant() + READY_TIMEOUT;
        self.origin = Instant::from_micros(u64::MAX);
        self.processes.iter_mut().try_for_each(|process| process.start(&self.executable))?;
        let clock =
            self.options.wall_origin.map(|origin| SharedClock::start(&self.options.layout, origin)).transpose()?;
        while let Some(process) = self.processes.iter().find(|process| process.get_status().is_none()) {
            ensure!(get_instant() < deadline, "{} is not ready after {READY_TIMEOUT:?}", process.name);
            self.wait_for_children(deadline)?;
        }
        let origin = clock.as_ref().map_or(get_instant() + WARM_UP, |clock| clock.origin);
        ensure!(get_instant() + WARM_UP / 2 < origin, "the processes were not ready in time for --start-at");
        if let Some(clock) = clock.as_ref().filter(|_| self.options.layout.shard_index > 0) {
            let (offset_ms, error_ms) = (clock.wall_offset_us as f64 / 1e3, clock.get_error_us() as f64 / 1e3);
            self.display.print_line(&format!("corrected a clock offset of {offset_ms} ms, to within {error_ms} ms"));
        }
        while get_instant() < origin - WARM_UP {
            self.wait_for_children(origin - WARM_UP)?;
        }
        self.origin = origin;
        self.processes.iter_mut().for_each(|process| process.send_instruction(&Instruction::Start { origin }));
        Ok(clock)
    }

    fn run_schedule(&mut self) -> anyhow::Result<MemoryDumps> {
        let scenario = &self.options.scenario;
        let (duration, ramp_end) = (scenario.get_duration(), scenario.get_ramp_end());
        let (mut next_sample, mut dumps) = (Duration::ZERO, None);
        let mut join_events: Vec<_> =
            scenario.events.iter().filter(|event| !matches!(event.action, Action::Fault { .. })).collect();
        loop {
            let next_time = self.fault_scheduler.poll_timeout().map_or(next_sample, |time| time.min(next_sample));
            self.wait_for_children(self.origin + next_time)?;
            if get_instant() < self.origin {
                continue;
            }
            let time = self.get_elapsed();
            while let Some(step) =
                self.fault_scheduler.poll_step(time, &self.plan, &self.deployment, &self.get_viewer_counts())
            {
                self.apply_step(step)?;
            }
            for event in join_events.extract_if(.., |event| event.start <= time) {
                self.display.print_event(time, &event.to_string());
            }
            // The audience is still at full size, and frames are no longer counted.
            if dumps.is_none() && time + TAIL_DURATION >= duration {
                dumps = Some(MemoryDumps::start(&self.processes, self.fault_scheduler.faults()));
            }
            let last_sample = self.record.machine_samples.last();
            let is_due = last_sample.is_none_or(|sample| RunTime::ZERO + time >= sample.time + MACHINE_SAMPLE_INTERVAL);
            if is_due && self.options.samples_machine {
                self.record.machine_samples.extend(sample_machine(RunTime::ZERO + self.get_elapsed(), &self.processes));
            }
            if time >= next_sample {
                let candidates = [Duration::from_secs(time.as_secs() + 1), ramp_end, duration];
                next_sample = candidates.into_iter().filter(|candidate| *candidate > time).min().unwrap_or(time);
                self.sample_processes();
                if let Some(dumps) = dumps.take_if(|_| time >= duration) {
                    return Ok(dumps);
                }
            }
        }
    }

    /// Returns the load of every relay, or nothing if some run on other machines.
    fn get_viewer_counts(&self) -> Vec<u32> {
        let relays = self.processes.iter().filter(|process| process.role == ProcessRole::Relay);
        let get_count =
            |process: &Process| if let Some(Status::Load(count)) = process.get_status() { count } else { 0 };
        relays.filter(|_| self.options.layout.get_shard_count() == 1).map(get_count).collect()
    }

    fn sample_processes(&mut self) {
        let (mut total, mut max_lag_ms) = (Progress::default(), 0);
        for process in &self.processes {
            self.record.samples.extend(process.sample_usage(RunTime::ZERO + self.get_elapsed()));
            if let Some(Status::Progress { progress, lag_ms }) = process.get_status() {
                total += progress;
                max_lag_ms = max_lag_ms.max(lag_ms);
            }
        }
        self.display.show_status(self.get_elapsed(), total, max_lag_ms);
    }

    fn apply_step(&mut self, step: Step) -> anyhow::Result<()> {
        let time = self.get_elapsed();
        let member = match step {
            Step::Announce(fault) => {
                self.display.print_event(fault.start, &fault.to_string());
                self.record.faults.push(fault.create_record(time));
                let instruction = Instruction::Fault(fault);
                self.processes.iter_mut().for_each(|process| process.send_instruction(&instruction));
                return Ok(());
            }
            Step::CopyDisks(name) => {
                let mut rosters = self.processes.iter_mut().filter(|process| process.role == ProcessRole::Roster);
                return rosters.try_for_each(|process| process.save_disk(name)).context("cannot copy a disk");
            }
            Step::Kill(member)
            | Step::Drain(member)
            | Step::Pause(member)
            | Step::Resume(member)
            | Step::Restart(member, _) => member,
        };
        let Some(process) = self.processes.iter_mut().find(|process| process.has_member(member)) else { return Ok(()) };
        self.record.samples.extend(process.sample_usage(RunTime::ZERO + time));
        let signal = match step {
            Step::Kill(_) => Signal::Kill,
            Step::Drain(_) => Signal::Terminate,
            Step::Pause(_) => Signal::Stop,
            Step::Resume(_) => return Ok(process.send_signal(Signal::Continue)?),
            Step::Restart(_, disk) if process.condition == Condition::Terminating => {
                match disk {
                    Disk::Intact => {}
                    Disk::Empty => process.replace_disk(None)?,
                    Disk::Stale(name) => process.replace_disk(Some(name))?,
                }
                process.start(&self.executable)?;
                let faults = self.fault_scheduler.faults().iter().cloned().map(Instruction::Fault);
                faults.chain([Instruction::Start { origin: self.origin }]).for_each(|it| process.send_instruction(&it));
                self.display.print_event(time, &format!("restart {member}"));
                return Ok(());
            }
            _ => return Ok(()),
        };
        process.send_signal(signal)?;
        // The record states when the last target was really hit.
        let fault =
            self.fault_scheduler.faults().iter().rposition(|fault| fault.start <= time && fault.has_target(member));
        if let Some(FaultRecord { time, .. }) = fault.map(|index| &mut self.record.faults[index]) {
            *time = RunTime::ZERO + (get_instant() - self.origin);
        }
        Ok(())
    }

    /// Stops the processes and merges what they have recorded.
    fn collect_records(&mut self) -> anyhow::Result<()> {
        let deadline = get_instant() + EXIT_TIMEOUT;
        self.processes.iter_mut().try_for_each(Process::request_exit)?;
        while let Some(process) = self.processes.iter().find(|process| process.get_process_id().is_some()) {
            if get_instant() >= deadline {
                bail!("{} has not exited {EXIT_TIMEOUT:?} after the end of the run", process.name);
            }
            self.wait_for_children(deadline)?;
        }
        for path in self.processes.iter().flat_map(|process| &process.record_paths) {
            let record = File::open(path).and_then(|file| Record::read_from(BufReader::new(file)));
            self.record.merge(record.with_context(|| format!("cannot read {path:?}"))?);
        }
        self.record.keys.coalesce_runs();
        Ok(())
    }
}
