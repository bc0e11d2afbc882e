//! Input that can wait loses no frame to a slow path or an outage, and leaves room for live audio.

use std::time::Duration;

use blindrelay_client::{CallEvent, Frame, LinkProfile, Track};
use blindrelay_net::Direction;

use crate::network::{LISTENER, Network, Shaper};

const SOURCE: usize = 1;
/// The backlog up to which the SDK accepts frames.
const MAX_BACKLOG: Duration = Duration::from_millis(500);

/// Returns a network in which a source has just connected.
fn connect_source(link: LinkProfile, shaper: Option<Shaper>, seed: u64) -> Network {
    let mut network = Network::new(3, seed);
    network.add_caller(link);
    network.parties[SOURCE].shaper = shaper;
    while !network.events[SOURCE].iter().any(|event| matches!(event, CallEvent::RelayChanged { .. })) {
        network.run_for(1);
    }
    network
}

fn is_blocked(network: &Network) -> bool {
    network.parties[SOURCE].node.node().get_backlog(network.now.instant) > MAX_BACKLOG
}

fn offer_frame(network: &mut Network, track: Track, length: usize, index: usize) -> bool {
    network.offer_frame(SOURCE, Frame { track, is_keyframe: index.is_multiple_of(50), payload: vec![0; length].into() })
}

fn count_received_frames(network: &Network) -> usize {
    network.events[LISTENER].iter().filter(|event| matches!(event, CallEvent::Frame(_))).count()
}

fn create_link(bandwidth_kbps: f64, rtt_ms: f64) -> LinkProfile {
    LinkProfile { bandwidth_kbps, rtt_ms, ..Default::default() }
}

/// Sends 8 s of `rate_kbps` as fast as the frames are accepted, within 60 s, and hangs up. Returns how many were lost.
fn transfer_file(mut network: Network, track: Track, rate_kbps: usize) -> usize {
    let length = if track == Track::Audio { 160 } else { 1000 };
    let frame_count = rate_kbps * 1000 / length;
    let deadline = network.now.instant + Duration::from_secs(60);
    for index in 0..frame_count {
        while !offer_frame(&mut network, track, length, index) {
            assert!(network.now.instant < deadline, "frame {index} of {frame_count} was not accepted");
            network.run_for(1);
        }
    }
    network.wait_for_receipts(SOURCE, (deadline - network.now.instant).as_millis() as u64);
    network.parties[SOURCE].node.node_mut().hang_up(network.now);
    network.run_for(3000);
    frame_count - count_received_frames(&network)
}

fn connect_shaped_source(rate_kbps: usize, bucket_length: usize, seed: u64) -> Network {
    connect_source(create_link(0.0, 100.0), Some(Shaper::new(rate_kbps, bucket_length, 100)), seed)
}

fn connect_narrow_listener(rate_kbps: usize, rtt_ms: f64) -> Network {
    let mut network = connect_source(LinkProfile::default(), None, 0);
    let link = create_link(rate_kbps as f64, rtt_ms);
    Direction::BOTH.into_iter().for_each(|direction| network.parties[LISTENER].node.set_default(direction, link));
    network
}

#[test]
fn file_loses_no_frame_behind_a_shaper() {
    for (rate_kbps, bucket_length) in [(128, 3000), (300, 3000), (200, 16_000), (1000, 64_000), (2000, 64_000)] {
        for seed in 0..2 {
            for track in [Track::Data, Track::Audio] {
                let network = connect_shaped_source(rate_kbps, bucket_length, seed);
                assert_eq!(transfer_file(network, track, rate_kbps), 0, "{track:?}, {rate_kbps} kbit/s, seed {seed}");
            }
        }
    }
}

