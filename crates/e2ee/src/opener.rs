//! The only code that accepts frames, for broadcasts and calls alike (I5, I6, I7).

use std::collections::VecDeque;
use std::time::Duration;

use blindrelay_proto::bundle::FrameHeader;
use blindrelay_proto::time::{MAX_CLOCK_RATE, MIN_CLOCK_RATE};
use blindrelay_proto::{Bundle, Incarnation, Instant, Track};
use blindrelay_sframe::{Header, OpeningKey};
use bytes::Bytes;
use zeroize::Zeroizing;

use crate::anchor::Anchor;
use crate::audio_packet::{AudioPacket, AudioTemplates};
use crate::audit::Auditor;
use crate::epoch::{Epoch, split_key_id};
use crate::frame::{Frame, Position, ReceivedFrame};
use crate::gap_counter::GapCounter;
use crate::plaintext::{Trailer, decode_extended_plaintext};

/// The most generations whose keys are held.
const MAX_GENERATION_COUNT: usize = 64;

/// Why a frame was not accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case", prefix = "frame_")]
pub enum OpenError {
    Unauthentic,
    /// Its sender did not encode the plaintext correctly.
    Malformed,
    /// Its counter does not exceed the last accepted counter, or an earlier run may have accepted it.
    Duplicate,
    /// Another rendition of the same picture was accepted.
    RepeatedPicture,
    /// It is no keyframe, and its rendition is not that of the last accepted picture, so no decoder can use it.
    WithoutKeyframe,
    Stale,
    WithoutKey {
        generation: u64,
    },
}

/// Opens the frames of one incarnation in counter order. A frame that does not authenticate changes nothing.
pub struct FrameOpener {
    pub auditor: Auditor,
    pub anchor: Anchor,
    pub gaps: GapCounter,
    /// In a call, when the own timestamps were 0. The peer's frames echo them.
    pub echo_origin: Option<Instant>,
    /// When this side sealed the newest frame that the peer has echoed.
    pub echoed_time: Instant,
    /// The greatest timestamp of an authentic frame, even a stale one.
    pub newest_timestamp_ms: Option<u64>,
    /// When the first frame with that timestamp arrived.
    newest_arrival: Instant,
    /// Those of the last accepted frame.
    pub trailer: Trailer,
    pub age: Duration,
    /// Those of a call.
    pub audio_templates: AudioTemplates,
    pub extensions: Option<Bytes>,
    /// An earlier run may have accepted the frames with a lower timestamp.
    pub first_timestamp_ms: u64,
    /// The end of a suspension, until the sender's timestamp of that instant is bounded. No frame is accepted meanwhile.
    resumed_at: Option<Instant>,
    incarnation: Incarnation,
    last_counter: Option<u64>,
    /// The counter and the rendition of the last accepted video frame.
    last_picture: Option<(u64, u8)>,
    /// The earliest held step of each generation, ascending.
    epochs: VecDeque<Epoch>,
    /// The key ID and the key of the last accepted frame.
    active: Option<(u64, OpeningKey)>,
}

impl FrameOpener {
    /// Returns an opener that labels frames with `incarnation` and accepts only counters above `last_counter`.
    pub fn new(auditor: Auditor, anchor: Anchor, incarnation: Incarnation, last_counter: Option<u64>) -> Self {
        Self {
            auditor,
            last_picture: None,
            anchor,
            gaps: GapCounter::default(),
            echo_origin: None,
            echoed_time: Instant::ZERO,
            newest_timestamp_ms: None,
            newest_arrival: Instant::ZERO,
            trailer: Trailer::default(),
            age: Duration::ZERO,
            audio_templates: AudioTemplates::default(),
            extensions: None,
            first_timestamp_ms: 0,
            resumed_at: None,
            incarnation,
            last_counter,
            epochs: VecDeque::new(),
            active: None,
        }
    }

    pub fn set_incarnation_number(&mut self, number: u64) {
        self.incarnation.number = number;
    }

    /// Returns whether a frame of this incarnation was accepted, by this opener or before `new`.
    pub fn has_accepted_frame(&self) -> bool {
        self.last_counter.is_some()
    }

    /// Rejects every frame that was sealed before `resumed_at`. This process may be a restored memory snapshot, whose
    /// original has accepted them. The caller must challenge the sender.
    pub fn record_suspension(&mut self, resumed_at: Instant) {
        self.resumed_at = Some(resumed_at);
    }

    /// Returns whether every frame is rejected until a request from after the newest suspension is answered.
    pub fn awaits_answer(&self) -> bool {
        self.resumed_at.is_some()
    }

