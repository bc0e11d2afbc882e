//! What the start of video, and the probes for it, cost the audio.

use std::ops::Range;

use blindrelay_client::{Bytes, CallEvent, Frame, LinkProfile, Track};

use crate::network::{Network, Shaper};

const CALLER: usize = 1;
const FRAME_MS: usize = 20;
const FRAME_COUNT: usize = 2000;

/// The delay in ms of each audio frame, for each direction of each call. A lost frame has `usize::MAX`.
#[derive(Default)]
struct AudioDelays(Vec<Vec<usize>>);

impl AudioDelays {
    /// Returns the percentage of the frames at `indexes` that have not arrived after `deadline_ms`.
    fn get_missing_percent(&self, indexes: Range<usize>, deadline_ms: usize) -> f64 {
        let delays_ms = Vec::from_iter(self.0.iter().flat_map(|delays_ms| &delays_ms[indexes.clone()]));
        delays_ms.iter().filter(|delay_ms| ***delay_ms > deadline_ms).count() as f64 * 100.0 / delays_ms.len() as f64
    }
}

fn create_frame(track: Track, index: usize, length: usize) -> Frame {
    let payload = Bytes::from_iter(index.to_le_bytes().into_iter().cycle().take(length));
    Frame { track, is_keyframe: track == Track::Video && index.is_multiple_of(50), payload }
}

/// Runs 12 calls in which the reporter sends 600 kbit/s of video, and the caller from the frame `video_index` on. Each
/// direction of the caller's link has a shaper of `create_shaper`.
fn measure_audio_delays(video_index: usize, create_shaper: fn() -> Option<Shaper>) -> AudioDelays {
    let mut all_delays = AudioDelays::default();
    for seed in 0..12 {
        let mut network = Network::new(3, seed);
        network.add_caller(LinkProfile { rtt_ms: 40.0, jitter_ms: 2.0, ..LinkProfile::default() });
        (network.parties[CALLER].shaper, network.parties[CALLER].inbound_shaper) = (create_shaper(), create_shaper());
        network.run_for(5000 + seed * 40);
        let mut delays_ms = [(); 2].map(|()| vec![usize::MAX; FRAME_COUNT]);
        for index in 0..FRAME_COUNT + 100 {
            for (sender, party) in network.parties.iter_mut().enumerate().filter(|_| index < FRAME_COUNT) {
                // A frame that is refused counts as lost.
                party.node.node_mut().send_frame(network.now, create_frame(Track::Audio, index, 80)).ok();
                if (sender != CALLER || index >= video_index) && index.is_multiple_of(2) {
                    party.node.node_mut().send_frame(network.now, create_frame(Track::Video, index, 3000)).ok();
                }
            }
            network.run_for(FRAME_MS as u64);
            for (events, delays_ms) in network.events.iter_mut().zip(&mut delays_ms) {
                for event in events.drain(..) {
                    if let CallEvent::Frame(received) = event
                        && received.frame.track == Track::Audio
                    {
                        let sent_index = usize::from_le_bytes(*received.frame.payload.first_chunk().unwrap());
                        delays_ms[sent_index] = (index + 1 - sent_index) * FRAME_MS;
                    }
                }
            }
        }
        all_delays.0.extend(delays_ms);
    }
    all_delays
}

#[test]
fn first_picture_does_not_hold_the_audio_until_a_periodic_report() {
    let late_percent = measure_audio_delays(250, || None).get_missing_percent(250..350, 200);
    assert_eq!(late_percent, 0.0);
}

#[test]
fn probes_do_not_fill_the_queue_behind_a_token_bucket() {
    let delays = measure_audio_delays(0, || Some(Shaper::new(200, 16_000, 300)));
    let late_percent = delays.get_missing_percent(1000..FRAME_COUNT, 400);
    assert!(late_percent <= 5.0, "late_percent is {late_percent}");
}

#[test]
fn audio_recovers_after_video_has_filled_a_long_queue() {
    let delays = measure_audio_delays(0, || Some(Shaper::new(128, 3072, 1000)));
    let lost_percent = delays.get_missing_percent(0..FRAME_COUNT, usize::MAX - 1);
    assert!(lost_percent <= 20.0, "lost_percent is {lost_percent}");
}

/// The bucket's tokens and the queue each hold 2 s of the rate.
#[test]
#[should_panic(expected = "lost_percent is")]
fn audio_recovers_after_video_has_emptied_a_large_token_bucket() {
    let delays = measure_audio_delays(0, || Some(Shaper::new(128, 32_000, 300)));
    let lost_percent = delays.get_missing_percent(0..FRAME_COUNT, usize::MAX - 1);
    assert!(lost_percent <= 20.0, "lost_percent is {lost_percent}");
}
