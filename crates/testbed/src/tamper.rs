//! A relay as the testbed sees it beneath link encryption: its traffic is sampled for P1, and it can turn hostile.

use std::collections::{BTreeMap, VecDeque};
use std::io::Write;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use blindrelay_e2ee::KeyLog;
use blindrelay_e2ee::audit::decode_plaintext;
use blindrelay_proto::bundle::{FrameHeader, LayerSet, SealedFrame};
use blindrelay_proto::{Bundle, Instant, StreamHeader, codec};
use blindrelay_session::message::Message;
use blindrelay_sframe::{Header, SealingKey};
use blindrelay_transport::{Flow, LinkId, Tap};
use bytes::Bytes;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use crate::check::keyring::EpochKeyring;
use crate::record::lock;
use crate::scenario::{ControlFault, Tamper, TamperMode};
use crate::tamper_mark::{TAG_LENGTH, TAMPER_MARK, encode_marked_header};

/// How late the `delay` mode sends its copy.
const DELAY: Duration = Duration::from_secs(15);
/// The `replay` mode picks among this many earlier bundles of a link.
const MAX_HISTORY_LENGTH: usize = 64;

/// The bytes per second that a real relay worker samples of each flow. Copying them costs under 0.1% of a core.
pub const SAMPLED_BYTES_PER_SECOND: u64 = 128 * 1024;

#[derive(Default)]
struct LinkState {
    bundles: VecDeque<Bytes>,
    messages: VecDeque<Bytes>,
    delayed: VecDeque<(Instant, Bytes)>,
}

struct Adversary {
    tamper: Option<Tamper>,
    control_fault: Option<ControlFault>,
    generator: Xoshiro256PlusPlus,
    links: BTreeMap<LinkId, LinkState>,
    /// What a colluding viewer has learned.
    keyring: Arc<EpochKeyring>,
    /// The last bundle that was altered or forged, and the result. Most links get the same bundle in a row.
    last_rewrite: Option<(Bytes, Bytes)>,
    keyed_forgery_count: u64,
    header: Option<StreamHeader>,
}

struct Shared {
    /// Outgoing messages are rewritten before this instant, in microseconds. The hot path reads only this.
    rewrite_end_us: AtomicU64,
    adversary: Mutex<Adversary>,
}

/// Controls the tap of one relay worker.
#[derive(Clone)]
pub struct TapHandle(Arc<Shared>);

impl TapHandle {
    /// Returns the handle of an honest relay. The `seed` determines which messages it manipulates later.
    pub fn new(seed: u64) -> Self {
        let adversary = Adversary {
            tamper: None,
            control_fault: None,
            generator: Xoshiro256PlusPlus::seed_from_u64(seed),
            links: BTreeMap::new(),
            keyring: Arc::default(),
            last_rewrite: None,
            keyed_forgery_count: 0,
            header: None,
        };
        Self(Arc::new(Shared { rewrite_end_us: AtomicU64::new(0), adversary: Mutex::new(adversary) }))
    }

    /// Returns the tap to install. It copies up to `bytes_per_second` of each flow's received messages to `traffic`.
    pub fn create_tap(&self, traffic: Box<dyn Write + Send>, bytes_per_second: u64) -> Box<dyn Tap> {
        Box::new(RelayTap {
            handle: self.clone(),
            traffic,
            bytes_per_second,
            has_header: false,
            sampling_resume_times: Default::default(),
        })
    }

    /// Starts or stops tampering with frames.
    pub fn set_tamper(&self, tamper: Option<Tamper>) {
        self.update_adversary(|adversary| (adversary.tamper, adversary.last_rewrite) = (tamper, None));
    }

    /// Starts or stops manipulating control messages and key updates.
    pub fn set_control_fault(&self, fault: Option<ControlFault>) {
        self.update_adversary(|adversary| adversary.control_fault = fault);
    }

    /// Returns the audit hook for a viewer that hands its keys to this relay.
    pub fn create_colluder_log(&self) -> Arc<dyn KeyLog> {
        self.lock_adversary().keyring.clone()
    }

    /// Returns how many frames were forged under the real frame key, so that only the signature exposes them.
    pub fn get_keyed_forgery_count(&self) -> u64 {
        self.lock_adversary().keyed_forgery_count
    }

