//! Audio calls in which both parties have a bad link, with the bounds of the comparison with WebRTC in journal/release-figures.md.

use std::fmt;

use blindrelay_client::{Bytes, CallEvent, Frame, LinkProfile, OutgoingFrame, Track};

use crate::network::{LISTENER, Network, Shaper};

const CALLER: usize = 1;
const FRAME_MS: usize = 20;
const WARM_UP_MS: usize = 15_000;
const DRAIN_MS: usize = 2000;
const SEED_COUNT: u64 = 5;

/// Each party's link, and the bitrate of its audio.
#[derive(Clone, Copy)]
struct Path {
    link: LinkProfile,
    /// The rate of a bottleneck that counts IP headers, or 0, and the length of its queue.
    ip_kbps: usize,
    queue_ms: usize,
    /// The caller's link is down for this long, 5 s into the measurement.
    outage_ms: usize,
    /// Whether the caller changes its port 1.5 s into the outage, as the SDK does.
    changes_port: bool,
    audio_kbps: usize,
}

struct Measurement {
    /// From the first sample of each frame to its output, for each direction of each call. A lost frame has `usize::MAX`.
    delays_ms: Vec<Vec<usize>>,
    /// The mean IP rate that a party sends.
    uplink_kbps: f64,
}

impl Measurement {
    fn get_missing_percent(&self, deadline_ms: usize) -> f64 {
        let delays_ms = self.delays_ms.concat();
        delays_ms.iter().filter(|delay_ms| **delay_ms > deadline_ms).count() as f64 * 100.0 / delays_ms.len() as f64
    }

    /// Returns for each direction the time from `start_ms` to the first 2 s in which 95% of the frames arrive within 400 ms.
    fn list_recoveries_ms(&self, start_ms: usize) -> Vec<Option<usize>> {
        let is_sound =
            |window: &[usize]| window[0] <= 400 && window.iter().filter(|delay_ms| **delay_ms > 400).count() <= 5;
        let find_recovery = |delays_ms: &Vec<usize>| delays_ms[start_ms / FRAME_MS..].windows(100).position(is_sound);
        self.delays_ms.iter().map(|delays_ms| find_recovery(delays_ms).map(|index| index * FRAME_MS)).collect()
    }
}

impl fmt::Display for Measurement {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:.1} kbit/s, missing", self.uplink_kbps)?;
        [100, 150, 250, 400, 1200].into_iter().try_for_each(|deadline_ms| {
            write!(formatter, " {:.2}% at {deadline_ms} ms,", self.get_missing_percent(deadline_ms))
        })
    }
}

/// Returns an Opus frame as the MPEG-TS input describes it.
pub fn create_audio_frame(index: usize, length: usize) -> OutgoingFrame {
    let payload = Bytes::from_iter((index as u32).to_le_bytes().into_iter().cycle().take(length));
    let mut frame = OutgoingFrame::from(Frame { track: Track::Audio, is_keyframe: false, payload });
    frame.description.presentation_time_us = Some(1_000_000 + (index * FRAME_MS) as u64 * 1000);
    frame.description.codec_parameters = Bytes::from_static(b"\x47\x00\x06\x01");
    frame
}

/// Adds a call of `duration_ms` to `measurement`.
fn measure_call(path: Path, duration_ms: usize, seed: u64, measurement: &mut Measurement) {
    let length = path.audio_kbps * FRAME_MS / 8;
    let mut network = Network::with_listener_link(2, 1, path.link, seed);
    network.add_caller(path.link);
    for party in &mut network.parties {
        party.node.node_mut().session_mut().set_max_audio_length(length);
        // A datagram is accepted while the queue is shorter than `queue_ms`, so the limit has room for one more.
        let create_shaper =
            || (path.ip_kbps > 0).then(|| Shaper::new_link(path.ip_kbps, path.queue_ms + 12_000 / path.ip_kbps));
        (party.shaper, party.inbound_shaper) = (create_shaper(), create_shaper());
    }
    let mut delays_ms = [(); 2].map(|()| vec![usize::MAX; (WARM_UP_MS + duration_ms + DRAIN_MS) / FRAME_MS]);
    let phases_ms = [0, seed as usize * 7 % FRAME_MS];
    for time_ms in 0..WARM_UP_MS + duration_ms + DRAIN_MS {
        network.parties[CALLER].is_partitioned = (0..path.outage_ms).contains(&time_ms.wrapping_sub(WARM_UP_MS + 5000));
        if path.changes_port && time_ms == WARM_UP_MS + 6500 {
            network.parties[CALLER].address.set_port(2);
        }
        for (index, party) in network.parties.iter_mut().enumerate() {
            if time_ms % FRAME_MS == phases_ms[index] {
                // A frame that is refused counts as lost.
                party.node.node_mut().send_frame(network.now, create_audio_frame(time_ms / FRAME_MS, length)).ok();
            }
            if time_ms == WARM_UP_MS {
                party.sent_lengths.clear();
            } else if time_ms == WARM_UP_MS + duration_ms {
                let bit_count: usize = party.sent_lengths.iter().map(|(_, length)| (length + 28) * 8).sum();
                let offered_bit_count = bit_count as f64 / (1.0 - path.link.loss_percent / 100.0);
                measurement.uplink_kbps += offered_bit_count / duration_ms as f64 / (2 * SEED_COUNT) as f64;
            }
        }
        network.run_for(1);
        for (receiver, events) in network.events.iter_mut().enumerate() {
            for event in events.drain(..) {
                let CallEvent::Frame(received) = event else { continue };
                let index = u32::from_le_bytes(*received.frame.payload.first_chunk().unwrap()) as usize;
                delays_ms[receiver][index] = time_ms + FRAME_MS - index * FRAME_MS - phases_ms[1 - receiver];
            }
        }
    }
    measurement
        .delays_ms
        .extend(delays_ms.map(|delays_ms| delays_ms[WARM_UP_MS / FRAME_MS..][..duration_ms / FRAME_MS].to_vec()));
}

