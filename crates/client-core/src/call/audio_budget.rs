//! What a narrow path leaves for a call's audio: the length of its packets, and the bitrate to advise.
//!
//! Rates are in bytes per second. `journal/narrow-calls.md` has the measurements behind the constants.

use std::time::Duration;

use blindrelay_proto::{BitrateEstimator, Instant};

/// A path with a lower media rate is narrow.
const MAX_NARROW_RATE: f64 = 16_000.0;
/// A media rate excludes IP headers and the least repair. All packets of the audio may take this multiple of it.
const WIRE_RATIO: f64 = 1.2;
/// The bytes of a datagram besides its audio packets, and of each packet besides its frames.
const DATAGRAM_OVERHEAD: f64 = 58.0;
const PACKET_OVERHEAD: f64 = 44.0;
/// Packets are made up to this long to leave room for the parities that loss needs. Longer ones would be repaired too late.
const MAX_REPEATED_DURATION_S: f64 = 0.06;
/// The packets that a path must carry for each new one, if a parity joins every second.
const MIN_PACKET_RATIO: f64 = 1.5;
/// The bitrates that are advised. Opus is clear at the first, and still intelligible at the last.
const BITRATES: [u64; 5] = [32_000, 24_000, 16_000, 12_000, 8_000];
/// Up to this bitrate a repeat of each packet must fit, and above it a whole copy, with packets of this duration.
const MAX_REPEATED_BITRATE: u64 = 16_000;
const MAX_ADVISED_DURATION_S: f64 = 0.045;
/// A path must have had room for a higher bitrate, with this margin, for this long. A change restarts some encoders.
const INCREASE_MARGIN: f64 = 1.15;
const INCREASE_DELAY: Duration = Duration::from_secs(20);
/// A stall of either link lowers the rate for less than this.
const DECREASE_DELAY: Duration = Duration::from_millis(1500);

/// Returns how long a packet must last for `copy_count` copies of `audio_rate` to fit a path of `media_rate`.
fn get_min_duration_s(audio_rate: f64, copy_count: f64, media_rate: f64) -> f64 {
    (DATAGRAM_OVERHEAD + copy_count * PACKET_OVERHEAD) / (media_rate * WIRE_RATIO - copy_count * audio_rate).max(1.0)
}

/// Returns the highest of `BITRATES` that fits `media_rate` with its repair, or else the lowest.
fn find_bitrate(media_rate: f64) -> u64 {
    let fits = |bitrate: &u64| {
        let audio_rate = *bitrate as f64 / 8.0;
        let duration_s = match *bitrate > MAX_REPEATED_BITRATE {
            true => get_min_duration_s(audio_rate, 1.0, media_rate / 2.0),
            false => get_min_duration_s(audio_rate, 2.0, media_rate),
        };
        duration_s <= MAX_ADVISED_DURATION_S
    };
    BITRATES.into_iter().find(fits).unwrap_or(BITRATES[BITRATES.len() - 1])
}

#[derive(Default)]
pub struct AudioBudget {
    /// Of the padded frames.
    audio_rate: BitrateEstimator,
    advised_bitrate: Option<u64>,
    /// Since when the path has called for a higher or a lower bitrate, and the one that it has called for throughout.
    pending_change: Option<(Instant, u64)>,
}

impl AudioBudget {
    pub fn record_frame(&mut self, now: Instant, padded_length: usize) {
        self.audio_rate.record_frame(now, padded_length);
    }

    /// Returns the least duration of a packet on a path of `media_rate`, if that is narrow.
    pub fn get_packet_duration(&self, media_rate: f64) -> Option<Duration> {
        let audio_rate = f64::from(self.audio_rate.get_kbps()) * 125.0;
        let duration_s = match get_min_duration_s(audio_rate, MIN_PACKET_RATIO, media_rate) {
            duration_s if duration_s <= 2.0 * MAX_REPEATED_DURATION_S => duration_s.min(MAX_REPEATED_DURATION_S),
            // Long packets have few IP headers, so the media rate is nearly all that the path has.
            _ => get_min_duration_s(audio_rate, 1.0, media_rate / WIRE_RATIO),
        };
        (media_rate < MAX_NARROW_RATE).then(|| Duration::from_secs_f64(duration_s))
    }

    /// Returns the bits per second to advise for a path that was measured at `media_rate`, if the advice changes.
    pub fn update_advice(&mut self, now: Instant, media_rate: f64) -> Option<u64> {
        let advised = self.advised_bitrate.unwrap_or(BITRATES[0]);
        let bitrate = find_bitrate(media_rate).min(advised).max(find_bitrate(media_rate / INCREASE_MARGIN));
        let is_same_direction = |(_, pending): &(Instant, u64)| pending.cmp(&advised) == bitrate.cmp(&advised);
        let (start, pending) = self.pending_change.take().filter(is_same_direction).unwrap_or((now, bitrate));
        let (bitrate, delay) = if bitrate > advised {
            (bitrate.min(pending), INCREASE_DELAY)
        } else {
            (bitrate.max(pending), DECREASE_DELAY)
        };
        self.pending_change = Some((start, bitrate));
        (bitrate != advised && now >= start + delay).then(|| *self.advised_bitrate.insert(bitrate))
    }
}

#[test]
fn advice_falls_soon_rises_late_and_ignores_a_stall() {
    let mut budget = AudioBudget::default();
    let update_advice = |time_ms: u64| {
        let media_rate = match time_ms {
            5000..6000 => 2000.0,
            10_000..20_000 => 5700.0,
            _ => 50_000.0,
        };
        Some((time_ms, budget.update_advice(Instant::from_micros(time_ms * 1000), media_rate)?))
    };
    assert_eq!(
        Vec::from_iter((0..60_000).step_by(100).filter_map(update_advice)),
        [(11_500, 12_000), (40_000, 32_000)]
    );
}
