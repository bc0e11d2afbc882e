//! Synthetic frames with realistic sizes and timing, which any receiver can check without hearing from the sender.
//!
//! A payload is a header, the run's plaintext marker, and a slice of a seeded pool. The header's checksum covers the
//! frame's labels and length and selects the slice, so verifying a frame is one `memcmp`.

use std::sync::Arc;
use std::time::Duration;

use blindrelay_e2ee::{Frame, OutgoingFrame};
use blindrelay_proto::Track;
use blindrelay_proto::bundle::MAX_FRAME_LENGTH;
use rand::{Rng, RngExt};
use rand_chacha::ChaCha8Rng;
use rand_distr::StandardNormal;
use smallvec::SmallVec;

use crate::plan::create_generator;
use crate::record::{CaptureGrid, Payload, RunTime, Stamp, compute_marker};
use crate::record::{PATTERN_LENGTH, Pattern};
use crate::scenario::{MediaProfile, Rendition};

const AUDIO_FRAMES_PER_S: f64 = 50.0;
const VIDEO_FRAMES_PER_S: f64 = 30.0;
const VIDEO_SIZE_SIGMA: f64 = 0.3;
/// Six little-endian `u32`: source, instance, index, sequence, microseconds from capture to send, checksum.
const HEADER_LENGTH: usize = 24;
/// The header's microseconds have this many bits. The bits above them hold the index of the rendition.
const SEND_DELAY_BIT_COUNT: u32 = 29;
/// The header and the whole marker. The P1 search could not find the plaintext of a shorter payload.
const MIN_PAYLOAD_LENGTH: usize = HEADER_LENGTH + PATTERN_LENGTH;
/// Small enough to stay in the CPU cache of a generator.
const POOL_LENGTH: usize = 32 * 1024;
/// A sender that was frozen for longer than this skips the frames that it missed, as a capture device would.
const MAX_CAPTURE_BACKLOG: Duration = Duration::from_millis(500);
/// The largest share by which one keyframe interval compensates for the size error of the earlier ones.
const MAX_RATE_CORRECTION: f64 = 0.25;

/// The bytes that the payloads of a run consist of. A relay process must never create it.
pub struct MediaPool {
    marker: Pattern,
    bytes: Vec<u8>,
}

impl MediaPool {
    /// Returns the pool of the run with `seed`.
    pub fn new(seed: u64) -> Self {
        let mut bytes = vec![0; POOL_LENGTH];
        create_generator(seed, "media pool", 0).fill_bytes(&mut bytes);
        Self { marker: compute_marker(seed), bytes }
    }

    /// Iterates without end over the parts of the body of the frame with `checksum`.
    fn list_body_parts(&self, checksum: u32) -> impl Iterator<Item = &[u8]> {
        [&self.marker[..], &self.bytes[checksum as usize % POOL_LENGTH..]]
            .into_iter()
            .chain(std::iter::repeat(&self.bytes[..]))
    }

    /// Compares `frame` with what the source `source_id`, which captures on `grid`, has sent.
    pub fn verify_frame(&self, source_id: u32, grid: &CaptureGrid, frame: &Frame) -> Payload {
        let Some((header, mut body)) = frame.payload.split_first_chunk::<HEADER_LENGTH>() else {
            return Payload::Foreign;
        };
        let [fields @ .., checksum]: [u32; 6] = std::array::from_fn(|i| u32::from_le_bytes(header.as_chunks().0[i]));
        let [id, instance, index, sequence, rendition_and_delay] = fields;
        if id != source_id {
            return Payload::Foreign;
        }
        if checksum != compute_checksum(fields, frame.track, frame.is_keyframe, frame.payload.len()) {
            return Payload::Corrupt;
        }
        for part in self.list_body_parts(checksum) {
            let length = part.len().min(body.len());
            if body[..length] != part[..length] {
                return Payload::Corrupt;
            }
            body = &body[length..];
            if body.is_empty() {
                break;
            }
        }
        let rendition = (rendition_and_delay >> SEND_DELAY_BIT_COUNT) as u8;
        let send_delay_us = rendition_and_delay % (1 << SEND_DELAY_BIT_COUNT);
        let send_time = grid.get_capture_time(frame.track, index) + Duration::from_micros(send_delay_us.into());
        Payload::Genuine(Stamp { index, instance, sequence, send_time, rendition })
    }

    /// Returns the data frame of `length` bytes with this source, instance, index and sequence. It follows `sequence` live
    /// frames, and its stamp's `rendition` is the low bits of `ended_call_count`.
    pub fn create_data_frame(
        &self,
        [id, instance, index, sequence]: [u32; 4],
        ended_call_count: u32,
        length: usize,
    ) -> Frame {
        self.create_frame(
            [id, instance, index, sequence, ended_call_count << SEND_DELAY_BIT_COUNT],
            Track::Data,
            false,
            length,
        )
    }

