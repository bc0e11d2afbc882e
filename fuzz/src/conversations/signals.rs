//! The two ends of a broadcast or a call exchange signals, key slices and bundles.
//!
//! A sealed signal is edited either as it is or beneath its encryption, as a hostile subscriber or caller can.

use std::sync::{Arc, Mutex};

use blindrelay_crypto::AesGcmSivKey;
use blindrelay_e2ee::audit::{Scope, SecretName};
use blindrelay_e2ee::{
    AnswerMode, BroadcastReceiver, BroadcastSender, CallEvent, CallSession, KeyLog, PathProposal, ReceivedFrame,
    ReceiverEvent, StreamOrigin,
};
use blindrelay_proto::distribution::Clearance;
use blindrelay_proto::noise::encode_nonce;
use blindrelay_proto::{Entropy, KeyUpdate, Now, Route, codec};
use bytes::Bytes;

use super::mutator::Mutator;
use crate::fixture::{CHANNEL, FIXTURE, create_frame, get_time};

/// The keys of all signal channels.
#[derive(Default)]
struct SignalKeys(Mutex<Vec<AesGcmSivKey>>);

impl KeyLog for SignalKeys {
    fn log_secret(&self, _scope: Scope, name: SecretName, secret: &[u8]) {
        if name == SecretName::Session && matches!(secret.len(), 16 | 32) {
            self.0.lock().unwrap().push(AesGcmSivKey::new(secret));
        }
    }
}

impl SignalKeys {
    /// Edits the plaintext of the sealed field that ends `signal`, if it has one, and then the whole signal.
    fn edit_signal(&self, mutator: &Mutator, signal: &[u8]) -> Vec<Vec<u8>> {
        let keys = self.0.lock().unwrap();
        let reseal_field = |offset: usize| {
            let (counter, ciphertext): (u64, _) = codec::decode_prefix(codec::decode(&signal[offset..]).ok()?).ok()?;
            let (key, plaintext) = keys.iter().find_map(|key| {
                Some((key, key.open_in_place(encode_nonce(counter), &[], &mut ciphertext.to_vec()).ok()?.to_vec()))
            })?;
            let seal_plaintext = |mut body: Vec<u8>| {
                let tag = key.seal_in_place(encode_nonce(counter), &[], &mut body);
                body.extend(tag);
                [&signal[..offset], &codec::encode(&[codec::encode(&counter), body].concat())].concat()
            };
            Some(mutator.edit_message(&plaintext).into_iter().map(seal_plaintext).collect())
        };
        let signals: Vec<_> = (0..signal.len()).find_map(reseal_field).unwrap_or_else(|| vec![signal.to_vec()]);
        signals.iter().flat_map(|signal| mutator.edit_message(signal)).collect()
    }
}

/// Checks that a receiver accepts only frames that were sent, each once and in order.
#[derive(Default)]
struct FrameChecker {
    last_index: Option<u64>,
}

impl FrameChecker {
    fn check_frame(&mut self, received: &ReceivedFrame) {
        let index = u64::from_be_bytes(*received.frame.payload.first_chunk().expect("the payload was sent"));
        assert_eq!(received.frame, create_frame(index));
        assert!(self.last_index.replace(index) < Some(index), "frame {index} is repeated or out of order");
    }
}

struct Viewer {
    receiver: BroadcastReceiver,
    checker: FrameChecker,
    is_refused: bool,
}

impl Viewer {
    fn receive_content(&mut self, now: Now, mutator: &Mutator, updates: &[KeyUpdate], bundle: &[u8]) {
        let cursor = self.receiver.key_cursor();
        for update in updates {
            if let Some(cursor) = cursor.filter(|cursor| update.generation() >= cursor.next_generation) {
                for slice in mutator.edit_message(&update.slice(cursor.leaf)) {
                    let _ = self.receiver.handle_key_slice(now, &slice);
                }
            }
        }
        for bundle in mutator.edit_message(bundle) {
            let _ = self.receiver.handle_bundle(now, bundle.into());
        }
        self.receiver.advance(now);
        while let Some(event) = self.receiver.poll_event() {
            match event {
                ReceiverEvent::Frame(frame) => self.checker.check_frame(&frame),
                event => self.is_refused |= matches!(event, ReceiverEvent::Refused(_)),
            }
        }
    }
}

