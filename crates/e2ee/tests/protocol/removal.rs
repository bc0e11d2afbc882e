//! Removals and evictions, judged by what the removed viewers can decrypt with all ciphertext and all updates.

use blindrelay_e2ee::{Refusal, SealError};
use blindrelay_proto::{Serial, Track, UnixTime};

use crate::harness::{Broadcast, create_frame, get_send_time_ms};

/// The generation interval, the activation lead and two steps of the harness.
const MAX_LOCKOUT_MS: u64 = 870;

#[test]
fn removals_that_overlap_for_a_minute_wait_for_no_other() {
    let mut broadcast = Broadcast::with_viewers(31);
    let mut removal_times = Vec::new();
    for subscriber in 0..30 {
        removal_times.push(broadcast.time_ms);
        broadcast.remove(subscriber);
        broadcast.run_rotating(2030);
    }
    for (index, removal_ms) in removal_times.into_iter().enumerate() {
        assert!(broadcast.measure_lockout_ms(&Vec::from_iter(0..=index), removal_ms) <= MAX_LOCKOUT_MS);
        assert_eq!(broadcast.viewers[index].refusal, Some(Refusal::Removed));
    }
    assert_eq!(broadcast.paused_frame_count, 0);
    broadcast.assert_gapless(30);
}

#[test]
fn revocation_without_a_new_view_freezes_the_active_and_pending_generations() {
    let mut broadcast = Broadcast::with_viewers(2);
    broadcast.run_rotating(10);
    broadcast.run(200);
    let stats = broadcast.sender.get_stats();
    assert!(stats.active_generation < stats.generation);
    broadcast.stores_updates = false;
    let removal_ms = broadcast.time_ms;
    broadcast.remove(0);
    // Views continue, but no later generation is ever stored, so only the freeze ends the existing ones.
    broadcast.run(8000);
    assert!((2000..=2500).contains(&broadcast.measure_lockout_ms(&[0], removal_ms)));
    broadcast.assert_gapless(1);
}

#[test]
fn offline_subscriber_new_joiner_and_all_devices_are_locked_out_while_the_tree_grows() {
    let mut broadcast = Broadcast::with_viewers(2);
    let (first_ticket, second_ticket) = (broadcast.issue_ticket(2, |_| {}), broadcast.issue_ticket(2, |_| {}));
    let mut removed = vec![1];
    removed.extend([&first_ticket, &first_ticket, &second_ticket].map(|ticket| broadcast.add_device(ticket)));
    broadcast.run_rotating(1000);
    broadcast.viewers[1].receives_signals = false;
    broadcast.viewers[1].receives_slices = false;
    broadcast.run(500);
    let others: Vec<_> = (10..80).map(|subscriber| broadcast.add_viewer(subscriber)).collect();
    removed.push(broadcast.add_viewer(3));
    let update_count = broadcast.updates.len();
    broadcast.run(100);
    assert_eq!((broadcast.updates.len(), broadcast.viewers.last().unwrap().admission_count), (update_count, 1));
    let removal_ms = broadcast.time_ms;
    (1..=3).for_each(|subscriber| broadcast.remove(subscriber));
    broadcast.run(4000);
    assert!(broadcast.measure_lockout_ms(&removed, removal_ms) <= MAX_LOCKOUT_MS);
    assert_eq!(broadcast.paused_frame_count, 0);
    others.into_iter().chain([0]).for_each(|index| broadcast.assert_gapless(index));
}

#[test]
fn removed_ticket_is_refused_before_and_after_a_restart_and_a_new_ticket_is_admitted() {
    let mut broadcast = Broadcast::with_viewers(0);
    let old_ticket = broadcast.issue_ticket(0, |_| {});
    let new_ticket = broadcast.issue_ticket(0, |ticket| ticket.serial = Serial(2));
    broadcast.remove(0);
    for next_incarnation in [2, 3] {
        let (refused, admitted) = (broadcast.add_device(&old_ticket), broadcast.add_device(&new_ticket));
        broadcast.run(1000);
        assert_eq!(broadcast.viewers[refused].refusal, Some(Refusal::Removed));
        assert_eq!(broadcast.find_readable_times(&[refused]), []);
        broadcast.assert_gapless(admitted);
        broadcast.restart_sender(next_incarnation);
    }
}

#[test]
fn publisher_suspended_for_a_minute_seals_nothing_until_a_new_view() {
    let mut broadcast = Broadcast::with_viewers(2);
    broadcast.time_ms += 60_000;
    let frame = create_frame(Track::Audio, false, broadcast.time_ms);
    assert_eq!(broadcast.sender.seal_frame(broadcast.now(), &frame), Err(SealError::Paused));
    broadcast.has_roster = false;
    broadcast.run(1000);
    assert!(broadcast.sender.is_paused(broadcast.now()));
    broadcast.remove(0);
    broadcast.has_roster = true;
    broadcast.run(2000);
    assert_eq!(broadcast.measure_lockout_ms(&[0], 101_000), 0);
    assert!(!broadcast.sender.is_paused(broadcast.now()));
    broadcast.assert_gapless(1);
}

