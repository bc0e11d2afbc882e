//! Reliable frames arrive once and in order, or their sender learns that they may not have.

use blindrelay_client::node::chat::Chat;
use blindrelay_client::node::driver::accepts_input;
use blindrelay_client::{
    Bytes, CallEvent, Frame, LinkProfile, OutgoingFrame, ReceivedFrame, Track, TransferId, TransferProgress,
};
use blindrelay_proto::Entropy;

use crate::network::{LISTENER, Network};

const CALLER: usize = 1;

fn connect_caller(link: LinkProfile, seed: u64) -> Network {
    let mut network = Network::new(2, seed);
    network.add_caller(link);
    while !network.events[CALLER].iter().any(|event| matches!(event, CallEvent::RelayChanged { .. })) {
        network.run_for(1);
    }
    network
}

fn create_frame(index: usize, length: usize) -> Frame {
    let payload = Bytes::from_iter(index.to_le_bytes().into_iter().cycle().take(length));
    Frame { track: Track::Data, is_keyframe: false, payload }
}

fn list_received_frames(network: &Network, receiver: usize, id: TransferId) -> Vec<Frame> {
    let find_frame = |event: &CallEvent| match event {
        CallEvent::Frame(frame) if id == TransferId::DEFAULT => Some(frame.frame.clone()),
        CallEvent::TransferFrame { transfer, frame } if *transfer == id => Some(frame.frame.clone()),
        _ => None,
    };
    network.events[receiver].iter().filter_map(find_frame).collect()
}

fn get_progress(network: &Network, sender: usize) -> TransferProgress {
    network.parties[sender].node.node().get_transfer_progress()
}

/// Offers frames of `length` bytes from the caller for `duration_ms`, and returns how many it has accepted.
fn send_file(network: &mut Network, length: usize, duration_ms: u64) -> usize {
    let mut frame_count = 0;
    for _ in 0..duration_ms / 10 {
        while network.offer_frame(CALLER, create_frame(frame_count, length)) {
            frame_count += 1;
        }
        network.run_for(10);
    }
    frame_count
}

#[test]
fn concurrent_transfers_of_both_parties_survive_random_faults() {
    for seed in 0..40 {
        let mut entropy = Entropy::from_seed(seed);
        let mut draw_below = |limit: usize| entropy.generate_u64() as usize % limit;
        let link = LinkProfile {
            loss_percent: draw_below(21) as f64,
            rtt_ms: draw_below(400) as f64,
            bandwidth_kbps: 300.0 + draw_below(2000) as f64,
            ..LinkProfile::default()
        };
        let mut network = connect_caller(link, seed);
        let mut transfers = [(LISTENER, 0), (LISTENER, 1), (CALLER, 0), (CALLER, 1)]
            .map(|(sender, id)| (sender, TransferId(id), Vec::new()));
        for _ in 0..3 {
            let (fault, index) = (draw_below(4), draw_below(2));
            for (is_active, duration_ms) in [(true, draw_below(9000)), (false, 5000)] {
                match fault {
                    0 => network.parties[index].is_suspended = is_active,
                    1 => network.parties[index].is_partitioned = is_active,
                    2 => network.relays[index].is_suspended = is_active,
                    _ => network.restart_relay(index),
                }
                for _ in 0..duration_ms / 20 {
                    let (sender, id, frames) = &mut transfers[draw_below(4)];
                    let max_length = [1, 300, 20_000][draw_below(3)];
                    let (frame, host) =
                        (create_frame(frames.len(), draw_below(max_length)), &mut network.parties[*sender]);
                    if !host.is_suspended && host.node.node_mut().send_reliable_frame(network.now, *id, &frame).is_ok()
                    {
                        frames.push(frame);
                    }
                    network.run_for(20);
                }
            }
        }
        for (sender, id, frames) in transfers {
            network.wait_for_receipts(sender, 20_000);
            assert_eq!(get_progress(&network, sender).undelivered_count, 0, "seed {seed}, sender {sender}");
            assert!(
                !frames.is_empty() && list_received_frames(&network, 1 - sender, id) == frames,
                "seed {seed}, sender {sender}"
            );
        }
    }
}

