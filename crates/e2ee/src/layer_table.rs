//! A publisher's frame count, bitrate and hash chain of each layer.

use std::time::Duration;

use blindrelay_proto::bundle::Layer;
use blindrelay_proto::{BitrateEstimator, Instant};

/// A rendition has stopped when another rendition has a frame that is this much newer than its last.
const STOP_TIMEOUT: Duration = Duration::from_millis(500);

/// The frame count, bitrate and hash chain of each layer that has had a frame.
#[derive(Default)]
pub struct LayerTable {
    /// The hashes are those before the open bundle.
    layers: Vec<Layer>,
    rates: Vec<BitrateEstimator>,
}

impl LayerTable {
    /// Counts a sealed frame of `length` bytes in `layer`.
    pub fn record_frame(&mut self, now: Instant, layer: u8, length: usize) {
        let index = usize::from(layer);
        if index >= self.layers.len() {
            self.layers.resize(index + 1, Layer::default());
            self.rates.resize(index + 1, BitrateEstimator::default());
        }
        self.rates[index].record_frame(now, length);
        self.layers[index].frame_count += 1;
        self.layers[index].kbps = self.rates[index].get_kbps();
        if layer > 0 {
            for other in 1..self.layers.len() as u8 {
                if self.rates[usize::from(other)].last_frame().is_some_and(|last_frame| now - last_frame > STOP_TIMEOUT)
                {
                    self.stop_layer(other);
                }
            }
        }
    }

    /// States a bitrate of 0 for `layer` until its next frame.
    pub fn stop_layer(&mut self, layer: u8) {
        if let Some(rate) = self.rates.get_mut(usize::from(layer)) {
            rate.interrupt();
            self.layers[usize::from(layer)].kbps = 0;
        }
    }

    /// Returns the layers for the open bundle.
    pub fn layers(&self) -> &[Layer] {
        &self.layers
    }

    /// Continues the hash chains after a bundle that ended with `final_layers`.
    pub fn set_layers(&mut self, final_layers: Vec<Layer>) {
        self.layers = final_layers;
    }
}