#[test]
fn publisher_without_the_roster_pauses_after_2500_ms() {
    let mut broadcast = Broadcast::with_viewers(1);
    broadcast.has_roster = false;
    broadcast.run(15_000);
    assert!((2400..=2500).contains(&broadcast.measure_lockout_ms(&[0], 101_000)));
}

#[test]
fn fourth_device_replaces_the_oldest_which_stays_out_even_if_it_misses_the_notice() {
    for receives_notice in [true, false] {
        let mut broadcast = Broadcast::new(1);
        let ticket = broadcast.issue_ticket(0, |_| {});
        for index in 0..4 {
            broadcast.add_device(&ticket);
            broadcast.run(300);
            broadcast.viewers[0].receives_signals = receives_notice || index == 3;
        }
        broadcast.run(5000);
        assert_eq!((broadcast.viewers[0].refusal, broadcast.viewers[0].admission_count), (Some(Refusal::Replaced), 1));
        assert!(broadcast.measure_lockout_ms(&[0], 101_200) <= MAX_LOCKOUT_MS);
        (1..4).for_each(|index| broadcast.assert_gapless(index));
    }
}

#[test]
fn expiry_evicts_the_leaves_of_present_and_departed_viewers() {
    let mut broadcast = Broadcast::with_viewers(1);
    let [departed, present] = [1, 2].map(|subscriber| {
        let ticket = broadcast.issue_ticket(subscriber, |ticket| ticket.expiry = UnixTime(103));
        broadcast.add_device(&ticket)
    });
    broadcast.run(1000);
    let now = broadcast.now();
    broadcast.viewers[departed].receiver.leave(now);
    broadcast.run(5000);
    assert_eq!(broadcast.viewers[present].refusal, Some(Refusal::Expired));
    assert!(broadcast.measure_lockout_ms(&[departed, present], 103_000) <= MAX_LOCKOUT_MS);
    assert_eq!(broadcast.sender.get_stats().session_count, 1);
}

#[test]
fn leave_rotates_nothing_until_a_removal_a_revocation_or_ten_minutes() {
    let actions: [fn(&mut Broadcast); 3] = [
        |broadcast| broadcast.remove(0),
        |broadcast| broadcast.revoke_credential(broadcast.organization.administrator.identity.public().signing),
        |broadcast| broadcast.wall_offset_s = 600,
    ];
    for action in actions {
        let mut broadcast = Broadcast::with_viewers(1);
        let now = broadcast.now();
        broadcast.viewers[0].receiver.leave(now);
        broadcast.run(4000);
        assert_eq!((broadcast.updates.len(), broadcast.sender.get_stats().session_count), (1, 0));
        let action_ms = broadcast.time_ms;
        action(&mut broadcast);
        broadcast.run(5000);
        assert!(broadcast.measure_lockout_ms(&[0], action_ms) <= MAX_LOCKOUT_MS);
    }
}

#[test]
fn departed_leaves_are_evicted_in_batches_and_locked_out() {
    let mut broadcast = Broadcast::with_viewers(66);
    let (now, update_count) = (broadcast.now(), broadcast.updates.len());
    broadcast.viewers[..63].iter_mut().for_each(|viewer| viewer.receiver.leave(now));
    broadcast.run(1000);
    assert_eq!(broadcast.updates.len(), update_count);
    let (now, leave_ms) = (broadcast.now(), broadcast.time_ms);
    broadcast.viewers[63].receiver.leave(now);
    broadcast.run(4000);
    assert!(broadcast.measure_lockout_ms(&Vec::from_iter(0..64), leave_ms) <= MAX_LOCKOUT_MS);
    broadcast.assert_gapless(65);
}

#[test]
fn revoking_an_administrator_evicts_and_refuses_its_tickets() {
    let mut broadcast = Broadcast::with_viewers(1);
    broadcast.revoke_credential(broadcast.organization.administrator.identity.public().signing);
    broadcast.add_viewer(1);
    broadcast.run(3000);
    assert!(broadcast.viewers.iter().all(|viewer| viewer.refusal == Some(Refusal::IssuerRevoked)));
    assert!(broadcast.measure_lockout_ms(&[0, 1], 101_000) <= MAX_LOCKOUT_MS);
}

#[test]
fn viewer_that_leaves_before_its_removal_is_locked_out_although_no_update_is_stored() {
    let mut broadcast = Broadcast::with_viewers(1);
    broadcast.stores_updates = false;
    let now = broadcast.now();
    broadcast.viewers[0].receiver.leave(now);
    broadcast.run(200);
    broadcast.remove(0);
    broadcast.run(6000);
    assert!(broadcast.measure_lockout_ms(&[0], 101_200) <= 2500);
}

#[test]
fn removals_of_subscribers_who_never_had_keys_rotate_nothing() {
    let mut broadcast = Broadcast::with_viewers(1);
    (1..100).for_each(|subscriber| broadcast.remove(subscriber));
    broadcast.run(3000);
    assert_eq!(broadcast.updates.len(), 1);
}