    /// Records that the sender's clock read `timestamp_ms` no earlier than `sent_at`, which may be rounded down by 1 ms.
    pub fn record_answer(&mut self, now: Instant, sent_at: Instant, timestamp_ms: u64) {
        self.anchor.tighten(now, sent_at, timestamp_ms);
        if let Some(resumed_at) = self.resumed_at.take_if(|time| *time < sent_at + Duration::from_millis(1)) {
            let min_elapsed_ms = (sent_at - resumed_at).mul_f64(MIN_CLOCK_RATE / MAX_CLOCK_RATE).as_millis() as u64;
            let first_timestamp_ms = timestamp_ms.saturating_add(1).saturating_sub(min_elapsed_ms);
            self.first_timestamp_ms = self.first_timestamp_ms.max(first_timestamp_ms);
        }
    }

    /// Returns how far the peer's clock has advanced since `newest_timestamp_ms`, at least. That takes a byte, so it is
    /// stated only while the own bound is loose. The peer's spans the same round trip.
    pub fn get_echo_lead_ms(&self, now: Instant) -> Option<u8> {
        self.newest_timestamp_ms
            .filter(|timestamp_ms| self.anchor.is_bound_loose(self.newest_arrival, *timestamp_ms))?;
        let lead = (now - self.newest_arrival).mul_f64(MIN_CLOCK_RATE / MAX_CLOCK_RATE);
        Some(lead.as_millis().try_into().unwrap_or(u8::MAX))
    }

    /// Adds an authenticated epoch, unless it precedes the last accepted frame.
    pub fn insert_epoch(&mut self, epoch: Epoch) {
        self.auditor.log_epoch(&epoch);
        if self.active.as_ref().is_some_and(|(key_id, _)| epoch.key_id < *key_id) {
            return;
        }
        match self.epochs.binary_search_by_key(&epoch.generation(), Epoch::generation) {
            Ok(index) if epoch.key_id < self.epochs[index].key_id => self.epochs[index] = epoch,
            Ok(_) => {}
            Err(index) => self.epochs.insert(index, epoch),
        }
        if self.epochs.len() > MAX_GENERATION_COUNT {
            self.epochs.pop_front();
        }
    }

    /// Erases the epochs from `generation` on, unless one of them has opened a frame. Returns whether it did.
    pub fn discard_unused_epochs(&mut self, generation: u64) -> bool {
        let is_unused = self.active.as_ref().is_none_or(|(key_id, _)| split_key_id(*key_id).0 < generation);
        self.epochs.retain(|epoch| !is_unused || epoch.generation() < generation);
        is_unused
    }

    /// Returns whether `bundle` has a new frame whose age only the answer to another challenge can decide.
    pub fn has_doubtful_frame(&self, now: Instant, bundle: &Bundle<'_>, request_delay: Duration) -> bool {
        bundle.frames().any(|(header, ciphertext)| {
            header.timestamp_ms >= self.first_timestamp_ms
                && self.anchor.is_doubtful(now, header.timestamp_ms, request_delay)
                && Header::decode(ciphertext).is_ok_and(|(header, _)| Some(header.counter) > self.last_counter)
        })
    }

    /// Returns the SFrame header of a frame that follows the accepted ones, and repeats none of their pictures.
    fn check_order(&self, header: FrameHeader, ciphertext: &[u8]) -> Result<Header, OpenError> {
        let (sframe_header, _) = Header::decode(ciphertext).map_err(|_| OpenError::Unauthentic)?;
        if Some(sframe_header.counter) <= self.last_counter || header.timestamp_ms < self.first_timestamp_ms {
            return Err(OpenError::Duplicate);
        }
        let picture_counter = sframe_header.counter.saturating_sub(header.picture_offset.into());
        // The last frame of an earlier run may have been a rendition of this picture.
        if self.last_picture.map(|(counter, _)| counter).or(self.last_counter) >= Some(picture_counter) {
            return Err(OpenError::RepeatedPicture);
        }
        Ok(sframe_header)
    }

    /// Like `open_frame`, but changes the rendition only at a keyframe, whichever renditions the relays have chosen.
    pub fn open_broadcast_frame(
        &mut self,
        now: Instant,
        header: FrameHeader,
        ciphertext: &[u8],
    ) -> Result<ReceivedFrame, OpenError> {
        if header.layer > 0 && !header.is_keyframe && self.last_picture.is_some_and(|(_, layer)| layer != header.layer)
        {
            self.check_order(header, ciphertext)?;
            return Err(OpenError::WithoutKeyframe);
        }
        self.open_frame(now, header, ciphertext)
    }

    /// Accepts the frame if it is next in order, authentic and fresh, and erases the epochs before its own.
    pub fn open_frame(
        &mut self,
        now: Instant,
        header: FrameHeader,
        ciphertext: &[u8],
    ) -> Result<ReceivedFrame, OpenError> {
        let (counter, plaintext) = self.decrypt_frame(header, ciphertext)?;
        // The library retains a call's reliable frames, whereas a live frame passes straight to the application.
        let is_retained = self.echo_origin.is_some() && header.track == Track::Data;
        let plaintext = if is_retained { Bytes::from_owner(Zeroizing::new(plaintext)) } else { plaintext.into() };
        let (description, payload, trailer, extensions) =
            decode_extended_plaintext(plaintext).ok_or(OpenError::Malformed)?;
        self.accept_frame(now, header, counter, trailer, Duration::ZERO, Duration::ZERO)?;
        self.extensions = extensions;
        Ok(ReceivedFrame {
            is_reliable: false,
            frame: Frame { track: header.track, is_keyframe: header.is_keyframe, payload },
            description,
            rendition: header.layer,
            position: Position::new(self.incarnation, counter),
            timestamp_ms: header.timestamp_ms,
            expiry: self.anchor.get_expiry(now, header.timestamp_ms),
        })
    }