    fn lock_adversary(&self) -> MutexGuard<'_, Adversary> {
        lock(&self.0.adversary)
    }

    fn update_adversary(&self, update: impl FnOnce(&mut Adversary)) {
        let mut adversary = self.lock_adversary();
        update(&mut adversary);
        let last_due_time = adversary.links.values().filter_map(|link| Some(link.delayed.back()?.0)).max();
        let end_us = match adversary.tamper.is_some() || adversary.control_fault.is_some() {
            true => u64::MAX,
            false => last_due_time.map_or(0, |time| (time + Duration::from_secs(1)).as_micros()),
        };
        self.0.rewrite_end_us.store(end_us, Ordering::Relaxed);
    }
}

struct RelayTap {
    handle: TapHandle,
    traffic: Box<dyn Write + Send>,
    bytes_per_second: u64,
    has_header: bool,
    /// For each flow, when the bytes that were sampled so far are paid for.
    sampling_resume_times: [Instant; 4],
}

impl Tap for RelayTap {
    fn observe(&mut self, now: Instant, flow: Flow, payload: &[u8]) {
        if !self.has_header
            && flow == Flow::Control
            && let Ok(Message::Announce(header)) = codec::decode(payload)
        {
            self.handle.lock_adversary().header = Some(header.get_unverified().clone());
            self.has_header = true;
        }
        let resume_time = &mut self.sampling_resume_times[flow as usize];
        if *resume_time <= now {
            let cost = Duration::from_micros(payload.len() as u64 * 1_000_000 / self.bytes_per_second.max(1));
            *resume_time = (*resume_time).max(now - Duration::from_secs(1)) + cost;
            // A failed write only shrinks the sample, whose size the report states.
            let _ = self.traffic.write_all(payload);
        }
    }

    fn is_rewriting(&self, now: Instant) -> bool {
        now.as_micros() < self.handle.0.rewrite_end_us.load(Ordering::Relaxed)
    }

    fn rewrite(&mut self, now: Instant, link: LinkId, flow: Flow, payload: Bytes) -> Vec<Bytes> {
        let mut adversary = self.handle.lock_adversary();
        if flow == Flow::Media {
            adversary.rewrite_bundle(now, link, payload)
        } else {
            adversary.rewrite_control(link, payload)
        }
    }
}

/// Appends `payload` to a bounded `history`, and returns a random earlier entry.
fn sample_history(history: &mut VecDeque<Bytes>, payload: &Bytes, generator: &mut Xoshiro256PlusPlus) -> Option<Bytes> {
    let earlier = (!history.is_empty()).then(|| history[generator.random_range(0..history.len())].clone());
    history.drain(..(history.len() + 1).saturating_sub(MAX_HISTORY_LENGTH));
    history.push_back(payload.clone());
    earlier
}

impl Adversary {
    fn is_targeted(&mut self, payload: &[u8]) -> bool {
        let Some(tamper) = self.tamper else { return false };
        let is_affected = matches!(
            (tamper.mode, codec::decode(payload)),
            (TamperMode::WithholdKeys, Ok(Message::KeyUpdate(_) | Message::KeySlice(_)))
                | (TamperMode::WithholdReplies | TamperMode::AlterReplies, Ok(Message::Reply { .. }))
        );
        is_affected && self.generator.random_bool(tamper.percent / 100.0)
    }

    /// Returns `None` for a bundle of any other incarnation than the first that was announced to the relay.
    fn omit_video(&self, payload: &[u8]) -> Option<Bytes> {
        let header = self.header.as_ref()?;
        let mut bundle = Bundle::decode(payload).ok()?;
        bundle.retain_layers(&header.channel, LayerSet::WITHOUT_VIDEO);
        bundle.verify(&header.channel, &header.incarnation.signing_key).then(|| bundle.encode().into())
    }

    fn rewrite_control(&mut self, link: LinkId, payload: Bytes) -> Vec<Bytes> {
        if self.is_targeted(&payload) {
            if self.tamper.is_none_or(|tamper| tamper.mode != TamperMode::AlterReplies) {
                return Vec::new();
            }
            // A reply ends with its authentication tag.
            let mut altered = payload.to_vec();
            altered[payload.len() - 1] ^= 1;
            return vec![altered.into()];
        }
        let Some(fault) = self.control_fault.filter(|_| !payload.is_empty()) else { return vec![payload] };
        let earlier = sample_history(&mut self.links.entry(link).or_default().messages, &payload, &mut self.generator);
        let [is_dropped, is_altered, is_replayed] = [fault.drop_percent, fault.alter_percent, fault.replay_percent]
            .map(|percent| self.generator.random_bool(percent / 100.0));
        let mut message = payload.to_vec();
        if is_altered {
            message[self.generator.random_range(0..payload.len())] ^= 1 << self.generator.random_range(0..8);
        }
        (!is_dropped).then(|| message.into()).into_iter().chain(earlier.filter(|_| is_replayed)).collect()
    }

