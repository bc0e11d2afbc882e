//! From a transport stream to access units.

mod pes;
mod picture;
mod tables;

use std::collections::VecDeque;

use blindrelay_proto::bundle::MAX_FRAME_LENGTH;
use mpeg2ts_reader::packet::{Packet, Pid};

use self::pes::{PesAssembler, PesEvent, PesPacket};
use self::picture::PictureAssembler;
use self::tables::{Layout, TableReader};
use crate::audio::{find_adts_frame, measure_adts_frames, split_packet};
use crate::video::KeyframeDetector;
use crate::{
    AccessUnit, AudioCodec, CodecParameters, PACKET_LENGTH, Picture, Program, SYNC_BYTE, TIMESTAMP_MODULUS, VideoCodec,
    convert_to_microseconds,
};

/// A picture waits for its other renditions until this many later ones of its own have arrived.
const MAX_WAITING_PICTURE_COUNT: usize = 2;
/// B-frames put a rendition ahead of one without them by at most this many pictures, the limit of H.264 and HEVC.
const MAX_REORDERED_PICTURE_COUNT: usize = 16;
/// Separates the picture indexes of the renditions. A call sends each as rendition 1, so only the index shows a change.
const RENDITION_INDEX_OFFSET: u16 = 1 << 13;

/// What a [`Demultiplexer`] has left out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DemultiplexerStats {
    /// Places where input was missing or malformed, or a picture exceeded 1 MiB.
    pub damage_count: u64,
    /// Intact pictures that were dropped because no keyframe preceded them.
    pub skipped_picture_count: u64,
    /// Streams that are not carried: further programs and audio, subtitles, data and unknown codecs.
    pub ignored_stream_count: usize,
}

struct Stream {
    pid: Pid,
    assembler: PesAssembler,
    /// The presentation time of a PES packet that states none.
    default_time_us: Option<u64>,
    /// The start of an AAC frame that continues in the next PES packet.
    partial_frame: Vec<u8>,
    /// `None` for audio.
    video: Option<VideoStream>,
}

impl Stream {
    /// Discards the unit that later PES packets would complete, and returns whether there was one.
    fn handle_loss(&mut self) -> bool {
        let Some(video) = &mut self.video else { return !std::mem::take(&mut self.partial_frame).is_empty() };
        video.require_keyframe();
        video.assembler.discard_picture()
    }

    /// Like [`handle_loss`](Self::handle_loss), but also discards the open PES packet.
    fn discard_input(&mut self) -> bool {
        self.assembler.discard_packet() | self.handle_loss()
    }
}

struct VideoStream {
    codec: VideoCodec,
    rendition: u8,
    assembler: PictureAssembler,
    keyframes: KeyframeDetector,
    needs_keyframe: bool,
    next_index: u16,
    /// The time from the decoding to the presentation of the newest keyframe.
    keyframe_delay_us: u64,
    /// Pictures that wait for their other renditions, each with its decoding time plus `keyframe_delay_us`. That sum is
    /// equal for the keyframes of one picture, however many B-frames each rendition has.
    pictures: VecDeque<(u64, AccessUnit)>,
}

impl VideoStream {
    fn require_keyframe(&mut self) {
        // The skipped index tells receivers that the next keyframe's leading pictures lack their references.
        self.next_index = self.next_index.wrapping_add((!self.needs_keyframe).into());
        self.needs_keyframe = true;
    }
}

/// Carries the first program: its first audio stream, and its first seven video streams as renditions, in the order
/// of the program map table. It accepts any bytes. After damage, video resumes at a keyframe.
#[derive(Default)]
pub struct Demultiplexer {
    /// Input that is not yet a verified packet.
    buffer: Vec<u8>,
    is_synchronized: bool,
    tables: TableReader,
    layout: Layout,
    streams: Vec<Stream>,
    has_found_stream: bool,
    /// The newest timestamp, with the wraps of its 33 bits added.
    newest_ticks: u64,
    groups: VecDeque<Vec<AccessUnit>>,
    stats: DemultiplexerStats,
}

