//! Explores every order of deliveries, fsyncs and crashes around one removal, on the real state machines.
//!
//! The model supplies only the network, the disks and the generation's `valid_until` rule. Each defect is injected
//! there too, and shows that the model finds the fault that the corresponding rule prevents.

mod reader;
mod state;

use blindrelay_proto::{StreamId, SubscriberId};
use stateright::{Checker, HasDiscoveries, Model, Property, UniformChooser};

use self::state::{Action, Exchange, State, VALIDITY};
use super::quorum::get_majority;

const CHANNEL: StreamId = StreamId([1; 16]);
const SUBSCRIBER: SubscriberId = SubscriberId([2; 16]);

const DURABLE: &str = "every majority of serving nodes has a confirmed removal";
const LOCKED_OUT: &str = "the removed subscriber's generation expires within 2.5 s of the confirmation";
const ADMITTED: &str = "the subscriber is admitted, and then its generation freezes";
const RECOVERED: &str = "the removal is confirmed, and all nodes serve after the last crash";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Defect {
    /// The network answers a recovery's second round with the reply of its first.
    OneRoundRecovery,
    /// The network answers a write's second round with the boot ID of its first.
    OneRoundWrite,
    /// A node's crash vector keeps naming a peer's instance after it has answered a later one.
    StaleCrashVector,
    /// The publisher extends a generation after a revocation.
    NoFreeze,
    /// The publisher admits the subscriber without waiting for its lookup.
    AdmissionBeforeLookup,
    /// A new feed counts for the subscribers that the publisher looked up on other feeds.
    NoRepeatedLookup,
    /// A wiped node takes itself for a new one.
    UndetectedLoss,
    /// A read returns the highest register without writing it back.
    NoWriteBack,
    /// A node reports a register as stored before its fsync.
    UnstoredRead,
    /// A read trusts equal replies without a second round.
    OneRoundRead,
    /// A restored publisher skips the revocations that it acknowledged after its snapshot.
    SkippedFeedGap,
}

#[derive(Clone, Copy, Debug)]
struct RosterModel {
    node_count: usize,
    /// The nodes from this slot on never get the write, never crash and answer at once, which keeps five nodes tractable.
    first_passive_slot: usize,
    max_crash_count: usize,
    max_probe_count: u8,
    /// Whether a reply can be delayed. Otherwise only requests can.
    has_slow_replies: bool,
    /// Whether an fsync takes time, and a crash can keep the disk. Otherwise every crash wipes it.
    has_slow_disks: bool,
    /// Whether first-round replies have crash vectors. Those of the release 0.4.0 have none.
    has_crash_vectors: bool,
    /// Starts with the removal confirmed on the lowest majority, whose nodes are then wiped in slot order.
    is_confirmed: bool,
    /// Whether a majority of the disks can be wiped at the same time.
    has_majority_wipes: bool,
    /// With a value, the channel has earlier removals, of which an empty feed gets this many with each probe, and the
    /// subscriber joins at any time. Otherwise it joins at the start.
    history_page_count: Option<usize>,
    /// Whether a read runs beside the write, and confirms the removal if it reports it.
    has_reader: bool,
    /// Whether the publisher's memory is saved once, and restored any number of times.
    has_publisher_snapshot: bool,
    defect: Option<Defect>,
}