    fn rewrite_bundle(&mut self, now: Instant, link: LinkId, payload: Bytes) -> Vec<Bytes> {
        let state = self.links.entry(link).or_default();
        let due_count = state.delayed.partition_point(|(time, _)| *time <= now);
        let mut output: Vec<_> = state.delayed.drain(..due_count).map(|(_, bundle)| bundle).collect();
        let earlier = sample_history(&mut state.bundles, &payload, &mut self.generator);
        let tamper = self.tamper.filter(|tamper| self.generator.random_bool(tamper.percent / 100.0));
        match tamper.map(|tamper| tamper.mode) {
            None => {}
            Some(TamperMode::WithholdKeys | TamperMode::WithholdReplies | TamperMode::AlterReplies) => {
                return vec![payload];
            }
            Some(TamperMode::WithholdVideo) => return vec![self.omit_video(&payload).unwrap_or(payload)],
            Some(TamperMode::Replay) => output.extend(earlier),
            Some(TamperMode::Delay) => state.delayed.push_back((now + DELAY, payload.clone())),
            Some(mode @ (TamperMode::Alter | TamperMode::Forge)) => output.extend(self.falsify_bundle(&payload, mode)),
        }
        output.extend(tamper.is_none_or(|tamper| !tamper.is_replacing).then_some(payload));
        output
    }

    /// Returns the bundle with the same headers and signature, and with a different ciphertext in every frame.
    fn falsify_bundle(&mut self, payload: &Bytes, mode: TamperMode) -> Option<Bytes> {
        if let Some((_, result)) = self.last_rewrite.as_ref().filter(|(original, _)| original == payload) {
            return Some(result.clone());
        }
        let bundle = Bundle::decode(payload).ok()?;
        let falsify_frame = |(header, ciphertext): (FrameHeader, &[u8])| {
            let forgery = (mode == TamperMode::Forge).then(|| self.forge_frame(header, ciphertext));
            (header, forgery.flatten().unwrap_or_else(|| add_mark(ciphertext.to_vec())))
        };
        let falsified: Vec<_> = bundle.frames().map(falsify_frame).collect();
        let frames = falsified.iter().map(|(header, ciphertext)| SealedFrame { header: *header, ciphertext }).collect();
        let result = Bytes::from(Bundle { frames, ..bundle }.encode());
        self.last_rewrite = Some((payload.clone(), result.clone()));
        Some(result)
    }

    /// Seals another payload under the key and counter of `ciphertext`, if the colluder has that key.
    fn forge_frame(&mut self, header: FrameHeader, ciphertext: &[u8]) -> Option<Vec<u8>> {
        let (sframe_header, _) = Header::decode(ciphertext).ok()?;
        let (metadata, material, genuine) = self.keyring.open_frame(header, ciphertext)?;
        let (description, payload, _) = decode_plaintext(genuine.clone().into())?;
        // Inverting the payload makes it the forger's own, and not a damaged copy of the sender's. It loses the byte that
        // the header gains. The framing stays valid, so that only the signature exposes the forgery.
        let payload: Vec<_> = payload.iter().skip(1).map(|byte| !byte).collect();
        let mut plaintext =
            blindrelay_proto::codec::encode(&(description.presentation_time_us, description.codec_parameters, payload));
        plaintext.resize(plaintext.len().max(genuine.len() - 1), 0);
        let mut forgery = Vec::new();
        SealingKey::new(&material, sframe_header.counter)
            .seal_with_encoder(&metadata, &plaintext, &mut forgery, encode_marked_header)
            .ok()?;
        self.keyed_forgery_count += 1;
        Some(forgery)
    }
}

fn add_mark(mut ciphertext: Vec<u8>) -> Vec<u8> {
    let bytes_before_tag = ciphertext.iter_mut().rev().skip(TAG_LENGTH);
    bytes_before_tag.zip(TAMPER_MARK.iter().rev()).for_each(|(byte, mark)| *byte = *mark);
    ciphertext
}