#[test]
fn sessions_of_a_crashing_device_do_not_displace_a_live_one() {
    let mut broadcast = Broadcast::new(1);
    let ticket = broadcast.issue_ticket(0, |_| {});
    let live = broadcast.add_device(&ticket);
    for _ in 0..20 {
        let crashing = broadcast.add_device(&ticket);
        broadcast.run(300);
        let viewer = &mut broadcast.viewers[crashing];
        assert!(!viewer.frames.is_empty());
        viewer.has_crashed = true;
    }
    broadcast.run(1000);
    assert_eq!((broadcast.viewers[live].refusal, broadcast.viewers[live].admission_count), (None, 1));
    assert!(broadcast.sender.get_stats().session_count <= 3);
    broadcast.assert_gapless(live);
}

#[test]
fn viewer_resumes_after_the_wall_clock_of_the_publisher_was_wrong() {
    let mut broadcast = Broadcast::new(1);
    let ticket = broadcast.issue_ticket(0, |ticket| ticket.expiry = UnixTime(1000));
    broadcast.add_device(&ticket);
    broadcast.run(1000);
    broadcast.wall_offset_s = 1000;
    broadcast.run(12_000);
    assert!(broadcast.measure_lockout_ms(&[0], 101_000) <= MAX_LOCKOUT_MS);
    assert!(broadcast.sender.counters().get("viewer_expired") <= 7);
    broadcast.wall_offset_s = 0;
    broadcast.run(2200);
    let viewer = &broadcast.viewers[0];
    assert_eq!(viewer.refusal, None);
    assert!(get_send_time_ms(&viewer.frames.last().unwrap().frame.payload) > broadcast.time_ms - 100);
}

#[test]
fn device_that_crashes_several_times_in_one_probe_round_displaces_no_live_one() {
    for lifetime_ms in (140..700).step_by(40) {
        let mut broadcast = Broadcast::new(1);
        let ticket = broadcast.issue_ticket(0, |_| {});
        let live_indices = [broadcast.add_device(&ticket), broadcast.add_device(&ticket)];
        broadcast.run(1000);
        for _ in 0..8 {
            let index = broadcast.add_restarted_device(&ticket, Some(broadcast.viewers[0].frames[0].position));
            broadcast.run(lifetime_ms);
            broadcast.viewers[index].has_crashed = true;
        }
        broadcast.run(3000);
        assert_eq!(broadcast.sender.get_stats().replaced_device_count, 0, "lifetime_ms = {lifetime_ms}");
        assert!(broadcast.sender.get_stats().session_count <= 3);
        live_indices.into_iter().for_each(|index| broadcast.assert_gapless(index));
    }
}

#[test]
fn continuous_joins_do_not_suspend_the_device_limit() {
    let mut broadcast = Broadcast::new(1);
    let ticket = broadcast.issue_ticket(0, |_| {});
    for _ in 0..60 {
        broadcast.add_device(&ticket);
        broadcast.run(50);
        assert!(broadcast.sender.get_stats().session_count <= 10);
    }
    broadcast.run(2000);
    assert_eq!(broadcast.viewers.iter().filter(|viewer| viewer.refusal.is_none()).count(), 3);
}

#[test]
fn dead_sessions_do_not_keep_a_returning_device_out() {
    let mut broadcast = Broadcast::new(1);
    let ticket = broadcast.issue_ticket(0, |_| {});
    let [laptop, tablet, mut phone] = [(); 3].map(|()| broadcast.add_device(&ticket));
    broadcast.run(1000);
    (broadcast.viewers[laptop].has_crashed, broadcast.viewers[laptop].receives_signals) = (true, false);
    for _ in 0..2 {
        broadcast.viewers[phone].has_crashed = true;
        phone = broadcast.add_device(&ticket);
        broadcast.run(2000);
    }
    (broadcast.viewers[laptop].has_crashed, broadcast.viewers[laptop].receives_signals) = (false, true);
    broadcast.run(2000);
    assert_eq!(broadcast.viewers[laptop].refusal, None);
    // A frame's expiry depends on each viewer's bound on its age.
    let [mut actual, expected] = [laptop, tablet].map(|index| broadcast.viewers[index].frames.last().unwrap().clone());
    actual.expiry = expected.expiry;
    assert_eq!(actual, expected);
    [tablet, phone].into_iter().for_each(|index| broadcast.assert_gapless(index));
}

#[test]
fn device_limit_holds_on_long_round_trips() {
    for signal_delay_ms in [280, 400, 700] {
        let mut broadcast = Broadcast::new(1);
        broadcast.signal_delay_ms = signal_delay_ms;
        let ticket = broadcast.issue_ticket(0, |_| {});
        for _ in 0..6 {
            broadcast.add_device(&ticket);
            broadcast.run(2000);
        }
        broadcast.run(10_000);
        let refusals: Vec<_> = broadcast.viewers.iter().map(|viewer| viewer.refusal).collect();
        assert_eq!(refusals, [[Some(Refusal::Replaced); 3], [None; 3]].concat(), "delay of {signal_delay_ms} ms");
        assert!(broadcast.viewers.iter().all(|viewer| viewer.admission_count == 1), "a live session was ended");
    }
}
