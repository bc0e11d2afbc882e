//! The rates of a stream's layers, and which of them arrive.

use blindrelay_proto::bundle::MAX_LAYER_COUNT;
use blindrelay_proto::{Bundle, Instant};

/// The time constant of measured rates, which spans a keyframe interval.
const RATE_WINDOW_S: f32 = 3.0;
/// A rate is averaged over at least this time, so that the first keyframe does not inflate it.
const MIN_RATE_DURATION_S: f32 = 1.0;
/// A keyframe interval with less than this share of the average rate replaces the average.
const MAX_STEP_RATIO: f32 = 0.6;
const CALL_VIDEO_LAYER: usize = 1;
/// The bytes per second of bundle and frame headers on a link that is short of rate.
const HEADER_RATE: f32 = 1500.0;

/// Bytes per second for each layer, with 0 for a layer that is not on offer.
pub type LayerRates = [f32; MAX_LAYER_COUNT];

#[derive(Default)]
pub struct RateTable {
    /// The rates of feeds that carry layer 0 and one rendition.
    pub rendition_rates: LayerRates,
    /// The rates of feeds that carry every layer up to one.
    pub cumulative_rates: LayerRates,
    /// Exponentially decayed totals of the appended bytes and of the time, for bundles that state no rates.
    lengths: [f32; MAX_LAYER_COUNT],
    duration_s: f32,
    /// The arrival of the newest keyframe, and the bytes of video from it on.
    picture_group: Option<(Instant, f32)>,
    last_arrival: Option<Instant>,
    frame_counts: [u64; MAX_LAYER_COUNT],
    /// The layers whose latest frames an earlier hop left out.
    is_omitted: [bool; MAX_LAYER_COUNT],
}

impl RateTable {
    /// Records `bundle`, whose bytes belong to the layers as in `lengths`.
    pub fn record_bundle(&mut self, now: Instant, bundle: &Bundle<'_>, lengths: &[u32; MAX_LAYER_COUNT]) {
        let rates = match bundle.layers.is_empty() {
            true => self.measure_rates(now, bundle, lengths),
            false => self.read_rates(now, bundle, lengths),
        };
        let mut total_rate = 0.0;
        for (layer, rate) in rates.into_iter().enumerate() {
            total_rate += rate;
            let is_offered = layer == 0 || rate > 0.0;
            self.cumulative_rates[layer] = if is_offered { total_rate } else { 0.0 };
            self.rendition_rates[layer] = if layer > 0 && is_offered { rates[0] + rate } else { rate };
        }
    }

    fn measure_rates(&mut self, now: Instant, bundle: &Bundle<'_>, lengths: &[u32; MAX_LAYER_COUNT]) -> LayerRates {
        self.follow_keyframes(now, bundle, lengths[CALL_VIDEO_LAYER]);
        let elapsed_s = self.last_arrival.replace(now).map_or(0.0, |last_arrival| (now - last_arrival).as_secs_f32());
        let decay = RATE_WINDOW_S / (RATE_WINDOW_S + elapsed_s);
        self.duration_s = (self.duration_s + elapsed_s) * decay;
        std::array::from_fn(|layer| {
            self.lengths[layer] = self.lengths[layer] * decay + lengths[layer] as f32;
            (self.lengths[layer] / self.duration_s.max(MIN_RATE_DURATION_S)).floor()
        })
    }

    /// An encoder that has lowered its bitrate shows that within one keyframe interval. The average would take several
    /// times `RATE_WINDOW_S` to follow, and a narrow link would get no video until then.
    fn follow_keyframes(&mut self, now: Instant, bundle: &Bundle<'_>, video_length: u32) {
        if bundle.frames.iter().any(|frame| frame.header.is_keyframe)
            && let Some((start, length)) = self.picture_group.replace((now, 0.0))
            && now > start
        {
            let total_length = length / (now - start).as_secs_f32() * self.duration_s;
            if total_length < self.lengths[CALL_VIDEO_LAYER] * MAX_STEP_RATIO {
                self.lengths[CALL_VIDEO_LAYER] = total_length;
            }
        }
        if let Some((_, length)) = &mut self.picture_group {
            *length += video_length as f32;
        }
    }

    fn read_rates(&mut self, now: Instant, bundle: &Bundle<'_>, lengths: &[u32; MAX_LAYER_COUNT]) -> LayerRates {
        let mut rates = LayerRates::default();
        for (index, layer) in bundle.layers.iter().enumerate() {
            let has_advanced = std::mem::replace(&mut self.frame_counts[index], layer.frame_count) < layer.frame_count;
            if has_advanced && self.last_arrival.is_some() {
                self.is_omitted[index] = lengths[index] == 0;
            }
            if index == 0 || !self.is_omitted[index] {
                rates[index] = layer.kbps as f32 * 125.0;
            }
        }
        self.last_arrival = Some(now);
        rates[0] += HEADER_RATE;
        rates
    }
}
