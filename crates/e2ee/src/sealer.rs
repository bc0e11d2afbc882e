//! The only code that seals frames, for broadcasts and calls alike (I2, I3, I4).

use std::ops::Range;
use std::time::Duration;

use blindrelay_proto::bundle::{
    CALL_INCARNATION_COUNT, FrameHeader, Heartbeat, MAX_BUNDLE_FRAME_COUNT, MAX_FRAME_LENGTH, PendingRenditions,
    SealedFrame,
};
use blindrelay_proto::{Bundle, Identity, Instant, Track};
use blindrelay_sframe::SealingKey;
use bytes::Bytes;
use zeroize::Zeroizing;

use crate::audio_packet::{AudioTemplates, OpenAudioPacket};
use crate::audit::{Auditor, Fingerprint, SealRecord, compute_fingerprint};
use crate::epoch::Epoch;
use crate::frame::{Frame, OutgoingFrame, SealError};
use crate::layer_table::LayerTable;
use crate::plaintext::{Trailer, encode_extended_plaintext, encode_plaintext};

/// An epoch ends this long after its first frame.
const RATCHET_INTERVAL: Duration = Duration::from_secs(2);
/// A bundle is full at this length, so that one more frame of any size still fits.
const FULL_BUNDLE_LENGTH: usize = MAX_FRAME_LENGTH / 2;

struct ActiveEpoch {
    epoch: Epoch,
    key: SealingKey,
    key_fingerprint: Fingerprint,
    first_frame_at: Option<Instant>,
}

/// Seals the frames of one incarnation and collects them in bundles.
pub struct FrameSealer {
    pub auditor: Auditor,
    /// Frames are sealed only before this instant.
    pub valid_until: Instant,
    /// What a call's next frame states after its payload.
    pub trailer: Trailer,
    /// What a broadcast's next audio or data frame has after its trailer.
    pub extensions: Vec<u8>,
    origin: Instant,
    active: Option<ActiveEpoch>,
    bundle_count: u64,
    last_header: Option<FrameHeader>,
    frames: Vec<(FrameHeader, Range<usize>)>,
    ciphertexts: Vec<u8>,
    /// A buffer that `seal_frame` reuses.
    plaintext: Zeroizing<Vec<u8>>,
    pub layers: LayerTable,
    /// The newest key update that relays must have, if the stream's updates are not numbered like the generations.
    pub bundle_generation: Option<u64>,
}

impl FrameSealer {
    /// Returns a sealer without a key, whose timestamps count from `origin`.
    pub fn new(origin: Instant, auditor: Auditor) -> Self {
        Self {
            auditor,
            valid_until: Instant::ZERO,
            trailer: Trailer::default(),
            extensions: Vec::new(),
            origin,
            active: None,
            bundle_count: 0,
            last_header: None,
            frames: Vec::new(),
            ciphertexts: Vec::new(),
            plaintext: Zeroizing::default(),
            layers: LayerTable::default(),
            bundle_generation: None,
        }
    }

    pub fn get_timestamp_ms(&self, now: Instant) -> u64 {
        (now - self.origin).as_millis() as u64
    }

    /// Returns the earliest instant whose timestamp is `timestamp_ms`.
    pub fn get_instant(&self, timestamp_ms: u64) -> Instant {
        self.origin + Duration::from_millis(timestamp_ms)
    }

    pub fn get_epoch(&self) -> Option<&Epoch> {
        self.active.as_ref().map(|active| &active.epoch)
    }

    /// Returns the active generation, or 0 before the first.
    pub fn get_generation(&self) -> u64 {
        self.get_epoch().map_or(0, Epoch::generation)
    }