#[test]
fn frame_keeps_its_labels_and_its_description() {
    let mut network = connect_caller(LinkProfile::default(), 0);
    let mut sent = OutgoingFrame::from(Frame { track: Track::Video, is_keyframe: true, ..create_frame(3, 1 << 20) });
    (sent.rendition, sent.description.presentation_time_us) = (2, Some(40_000));
    sent.description.codec_parameters = Bytes::from_static(b"avc1");
    assert!(network.offer_frame(CALLER, sent.clone()));
    network.wait_for_receipts(CALLER, 5000);
    let received = network.events[LISTENER].iter().find_map(CallEvent::get_frame).unwrap();
    assert!((&received.frame, &received.description, received.rendition) == (&sent.frame, &sent.description, 2));
}

#[test]
fn short_transfer_overtakes_a_long_one() {
    let mut network = connect_caller(LinkProfile { bandwidth_kbps: 200.0, ..LinkProfile::default() }, 0);
    send_file(&mut network, 1 << 20, 100);
    network.run_for(3000);
    network.parties[CALLER]
        .node
        .node_mut()
        .send_reliable_frame(network.now, TransferId(1), create_frame(0, 50))
        .unwrap();
    network.run_for(1500);
    assert_eq!([0, 1].map(|id| list_received_frames(&network, LISTENER, TransferId(id)).len()), [0, 1]);
}

#[test]
fn stalled_reader_stops_the_sender_and_confirms_nothing() {
    for (length, max_count) in [(10, 6144), (64_000, 132)] {
        let mut network = connect_caller(LinkProfile::default(), 0);
        network.parties[LISTENER].node.node_mut().set_read_counter(Box::new(|| 0));
        assert_eq!(send_file(&mut network, length, 8000), max_count);
        network.run_for(25_000);
        let progress = get_progress(&network, CALLER);
        assert_eq!((progress.pending_count, progress.has_timed_out), (max_count as u64, false));
        network.parties[LISTENER].node.node_mut().set_read_counter(Box::new(move || max_count as u64));
        network.wait_for_receipts(CALLER, 500);
        assert_eq!(list_received_frames(&network, LISTENER, TransferId::DEFAULT).len(), max_count);
    }
}

#[test]
fn frames_of_a_call_that_timed_out_do_not_reach_the_next_one() {
    let mut network = connect_caller(LinkProfile { bandwidth_kbps: 1000.0, ..LinkProfile::default() }, 0);
    let sent_count = send_file(&mut network, 1000, 2000);
    network.parties[CALLER].is_partitioned = true;
    network.run_for(21_000);
    assert!(get_progress(&network, CALLER).has_timed_out);
    let lost_count = sent_count - list_received_frames(&network, LISTENER, TransferId::DEFAULT).len();
    network.events[LISTENER].clear();
    network.parties[CALLER].is_partitioned = false;
    network.wait_for_receipts(CALLER, 10_000);
    assert!(lost_count > 0 && get_progress(&network, CALLER).undelivered_count == lost_count as u64);
    assert!(network.offer_frame(CALLER, create_frame(0, 5)));
    network.wait_for_receipts(CALLER, 2000);
    assert_eq!(list_received_frames(&network, LISTENER, TransferId::DEFAULT), [create_frame(0, 5)]);
}

/// Live input that waited would be sealed as fresh, and the receiver could not reject it (P4).
#[test]
fn live_input_does_not_wait_for_a_suspended_party_or_a_full_transfer() {
    let mut network = connect_caller(LinkProfile::default(), 0);
    network.parties[LISTENER].is_suspended = true;
    for _ in 0..80 {
        send_file(&mut network, 1000, 100);
        assert!(accepts_input(network.parties[CALLER].node.node(), network.now));
    }
}

