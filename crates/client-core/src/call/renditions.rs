//! Picks the one rendition that a call sends. Simulcast would waste a source's uplink.

use std::time::Duration;

use blindrelay_e2ee::{LayerTable, OutgoingFrame, SealError};
use blindrelay_proto::Instant;
use blindrelay_proto::bundle::{MAX_FRAME_LENGTH, MAX_LAYER_COUNT};

/// A higher rendition is chosen only if the path's rate exceeds it by this factor.
const UPGRADE_HEADROOM: f64 = 1.2;
/// The renditions' rates are known after this time.
const FIRST_UPGRADE_DELAY: Duration = Duration::from_secs(1);
/// No higher rendition is chosen for this long after a step down.
const UPGRADE_DELAY: Duration = Duration::from_secs(4);
const KEYFRAME_REQUEST_INTERVAL: Duration = Duration::from_secs(1);
/// A link raises its rate only after a burst that its pacer had to hold back. Below the highest rendition, keyframes are
/// therefore padded to this much of the path's rate.
const PROBE_DURATION_S: f64 = 0.12;
/// The padding delays the audio, so it is repeated only after this time, or once the rate has grown by `UPGRADE_HEADROOM`.
const PROBE_INTERVAL: Duration = Duration::from_secs(4);
/// After this many of its frames, it is known how many pictures a rendition leaves out.
const MIN_CADENCE_FRAME_COUNT: u64 = 8;
/// A rendition that lacks more consecutive pictures than this has not just a lower frame rate.
const MAX_REGULAR_ABSENCE_COUNT: u64 = 15;

/// Tells a rendition that has ended from one with a lower frame rate than the others.
#[derive(Default)]
struct Cadence {
    frame_count: u64,
    /// The pictures since the rendition's last frame, and the most between two of its frames.
    absence_count: u64,
    max_absence_count: u64,
}

impl Cadence {
    fn record_picture(&mut self, has_rendition: bool) {
        if !has_rendition {
            self.absence_count += 1;
            return;
        }
        let absence_count = std::mem::take(&mut self.absence_count);
        if self.frame_count > 0 && absence_count <= MAX_REGULAR_ABSENCE_COUNT {
            self.max_absence_count = self.max_absence_count.max(absence_count);
        }
        self.frame_count += 1;
    }

    fn is_overdue(&self) -> bool {
        self.frame_count >= MIN_CADENCE_FRAME_COUNT && self.absence_count > self.max_absence_count
    }
}

#[derive(Default)]
pub struct RenditionSelector {
    /// The rates of all supplied frames, sent or not.
    rates: LayerTable,
    cadences: [Cadence; MAX_LAYER_COUNT],
    current: Option<u8>,
    next_upgrade: Instant,
    next_keyframe_request: Instant,
    needs_keyframe: bool,
    /// The time of the last padded keyframe, and the path's rate then.
    last_probe: Option<(Instant, f64)>,
}

impl RenditionSelector {
    /// Counts a frame of `length` bytes that shares the path with every rendition.
    pub fn record_other_frame(&mut self, now: Instant, length: usize) {
        self.rates.record_frame(now, 0, length);
    }

    /// Returns the frame to send among the renditions of one picture, on a path of `path_rate` bytes per second.
    /// The rendition changes only at a keyframe of the new one.
    pub fn select_frame(
        &mut self,
        now: Instant,
        frames: Vec<OutgoingFrame>,
        path_rate: Option<f64>,
    ) -> Result<Option<OutgoingFrame>, SealError> {
        let Some(first_rendition) = frames.first().map(|frame| frame.rendition) else { return Ok(None) };
        if !frames.iter().all(|frame| (1..MAX_LAYER_COUNT).contains(&frame.get_layer().into())) {
            return Err(SealError::InvalidRendition);
        }
        frames.iter().for_each(|frame| self.rates.record_frame(now, frame.rendition, frame.frame.payload.len()));
        for (rendition, cadence) in (0..).zip(&mut self.cadences) {
            cadence.record_picture(frames.iter().any(|frame| frame.rendition == rendition));
        }
        if self.current.is_none() {
            self.next_upgrade = now + FIRST_UPGRADE_DELAY;
        }
        let target = self.find_target(now, path_rate.unwrap_or(0.0)).unwrap_or(first_rendition);
        let current = *self.current.get_or_insert(target);
        if target != current {
            if frames.iter().any(|frame| frame.rendition == target && frame.frame.is_keyframe) {
                self.current = Some(target);
                if target < current {
                    self.next_upgrade = now + UPGRADE_DELAY;
                }
            } else if now >= self.next_keyframe_request {
                self.next_keyframe_request = now + KEYFRAME_REQUEST_INTERVAL;
                self.needs_keyframe = true;
            }
        }
        let is_highest = frames.iter().all(|frame| frame.rendition <= target);
        let mut selected_frame = frames.into_iter().find(|frame| Some(frame.rendition) == self.current);
        if let Some(frame) = &mut selected_frame {
            // Links see one video layer, whose rate changes.
            frame.rendition = 1;
            if frame.frame.is_keyframe && !is_highest {
                self.add_probe(now, frame, path_rate.unwrap_or(0.0));
            }
        }
        Ok(selected_frame)
    }

