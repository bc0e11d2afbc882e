//! Reads the elementary stream from the packetized elementary stream (PES) packets of one PID.

use mpeg2ts_reader::packet::{ContinuityCounter, Packet};
use mpeg2ts_reader::pes::{PesContents, PesHeader, PesLength, PtsDts};

use crate::PACKET_LENGTH;

/// The start code, the stream ID and the length field.
const FIXED_HEADER_LENGTH: usize = 6;
/// The index of `PES_header_data_length`, which counts the header's bytes after it.
const HEADER_LENGTH_INDEX: usize = 8;
const TRANSPORT_HEADER_LENGTH: usize = 4;
const STUFFING_BYTE: u8 = 0xff;

/// A sign that a PES packet has ended. Only the start of the next one proves it.
#[derive(Clone, Copy)]
pub struct EndHint {
    /// The length of the payload, if it is what the header states.
    pub stated_length: Option<usize>,
    /// Whether the last transport packet had room for more.
    pub has_stuffing: bool,
}

pub enum PesEvent<'a> {
    /// `timestamps` are the presentation and the decoding time stamp.
    Start {
        timestamps: Option<(u64, u64)>,
        is_random_access: bool,
    },
    Payload(&'a [u8]),
    End(EndHint),
    /// Part of the stream is lost. The next payload follows a `Start`.
    Damage,
    /// The continuity counter jumps between two PES packets, as where segments were joined. A `Start` follows.
    Discontinuity,
}

#[derive(Default)]
enum State {
    /// Waits for the start of a PES packet.
    #[default]
    Idle,
    /// A header may span transport packets.
    Header { bytes: Vec<u8>, is_random_access: bool },
    /// `padding_length` counts the withheld stuffing bytes that directly followed `stated_length` bytes.
    Payload { length: usize, stated_length: Option<usize>, padding_length: usize },
}

#[derive(Default)]
pub struct PesReader {
    state: State,
    counter: Option<ContinuityCounter>,
    previous_payload: Vec<u8>,
}

