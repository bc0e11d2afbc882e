//! What the publisher's video consists of, and whether any of it arrives.

use std::time::Duration;

use blindrelay_e2ee::MAX_KEYFRAME_WAIT;
use blindrelay_proto::bundle::MAX_LAYER_COUNT;
use blindrelay_proto::{Bundle, Instant};
use blindrelay_session::RenditionRequest;

/// A relay that sends a keyframe as a still shows within this time that it omits the next picture.
const STILL_TIMEOUT: Duration = Duration::from_millis(500);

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
    incarnation: u64,
    /// The frames of each layer that the publisher had sealed at `sequence`.
    frame_counts: [u64; MAX_LAYER_COUNT],
    /// Until when omitted video may be the wait for a first keyframe. The first omission starts that wait.
    keyframe_deadline: Option<Instant>,
    is_video_omitted: bool,
    /// Until when the keyframe that has ended an omission may be a still.
    still_deadline: Instant,
    request: RenditionRequest,
    application_max: Option<u8>,
    /// The lowest rendition that any link has delivered since there are several.
    overlap_max: Option<u8>,
}

impl RenditionTracker {
    /// Returns whether the publisher has sealed a frame since the previous bundle.
    pub fn record_bundle(&mut self, now: Instant, bundle: &Bundle<'_>) -> bool {
        let video_layers = bundle.layers.iter().skip(1);
        let frame_counts = bundle.get_frame_counts();
        if std::mem::replace(&mut self.incarnation, bundle.incarnation) != bundle.incarnation {
            (self.sequence, self.frame_counts) = (0, [0; MAX_LAYER_COUNT]);
            self.keyframe_deadline.take_if(|_| !self.is_video_omitted);
        }
        let rendition = bundle.find_expected_rendition(self.request.current);
        if bundle.has_video() {
            let may_be_still = bundle.has_keyframe() && self.is_video_omitted && self.is_video_omitted(now);
            self.still_deadline = if may_be_still { now + STILL_TIMEOUT } else { Instant::ZERO };
        }
        if bundle.has_video() || frame_counts[rendition] == 0 {
            self.is_video_omitted = false;
        } else if bundle.get_first_sequence().saturating_sub(1) <= self.sequence {
            // After a lost bundle, a higher count would not show that this one lacks anything.
            self.is_video_omitted |= frame_counts[rendition] > self.frame_counts[rendition];
        }
        if self.application_max == Some(0) {
            self.keyframe_deadline = None;
        } else if bundle.has_video() {
            self.keyframe_deadline = Some(now);
        } else if self.is_video_omitted {
            self.keyframe_deadline.get_or_insert(now + MAX_KEYFRAME_WAIT);
        }
        if let Some(frame) = bundle.frames.iter().rfind(|frame| frame.header.layer > 0) {
            self.request.current = frame.header.layer;
        } else if self.is_video_omitted {
            self.request.current = 0;
        }
        self.sequence = bundle.sequence;
        self.renditions.clear();
        let renditions = (1..).zip(video_layers).map(|(number, layer)| Rendition { number, kbps: layer.kbps });
        self.renditions.extend(renditions.filter(|rendition| rendition.kbps > 0));
        std::mem::replace(&mut self.frame_counts, frame_counts) != frame_counts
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

    /// Records a `bundle` that arrives beside another subscription. Returns whether its pictures are useless, because the
    /// viewer plays another rendition or has passed them without any.
    pub fn record_overlap(&mut self, bundle: &Bundle<'_>) -> bool {
        let Some(layer) = bundle.frames.iter().map(|frame| frame.header.layer).rfind(|layer| *layer > 0) else {
            return false;
        };
        self.overlap_max = self.overlap_max.map(|max| max.min(layer));
        layer != self.request.current && (bundle.sequence <= self.sequence || self.is_undecodable(bundle))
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
        self.overlap_max = can_alternate.then(|| self.overlap_max.unwrap_or(u8::MAX).min(self.request.current.max(1)));
        let limit = self.overlap_max.unwrap_or(RenditionRequest::default().max);
        let max = self.application_max.map_or(limit, |max| max.min(limit));
        (std::mem::replace(&mut self.request.max, max) != max).then_some(max)
    }

    /// Returns whether the relay left out the publisher's newest video, although the viewer wants it and could decode it.
    pub fn is_video_omitted(&self, now: Instant) -> bool {
        (self.is_video_omitted || now < self.still_deadline)
            && self.keyframe_deadline.is_some_and(|deadline| deadline <= now)
    }
}