/// Sends 6 s of data, audio and video in turn, with an outage of the caller for `outage_ms` after the first second.
/// Returns the track and the index of each frame that the listener outputs.
fn send_mixed_frames(seed: u64, outage_ms: usize) -> Vec<(Track, usize)> {
    let mut network = connect_caller(LinkProfile { rtt_ms: 80.0, loss_percent: 5.0, ..LinkProfile::default() }, seed);
    for index in 0..900 {
        network.parties[CALLER].is_partitioned = (1000..1000 + outage_ms).contains(&(index / 3 * 20));
        let (track, length) = [(Track::Data, 900), (Track::Audio, 80), (Track::Video, 900)][index % 3];
        let frame = Frame { track, is_keyframe: index % 150 == 2, ..create_frame(index, length) };
        network.parties[CALLER].node.node_mut().send_frame(network.now, frame).unwrap();
        network.run_for(if track == Track::Video { 20 } else { 0 });
    }
    network.wait_for_receipts(CALLER, 10_000);
    network.run_for(1000);
    let frames = Vec::from_iter(network.events[LISTENER].iter().filter_map(CallEvent::get_frame));
    assert!(frames.is_sorted_by_key(|received| received.position), "seed {seed}: a position decreases");
    let describe_frame = |frame: &Frame| (frame.track, usize::from_le_bytes(*frame.payload.first_chunk().unwrap()));
    frames.iter().map(|received| describe_frame(&received.frame)).collect()
}

#[test]
fn data_and_live_frames_keep_the_order_of_the_sender() {
    for (seed, outage_ms) in (0..).zip([0, 0, 0, 300, 1100, 2600, 4000]) {
        let frames = send_mixed_frames(seed, outage_ms);
        assert!(frames.is_sorted_by(|first, second| first.1 < second.1), "outage_ms {outage_ms}: {frames:?}");
        assert_eq!(frames.iter().filter(|(track, _)| *track == Track::Data).count(), 300, "outage_ms {outage_ms}");
        assert!(outage_ms > 0 || frames.len() == 900, "seed {seed}: only {} frames arrive", frames.len());
    }
}

/// Sends audio both ways for 30 s, and an endless transfer from a caller behind `link`. Returns the transfer's kbit/s, the
/// number of lost audio frames, and the delay in ms within which 99% of the others arrive.
fn measure_transfer_beside_audio(link: LinkProfile, seed: u64) -> [usize; 3] {
    const FRAME_COUNT: usize = 1500;
    let mut network = connect_caller(link, seed);
    let (mut received_length, mut delays_ms) = (0, Vec::new());
    for index in 0..FRAME_COUNT + 100 {
        for party in network.parties.iter_mut().filter(|_| index < FRAME_COUNT) {
            party
                .node
                .node_mut()
                .send_frame(network.now, Frame { track: Track::Audio, ..create_frame(index, 80) })
                .unwrap();
        }
        let caller = network.parties[CALLER].node.node_mut();
        while caller.get_transfer_progress().pending_count < 200
            && caller.send_reliable_frame(network.now, TransferId(1), create_frame(0, 2000)).is_ok()
        {}
        network.run_for(20);
        for event in network.events[LISTENER].drain(..) {
            match event {
                CallEvent::TransferFrame { frame, .. } if index < FRAME_COUNT => {
                    received_length += frame.frame.payload.len()
                }
                CallEvent::Frame(ReceivedFrame { frame, .. }) => {
                    delays_ms.push(20 * (index + 1 - usize::from_le_bytes(*frame.payload.first_chunk().unwrap())));
                }
                _ => {}
            }
        }
    }
    delays_ms.sort();
    [8 * received_length / (20 * FRAME_COUNT), FRAME_COUNT - delays_ms.len(), delays_ms[delays_ms.len() * 99 / 100]]
}

#[test]
fn transfer_stays_within_the_rate_that_audio_leaves() {
    let link = LinkProfile { bandwidth_kbps: 300.0, rtt_ms: 40.0, ..LinkProfile::default() };
    let [rate_kbps, lost_count, delay_ms] = measure_transfer_beside_audio(link, 0);
    assert!(lost_count == 0 && delay_ms <= 120, "lost_count {lost_count}, delay_ms {delay_ms}");
    assert!(rate_kbps >= 75, "rate_kbps is {rate_kbps}");
}

