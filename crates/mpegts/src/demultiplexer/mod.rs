//! From a transport stream to access units.
//!
//! PES packets only carry bytes and timestamps. The codec's own syntax decides where a unit ends, and whether it is a
//! keyframe.

mod audio_stream;
mod buffer;
mod clock;
mod pes;
mod picture;
mod renditions;
mod tables;
mod video_stream;

use std::collections::VecDeque;

use mpeg2ts_reader::packet::{Packet, Pid};

use self::audio_stream::AudioStream;
use self::buffer::{Timestamps, UnitHeader};
use self::pes::{PesEvent, PesReader};
use self::renditions::RenditionGrouper;
use self::tables::{Layout, TableReader};
use self::video_stream::VideoStream;
use crate::{AccessUnit, PACKET_LENGTH, Program, SYNC_BYTE, TIMESTAMP_MODULUS};

/// The most input that waits for the first program map table: 0.5 s, DVB's longest interval, at 64 Mbit/s.
const MAX_EARLY_INPUT_LENGTH: usize = 4_000_000;

/// What a [`Demultiplexer`] has left out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DemultiplexerStats {
    /// Places where input was missing or malformed, or a picture exceeded 1 MiB.
    pub damage_count: u64,
    /// The part of `damage_count` that is pictures above 1 MiB.
    pub oversized_picture_count: u64,
    /// Intact pictures that were dropped because no keyframe preceded them.
    pub skipped_picture_count: u64,
    /// Streams that are not carried: further programs and audio, subtitles, data and unknown codecs. Of joined
    /// segments, it is the count of the one with the most.
    pub ignored_stream_count: usize,
}

/// What the streams have produced.
#[derive(Default)]
struct Output {
    /// Whether only the next picture or the end of the input ends a picture.
    is_recording: bool,
    renditions: RenditionGrouper,
    groups: VecDeque<Vec<AccessUnit>>,
    stats: DemultiplexerStats,
}

impl Output {
    fn push_picture(&mut self, unit: AccessUnit) {
        self.renditions.push_picture(unit);
        self.groups.extend(std::iter::from_fn(|| self.renditions.poll_group()));
    }

    /// Releases the pictures that wait for their other renditions.
    fn release_pictures(&mut self) {
        self.groups.extend(std::iter::from_fn(|| self.renditions.take_group()));
    }
}

enum Media {
    Audio(AudioStream),
    Video(Box<VideoStream>),
}

impl Media {
    /// Releases a recording's picture that looks complete, because no successor will confirm its end.
    fn release_picture_before_damage(&mut self, output: &mut Output) {
        if let Self::Video(video) = self
            && output.is_recording
        {
            video.flush(false, output);
        }
    }

    /// Discards the unit that later input would complete, and returns whether there was one.
    fn handle_loss(&mut self) -> bool {
        match self {
            Self::Audio(audio) => audio.handle_loss(),
            Self::Video(video) => video.handle_loss(),
        }
    }
}

struct Stream {
    pid: Pid,
    reader: PesReader,
    media: Media,
}

impl Stream {
    fn handle_packet(&mut self, packet: &Packet<'_>, newest_ticks: &mut u64, output: &mut Output) {
        self.reader.handle_packet(packet, |event| match (event, &mut self.media) {
            (PesEvent::Start { timestamps, is_random_access }, media) => {
                let timestamps = timestamps.map(|(pts, dts)| extend_timestamps(newest_ticks, pts, dts));
                let header = UnitHeader { timestamps, is_random_access };
                match media {
                    Media::Audio(audio) => audio.start_packet(header),
                    Media::Video(video) => video.start_packet(header),
                }
            }
            (PesEvent::Payload(bytes), Media::Audio(audio)) => audio.push_bytes(bytes, output),
            (PesEvent::Payload(bytes), Media::Video(video)) => video.push_bytes(bytes, output),
            (PesEvent::End(_), Media::Audio(_)) => {}
            (PesEvent::End(hint), Media::Video(video)) => video.handle_hint(hint, output),
            (event @ (PesEvent::Damage | PesEvent::Discontinuity), media) => {
                media.release_picture_before_damage(output);
                let has_discarded = media.handle_loss() || matches!(event, PesEvent::Damage);
                output.stats.damage_count += u64::from(has_discarded || !output.is_recording);
            }
        });
        if matches!(&self.media, Media::Video(video) if video.has_overflow()) {
            self.discard_input();
            output.stats.damage_count += 1;
            output.stats.oversized_picture_count += 1;
        }
    }