fn measure_calls(path: Path, duration_ms: usize) -> Measurement {
    let mut measurement = Measurement { delays_ms: Vec::new(), uplink_kbps: 0.0 };
    (0..SEED_COUNT).for_each(|seed| measure_call(path, duration_ms, seed, &mut measurement));
    // `--show-output` shows this for the tests that pass.
    println!("{}: {measurement}", std::thread::current().name().unwrap_or_default());
    measurement
}

fn create_path(rtt_ms: f64, loss_percent: f64, ip_kbps: usize, audio_kbps: usize) -> Path {
    let link = LinkProfile { rtt_ms, loss_percent, ..LinkProfile::default() };
    Path { link, ip_kbps, queue_ms: 200, audio_kbps, outage_ms: 0, changes_port: false }
}

#[track_caller]
fn assert_missing_percent(measurement: &Measurement, deadline_ms: usize, max_percent: f64) {
    assert!(measurement.get_missing_percent(deadline_ms) <= max_percent, "{measurement}");
}

#[test]
fn clean_link_carries_little_besides_the_audio() {
    let measurement = measure_calls(create_path(40.0, 0.0, 0, 32), 10_000);
    assert!(measurement.uplink_kbps <= 52.0, "{measurement}");
    assert_missing_percent(&measurement, 100, 0.0);
}

#[test]
fn audio_survives_random_loss_within_115_kbps() {
    let measurement = measure_calls(create_path(60.0, 15.0, 0, 32), 60_000);
    assert!(measurement.uplink_kbps <= 115.0, "{measurement}");
    assert_missing_percent(&measurement, 250, 1.0);
    assert_missing_percent(&measurement, 400, 0.1);
}

#[test]
fn audio_survives_bursts_of_loss() {
    let mut path = create_path(80.0, 20.0, 0, 32);
    path.link.mean_burst_ms = 60.0;
    assert_missing_percent(&measure_calls(path, 60_000), 400, 7.0);
}

#[test]
fn audio_survives_loss_at_64_kbps() {
    assert_missing_percent(&measure_calls(create_path(40.0, 5.0, 64, 16), 240_000), 400, 0.4);
}

#[test]
fn advised_bitrate_survives_loss_at_64_kbps() {
    assert_missing_percent(&measure_calls(create_path(40.0, 5.0, 64, 12), 60_000), 400, 0.4);
}

#[test]
fn audio_survives_loss_at_96_kbps() {
    assert_missing_percent(&measure_calls(create_path(40.0, 5.0, 96, 16), 60_000), 250, 0.3);
}

#[test]
fn audio_recovers_within_a_second_of_an_outage_at_128_kbps() {
    let mut path = Path { outage_ms: 3000, ..create_path(40.0, 0.0, 128, 32) };
    path.queue_ms = 1000;
    let recoveries_ms = measure_calls(path, 20_000).list_recoveries_ms(8000);
    assert!(recoveries_ms.iter().all(|time_ms| time_ms.is_some_and(|ms| ms <= 1000)), "{recoveries_ms:?}");
}

#[test]
fn audio_recovers_within_a_second_of_any_outage() {
    for (outage_ms, changes_port) in
        (2700..4500).step_by(50).map(|ms| (ms, false)).chain((2700..4500).step_by(200).map(|ms| (ms, true)))
    {
        let mut path = Path { outage_ms, changes_port, queue_ms: 1000, ..create_path(40.0, 0.0, 128, 32) };
        path.link.jitter_ms = 2.0;
        let recoveries_ms = measure_calls(path, 14_000).list_recoveries_ms(5000 + outage_ms);
        let is_prompt = recoveries_ms.iter().all(|time_ms| time_ms.is_some_and(|ms| ms <= 1000));
        assert!(is_prompt, "the audio recovers late: outage_ms is {outage_ms}, recoveries_ms is {recoveries_ms:?}");
    }
}

