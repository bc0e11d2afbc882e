//! Which received frames a page confirms. It only plays live media, so it refuses any other reliable input.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use blindrelay_client_core::ReadCounter;
use blindrelay_client_core::chat::is_chat_frame;
use blindrelay_e2ee::ReceivedFrame;
use blindrelay_proto::{Instant, Track};

/// Reliable media that is further ahead of real time is a recording, most of which the playout would skip.
const MAX_LEAD: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Receipts {
    frame_count: u64,
    /// It stops at the first refused frame of a call.
    confirmed_count: Arc<AtomicU64>,
    has_refused: bool,
    /// The arrival and the presentation time of the call's first reliable media frame.
    media_start: Option<(Instant, u64)>,
}

impl Receipts {
    pub fn create_read_counter(&self) -> ReadCounter {
        let confirmed_count = self.confirmed_count.clone();
        Box::new(move || confirmed_count.load(Ordering::Relaxed))
    }

    pub fn start_call(&mut self) {
        (self.has_refused, self.media_start) = (false, None);
    }

    /// Returns whether the current call has had a frame that the page could only discard.
    pub fn has_refused(&self) -> bool {
        self.has_refused
    }

    /// Call it for every polled frame.
    pub fn record_frame(&mut self, now: Instant, received: &ReceivedFrame) {
        self.frame_count += 1;
        self.has_refused |= received.is_reliable && !is_chat_frame(received) && !self.check_live_media(now, received);
        if !self.has_refused {
            self.confirmed_count.store(self.frame_count, Ordering::Relaxed);
        }
    }

    fn check_live_media(&mut self, now: Instant, received: &ReceivedFrame) -> bool {
        let is_media = received.frame.track != Track::Data;
        received.description.presentation_time_us.filter(|_| is_media).is_some_and(|time_us| {
            let (start, start_time_us) = *self.media_start.get_or_insert((now, time_us));
            Duration::from_micros(time_us.saturating_sub(start_time_us)) <= now - start + MAX_LEAD
        })
    }
}
