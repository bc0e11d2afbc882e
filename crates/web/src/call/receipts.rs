//! Which received frames a page confirms. Its playout skips media and ends with the call, so it refuses all reliable
//! input outside the chat.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use blindrelay_client_core::ReadCounter;
use blindrelay_client_core::chat::is_chat_frame;
use blindrelay_e2ee::ReceivedFrame;

#[derive(Default)]
pub struct Receipts {
    frame_count: u64,
    /// It stops at the first refused frame of a call.
    confirmed_count: Arc<AtomicU64>,
    has_refused: bool,
}

impl Receipts {
    pub fn create_read_counter(&self) -> ReadCounter {
        let confirmed_count = self.confirmed_count.clone();
        Box::new(move || confirmed_count.load(Ordering::Relaxed))
    }

    pub fn start_call(&mut self) {
        self.has_refused = false;
    }

    /// Returns whether the current call has had a frame that the page could only discard.
    pub fn has_refused(&self) -> bool {
        self.has_refused
    }

    /// Call it for every polled frame.
    pub fn record_frame(&mut self, received: &ReceivedFrame) {
        self.frame_count += 1;
        self.has_refused |= received.is_reliable && !is_chat_frame(received);
        if !self.has_refused {
            self.confirmed_count.store(self.frame_count, Ordering::Relaxed);
        }
    }
}