impl Model for RosterModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::new(self);
        while self.is_confirmed && state.confirmation_time.is_none() {
            let slot = (0..get_majority(self.node_count)).find(|slot| state.write_exchanges[*slot] != Exchange::Idle);
            state.apply_action(self, Action::DeliverWrite(slot.expect("the write makes progress")));
        }
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend(state.list_syncs().into_iter().map(|(slot, peer)| Action::DeliverSync(slot, peer)));
        let stale_count = state.machines.iter().filter(|machine| machine.is_stale).count();
        for (slot, machine) in state.machines.iter().enumerate().take(self.first_passive_slot) {
            match state.write_exchanges[slot] {
                Exchange::Request(_) if !machine.is_serving() => {}
                Exchange::Idle => {}
                _ => actions.push(Action::DeliverWrite(slot)),
            }
            let has_read = state.reader.as_ref().is_some_and(|reader| reader.requests[slot].is_some());
            actions.extend((has_read && machine.is_serving()).then_some(Action::DeliverRead(slot)));
            actions.extend(machine.unsynced.as_ref().map(|_| Action::Fsync(slot)));
            // All nodes start alike, so numbering them in the order of their first crash loses no history.
            let is_next = if self.is_confirmed { slot == state.crash_count } else { slot <= state.crash_count };
            if is_next && state.crash_count < self.max_crash_count {
                let is_minority = stale_count + usize::from(!machine.is_stale) < get_majority(self.node_count);
                actions
                    .extend((is_minority || self.has_majority_wipes).then_some(Action::Crash { slot, is_wiped: true }));
                actions.extend(self.has_slow_disks.then_some(Action::Crash { slot, is_wiped: false }));
            }
            if state.publisher.probes[slot].is_some() && (!state.publisher.is_frozen || self.has_publisher_snapshot) {
                actions.extend([0, 3].map(|max_entry_count| Action::AnswerProbe { slot, max_entry_count }));
            }
        }
        actions.extend((state.publisher.probe_count < self.max_probe_count).then_some(Action::SendProbes));
        actions.extend((!state.publisher.has_joined).then_some(Action::Join));
        let action = if state.publisher_snapshot.is_some() { Action::RestorePublisher } else { Action::SavePublisher };
        actions.extend(self.has_publisher_snapshot.then_some(action));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        state.apply_action(self, action);
        while let Some((slot, peer)) = state.list_syncs().into_iter().find(|(_, peer)| *peer >= self.first_passive_slot)
        {
            state.apply_action(self, Action::DeliverSync(slot, peer));
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(DURABLE, |model, state| {
                let hiding_count = state.machines.iter().filter(|machine| machine.is_hiding_removal()).count();
                let is_stored =
                    model.has_majority_wipes || state.machines.iter().any(|machine| machine.has_stored_removal());
                state.confirmation_time.is_none() || (is_stored && hiding_count < get_majority(model.node_count))
            }),
            Property::<Self>::always(LOCKED_OUT, |_, state| {
                let valid_until = state.publisher.valid_until;
                !state.publisher.is_admitted
                    || state.confirmation_time.is_none_or(|time| valid_until <= time + VALIDITY)
            }),
            Property::<Self>::sometimes(RECOVERED, |model, state| {
                state.confirmation_time.is_some()
                    && state.crash_count == model.max_crash_count
                    && state.machines.iter().all(|machine| machine.is_serving())
            }),
            Property::<Self>::sometimes(ADMITTED, |model, state| {
                model.max_probe_count == 0 || (state.publisher.is_frozen && state.publisher.is_admitted)
            }),
        ]
    }
}

impl RosterModel {
    fn check_all_states(self) {
        let checker = self.checker().threads(2).finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
        println!("{self:?}: {} states", checker.unique_state_count());
        checker.assert_properties();
    }

    fn check_both_write_rules(self) {
        for has_crash_vectors in [false, true] {
            Self { has_crash_vectors, ..self }.check_all_states();
        }
    }

    fn expect_violation(self, defect: Defect, property: &'static str) {
        let model = Self { defect: Some(defect), ..self };
        let condition = HasDiscoveries::AnyOf([property].into());
        let path = model.checker().finish_when(condition).spawn_dfs().join().assert_any_discovery(property);
        println!("{defect:?}: {:?}", path.into_actions());
    }
}

const THREE_NODES: RosterModel = RosterModel {
    node_count: 3,
    first_passive_slot: 3,
    max_crash_count: 1,
    max_probe_count: 0,
    has_slow_replies: false,
    has_slow_disks: false,
    has_crash_vectors: false,
    is_confirmed: false,
    has_majority_wipes: false,
    history_page_count: None,
    has_reader: false,
    has_publisher_snapshot: false,
    defect: None,
};
const THREE_WIPES_OF_FIVE: RosterModel =
    RosterModel { node_count: 5, max_crash_count: 3, is_confirmed: true, ..THREE_NODES };
const PROBED: RosterModel = RosterModel { max_probe_count: 2, ..THREE_NODES };
const LOOKED_UP: RosterModel =
    RosterModel { max_probe_count: 3, max_crash_count: 0, history_page_count: Some(0), ..THREE_NODES };
const RESTARTED: RosterModel = RosterModel {
    node_count: 1,
    first_passive_slot: 1,
    max_crash_count: 1,
    max_probe_count: 6,
    has_slow_disks: true,
    ..LOOKED_UP
};
const READ: RosterModel = RosterModel { has_reader: true, has_slow_disks: true, ..THREE_NODES };
const RESTORED: RosterModel =
    RosterModel { has_publisher_snapshot: true, max_crash_count: 0, max_probe_count: 5, ..RESTARTED };
const MAJORITY_WIPES: RosterModel = RosterModel { max_crash_count: 2, has_majority_wipes: true, ..THREE_NODES };

#[test]
fn write_to_three_nodes_survives_two_crashes_with_unsynced_writes() {
    RosterModel { max_crash_count: 2, has_slow_disks: true, ..THREE_NODES }.check_all_states();
}

#[test]
fn write_with_crash_vectors_survives_two_crashes_with_unsynced_writes() {
    RosterModel { max_crash_count: 2, has_slow_disks: true, has_crash_vectors: true, ..THREE_NODES }.check_all_states();
}

