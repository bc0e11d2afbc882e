//! Derives the times of pictures that state none. The standard requires a timestamp only every 0.7 s.

use super::buffer::Timestamps;
use crate::TICKS_PER_SECOND;
use crate::video::{PictureInfo, PictureOrder};

/// The interval until the stream has shown one. A short one keeps the times below the next stated time.
const DEFAULT_INTERVAL_TICKS: i64 = TICKS_PER_SECOND as i64 / 60;
/// A longer step is a pause or a discontinuity.
const MAX_INTERVAL_TICKS: i64 = TICKS_PER_SECOND as i64;

#[derive(Default)]
pub struct PictureClock {
    /// The newest stated times, and the number of pictures since.
    stated: Option<(Timestamps, i64)>,
    /// The mean interval between the last two stated decoding times, or else what the parameter sets state.
    interval_ticks: Option<i64>,
    /// The order count and the presentation time of the previous picture.
    previous: Option<(u32, i64)>,
    highest_presentation_ticks: i64,
    has_reordering: bool,
    /// Whether the order count advances by 1 for each frame. It usually counts fields.
    has_odd_step: bool,
}

impl PictureClock {
    /// Makes the following pictures wait for a stated time, since an unknown number is missing.
    pub fn handle_loss(&mut self) {
        (self.stated, self.previous) = (None, None);
    }

    /// Returns the times of the next picture in decoding order, or `None` if no time has been stated.
    pub fn assign_timestamps(&mut self, stated: Option<Timestamps>, picture: &PictureInfo) -> Option<Timestamps> {
        let is_interval = |ticks: &i64| (1..=MAX_INTERVAL_TICKS).contains(ticks);
        self.interval_ticks = self.interval_ticks.or(picture.interval_ticks.filter(is_interval));
        self.stated = self.stated.map(|(timestamps, count)| (timestamps, count + 1));
        if let Some(timestamps) = stated {
            let earlier = self.stated.replace((timestamps, 0));
            let mean_ticks =
                earlier.map(|(earlier, count)| (get_decode_ticks(timestamps) - get_decode_ticks(earlier)) / count);
            match mean_ticks.filter(is_interval) {
                Some(ticks) => self.interval_ticks = Some(ticks),
                None => self.highest_presentation_ticks = 0,
            }
            self.has_reordering |= timestamps.delay_ticks > 0;
        }
        let interval_ticks = self.interval_ticks.unwrap_or(DEFAULT_INTERVAL_TICKS);
        let ordered_ticks = picture.order.and_then(|order| self.derive_presentation_ticks(order, interval_ticks));
        let (mut timestamps, count) = self.stated?;
        timestamps.presentation_ticks += (count * interval_ticks) as u64;
        if let Some(ticks) = ordered_ticks.filter(|_| stated.is_none() && self.has_reordering) {
            let delay_ticks = (ticks - get_decode_ticks(timestamps)).max(0) as u64;
            timestamps = Timestamps { presentation_ticks: ticks.max(0) as u64, delay_ticks };
        }
        let presentation_ticks = timestamps.presentation_ticks as i64;
        self.previous = picture.order.map(|order| (order.count, presentation_ticks));
        self.highest_presentation_ticks = self.highest_presentation_ticks.max(presentation_ticks);
        Some(timestamps)
    }

    fn derive_presentation_ticks(&mut self, order: PictureOrder, interval_ticks: i64) -> Option<i64> {
        let (base_count, base_ticks) =
            if order.is_restart { (0, self.highest_presentation_ticks + interval_ticks) } else { self.previous? };
        let modulus = 1 << order.bit_count;
        let step = (i64::from(order.count) - i64::from(base_count) + modulus / 2).rem_euclid(modulus) - modulus / 2;
        self.has_odd_step |= step % 2 != 0 && !order.is_restart;
        Some(base_ticks + if self.has_odd_step { step } else { step / 2 } * interval_ticks)
    }
}

fn get_decode_ticks(timestamps: Timestamps) -> i64 {
    timestamps.presentation_ticks as i64 - timestamps.delay_ticks as i64
}
