//! The renditions that a publisher seals while its uplink cannot carry all of them.
//!
//! A relay that omitted a sealed rendition would look faulty to its children, so the publisher drops frames before it
//! seals them. The link's controller chooses among *steps* of rising rate, as it does among a viewer's layers. Step `k`
//! holds the lowest rendition and rendition `k`, and the last step holds all of them: the lowest keeps every viewer
//! playing, and the highest that fits serves most of them best.

use std::time::Duration;

use blindrelay_e2ee::OutgoingFrame;
use blindrelay_proto::bundle::{LayerSet, MAX_LAYER_COUNT};
use blindrelay_proto::{BitrateEstimator, Instant};

/// A rendition is no longer on offer after this long without a frame.
const OFFER_TIMEOUT: Duration = Duration::from_secs(1);
const LAST_STEP: u8 = MAX_LAYER_COUNT as u8 - 1;

#[derive(Default)]
pub struct RenditionFilter {
    /// The input of each layer, whether it is sealed or not.
    rates: [BitrateEstimator; MAX_LAYER_COUNT],
    /// Whether each rendition waits for a keyframe, because a frame of it was dropped.
    is_interrupted: [bool; MAX_LAYER_COUNT],
}

impl RenditionFilter {
    pub fn record_frame(&mut self, now: Instant, frame: &OutgoingFrame) {
        if let Some(rate) = self.rates.get_mut(usize::from(frame.get_layer())) {
            rate.record_frame(now, frame.frame.payload.len());
        }
    }

    /// Returns whether `frame` is to be sealed while the uplink carries `step`.
    pub fn accept_frame(&mut self, now: Instant, frame: &OutgoingFrame, step: u8) -> bool {
        let layer = frame.get_layer();
        // The sealer refuses a rendition that is out of range.
        if layer == 0 || layer > LAST_STEP {
            return true;
        }
        let is_selected = self.get_renditions(now, step).contains(layer);
        let is_interrupted = &mut self.is_interrupted[usize::from(layer)];
        *is_interrupted = !is_selected || (*is_interrupted && !frame.frame.is_keyframe);
        !*is_interrupted
    }

    /// Returns the bytes per second of each step, or 0 for one that adds nothing.
    /// Returns `None` unless several renditions are on offer.
    pub fn get_step_rates(&self, now: Instant) -> Option<[f32; MAX_LAYER_COUNT]> {
        self.list_offered(now).nth(1)?;
        let get_rate = |layer: u8| self.rates[usize::from(layer)].get_kbps() as f32 * 125.0;
        let mut rates = [0.0; MAX_LAYER_COUNT];
        rates[0] = get_rate(0);
        let mut previous_rate = rates[0];
        for step in self.list_offered(now).chain([LAST_STEP]) {
            let renditions = self.get_renditions(now, step);
            let video_rate: f32 =
                self.list_offered(now).filter(|layer| renditions.contains(*layer)).map(get_rate).sum();
            if rates[0] + video_rate > previous_rate {
                previous_rate = rates[0] + video_rate;
                rates[usize::from(step)] = previous_rate;
            }
        }
        Some(rates)
    }

    fn list_offered(&self, now: Instant) -> impl DoubleEndedIterator<Item = u8> {
        let is_offered = move |layer: &u8| {
            self.rates[usize::from(*layer)].last_frame().is_some_and(|time| now < time + OFFER_TIMEOUT)
        };
        (1..=LAST_STEP).filter(is_offered)
    }

    fn get_renditions(&self, now: Instant, step: u8) -> LayerSet {
        if step >= LAST_STEP {
            return LayerSet::ALL;
        }
        let highest = self.list_offered(now).rfind(|layer| *layer <= step);
        self.list_offered(now).take(1).chain(highest).collect()
    }
}

#[cfg(test)]
mod tests {
    use blindrelay_e2ee::Frame;
    use blindrelay_proto::Track;

    use super::*;

    /// Offers one picture in renditions of 1,000, 2,000 and 3,000 bytes, and returns those that are accepted.
    fn offer_picture(filter: &mut RenditionFilter, is_keyframe: bool, step: u8) -> Vec<u8> {
        let frames = [1, 2, 3].map(|rendition| {
            let payload = vec![0; usize::from(rendition) * 1000].into();
            let mut frame = OutgoingFrame::from(Frame { track: Track::Video, is_keyframe, payload });
            frame.rendition = rendition;
            filter.record_frame(Instant::ZERO, &frame);
            frame
        });
        let accepted = frames.iter().filter(|frame| filter.accept_frame(Instant::ZERO, frame, step));
        accepted.map(|frame| frame.rendition).collect()
    }

    #[test]
    fn steps_keep_the_lowest_rendition_and_resume_others_at_their_keyframes() {
        let mut filter = RenditionFilter::default();
        assert_eq!(offer_picture(&mut filter, false, LAST_STEP), [1, 2, 3]);
        let expected_rates = [0.0, 1000.0, 3000.0, 4000.0, 0.0, 0.0, 0.0, 6000.0];
        assert_eq!(filter.get_step_rates(Instant::ZERO), Some(expected_rates));
        assert_eq!(offer_picture(&mut filter, false, 3), [1, 3]);
        assert_eq!(offer_picture(&mut filter, false, 2), [1]);
        assert_eq!(offer_picture(&mut filter, true, 2), [1, 2]);
        assert_eq!(offer_picture(&mut filter, true, 0), [1]);
    }
}
