//! From access units to a transport stream.

use mpeg2ts::es::{StreamId, StreamType};
use mpeg2ts::pes::PesHeader;
use mpeg2ts::time::{ClockReference, Timestamp};
use mpeg2ts::ts::payload::{Bytes, Pat, Pes, Pmt};
use mpeg2ts::ts::{
    AdaptationField, ContinuityCounter, Descriptor, EsInfo, Pid, ProgramAssociation, TransportScramblingControl,
    TsHeader, TsPacket, TsPacketWriter, TsPayload, VersionNumber, WriteTsPacket,
};

use crate::audio::add_opus_header;
use crate::{AccessUnit, AudioCodec, PictureFilter, Program, TICKS_PER_SECOND, TIMESTAMP_MODULUS, convert_to_ticks};

const REGISTRATION_DESCRIPTOR_TAG: u8 = 0x05;
pub(crate) const EXTENSION_DESCRIPTOR_TAG: u8 = 0x7f;
pub(crate) const OPUS_EXTENSION_TAG: u8 = 0x80;

const PROGRAM_NUMBER: u16 = 1;
/// The tables are repeated at this interval of decoding time, and before each keyframe.
const TABLE_INTERVAL_TICKS: u64 = TICKS_PER_SECOND / 10;
/// The clock reference is this far behind the decoding time.
const CLOCK_DELAY_TICKS: u64 = TICKS_PER_SECOND / 10;
/// A clock reference that goes back, or forward by more than this, is marked as a discontinuity.
const MAX_CLOCK_STEP_TICKS: u64 = 10 * TICKS_PER_SECOND;
/// The rate of a clock reference, divided by that of a timestamp.
const CLOCK_MULTIPLIER: u64 = 300;

/// The start code, the stream ID and the length field of a PES packet.
const FIXED_HEADER_LENGTH: usize = 6;
/// The flags and the header length, which precede the timestamps.
const FLAGS_LENGTH: usize = 3;
const TIMESTAMP_LENGTH: usize = 5;
/// An adaptation field with a clock reference.
const ADAPTATION_FIELD_LENGTH: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Channel {
    AssociationTable,
    MapTable,
    Video,
    Audio,
}

impl Channel {
    fn get_pid(self) -> mpeg2ts::Result<Pid> {
        Pid::new([0, 0x1000, 0x100, 0x101][self as usize])
    }
}

/// Writes one program with at most one video and one audio stream. The output starts with its tables, and has only
/// pictures that can be decoded, whichever units are missing from the input.
#[derive(Default)]
pub struct Multiplexer {
    pictures: PictureFilter,
    program: Option<Program>,
    table_version: u8,
    table_ticks: u64,
    clock_ticks: Option<u64>,
    /// Indexed by `Channel`.
    counters: [ContinuityCounter; 4],
}

impl Multiplexer {
    /// Appends the packets of `unit` to `output`. Returns false if it is a picture that cannot be decoded.
    pub fn write_unit(&mut self, unit: &AccessUnit, output: &mut Vec<u8>) -> bool {
        let Some(payload) = self.pictures.prepare_payload(unit) else { return false };
        let unit = AccessUnit { payload, ..*unit };
        self.write_packets(&unit, output).expect("every field is in range, and a vector takes any length");
        true
    }

    fn write_packets(&mut self, unit: &AccessUnit, output: &mut Vec<u8>) -> mpeg2ts::Result<()> {
        let channel = if unit.parameters.picture.is_some() { Channel::Video } else { Channel::Audio };
        let mut program = unit.parameters.program;
        if channel == Channel::Audio && program.video.is_some() {
            // Audio names the codec of the lowest rendition, which need not be the one that plays.
            program.video = self.program.and_then(|current| current.video).or(program.video);
        }
        let presentation_ticks = convert_to_ticks(unit.presentation_time_us);
        let delay_ticks = unit.parameters.picture.map_or(0, |picture| convert_to_ticks(picture.decode_delay_us.into()));
        let decode_ticks = presentation_ticks.wrapping_sub(delay_ticks);

        let has_changed = self.program.replace(program) != Some(program);
        if has_changed {
            self.table_version = (self.table_version + 1) % (VersionNumber::MAX + 1);
        }
        // Audio continues on a link that is too slow for video.
        let has_clock = channel == get_clock_channel(&program);
        let is_table_due = has_clock && decode_ticks.abs_diff(self.table_ticks) >= TABLE_INTERVAL_TICKS;
        if has_changed || unit.is_keyframe || is_table_due {
            self.table_ticks = decode_ticks;
            self.write_tables(&program, output)?;
        }

        let mut field = AdaptationField {
            discontinuity_indicator: false,
            random_access_indicator: unit.is_keyframe || channel == Channel::Audio,
            es_priority_indicator: false,
            pcr: None,
            opcr: None,
            splice_countdown: None,
            transport_private_data: Vec::new(),
            extension: None,
        };
        if has_clock {
            let step = self.clock_ticks.replace(decode_ticks).map(|previous| decode_ticks.wrapping_sub(previous));
            field.discontinuity_indicator = step > Some(MAX_CLOCK_STEP_TICKS);
            field.pcr = Some(ClockReference::new(decode_ticks % TIMESTAMP_MODULUS * CLOCK_MULTIPLIER)?);
        }
        let create_timestamp = |ticks: u64| Timestamp::new(ticks.wrapping_add(CLOCK_DELAY_TICKS) % TIMESTAMP_MODULUS);
        let header = PesHeader {
            stream_id: StreamId::new(match (channel, program.audio) {
                (Channel::Video, _) => StreamId::VIDEO_MIN,
                (_, Some(AudioCodec::Opus | AudioCodec::Ac3 | AudioCodec::EnhancedAc3)) => StreamId::PRIVATE_STREAM_1,
                _ => StreamId::AUDIO_MIN,
            }),
            priority: false,
            data_alignment_indicator: true,
            copyright: false,
            original_or_copy: false,
            pts: Some(create_timestamp(presentation_ticks)?),
            dts: (delay_ticks > 0).then(|| create_timestamp(decode_ticks)).transpose()?,
            escr: None,
        };
        if channel == Channel::Audio && program.audio == Some(AudioCodec::Opus) {
            self.write_pes_packet(channel, field, header, &add_opus_header(&unit.payload), output)
        } else {
            self.write_pes_packet(channel, field, header, &unit.payload, output)
        }
    }