/// Alone, the audio needs half of the round trip and one step of 20 ms.
#[test]
fn transfer_adds_under_100_ms_to_the_delay_of_the_audio() {
    for bandwidth_kbps in [2000.0, 1500.0, 1000.0, 700.0] {
        let link = LinkProfile { bandwidth_kbps, rtt_ms: 40.0, ..LinkProfile::default() };
        let [_, _, delay_ms] = measure_transfer_beside_audio(link, 0);
        assert!(delay_ms < 140, "the transfer delays the audio to {delay_ms} ms at {bandwidth_kbps} kbit/s");
    }
}

fn check_transfer_under_jitter(jitter_ms: f64) {
    for seed in 0..3 {
        let link = LinkProfile { bandwidth_kbps: 2000.0, rtt_ms: 40.0, jitter_ms, ..LinkProfile::default() };
        let [rate_kbps, lost_count, delay_ms] = measure_transfer_beside_audio(link, seed);
        assert!(lost_count == 0 && delay_ms <= 400, "seed {seed}: lost_count {lost_count}, delay_ms {delay_ms}");
        assert!(rate_kbps >= 100, "seed {seed}: the transfer gets only {rate_kbps} kbit/s");
    }
}

#[test]
fn transfer_beside_audio_does_not_take_jitter_for_a_queue() {
    check_transfer_under_jitter(60.0);
}

#[test]
fn transfer_beside_audio_keeps_its_rate_under_heavy_jitter() {
    check_transfer_under_jitter(150.0);
}

/// The queue of 200 ms overflows before it stands out from the jitter.
#[test]
#[should_panic(expected = "the transfer delays the audio")]
fn transfer_under_heavy_jitter_does_not_fill_a_narrow_link() {
    for seed in 0..40 {
        let link = LinkProfile { bandwidth_kbps: 300.0, rtt_ms: 40.0, jitter_ms: 150.0, ..LinkProfile::default() };
        let [_, _, delay_ms] = measure_transfer_beside_audio(link, seed);
        assert!(delay_ms <= 400, "seed {seed}: the transfer delays the audio to {delay_ms} ms");
    }
}

fn count_missing_frames(network: &Network, receiver: usize) -> u64 {
    let get_count = |event: &CallEvent| if let CallEvent::Gap { frame_count } = event { *frame_count } else { 0 };
    network.events[receiver].iter().map(get_count).sum()
}

#[test]
fn new_listener_reports_no_frame_of_the_earlier_call_as_missing() {
    for (has_pending_frames, later_count) in [(false, 0), (false, 3), (true, 0), (true, 3)] {
        let mut network = connect_caller(LinkProfile::default(), 0);
        send_file(&mut network, 1000, 100);
        network.wait_for_receipts(CALLER, 5000);
        let listener = network.replace_listener();
        assert!(!has_pending_frames || network.offer_frame(CALLER, create_frame(0, 5)));
        network.run_for(20_000);
        assert!(network.events[CALLER].iter().any(|event| matches!(event, CallEvent::Redialed { .. })));
        assert!((0..later_count).all(|index| network.offer_frame(CALLER, create_frame(index, 5))));
        network.wait_for_receipts(CALLER, 5000);
        network.parties[CALLER].node.node_mut().stop(network.now);
        network.run_for(3000);
        let received_count = list_received_frames(&network, listener, TransferId::DEFAULT).len();
        assert_eq!((received_count, count_missing_frames(&network, listener)), (later_count, 0));
    }
}

#[test]
fn chat_frame_without_a_receipt_is_not_reported_as_undelivered() {
    for data_count in [0, 2] {
        let mut network = connect_caller(LinkProfile::default(), 0);
        network.parties[CALLER].is_suspended = true;
        let mut chat = Chat::default();
        chat.send_text("text".to_owned()).unwrap();
        let (transfer, frame) = chat.peek_frame().unwrap();
        network.parties[LISTENER].node.node_mut().send_reliable_frame(network.now, transfer, frame).unwrap();
        assert!((0..data_count).all(|index| network.offer_frame(LISTENER, create_frame(index as usize, 5))));
        network.parties[LISTENER].node.node_mut().stop(network.now);
        network.run_for(3000);
        let get_count =
            |event: &CallEvent| if let CallEvent::Unconfirmed { frame_count } = event { *frame_count } else { 0 };
        assert_eq!(network.events[LISTENER].iter().map(get_count).sum::<u64>(), data_count);
    }
}
