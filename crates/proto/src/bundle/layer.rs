//! Layers: audio and data are layer 0, and each rendition of the video is one more, lowest bitrate first.

use serde::{Deserialize, Serialize};

/// Layer 0 and seven renditions.
pub const MAX_LAYER_COUNT: usize = 8;

/// The state of one layer in a broadcast bundle.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layer {
    /// The layer's frames since the start of the incarnation, including those of this bundle, present or not.
    pub frame_count: u64,
    /// The recent bitrate of the layer's sealed frames, or 0 while the publisher does not send the layer.
    pub kbps: u32,
    /// The value of the layer's hash chain before the frames that are present in the bundle.
    pub hash: [u8; 32],
}

/// The renditions of a bundle's last picture that did not fit, and follow in the next bundles.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PendingRenditions {
    /// All of them.
    pub layers: LayerSet,
    /// Those that are keyframes.
    pub keyframe_layers: LayerSet,
}

impl PendingRenditions {
    /// Returns a bundle's `extensions`, which are empty if no rendition is pending.
    pub fn encode(self) -> Vec<u8> {
        if self.layers.is_empty() { Vec::new() } else { vec![self.layers.0, self.keyframe_layers.0] }
    }

    /// Decodes a bundle's `extensions`, and ignores further bytes.
    pub fn decode(extensions: &[u8]) -> Self {
        let [layers, keyframe_layers] = extensions.first_chunk().copied().unwrap_or([0; 2]).map(LayerSet);
        Self { layers, keyframe_layers }
    }
}

/// A set of layers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct LayerSet(u8);

impl LayerSet {
    /// Every layer, as links between servers carry them.
    pub const ALL: Self = Self(u8::MAX);
    /// Layer 0 alone.
    pub const WITHOUT_VIDEO: Self = Self(1);

    /// Returns layer 0 together with `rendition`, which is 0 for no video.
    pub fn with_rendition(rendition: u8) -> Self {
        Self::WITHOUT_VIDEO.union(Self::from_iter([rendition]))
    }

    /// Returns whether `layer` is in the set.
    pub fn contains(self, layer: u8) -> bool {
        self.intersects(Self::from_iter([layer]))
    }

    /// Returns whether a layer is in both sets.
    pub fn intersects(self, other: Self) -> bool {
        self.0 & other.0 != 0
    }

    /// Returns the layers that are in either set.
    pub fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    /// Returns whether the set has no layer.
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }
}

impl FromIterator<u8> for LayerSet {
    fn from_iter<I: IntoIterator<Item = u8>>(layers: I) -> Self {
        Self(layers.into_iter().fold(0, |bits, layer| bits | 1u8.checked_shl(layer.into()).unwrap_or(0)))
    }
}
