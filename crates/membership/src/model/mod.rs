//! Checks every interleaving of some requests, a command and a data loss for one member.
//!
//! The requests run the real [`Planner`](crate::planner::Planner), and the command the real rules of its record. Each write
//! of a step lands on its own. A process that dies takes no further step, which is a path like any other, so every
//! property holds at any point. `release_0_4` is the design that this one has replaced, and fails.

mod actor;
mod release_0_4;
mod removal;
mod state;

use stateright::{Checker, HasDiscoveries, Model, Property, UniformChooser};

use self::actor::{Design, Task};
use self::state::State;
use crate::planner::Operation::{GetLink, ReplaceLink, SetStatus};
use crate::record::Status::{Active, Lapsed};

const VOIDS_EARLIER_LINKS: &str = "a confirmed lapse, replacement or removal voids the earlier links";
const STAYS_REMOVED: &str = "without a newer activation, no link plays after a confirmed lapse or removal";
const ADMITS_MEMBER: &str = "an activation that has followed every lapse and removal admits the member";
const KEEPS_LINK: &str = "the link of the newest activation or replacement stays valid";
const LISTS_HOLDER: &str = "the holder of a valid link does not count as removed";
const FINISHES: &str = "every task has finished";

/// The Unix time at the start.
const NOW: u32 = 1_800_000_000;

/// The states that random paths visit for each combination of three tasks.
const SAMPLED_STATE_COUNT: usize = 3000;

/// A task with the time of its host's clock.
type TimedTask = (Task, u32);

#[derive(Clone, Debug)]
struct MemberModel {
    design: Design,
    /// These run first, one after another.
    history: Vec<TimedTask>,
    /// These start at any time, and run concurrently.
    tasks: Vec<TimedTask>,
}

impl Model for MemberModel {
    type State = State;
    /// The index of an actor, and of the pending write that lands, if it has any.
    type Action = (usize, usize);

    fn init_states(&self) -> Vec<State> {
        let mut state = State::new(self.design, self.history.iter().chain(&self.tasks));
        (0..self.history.len()).for_each(|index| state.finish_actor(index));
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        actions.extend(state.list_actions());
    }

    fn next_state(&self, state: &State, (actor_index, write_index): Self::Action) -> Option<State> {
        let mut state = state.clone();
        state.advance_actor(actor_index, write_index);
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(VOIDS_EARLIER_LINKS, |_, state: &State| state.are_earlier_links_void()),
            Property::always(STAYS_REMOVED, |_, state: &State| state.stays_removed()),
            Property::always(ADMITS_MEMBER, |_, state: &State| state.admits_member()),
            Property::always(KEEPS_LINK, |_, state: &State| state.keeps_link()),
            Property::always(LISTS_HOLDER, |_, state: &State| state.lists_holder()),
            Property::sometimes(FINISHES, |_, state: &State| state.list_actions().next().is_none()),
        ]
    }
}

fn create_activation(time: u32, clock_time: u32) -> TimedTask {
    (Task::Request(SetStatus(Active, time)), clock_time)
}

fn create_lapse(time: u32, clock_time: u32) -> TimedTask {
    (Task::Request(SetStatus(Lapsed, time)), clock_time)
}

fn create_replacement(time: u32, clock_time: u32) -> TimedTask {
    (Task::Request(ReplaceLink(time)), clock_time)
}

/// Returns the pasts of a member who is active, lapsed, renewed, removed and readmitted by an activation.
fn list_histories() -> [Vec<TimedTask>; 5] {
    let (activation, lapse) = (create_activation(NOW - 900, NOW - 900), create_lapse(NOW - 800, NOW - 800));
    let (renewal, removal) = (create_activation(NOW - 700, NOW - 700), (Task::Removal, NOW - 800));
    [
        vec![activation],
        vec![activation, lapse],
        vec![activation, lapse, renewal],
        vec![activation, removal],
        vec![activation, removal, renewal],
    ]
}

/// Returns requests from instances whose clocks are right, 5 s ahead and 5 s behind, with events from before and after [`NOW`].
fn list_requests() -> Vec<TimedTask> {
    vec![
        (Task::Request(GetLink), NOW),
        create_activation(NOW - 60, NOW),
        create_activation(NOW + 30, NOW + 5),
        create_lapse(NOW - 120, NOW + 5),
        create_lapse(NOW - 30, NOW),
        create_replacement(NOW - 10, NOW + 5),
        create_replacement(NOW - 10, NOW - 5),
    ]
}

/// Returns every multiset of `count` requests.
fn list_combinations(count: usize) -> Vec<Vec<TimedTask>> {
    let requests = list_requests();
    let extend_indices = |combinations: Vec<Vec<usize>>, _| {
        let extend = |indices: &Vec<usize>| {
            let next_indices = indices.last().copied().unwrap_or(0)..requests.len();
            Vec::from_iter(next_indices.map(|index| [indices.as_slice(), &[index]].concat()))
        };
        combinations.iter().flat_map(extend).collect()
    };
    let combinations = (0..count).fold(vec![Vec::new()], extend_indices);
    combinations.into_iter().map(|indices| indices.into_iter().map(|index| requests[index]).collect()).collect()
}

