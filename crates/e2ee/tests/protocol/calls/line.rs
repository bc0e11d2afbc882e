//! One listener, its callers, and a network with a fixed delay between them.

use std::collections::VecDeque;
use std::sync::Arc;

use blindrelay_e2ee::{AnswerMode, BundleError, CallEnd, CallEvent, CallSession, PathProposal, SafetyCode};
use blindrelay_proto::{Entropy, Identity, Invite, InviteId, Pass, Role, Route, Signer, Track, UnixTime};
use bytes::Bytes;
use zeroize::Zeroizing;

use crate::harness::{STEP_MS, create_frame};
use crate::organization::{DISTANT_EXPIRY, get_now};
use crate::recorder::Recorder;

pub const LISTENER: usize = 0;
pub const DELAY_MS: u64 = 50;
pub const PROPOSAL: PathProposal = PathProposal { relay: None, is_selected: true };

pub struct Party {
    pub session: CallSession,
    pub events: Vec<CallEvent>,
    /// A suspended party neither runs nor receives.
    pub is_suspended: bool,
}

impl Party {
    pub fn get_safety_codes(&self) -> Vec<SafetyCode> {
        let get_code = |event: &CallEvent| match event {
            CallEvent::Connected { safety_code, .. } => Some(*safety_code),
            _ => None,
        };
        self.events.iter().filter_map(get_code).collect()
    }

    /// Returns the number of frames, and checks their order.
    pub fn count_frames(&self) -> usize {
        let get_position =
            |event: &CallEvent| if let CallEvent::Frame(frame) = event { Some(frame.position) } else { None };
        let positions: Vec<_> = self.events.iter().filter_map(get_position).collect();
        assert!(positions.is_sorted_by(|earlier, later| earlier < later));
        positions.len()
    }

    pub fn count_calls(&self) -> usize {
        self.events.iter().filter(|event| matches!(event, CallEvent::Incoming { .. })).count()
    }

    pub fn count_redials(&self) -> usize {
        self.events.iter().filter(|event| matches!(event, CallEvent::Redialed { .. })).count()
    }

    pub fn get_end(&self) -> Option<CallEnd> {
        self.events.iter().find_map(|event| if let CallEvent::Ended(reason) = event { Some(*reason) } else { None })
    }
}

#[derive(Clone)]
pub struct Packet {
    pub arrival_ms: u64,
    pub source: usize,
    pub destination: usize,
    pub is_bundle: bool,
    pub bytes: Bytes,
}

pub struct Line {
    pub time_ms: u64,
    pub entropy: Entropy,
    pub reporter: Signer,
    pub recorder: Arc<Recorder>,
    /// The listener, then the callers.
    pub parties: Vec<Party>,
    /// Where the listener's media goes.
    pub confirmed_caller: usize,
    pub answer_mode: AnswerMode,
    pub sends_media: bool,
    pub signal_loss_percent: u64,
    pub in_flight: VecDeque<Packet>,
    pub history: Vec<Packet>,
}

pub fn create_invites(invites: &[(u8, UnixTime)]) -> Vec<(InviteId, Zeroizing<[u8; 32]>, UnixTime)> {
    invites.iter().map(|&(id, expiry)| (InviteId([id; 16]), [id; 32].into(), expiry)).collect()
}

impl Line {
    /// Returns a line that accepts invites 1 and 2, and whose invite 3 has expired.
    pub fn new() -> Self {
        Self::with_mode(AnswerMode::Automatic)
    }

    pub fn with_mode(answer_mode: AnswerMode) -> Self {
        let mut entropy = Entropy::from_seed(1);
        let organization = Identity::generate(&mut entropy);
        let reporter = Signer::issue(&organization, Identity::generate(&mut entropy), Role::Reporter, DISTANT_EXPIRY);
        let (recorder, parties, in_flight, history) = Default::default();
        let mut line = Self {
            time_ms: 100_000,
            entropy,
            reporter,
            recorder,
            parties,
            confirmed_caller: 1,
            answer_mode,
            sends_media: true,
            signal_loss_percent: 0,
            in_flight,
            history,
        };
        let listener = line.create_listener();
        line.parties.push(listener);
        line
    }