impl Demultiplexer {
    /// Processes the next bytes of the stream. Call [`poll_units`](Self::poll_units) until it returns `None` afterwards.
    pub fn push_bytes(&mut self, bytes: &[u8]) {
        let mut buffer = std::mem::take(&mut self.buffer);
        buffer.extend_from_slice(bytes);
        let mut remainder = &buffer[..];
        while remainder.len() >= PACKET_LENGTH + usize::from(!self.is_synchronized) {
            // A loss inside a packet shows only in the next packet's sync byte.
            let is_followed_by_packet = remainder.get(PACKET_LENGTH).is_none_or(|byte| *byte == SYNC_BYTE);
            match Packet::try_new(&remainder[..PACKET_LENGTH]).filter(|_| is_followed_by_packet) {
                Some(packet) => {
                    self.is_synchronized = true;
                    self.handle_packet(&packet);
                    remainder = &remainder[PACKET_LENGTH..];
                }
                None => {
                    if std::mem::take(&mut self.is_synchronized) {
                        // A stream's counter does not show the loss of a multiple of 16 packets.
                        self.stats.damage_count += 1;
                        self.discard_partial_units();
                    }
                    remainder = &remainder[1..];
                }
            }
        }
        buffer.drain(..buffer.len() - remainder.len());
        self.buffer = buffer;
    }

    /// Releases the pictures that wait only for later input. Call it when the input pauses.
    pub fn flush(&mut self) {
        self.drain_streams(false);
    }

    /// Releases everything at the end of the input.
    pub fn finish(&mut self) {
        let is_truncated = !std::mem::take(&mut self.buffer).is_empty();
        self.drain_streams(!is_truncated);
        self.stats.damage_count += self.discard_partial_units().max(is_truncated.into());
    }

    /// Discards all input that [`poll_units`](Self::poll_units) has not returned, but not the tables. No later unit
    /// contains a part of it, and video resumes at a keyframe. Returns the number of discarded units, whole or not.
    pub fn discard_input(&mut self) -> u64 {
        self.is_synchronized &= self.buffer.is_empty();
        self.buffer.clear();
        while self.release_picture() {}
        self.groups.drain(..).flatten().count() as u64 + self.discard_partial_units()
    }

    /// Returns the next audio unit, or the renditions of the next picture, lowest first.
    pub fn poll_units(&mut self) -> Option<Vec<AccessUnit>> {
        self.groups.pop_front()
    }

    /// Returns whether any table so far has listed a stream that is carried.
    pub fn has_found_stream(&self) -> bool {
        self.has_found_stream
    }

    /// Returns what was left out.
    pub fn get_stats(&self) -> DemultiplexerStats {
        let ignored_stream_count = self.layout.ignored_stream_count + self.tables.count_further_streams();
        DemultiplexerStats { ignored_stream_count, ..self.stats }
    }

    /// Returns how many streams had an incomplete unit.
    fn discard_partial_units(&mut self) -> u64 {
        self.streams.iter_mut().map(|stream| u64::from(stream.discard_input())).sum()
    }

    fn drain_streams(&mut self, has_ended: bool) {
        let drain_assembler = if has_ended { PesAssembler::finish_packet } else { PesAssembler::flush };
        for index in 0..self.streams.len() {
            let mut events = Vec::new();
            drain_assembler(&mut self.streams[index].assembler, &mut events);
            self.handle_events(index, events);
            if let Stream { assembler, video: Some(video), .. } = &mut self.streams[index]
                && !assembler.has_open_packet()
            {
                let mut pictures = Vec::new();
                video.assembler.flush(video.codec, has_ended, &mut pictures);
                self.handle_units(index, pictures);
            }
        }
        while self.release_picture() {}
    }

    fn handle_packet(&mut self, packet: &Packet<'_>) {
        if let Some(layout) = self.tables.handle_packet(packet) {
            self.set_layout(layout);
        } else if let Some(index) = self.streams.iter().position(|stream| stream.pid == packet.pid()) {
            let mut events = Vec::new();
            self.streams[index].assembler.handle_packet(packet, &mut events);
            self.handle_events(index, events);
        }
    }