#[test]
fn write_to_three_nodes_survives_a_crash_with_delayed_replies() {
    RosterModel { has_slow_replies: true, has_slow_disks: true, ..THREE_NODES }.check_both_write_rules();
}

#[test]
fn write_to_five_nodes_survives_two_concurrent_wipes() {
    RosterModel { node_count: 5, max_crash_count: 2, ..THREE_NODES }.check_both_write_rules();
}

#[test]
fn stale_crash_vector_loses_a_removal() {
    for model in [THREE_NODES, READ] {
        RosterModel { has_crash_vectors: true, ..model }.expect_violation(Defect::StaleCrashVector, DURABLE);
    }
}

#[test]
fn random_histories_of_five_unrestricted_nodes_keep_both_properties() {
    let model = RosterModel {
        node_count: 5,
        first_passive_slot: 5,
        max_crash_count: 6,
        max_probe_count: 4,
        has_slow_replies: true,
        has_slow_disks: true,
        ..THREE_NODES
    };
    for model in [model, RosterModel { has_crash_vectors: true, ..model }] {
        let checker = model.checker().target_state_count(200_000).spawn_simulation(1, UniformChooser).join();
        checker.assert_no_discovery(DURABLE);
        checker.assert_no_discovery(LOCKED_OUT);
        checker.assert_any_discovery(RECOVERED);
    }
}

#[test]
fn removal_on_five_nodes_survives_three_overlapping_wipes() {
    THREE_WIPES_OF_FIVE.check_all_states();
}

#[test]
fn generation_expires_in_time_despite_a_wipe() {
    PROBED.check_both_write_rules();
}

#[test]
fn one_round_recovery_loses_a_removal_with_five_nodes() {
    THREE_WIPES_OF_FIVE.expect_violation(Defect::OneRoundRecovery, DURABLE);
}

#[test]
fn one_round_write_loses_a_removal() {
    THREE_NODES.expect_violation(Defect::OneRoundWrite, DURABLE);
}

#[test]
fn generation_without_a_freeze_outlives_the_removal() {
    PROBED.expect_violation(Defect::NoFreeze, LOCKED_OUT);
}

#[test]
fn lookups_lock_out_a_subscriber_who_joins_at_any_time() {
    LOOKED_UP.check_all_states();
}

#[test]
fn lookups_lock_out_a_subscriber_while_the_history_arrives() {
    RosterModel { history_page_count: Some(1), max_probe_count: 5, ..RESTARTED }.check_all_states();
}

#[test]
fn lookups_are_repeated_after_a_restart_of_the_only_node() {
    RESTARTED.check_all_states();
}

#[test]
fn random_histories_with_lookups_and_wipes_keep_both_properties() {
    for history_page_count in [Some(0), Some(1)] {
        let model = RosterModel { max_crash_count: 3, max_probe_count: 12, history_page_count, ..THREE_NODES };
        let checker = model.checker().target_state_count(200_000).spawn_simulation(1, UniformChooser).join();
        checker.assert_no_discovery(DURABLE);
        checker.assert_no_discovery(LOCKED_OUT);
        checker.assert_any_discovery(ADMITTED);
    }
}

#[test]
fn admission_before_the_lookup_outlives_the_removal() {
    LOOKED_UP.expect_violation(Defect::AdmissionBeforeLookup, LOCKED_OUT);
}

#[test]
fn new_feed_without_the_earlier_lookups_hides_the_removal() {
    RESTARTED.expect_violation(Defect::NoRepeatedLookup, LOCKED_OUT);
}

#[test]
fn roster_with_a_majority_of_wiped_disks_never_hides_a_removal() {
    MAJORITY_WIPES.check_both_write_rules();
}

#[test]
fn undetected_loss_of_a_majority_hides_a_removal() {
    MAJORITY_WIPES.expect_violation(Defect::UndetectedLoss, DURABLE);
}

#[test]
fn removal_that_a_read_reports_survives_a_crash_or_wipe() {
    READ.check_both_write_rules();
}

#[test]
fn read_without_any_one_of_its_rules_reports_a_removal_that_is_not_durable() {
    READ.expect_violation(Defect::NoWriteBack, DURABLE);
    READ.expect_violation(Defect::UnstoredRead, DURABLE);
    RosterModel { has_slow_disks: false, ..READ }.expect_violation(Defect::OneRoundRead, DURABLE);
}

#[test]
fn restored_publisher_locks_out_the_subscriber() {
    for history_page_count in [None, Some(0), Some(1)] {
        RosterModel { history_page_count, ..RESTORED }.check_all_states();
    }
}

#[test]
fn skipped_gap_in_a_feed_hides_the_removal() {
    RESTORED.expect_violation(Defect::SkippedFeedGap, LOCKED_OUT);
}
