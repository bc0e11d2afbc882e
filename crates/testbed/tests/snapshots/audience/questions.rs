//! Questions at the embedded distributor, and at external ones.

use blindrelay_client::node::audience::QuestionState::{Muted, Queued, Received, Sending, TooFrequent};
use blindrelay_client::node::audience::{AskError, TextError};
use blindrelay_testbed::plan::Member;

use super::network::Network;

const DISTRIBUTOR_COUNTS: [u16; 2] = [0, 2];

#[test]
fn question_is_queued_received_and_limited_for_each_ticket() {
    for distributor_count in DISTRIBUTOR_COUNTS {
        let mut network = Network::start_with_questions(distributor_count, 1);
        network.add_viewer(0);
        network.run_for(3);
        assert!(matches!(network.ask_question(0, &"a".repeat(301)), Err(AskError::Text(TextError::TooLong { .. }))));
        let text = "😀".repeat(300);
        network.ask_question(0, &text).unwrap();
        assert_eq!(network.ask_question(0, "Second"), Err(AskError::Pending));
        network.run_for(2);
        assert_eq!(network.viewers[0].list_question_states(), [Sending, Queued, Received]);
        let question = network.questions.as_mut().and_then(Vec::pop).unwrap();
        assert_eq!((question.asker, question.text), (network.deployment.get_subscriber(0), text));

        assert_eq!(network.ask_question(0, "Second"), Err(AskError::TooFrequent));
        network.ask_question(1, "From another device").unwrap();
        network.run_for(10);
        assert_eq!(network.viewers[1].list_question_states(), [Sending, TooFrequent]);
        network.ask_question(0, "Second").unwrap();
        network.run_for(2);
        assert_eq!(network.take_questions(), ["Second"]);
    }
}

#[test]
fn muted_asker_is_refused_until_it_is_unmuted() {
    for distributor_count in DISTRIBUTOR_COUNTS {
        let mut network = Network::start_with_questions(distributor_count, 1);
        for (is_muted, text) in [(true, "Spam"), (false, "Sorry")] {
            network.publisher.set_muted(network.deployment.get_subscriber(0), is_muted);
            network.ask_question(0, text).unwrap();
            network.run_for(2);
            let expected_error = if is_muted { AskError::Muted } else { AskError::TooFrequent };
            assert_eq!(network.ask_question(0, text), Err(expected_error));
            network.run_for(10);
        }
        assert_eq!(network.viewers[0].list_question_states(), [Sending, Queued, Muted, Sending, Queued, Received]);
        assert_eq!(network.take_questions(), ["Sorry"]);
    }
}

#[test]
fn question_is_not_reported_as_closed_while_its_state_is_unknown() {
    let mut network = Network::start_with_questions(2, 1);
    network.ask_question(0, "Why?").unwrap();
    // The question has left, and its state is lost.
    network.run_for_ms(20);
    network.cut_viewer_from_relay();
    network.run_outage(Some(0), 2000);
    assert_eq!(network.take_questions(), ["Why?"]);
    network.edit_info(|info| info.accepts_questions = false);
    network.run_outage(Some(0), 5000);
    network.run_for(40);
    assert_eq!(network.viewers[0].list_question_states(), [Sending, Received]);
}

#[test]
fn asker_learns_of_a_receipt_that_was_lost_with_its_relay() {
    for distributor_count in DISTRIBUTOR_COUNTS {
        let mut network = Network::start_with_questions(distributor_count, 1);
        network.questions = None;
        network.ask_question(0, "Why?").unwrap();
        network.run_for(2);
        network.cut_viewer_from_relay();
        network.questions = Some(Vec::new());
        network.run_for(20);
        assert_eq!(network.viewers[0].list_question_states(), [Sending, Queued, Received]);
    }
}

/// Queues a question of each viewer, while the publisher pulls none.
fn queue_questions(network: &mut Network) {
    network.edit_info(|info| info.accepts_questions = false);
    (0..network.viewers.len()).for_each(|index| network.ask_question(index, &index.to_string()).unwrap());
    network.run_for(2);
    for viewer in &network.viewers {
        assert_eq!(viewer.list_question_states(), [Sending, Queued]);
    }
    assert!(network.take_questions().is_empty());
}