    fn write_pes_packet(
        &mut self,
        channel: Channel,
        field: AdaptationField,
        header: PesHeader,
        payload: &[u8],
        output: &mut Vec<u8>,
    ) -> mpeg2ts::Result<()> {
        let optional_header_length = FLAGS_LENGTH + TIMESTAMP_LENGTH * (1 + usize::from(header.dts.is_some()));
        // A stated length lets a player decode the picture before the next one starts. Zero means unknown.
        let pes_packet_len = u16::try_from(optional_header_length + payload.len()).unwrap_or(0);
        let first_length = Bytes::MAX_SIZE - ADAPTATION_FIELD_LENGTH - FIXED_HEADER_LENGTH - optional_header_length;
        let (first, remainder) = payload.split_at(first_length.min(payload.len()));
        let start = TsPayload::PesStart(Pes { header, pes_packet_len, data: Bytes::new(first)? });
        self.write_packet(channel, Some(field), start, output)?;
        for chunk in remainder.chunks(Bytes::MAX_SIZE) {
            self.write_packet(channel, None, TsPayload::PesContinuation(Bytes::new(chunk)?), output)?;
        }
        Ok(())
    }

    fn write_tables(&mut self, program: &Program, output: &mut Vec<u8>) -> mpeg2ts::Result<()> {
        let association =
            ProgramAssociation { program_num: PROGRAM_NUMBER, program_map_pid: Channel::MapTable.get_pid()? };
        let table = Pat { transport_stream_id: 1, version_number: VersionNumber::new(), table: vec![association] };
        self.write_packet(Channel::AssociationTable, None, TsPayload::Pat(table), output)?;

        let mut es_info = Vec::new();
        if let Some(codec) = program.video {
            let stream_type = StreamType::from_u8(codec as u8)?;
            es_info.push(EsInfo { stream_type, elementary_pid: Channel::Video.get_pid()?, descriptors: Vec::new() });
        }
        if let Some(codec) = program.audio {
            let mut descriptors = Vec::new();
            if codec == AudioCodec::Opus {
                descriptors.push(Descriptor { tag: REGISTRATION_DESCRIPTOR_TAG, data: b"Opus".to_vec() });
                let data = vec![OPUS_EXTENSION_TAG, program.opus_channel_code];
                descriptors.push(Descriptor { tag: EXTENSION_DESCRIPTOR_TAG, data });
            }
            let stream_type = StreamType::from_u8(codec as u8)?;
            es_info.push(EsInfo { stream_type, elementary_pid: Channel::Audio.get_pid()?, descriptors });
        }
        let table = Pmt {
            program_num: PROGRAM_NUMBER,
            pcr_pid: Some(get_clock_channel(program).get_pid()?),
            version_number: VersionNumber::from_u8(self.table_version)?,
            program_info: Vec::new(),
            es_info,
        };
        self.write_packet(Channel::MapTable, None, TsPayload::Pmt(table), output)
    }

    fn write_packet(
        &mut self,
        channel: Channel,
        adaptation_field: Option<AdaptationField>,
        payload: TsPayload,
        output: &mut Vec<u8>,
    ) -> mpeg2ts::Result<()> {
        let counter = &mut self.counters[channel as usize];
        let header = TsHeader {
            transport_error_indicator: false,
            transport_priority: false,
            pid: channel.get_pid()?,
            transport_scrambling_control: TransportScramblingControl::NotScrambled,
            continuity_counter: *counter,
        };
        counter.increment();
        TsPacketWriter::new(output).write_ts_packet(&TsPacket { header, adaptation_field, payload: Some(payload) })
    }
}

fn get_clock_channel(program: &Program) -> Channel {
    if program.audio.is_some() { Channel::Audio } else { Channel::Video }
}