    /// Discards the incomplete unit and the remainder of its PES packet. Returns whether there was one.
    fn discard_input(&mut self) -> bool {
        std::mem::take(&mut self.reader).is_incomplete() | self.media.handle_loss()
    }
}

/// Sets `newest_ticks` to the nearest value that equals `pts` in its low 33 bits, which is the presentation time.
fn extend_timestamps(newest_ticks: &mut u64, pts: u64, dts: u64) -> Timestamps {
    let wrap_count = (*newest_ticks + TIMESTAMP_MODULUS / 2).saturating_sub(pts) / TIMESTAMP_MODULUS;
    // The limit keeps input with random timestamps far from an overflow.
    *newest_ticks = pts + wrap_count % (1 << 20) * TIMESTAMP_MODULUS;
    let delay_ticks = Some(pts.wrapping_sub(dts) % TIMESTAMP_MODULUS).filter(|ticks| *ticks < TIMESTAMP_MODULUS / 2);
    Timestamps { presentation_ticks: *newest_ticks, delay_ticks: delay_ticks.unwrap_or(0) }
}

/// Carries the first program: its first audio stream, and its first seven video streams as renditions, in the order
/// of the program map table. It accepts any bytes. After damage, video resumes at a keyframe.
#[derive(Default)]
pub struct Demultiplexer {
    /// Input that is not yet a verified packet.
    buffer: Vec<u8>,
    is_synchronized: bool,
    tables: TableReader,
    layout: Option<Layout>,
    /// The packets before the first layout.
    early_packets: Vec<u8>,
    streams: Vec<Stream>,
    has_found_stream: bool,
    /// The newest timestamp, with the wraps of its 33 bits added.
    newest_ticks: u64,
    output: Output,
}