    fn set_layout(&mut self, layout: Layout) {
        if layout == self.layout {
            return;
        }
        self.flush();
        self.stats.damage_count += self.discard_partial_units();
        let create_stream = |pid, video| Stream {
            pid,
            assembler: PesAssembler::default(),
            default_time_us: None,
            partial_frame: Vec::new(),
            video,
        };
        self.streams = layout.audio_stream.iter().map(|&(pid, _)| create_stream(pid, None)).collect();
        for (rendition, &(pid, codec)) in (1..).zip(&layout.video_streams) {
            let video = VideoStream {
                codec,
                rendition,
                assembler: PictureAssembler::default(),
                keyframes: KeyframeDetector::default(),
                needs_keyframe: true,
                next_index: u16::from(rendition - 1) * RENDITION_INDEX_OFFSET,
                keyframe_delay_us: 0,
                pictures: VecDeque::new(),
            };
            self.streams.push(create_stream(pid, Some(video)));
        }
        self.layout = layout;
        self.has_found_stream |= !self.streams.is_empty();
    }

    fn get_program(&self) -> Program {
        Program {
            video: self.layout.video_streams.first().map(|&(_, codec)| codec),
            audio: self.layout.audio_stream.map(|(_, codec)| codec),
            opus_channel_code: self.layout.opus_channel_code,
        }
    }

    fn handle_events(&mut self, index: usize, events: Vec<PesEvent>) {
        for event in events {
            let (stream, mut units) = (&mut self.streams[index], Vec::new());
            match (event, &mut stream.video) {
                (PesEvent::Packet(packet), Some(video)) => {
                    video.assembler.handle_packet(video.codec, packet, &mut units)
                }
                (event @ PesEvent::Packet(_), None) => units.push(event),
                (PesEvent::Damage, _) => {
                    stream.handle_loss();
                    self.stats.damage_count += 1;
                }
            }
            self.handle_units(index, units);
        }
    }

    /// Handles `events` in which each packet of video is a whole picture.
    fn handle_units(&mut self, index: usize, events: Vec<PesEvent>) {
        for event in events {
            let is_intact = match event {
                PesEvent::Packet(packet) => self.handle_pes_packet(index, packet).is_some(),
                PesEvent::Damage => false,
            };
            if !is_intact {
                self.stats.damage_count += 1;
                if let Some(video) = &mut self.streams[index].video {
                    video.require_keyframe();
                }
            }
        }
    }

    /// Returns `None` if `packet` is malformed.
    fn handle_pes_packet(&mut self, index: usize, packet: PesPacket) -> Option<()> {
        let stated_time_us = packet.timestamps.map(|(pts, _)| convert_to_microseconds(self.extend_timestamp(pts)));
        let time_us = stated_time_us.or(self.streams[index].default_time_us)?;
        if let (None, Some((_, AudioCodec::Aac))) = (&self.streams[index].video, self.layout.audio_stream) {
            return self.handle_adts_frames(index, stated_time_us, &packet.payload);
        }
        self.streams[index].default_time_us = Some(time_us);
        match (&self.streams[index].video, self.layout.audio_stream) {
            (None, Some((_, codec))) => self.handle_audio(index, codec, time_us, &packet.payload),
            _ => self.handle_picture(index, time_us, packet),
        }
    }

    /// Returns the value nearest to the newest timestamp that equals `timestamp` in its low 33 bits.
    fn extend_timestamp(&mut self, timestamp: u64) -> u64 {
        let wrap_count = (self.newest_ticks + TIMESTAMP_MODULUS / 2).saturating_sub(timestamp) / TIMESTAMP_MODULUS;
        // The limit keeps input with random timestamps far from an overflow.
        self.newest_ticks = timestamp + wrap_count % (1 << 20) * TIMESTAMP_MODULUS;
        self.newest_ticks
    }

    /// `stated_time_us` belongs to the first frame that starts in `payload`. Returns `None` if a frame is malformed.
    fn handle_adts_frames(&mut self, index: usize, stated_time_us: Option<u64>, payload: &[u8]) -> Option<()> {
        let mut bytes = std::mem::take(&mut self.streams[index].partial_frame);
        let mut has_partial_frame = !bytes.is_empty();
        bytes.extend_from_slice(payload);
        let is_intact = measure_adts_frames(&bytes).is_some();
        if !is_intact {
            (bytes, has_partial_frame) = (payload[find_adts_frame(payload)?..].to_vec(), false);
        }
        let (mut frames, partial_frame) = bytes.split_at(measure_adts_frames(&bytes)?);
        self.streams[index].partial_frame = partial_frame.to_vec();
        if has_partial_frame {
            let Some(frame) = split_packet(AudioCodec::Aac, &mut frames) else { return Some(()) };
            self.handle_audio(index, AudioCodec::Aac, self.streams[index].default_time_us?, frame.payload)?;
        }
        let time_us = stated_time_us.or(self.streams[index].default_time_us)?;
        self.streams[index].default_time_us = Some(time_us);
        self.handle_audio(index, AudioCodec::Aac, time_us, frames).filter(|()| is_intact)
    }