    fn add_probe(&mut self, now: Instant, keyframe: &mut OutgoingFrame, path_rate: f64) {
        if self
            .last_probe
            .is_none_or(|(time, rate)| now >= time + PROBE_INTERVAL || path_rate > rate * UPGRADE_HEADROOM)
        {
            self.last_probe = Some((now, path_rate));
            let probe_length = ((path_rate * PROBE_DURATION_S) as usize).min(MAX_FRAME_LENGTH);
            keyframe.padded_length = keyframe.padded_length.max(probe_length);
        }
    }

    /// Returns the highest supplied rendition that fits `path_rate`, or else the lowest.
    fn find_target(&self, now: Instant, path_rate: f64) -> Option<u8> {
        let get_rate = |layer: u8| f64::from(self.rates.layers()[usize::from(layer)].kbps) * 1000.0 / 8.0;
        let is_supplied = |layer: &u8| get_rate(*layer) > 0.0 && !self.cadences[usize::from(*layer)].is_overdue();
        let mut supplied = (1..self.rates.layers().len() as u8).filter(is_supplied);
        let lowest = supplied.next()?;
        let fits = |layer: &u8| {
            let rate = get_rate(0) + get_rate(*layer);
            match Some(*layer) > self.current {
                true => now >= self.next_upgrade && rate * UPGRADE_HEADROOM <= path_rate,
                false => rate <= path_rate,
            }
        };
        Some(supplied.rfind(fits).unwrap_or(lowest))
    }

    /// Returns whether a change of rendition waits for a keyframe that the application should be asked for.
    pub fn take_keyframe_request(&mut self) -> bool {
        std::mem::take(&mut self.needs_keyframe)
    }
}

#[cfg(test)]
mod tests {
    use blindrelay_e2ee::Frame;
    use blindrelay_proto::Track;

    use super::*;

    /// Supplies 10, 40 and 160 kB/s at 10 pictures a second, with a keyframe only on request.
    #[test]
    fn rendition_follows_the_path_rate_and_changes_only_at_keyframes() {
        let mut selector = RenditionSelector::default();
        let mut changes = Vec::new();
        for index in 0..200 {
            let is_keyframe = index == 0 || selector.take_keyframe_request();
            let create_frame = |rendition: u8| {
                let payload = vec![0; 250 << (2 * rendition)].into();
                let mut frame = OutgoingFrame::from(Frame { track: Track::Video, is_keyframe, payload });
                frame.rendition = rendition;
                frame
            };
            let path_rate = match index {
                ..50 => 300e3,
                50..80 => 60e3,
                80..150 => 180e3,
                _ => 1e3,
            };
            let now = Instant::from_micros(index * 100_000);
            let frame =
                selector.select_frame(now, [1, 2, 3].map(create_frame).into(), Some(path_rate)).unwrap().unwrap();
            let rendition = (frame.frame.payload.len() / 250).ilog(4);
            if changes.last().is_none_or(|(_, previous)| *previous != rendition) {
                assert!(frame.frame.is_keyframe);
                changes.push((index, rendition));
            }
        }
        assert_eq!(changes, [(0, 1), (11, 3), (51, 2), (151, 1)]);
    }
}
