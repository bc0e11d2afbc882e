//! The reliable data that a call party sends beside its live media.

use blindrelay_client::TransferId;
use blindrelay_client::node::CallNode;
use blindrelay_proto::Now;

use crate::media::MediaPool;
use crate::record::RunTime;

const FRAME_LENGTH: usize = 1000;

/// Offers data frames at a fixed rate. Those that the party does not accept wait, as a file's do.
pub struct DataSource {
    id: u32,
    instance: u32,
    start: RunTime,
    frames_per_s: f64,
    next_index: u32,
    pub ended_call_count: u32,
}

impl DataSource {
    pub fn new(id: u32, instance: u32, start: RunTime, data_kbps: f64) -> Self {
        let frames_per_s = data_kbps * 125.0 / FRAME_LENGTH as f64;
        Self { id, instance, start, frames_per_s, next_index: 0, ended_call_count: 0 }
    }

    /// Passes the frames that are due at `time` to `node`, whose clock reads `local_now`. It has been offered `live_count` live frames.
    pub fn send_frames(
        &mut self,
        pool: &MediaPool,
        time: RunTime,
        live_count: u32,
        node: &mut CallNode,
        local_now: Now,
    ) {
        while f64::from(self.next_index) < (time - self.start).as_secs_f64() * self.frames_per_s {
            let frame = pool.create_data_frame(
                [self.id, self.instance, self.next_index, live_count],
                self.ended_call_count,
                FRAME_LENGTH,
            );
            if node.send_reliable_frame(local_now, TransferId::DEFAULT, frame).is_err() {
                return;
            }
            self.next_index += 1;
        }
    }
}
