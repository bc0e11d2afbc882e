//! The input side of a link.

use std::net::SocketAddr;
use std::time::Duration;

use blindrelay_proto::{Counters, Entropy, Instant};
use bytes::Bytes;

use super::Link;
use crate::DropReason;
use crate::flow::{Flow, ReceiveLimits};
use crate::packet::{BodyType, Feedback, Preamble, SymbolHeader};

/// How long an acknowledgement waits for the rest of the burst, or for a packet that can carry it.
const ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(10);
/// A receiver of media reports at least this often.
const REPORT_INTERVAL: Duration = Duration::from_millis(500);
/// A media block that is further ahead than this moves the window.
const MAX_MEDIA_OFFSET: usize = 128;

/// What a link hands to its endpoint.
pub(crate) enum Delivery {
    Message(Flow, Bytes),
    Datagram(Bytes),
    PeerClosed,
}

impl Link {
    pub fn handle_datagram(
        &mut self,
        now: Instant,
        source: SocketAddr,
        datagram: &mut [u8],
        entropy: &mut Entropy,
        counters: &mut Counters,
        deliver: &mut impl FnMut(Delivery),
    ) -> Result<(), DropReason> {
        let length = datagram.len();
        let (counter, plaintext) = self.opener.open(datagram)?;
        let (preamble, feedback, body) = Preamble::decode(plaintext).map_err(|_| DropReason::MalformedDatagram)?;
        self.last_received = now;
        let skipped_count = self.arrivals.record(now, counter, preamble.timestamp, length, self.congestion.backoff());
        if let Some(skipped_count) = skipped_count {
            self.update_backoff(now, preamble.backoff, skipped_count);
        }
        if preamble.requests_feedback {
            self.schedule_feedback(now + ACKNOWLEDGEMENT_DELAY);
        }
        if let Some(feedback) = feedback {
            self.handle_feedback(now, &feedback, counters, deliver);
        }
        if source != self.address && !self.is_initiator {
            self.validate_address(
                source,
                skipped_count.is_some(),
                (preamble.body_type == BodyType::PathResponse).then_some(body),
                entropy,
            )?;
        }
        let flow = match preamble.body_type {
            BodyType::ControlSymbol => Flow::Control,
            BodyType::BulkSymbol => Flow::Bulk,
            BodyType::MediaSymbol => Flow::Media,
            BodyType::Padding | BodyType::PathResponse => return Ok(()),
            BodyType::PathChallenge => {
                return self.push_packet(BodyType::PathResponse, Bytes::copy_from_slice(body), None);
            }
            BodyType::Datagram => {
                deliver(Delivery::Datagram(Bytes::copy_from_slice(body)));
                return Ok(());
            }
            BodyType::Close => {
                deliver(Delivery::PeerClosed);
                return Ok(());
            }
        };
        let (header, symbol) = SymbolHeader::decode(body).ok_or(DropReason::MalformedDatagram)?;
        if flow == Flow::Media {
            self.schedule_feedback((self.last_feedback + REPORT_INTERVAL).max(now + ACKNOWLEDGEMENT_DELAY));
            self.skip_media_before(header.block.wrapping_sub(MAX_MEDIA_OFFSET as u16), counters, deliver);
        } else {
            self.schedule_feedback(now + ACKNOWLEDGEMENT_DELAY);
        }
        let request_time = if preamble.ends_burst { now } else { now + self.arrivals.get_burst_timeout(length) };
        let receiver = &mut self.receivers[flow as usize];
        receiver.handle_symbol(now, header, symbol, request_time, self.limits)?;
        receiver.deliver_messages(self.limits, |message| deliver(Delivery::Message(flow, message)))
    }

    /// Moves the link to `source` once the peer has echoed a challenge from there, so a copied or spoofed packet
    /// redirects nothing. A challenge is no longer than three times the shortest packet.
    fn validate_address(
        &mut self,
        source: SocketAddr,
        is_newest: bool,
        response: Option<&[u8]>,
        entropy: &mut Entropy,
    ) -> Result<(), DropReason> {
        let challenge = match self.pending_address {
            Some((address, challenge)) if address == source => challenge,
            _ if is_newest => self.pending_address.insert((source, entropy.generate_array())).1,
            _ => return Ok(()),
        };
        if response == Some(&challenge) {
            self.address = source;
            self.pending_address = None;
            // The feedback carries the peer's next repair requests sooner than the next batch would.
            self.schedule_feedback(Instant::ZERO);
            return Ok(());
        }
        self.push_packet(BodyType::PathChallenge, Bytes::copy_from_slice(&challenge), Some(source))
    }

    fn handle_feedback(
        &mut self,
        now: Instant,
        feedback: &Feedback,
        counters: &mut Counters,
        deliver: &mut impl FnMut(Delivery),
    ) {
        self.path.handle_report(now, feedback.arrivals, self.profile);
        for (sender, next_block) in self.senders.iter_mut().zip(feedback.next_blocks) {
            sender.handle_acknowledgement(next_block);
        }
        let (rtt, loss) = (self.path.rtt(), self.path.get_protected_loss(self.get_backoff()));
        for request in &feedback.requests {
            if !self.senders[request.flow as usize].handle_request(now, request, rtt, loss)
                && request.flow == Flow::Media
            {
                // The reply's `oldest_media_block` tells the peer to stop waiting.
                self.schedule_feedback(now);
            }
        }
        self.skip_media_before(feedback.oldest_media_block, counters, deliver);
    }

    fn skip_media_before(&mut self, sequence: u16, counters: &mut Counters, deliver: &mut impl FnMut(Delivery)) {
        // A peer with small limits sends no media.
        while self.limits == ReceiveLimits::LARGE
            && let Some(offset @ 1..) = self.receivers[Flow::Media as usize].get_offset(sequence)
        {
            self.skip_media_blocks(offset, counters, deliver);
        }
    }

    pub(super) fn skip_media_blocks(
        &mut self,
        max_count: usize,
        counters: &mut Counters,
        deliver: &mut impl FnMut(Delivery),
    ) {
        let receiver = &mut self.receivers[Flow::Media as usize];
        counters.add(DropReason::MediaBlockSkipped, receiver.skip_blocks(max_count) as u64);
        while let Err(reason) =
            receiver.deliver_messages(self.limits, |message| deliver(Delivery::Message(Flow::Media, message)))
        {
            counters.increment(reason);
        }
    }
}
