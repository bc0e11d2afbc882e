//! Resolves the targets of a scenario's faults, and turns the faults into steps for a driver.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};

use super::{DRAIN_TIMEOUT, Deployment, Member, Plan, create_generator};
use crate::record::{FaultRecord, RunTime};
use crate::scenario::{Action, Disk, Effect, Selector, TamperMode, Target};

/// A fault is announced this long before it starts, so that all processes apply it at the same time.
const ANNOUNCEMENT_LEAD: Duration = Duration::from_millis(100);
/// A forgery is announced earlier, so that the relay's colluder has the keys when it starts.
const FORGERY_LEAD: Duration = Duration::from_millis(1500);
const MAX_LISTED_TARGET_COUNT: usize = 5;

/// An event with resolved targets.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    /// The index of the event in the scenario.
    pub event_index: usize,
    /// What happens to each target.
    pub effect: Effect,
    /// When it starts.
    pub start: Duration,
    /// When it ends, unless it lasts until the run ends.
    pub end: Option<Duration>,
    /// The targets, sorted.
    pub targets: Vec<Member>,
    /// The other side of a partition, sorted. `None` is everyone.
    pub peers: Option<Vec<Member>>,
    /// The streams whose ingest relay is a target.
    pub ingest_streams: Vec<u32>,
}

impl Fault {
    /// Returns whether the fault applies at `time`.
    pub fn is_active(&self, time: Duration) -> bool {
        self.start <= time && self.end.is_none_or(|end| time < end)
    }

    /// Returns whether `member` is a target.
    pub fn has_target(&self, member: Member) -> bool {
        self.targets.binary_search(&member).is_ok()
    }

    /// Returns whether this is a partition that drops what `sender` sends to `receiver`.
    pub fn is_blocking(&self, sender: Member, receiver: Member) -> bool {
        let Effect::Partition { is_one_way } = self.effect else { return false };
        let is_cut = |target, peer| {
            self.has_target(target) && self.peers.as_ref().is_none_or(|peers| peers.binary_search(&peer).is_ok())
        };
        is_cut(sender, receiver) || !is_one_way && is_cut(receiver, sender)
    }

    /// Returns whether `member` forges frames, for which it needs a [`Colluder`](crate::actor::Colluder).
    pub fn is_forged_by(&self, member: Member) -> bool {
        is_forgery(&self.effect) && self.has_target(member)
    }

    /// Returns the entry of the run's record for a fault that was announced at `announcement_time`.
    pub fn create_record(&self, announcement_time: Duration) -> FaultRecord {
        let get_relay_index =
            |member: &Member| if let Member::Relay(index) = member { Some(*index as u16) } else { None };
        FaultRecord {
            event_index: self.event_index as u16,
            time: RunTime::ZERO + self.start.max(announcement_time),
            end_time: self.end.map(|end| RunTime::ZERO + end),
            relays: self.targets.iter().chain(self.peers.iter().flatten()).filter_map(get_relay_index).collect(),
            ingest_streams: self.ingest_streams.clone(),
            description: self.to_string(),
        }
    }

    fn is_disabling(&self) -> bool {
        matches!(self.effect, Effect::Kill(_) | Effect::Drain | Effect::Pause)
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let names: Vec<_> = self.targets.iter().take(MAX_LISTED_TARGET_COUNT).map(Member::to_string).collect();
        write!(formatter, "{} {}", <&str>::from(&self.effect), names.join(", "))?;
        match self.targets.len() - names.len() {
            0 => Ok(()),
            other_count => write!(formatter, " and {other_count} more"),
        }
    }
}

fn is_forgery(effect: &Effect) -> bool {
    matches!(effect, Effect::Tamper(tamper) if tamper.mode == TamperMode::Forge)
}

/// What a driver must do. A step for a process that is on another machine, or already in that state, is ignored.
#[derive(Clone, Debug, PartialEq)]
pub enum Step {
    /// Pass the fault to every server and generator, also to those that start later. They apply all other effects.
    Announce(Fault),
    /// Copy the disk of every roster node, for a later [`Disk::Stale`] with this time.
    CopyDisks(Duration),
    /// SIGKILL.
    Kill(Member),
    /// SIGTERM. Call [`FaultScheduler::handle_exit`] when the relay has exited.
    Drain(Member),
    /// SIGSTOP.
    Pause(Member),
    /// SIGCONT.
    Resume(Member),
    /// Start the process again, with this disk.
    Restart(Member, Disk),
}

enum Entry {
    Resolve(usize),
    Emit(Step),
}