#[test]
fn removed_subscriber_cannot_ask_and_loses_its_queued_question() {
    for distributor_count in DISTRIBUTOR_COUNTS {
        let mut network = Network::start_with_questions(distributor_count, 2);
        queue_questions(&mut network);
        assert_eq!(network.ask_question(1, "While closed"), Err(AskError::Closed));
        network.add_viewer(2);
        network.remove_subscriber(0);
        network.run_for(3);
        network.edit_info(|info| info.accepts_questions = true);
        network.run_for(3);
        // This viewer does not learn of its removal, and asks with its old session.
        network.stopped_viewer = Some(2);
        network.remove_subscriber(2);
        network.run_for_ms(1500);
        network.stopped_viewer = None;
        network.ask_question(2, "After the removal").unwrap();
        network.run_for(15);
        assert_eq!(network.take_questions(), ["1"]);
        assert!(!network.viewers[2].list_question_states().contains(&Queued));
        assert_eq!(network.ask_question(0, "Again"), Err(AskError::Closed));
    }
}

#[test]
fn unread_question_is_not_shown_after_its_removal_or_while_questions_are_closed() {
    for distributor_count in DISTRIBUTOR_COUNTS {
        let mut network = Network::start_with_questions(distributor_count, 2);
        network.questions = None;
        (0..2).for_each(|index| network.ask_question(index, &index.to_string()).unwrap());
        network.run_for(2);
        assert_eq!(network.publisher.list_questions().count(), 2);
        network.remove_subscriber(0);
        network.run_for(3);
        assert!(network.publisher.list_questions().all(|question| question.text == "1"), "a removed asker is shown");
        network.run_for(20);
        network.edit_info(|info| info.accepts_questions = false);
        assert_eq!(network.publisher.take_question(), None);
        network.questions = Some(Vec::new());
        network.run_for(5);
        assert!(network.take_questions().is_empty());
        network.edit_info(|info| info.accepts_questions = true);
        network.run_for(5);
        assert_eq!(network.take_questions(), ["1"]);
        assert_eq!(network.viewers[1].list_question_states(), [Sending, Queued, Received]);
    }
}

#[test]
fn late_confirmation_of_a_question_is_not_followed_by_a_repeat() {
    let mut network = Network::start_with_questions(2, 1);
    network.questions = None;
    network.ask_question(0, "Why?").unwrap();
    network.run_for(2);
    let question = network.publisher.list_questions().next().unwrap().clone();
    network.edit_info(|info| info.accepts_questions = false);
    network.run_for(5);
    network.publisher.confirm_question(question.asker, &question.text);
    network.questions = Some(Vec::new());
    network.edit_info(|info| info.accepts_questions = true);
    network.run_for(5);
    assert!(network.take_questions().is_empty());
    assert_eq!(network.viewers[0].list_question_states(), [Sending, Queued, Received]);
}

#[test]
fn external_queue_outlasts_the_asker_and_the_publisher() {
    let mut network = Network::start_with_questions(2, 1);
    queue_questions(&mut network);
    network.viewers[0].node.leave(network.now);
    network.restart_publisher(network.deployment.issue_publisher(0));
    network.edit_info(|info| info.accepts_questions = true);
    network.run_for(6);
    assert_eq!(network.take_questions(), ["0"]);
}

#[test]
fn asker_repeats_a_question_whose_queue_was_lost() {
    for distributor_count in DISTRIBUTOR_COUNTS {
        let mut network = Network::start_with_questions(distributor_count, 1);
        queue_questions(&mut network);
        network.restart_distributors();
        network.restart_publisher(network.deployment.issue_publisher(0));
        network.edit_info(|info| info.accepts_questions = true);
        network.run_for(30);
        assert_eq!(network.take_questions(), ["0"]);
        assert_eq!(network.viewers[0].list_question_states().last(), Some(&Received));
    }
}

#[test]
fn asker_seals_its_question_again_for_a_publisher_with_another_credential() {
    let mut network = Network::start_with_questions(2, 1);
    queue_questions(&mut network);
    network.restart_publisher(network.deployment.issue_publisher_to(Member::Standby(0), 0));
    network.edit_info(|info| info.accepts_questions = true);
    network.run_for(40);
    assert_eq!(network.take_questions(), ["0"]);
    assert_eq!(network.viewers[0].list_question_states().last(), Some(&Received));
}