#[test]
fn file_waits_for_the_narrow_link_of_the_other_party() {
    for rate_kbps in [150, 300, 1000] {
        for rtt_ms in [20.0, 200.0] {
            for track in [Track::Data, Track::Audio] {
                let network = connect_narrow_listener(rate_kbps, rtt_ms);
                assert_eq!(transfer_file(network, track, rate_kbps), 0, "{track:?}, {rate_kbps} kbit/s, {rtt_ms} ms");
            }
        }
    }
}

#[test]
fn file_loses_no_frame_on_a_distant_link_with_a_short_queue() {
    for seed in 0..20 {
        let network = connect_source(LinkProfile { queue_ms: 60.0, ..create_link(100.0, 600.0) }, None, seed);
        assert_eq!(transfer_file(network, Track::Data, 100), 0, "frames were lost behind the short queue");
    }
}

#[test]
fn audio_file_loses_no_frame_at_300_kbps() {
    let network = connect_source(create_link(300.0, 100.0), None, 0);
    assert_eq!(transfer_file(network, Track::Audio, 300), 0);
}

#[test]
fn audio_file_loses_no_frame_at_100_kbps() {
    let network = connect_source(create_link(100.0, 600.0), None, 0);
    assert_eq!(transfer_file(network, Track::Audio, 100), 0);
}

#[test]
fn video_file_loses_no_frame_on_a_narrow_link() {
    let network = connect_source(create_link(1000.0, 20.0), None, 0);
    assert_eq!(transfer_file(network, Track::Video, 1000), 0);
}

/// Offers 50 frames per second for 14 s, and drops the source's outgoing datagrams for `outage_ms`. Returns the lost frames.
fn count_outage_loss(track: Track, length: usize, outage_ms: u64, seed: u64) -> usize {
    const FRAME_COUNT: usize = 700;
    let link = create_link(0.0, 40.0);
    let mut network = connect_source(link, None, seed);
    let outage = 3000 + seed * 110..3000 + seed * 110 + outage_ms;
    let mut sent_count = 0;
    for time_ms in 0..17_000 {
        let loss_percent = if outage.contains(&time_ms) { 100.0 } else { 0.0 };
        if [outage.start, outage.end].contains(&time_ms) {
            network.parties[SOURCE].node.set_default(Direction::Outbound, LinkProfile { loss_percent, ..link });
        }
        while sent_count < FRAME_COUNT
            && sent_count as u64 * 20 <= time_ms
            && offer_frame(&mut network, track, length, sent_count)
        {
            sent_count += 1;
        }
        network.run_for(1);
    }
    FRAME_COUNT - count_received_frames(&network)
}

#[test]
fn input_waits_while_only_the_uplink_is_down() {
    for (track, length) in [(Track::Data, 1000), (Track::Data, 10), (Track::Audio, 80)] {
        for seed in 0..4 {
            assert_eq!(count_outage_loss(track, length, 8000, seed), 0, "{track:?} of {length} bytes, seed {seed}");
        }
    }
}

#[test]
fn data_survives_an_uplink_outage_of_a_second() {
    for seed in 0..4 {
        assert_eq!(count_outage_loss(Track::Data, 1000, 1000, seed), 0, "seed {seed}");
    }
}

#[test]
fn data_survives_a_long_outage() {
    assert_eq!(count_outage_loss(Track::Data, 1000, 3000, 0), 0, "the frames that were in flight are lost");
}

#[test]
fn live_audio_that_waited_in_its_pipe_catches_up() {
    let mut network = connect_source(LinkProfile::default(), None, 0);
    network.parties[LISTENER].node.set_default(Direction::Inbound, create_link(100.0, 20.0));
    let mut sent_count = 0;
    for time_ms in 0..30_000 {
        while !(3000..6000).contains(&time_ms) && sent_count * 20 <= time_ms && !is_blocked(&network) {
            let frame = Frame { track: Track::Audio, is_keyframe: false, payload: vec![0; 80].into() };
            network.parties[SOURCE].node.node_mut().send_frame(network.now, frame).unwrap();
            sent_count += 1;
        }
        network.run_for(1);
    }
    assert!(sent_count >= 1475, "{} ms of audio are waiting", 30_000 - sent_count * 20);
}