/// The fault schedule of a run.
#[derive(Default)]
pub struct FaultScheduler {
    /// By time and then in the order of insertion.
    queue: BTreeMap<(Duration, usize), Entry>,
    insertion_count: usize,
    faults: Vec<Fault>,
    /// How long after its exit each draining relay restarts.
    restart_delays: BTreeMap<Member, Duration>,
}

impl FaultScheduler {
    /// Schedules the faults of `plan`.
    pub fn new(plan: &Plan) -> Self {
        let mut fault_scheduler = Self::default();
        for (index, event) in plan.scenario.events.iter().enumerate() {
            if let Action::Fault { effect, .. } = &event.action {
                if let Effect::Kill(Disk::Stale(time)) = effect {
                    fault_scheduler.schedule(*time, Entry::Emit(Step::CopyDisks(*time)));
                }
                let lead = if is_forgery(effect) { FORGERY_LEAD } else { ANNOUNCEMENT_LEAD };
                fault_scheduler.schedule(event.start.saturating_sub(lead), Entry::Resolve(index));
            }
        }
        fault_scheduler
    }

    fn schedule(&mut self, time: Duration, entry: Entry) {
        self.insertion_count += 1;
        self.queue.insert((time, self.insertion_count), entry);
    }

    /// Returns the faults that have been announced.
    pub fn faults(&self) -> &[Fault] {
        &self.faults
    }

    /// Returns the run time of the next step.
    pub fn poll_timeout(&self) -> Option<Duration> {
        self.queue.first_key_value().map(|((time, _), _)| *time)
    }

    /// Schedules the restart of a relay that has exited at `time` after [`Step::Drain`].
    pub fn handle_exit(&mut self, time: Duration, member: Member) {
        if let Some(delay) = self.restart_delays.remove(&member) {
            self.schedule(time + delay, Entry::Emit(Step::Restart(member, Disk::Intact)));
        }
    }

    /// Returns the next step that is due at `time`.
    ///
    /// `viewer_counts` has the current load of each relay. If it is empty, `relay:busiest` is drawn from the seed,
    /// and then every machine resolves the same targets.
    pub fn poll_step(
        &mut self,
        time: Duration,
        plan: &Plan,
        deployment: &Deployment,
        viewer_counts: &[u32],
    ) -> Option<Step> {
        let event_index = match self.queue.first_entry().filter(|entry| entry.key().0 <= time)?.remove() {
            Entry::Emit(step) => return Some(step),
            Entry::Resolve(event_index) => event_index,
        };
        let event = &plan.scenario.events[event_index];
        let Action::Fault { effect, target, peer } = &event.action else { unreachable!("only faults are scheduled") };
        let resolver = Resolver { plan, deployment, viewer_counts, faults: &self.faults, event_index };
        let targets = resolver.select_members(target, event.count, &[]);
        let is_hit = |stream: &u32| resolver.find_ingest(*stream).is_some_and(|relay| targets.contains(&relay));
        let fault = Fault {
            event_index,
            effect: effect.clone(),
            start: event.start,
            end: event.duration.map(|duration| event.start + duration),
            peers: peer.as_ref().map(|peer| resolver.select_members(peer, 1, &targets)),
            ingest_streams: match target {
                Target::Relay(_) => (0..plan.streams.len() as u32).filter(is_hit).collect(),
                _ => Vec::new(),
            },
            targets,
        };
        self.schedule_process_steps(&fault);
        self.faults.push(fault.clone());
        Some(Step::Announce(fault))
    }

    fn schedule_process_steps(&mut self, fault: &Fault) {
        for &member in fault.targets.iter().filter(|member| member.is_process()) {
            let (first_step, last_step) = match fault.effect {
                Effect::Kill(disk) => (Step::Kill(member), Some(Step::Restart(member, disk))),
                Effect::Pause => (Step::Pause(member), Some(Step::Resume(member))),
                Effect::Drain => {
                    self.restart_delays.extend(fault.end.map(|end| (member, end - fault.start)));
                    (Step::Drain(member), None)
                }
                _ => continue,
            };
            self.schedule(fault.start, Entry::Emit(first_step));
            if let Some((end, step)) = fault.end.zip(last_step) {
                self.schedule(end, Entry::Emit(step));
            }
        }
    }
}

/// Selects the members of one event.
struct Resolver<'a> {
    plan: &'a Plan,
    deployment: &'a Deployment,
    viewer_counts: &'a [u32],
    faults: &'a [Fault],
    event_index: usize,
}