impl PesReader {
    pub fn handle_packet(&mut self, packet: &Packet<'_>, mut handle_event: impl FnMut(PesEvent<'_>)) {
        let counter = packet.continuity_counter();
        // The standard allows a packet to be sent twice, with a newer clock reference.
        let is_duplicate = self.counter == Some(counter) && packet.payload() == Some(&self.previous_payload);
        if !packet.adaptation_control().has_payload() || is_duplicate {
            return;
        }
        packet.payload().unwrap_or_default().clone_into(&mut self.previous_payload);
        let is_continuous = self.counter.replace(counter).is_none_or(|previous| counter.follows(previous))
            || packet.adaptation_field().is_some_and(|field| field.discontinuity_indicator());
        let is_truncated = packet.payload_unit_start_indicator() && self.is_incomplete();
        let is_readable = !packet.transport_error_indicator() && !packet.transport_scrambling_control().is_scrambled();
        let payload = packet.payload().filter(|_| is_readable);
        if !is_continuous || is_truncated || payload.is_none() {
            self.state = State::Idle;
            let is_between_packets = packet.payload_unit_start_indicator() && !is_truncated && payload.is_some();
            handle_event(if is_between_packets { PesEvent::Discontinuity } else { PesEvent::Damage });
        }
        let Some(mut payload) = payload else { return };
        if packet.payload_unit_start_indicator() {
            let is_random_access = packet.adaptation_field().is_some_and(|field| field.random_access_indicator());
            self.state = State::Header { bytes: Vec::new(), is_random_access };
        }
        if self.read_header(&mut payload, &mut handle_event).is_none() {
            self.state = State::Idle;
            handle_event(PesEvent::Damage);
        }
        self.read_payload(payload, has_stuffing(packet), &mut handle_event);
    }

    /// Returns whether the open PES packet is shorter than its header states.
    pub fn is_incomplete(&self) -> bool {
        match self.state {
            State::Idle => false,
            State::Header { .. } => true,
            State::Payload { length, stated_length, .. } => Some(length) < stated_length,
        }
    }

    /// Removes the bytes of an open header from `payload`. Returns `None` if the header is malformed.
    fn read_header(&mut self, payload: &mut &[u8], handle_event: &mut impl FnMut(PesEvent<'_>)) -> Option<()> {
        let State::Header { bytes, is_random_access } = &mut self.state else { return Some(()) };
        bytes.extend_from_slice(payload);
        let header_length = bytes.get(HEADER_LENGTH_INDEX).map(|length| HEADER_LENGTH_INDEX + 1 + usize::from(*length));
        let Some(header_length) = header_length.filter(|length| *length <= bytes.len()) else { return Some(()) };
        let header = PesHeader::from_bytes(bytes)?;
        let PesContents::Parsed(Some(contents)) = header.contents() else { return None };
        let timestamps = match contents.pts_dts() {
            Ok(PtsDts::Both { pts: Ok(pts), dts: Ok(dts) }) => Some((pts.value(), dts.value())),
            Ok(PtsDts::PtsOnly(Ok(pts)) | PtsDts::Both { pts: Ok(pts), .. }) => Some((pts.value(), pts.value())),
            _ => None,
        };
        let stated_length = match header.pes_packet_length() {
            PesLength::Unbounded => None,
            PesLength::Bounded(length) => (FIXED_HEADER_LENGTH + usize::from(length.get())).checked_sub(header_length),
        };
        handle_event(PesEvent::Start { timestamps, is_random_access: *is_random_access });
        *payload = &payload[payload.len() - (bytes.len() - header_length)..];
        self.state = State::Payload { length: 0, stated_length, padding_length: 0 };
        Some(())
    }

    /// Bytes beyond the stated length are payload too, because some multiplexers state only a length's low 16 bits.
    /// Others fill the last transport packet with stuffing bytes, which are payload only if the PES packet continues.
    fn read_payload(&mut self, payload: &[u8], has_stuffing: bool, handle_event: &mut impl FnMut(PesEvent<'_>)) {
        let State::Payload { length, stated_length, padding_length } = &mut self.state else { return };
        if *padding_length > 0 {
            handle_event(PesEvent::Payload(&[STUFFING_BYTE; PACKET_LENGTH][..*padding_length]));
            *length += *padding_length;
        }
        let excess = stated_length.and_then(|stated_length| payload.get(stated_length.checked_sub(*length)?..));
        *padding_length = excess.filter(|bytes| bytes.iter().all(|byte| *byte == STUFFING_BYTE)).map_or(0, <[u8]>::len);
        let payload = &payload[..payload.len() - *padding_length];
        handle_event(PesEvent::Payload(payload));
        *length = length.saturating_add(payload.len());
        stated_length.take_if(|stated_length| stated_length < length);
        if stated_length.map_or(has_stuffing, |stated_length| stated_length == *length) {
            handle_event(PesEvent::End(EndHint { stated_length: *stated_length, has_stuffing }));
        }
    }
}

/// Returns whether the adaptation field of `packet` is longer than its contents need.
fn has_stuffing(packet: &Packet<'_>) -> bool {
    /// The flags of the two clock references and the splice countdown, with the lengths of those fields.
    const FIXED_FIELDS: [(u8, u8); 3] = [(0x10, 6), (0x08, 6), (0x04, 1)];
    const VARIABLE_FIELD_FLAGS: u8 = 0x03;
    if !packet.adaptation_control().has_adaptation_field() {
        return false;
    }
    let field = &packet.buffer()[TRANSPORT_HEADER_LENGTH..];
    let (length, flags) = (field[0], field[1]);
    // Some multiplexers reserve the room for a clock reference at the start of each PES packet.
    if packet.payload_unit_start_indicator() && length == 1 + FIXED_FIELDS[0].1 {
        return false;
    }
    let fixed_length: u8 = FIXED_FIELDS.iter().filter(|(flag, _)| flags & flag != 0).map(|(_, length)| length).sum();
    let ends_with_stuffing =
        flags & VARIABLE_FIELD_FLAGS == 0 || field.get(usize::from(length)) == Some(&STUFFING_BYTE);
    length == 0 || flags == 0 || (length > 1 + fixed_length && ends_with_stuffing)
}
