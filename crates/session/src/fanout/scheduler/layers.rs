//! Which layers a feed offers to its link's controller, and at which keyframe it changes them.

use blindrelay_proto::Instant;
use blindrelay_proto::bundle::LayerSet;
use blindrelay_transport::MediaDemand;

use super::{FeedScheduler, TOP_LAYER};
use crate::message::Start;
use crate::stream_cache::{Cache, LayerRates, RETENTION};

impl FeedScheduler {
    pub fn omits_video(&self) -> bool {
        self.layer == 0
    }

    pub fn set_max_rendition(&mut self, rendition: u8) {
        if self.is_selective {
            self.requested_layer = rendition.min(TOP_LAYER);
        }
    }

    /// Goes on at `start`. A lower `rendition` needs no keyframe, because the peer has it. The feed does not send a lower
    /// one than that before its next keyframe, because the peer could not decode it.
    pub fn skip_to(&mut self, now: Instant, start: Start, rendition: u8, cache: &Cache) {
        self.next_index = self.next_index.max(cache.find_start(now, start));
        self.join = None;
        if let Start::After(sequence) = start {
            self.held_sequence = self.held_sequence.max(sequence);
        }
        if rendition > 0 {
            self.layer = if rendition <= self.layer { rendition } else { 0 };
        }
    }

    /// Returns whether the feed carries the highest layer that is on offer and that its peer wants.
    pub fn is_complete(&self, cache: &Cache) -> bool {
        self.layer >= find_offered_layer(&self.get_layer_rates(cache), TOP_LAYER)
    }

    pub fn get_layers(&self) -> LayerSet {
        if self.is_selective { LayerSet::with_rendition(self.layer) } else { (0..=self.layer).collect() }
    }

    pub(super) fn get_layer_rates(&self, cache: &Cache) -> LayerRates {
        let mut rates = *if self.is_selective { cache.rendition_rates() } else { cache.cumulative_rates() };
        if self.requested_layer < TOP_LAYER {
            // A viewer that wants video gets the lowest rendition on offer even if that exceeds its maximum.
            let max_layer = if self.requested_layer == 0 { 0 } else { cache.get_lowest_rendition() };
            rates[usize::from(self.requested_layer.max(max_layer)) + 1..].fill(0.0);
        }
        rates
    }

    pub(super) fn get_demand(&self, now: Instant, cache: &Cache) -> MediaDemand {
        let indexes = self.next_index.max(self.live_index)..cache.get_end_index();
        let backlog_length = if self.is_behind { cache.get_length(indexes, self.get_layers()) } else { 0 };
        let mut layer_rates = cache.offered_rates.unwrap_or_else(|| self.get_layer_rates(cache));
        // The controller cannot choose less than the lowest rendition, so that counts as a part of layer 0.
        if cache.holds_video()
            && let Some(lowest_rate) = layer_rates[1..].iter_mut().find(|rate| **rate > 0.0)
        {
            layer_rates[0] = std::mem::take(lowest_rate);
        }
        MediaDemand {
            layer_rates,
            backlog_length: backlog_length as u32,
            has_data: has_recent_data(now, cache),
            is_held: cache.hold.is_some(),
            is_adaptive: cache.has_adaptive_source,
        }
    }

    /// Returns the layer to which the feed switches at that layer's next keyframe.
    pub(super) fn get_target_layer(&mut self, rates: &LayerRates) -> u8 {
        if self.requested_layer == 0 {
            self.layer = 0;
        }
        match find_offered_layer(rates, self.allowed_layer) {
            layer if self.is_selective && layer > 0 => layer,
            _ if self.is_selective => self.layer,
            _ => self.allowed_layer,
        }
    }

    /// Returns the layer with which the feed goes on at the bundle at `index`.
    pub(super) fn get_layer_at(&self, index: u64, target_layer: u8, cache: &Cache) -> u8 {
        let bundle = cache.get(index);
        let keyframe_layers = if self.is_selective { bundle.switch_layers } else { bundle.keyframe_layers };
        if keyframe_layers.is_empty() || index < self.min_switch_index {
            return self.layer;
        }
        let has_keyframe = |layer: &u8| keyframe_layers.contains(*layer);
        if self.is_selective {
            // The budget has given the rate of a layer above `allowed_layer` to other links, so any lower keyframe ends it.
            let min_layer = if self.layer > self.allowed_layer { 1 } else { (self.layer + 1).min(target_layer) };
            return (min_layer..=target_layer).rfind(has_keyframe).unwrap_or(self.layer);
        }
        // A layer that is on offer joins only together with those below it.
        let can_start = |layer: &u8| has_keyframe(layer) || cache.cumulative_rates()[usize::from(*layer)] == 0.0;
        (self.layer + 1..=target_layer).take_while(can_start).last().unwrap_or(self.layer)
    }
}

/// Returns the highest layer up to `max_layer` that `rates` offers, or 0.
pub(super) fn find_offered_layer(rates: &LayerRates, max_layer: u8) -> u8 {
    (1..=max_layer).rfind(|layer| rates[usize::from(*layer)] > 0.0).unwrap_or(0)
}

pub(super) fn has_recent_data(now: Instant, cache: &Cache) -> bool {
    cache.last_data_arrival.is_some_and(|time| now < time + RETENTION)
}
