//! Joins the PES packets of one picture. Multiplexers may split a picture at each NAL unit, or at a length limit.

use blindrelay_proto::bundle::MAX_FRAME_LENGTH;

use super::pes::{PesEvent, PesPacket};
use crate::VideoCodec;
use crate::video::{get_continuation_length, has_slice, has_start_code};

/// Only the next PES packet shows that a picture is complete. That wait is omitted for a packet whose length has
/// already held a whole picture, unless the stream has ever split one.
#[derive(Default)]
pub struct PictureAssembler {
    open_picture: Option<PesPacket>,
    /// The newest presentation time stamp that a packet stated.
    presentation_ticks: Option<u64>,
    /// The length of the previous packet, or `None` if input is missing since then.
    previous_length: Option<usize>,
    max_whole_length: usize,
    has_split_picture: bool,
}

impl PictureAssembler {
    /// Appends a packet to `events` for each picture that is complete.
    pub fn handle_packet(&mut self, codec: VideoCodec, mut packet: PesPacket, events: &mut Vec<PesEvent>) {
        let has_new_timestamp =
            packet.timestamps.is_some_and(|(pts, _)| self.presentation_ticks.replace(pts) != Some(pts));
        let length = packet.payload.len();
        if let Some(mut headers) = self.open_picture.take_if(|picture| !has_slice(codec, &picture.payload)) {
            self.has_split_picture = true;
            headers.payload.append(&mut packet.payload);
            headers.timestamps = packet.timestamps.or(headers.timestamps);
            headers.is_random_access |= packet.is_random_access;
            self.open_picture = Some(headers);
        } else {
            match get_continuation_length(codec, &packet.payload, has_new_timestamp) {
                0 => self.max_whole_length = self.max_whole_length.max(self.previous_length.unwrap_or(0)),
                end => self.continue_picture(packet.payload.drain(..end).as_slice(), events),
            }
            if !packet.payload.is_empty() {
                let may_exceed_limit = packet.has_stated_length() || self.max_whole_length == 0;
                let may_continue = self.has_split_picture
                    || (may_exceed_limit && length > self.max_whole_length)
                    || !has_slice(codec, &packet.payload);
                self.previous_length = Some(length);
                events.extend(self.open_picture.take().map(PesEvent::Packet));
                if may_continue && has_start_code(&packet.payload) {
                    self.open_picture = Some(packet);
                } else {
                    events.push(PesEvent::Packet(packet));
                }
            }
        }
        if self.open_picture.as_ref().is_some_and(|picture| picture.payload.len() > MAX_FRAME_LENGTH) {
            self.discard_picture();
            events.push(PesEvent::Damage);
        }
    }

    /// Passes the open picture on if it looks complete, or if the input `has_ended`.
    pub fn flush(&mut self, codec: VideoCodec, has_ended: bool, events: &mut Vec<PesEvent>) {
        if has_ended || !self.has_split_picture {
            events
                .extend(self.open_picture.take_if(|picture| has_slice(codec, &picture.payload)).map(PesEvent::Packet));
        }
    }

    /// Discards the open picture, and its remainder when that arrives. Returns whether one was open.
    pub fn discard_picture(&mut self) -> bool {
        self.previous_length = None;
        self.open_picture.take().is_some()
    }

    fn continue_picture(&mut self, bytes: &[u8], events: &mut Vec<PesEvent>) {
        self.has_split_picture = true;
        if let Some(picture) = &mut self.open_picture {
            picture.payload.extend_from_slice(bytes);
        } else if self.previous_length.take().is_some() {
            // The picture was passed on too early.
            events.push(PesEvent::Damage);
        }
    }
}
