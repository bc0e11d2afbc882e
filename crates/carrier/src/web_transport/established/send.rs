//! The server's packets.

use std::net::SocketAddr;
use std::slice::Chunks;

use blindrelay_proto::{Instant, Outbox, Transmit};
use blindrelay_transport::LONG_DATAGRAM_LENGTH;

use super::error::ErrorCode;
use super::{Established, Resources};
use crate::frame::{APPLICATION_CLOSE, DATAGRAM, MIN_MTU, PATH_CHALLENGE, TAG_LENGTH, TRANSPORT_CLOSE, write_varints};
use crate::web_transport::http::{NO_ERROR, SESSION_STREAM_INDEX};

pub const DATAGRAM_PREFIX: &[u8] = &[DATAGRAM, SESSION_STREAM_INDEX];
/// A payload of whole AES blocks is sealed a twelfth faster.
const BLOCK_LENGTH: usize = 16;
/// The most datagrams that wait for the proof of an address: a second of video.
const MAX_HELD_COUNT: usize = 128;

impl Established {
    /// Appends a packet for each of `datagrams` to `outbox`. Datagrams of one length give packets of one length.
    pub fn send_datagrams(
        &mut self,
        now: Instant,
        datagrams: Transmit<'_>,
        resources: &mut Resources,
        outbox: &mut Outbox,
    ) {
        self.last_sent = now;
        if !self.prepare_keys(outbox) {
            return;
        }
        if !self.path.is_proven() {
            return datagrams.datagrams().for_each(|datagram| self.hold_datagram(datagram));
        }
        let mut remaining = datagrams.datagrams();
        let Some(last_datagram) = remaining.next_back() else { return };
        let mut ack = self.take_ack(now, &mut resources.frames);
        // A packet that is longer than the others would end the segmented send.
        let max_length = match remaining.len() {
            0 => MIN_MTU - self.get_overhead() - DATAGRAM_PREFIX.len(),
            _ => self.write_segments(&mut ack, remaining, datagrams.segment_length, outbox),
        };
        if ack.is_empty() || last_datagram.len() + ack.len() <= max_length.min(self.get_max_datagram_length()) {
            self.write_datagram(ack, last_datagram, outbox);
        } else {
            self.write_datagram(&[], last_datagram, outbox);
            self.write_packet(self.path.address(), &[ack], 0, outbox);
        }
    }

    /// Sends the packets that are due, and closes an idle session.
    pub fn handle_timeout(&mut self, now: Instant, resources: &mut Resources, outbox: &mut Outbox) {
        if !self.prepare_keys(outbox) {
            return;
        }
        if now >= self.get_idle_deadline() {
            self.permit.table().count_event("session_idle");
            return self.close(outbox);
        }
        let min_length = self.get_overhead() + 1 + size_of::<super::path::ChallengeData>();
        if let Some((data, length)) = self.path.take_challenge(now, [min_length, MIN_MTU]) {
            self.write_packet(self.path.address(), &[&[PATH_CHALLENGE], &data], length, outbox);
        }
        self.release_held_datagrams(outbox);
        let [is_ack_due, is_copy_due] =
            self.get_frame_deadlines().map(|deadline| deadline.is_some_and(|deadline| deadline <= now));
        if is_ack_due || is_copy_due {
            self.take_ack(now, &mut resources.frames);
            if is_copy_due {
                resources.frames.extend(&self.reliable.frames);
                self.reliable.record_copy(now, self.protection.next_number());
            }
            self.write_packet(self.path.address(), &[&resources.frames], 0, outbox);
        }
    }

    /// Ends the session, and tells the client.
    pub fn close(&mut self, outbox: &mut Outbox) {
        self.write_close(&[APPLICATION_CLOSE.into(), NO_ERROR.into(), 0], outbox);
    }

    pub(super) fn close_with_error(&mut self, error: ErrorCode, outbox: &mut Outbox) {
        self.permit.table().count_event("quic_protocol_error");
        self.write_close(&[TRANSPORT_CLOSE.into(), error as u64, 0, 0], outbox);
    }

    /// Ends the session with the frame that consists of `fields`.
    fn write_close(&mut self, fields: &[u64], outbox: &mut Outbox) {
        let mut frame = Vec::new();
        write_varints(&mut frame, fields);
        if !std::mem::replace(&mut self.is_closed, true) && self.path.take_credit(self.get_overhead() + frame.len()) {
            let packet = self.write_packet(self.path.address(), &[&frame], 0, outbox).to_vec();
            self.close_packet = self.path.is_proven().then_some((self.path.address(), packet));
        }
    }

    /// Returns whether the session may send a batch.
    pub(super) fn prepare_keys(&mut self, outbox: &mut Outbox) -> bool {
        if !self.is_closed
            && let Err(error) = self.protection.prepare_keys()
        {
            self.close_with_error(error, outbox);
        }
        !self.is_closed
    }

