//! Seeded media, batched by send interval and cut into blocks.

use blindrelay_erasure::MAX_SOURCE_COUNT;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

pub const MAX_SYMBOL_LENGTH: usize = 1165;
/// The frame header, the SFrame header and the tag.
const FRAME_OVERHEAD: usize = 28;
const AUDIO_FRAME_LENGTH: usize = 80;
const KEYFRAME_SIZE_RATIO: f64 = 8.0;
const FRAMES_PER_KEYFRAME: u32 = 60;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Media {
    /// 32 kbit/s of audio and 1,200 kbit/s of video, signed once per video frame.
    Broadcast,
    /// 32 kbit/s of audio and 600 kbit/s of video.
    VideoCall,
    /// 32 kbit/s of audio.
    AudioCall,
}

pub struct Block {
    pub send_ms: u32,
    pub symbol_length: usize,
    pub source: Vec<u8>,
    /// The capture times of the frames that are complete once this block and all before it are.
    pub capture_times_ms: Vec<u32>,
}

impl Block {
    pub fn get_source_count(&self) -> usize {
        self.source.len() / self.symbol_length
    }
}

pub struct Traffic {
    pub blocks: Vec<Block>,
    pub media_bytes: usize,
    pub duration_ms: u32,
}

/// Generates the same frames for every `interval_ms`, given the same `seed`.
pub fn generate_traffic(media: Media, interval_ms: u32, duration_ms: u32, seed: u64) -> Traffic {
    let (video_kbps, signature_overhead) = match media {
        Media::Broadcast => (1200.0, 80),
        Media::VideoCall => (600.0, 0),
        Media::AudioCall => (0.0, 0),
    };
    let delta_length = video_kbps * 125.0 * 2.0 / (f64::from(FRAMES_PER_KEYFRAME - 1) + KEYFRAME_SIZE_RATIO);
    let mut size_generator = Xoshiro256PlusPlus::seed_from_u64(seed);
    let mut payload_generator = Xoshiro256PlusPlus::seed_from_u64(!seed);
    let mut traffic = Traffic { blocks: Vec::new(), media_bytes: 0, duration_ms };
    let (mut batch_length, mut capture_times_ms, mut video_index) = (0, Vec::new(), 0);
    for now_ms in 1..=duration_ms {
        let mut add_frame = |length: usize, overhead: usize| {
            traffic.media_bytes += length;
            batch_length += length + overhead;
            capture_times_ms.push(now_ms);
        };
        if now_ms % 20 == 10 {
            add_frame(AUDIO_FRAME_LENGTH, FRAME_OVERHEAD);
        }
        if video_kbps > 0.0 && now_ms * 30 > video_index * 1000 {
            let ratio = if video_index % FRAMES_PER_KEYFRAME == 0 { KEYFRAME_SIZE_RATIO } else { 1.0 };
            let length = delta_length * ratio * size_generator.random_range(0.7..1.3);
            add_frame(length as usize, FRAME_OVERHEAD + signature_overhead);
            video_index += 1;
        }
        if batch_length > 0 && (now_ms % interval_ms == 0 || now_ms == duration_ms) {
            let symbol_count = batch_length.div_ceil(MAX_SYMBOL_LENGTH);
            let block_count = symbol_count.div_ceil(MAX_SOURCE_COUNT);
            let symbol_length = batch_length.div_ceil(symbol_count);
            for index in 0..block_count {
                let mut source = vec![0; (symbol_count + index) / block_count * symbol_length];
                payload_generator.fill(&mut source[..]);
                let is_last = index + 1 == block_count;
                let capture_times_ms = if is_last { std::mem::take(&mut capture_times_ms) } else { Vec::new() };
                traffic.blocks.push(Block { send_ms: now_ms, symbol_length, source, capture_times_ms });
            }
            batch_length = 0;
        }
    }
    traffic
}