/// Returns the number of states. With `max_state_count`, it takes random paths instead of all.
fn check_model(model: &MemberModel, max_state_count: Option<usize>) -> usize {
    let builder = model.clone().checker().finish_when(HasDiscoveries::AnyFailures);
    let (mut discoveries, state_count) = match max_state_count {
        None => {
            let checker = builder.spawn_dfs().join();
            (checker.discoveries(), checker.unique_state_count())
        }
        Some(count) => {
            (builder.target_state_count(count).spawn_simulation(1, UniformChooser).join().discoveries(), count)
        }
    };
    let has_finished = discoveries.remove(FINISHES).is_some();
    if let Some((property, path)) = discoveries.into_iter().next() {
        let states = Vec::from_iter(path.into_states().iter().map(State::describe));
        panic!("violated: {property}\n{model:?}\n{}", states.join("\n"));
    }
    assert!(has_finished, "{model:?}");
    state_count
}

/// Checks each history with `request_count` requests and `commands`. All paths of three tasks take many minutes, so
/// they are sampled unless the environment has `BLINDRELAY_FULL_MODEL`.
fn check_combinations(request_count: usize, commands: &[TimedTask]) {
    let is_complete = request_count + commands.len() < 3 || std::env::var_os("BLINDRELAY_FULL_MODEL").is_some();
    let mut state_count = 0;
    for history in list_histories() {
        for requests in list_combinations(request_count) {
            let tasks = [requests.as_slice(), commands].concat();
            let model = MemberModel { design: Design::Records, history: history.clone(), tasks };
            state_count += check_model(&model, (!is_complete).then_some(SAMPLED_STATE_COUNT));
        }
    }
    println!("{request_count} requests and {} commands: {state_count} states", commands.len());
}

#[test]
fn two_tasks_keep_every_property() {
    check_combinations(2, &[]);
    [NOW - 5, NOW, NOW + 5].into_iter().for_each(|clock_time| check_combinations(1, &[(Task::Removal, clock_time)]));
}

#[test]
fn two_requests_and_a_command_keep_every_property() {
    check_combinations(2, &[(Task::Removal, NOW)]);
}

#[test]
fn request_and_two_commands_keep_every_property() {
    check_combinations(1, &[(Task::Removal, NOW), (Task::Removal, NOW - 5)]);
}

#[test]
fn three_requests_keep_every_property() {
    check_combinations(3, &[]);
}

/// Returns the races in which the release 0.4.0 violates a property: the history, the concurrent tasks and that property.
fn list_known_races() -> [(Vec<TimedTask>, Vec<TimedTask>, &'static str); 5] {
    let [active, _, renewed, ..] = list_histories();
    let (removal, lapse) = ((Task::Removal, NOW), create_lapse(NOW - 120, NOW));
    [
        (renewed, vec![(Task::Request(GetLink), NOW), removal], STAYS_REMOVED),
        (active.clone(), vec![create_replacement(NOW - 10, NOW + 5), removal], STAYS_REMOVED),
        (active.clone(), vec![lapse, removal, create_activation(NOW - 60, NOW)], STAYS_REMOVED),
        (active.clone(), vec![create_activation(NOW + 30, NOW + 30), removal], STAYS_REMOVED),
        (active, vec![lapse, create_activation(NOW - 60, NOW)], KEEPS_LINK),
    ]
}

#[test]
fn release_0_4_fails_in_races_that_the_records_pass() {
    for (history, tasks, property) in list_known_races() {
        let model = MemberModel { design: Design::Release04, history, tasks };
        let builder = model.clone().checker().finish_when(HasDiscoveries::AnyOf([property].into()));
        builder.spawn_bfs().join().assert_any_discovery(property);
        println!("{} states", check_model(&MemberModel { design: Design::Records, ..model }, None));
    }
}

/// After the loss, the site resends a member's latest event while a list from any earlier time repeats its removal.
#[test]
fn recovery_in_any_order_keeps_every_property() {
    let replacement = create_replacement(NOW - 750, NOW - 750);
    let [active, lapsed, renewed, removed, readmitted] = list_histories();
    let replaced = vec![active[0], replacement, create_activation(NOW - 700, NOW - 700)];
    let removed_early = vec![create_activation(NOW - 700, NOW - 900), (Task::Removal, NOW - 800)];
    for history in [active, lapsed, renewed, removed, readmitted, replaced, removed_early] {
        let mut events = history.iter().filter(|(task, _)| matches!(task, Task::Request(SetStatus(..))));
        let resent_event = (events.next_back().unwrap().0, NOW + 1);
        for list_index in 1..=history.len() {
            let mut history = history.clone();
            history.insert(list_index, (Task::Listing, NOW));
            history.push((Task::DataLoss, NOW));
            let tasks = vec![resent_event, resent_event, (Task::Request(GetLink), NOW + 1), (Task::Recovery, NOW + 2)];
            let model = MemberModel { design: Design::Records, history, tasks };
            println!("{} states", check_model(&model, None));
        }
    }
}
