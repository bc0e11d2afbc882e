//! Follows the program tables to the elementary streams of the first program.

use std::collections::BTreeMap;

use blindrelay_proto::bundle::MAX_LAYER_COUNT;
use mpeg2ts_reader::descriptor::{Descriptor, DescriptorError};
use mpeg2ts_reader::packet::{Packet, Pid};
use mpeg2ts_reader::psi::pat::{PatSection, ProgramDescriptor};
use mpeg2ts_reader::psi::pmt::{PmtSection, StreamInfo};
use mpeg2ts_reader::psi::{
    BufferSectionSyntaxParser, CrcCheckWholeSectionSyntaxPayloadParser, CurrentNext, SectionCommonHeader,
    SectionPacketConsumer, SectionSyntaxSectionProcessor, TableSyntaxHeader, WholeSectionSyntaxPayloadParser,
};

use crate::multiplexer::{EXTENSION_DESCRIPTOR_TAG, OPUS_EXTENSION_TAG};
use crate::{AudioCodec, VideoCodec};

const ASSOCIATION_TABLE_ID: u8 = 0;
const MAP_TABLE_ID: u8 = 2;
const MAX_RENDITION_COUNT: usize = MAX_LAYER_COUNT - 1;
const CRC_LENGTH: usize = 4;
const PRIVATE_STREAM_TYPE: u8 = 0x06;
/// The descriptors with which DVB marks private data as audio.
const AC3_DESCRIPTOR_TAG: u8 = 0x6a;
const ENHANCED_AC3_DESCRIPTOR_TAG: u8 = 0x7a;

/// The streams that are carried.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Layout {
    pub video_streams: Vec<(Pid, VideoCodec)>,
    pub audio_stream: Option<(Pid, AudioCodec)>,
    pub opus_channel_code: u8,
    /// Streams of other types, and those beyond the limits.
    pub ignored_stream_count: usize,
}

impl Layout {
    fn add_stream(&mut self, stream: &StreamInfo<'_>) {
        let (pid, stream_type) = (stream.elementary_pid(), stream.stream_type().0);
        let opus_channel_code = stream.descriptors().flatten().find_map(|RawDescriptor(bytes)| match *bytes {
            [EXTENSION_DESCRIPTOR_TAG, _, OPUS_EXTENSION_TAG, code, ..] => Some(code),
            _ => None,
        });
        let audio_codec = match stream_type {
            PRIVATE_STREAM_TYPE if opus_channel_code.is_none() => {
                stream.descriptors().flatten().find_map(|RawDescriptor(bytes)| match *bytes {
                    [AC3_DESCRIPTOR_TAG, ..] => Some(AudioCodec::Ac3),
                    [ENHANCED_AC3_DESCRIPTOR_TAG, ..] => Some(AudioCodec::EnhancedAc3),
                    _ => None,
                })
            }
            _ => AudioCodec::from_repr(stream_type),
        };
        match (VideoCodec::from_repr(stream_type).filter(|codec| *codec != VideoCodec::Vp8), audio_codec) {
            (Some(codec), _) if self.video_streams.len() < MAX_RENDITION_COUNT => self.video_streams.push((pid, codec)),
            (_, Some(codec)) if self.audio_stream.is_none() => {
                self.audio_stream = Some((pid, codec));
                self.opus_channel_code = opus_channel_code.unwrap_or(0);
            }
            _ => self.ignored_stream_count += 1,
        }
    }
}

struct RawDescriptor<'a>(&'a [u8]);

impl<'a> Descriptor<'a> for RawDescriptor<'a> {
    fn from_bytes(bytes: &'a [u8]) -> Result<Self, DescriptorError> {
        Ok(Self(bytes))
    }
}

/// What the newest tables state.
#[derive(Default)]
struct Tables {
    /// The number of each program, and the PID of its map table.
    programs: Vec<(u16, Pid)>,
    /// By program number.
    stream_counts: BTreeMap<u16, usize>,
    layout: Option<Layout>,
}

struct SectionParser;

impl WholeSectionSyntaxPayloadParser for SectionParser {
    type Context = Tables;

    fn section<'a>(
        &mut self,
        tables: &mut Tables,
        header: &SectionCommonHeader,
        syntax_header: &TableSyntaxHeader<'a>,
        section: &'a [u8],
    ) {
        if syntax_header.current_next_indicator() != CurrentNext::Current {
            return;
        }
        // The CRC check has verified the length.
        let body = &section[SectionCommonHeader::SIZE + TableSyntaxHeader::SIZE..section.len() - CRC_LENGTH];
        if header.table_id == ASSOCIATION_TABLE_ID && syntax_header.section_number() == 0 {
            tables.programs =
                Vec::from_iter(PatSection::new(body).programs().filter_map(|descriptor| match descriptor {
                    ProgramDescriptor::Program { program_number, pid } => Some((program_number, pid)),
                    ProgramDescriptor::Network { .. } => None,
                }));
        } else if header.table_id == MAP_TABLE_ID
            && let Ok(table) = PmtSection::from_bytes(body)
        {
            tables.stream_counts.insert(syntax_header.id(), table.streams().count());
            if tables.programs.first().is_some_and(|(number, _)| *number == syntax_header.id()) {
                let layout = tables.layout.insert(Layout::default());
                table.streams().for_each(|stream| layout.add_stream(&stream));
            }
        }
    }
}

/// The library's own filters skip a table whose version is unchanged, but a restarted encoder reuses the version.
type SectionReader = SectionPacketConsumer<
    SectionSyntaxSectionProcessor<BufferSectionSyntaxParser<CrcCheckWholeSectionSyntaxPayloadParser<SectionParser>>>,
>;

fn create_section_reader() -> SectionReader {
    let parser = BufferSectionSyntaxParser::new(CrcCheckWholeSectionSyntaxPayloadParser::new(SectionParser));
    SectionPacketConsumer::new(SectionSyntaxSectionProcessor::new(parser))
}

pub struct TableReader {
    association_reader: SectionReader,
    /// By PID.
    map_readers: BTreeMap<u16, SectionReader>,
    tables: Tables,
}

impl Default for TableReader {
    fn default() -> Self {
        Self { association_reader: create_section_reader(), map_readers: BTreeMap::new(), tables: Tables::default() }
    }
}

impl TableReader {
    /// Returns the layout if `packet` completes a program map table.
    pub fn handle_packet(&mut self, packet: &Packet<'_>) -> Option<Layout> {
        if packet.pid() == Pid::PAT {
            self.association_reader.consume(&mut self.tables, packet);
        } else if self.tables.programs.iter().any(|(_, pid)| *pid == packet.pid()) {
            let reader = self.map_readers.entry(packet.pid().into()).or_insert_with(create_section_reader);
            reader.consume(&mut self.tables, packet);
        }
        self.tables.layout.take()
    }

    /// Returns the number of streams in all programs but the first.
    pub fn count_further_streams(&self) -> usize {
        self.tables.programs.iter().skip(1).filter_map(|(number, _)| self.tables.stream_counts.get(number)).sum()
    }
}