    /// Makes `buffer` the ACK frame that is scheduled, if any, and returns it.
    fn take_ack<'a>(&mut self, now: Instant, buffer: &'a mut Vec<u8>) -> &'a [u8] {
        buffer.clear();
        if std::mem::take(&mut self.acks).is_pending() {
            self.window.write_ack(now - self.last_received, buffer);
        }
        buffer
    }

    fn hold_datagram(&mut self, datagram: &[u8]) {
        if self.held_datagrams.len() < MAX_HELD_COUNT {
            self.held_datagrams.push(datagram.to_vec());
        } else {
            self.permit.table().count_event("client_queue_full");
        }
    }

    pub(super) fn release_held_datagrams(&mut self, outbox: &mut Outbox) {
        if !self.held_datagrams.is_empty() && self.path.is_proven() {
            std::mem::take(&mut self.held_datagrams)
                .iter()
                .for_each(|datagram| self.write_datagram(&[], datagram, outbox));
        }
    }

    /// Returns the bytes of a packet that are not frames.
    fn get_overhead(&self) -> usize {
        1 + self.peer_ids.active_id().len() + self.protection.get_number_length() + TAG_LENGTH
    }

    fn get_max_datagram_length(&self) -> usize {
        let frame_length = self.max_datagram_frame_length.min(self.max_packet_length - self.get_overhead());
        frame_length.saturating_sub(DATAGRAM_PREFIX.len())
    }

    /// Packets beyond QUIC's least MTU are sent without a probe of their own, because the link inside probes for them.
    fn write_datagram(&mut self, ack: &[u8], datagram: &[u8], outbox: &mut Outbox) {
        if ack.len() + datagram.len() <= self.get_max_datagram_length() {
            self.write_packet(self.path.address(), &[ack, DATAGRAM_PREFIX, datagram], 0, outbox);
        } else {
            self.permit.table().count_event("datagram_exceeds_mtu");
        }
    }

    /// Appends packets of one length for `datagrams`, which all have `datagram_length` bytes. Returns the length of a
    /// datagram that would fill such a packet.
    ///
    /// The first packet takes `ack` if the path has room for padding the others. The client then stops repeating its old
    /// ranges before it acknowledges this batch.
    fn write_segments(
        &mut self,
        ack: &mut &[u8],
        datagrams: Chunks<'_, u8>,
        datagram_length: usize,
        outbox: &mut Outbox,
    ) -> usize {
        let (datagram_count, overhead) = (datagrams.len(), self.get_overhead() + DATAGRAM_PREFIX.len());
        if datagram_length > self.get_max_datagram_length() || !self.protection.has_fixed_header(datagram_count) {
            datagrams.for_each(|datagram| self.write_datagram(&[], datagram, outbox));
            return datagram_length;
        }
        // A link sends datagrams beyond QUIC's least MTU only after a probe of its longest has passed.
        let path_limit = if overhead + datagram_length <= MIN_MTU { MIN_MTU - overhead } else { LONG_DATAGRAM_LENGTH };
        let max_length = path_limit.min(self.get_max_datagram_length()).max(datagram_length);
        let mut first_frames = if datagram_length + ack.len() <= max_length { std::mem::take(ack) } else { &[] };
        let min_length = datagram_length + first_frames.len();
        let aligned_length =
            (DATAGRAM_PREFIX.len() + min_length).next_multiple_of(BLOCK_LENGTH) - DATAGRAM_PREFIX.len();
        let padded_length = if aligned_length <= max_length && ack.is_empty() { aligned_length } else { min_length };
        let (address, connection_id, length) =
            (self.path.address(), self.peer_ids.active_id(), overhead + padded_length);
        (0..datagram_count).for_each(|_| _ = outbox.append(address, length));
        let frames = datagrams.map(|datagram| [std::mem::take(&mut first_frames), DATAGRAM_PREFIX, datagram]);
        self.protection.seal_packets((outbox.get_tail_mut(datagram_count * length), length), connection_id, frames);
        padded_length
    }

    /// Appends and returns a packet with the concatenated `frames`, padded to `min_length`. The caller checks the credit.
    pub(super) fn write_packet<'a>(
        &mut self,
        destination: SocketAddr,
        frames: &[&[u8]],
        min_length: usize,
        outbox: &'a mut Outbox,
    ) -> &'a [u8] {
        let length = self.get_overhead() + frames.iter().map(|part| part.len()).sum::<usize>();
        let length = length.max(min_length);
        let packet = outbox.append(destination, length);
        self.protection.seal_packets((packet, length), self.peer_ids.active_id(), std::iter::once(frames));
        packet
    }
}
