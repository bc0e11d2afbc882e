//! Admission, and what a joiner can read.

use blindrelay_e2ee::{OutgoingFrame, Refusal, SenderEvent, StreamOrigin, split_hello};
use blindrelay_proto::distribution::Clearance;
use blindrelay_proto::{Entropy, Identity, Role, Route, Signer, StreamId, Track, UnixTime};

use crate::harness::{Broadcast, create_frame, get_send_time_ms};
use crate::organization::{CHANNEL, DISTANT_EXPIRY, Organization};

#[test]
fn joiners_at_every_10_ms_of_a_rotation_start_at_a_keyframe_within_3_seconds() {
    let mut broadcast = Broadcast::with_viewers(0);
    for subscriber in 0..200 {
        let index = broadcast.add_viewer(subscriber);
        // Hops repair signals, so 15% of the first attempts are lost and the retries arrive.
        broadcast.viewers[index].receives_signals = subscriber % 20 >= 3;
        if let Some(earlier_index) = index.checked_sub(50) {
            broadcast.viewers[earlier_index].receives_signals = true;
        }
        broadcast.run_rotating(10);
    }
    broadcast.run_rotating(300);
    broadcast.viewers.iter_mut().for_each(|viewer| viewer.receives_signals = true);
    broadcast.run_rotating(700);
    for index in 0..200 {
        assert!(
            broadcast.viewers[index].frames[0].frame.is_keyframe
                || broadcast.viewers[index].frames[0].position.counter == 0
        );
        broadcast.assert_gapless(index);
    }
}

#[test]
fn lost_first_request_still_decrypts_the_whole_group_of_pictures() {
    let mut broadcast = Broadcast::with_viewers(0);
    broadcast.run_rotating(4900);
    broadcast.signal_loss_percent = 100;
    let index = broadcast.add_viewer(0);
    broadcast.run_rotating(100);
    broadcast.signal_loss_percent = 0;
    broadcast.run_rotating(800);
    let first_frame = &broadcast.viewers[index].frames[0].frame;
    assert!(first_frame.is_keyframe);
    assert_eq!(get_send_time_ms(&first_frame.payload), 104_000);
    broadcast.assert_gapless(index);
}

#[test]
fn joiner_plays_within_2500_ms_when_its_first_three_requests_are_lost() {
    let mut broadcast = Broadcast::with_viewers(0);
    broadcast.run_rotating(1000);
    broadcast.signal_loss_percent = 100;
    let index = broadcast.add_viewer(0);
    broadcast.run_rotating(1900);
    assert!(broadcast.viewers[index].frames.is_empty());
    broadcast.signal_loss_percent = 0;
    broadcast.run_rotating(600);
    assert!(!broadcast.viewers[index].frames.is_empty());
}

#[test]
fn joiner_reads_nothing_before_the_documented_window() {
    // The keyframe interval, and the start of the window: the keyframe, or 1.5 s before the admission at 113,650 ms
    // if the keyframe is stale.
    for (keyframe_interval_ms, window_start_ms) in [(2000, 112_000), (8720, 104_640), (100_000, 112_150)] {
        for is_rotating in [false, true] {
            let mut broadcast = Broadcast::new(3);
            // The incarnation's first 30 s are over.
            broadcast.time_ms -= 30_000;
            broadcast.restart_sender(1);
            broadcast.time_ms += 30_000 - 10;
            broadcast.keyframe_interval_ms = keyframe_interval_ms;
            broadcast.add_viewer(0);
            (if is_rotating { Broadcast::run_rotating } else { Broadcast::run })(&mut broadcast, 13_610);
            let index = broadcast.add_viewer(1);
            broadcast.run_rotating(2000);
            let first_readable_ms = broadcast.find_readable_times(&[index])[0];
            assert!((window_start_ms - 2000..=window_start_ms).contains(&first_readable_ms), "{first_readable_ms}");
        }
    }
}

#[test]
fn joiner_reads_5_seconds_back_only_in_the_first_30_seconds_after_a_restart() {
    // The time since the restart, and the start of the window: 5 s before the admission, or the keyframe.
    for (elapsed_ms, window_start_ms) in [(29_610, 124_660), (31_610, 130_000)] {
        let mut broadcast = Broadcast::new(3);
        broadcast.restart_sender(2);
        broadcast.run_rotating(elapsed_ms);
        let index = broadcast.add_viewer(0);
        broadcast.run_rotating(1000);
        let first_readable_ms = broadcast.find_readable_times(&[index])[0];
        assert!((window_start_ms - 500..=window_start_ms).contains(&first_readable_ms), "{first_readable_ms}");
    }
}