    fn handle_audio(&mut self, index: usize, codec: AudioCodec, mut time_us: u64, mut bytes: &[u8]) -> Option<()> {
        let parameters = CodecParameters { program: self.get_program(), picture: None };
        while !bytes.is_empty() {
            let packet = split_packet(codec, &mut bytes)?;
            let payload = packet.payload.to_vec().into();
            let unit =
                AccessUnit { rendition: 0, is_keyframe: false, presentation_time_us: time_us, parameters, payload };
            self.groups.push_back(vec![unit]);
            time_us += packet.duration_us;
            self.streams[index].default_time_us = Some(time_us);
        }
        Some(())
    }

    fn handle_picture(&mut self, index: usize, presentation_time_us: u64, mut packet: PesPacket) -> Option<()> {
        let program = self.get_program();
        let video = self.streams[index].video.as_mut()?;
        let is_keyframe = video.keyframes.prepare_picture(video.codec, &mut packet.payload, packet.is_random_access);
        if packet.payload.len() > MAX_FRAME_LENGTH {
            return None;
        }
        video.needs_keyframe &= !is_keyframe;
        if video.needs_keyframe {
            self.stats.skipped_picture_count += 1;
            return Some(());
        }
        let delay_ticks = packet.timestamps.map_or(0, |(pts, dts)| pts.wrapping_sub(dts) % TIMESTAMP_MODULUS);
        let decode_delay_us = u32::try_from(convert_to_microseconds(delay_ticks)).unwrap_or(0);
        let picture = Picture { index: video.next_index, decode_delay_us };
        video.next_index = video.next_index.wrapping_add(1);
        if is_keyframe {
            video.keyframe_delay_us = decode_delay_us.into();
        }
        let unit = AccessUnit {
            rendition: video.rendition,
            is_keyframe,
            presentation_time_us,
            parameters: CodecParameters {
                program: Program { video: Some(video.codec), ..program },
                picture: Some(picture),
            },
            payload: packet.payload.into(),
        };
        video.pictures.push_back((unit.get_decode_time_us() + video.keyframe_delay_us, unit));
        while self.is_picture_due() {
            self.release_picture();
        }
        Some(())
    }

    fn iter_video(&self) -> impl Iterator<Item = &VideoStream> {
        self.streams.iter().filter_map(|stream| stream.video.as_ref())
    }

    fn is_picture_due(&self) -> bool {
        let Some(min_delay_us) = self.iter_video().map(|video| video.keyframe_delay_us).min() else { return false };
        let is_overdue = |video: &VideoStream| {
            let Some((first_time_us, _)) = video.pictures.front() else { return false };
            let due_time_us = first_time_us + (video.keyframe_delay_us - min_delay_us);
            let early_count = video.pictures.iter().take_while(|(time_us, _)| *time_us < due_time_us).count();
            video.pictures.len() > MAX_WAITING_PICTURE_COUNT + early_count.min(MAX_REORDERED_PICTURE_COUNT)
        };
        self.iter_video().all(|video| !video.pictures.is_empty()) || self.iter_video().any(is_overdue)
    }

    /// Makes a group of the waiting pictures with the earliest time. Returns false if none waits.
    fn release_picture(&mut self) -> bool {
        // Renditions with different delays can round the same time differently, by two ticks of 90 kHz.
        const ROUNDING_US: u64 = 25;
        let times_us = self.iter_video().filter_map(|video| video.pictures.front().map(|(time_us, _)| *time_us));
        let Some(time_us) = times_us.min() else { return false };
        let videos = self.streams.iter_mut().filter_map(|stream| stream.video.as_mut());
        let take_picture = |video: &mut VideoStream| {
            video.pictures.pop_front_if(|(own_time_us, _)| *own_time_us <= time_us + ROUNDING_US).map(|(_, unit)| unit)
        };
        self.groups.push_back(videos.filter_map(take_picture).collect());
        true
    }
}