#[test]
#[should_panic(expected = "the audio recovers late")]
fn audio_recovers_within_a_second_of_an_outage_of_a_lossy_link() {
    let mut recoveries_ms = Vec::new();
    for outage_ms in (2700..4500).step_by(100) {
        let mut path = Path { outage_ms, changes_port: true, queue_ms: 1000, ..create_path(40.0, 5.0, 128, 32) };
        path.link.jitter_ms = 2.0;
        recoveries_ms.extend(measure_calls(path, 14_000).list_recoveries_ms(5000 + outage_ms));
    }
    recoveries_ms.retain(|time_ms| time_ms.is_none_or(|ms| ms > 1000));
    assert!(recoveries_ms.is_empty(), "the audio recovers late: recoveries_ms is {recoveries_ms:?}");
}

/// Returns when the caller and its relays send how many bytes, if the caller's frames have the lengths of `get_length`.
fn trace_datagrams(get_length: fn(usize) -> usize) -> Vec<Vec<(blindrelay_proto::Instant, usize)>> {
    let mut network = Network::new(2, 0);
    network.add_caller(LinkProfile { bandwidth_kbps: 150.0, ..create_path(60.0, 10.0, 0, 0).link });
    for index in 0..1000 {
        let node = network.parties[CALLER].node.node_mut();
        node.send_frame(network.now, create_audio_frame(index, get_length(index))).ok();
        network.run_for(FRAME_MS as u64);
    }
    assert!(network.events[LISTENER].iter().filter_map(CallEvent::get_frame).count() > 900);
    let relay_traces = network.relays.into_iter().map(|relay| relay.sent_lengths);
    network.parties.into_iter().map(|party| party.sent_lengths).chain(relay_traces).collect()
}

#[test]
fn sizes_and_times_of_datagrams_do_not_follow_the_speech() {
    let silence = trace_datagrams(|_| 3);
    assert!(trace_datagrams(|index| if index / 70 % 2 == 0 { 8 } else { 35 + index * index % 126 }) == silence);
    assert!(trace_datagrams(|_| 160) == silence);
}

/// Returns when the first frame of a call on 64 kbit/s arrives, which must be within 3 s.
fn measure_setup_ms(seed: u64) -> usize {
    let link = LinkProfile { bandwidth_kbps: 64.0, ..create_path(40.0, 5.0, 0, 0).link };
    let mut network = Network::with_listener_link(2, 1, link, seed);
    network.add_caller(link);
    let setup_ms = (FRAME_MS..=3000).step_by(FRAME_MS).find(|time_ms| {
        // A frame that is refused counts as lost.
        network.parties[CALLER]
            .node
            .node_mut()
            .send_frame(network.now, create_audio_frame(time_ms / FRAME_MS, 40))
            .ok();
        network.run_for(FRAME_MS as u64);
        network.events[LISTENER].iter().any(|event| event.get_frame().is_some())
    });
    setup_ms.unwrap_or_else(|| panic!("seed {seed}: no frame has arrived"))
}

/// About one seed of 50 takes longer.
#[test]
#[should_panic(expected = "the setup takes over 2 s")]
fn narrow_call_connects_within_2_seconds() {
    assert_eq!((0..2000).find(|seed| measure_setup_ms(*seed) > 2000), None, "the setup takes over 2 s");
}

#[test]
fn narrow_calls_connect_within_3_seconds_and_mostly_within_half_of_that() {
    let setups_ms = Vec::from_iter((0..100).map(measure_setup_ms));
    assert!(setups_ms.iter().filter(|time_ms| **time_ms <= 1500).count() > 50, "setups_ms is {setups_ms:?}");
}

#[test]
fn advised_audio_bitrate_follows_the_narrower_link() {
    for (party, ip_kbps, expected_bitrate) in
        [(CALLER, 48, Some(8000)), (LISTENER, 48, Some(8000)), (CALLER, 88, Some(16_000)), (CALLER, 200, None)]
    {
        let mut network = Network::new(2, 0);
        network.add_caller(create_path(40.0, 0.0, 0, 0).link);
        let host = &mut network.parties[party];
        (host.shaper, host.inbound_shaper) =
            (Some(Shaper::new_link(ip_kbps, 400)), Some(Shaper::new_link(ip_kbps, 400)));
        let mut bitrate = None;
        for index in 0..750 {
            let (node, length) = (network.parties[CALLER].node.node_mut(), bitrate.unwrap_or(32_000) as usize / 400);
            node.session_mut().set_max_audio_length(length);
            node.send_frame(network.now, create_audio_frame(index, length)).ok();
            network.run_for(FRAME_MS as u64);
            for event in network.events[CALLER].drain(..) {
                if let CallEvent::AudioBitrate { bits_per_second } = event {
                    bitrate = Some(bits_per_second);
                }
            }
        }
        assert_eq!(bitrate, expected_bitrate, "party {party} has {ip_kbps} kbit/s");
    }
}