#[test]
fn duplicate_first_messages_run_one_job_and_get_the_same_reply() {
    let mut broadcast = Broadcast::with_viewers(0);
    let (now, sender) = (broadcast.now(), &mut broadcast.sender);
    let mut receiver = broadcast.organization.create_receiver(now, 0, &mut broadcast.entropy);
    receiver.handle_announcement(now, &broadcast.header).unwrap();
    let hello = receiver.poll_signal().unwrap();
    sender.distributor.handle_signal(now, Route(vec![1]), &hello);
    let job = sender.distributor.poll_job(&broadcast.organization.trust).unwrap();
    sender.distributor.handle_signal(now, Route(vec![2]), &hello);
    sender.distributor.handle_job_result(std::thread::spawn(|| job.run()).join().unwrap());
    assert_eq!(sender.poll_reply(now, |_| Clearance::Pending), None);
    let (route, reply) = sender.poll_reply(now, |_| Clearance::Exclusive).unwrap();
    assert_eq!(route, Route(vec![2]));
    // The second copy may have waited at a relay that the viewer has left.
    assert_eq!(sender.distributor.poll_signal(), Some((Route(vec![1]), reply.clone())));
    sender.distributor.handle_signal(now, Route(vec![3]), &hello);
    assert_eq!(sender.distributor.poll_signal(), Some((Route(vec![3]), reply)));
    assert!(sender.distributor.poll_job(&broadcast.organization.trust).is_none());
}

#[test]
fn replayed_signals_evict_nobody_and_leave_nothing_behind() {
    let mut broadcast = Broadcast::new(1);
    let ticket = broadcast.issue_ticket(0, |_| {});
    let devices = [(); 3].map(|()| broadcast.add_device(&ticket));
    let leaver = broadcast.add_viewer(1);
    broadcast.run(500);
    let now = broadcast.now();
    broadcast.viewers[leaver].receiver.leave(now);
    broadcast.run(500);
    let signals = broadcast.viewer_signals.clone();
    for _ in 0..30 {
        signals
            .iter()
            .for_each(|signal| broadcast.sender.distributor.handle_signal(broadcast.now(), Route(vec![3]), signal));
        broadcast.run(1000);
        assert!(broadcast.sender.get_stats().unconfirmed_count <= 4);
    }
    broadcast.run(10_000);
    let stats = broadcast.sender.get_stats();
    assert_eq!((stats.session_count, stats.unconfirmed_count), (3, 0));
    devices.into_iter().for_each(|index| broadcast.assert_gapless(index));
}

#[test]
fn nobody_is_admitted_before_the_first_roster_view() {
    let mut broadcast = Broadcast::new(1);
    broadcast.has_roster = false;
    let (admitted, removed) = (broadcast.add_viewer(0), broadcast.add_viewer(1));
    broadcast.run(3000);
    assert_eq!((broadcast.sender.get_stats().admission_count, broadcast.paused_frame_count), (0, 150));
    broadcast.remove(1);
    broadcast.has_roster = true;
    broadcast.run(200);
    broadcast.assert_gapless(admitted);
    assert_eq!(broadcast.viewers[removed].refusal, Some(Refusal::Removed));
}

#[test]
fn nobody_is_admitted_while_the_roster_view_is_stale() {
    let mut broadcast = Broadcast::with_viewers(0);
    broadcast.has_roster = false;
    broadcast.run(2600);
    let (admitted, removed) = (broadcast.add_viewer(0), broadcast.add_viewer(1));
    broadcast.run(1000);
    assert_eq!(broadcast.sender.get_stats().admission_count, 0);
    broadcast.remove(1);
    broadcast.has_roster = true;
    broadcast.run(1500);
    broadcast.assert_gapless(admitted);
    assert_eq!(broadcast.viewers[removed].refusal, Some(Refusal::Removed));
}

#[test]
fn invalid_tickets_are_refused_with_their_reason() {
    let mut broadcast = Broadcast::with_viewers(0);
    let mut entropy = Entropy::from_seed(99);
    let copied_ticket = (broadcast.issue_ticket(0, |_| {}).0, Identity::generate(&mut entropy));
    let foreign_ticket = Organization::new(&mut entropy).issue_ticket(1, &mut entropy, |_| {});
    let expired_ticket = broadcast.issue_ticket(2, |ticket| ticket.expiry = UnixTime(5));
    for ticket in [copied_ticket, foreign_ticket, expired_ticket] {
        broadcast.add_device(&ticket);
    }
    let other_channel_ticket = broadcast.issue_ticket(3, |ticket| ticket.channel = StreamId([8; 16]));
    broadcast.add_device(&other_channel_ticket);
    broadcast.run(200);
    let refusals: Vec<_> = broadcast.viewers.iter().map(|viewer| viewer.refusal).collect();
    assert_eq!(refusals, [Some(Refusal::InvalidTicket), Some(Refusal::InvalidTicket), Some(Refusal::Expired), None]);
    assert_eq!(broadcast.sender.get_stats().admission_count, 0);
}