/// Two viewers join. The second is removed, and the first plays on and then leaves.
pub fn run_broadcast(mutator: &Mutator) -> bool {
    const STEP_COUNT: u64 = 18;
    const REMOVAL_STEP: u64 = 6;
    /// The first step at which every generation from before the removal has expired.
    const LOCKOUT_STEP: u64 = REMOVAL_STEP + 9;
    let (keys, mut entropy, start) = (Arc::new(SignalKeys::default()), Entropy::from_seed(4), get_time(0));
    let identity = FIXTURE.publisher.identity.clone();
    let mut sender = BroadcastSender::new(start, CHANNEL, 1, identity, entropy.fork());
    sender.set_key_log(keys.clone());
    let mut viewers = [0, 1].map(|index| {
        let access = FIXTURE.viewers[index].clone();
        let mut receiver =
            BroadcastReceiver::new(start, access.ticket, access.identity, FIXTURE.trust.clone(), None, entropy.fork());
        receiver.set_key_log(keys.clone());
        receiver.handle_announcement(start, &FIXTURE.publisher.sign(sender.header())).unwrap();
        Viewer { receiver, checker: FrameChecker::default(), is_refused: false }
    });
    let mut updates = Vec::new();
    for step in 0..STEP_COUNT {
        let now = get_time(step * 300);
        sender.handle_view_time(now, now.instant);
        if step == REMOVAL_STEP {
            let ticket = FIXTURE.viewers[1].ticket.get_unverified();
            sender.distributor.handle_revocations(now, &[(ticket.subscriber, ticket.serial)]);
        }
        if step == STEP_COUNT - 1 {
            viewers[0].receiver.leave(now);
        }
        for (token, viewer) in (0..).zip(&mut viewers) {
            for signal in std::iter::from_fn(|| viewer.receiver.poll_signal()) {
                keys.edit_signal(mutator, &signal)
                    .iter()
                    .for_each(|signal| sender.distributor.handle_signal(now, Route(vec![token]), signal));
            }
        }
        while let Some(job) = sender.distributor.poll_job(&FIXTURE.trust) {
            sender.distributor.handle_job_result(job.run());
        }
        sender.advance(now);
        while let Some((route, signal)) =
            sender.distributor.poll_signal().or_else(|| sender.poll_reply(now, |_| Clearance::Exclusive))
        {
            let receiver = &mut viewers[route.0[0] as usize].receiver;
            keys.edit_signal(mutator, &signal).iter().for_each(|signal| receiver.handle_signal(now, signal));
        }
        while let Some(update) = sender.distributor.poll_key_update() {
            sender.handle_update_stored(now, update.generation());
            updates.push(update);
        }
        let _ = sender.seal_frame(now, create_frame(step));
        let bundle = sender.finish_bundle(now);
        viewers.iter_mut().for_each(|viewer| viewer.receive_content(now, mutator, &updates, &bundle));
        assert!(
            viewers[1].checker.last_index < Some(LOCKOUT_STEP),
            "the removed viewer accepted a frame after the lockout"
        );
    }
    viewers[0].checker.last_index == Some(STEP_COUNT - 2) && viewers[1].is_refused
}

/// A call connects, changes its path, renews its keys after 30 s and is hung up.
pub fn run_call(mutator: &Mutator) -> bool {
    const STEP_COUNT: u64 = 48;
    let (keys, mut entropy) = (Arc::new(SignalKeys::default()), Entropy::from_seed(5));
    let mut listener = CallSession::new_listener(
        get_time(0),
        FIXTURE.reporter.identity.clone(),
        AnswerMode::Automatic,
        entropy.fork(),
    );
    let entry = FIXTURE.invite_entry.clone();
    listener.set_invites(vec![(entry.id, entry.psk, entry.expiry)]);
    let mut parties = [CallSession::new_caller(&FIXTURE.invite, entropy), listener];
    parties.iter_mut().for_each(|party| party.set_key_log(keys.clone()));
    let (mut checkers, mut has_ended) = ([0, 1].map(|_| FrameChecker::default()), false);
    for step in 0..STEP_COUNT {
        let now = get_time(step * 800);
        match step {
            4 => parties[0].propose_path(now, Route::default(), PathProposal { relay: None, is_selected: true }),
            6 => parties[1].request_keyframe(now),
            46 => parties[0].hang_up(now),
            _ => {}
        }
        for sender_index in [0, 1, 0, 1] {
            let [sender, receiver] = parties.get_disjoint_mut([sender_index, 1 - sender_index]).unwrap();
            sender.advance(now);
            while let Some((_, signal)) = sender.poll_signal() {
                keys.edit_signal(mutator, &signal)
                    .iter()
                    .for_each(|signal| receiver.handle_signal(now, Route(vec![1]), signal));
            }
        }
        let sender_index = step as usize % 2;
        if parties[sender_index].seal_frame(now, create_frame(step)).is_ok()
            && let Some(bundle) = parties[sender_index].finish_bundle(now.instant)
        {
            for bundle in mutator.edit_message(&bundle) {
                let _ = parties[1 - sender_index].handle_bundle(now, Bytes::from(bundle));
            }
        }
        for (party, checker) in parties.iter_mut().zip(&mut checkers) {
            while let Some(event) = party.poll_event() {
                match event {
                    CallEvent::Frame(frame) => checker.check_frame(&frame),
                    event => has_ended |= matches!(event, CallEvent::Ended(_)),
                }
            }
        }
    }
    has_ended && checkers.iter().all(|checker| checker.last_index >= Some(44))
}