    /// Switches to the later `epoch`, and returns the previous epoch if it sealed a frame.
    pub fn activate(&mut self, epoch: Epoch, valid_until: Instant) -> Option<Epoch> {
        assert!(self.get_epoch().is_none_or(|active| active.key_id < epoch.key_id), "key IDs only increase");
        let material = epoch.derive_material();
        self.auditor.log_material(&epoch, &material);
        let (key, retired_epoch) = match self.active.take() {
            Some(mut previous) => {
                previous.key.rekey(&material);
                (previous.key, previous.first_frame_at.map(|_| previous.epoch))
            }
            None => (SealingKey::new(&material, 0), None),
        };
        let key_fingerprint = compute_fingerprint(material.key());
        self.active = Some(ActiveEpoch { epoch, key, key_fingerprint, first_frame_at: None });
        self.valid_until = valid_until;
        retired_epoch
    }

    /// Takes a ratchet step if one is due, and returns the epoch that it ended.
    pub fn ratchet_if_due(&mut self, now: Instant) -> Option<Epoch> {
        let active = self.active.as_ref()?;
        if now < active.first_frame_at? + RATCHET_INTERVAL {
            return None;
        }
        let next_epoch = active.epoch.ratchet_to(active.epoch.key_id + 1)?;
        self.activate(next_epoch, self.valid_until)
    }

    /// Seals `frame` into the open bundle and returns its counter.
    pub fn seal_frame(&mut self, now: Instant, frame: &OutgoingFrame) -> Result<u64, SealError> {
        self.seal_rendition(now, frame, false)
    }

    /// Like `seal_frame`. With `continues_picture`, a frame that follows a lower rendition belongs to the same picture.
    pub fn seal_rendition(
        &mut self,
        now: Instant,
        frame: &OutgoingFrame,
        continues_picture: bool,
    ) -> Result<u64, SealError> {
        let Frame { track, is_keyframe, .. } = &frame.frame;
        frame.check_limits()?;
        if self.is_bundle_full() {
            return Err(SealError::BundleFull);
        }
        let timestamp_ms = self.get_timestamp_ms(now);
        let layer = frame.get_layer();
        let lower_rendition = self.last_header.filter(|last| continues_picture && (1..layer).contains(&last.layer));
        let picture_offset = lower_rendition.map_or(0, |last| last.picture_offset + 1);
        let header = FrameHeader { track: *track, layer, picture_offset, is_keyframe: *is_keyframe, timestamp_ms };
        if layer == 0 && !self.extensions.is_empty() {
            encode_extended_plaintext(frame, &std::mem::take(&mut self.extensions), &mut self.plaintext);
        } else {
            encode_plaintext(frame, self.trailer, &mut self.plaintext);
        }
        self.seal_plaintext(now, header)
    }

    /// Seals `packet` into the open bundle, even a full one. Each of its frames takes a counter, and it has the last.
    pub fn seal_audio_packet(
        &mut self,
        now: Instant,
        packet: &OpenAudioPacket,
        echo_lead_ms: Option<u8>,
        templates: &mut AudioTemplates,
    ) -> Result<u64, SealError> {
        let key = &mut self.active.as_mut().ok_or(SealError::Paused)?.key;
        let first_counter = key.next_counter().ok_or(SealError::Paused)?;
        key.skip_counters(packet.get_frame_count() - 1);
        self.plaintext = Zeroizing::new(packet.encode(now, self.trailer, echo_lead_ms, first_counter, templates));
        self.seal_plaintext(now, FrameHeader::new(Track::Audio, false, self.get_timestamp_ms(now)))
    }

    fn seal_plaintext(&mut self, now: Instant, header: FrameHeader) -> Result<u64, SealError> {
        let active = self.active.as_mut().filter(|_| now < self.valid_until).ok_or(SealError::Paused)?;
        let scope = self.auditor.scope;
        let metadata = header.encode_metadata(&scope.stream, scope.incarnation);
        let start = self.ciphertexts.len();
        let info = active.key.seal(&metadata, &self.plaintext, &mut self.ciphertexts).map_err(|_| SealError::Paused)?;
        active.first_frame_at.get_or_insert(now);
        self.layers.record_frame(now, header.layer, self.ciphertexts.len() - start);
        self.last_header = Some(header);
        self.frames.push((header, start..self.ciphertexts.len()));
        let (key_id, counter) = (info.header.key_id, info.header.counter);
        if let Some(key_log) = &self.auditor.key_log {
            let key_fingerprint = active.key_fingerprint;
            key_log.log_seal(scope, &SealRecord { key_fingerprint, nonce: info.nonce, key_id, counter, time: now });
            key_log.log_ciphertext(key_id, &metadata, &self.ciphertexts[start..]);
        }
        Ok(counter)
    }

