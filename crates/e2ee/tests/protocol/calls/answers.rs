//! Who gets the line, and how a call ends.

use blindrelay_e2ee::{AnswerMode, CallEnd, CallEvent};
use blindrelay_proto::InviteId;

use super::line::{DELAY_MS, LISTENER, Line, Packet, create_invites};
use crate::organization::{DISTANT_EXPIRY, get_now};

#[test]
fn second_holder_of_the_invite_and_another_invite_find_a_live_call_busy() {
    let mut line = Line::connect();
    let callers = [line.add_caller(1, 1), line.add_caller(2, 2)];
    line.run(3000);
    assert!(line.parties.iter().all(|party| party.get_end().is_none()));
    line.run(500);
    for index in callers {
        assert_eq!(line.parties[index].events, [CallEvent::Ended(CallEnd::Busy)]);
    }
    let listener = &line.parties[LISTENER];
    let busy_events: Vec<_> =
        listener.events.iter().filter(|event| matches!(event, CallEvent::BusyCaller { .. })).collect();
    assert_eq!(busy_events, [1, 2].map(|id| CallEvent::BusyCaller { invite: InviteId([id; 16]) }).each_ref());
    assert_eq!((listener.count_calls(), listener.get_end(), line.parties[1].get_end()), (1, None, None));
}

#[test]
fn redial_of_a_crashed_caller_is_a_new_call_after_2_seconds() {
    let mut line = Line::connect();
    line.parties[1].is_suspended = true;
    let redial = line.add_caller(1, 1);
    line.run(2000);
    assert_eq!(line.parties[redial].events, []);
    line.run(400);
    let listener = &line.parties[LISTENER];
    assert_eq!((listener.count_calls(), listener.get_end()), (2, Some(CallEnd::Replaced)));
    assert_eq!(listener.get_safety_codes()[1..], line.parties[redial].get_safety_codes());

    line.parties[1].is_suspended = false;
    line.run(1000);
    assert_eq!(line.parties[1].get_end(), Some(CallEnd::Replaced));
    assert_eq!(line.parties[redial].get_end(), None);
}

#[test]
fn caller_with_another_invite_does_not_end_a_call_that_can_resume() {
    let mut line = Line::connect();
    line.parties[1].is_suspended = true;
    for _ in 0..4 {
        let other = line.add_caller(2, 2);
        line.run(3500);
        assert_eq!(line.parties[other].events, [CallEvent::Ended(CallEnd::Busy)]);
    }
    line.parties[1].is_suspended = false;
    line.run(3000);
    let listener = &line.parties[LISTENER];
    assert_eq!((listener.count_calls(), listener.get_end(), line.parties[1].get_end()), (1, None, None));
}

#[test]
fn caller_with_another_invite_gets_the_line_when_the_call_times_out() {
    let mut line = Line::connect();
    line.parties[1].is_suspended = true;
    line.run(14_000);
    let other = line.add_caller(2, 2);
    line.run(1500);
    let listener = &line.parties[LISTENER];
    assert_eq!((listener.count_calls(), listener.get_end()), (2, Some(CallEnd::TimedOut)));
    assert_eq!(listener.get_safety_codes()[1..], line.parties[other].get_safety_codes());
}

#[test]
fn replaced_caller_learns_of_its_end_after_later_calls() {
    for absence_ms in [0, 20_000] {
        let mut line = Line::connect();
        line.parties[1].is_suspended = true;
        let second = line.add_caller(1, 1);
        line.run(3000);
        line.parties[second].session.hang_up(get_now(line.time_ms));
        line.run(1000 + absence_ms);
        line.parties[1].is_suspended = false;
        line.run(1000);
        assert_eq!(line.parties[1].get_end(), Some(CallEnd::Replaced));
        assert_eq!(line.parties[LISTENER].count_calls(), 2);
    }
}

#[test]
fn handshake_that_the_listener_has_dropped_does_not_outlast_the_resumed_session() {
    let mut line = Line::connect();
    line.sends_media = false;
    // The listener is not heard until it has replied to a new handshake.
    while line.parties[1].session.get_last_answer().is_none() {
        line.in_flight.retain(|packet| packet.source != LISTENER || packet.bytes.len() > 1000);
        line.run(10);
    }
    line.parties[LISTENER].session.set_invites(Vec::new());
    line.parties[LISTENER].session.set_invites(create_invites(&[(1, DISTANT_EXPIRY)]));
    line.run(2000);
    assert_eq!((line.parties[1].get_safety_codes().len(), line.parties[1].get_end()), (1, None));
    assert_eq!(line.parties[1].session.get_last_answer(), None);
}

#[test]
fn only_one_of_two_simultaneous_callers_is_connected() {
    let mut line = Line::new();
    let [first, second] = [line.add_caller(1, 1), line.add_caller(2, 2)];
    line.run(3500);
    assert_eq!(line.parties[first].get_safety_codes(), line.parties[LISTENER].get_safety_codes());
    assert_eq!(line.parties[second].events, [CallEvent::Ended(CallEnd::Busy)]);
}