    /// Returns a line on which caller 1 has been connected for most of a second.
    pub fn connect() -> Self {
        let mut line = Self::new();
        line.add_caller(1, 1);
        line.run(1000);
        line
    }

    pub fn create_party(&self, mut session: CallSession) -> Party {
        session.set_key_log(self.recorder.clone());
        Party { session, events: Vec::new(), is_suspended: false }
    }

    pub fn create_listener(&mut self) -> Party {
        let mut session = CallSession::new_listener(
            get_now(self.time_ms),
            self.reporter.identity.clone(),
            self.answer_mode,
            self.entropy.fork(),
        );
        let invites = [(1, DISTANT_EXPIRY), (2, DISTANT_EXPIRY), (3, UnixTime(5))];
        session.set_invites(create_invites(&invites));
        self.create_party(session)
    }

    pub fn add_caller(&mut self, invite_id: u8, psk: u8) -> usize {
        let identity = Identity::generate(&mut self.entropy);
        let pass = Pass { invite: InviteId([invite_id; 16]), expiry: DISTANT_EXPIRY, identity: *identity.public() };
        let (organization, pass) = (identity.public().signing, self.reporter.sign(pass));
        let invite = Invite { organization, bootstrap: Default::default(), pass, identity, psk: [psk; 32].into() };
        let session = CallSession::new_caller(&invite, self.entropy.fork());
        self.parties.push(self.create_party(session));
        self.parties.len() - 1
    }

    pub fn deliver(&mut self, packet: &Packet) -> Result<(), BundleError> {
        if self.parties[packet.destination].is_suspended {
            return Ok(());
        }
        let (now, session) = (get_now(self.time_ms), &mut self.parties[packet.destination].session);
        if packet.is_bundle {
            return session.handle_bundle(now, packet.bytes.clone());
        }
        session.handle_signal(now, Route(vec![packet.source as u64]), &packet.bytes);
        Ok(())
    }

    pub fn run(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / STEP_MS {
            self.time_ms += STEP_MS;
            while let Some(packet) = self.in_flight.pop_front_if(|packet| packet.arrival_ms <= self.time_ms) {
                // Bundles of an ended session are still in flight, so errors are expected.
                let _ = self.deliver(&packet);
            }
            (0..self.parties.len()).for_each(|index| self.step_party(index));
        }
    }

    pub fn step_party(&mut self, source: usize) {
        let (now, party) = (get_now(self.time_ms), &mut self.parties[source]);
        if party.is_suspended {
            return;
        }
        if party.session.poll_timeout().is_some_and(|deadline| deadline <= now.instant) {
            party.session.advance(now);
        }
        while let Some(event) = party.session.poll_event() {
            if let CallEvent::PathProposed { route, .. } = &event {
                self.confirmed_caller = route.0[0] as usize;
            }
            party.events.push(event);
        }
        let mut outgoing = Vec::new();
        while let Some((route, bytes)) = party.session.poll_signal() {
            if self.entropy.generate_u64() % 100 >= self.signal_loss_percent {
                outgoing.push((route.0.first().map_or(LISTENER, |&index| index as usize), false, bytes));
            }
        }
        if self.sends_media && party.session.seal_frame(now, create_frame(Track::Audio, false, self.time_ms)).is_ok() {
            let destination = if source == LISTENER { self.confirmed_caller } else { LISTENER };
            outgoing.push((destination, true, party.session.finish_bundle(now.instant).unwrap()));
        }
        for (destination, is_bundle, bytes) in outgoing {
            let packet = Packet { arrival_ms: self.time_ms + DELAY_MS, source, destination, is_bundle, bytes };
            self.history.push(packet.clone());
            self.in_flight.push_back(packet);
        }
    }
}