    /// Like `open_frame` in a call, whose audio is sealed in packets. Returns at least one frame.
    pub fn open_call_frames(
        &mut self,
        now: Instant,
        header: FrameHeader,
        ciphertext: &[u8],
    ) -> Result<Vec<ReceivedFrame>, OpenError> {
        if header.track != Track::Audio {
            return self.open_frame(now, header, ciphertext).map(|frame| vec![frame]);
        }
        let (counter, plaintext) = self.decrypt_frame(header, ciphertext)?;
        let AudioPacket { frames, trailer, echo_lead, age } =
            AudioPacket::decode(&plaintext.into(), counter, &mut self.audio_templates).ok_or(OpenError::Malformed)?;
        let first_counter =
            counter.checked_sub(frames.len() as u64 - 1).filter(|first| Some(*first) > self.last_counter);
        let first_counter = first_counter.ok_or(OpenError::Malformed)?;
        self.accept_frame(now, header, counter, trailer, echo_lead, age)?;
        let create_frame = |(counter, (frame, description))| ReceivedFrame {
            is_reliable: false,
            frame,
            description,
            rendition: 0,
            position: Position::new(self.incarnation, counter),
            timestamp_ms: header.timestamp_ms,
            expiry: self.anchor.get_expiry(now, header.timestamp_ms) - age,
        };
        Ok((first_counter..=counter).zip(frames).map(create_frame).collect())
    }

    /// Returns the counter and the plaintext of a frame that is next in order and authentic.
    fn decrypt_frame(&mut self, header: FrameHeader, ciphertext: &[u8]) -> Result<(u64, Vec<u8>), OpenError> {
        let Header { key_id, counter } = self.check_order(header, ciphertext)?;
        let metadata = header.encode_metadata(&self.auditor.scope.stream, self.auditor.scope.incarnation);
        let plaintext = match &self.active {
            Some((active_id, key)) if *active_id == key_id => {
                key.open(&metadata, ciphertext).map_err(|_| OpenError::Unauthentic)?
            }
            _ => self.open_in_new_epoch(key_id, &metadata, ciphertext)?,
        };
        Ok((counter, plaintext))
    }

    /// Accepts a decrypted frame if it is fresh. Its contents had waited for `age` when it was sealed.
    fn accept_frame(
        &mut self,
        now: Instant,
        header: FrameHeader,
        counter: u64,
        trailer: Trailer,
        echo_lead: Duration,
        age: Duration,
    ) -> Result<(), OpenError> {
        if self.newest_timestamp_ms < Some(header.timestamp_ms) {
            (self.newest_timestamp_ms, self.newest_arrival) = (Some(header.timestamp_ms), now);
        }
        let was_suspended = self.resumed_at.is_some();
        if let Some(origin) = self.echo_origin.filter(|_| trailer.echo_offset_ms != 0)
            && let Some(echoed_ms) = header.timestamp_ms.checked_sub_signed(trailer.echo_offset_ms)
        {
            self.echoed_time = origin + Duration::from_millis(echoed_ms);
            self.record_answer(now, self.echoed_time, header.timestamp_ms);
            self.anchor.tighten(now, self.echoed_time + echo_lead, header.timestamp_ms);
        }
        let now = now + age;
        if !self.anchor.check_freshness(now, header.timestamp_ms) || was_suspended {
            return Err(OpenError::Stale);
        }
        self.last_counter = Some(counter);
        (self.trailer, self.age) = (trailer, age);
        if header.layer > 0 {
            self.last_picture = Some((counter, header.layer));
        }
        Ok(())
    }

    fn open_in_new_epoch(&mut self, key_id: u64, metadata: &[u8], ciphertext: &[u8]) -> Result<Vec<u8>, OpenError> {
        let (index, epoch) = (self.epochs.iter().enumerate())
            .find_map(|(index, epoch)| Some((index, epoch.ratchet_to(key_id)?)))
            .ok_or(OpenError::WithoutKey { generation: split_key_id(key_id).0 })?;
        let material = epoch.derive_material();
        let key = OpeningKey::new(&material);
        let payload = key.open(metadata, ciphertext).map_err(|_| OpenError::Unauthentic)?;
        self.auditor.log_material(&epoch, &material);
        self.epochs.drain(..index);
        self.epochs[0] = epoch;
        self.active = Some((key_id, key));
        Ok(payload)
    }
}