#[test]
fn second_listener_takes_a_call_only_after_5_seconds_of_silence() {
    let mut line = Line::connect();
    let second_listener = line.create_listener();
    line.run(1000);
    line.parties[LISTENER] = second_listener;
    line.run(5000);
    assert_eq!(line.parties[LISTENER].events, []);
    line.run(1300);
    assert_eq!(line.parties[LISTENER].get_safety_codes(), line.parties[1].get_safety_codes()[1..]);
}

#[test]
fn second_listener_without_the_invite_ends_no_call_that_can_resume() {
    for (outage_ms, expected_end) in [(12_000, None), (17_000, Some(CallEnd::UnknownInvite))] {
        let mut line = Line::connect();
        let mut other_listener = line.create_listener();
        other_listener.session.forget_invite(InviteId([1; 16]));
        std::mem::swap(&mut line.parties[LISTENER], &mut other_listener);
        line.run(outage_ms);
        assert_eq!(line.parties[1].get_end(), expected_end);
    }
}

#[test]
fn caller_that_was_timed_out_while_it_heard_the_listener_connects_again_at_once() {
    let mut line = Line::connect();
    while line.parties[LISTENER].get_end().is_none() {
        line.run(DELAY_MS / 2);
        line.in_flight.retain(|packet| packet.source == LISTENER);
    }
    line.run(2000);
    assert_eq!(line.parties[LISTENER].count_calls(), 2);
}

#[test]
fn invite_that_the_listener_loads_after_the_dial_connects() {
    let mut line = Line::new();
    let caller = line.add_caller(4, 4);
    line.run(1000);
    line.parties[LISTENER].session.set_invites(create_invites(&[(4, DISTANT_EXPIRY)]));
    line.run(1000);
    assert!(line.parties[caller].count_frames() > 0);
}

#[test]
fn no_media_leaves_either_party_until_the_call_is_accepted() {
    let mut line = Line::with_mode(AnswerMode::Manual);
    line.add_caller(1, 1);
    line.run(20_000);
    assert!(line.parties.iter().all(|party| matches!(party.events.last(), Some(CallEvent::Ringing { .. }))));
    assert!(line.recorder.seals.lock().unwrap().is_empty());
    // The acceptance is lost, and the first frame stands for it.
    line.signal_loss_percent = 100;
    line.parties[LISTENER].session.accept_call(get_now(line.time_ms));
    line.run(3 * DELAY_MS);
    assert!(line.parties.iter().all(|party| party.count_frames() > 0 && party.get_safety_codes().len() == 1));
}

#[test]
fn ringing_call_is_declined_cancelled_or_unanswered() {
    for (index, expected_end) in
        [(Some(LISTENER), CallEnd::Declined), (Some(1), CallEnd::HungUp), (None, CallEnd::Unanswered)]
    {
        let mut line = Line::with_mode(AnswerMode::Manual);
        line.add_caller(1, 1);
        line.run(59_000);
        if let Some(index) = index {
            line.parties[index].session.hang_up(get_now(line.time_ms));
        }
        line.run(1500);
        assert!(line.parties.iter().all(|party| party.get_end() == Some(expected_end)));
        assert_eq!(line.parties[LISTENER].count_calls(), 1);
        assert!(line.recorder.seals.lock().unwrap().is_empty());
    }
}

/// Hangs up at party `index`, and returns its bundles that were in flight.
fn hang_up_ahead_of_bundles(line: &mut Line, index: usize) -> Vec<Packet> {
    let (bundles, others): (Vec<_>, Vec<_>) =
        line.in_flight.drain(..).partition(|packet| packet.is_bundle && packet.source == index);
    line.in_flight = others.into();
    line.parties[index].session.hang_up(get_now(line.time_ms));
    bundles
}

#[test]
fn hang_up_waits_for_the_last_frames_of_both_parties() {
    for index in [LISTENER, 1] {
        let mut line = Line::connect();
        let bundles = hang_up_ahead_of_bundles(&mut line, index);
        line.run(1000);
        bundles.iter().for_each(|bundle| line.deliver(bundle).unwrap());
        line.run(3 * DELAY_MS);
        let frame_count: usize = line.parties.iter().map(|party| party.count_frames()).sum();
        assert_eq!(frame_count, line.recorder.seals.lock().unwrap().len());
        for party in &line.parties {
            assert!(matches!(party.events[..], [.., CallEvent::Frame(_), CallEvent::Ended(CallEnd::HungUp)]));
        }
    }
}

#[test]
fn both_parties_learn_of_last_frames_that_were_lost() {
    for index in [LISTENER, 1] {
        let mut line = Line::connect();
        let frame_count = hang_up_ahead_of_bundles(&mut line, index).len() as u64;
        line.run(2000);
        let end = CallEvent::Ended(CallEnd::HungUp);
        assert!(line.parties[index].events.ends_with(&[CallEvent::Unconfirmed { frame_count }, end.clone()]));
        assert!(line.parties[1 - index].events.ends_with(&[CallEvent::Gap { frame_count }, end]));
    }
}
