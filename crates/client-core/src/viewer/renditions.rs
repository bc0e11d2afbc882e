//! What the publisher's video consists of, and whether any of it arrives.

use blindrelay_proto::Bundle;
use blindrelay_session::RenditionRequest;

/// One encoding of a broadcast's video.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Rendition {
    /// The number that frames state as their `rendition`, from 1 for the lowest bitrate.
    pub number: u8,
    /// The recent bitrate in kbit/s.
    pub kbps: u32,
}

/// Follows the layers of the newest authentic bundle.
#[derive(Default)]
pub struct RenditionTracker {
    renditions: Vec<Rendition>,
    sequence: u64,
    /// The frames of all renditions that the publisher had sealed at `sequence`.
    video_frame_count: u64,
    is_video_omitted: bool,
    request: RenditionRequest,
    application_max: Option<u8>,
}

impl RenditionTracker {
    pub fn record_bundle(&mut self, bundle: &Bundle<'_>) {
        let video_layers = bundle.layers.iter().skip(1);
        let video_frame_count = video_layers.clone().fold(0u64, |sum, layer| sum.saturating_add(layer.frame_count));
        if bundle.has_video() || video_frame_count == 0 {
            self.is_video_omitted = false;
        } else if bundle.get_first_sequence().saturating_sub(1) <= self.sequence {
            // After a lost bundle, a higher count would not show that this one lacks anything.
            self.is_video_omitted |= video_frame_count > self.video_frame_count;
        }
        if let Some(frame) = bundle.frames.iter().rfind(|frame| frame.header.layer > 0) {
            self.request.current = frame.header.layer;
        } else if self.is_video_omitted {
            self.request.current = 0;
        }
        self.sequence = bundle.sequence;
        self.video_frame_count = video_frame_count;
        self.renditions.clear();
        let renditions = (1..).zip(video_layers).map(|(number, layer)| Rendition { number, kbps: layer.kbps });
        self.renditions.extend(renditions.filter(|rendition| rendition.kbps > 0));
    }

    /// Returns whether `bundle` is new, and continues another rendition than the one that is playing.
    pub fn is_undecodable(&self, bundle: &Bundle<'_>) -> bool {
        let is_other_rendition = |layer: u8| layer > 0 && self.request.current > 0 && layer != self.request.current;
        // A keyframe is in the oldest part of a merged bundle, and the receiver drops that if it is a duplicate.
        let has_new_keyframe = bundle.has_keyframe() && bundle.get_first_sequence() > self.sequence;
        bundle.sequence > self.sequence
            && !has_new_keyframe
            && bundle.frames().any(|(header, _)| is_other_rendition(header.layer))
    }

    /// Returns the renditions that the publisher currently sends, lowest first.
    pub fn renditions(&self) -> &[Rendition] {
        &self.renditions
    }

    /// Returns what a subscription asks for: the rendition that is playing, and the maximum.
    pub fn request(&self) -> RenditionRequest {
        self.request
    }

    /// Sets the application's maximum, which takes effect in [`update_max_rendition`](Self::update_max_rendition).
    pub fn set_max_rendition(&mut self, rendition: Option<u8>) {
        self.application_max = rendition;
    }

    /// Returns the maximum for a viewer with `link_count` subscriptions, if it has changed. Several relays would each
    /// switch up at another keyframe, and pictures of alternating renditions cannot be decoded.
    pub fn update_max_rendition(&mut self, link_count: usize) -> Option<u8> {
        let can_alternate = link_count > 1 && self.renditions.len() > 1;
        let limit = if can_alternate { self.request.current.max(1) } else { RenditionRequest::default().max };
        let max = self.application_max.map_or(limit, |max| max.min(limit));
        (std::mem::replace(&mut self.request.max, max) != max).then_some(max)
    }

    /// Returns whether the relay left out the publisher's newest video.
    pub fn is_video_omitted(&self) -> bool {
        self.is_video_omitted
    }
}
