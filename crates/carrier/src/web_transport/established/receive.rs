//! The client's packets.

use std::net::SocketAddr;
use std::time::Duration;

use blindrelay_proto::gateway_message::strip_padding;
use blindrelay_proto::{Entropy, Instant, Outbox};

use super::error::ErrorCode;
use super::{Established, Resources};
use crate::frame::{AMPLIFICATION_FACTOR, Frame, MIN_MTU, PATH_CHALLENGE, PATH_RESPONSE, read_frame};
use crate::session::Event;
use crate::web_transport::config::CONNECTION_ID_LENGTH;
use crate::web_transport::http::{SESSION_STREAM_ID, SESSION_STREAM_INDEX};

/// A client repeats each range until it knows that the server has seen it. Beyond this many the server says so.
const MAX_QUIET_RANGE_COUNT: u64 = 4;
/// Within this time after a datagram, another one is likely to follow and to carry a deferred acknowledgement.
const MAX_BATCH_INTERVAL: Duration = Duration::from_millis(500);
/// The most reliable frames that wait for an acknowledgement, in bytes.
const MAX_RELIABLE_LENGTH: usize = 512;

/// What the frames of one packet ask for.
#[derive(Default)]
struct PacketSummary {
    is_ack_eliciting: bool,
    is_urgent: bool,
    /// Whether a frame shows that the client uses this path, and does not merely probe it.
    is_non_probing: bool,
    /// The PATH_RESPONSE frames for its challenges.
    responses: Vec<u8>,
}

