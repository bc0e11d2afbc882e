//! The registers, the actors and what they have answered, and the properties of that history.

use blindrelay_client::admin::MemberField::{self, Activation, GapSerial};
use blindrelay_client::admin::{Register, SubscriberState};
use blindrelay_proto::Serial;

use super::actor::{Design, Process, Task};
use super::release_0_4::LeaseRequest;
use super::removal::RemovalStage;
use super::{NOW, TimedTask};
use crate::planner::{Decision, Operation, Planner, Step};
use crate::record::{Record, Status};

/// No task needs more steps while it runs alone.
const MAX_STEP_COUNT: usize = 40;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Actor {
    task: Task,
    clock_time: u32,
    /// `None` before the start and after the answer.
    process: Option<Process>,
    /// The writes that have not landed.
    step: Step,
    has_started: bool,
    /// The actors that had answered at the start, as a bit mask.
    predecessors: u16,
    /// The latest activation that was recorded at the start.
    known_activation_time: u32,
    answer: Option<Decision>,
}

impl Actor {
    fn get_event_time(&self, expected_status: Status) -> Option<u32> {
        match self.task {
            Task::Request(Operation::SetStatus(status, time)) if status == expected_status => Some(time),
            _ => None,
        }
    }

    fn follows(&self, index: usize) -> bool {
        self.predecessors >> index & 1 == 1
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    design: Design,
    record: Record,
    /// The fields when the administrator's list last copied them.
    listed: Record,
    actors: Vec<Actor>,
}

impl State {
    pub fn new<'a>(design: Design, tasks: impl Iterator<Item = &'a TimedTask>) -> Self {
        let actors = tasks.map(|&task| create_actor(task)).collect();
        Self { design, record: Record::default(), listed: Record::default(), actors }
    }

    pub fn describe(&self) -> String {
        let entries = MemberField::ALL.map(|field| (field, self.record.get_register(field)));
        let entries = entries.into_iter().filter(|(_, register)| *register != Register::default());
        let describe_entry = |(field, Register { revoked_serial, state }): (_, Register)| {
            format!("{field:?} {} {state:?}", i64::from(revoked_serial.0) - i64::from(NOW))
        };
        let answers = Vec::from_iter(self.actors.iter().map(|actor| (actor.has_started, actor.answer)));
        format!("{:?} {answers:?}", Vec::from_iter(entries.map(describe_entry)))
    }

    pub fn list_actions(&self) -> impl Iterator<Item = (usize, usize)> {
        let running = self.actors.iter().enumerate().filter(|(_, actor)| actor.answer.is_none());
        running.flat_map(|(index, actor)| (0..actor.step.writes.len().max(1)).map(move |write| (index, write)))
    }

    pub fn finish_actor(&mut self, index: usize) {
        (0..MAX_STEP_COUNT).for_each(|_| _ = self.actors[index].answer.is_none().then(|| self.advance_actor(index, 0)));
        assert!(self.actors[index].answer.is_some(), "actor {index} does not finish: {}", self.describe());
    }

    fn start_actor(&mut self, index: usize) {
        let Actor { task, clock_time, .. } = self.actors[index];
        let process = match (task, self.design) {
            (Task::Request(operation), Design::Records) => Some(Process::Request(Planner::new(operation, clock_time))),
            (Task::Request(operation), Design::Release04) => Some(Process::LeaseRequest(LeaseRequest::new(operation))),
            (Task::Removal, Design::Records) => Some(Process::Removal(RemovalStage::WriteRecord(Serial(clock_time)))),
            (Task::Removal, Design::Release04) => Some(Process::LeaseRemoval(self.record.get_subscriber(), 0)),
            (Task::Recovery, _) => Some(Process::Recovery(self.listed, 0, Serial(0))),
            (Task::Listing, _) => {
                self.listed = self.record;
                None
            }
            (Task::DataLoss, _) => {
                self.record = Record::default();
                self.record.merge_entries([GapSerial.create_entry(clock_time + 1)]);
                None
            }
        };
        let predecessors = self.iterate_answered().map(|(index, _)| 1 << index).sum();
        let actor = &mut self.actors[index];
        (actor.has_started, actor.process, actor.predecessors) = (true, process, predecessors);
        actor.known_activation_time = if task == Task::Removal { self.record.get_value(Activation) } else { 0 };
        actor.step.decision = process.is_none().then_some(Decision::Unknown);
    }

    pub fn advance_actor(&mut self, index: usize, write_index: usize) {
        if !self.actors[index].has_started {
            self.start_actor(index);
        }
        let actor = &mut self.actors[index];
        if !actor.step.writes.is_empty() {
            self.record.merge_entries([actor.step.writes.remove(write_index)]);
        } else if let Some(process) = &mut actor.process {
            actor.step = process.plan_step(&self.record, actor.clock_time);
        }
        // A step that reads nothing needs no action of its own.
        if let Some(process @ Process::Removal(RemovalStage::WriteRecord(_) | RemovalStage::Write(..))) =
            &mut actor.process
            && (actor.step.writes.is_empty() && actor.step.decision.is_none())
        {
            actor.step = process.plan_step(&self.record, actor.clock_time);
        }
        if actor.step.writes.is_empty() && actor.step.decision.is_some() {
            (actor.answer, actor.process) = (actor.step.decision, None);
        }
    }

    fn iterate_started(&self) -> impl Iterator<Item = (usize, &Actor)> + Clone {
        self.actors.iter().enumerate().filter(|(_, actor)| actor.has_started)
    }

    fn iterate_answered(&self) -> impl Iterator<Item = (usize, &Actor)> + Clone {
        self.iterate_started().filter(|(_, actor)| actor.answer.is_some())
    }