#[test]
fn admissions_long_after_a_keyframe_request_one_keyframe() {
    let mut broadcast = Broadcast::with_viewers(2);
    broadcast.run(1900);
    broadcast.add_viewer(2);
    while broadcast.sender.poll_event().is_some() {}
    broadcast.run(100);
    assert_eq!(broadcast.sender.poll_event(), None);
    broadcast.keyframe_interval_ms = 1_000_000;
    broadcast.run(2000);
    broadcast.add_viewer(3);
    broadcast.add_viewer(4);
    broadcast.run(100);
    assert_eq!([(); 2].map(|()| broadcast.sender.poll_event()), [Some(SenderEvent::KeyframeRequested), None]);
}

#[test]
fn replays_of_earlier_handshakes_do_not_lock_a_ticket_out() {
    let mut broadcast = Broadcast::with_viewers(0);
    let ticket = broadcast.issue_ticket(0, |_| {});
    let first_run = broadcast.add_device(&ticket);
    broadcast.signal_loss_percent = 100;
    broadcast.run(120_000);
    let (now, hellos) = (broadcast.now(), broadcast.viewer_signals.clone());
    broadcast.viewers[first_run].receiver.leave(now);
    broadcast.signal_loss_percent = 0;
    broadcast.run(1000);
    let second_run = broadcast.add_device(&ticket);
    for _ in 0..100 {
        let (now, route) = (broadcast.now(), Route(vec![first_run as u64]));
        hellos.iter().for_each(|hello| broadcast.sender.distributor.handle_signal(now, route.clone(), hello));
        broadcast.run(10);
    }
    assert!(broadcast.sender.counters().get("unconfirmed_sessions_full") > 0);
    assert_eq!(broadcast.sender.get_stats().session_count, 1);
    broadcast.assert_gapless(second_run);
}

#[test]
fn revoked_incarnation_is_not_accepted_again_and_its_successor_is() {
    let mut broadcast = Broadcast::with_viewers(1);
    let frame_count = broadcast.viewers[0].frames.len();
    broadcast.revoke_credential(broadcast.organization.publisher.identity.public().signing);
    // The same incarnation under a valid credential is not followed again.
    broadcast.organization.publisher = Signer::issue(
        &broadcast.organization.identity,
        Identity::generate(&mut broadcast.entropy),
        Role::Publisher(CHANNEL),
        DISTANT_EXPIRY,
    );
    broadcast.header = broadcast.organization.publisher.sign(broadcast.sender.header());
    broadcast.run(2000);
    assert_eq!(broadcast.viewers[0].frames.len(), frame_count);
    broadcast.restart_sender(2);
    broadcast.run(1000);
    broadcast.assert_gapless(0);
}

#[test]
fn viewer_accepts_no_frame_after_the_expiry_of_the_publishers_credential() {
    let mut broadcast = Broadcast::with_viewers(0);
    let (organization, publisher) =
        (&broadcast.organization.identity, broadcast.organization.publisher.identity.clone());
    let expiry = broadcast.now().wall + std::time::Duration::from_secs(3);
    let signer = Signer::issue(organization, publisher, Role::Publisher(CHANNEL), expiry);
    broadcast.header = signer.sign(broadcast.sender.header());
    let index = broadcast.add_viewer(0);
    broadcast.run(3000);
    let frame_count = broadcast.viewers[index].frames.len();
    assert!(frame_count > 0);
    broadcast.run(2000);
    assert_eq!(broadcast.viewers[index].frames.len(), frame_count);
}

#[test]
fn joiner_starts_at_a_keyframe_that_is_9_seconds_old() {
    let mut broadcast = Broadcast::with_viewers(0);
    broadcast.keyframe_interval_ms = 9200;
    broadcast.run_rotating(18_400);
    let index = broadcast.add_viewer(0);
    broadcast.run_rotating(100);
    assert_eq!(get_send_time_ms(&broadcast.viewers[index].frames[0].frame.payload), 110_400);
    broadcast.assert_gapless(index);
}

#[test]
fn hellos_of_one_issuer_differ_in_at_most_240_bytes() {
    let broadcast = Broadcast::with_viewers(2);
    let hellos: Vec<_> = broadcast.viewer_signals.iter().filter_map(split_hello).collect();
    assert_eq!((hellos.len(), &hellos[0].0), (2, &hellos[1].0));
    assert!(hellos[0].1.len() <= 240, "{}", hellos[0].1.len());
}