    fn create_frame(&self, fields: [u32; 5], track: Track, is_keyframe: bool, length: usize) -> Frame {
        let checksum = compute_checksum(fields, track, is_keyframe, length);
        let mut payload = Vec::with_capacity(length);
        payload.extend(fields.into_iter().chain([checksum]).flat_map(u32::to_le_bytes));
        for part in self.list_body_parts(checksum) {
            payload.extend_from_slice(&part[..part.len().min(length - payload.len())]);
            if payload.len() == length {
                break;
            }
        }
        Frame { track, is_keyframe, payload: payload.into() }
    }
}

/// Detects accidents and the testbed's own tampering. It is not a cryptographic hash.
fn compute_checksum(fields: [u32; 5], track: Track, is_keyframe: bool, length: usize) -> u32 {
    let words = fields.into_iter().chain([track as u32, is_keyframe.into(), length as u32]);
    let mix = |state: u64, word: u32| (state.rotate_left(29) ^ u64::from(word)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (words.fold(1, mix) >> 32) as u32
}

/// Returns the capture times of the source `source_id`. Sources have different phases, so they do not send at once.
pub fn create_grid(source_id: u32, profile: &MediaProfile) -> CaptureGrid {
    let video_kbps = profile.list_renditions().last().map_or(0.0, |rendition| rendition.kbps);
    CaptureGrid {
        phase_us: u64::from(source_id) * 61_803 % 100_000,
        has_audio: profile.audio_kbps > 0.0,
        has_video: video_kbps > 0.0,
        mean_audio_length: (profile.audio_kbps * 125.0 / AUDIO_FRAMES_PER_S).round() as u32,
        mean_video_length: (video_kbps * 125.0 / VIDEO_FRAMES_PER_S).round() as u32,
    }
}

/// Returns the result of [`MediaSource::poll_renditions`] as a sender takes it.
pub fn number_renditions(frames: &[Frame]) -> Vec<OutgoingFrame> {
    let number_frame = |(rendition, frame)| {
        let mut outgoing = OutgoingFrame::from(frame);
        outgoing.rendition = rendition;
        outgoing
    };
    (1..).zip(frames).map(number_frame).collect()
}

/// Returns the length of the longest audio frame of `profile`.
pub fn get_max_audio_length(profile: &MediaProfile) -> usize {
    ((profile.audio_kbps * 125.0 / AUDIO_FRAMES_PER_S).ceil() as usize).max(MIN_PAYLOAD_LENGTH)
}

/// Models the frame sizes of a video encoder with rate control.
struct VideoEncoder {
    mean_length: f64,
    interval_frame_count: u32,
    keyframe_size_ratio: f64,
    /// The frames until the next keyframe.
    remaining_count: u32,
    mean_delta_length: f64,
    /// The bytes produced so far, minus what the bitrate allows.
    surplus_length: f64,
    generator: ChaCha8Rng,
}

impl VideoEncoder {
    /// Returns the next frame's length, and whether it is a keyframe.
    fn encode_frame(&mut self) -> (usize, bool) {
        let is_keyframe = self.remaining_count == 0;
        if is_keyframe {
            self.remaining_count = self.interval_frame_count;
            let frame_count = f64::from(self.interval_frame_count);
            let budget = self.mean_length * frame_count;
            self.surplus_length = self.surplus_length.clamp(-budget, budget);
            let correction = self.surplus_length.clamp(-budget * MAX_RATE_CORRECTION, budget * MAX_RATE_CORRECTION);
            self.mean_delta_length = (budget - correction) / (frame_count - 1.0 + self.keyframe_size_ratio);
        }
        self.remaining_count -= 1;
        let deviation: f64 = self.generator.sample(StandardNormal);
        let factor = (VIDEO_SIZE_SIGMA * (deviation - VIDEO_SIZE_SIGMA / 2.0)).exp();
        let mean_length = self.mean_delta_length * if is_keyframe { self.keyframe_size_ratio } else { 1.0 };
        let length = ((mean_length * factor).round() as usize).clamp(MIN_PAYLOAD_LENGTH, MAX_FRAME_LENGTH);
        self.surplus_length += length as f64 - self.mean_length;
        (length, is_keyframe)
    }
}

/// One instance of a sender's microphone and camera.
pub struct MediaSource {
    pool: Arc<MediaPool>,
    id: u32,
    instance: u32,
    grid: CaptureGrid,
    mean_audio_length: f64,
    /// One for each rendition, lowest first.
    encoders: Vec<VideoEncoder>,
    obeys_keyframe_requests: bool,
    sequence: u32,
    /// The next index of audio and of video.
    next_indices: [u32; 2],
}

impl MediaSource {
    /// Returns a source whose first frames are those that are captured at or after `start`.
    pub fn new(
        pool: Arc<MediaPool>,
        seed: u64,
        id: u32,
        instance: u32,
        profile: &MediaProfile,
        start: RunTime,
    ) -> Self {
        let grid = create_grid(id, profile);
        let create_encoder = |(index, rendition): (u64, Rendition)| VideoEncoder {
            mean_length: rendition.kbps * 125.0 / VIDEO_FRAMES_PER_S,
            interval_frame_count: ((rendition.keyframe_interval_s * VIDEO_FRAMES_PER_S).round() as u32).max(1),
            keyframe_size_ratio: profile.keyframe_size_ratio,
            remaining_count: 0,
            mean_delta_length: 0.0,
            surplus_length: 0.0,
            generator: create_generator(seed, "video sizes", index << 56 | u64::from(instance) << 32 | u64::from(id)),
        };
        let next_indices = [Track::Audio, Track::Video].map(|track| grid.find_index(track, start));
        let mean_audio_length = profile.audio_kbps * 125.0 / AUDIO_FRAMES_PER_S;
        let encoders = (0..).zip(profile.list_renditions()).map(create_encoder).collect();
        let obeys_keyframe_requests = profile.obeys_keyframe_requests;
        Self {
            pool,
            id,
            instance,
            grid,
            mean_audio_length,
            encoders,
            obeys_keyframe_requests,
            sequence: 0,
            next_indices,
        }
    }

    fn find_next_capture(&self) -> Option<(RunTime, Track)> {
        let tracks = [(Track::Audio, self.grid.has_audio), (Track::Video, self.grid.has_video)];
        let get_capture = |track| (self.grid.get_capture_time(track, self.next_indices[track as usize]), track);
        tracks.into_iter().filter(|(_, is_present)| *is_present).map(|(track, _)| get_capture(track)).min()
    }

    /// Returns the capture time of the next frame.
    pub fn poll_timeout(&self) -> Option<RunTime> {
        self.find_next_capture().map(|(time, _)| time)
    }

    /// Returns the `sequence` of the next frame's stamp.
    pub fn get_next_sequence(&self) -> u32 {
        self.sequence
    }

    /// Makes the next picture a keyframe, if the profile obeys such requests.
    pub fn request_keyframe(&mut self) {
        if self.obeys_keyframe_requests {
            self.encoders.iter_mut().for_each(|encoder| encoder.remaining_count = 0);
        }
    }

    /// Tells the encoder that the sender refused `frame`, so that no later frame depends on it.
    pub fn handle_refusal(&mut self, frame: &Frame) {
        if frame.track == Track::Video && self.obeys_keyframe_requests {
            self.encoders.iter_mut().for_each(|encoder| encoder.surplus_length = 0.0);
            self.request_keyframe();
        }
    }

    /// Like [`poll_renditions`](Self::poll_renditions), but returns only the highest rendition of a picture.
    pub fn poll_frame(&mut self, now: RunTime) -> Option<Frame> {
        self.poll_renditions(now)?.pop()
    }

    /// Returns the next audio frame, or the renditions of the next picture from the lowest, if it has been captured by
    /// `now`. The payloads state `now` as their send time.
    pub fn poll_renditions(&mut self, now: RunTime) -> Option<SmallVec<[Frame; 1]>> {
        let (capture_time, track) = self.find_next_capture().filter(|(time, _)| *time <= now)?;
        if now - capture_time > MAX_CAPTURE_BACKLOG {
            self.next_indices = [Track::Audio, Track::Video].map(|track| self.grid.find_index(track, now));
            self.encoders.iter_mut().for_each(|encoder| encoder.remaining_count = 0);
            return None;
        }
        let index = self.next_indices[track as usize];
        let send_delay_us = (now - capture_time).as_micros() as u32;
        let create_frame = |(rendition, (length, is_keyframe)): (u32, (usize, bool))| {
            let fields =
                [self.id, self.instance, index, self.sequence, rendition << SEND_DELAY_BIT_COUNT | send_delay_us];
            self.pool.create_frame(fields, track, is_keyframe, length)
        };
        let frames = if track == Track::Video {
            (0..).zip(self.encoders.iter_mut().map(VideoEncoder::encode_frame)).map(create_frame).collect()
        } else {
            let get_total_length = |frame_count: u32| (f64::from(frame_count) * self.mean_audio_length) as usize;
            let length = (get_total_length(index + 1) - get_total_length(index)).max(MIN_PAYLOAD_LENGTH);
            SmallVec::from_buf([create_frame((0, (length, false)))])
        };
        self.next_indices[track as usize] += 1;
        self.sequence += 1;
        Some(frames)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PROFILE: MediaProfile = MediaProfile {
        audio_kbps: 33.0,
        video_kbps: 1200.0,
        keyframe_interval_s: 2.0,
        keyframe_size_ratio: 8.0,
        obeys_keyframe_requests: true,
        renditions: Vec::new(),
    };

    fn create_source() -> MediaSource {
        MediaSource::new(Arc::new(MediaPool::new(1)), 1, 7, 0, &PROFILE, RunTime::ZERO)
    }

    fn capture_frames(source: &mut MediaSource, duration_s: usize) -> Vec<Frame> {
        std::iter::from_fn(|| source.poll_frame(source.poll_timeout()?)).take(80 * duration_s).collect()
    }

    #[test]
    fn bitrates_are_exact_despite_keyframe_requests() {
        let mut source = create_source();
        let mut frames = Vec::new();
        for _ in 0..100 {
            frames.extend(capture_frames(&mut source, 3));
            source.request_keyframe();
        }
        let measure_kbps = |track| {
            let lengths = frames.iter().filter(|frame| frame.track == track).map(|frame| frame.payload.len());
            lengths.sum::<usize>() as f64 / 125.0 / 300.0
        };
        assert_eq!(measure_kbps(Track::Audio), 33.0);
        assert!((measure_kbps(Track::Video) - 1200.0).abs() < 2.0, "{} kbit/s", measure_kbps(Track::Video));
        assert_eq!(frames.iter().filter(|frame| frame.is_keyframe).count(), 200);
    }

    #[test]
    fn renditions_have_their_own_rates_and_keyframes_and_can_ignore_requests() {
        let renditions =
            [(100.0, 1.0), (450.0, 2.0)].map(|(kbps, keyframe_interval_s)| Rendition { kbps, keyframe_interval_s });
        let profile =
            MediaProfile { renditions: renditions.into(), obeys_keyframe_requests: false, ..MediaProfile::default() };
        let pool = Arc::new(MediaPool::new(1));
        let mut source = MediaSource::new(pool.clone(), 1, 7, 0, &profile, RunTime::ZERO);
        let mut byte_counts = [0; 2];
        let mut keyframe_counts = [0; 2];
        for _ in 0..3000 {
            source.request_keyframe();
            for frame in source.poll_renditions(source.poll_timeout().unwrap()).unwrap() {
                let Payload::Genuine(stamp) = pool.verify_frame(7, &create_grid(7, &profile), &frame) else {
                    panic!("the payload is not genuine")
                };
                byte_counts[usize::from(stamp.rendition)] += frame.payload.len();
                keyframe_counts[usize::from(stamp.rendition)] += u32::from(frame.is_keyframe);
            }
        }
        assert_eq!(byte_counts.map(|count| (count as f64 / 125_000.0).round()), [10.0, 45.0]);
        assert_eq!(keyframe_counts, [100, 50]);
    }

    #[test]
    fn every_frame_contains_the_marker_at_the_minimum_bitrates() {
        for keyframe_size_ratio in [8.0, 1000.0] {
            let profile = MediaProfile { audio_kbps: 10.0, video_kbps: 20.0, keyframe_size_ratio, ..PROFILE };
            let mut source = MediaSource::new(Arc::new(MediaPool::new(1)), 1, 7, 0, &profile, RunTime::ZERO);
            let frames = capture_frames(&mut source, 60);
            let is_unmarked = |frame: &&Frame| !frame.payload[HEADER_LENGTH..].starts_with(&compute_marker(1));
            assert_eq!(frames.iter().filter(is_unmarked).count(), 0, "keyframe_size_ratio is {keyframe_size_ratio}");
        }
    }

    #[test]
    fn any_change_of_a_frame_is_detected() {
        let (pool, grid) = (MediaPool::new(1), create_grid(7, &PROFILE));
        for (sequence, frame) in (0..).zip(capture_frames(&mut create_source(), 3)) {
            assert!(
                matches!(pool.verify_frame(7, &grid, &frame), Payload::Genuine(stamp) if stamp.sequence == sequence)
            );
            assert_eq!(pool.verify_frame(8, &grid, &frame), Payload::Foreign);
            assert_eq!(frame.payload[HEADER_LENGTH..][..16], compute_marker(1));
            let length = frame.payload.len();
            let flip_bit = |offset: usize| {
                let mut payload = frame.payload.to_vec();
                payload[offset] ^= 1;
                Frame { payload: payload.into(), ..frame }
            };
            let truncated = Frame { payload: frame.payload.slice(..length - 1), ..frame };
            let relabelled = Frame { is_keyframe: !frame.is_keyframe, ..frame.clone() };
            for changed in (4..48).chain([length - 1]).map(flip_bit).chain([truncated, relabelled]) {
                assert_eq!(pool.verify_frame(7, &grid, &changed), Payload::Corrupt);
            }
        }
    }
}