#[test]
fn publisher_pulls_ten_questions_a_second_while_it_has_room() {
    let mut network = Network::start_with_questions(2, 130);
    (0..130).for_each(|index| network.ask_question(index, "?").unwrap());
    let count_received = |network: &Network| {
        network.viewers.iter().filter(|viewer| viewer.list_question_states().contains(&Received)).count()
    };
    network.run_for(5);
    assert!((35..=50).contains(&count_received(&network)), "count = {}", count_received(&network));
    // The application takes no questions, so none is confirmed.
    let taken_count = network.take_questions().len();
    network.questions = None;
    network.run_for(8);
    assert_eq!(count_received(&network), taken_count);
    assert_eq!(network.publisher.get_status(network.now).queued_question_count, 130 - taken_count as u64);
    network.questions = Some(Vec::new());
    network.run_for(11);
    assert_eq!((taken_count + network.take_questions().len(), count_received(&network)), (130, 130));
}

#[test]
fn question_that_the_application_has_not_taken_outlasts_the_publisher() {
    for distributor_count in DISTRIBUTOR_COUNTS {
        let mut network = Network::start_with_questions(distributor_count, 1);
        network.questions = None;
        network.ask_question(0, "Unread").unwrap();
        network.run_for(5);
        assert_eq!(network.viewers[0].list_question_states(), [Sending, Queued]);
        network.restart_publisher(network.deployment.issue_publisher(0));
        network.edit_info(|info| info.accepts_questions = true);
        network.questions = Some(Vec::new());
        network.run_for(30);
        assert_eq!(network.take_questions(), ["Unread"]);
        assert_eq!(network.viewers[0].list_question_states().last(), Some(&Received));
    }
}

/// Returns a network whose only distributor has queued a question of each of `asker_count` viewers that have left.
fn start_with_departed_askers(asker_count: u32) -> Network {
    let mut network = Network::start_with_questions(1, asker_count);
    queue_questions(&mut network);
    network.viewers.iter_mut().for_each(|viewer| viewer.node.leave(network.now));
    network.run_for(1);
    network
}

/// Replaces the publisher by one that has the credential of `member`, and returns the questions that it gets within 6 s.
fn pull_with_credential(network: &mut Network, member: Member) -> Vec<String> {
    network.restart_publisher(network.deployment.issue_publisher_to(member, 0));
    network.edit_info(|info| info.accepts_questions = true);
    network.run_for(6);
    network.take_questions()
}

#[test]
fn queued_question_outlasts_29_minutes_without_a_publisher() {
    let mut network = start_with_departed_askers(2);
    network.isolate_publisher();
    network.run_for(29 * 60);
    network.remove_subscriber(0);
    assert_eq!(pull_with_credential(&mut network, Member::Publisher(0)), ["1"]);
}

#[test]
fn expired_question_is_counted_and_ends_its_channel() {
    let mut network = start_with_departed_askers(1);
    network.isolate_publisher();
    network.run_for(32 * 60);
    let (channel_count, counters) = network.get_distributor_status();
    assert_eq!((channel_count, counters.get("question_expired")), (0, 1));
}

#[test]
fn question_waits_for_the_credential_that_can_open_it() {
    let mut network = start_with_departed_askers(7);
    assert!(pull_with_credential(&mut network, Member::Standby(0)).is_empty());
    assert_eq!(network.publisher.get_status(network.now).queued_question_count, 0);
    network.add_viewer(7);
    network.run_for(3);
    network.ask_question(7, "For the standby").unwrap();
    network.run_for(2);
    assert_eq!(network.take_questions(), ["For the standby"]);
    let mut questions = pull_with_credential(&mut network, Member::Publisher(0));
    questions.sort();
    assert_eq!(questions, ["0", "1", "2", "3", "4", "5", "6"]);
}

#[test]
fn distributor_without_a_roster_view_withholds_its_questions() {
    let mut network = start_with_departed_askers(2);
    network.cut_distributor_from_roster();
    network.remove_subscriber(0);
    network.run_for(3);
    network.edit_info(|info| info.accepts_questions = true);
    network.run_for(5);
    assert_eq!(network.take_questions(), [""; 0]);
    network.restore_paths();
    network.run_for(6);
    assert_eq!(network.take_questions(), ["1"]);
}

#[test]
fn queued_questions_are_counted_while_questions_are_closed() {
    for distributor_count in DISTRIBUTOR_COUNTS {
        let mut network = Network::start_with_questions(distributor_count, 4);
        queue_questions(&mut network);
        network.run_for(1);
        for _ in 0..20 {
            network.run_for_ms(500);
            assert_eq!(network.publisher.get_status(network.now).queued_question_count, 4);
        }
        assert!(network.take_questions().is_empty());
    }
}