#[test]
fn queued_viewer_sends_one_hello_and_opens_its_waiting_frames() {
    let mut broadcast = Broadcast::with_viewers(0);
    broadcast.sends_replies = false;
    let index = broadcast.add_viewer(0);
    broadcast.run(12_000);
    assert!(broadcast.viewers[index].receiver.is_waiting_in_queue(broadcast.now().instant));
    assert_eq!(broadcast.viewer_signals.len(), 1);
    broadcast.sends_replies = true;
    broadcast.run(200);
    assert!(broadcast.viewers[index].frames.len() > 75);
    assert_eq!(broadcast.viewers[index].receiver.counters().get("frame_stale"), 0);
}

#[test]
fn lost_hello_is_repeated_although_younger_ones_are_queued() {
    let mut broadcast = Broadcast::with_viewers(0);
    broadcast.signal_loss_percent = 100;
    broadcast.add_viewer(0);
    broadcast.run(2200);
    broadcast.signal_loss_percent = 0;
    for subscriber in 1..5 {
        broadcast.add_viewer(subscriber);
        broadcast.sends_replies = false;
        broadcast.run(390);
        broadcast.sends_replies = true;
        broadcast.run(10);
    }
    assert_eq!(broadcast.viewers[0].admission_count, 1);
}

#[test]
fn relay_that_replaces_the_issuer_of_a_hello_provokes_no_refusal() {
    let mut broadcast = Broadcast::with_viewers(1);
    let (organization, entropy) = (&mut broadcast.organization, &mut broadcast.entropy);
    organization.administrator =
        Signer::issue(&organization.identity, Identity::generate(entropy), Role::Administrator, DISTANT_EXPIRY);
    broadcast.signal_loss_percent = 100;
    let index = broadcast.add_viewer(1);
    broadcast.run(10);
    broadcast.signal_loss_percent = 0;
    let hellos: Vec<_> = broadcast.viewer_signals.iter().filter_map(split_hello).collect();
    let altered_hello = [&hellos[0].0[..], &hellos[1].1].concat();
    broadcast.sender.distributor.handle_signal(broadcast.now(), Route(vec![index as u64]), &altered_hello);
    broadcast.run(1000);
    assert_eq!(broadcast.sender.counters().get("signal_unauthentic"), 1);
    broadcast.assert_gapless(index);
}

#[test]
fn joiner_can_read_the_keyframe_of_each_rendition() {
    let mut broadcast = Broadcast::with_viewers(0);
    let mut keyframe = OutgoingFrame::from(create_frame(Track::Video, true, 0));
    keyframe.rendition = 2;
    broadcast.sender.seal_frame(broadcast.now(), keyframe).unwrap();
    broadcast.run_rotating(8000);
    let index = broadcast.add_viewer(0);
    broadcast.run_rotating(100);
    assert!(broadcast.find_readable_times(&[index]).contains(&0));
}

#[test]
fn wait_that_a_relay_reports_is_signed_only_while_many_subscribers_join() {
    const WAIT: std::time::Duration = std::time::Duration::from_secs(20);
    let is_wait_signed = |broadcast: &mut Broadcast| {
        let now = broadcast.now();
        broadcast.sender.distributor.record_relay_wait(now, WAIT);
        broadcast.sender.distributor.get_admission_delay(now) >= WAIT
    };
    let mut broadcast = Broadcast::with_viewers(0);
    assert!(!is_wait_signed(&mut broadcast));
    for _ in 0..20 {
        broadcast.add_viewer(0);
        broadcast.run(20);
    }
    broadcast.run(200);
    assert!(!is_wait_signed(&mut broadcast), "all joins are of one subscriber");
    for subscriber in 1..20 {
        broadcast.add_viewer(subscriber);
    }
    broadcast.run(200);
    assert!(is_wait_signed(&mut broadcast));

    broadcast.run(1500);
    for signal in broadcast.viewer_signals.clone() {
        broadcast.sender.distributor.handle_signal(broadcast.now(), blindrelay_proto::Route(vec![0]), &signal);
    }
    broadcast.run(200);
    assert!(!is_wait_signed(&mut broadcast), "all signals are replays");
}

#[test]
fn joiner_of_a_slide_show_starts_at_the_current_slide() {
    let mut broadcast = Broadcast::with_viewers(0);
    (broadcast.keyframe_interval_ms, broadcast.has_delta_frames) = (9200, false);
    broadcast.run_rotating(18_400);
    let index = broadcast.add_viewer(0);
    broadcast.run_rotating(100);
    assert_eq!(get_send_time_ms(&broadcast.viewers[index].frames[0].frame.payload), 110_400);
}