impl Resolver<'_> {
    fn get_time(&self) -> Duration {
        self.plan.scenario.events[self.event_index].start
    }

    fn is_drain(&self) -> bool {
        matches!(self.plan.scenario.events[self.event_index].action, Action::Fault { effect: Effect::Drain, .. })
    }

    fn is_running(&self, member: Member) -> bool {
        let is_disabled =
            |fault: &Fault| fault.is_disabling() && fault.is_active(self.get_time()) && fault.has_target(member);
        !self.faults.iter().any(is_disabled)
    }

    fn rank_running_relays(&self, stream: u32) -> impl Iterator<Item = Member> {
        self.deployment.rank_relays(stream).into_iter().map(Member::Relay).filter(|relay| self.is_running(*relay))
    }

    fn find_ingest(&self, stream: u32) -> Option<Member> {
        self.rank_running_relays(stream).next()
    }

    fn shuffle_members(&self, members: impl Iterator<Item = Member>) -> Vec<Member> {
        let mut members: Vec<_> = members.collect();
        members.shuffle(&mut create_generator(self.plan.scenario.seed, "targets", self.event_index as u64));
        members
    }

    /// Returns the candidates of `selector`, best first.
    fn order_relays(&self, selector: Selector) -> Vec<Member> {
        let relay_count = self.plan.scenario.cluster.relay_count;
        let mut relays = self.shuffle_members((0..relay_count).map(Member::Relay));
        match selector {
            Selector::Random | Selector::All | Selector::Others => {}
            Selector::Busiest => relays.sort_by_key(|relay| match relay {
                Member::Relay(index) => Reverse(self.viewer_counts.get(*index as usize)),
                _ => Reverse(None),
            }),
            Selector::Zone => relays.sort_by_key(|relay| match relay {
                Member::Relay(index) => index.checked_rem(self.plan.scenario.cluster.zone_count),
                _ => None,
            }),
            Selector::Ingest => {
                let mut streams: Vec<_> = (0..self.plan.streams.len() as u32).collect();
                streams.sort_by_key(|stream| self.plan.streams[*stream as usize].rank);
                relays = streams.into_iter().filter_map(|stream| self.find_ingest(stream)).collect();
                relays.extend(self.rank_running_relays(0));
            }
            Selector::Interior => {
                // The root comes after the other parents, since `relay:ingest` selects it.
                let (parents, root) = (self.deployment.list_parent_relays(0), self.find_ingest(0));
                relays = self.rank_running_relays(0).collect();
                relays.sort_by_key(|relay| match Some(*relay) == root {
                    true => 1,
                    false if parents.contains(relay) => 0,
                    false => 2,
                });
            }
        }
        // Only its own machine knows when a drained relay is back. Repeated random drains make a rolling restart.
        let is_rolling = selector == Selector::Random && self.is_drain();
        relays.sort_by_key(|relay| {
            let drains = self.faults.iter().filter(|fault| fault.effect == Effect::Drain && fault.has_target(*relay));
            let is_back = |fault: &Fault| fault.end.is_some_and(|end| end + DRAIN_TIMEOUT <= self.get_time());
            (!drains.clone().all(is_back), if is_rolling { drains.count() } else { 0 })
        });
        relays
    }

    /// Returns up to `count` running members of `target` that are not in the sorted `excluded`.
    fn select_members(&self, target: &Target, count: u32, excluded: &[Member]) -> Vec<Member> {
        let (plan, time) = (self.plan, self.get_time());
        let candidates = match target {
            Target::Relay(selector) => self.order_relays(*selector),
            Target::RandomRoster | Target::AllRosters => {
                self.shuffle_members((0..plan.scenario.cluster.roster_count).map(Member::Roster))
            }
            Target::RandomDistributor | Target::AllDistributors => {
                self.shuffle_members((0..plan.scenario.cluster.distributor_count).map(Member::Distributor))
            }
            Target::Publisher(name) => plan.find_largest_stream(name).map(Member::Publisher).into_iter().collect(),
            Target::RandomViewer => {
                let present = (0..).zip(&plan.viewers).filter(|(_, viewer)| viewer.is_present(time));
                self.shuffle_members(present.map(|(index, _)| Member::Viewer(index)))
            }
            Target::RandomCaller => {
                let active = (0..).zip(&plan.calls).filter(|(_, call)| call.is_active(time));
                self.shuffle_members(active.flat_map(|(index, _)| [Member::Caller(index), Member::Listener(index)]))
            }
        };
        let is_exhaustive = matches!(
            target,
            Target::Relay(Selector::All) | Target::AllRosters | Target::AllDistributors | Target::Publisher(_)
        );
        let count = if *target == Target::Relay(Selector::Others) { u32::MAX } else { count };
        let mut members = std::collections::BTreeSet::new();
        for member in candidates {
            if is_exhaustive
                || members.len() < count as usize && self.is_running(member) && excluded.binary_search(&member).is_err()
            {
                members.insert(member);
            }
        }
        members.into_iter().collect()
    }
}
