//! Tells a transport stream from other input.

use std::collections::VecDeque;
use std::time::Duration;

use blindrelay_proto::Instant;

use crate::{PACKET_LENGTH, SYNC_BYTE};

/// A transport stream repeats its program association table at least every 0.5 s.
const TABLE_TIMEOUT: Duration = Duration::from_secs(2);
/// A datagram that does not start with a packet needs this many packet headers to count as packets.
const MIN_UNALIGNED_PACKET_COUNT: usize = 4;
const MIN_UNALIGNED_LENGTH: usize = MIN_UNALIGNED_PACKET_COUNT * PACKET_LENGTH;
/// The first datagrams wait at most this long, and for at most this many more, until they show their format.
const DETECTION_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_UNDETECTED_COUNT: usize = 64;
const RTP_HEADER_LENGTH: usize = 12;
/// RTP's payload type for a transport stream.
const RTP_PAYLOAD_TYPE: u8 = 33;

/// Returns whether a byte stream that starts with `bytes` is a transport stream, or `None` if that takes more bytes.
pub fn is_stream_start(bytes: &[u8]) -> Option<bool> {
    Some(*bytes.first()? == SYNC_BYTE && *bytes.get(PACKET_LENGTH)? == SYNC_BYTE)
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Evidence {
    None,
    Packets,
    ProgramTable,
}

/// Returns whether `packet`, which is not empty and may be incomplete, has a valid header.
fn is_packet(packet: &[u8]) -> bool {
    // An adaptation field control of 0 is reserved.
    packet[0] == SYNC_BYTE && packet.get(3).is_none_or(|flags| flags & 0x30 != 0)
}

/// Returns whether `bytes` could be a part of a transport stream, but are too few to show it.
fn is_inconclusive(bytes: &[u8]) -> bool {
    let fits_offset = |offset: usize| bytes[offset.min(bytes.len())..].chunks(PACKET_LENGTH).all(is_packet);
    bytes.len() < MIN_UNALIGNED_LENGTH
        && examine_datagram(bytes) == Evidence::None
        && (0..PACKET_LENGTH).any(fits_offset)
}

fn examine_datagram(datagram: &[u8]) -> Evidence {
    let is_rtp = matches!(datagram, [first, second, ..] if first >> 6 == 2 && second & 0x7f == RTP_PAYLOAD_TYPE);
    if is_rtp && datagram.len() % PACKET_LENGTH == RTP_HEADER_LENGTH {
        return Evidence::None;
    }
    let has_packets_at = |offset: &usize| {
        let packets = datagram[*offset..].chunks(PACKET_LENGTH);
        let is_aligned = *offset == 0 && datagram.len().is_multiple_of(PACKET_LENGTH);
        (is_aligned || packets.len() >= MIN_UNALIGNED_PACKET_COUNT) && packets.into_iter().all(is_packet)
    };
    let Some(offset) = (0..datagram.len().min(PACKET_LENGTH)).find(has_packets_at) else { return Evidence::None };
    let is_table = |packet: &[u8]| read_table_id(packet) == Some(0);
    if datagram[offset..].chunks(PACKET_LENGTH).any(is_table) { Evidence::ProgramTable } else { Evidence::Packets }
}

/// Returns the ID of the table that starts in `packet`, if its PID is 0. A datagram's last packet may be incomplete.
fn read_table_id(packet: &[u8]) -> Option<u8> {
    let payload = match packet {
        [_, 0x40 | 0x60, 0, 0x10..=0x1f, payload @ ..] => payload,
        [_, 0x40 | 0x60, 0, 0x30..=0x3f, field_length, remainder @ ..] => {
            remainder.get(usize::from(*field_length)..)?
        }
        _ => return None,
    };
    let (pointer, sections) = payload.split_first()?;
    sections.get(usize::from(*pointer)).copied()
}

/// Decides which datagrams of one source belong to a transport stream. They need not be aligned to its packets.
///
/// Random datagrams can resemble packets, but not a program table. So packets alone decide only at the start.
#[derive(Debug, Default)]
pub struct DatagramDetector {
    has_started: bool,
    has_seen_table: bool,
    /// Until this time every datagram belongs to the stream.
    stream_end: Option<Instant>,
    /// The last [`MIN_UNALIGNED_LENGTH`] bytes of the detected datagrams, with which a shorter datagram is examined.
    recent_bytes: Vec<u8>,
    /// The first datagrams, or the first after `stream_end`, with their arrival times, while they are too short to show
    /// their format.
    undetected: Vec<(Instant, Vec<u8>)>,
    detected: VecDeque<(Vec<u8>, bool)>,
}

impl DatagramDetector {
    /// Takes `datagram`, which arrived at `now`. A source that is already running can start with a packet's last bytes,
    /// so the first datagrams are judged together.
    pub fn push_datagram(&mut self, now: Instant, datagram: Vec<u8>) {
        if self.has_started && self.stream_end.is_none_or(|end| now < end) {
            let is_transport_stream = self.is_transport_stream(now, &datagram);
            return self.release_datagram(datagram, is_transport_stream);
        }
        self.recent_bytes.clear();
        self.undetected.push((now, datagram));
        let may_wait = now < self.undetected[0].0 + DETECTION_TIMEOUT && self.undetected.len() <= MAX_UNDETECTED_COUNT;
        if !may_wait || !is_inconclusive(&self.join_undetected()) {
            self.flush();
        }
    }

    /// Judges the datagrams that wait for later ones. Call it when the input pauses.
    pub fn flush(&mut self) {
        let Some(&(now, _)) = self.undetected.last() else { return };
        let is_stream = self.is_transport_stream(now, &self.join_undetected());
        for (arrival, datagram) in std::mem::take(&mut self.undetected) {
            let is_transport_stream = is_stream || self.is_transport_stream(arrival, &datagram);
            self.release_datagram(datagram, is_transport_stream);
        }
    }

    /// Returns the next datagram, and whether it belongs to a transport stream.
    pub fn poll_datagram(&mut self) -> Option<(Vec<u8>, bool)> {
        self.detected.pop_front()
    }

    fn release_datagram(&mut self, datagram: Vec<u8>, is_transport_stream: bool) {
        self.recent_bytes.extend_from_slice(&datagram[datagram.len().saturating_sub(MIN_UNALIGNED_LENGTH)..]);
        self.recent_bytes.drain(..self.recent_bytes.len().saturating_sub(MIN_UNALIGNED_LENGTH));
        self.detected.push_back((datagram, is_transport_stream));
    }

    fn join_undetected(&self) -> Vec<u8> {
        self.undetected.iter().flat_map(|(_, datagram)| datagram).copied().collect()
    }

    /// Returns whether `datagram`, which arrived at `now`, belongs to a transport stream.
    fn is_transport_stream(&mut self, now: Instant, datagram: &[u8]) -> bool {
        let mut evidence = examine_datagram(datagram);
        if evidence == Evidence::None && (1..MIN_UNALIGNED_LENGTH).contains(&datagram.len()) {
            evidence = examine_datagram(&[&self.recent_bytes, datagram].concat());
        }
        let is_first = !std::mem::replace(&mut self.has_started, true);
        let is_resuming = self.has_seen_table && self.stream_end.is_some();
        self.has_seen_table |= evidence == Evidence::ProgramTable;
        if evidence == Evidence::ProgramTable || (evidence == Evidence::Packets && (is_first || is_resuming)) {
            self.stream_end = Some(now + TABLE_TIMEOUT);
        }
        self.stream_end.take_if(|end| now >= *end);
        self.stream_end.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_packets(header: [u8; 4], count: usize) -> Vec<u8> {
        [&header[..], &[0; PACKET_LENGTH - 4]].concat().repeat(count)
    }

    fn classify_datagrams(datagrams: &[(u64, &[u8])]) -> Vec<bool> {
        let mut detector = DatagramDetector::default();
        for &(second, datagram) in datagrams {
            detector.push_datagram(Instant::ZERO + Duration::from_secs(second), datagram.to_vec());
        }
        detector.flush();
        std::iter::from_fn(|| detector.poll_datagram()).map(|(_, is_transport_stream)| is_transport_stream).collect()
    }

    #[test]
    fn stream_is_detected_from_any_byte_in_datagrams_of_any_length() {
        let media = create_packets([0x47, 1, 0, 0x10], 20);
        for length in [50, 188, 500, 1472] {
            for first_end in 1..5 * PACKET_LENGTH {
                let (first, remainder) = media[100..].split_at(first_end);
                let datagrams =
                    Vec::from_iter([first].into_iter().chain(remainder.chunks(length)).map(|bytes| (0, bytes)));
                assert_eq!(classify_datagrams(&datagrams), vec![true; datagrams.len()], "{length}, {first_end}");
            }
        }
    }

    #[test]
    fn stream_is_detected_from_its_middle_and_across_a_pause() {
        let (table, media) = (create_packets([0x47, 0x40, 0, 0x10], 1), create_packets([0x47, 1, 0, 0x10], 8));
        let datagrams = [(0, &media[32..1504]), (0, b"tail"), (1, &table), (60, &media), (60, b"tail"), (70, b"text")];
        assert_eq!(classify_datagrams(&datagrams), [true, true, true, true, true, false]);
    }

    #[test]
    fn stream_in_short_datagrams_outlasts_the_table_timeout_and_a_restart() {
        let second = [create_packets([0x47, 0x40, 0, 0x10], 1), create_packets([0x47, 1, 0, 0x10], 20)].concat();
        let stream = second.repeat(6);
        for length in [50, 100, 150, 200, 500, 751] {
            // The first encoder ends inside a packet.
            let split_stream = |start_second: u64| {
                let seconds = (0..).step_by(length).map(|offset| offset / second.len() as u64);
                seconds.map(move |second| start_second + second).zip(stream[..stream.len() - 30].chunks(length))
            };
            let results = classify_datagrams(&Vec::from_iter(split_stream(0).chain(split_stream(60))));
            assert_eq!(results.iter().position(|is_stream| !is_stream), None, "{length}");
        }
    }

    #[test]
    fn table_may_have_an_adaptation_field_a_priority_or_a_pointer() {
        for start in [&[0x47, 0x40, 0, 0x30, 2, 0, 0xff][..], &[0x47, 0x60, 0, 0x10], &[0x47, 0x40, 0, 0x10, 1, 0xff]] {
            let mut table = start.to_vec();
            table.resize(PACKET_LENGTH, 0);
            assert_eq!(classify_datagrams(&[(0, b"text"), (1, &table)]), [false, true], "{start:?}");
        }
    }

    #[test]
    fn other_datagrams_stay_opaque() {
        let (table, media) = (create_packets([0x47, 0x40, 0, 0x10], 7), create_packets([0x47, 1, 0, 0x10], 1));
        let rtp = [&[0x80, RTP_PAYLOAD_TYPE][..], &[0; 10], &table].concat();
        assert_eq!(classify_datagrams(&[(0, &[b'G'; 1316]), (0, &media), (0, &rtp), (0, b"")]), [false; 4]);
        assert_eq!(classify_datagrams(&[(0, &media), (3, &media), (3, &table)]), [true, false, true]);
    }
}