    /// Returns the ciphertext of the open bundle's newest frame, which is empty if there is none.
    pub fn get_last_ciphertext(&self) -> &[u8] {
        self.frames.last().map_or(&[], |(_, range)| &self.ciphertexts[range.clone()])
    }

    pub fn is_bundle_full(&self) -> bool {
        self.is_bundle_full_with(None)
    }

    /// Returns whether the bundle is full once a plaintext of at most `pending_length` bytes is sealed, if there is one.
    pub fn is_bundle_full_with(&self, pending_length: Option<usize>) -> bool {
        self.frames.len() + usize::from(pending_length.is_some()) >= MAX_BUNDLE_FRAME_COUNT
            || self.ciphertexts.len() + pending_length.unwrap_or(0) >= FULL_BUNDLE_LENGTH
    }

    /// Encodes the open bundle of a call, and opens the next. Its fields permit the compact encoding.
    pub fn finish_call_bundle(&mut self) -> Bytes {
        let timestamp_ms = self.last_header.map_or(0, |header| header.timestamp_ms);
        self.bundle_count = self.bundle_count.max(timestamp_ms) + 1;
        let frames =
            self.frames.drain(..).map(|(header, range)| SealedFrame { header, ciphertext: &self.ciphertexts[range] });
        let incarnation = self.auditor.scope.incarnation % CALL_INCARNATION_COUNT;
        let bytes =
            Bundle { incarnation, sequence: self.bundle_count, frames: frames.collect(), ..Bundle::default() }.encode();
        self.ciphertexts.clear();
        bytes.into()
    }

    /// Encodes the open bundle, signed by `signer` if there is one, and opens the next.
    /// The bundle carries `heartbeat` if it has no frames, or if that reports an admission delay or a late distributor.
    /// Its last picture continues with the video among `pending_frames`.
    pub fn finish_partial_bundle(
        &mut self,
        signer: Option<&Identity>,
        heartbeat: Option<Heartbeat>,
        pending_frames: &[OutgoingFrame],
    ) -> Bytes {
        let ends_with_video = self.last_header.is_some_and(|header| header.layer > 0);
        let renditions = pending_frames.iter().filter(|frame| ends_with_video && frame.get_layer() > 0);
        let pending_renditions = PendingRenditions {
            layers: renditions.clone().map(OutgoingFrame::get_layer).collect(),
            keyframe_layers: renditions.filter(|frame| frame.frame.is_keyframe).map(OutgoingFrame::get_layer).collect(),
        };
        let extensions = pending_renditions.encode();
        let heartbeat = heartbeat.filter(|heartbeat| {
            self.frames.is_empty() || heartbeat.admission_delay_ms > 0 || !heartbeat.distributor_health.is_on_time()
        });
        self.bundle_count += 1;
        let generation = self.bundle_generation.unwrap_or(self.get_generation());
        let frames =
            self.frames.drain(..).map(|(header, range)| SealedFrame { header, ciphertext: &self.ciphertexts[range] });
        let scope = self.auditor.scope;
        let mut bundle = Bundle {
            incarnation: scope.incarnation,
            sequence: self.bundle_count,
            generation,
            heartbeat,
            extensions: &extensions,
            frames: frames.collect(),
            ..Bundle::default()
        };
        if let Some(identity) = signer {
            bundle.layers = self.layers.layers().to_vec();
            self.layers.set_layers(bundle.sign(&scope.stream, identity));
        }
        let bytes = bundle.encode();
        self.ciphertexts.clear();
        bytes.into()
    }
}