impl Demultiplexer {
    /// Returns a demultiplexer for input whose delay does not matter. It never truncates a picture, because each waits for
    /// the start of the next. It counts damage only where it discards input, and so not between joined segments.
    pub fn for_recording() -> Self {
        Self { output: Output { is_recording: true, ..Output::default() }, ..Self::default() }
    }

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
                        self.output.stats.damage_count += 1;
                        self.streams
                            .iter_mut()
                            .for_each(|stream| stream.media.release_picture_before_damage(&mut self.output));
                        self.discard_partial_units();
                    }
                    remainder = &remainder[1..];
                }
            }
        }
        buffer.drain(..buffer.len() - remainder.len());
        self.buffer = buffer;
    }

    /// Releases the pictures that look complete, and wait only for the start of the next. Call it when the input pauses.
    /// A picture still waits for its other renditions, and one of a recording for its successor.
    pub fn flush(&mut self) {
        if !self.output.is_recording {
            self.flush_streams(false);
        }
    }

    /// Releases everything at the end of the input.
    pub fn finish(&mut self) {
        let is_truncated = !std::mem::take(&mut self.buffer).is_empty();
        let lacks_tables = !std::mem::take(&mut self.early_packets).is_empty();
        self.flush_streams(!is_truncated);
        self.output.release_pictures();
        self.output.stats.damage_count += self.discard_partial_units().max((is_truncated || lacks_tables).into());
    }

    /// Discards all input that [`poll_units`](Self::poll_units) has not returned, but not the tables. No later unit
    /// contains a part of it, and video resumes at a keyframe. Returns the number of discarded units, whole or not.
    pub fn discard_input(&mut self) -> u64 {
        self.is_synchronized &= self.buffer.is_empty();
        self.buffer.clear();
        self.early_packets.clear();
        self.output.release_pictures();
        self.output.groups.drain(..).flatten().count() as u64 + self.discard_partial_units()
    }

    /// Returns the next audio unit, or the renditions of the next picture, lowest first.
    pub fn poll_units(&mut self) -> Option<Vec<AccessUnit>> {
        self.output.groups.pop_front()
    }

    /// Returns whether any table so far has listed a stream that is carried.
    pub fn has_found_stream(&self) -> bool {
        self.has_found_stream
    }

    /// Returns the number of video streams in the current tables, once there are any tables.
    pub fn count_renditions(&self) -> Option<u8> {
        self.layout.as_ref().map(|layout| layout.video_streams.len() as u8)
    }

    /// Returns what was left out.
    pub fn get_stats(&self) -> DemultiplexerStats {
        let ignored_count = self.layout.as_ref().map_or(0, |layout| layout.ignored_stream_count);
        let current_count = ignored_count + self.tables.count_further_streams();
        DemultiplexerStats {
            ignored_stream_count: current_count.max(self.output.stats.ignored_stream_count),
            ..self.output.stats
        }
    }

    /// Returns how many streams had an incomplete unit.
    fn discard_partial_units(&mut self) -> u64 {
        self.streams.iter_mut().map(|stream| u64::from(stream.discard_input())).sum()
    }

    fn flush_streams(&mut self, has_ended: bool) {
        for stream in &mut self.streams {
            if let Media::Video(video) = &mut stream.media {
                video.flush(has_ended && !stream.reader.is_incomplete(), &mut self.output);
            }
        }
    }

    fn handle_packet(&mut self, packet: &Packet<'_>) {
        if let Some(layout) = self.tables.handle_packet(packet) {
            self.set_layout(layout);
            for bytes in std::mem::take(&mut self.early_packets).chunks(PACKET_LENGTH) {
                self.dispatch_packet(&Packet::new(bytes));
            }
        } else if self.layout.is_some() {
            self.dispatch_packet(packet);
        } else {
            if self.early_packets.len() >= MAX_EARLY_INPUT_LENGTH {
                self.early_packets.clear();
                self.output.stats.damage_count += 1;
            }
            self.early_packets.extend_from_slice(packet.buffer());
        }
    }

    fn dispatch_packet(&mut self, packet: &Packet<'_>) {
        if let Some(stream) = self.streams.iter_mut().find(|stream| stream.pid == packet.pid()) {
            stream.handle_packet(packet, &mut self.newest_ticks, &mut self.output);
        }
    }

    fn set_layout(&mut self, layout: Layout) {
        if self.layout.as_ref() == Some(&layout) {
            return;
        }
        self.output.stats.ignored_stream_count = self.get_stats().ignored_stream_count;
        self.flush_streams(false);
        self.output.release_pictures();
        self.output.stats.damage_count += self.discard_partial_units();
        self.output.renditions = RenditionGrouper::new(layout.video_streams.len());
        let program = Program {
            video: layout.video_streams.first().map(|&(_, codec)| codec),
            audio: layout.audio_stream.map(|(_, codec)| codec),
            opus_channel_code: layout.opus_channel_code,
        };
        let audio = layout.audio_stream.map(|(pid, codec)| (pid, Media::Audio(AudioStream::new(program, codec))));
        let videos = (1..).zip(&layout.video_streams).map(|(rendition, &(pid, codec))| {
            (pid, Media::Video(Box::new(VideoStream::new(program, codec, rendition))))
        });
        let create_stream = |(pid, media)| Stream { pid, reader: PesReader::default(), media };
        self.streams = audio.into_iter().chain(videos).map(create_stream).collect();
        self.layout = Some(layout);
        self.has_found_stream |= !self.streams.is_empty();
    }
}
