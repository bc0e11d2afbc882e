//! Assembles the packetized elementary stream (PES) packets of one PID.

use blindrelay_proto::bundle::MAX_FRAME_LENGTH;
use mpeg2ts_reader::packet::{ContinuityCounter, Packet};
use mpeg2ts_reader::pes::{PesContents, PesHeader, PesLength, PtsDts};

/// The start code, the stream ID and the length field.
const FIXED_HEADER_LENGTH: usize = 6;
/// The payload lengths of a packet without stuffing: with no adaptation field, with flags, and with a clock reference.
const FULL_PAYLOAD_LENGTHS: [usize; 3] = [184, 182, 176];
/// Stuffing ends a PES packet of unknown length once it has done so this many times and never otherwise. That saves
/// the wait for the next picture. The standard allows stuffing elsewhere too.
const MIN_STUFFED_END_COUNT: u32 = 30;

pub struct PesPacket {
    /// The presentation and the decoding time stamp.
    pub timestamps: Option<(u64, u64)>,
    pub is_random_access: bool,
    pub payload: Vec<u8>,
    /// The length that the header states for `payload`.
    expected_length: Option<usize>,
}

impl PesPacket {
    pub fn has_stated_length(&self) -> bool {
        self.expected_length.is_some()
    }
}

pub enum PesEvent {
    Packet(PesPacket),
    /// Part of the stream is lost.
    Damage,
}

pub struct PesAssembler {
    open_packet: Option<PesPacket>,
    counter: Option<ContinuityCounter>,
    previous_payload: Vec<u8>,
    /// Whether the previous packet had stuffing, and belonged to a PES packet of unknown length.
    has_stuffing: bool,
    /// `None` once stuffing has occurred inside a PES packet.
    stuffed_end_count: Option<u32>,
}

impl Default for PesAssembler {
    fn default() -> Self {
        Self {
            open_packet: None,
            counter: None,
            previous_payload: Vec::new(),
            has_stuffing: false,
            stuffed_end_count: Some(0),
        }
    }
}

impl PesAssembler {
    pub fn handle_packet(&mut self, packet: &Packet<'_>, events: &mut Vec<PesEvent>) {
        let counter = packet.continuity_counter();
        // The standard allows a packet to be sent twice, with a newer clock reference.
        let is_duplicate = self.counter == Some(counter) && packet.payload() == Some(&self.previous_payload);
        if !packet.adaptation_control().has_payload() || is_duplicate {
            return;
        }
        packet.payload().unwrap_or_default().clone_into(&mut self.previous_payload);
        let is_continuous = self.counter.replace(counter).is_none_or(|previous| counter.follows(previous))
            || packet.adaptation_field().is_some_and(|field| field.discontinuity_indicator());
        if !is_continuous {
            self.report_damage(events);
        }
        let is_readable = !packet.transport_error_indicator() && !packet.transport_scrambling_control().is_scrambled();
        let Some(payload) = packet.payload().filter(|_| is_readable) else { return self.report_damage(events) };

        if packet.payload_unit_start_indicator() {
            if self.has_stuffing {
                self.stuffed_end_count = self.stuffed_end_count.map(|count| count.saturating_add(1));
            }
            self.finish_packet(events);
            self.open_packet = parse_start(packet, payload);
            if self.open_packet.is_none() {
                self.report_damage(events);
            }
        } else if let Some(open_packet) = &mut self.open_packet {
            self.stuffed_end_count.take_if(|_| self.has_stuffing);
            open_packet.payload.extend_from_slice(payload);
        } else if self.has_stuffing {
            // The PES packet was passed on too early.
            self.stuffed_end_count = None;
            self.report_damage(events);
        }

        self.has_stuffing = false;
        let Some(open_packet) = &self.open_packet else { return };
        self.has_stuffing = open_packet.expected_length.is_none() && !FULL_PAYLOAD_LENGTHS.contains(&payload.len());
        if open_packet.payload.len() > MAX_FRAME_LENGTH {
            self.report_damage(events);
        } else if open_packet.expected_length.is_some_and(|length| open_packet.payload.len() >= length)
            || (self.has_stuffing && self.stuffed_end_count >= Some(MIN_STUFFED_END_COUNT))
        {
            self.finish_packet(events);
        }
    }

    /// Passes the open PES packet on if it looks complete.
    pub fn flush(&mut self, events: &mut Vec<PesEvent>) {
        if self.has_stuffing {
            self.finish_packet(events);
        }
    }

    /// Passes the open PES packet on, unless it is shorter than its header states.
    pub fn finish_packet(&mut self, events: &mut Vec<PesEvent>) {
        let Some(mut packet) = self.open_packet.take() else { return };
        let length = packet.expected_length.unwrap_or(packet.payload.len());
        if packet.payload.len() < length {
            return self.report_damage(events);
        }
        packet.payload.truncate(length);
        events.push(PesEvent::Packet(packet));
    }

    /// Discards the open PES packet, and accepts any counter next. Returns whether one was open.
    pub fn discard_packet(&mut self) -> bool {
        self.counter = None;
        self.has_stuffing = false;
        self.open_packet.take().is_some()
    }

    pub fn has_open_packet(&self) -> bool {
        self.open_packet.is_some()
    }

    fn report_damage(&mut self, events: &mut Vec<PesEvent>) {
        self.open_packet = None;
        self.has_stuffing = false;
        events.push(PesEvent::Damage);
    }
}

fn parse_start(packet: &Packet<'_>, payload: &[u8]) -> Option<PesPacket> {
    let header = PesHeader::from_bytes(payload)?;
    let PesContents::Parsed(Some(contents)) = header.contents() else { return None };
    let timestamps = match contents.pts_dts() {
        Ok(PtsDts::PtsOnly(Ok(pts))) => Some((pts.value(), pts.value())),
        Ok(PtsDts::Both { pts: Ok(pts), dts: Ok(dts) }) => Some((pts.value(), dts.value())),
        _ => None,
    };
    let optional_header_length = payload.len() - FIXED_HEADER_LENGTH - contents.payload().len();
    let expected_length = match header.pes_packet_length() {
        PesLength::Unbounded => None,
        PesLength::Bounded(length) => Some(usize::from(length.get()).checked_sub(optional_header_length)?),
    };
    let is_random_access = packet.adaptation_field().is_some_and(|field| field.random_access_indicator());
    Some(PesPacket { timestamps, is_random_access, payload: contents.payload().to_vec(), expected_length })
}