    /// Returns the actors that have answered with a link that plays.
    fn iterate_holders(&self) -> impl Iterator<Item = (usize, &Actor)> {
        let revoked_serial = self.record.get_subscriber().revoked_serial;
        self.iterate_answered()
            .filter(move |(_, actor)| matches!(actor.answer, Some(Decision::Active(serial)) if serial > revoked_serial))
    }

    /// Returns whether a request for the link, while all other actors are paused, gets one that plays.
    fn probe_link(&self) -> bool {
        let (mut state, index) = (self.clone(), self.actors.len());
        state.actors.push(create_actor((Task::Request(Operation::GetLink), NOW)));
        state.finish_actor(index);
        state.iterate_holders().any(|(holder_index, _)| holder_index == index)
    }

    /// Returns whether the data loss, if there was one, has been followed by the recovery and by a resent event.
    fn has_recovered(&self) -> bool {
        let find_index = |task| self.iterate_answered().find(|(_, actor)| actor.task == task).map(|(index, _)| index);
        find_index(Task::DataLoss).is_none_or(|loss_index| {
            let is_resent = |actor: &Actor| {
                actor.follows(loss_index) && matches!(actor.task, Task::Request(Operation::SetStatus(..)))
            };
            find_index(Task::Recovery).is_some() && self.iterate_answered().any(|(_, actor)| is_resent(actor))
        })
    }

    /// A removal that the list has not seen is lost with the roster's data.
    fn is_lost(&self, index: usize) -> bool {
        let is_followed_by = |task| self.iterate_started().any(|(_, actor)| actor.task == task && actor.follows(index));
        self.actors[index].task == Task::Removal && is_followed_by(Task::DataLoss) && !is_followed_by(Task::Listing)
    }

    pub fn are_earlier_links_void(&self) -> bool {
        let is_replacement = |actor: &Actor| matches!(actor.task, Task::Request(Operation::ReplaceLink(_)));
        let voids_link = |actor: &Actor, holder_index| match (actor.task, actor.answer) {
            (Task::Removal | Task::Request(Operation::SetStatus(..)), Some(Decision::Lapsed)) => {
                actor.follows(holder_index)
            }
            // A repetition replaces nothing again.
            (_, Some(Decision::Active(_))) if is_replacement(actor) => {
                self.iterate_started().all(|(_, other)| other.task != actor.task || other.follows(holder_index))
            }
            _ => false,
        };
        let is_voided = |holder_index| self.iterate_answered().any(|(_, actor)| voids_link(actor, holder_index));
        !self.has_recovered() || !self.iterate_holders().any(|(holder_index, _)| is_voided(holder_index))
    }

    pub fn stays_removed(&self) -> bool {
        let activation_times = self.iterate_started().filter_map(|(_, actor)| actor.get_event_time(Status::Active));
        let activation_time = activation_times.max().unwrap_or(0);
        let is_final = |(index, actor): (usize, &Actor)| match actor.task {
            Task::Removal => {
                !self.is_lost(index) && activation_time <= actor.clock_time.max(actor.known_activation_time)
            }
            _ => actor.get_event_time(Status::Lapsed).is_some_and(|time| activation_time <= time),
        };
        !(self.has_recovered() && self.iterate_answered().any(is_final))
            || (self.iterate_holders().next().is_none() && !self.probe_link())
    }

    /// Returns whether `actor` is an activation that is newer than every lapse, and whose every delivery has followed every removal.
    fn is_final_activation(&self, actor: &Actor) -> bool {
        actor.get_event_time(Status::Active).is_some_and(|time| {
            let deliveries = self.iterate_started().filter(|(_, other)| other.task == actor.task);
            // A removal's time includes the lead of the clocks of the earlier requests.
            let is_later = |actor: &Actor| time > actor.clock_time + 10;
            self.iterate_started().all(|(index, other)| match other.task {
                Task::Removal => is_later(other) && deliveries.clone().all(|(_, delivery)| delivery.follows(index)),
                _ => other.get_event_time(Status::Lapsed).is_none_or(|lapse_time| lapse_time < time),
            })
        })
    }

    pub fn admits_member(&self) -> bool {
        !(self.has_recovered() && self.iterate_answered().any(|(_, actor)| self.is_final_activation(actor)))
            || self.probe_link()
    }

    pub fn keeps_link(&self) -> bool {
        let is_kept = |(index, holder): (usize, &Actor)| {
            let mut known = self.iterate_answered().filter(|(other, _)| *other == index || holder.follows(*other));
            let is_settled = |(_, actor): (usize, &Actor)| match actor.task {
                Task::Request(Operation::ReplaceLink(_)) => (known.clone())
                    .any(|(_, other)| other.task == actor.task && matches!(other.answer, Some(Decision::Active(_)))),
                Task::DataLoss => known.clone().any(|(_, other)| other.task == actor.task),
                _ => true,
            };
            self.iterate_started().all(is_settled) && known.any(|(_, actor)| self.is_final_activation(actor))
        };
        let mut holders =
            self.iterate_answered().filter(|(_, actor)| matches!(actor.answer, Some(Decision::Active(_))));
        holders.all(|holder| !is_kept(holder) || self.iterate_holders().any(|(index, _)| index == holder.0))
    }

    pub fn lists_holder(&self) -> bool {
        // `subscriber sync` reads both.
        let register = self.record.get_subscriber();
        register.state != SubscriberState::Removed
            || self.record.get_value(MemberField::IssuedSerial) > register.revoked_serial.0
            || self.iterate_holders().next().is_none()
    }
}

fn create_actor((task, clock_time): TimedTask) -> Actor {
    Actor {
        task,
        clock_time,
        process: None,
        step: Step { writes: Vec::new(), decision: None },
        has_started: false,
        predecessors: 0,
        known_activation_time: 0,
        answer: None,
    }
}
