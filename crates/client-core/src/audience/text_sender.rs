//! Decides when a publisher sends its info and captions. Both are repeated, for joiners and against loss.

use std::collections::VecDeque;
use std::time::Duration;

use blindrelay_e2ee::OutgoingFrame;
use blindrelay_proto::{Instant, UnixTime};

use super::caption_receipts::CaptionReceipts;
use super::text::normalize_message;
use super::{BroadcastInfo, Caption, Extensions, TextError};

pub(super) const REPEAT_INTERVAL: Duration = Duration::from_secs(1);
/// Changed info is repeated for this long in any case.
const CHANGE_DURATION: Duration = Duration::from_secs(3);
/// Without audio or data for this long, extensions get a frame of their own.
const CARRIER_DELAY: Duration = Duration::from_millis(500);
/// Without any frame for this long, viewers consider the input idle.
const IDLE_DELAY: Duration = Duration::from_secs(1);
/// The longest time before its start for which a caption is repeated.
const MAX_CAPTION_LEAD: Duration = Duration::from_secs(10);
const MAX_CAPTION_DURATION: Duration = Duration::from_secs(3600);
pub(super) const MAX_UNSENT_COUNT: usize = 64;
/// The most captions that are repeated, and the most new ones in a frame.
const MAX_REPEATED_COUNT: usize = 4;

struct TimedCaption {
    id: u64,
    caption: Caption,
    expiry: Instant,
}

#[derive(Default)]
pub struct TextSender {
    info: BroadcastInfo,
    is_info_changed: bool,
    /// The start time that was announced when the input paused. A joiner must not take that pause for the wait for the start.
    obsolete_start_time: Option<UnixTime>,
    /// Until when `info` is repeated because of a change.
    change_expiry: Instant,
    unsent_captions: VecDeque<TimedCaption>,
    sent_captions: VecDeque<TimedCaption>,
    caption_count: u64,
    pub receipts: CaptionReceipts,
    next_repeat: Instant,
    /// When the newest frame of the input was sealed, and its presentation time.
    last_frame: Option<(Instant, Option<u64>)>,
    /// When the audio and data count as absent.
    carrier_time: Instant,
}

impl TextSender {
    pub fn info(&self) -> &BroadcastInfo {
        &self.info
    }

    pub fn set_info(&mut self, info: BroadcastInfo) -> Result<(), TextError> {
        let mut info = info.normalize()?;
        info.start_time.take_if(|time| Some(*time) == self.obsolete_start_time);
        self.is_info_changed |= self.info != info;
        self.info = info;
        Ok(())
    }

    /// Queues `caption`, and returns its ID.
    pub fn push_caption(&mut self, now: Instant, mut caption: Caption) -> Result<u64, TextError> {
        caption.text = normalize_message(&caption.text)?;
        caption.duration = caption.duration.min(MAX_CAPTION_DURATION);
        self.unsent_captions.retain(|it| now < it.expiry + REPEAT_INTERVAL);
        if self.unsent_captions.len() == MAX_UNSENT_COUNT {
            return Err(TextError::QueueFull);
        }
        let media_time_us = self.last_frame.filter(|_| !self.is_idle(now)).and_then(|(_, time_us)| time_us);
        caption.start_time_us = caption.start_time_us.or(media_time_us);
        let lead_us = caption.start_time_us.zip(media_time_us).map_or(0, |(start, time)| start.saturating_sub(time));
        let expiry = now + Duration::from_micros(lead_us).min(MAX_CAPTION_LEAD) + caption.duration;
        self.caption_count += 1;
        self.unsent_captions.push_back(TimedCaption { id: self.caption_count, caption, expiry });
        self.receipts.record_caption(self.caption_count, expiry + REPEAT_INTERVAL);
        Ok(self.caption_count)
    }

    /// Records the sealed `frames` of the input.
    pub fn record_frames(&mut self, now: Instant, frames: &[OutgoingFrame]) {
        for frame in frames {
            self.last_frame = Some((now, frame.description.presentation_time_us));
            if frame.get_layer() == 0 {
                self.carrier_time = now + CARRIER_DELAY;
            }
        }
    }

    /// Records that no frame of the input follows, so the extensions wait for none.
    pub fn end_input(&mut self, now: Instant) {
        self.carrier_time = now;
    }

    pub fn has_unsent_caption(&self) -> bool {
        !self.unsent_captions.is_empty()
    }

    /// Gives up the captions that no frame has carried.
    pub fn expire_unsent_captions(&mut self, now: Instant) {
        self.unsent_captions.drain(..).for_each(|it| self.receipts.record_caption(it.id, now));
    }

    fn is_idle(&self, now: Instant) -> bool {
        self.last_frame.is_none_or(|(time, _)| now >= time + IDLE_DELAY)
    }

    /// Returns the encoded extensions that are due, which are usually none, for the frame at `frame_index` of layer 0.
    pub fn poll_extensions(&mut self, now: Instant, frame_index: u64) -> Vec<u8> {
        let is_paused = self.is_idle(now) && self.last_frame.take().is_some();
        if let Some(time) = self.info.start_time.take_if(|_| is_paused) {
            (self.obsolete_start_time, self.is_info_changed) = (Some(time), true);
        }
        let mut extensions = Extensions::default();
        let repeats_info = now < self.change_expiry || self.info != BroadcastInfo::default();
        if now >= self.next_repeat {
            self.next_repeat = now + REPEAT_INTERVAL;
            self.sent_captions.retain(|it| now < it.expiry);
            extensions.captions.extend(self.sent_captions.iter().map(|it| (it.id, it.caption.clone())));
            extensions.info = repeats_info.then(|| self.info.clone());
        }
        if std::mem::take(&mut self.is_info_changed) {
            self.change_expiry = now + CHANGE_DURATION;
            extensions.info = Some(self.info.clone());
        }
        self.unsent_captions.retain(|it| now < it.expiry + REPEAT_INTERVAL);
        for timed in self.unsent_captions.drain(..self.unsent_captions.len().min(MAX_REPEATED_COUNT)) {
            extensions.captions.push((timed.id, timed.caption.clone()));
            self.sent_captions.push_back(timed);
        }
        self.sent_captions.drain(..self.sent_captions.len().saturating_sub(MAX_REPEATED_COUNT));
        extensions.captions.iter().for_each(|(id, _)| self.receipts.record_copy(now, *id, frame_index));
        extensions.encode()
    }

    /// Returns the extension that marks a carrier frame, if no audio or data is about to carry the others.
    pub fn get_carrier_mark(&self, now: Instant) -> Option<Vec<u8>> {
        let create_mark = || Extensions { carrier: Some(self.is_idle(now)), ..Extensions::default() }.encode();
        (now >= self.carrier_time).then(create_mark)
    }
}