/// What a listener got of live audio with data.
#[derive(Debug)]
struct Delivery {
    lost_audio_count: usize,
    lost_data_count: usize,
    max_audio_delay_ms: usize,
}

/// Offers 1,000 audio frames in 20 s, and `data_length` bytes of data after every `data_interval` of them.
fn send_audio_with_data(mut network: Network, data_length: usize, data_interval: usize) -> Delivery {
    const FRAME_COUNT: usize = 1000;
    let mut delivery =
        Delivery { lost_audio_count: FRAME_COUNT, lost_data_count: FRAME_COUNT / data_interval, max_audio_delay_ms: 0 };
    let mut sent_count = 0;
    for time_ms in 0..40_000 {
        while sent_count < FRAME_COUNT && sent_count * 20 <= time_ms && !is_blocked(&network) {
            let has_data = (sent_count + 1).is_multiple_of(data_interval);
            for (track, length) in
                [(Track::Audio, 80)].into_iter().chain(has_data.then_some((Track::Data, data_length)))
            {
                let mut payload = (sent_count * 20).to_le_bytes().to_vec();
                payload.resize(length, 0);
                let frame = Frame { track, is_keyframe: false, payload: payload.into() };
                network.parties[SOURCE].node.node_mut().send_frame(network.now, frame).unwrap();
            }
            sent_count += 1;
        }
        network.run_for(1);
        for event in network.events[LISTENER].drain(..) {
            let CallEvent::Frame(received) = event else { continue };
            let capture_ms = usize::from_le_bytes(*received.frame.payload.first_chunk().unwrap());
            match received.frame.track {
                Track::Data => delivery.lost_data_count -= 1,
                _ => {
                    delivery.lost_audio_count -= 1;
                    delivery.max_audio_delay_ms = delivery.max_audio_delay_ms.max(time_ms - capture_ms);
                }
            }
        }
    }
    delivery
}

/// Returns the result of each of eight seeds, for a listener whose downlink is shaped to `rate_kbps`.
fn list_deliveries(rate_kbps: usize, data_length: usize, data_interval: usize) -> impl Iterator<Item = Delivery> {
    (0..8).map(move |seed| {
        let mut network = connect_source(LinkProfile::default(), None, seed);
        network.parties[LISTENER].inbound_shaper = Some(Shaper::new(rate_kbps, 3000, 100));
        send_audio_with_data(network, data_length, data_interval)
    })
}

#[test]
fn relay_skips_late_audio_and_keeps_the_data_between() {
    for (rate_kbps, data_length, data_interval, max_lost_count) in
        [(104, 20, 50, 500), (112, 20, 50, 50), (120, 20, 50, 50), (144, 300, 5, 200), (152, 8000, 250, 50)]
    {
        for delivery in list_deliveries(rate_kbps, data_length, data_interval) {
            let is_delivered = delivery.lost_audio_count <= max_lost_count && delivery.lost_data_count == 0;
            assert!(is_delivered, "{rate_kbps} kbit/s: {delivery:?}");
        }
    }
}

#[test]
fn frequent_data_beside_audio_survives_a_narrow_link() {
    for delivery in list_deliveries(128, 300, 5) {
        assert_eq!(delivery.lost_data_count, 0, "frequent data was lost");
    }
}

#[test]
fn live_audio_does_not_wait_behind_data_that_outweighs_it() {
    for delivery in list_deliveries(152, 500, 5) {
        assert!(delivery.max_audio_delay_ms <= 3000, "the audio waited behind data: {delivery:?}");
    }
}

#[test]
fn audio_survives_data_bursts_that_the_link_can_carry() {
    for delivery in list_deliveries(152, 6000, 150) {
        assert_eq!(delivery.lost_audio_count, 0, "audio was skipped behind a data burst");
    }
}