impl Established {
    /// Processes a `packet` with a short header, which it overwrites. Returns whether it was new and authentic.
    pub fn handle_packet(
        &mut self,
        now: Instant,
        (source, packet): (SocketAddr, &mut [u8]),
        resources: &mut Resources,
        outbox: &mut Outbox,
        handle_event: &mut impl FnMut(Event<'_>),
    ) -> bool {
        let result = if self.prepare_keys(outbox) {
            self.read_packet(now, (source, packet), resources, outbox, handle_event)
        } else {
            Ok(false)
        };
        result.unwrap_or_else(|error| {
            self.close_with_error(error, outbox);
            false
        })
    }

    fn read_packet(
        &mut self,
        now: Instant,
        (source, packet): (SocketAddr, &mut [u8]),
        Resources { entropy, defers_acks, .. }: &mut Resources,
        outbox: &mut Outbox,
        handle_event: &mut impl FnMut(Event<'_>),
    ) -> Result<bool, ErrorCode> {
        let (expected_number, packet_length) = (self.window.next_number(), packet.len());
        let opened = self.protection.open_packet(packet, 1 + CONNECTION_ID_LENGTH, expected_number)?;
        let Some((number, mut frames)) = opened.filter(|(number, _)| self.window.insert_number(*number)) else {
            let reason = if opened.is_some() { "quic_duplicate_packet" } else { "quic_invalid_packet" };
            self.permit.table().count_event(reason);
            return Ok(false);
        };
        let (mut summary, mut has_ack) = (PacketSummary::default(), false);
        // A packet from another address makes the server challenge both.
        if source != self.path.address() && !self.permit.admit_input(now) {
            return Ok(true);
        }
        while !frames.is_empty() && !self.is_closed {
            let frame = read_frame(&mut frames).ok_or(ErrorCode::FrameEncoding)?;
            // One acknowledgement in a packet is free, because the server's own packets cause it, and it needs no reply.
            let is_free = match frame {
                Frame::Ack(_) => !std::mem::replace(&mut has_ack, true),
                _ => matches!(frame, Frame::Padding | Frame::Close),
            };
            if !is_free && !self.permit.admit_input(now) {
                return Ok(true);
            }
            summary.is_ack_eliciting |= !matches!(frame, Frame::Padding | Frame::Ack(_));
            summary.is_non_probing |= !frame.is_probing();
            match frame {
                Frame::Datagram([SESSION_STREAM_INDEX, datagram @ ..]) => {
                    let datagram = strip_padding(datagram);
                    if self.permit.check_datagram(datagram) {
                        handle_event(Event::Datagram(datagram));
                    }
                }
                _ => self.handle_frame(now, frame, &mut summary, entropy, outbox)?,
            }
        }
        if self.is_closed {
            return Ok(true);
        }
        if number >= expected_number {
            self.last_received = now;
            if summary.is_non_probing && source != self.path.address() {
                self.change_address(now, source, entropy, outbox)?;
            }
        }
        if summary.responses.is_empty() {
            self.path.add_credit(now, source, packet_length);
        } else {
            // The response uses the credit of its challenge. Unpadded, it is at most a connection ID longer than that.
            let is_padded = self.path.has_proven(source) || AMPLIFICATION_FACTOR * packet_length >= MIN_MTU;
            self.write_packet(source, &[&summary.responses], if is_padded { MIN_MTU } else { 0 }, outbox);
        }
        if summary.is_ack_eliciting {
            let (may_defer, expects_batch) =
                (*defers_acks && !summary.is_urgent, now < self.last_sent + MAX_BATCH_INTERVAL);
            self.acks.record_packet(
                now,
                packet_length,
                summary.is_urgent || number != expected_number,
                may_defer,
                expects_batch,
            );
        }
        self.release_held_datagrams(outbox);
        if self.reliable.frames.len() <= MAX_RELIABLE_LENGTH { Ok(true) } else { Err(ErrorCode::ConnectionIdLimit) }
    }

    fn handle_frame(
        &mut self,
        now: Instant,
        frame: Frame<'_>,
        summary: &mut PacketSummary,
        entropy: &mut Entropy,
        outbox: &mut Outbox,
    ) -> Result<(), ErrorCode> {
        match frame {
            Frame::Ack(ack) => {
                self.protection.record_acknowledgement(ack.largest_number)?;
                if ack.range_count > MAX_QUIET_RANGE_COUNT {
                    self.acks.request_ack(None);
                }
                let is_acknowledged = |number| ack.iterate_ranges().any(|range| range.contains(number));
                if self.reliable.packet_numbers.iter().any(is_acknowledged) {
                    self.reliable = Default::default();
                }
            }
            Frame::Datagram(_) => self.permit.table().count_event("datagram_without_session"),
            // The client's streams carry nothing that the server needs, but for the end of the session.
            Frame::Stream { id: SESSION_STREAM_ID, is_final: true } => self.close(outbox),
            Frame::NewConnectionId(frame) => {
                let previous_length = self.reliable.frames.len();
                self.peer_ids.handle_offer(frame, &mut self.reliable.frames)?;
                if self.reliable.frames.len() > previous_length {
                    self.reliable.restart(now);
                }
            }
            Frame::PathChallenge(data) if summary.responses.len() < MAX_RELIABLE_LENGTH => {
                summary.responses.extend([PATH_RESPONSE].iter().chain(&data));
            }
            Frame::PathResponse(data) => self.path.handle_response(now, data, entropy),
            Frame::ImmediateAck => summary.is_urgent = true,
            Frame::Close => self.is_closed = true,
            Frame::HandshakeDone | Frame::NewToken => return Err(ErrorCode::ProtocolViolation),
            Frame::Padding | Frame::Crypto { .. } | Frame::Stream { .. } | Frame::PathChallenge(_) | Frame::Other => {}
        }
        Ok(())
    }

    fn change_address(
        &mut self,
        now: Instant,
        address: SocketAddr,
        entropy: &mut Entropy,
        outbox: &mut Outbox,
    ) -> Result<(), ErrorCode> {
        // If an observer has forwarded the packet from its own address, the client's reply to this moves the session back.
        if self.path.is_proven() {
            let data = entropy.generate_array::<8>();
            self.write_packet(self.path.address(), &[&[PATH_CHALLENGE], &data], MIN_MTU, outbox);
        }
        self.path.change_address(now, address, entropy);
        self.peer_ids.switch_id(&mut self.reliable.frames)?;
        if !self.reliable.frames.is_empty() {
            self.reliable.restart(now);
        }
        Ok(())
    }
}
