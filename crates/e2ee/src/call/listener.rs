//! The listener's invites and handshakes.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use blindrelay_proto::noise::{Handshake, Pattern};
use blindrelay_proto::{Identity, Instant, InviteId, Now, Route, UnixTime, codec};
use bytes::Bytes;
use zeroize::Zeroizing;

use super::session::{Context, Session};
use super::signal::{CallEnd, CallSignal, HelloId, REFUSAL_CONTEXT, compute_hello_id, encode_prologue, encode_refusal};
use crate::output::SignalError;

const MAX_CANDIDATE_COUNT: usize = 64;
/// The limit for one link, so that replays through one relay displace no candidate of another.
const MAX_LINK_CANDIDATE_COUNT: usize = 16;
const CANDIDATE_TIMEOUT: Duration = Duration::from_secs(10);
/// The most first messages of one link that are processed in a second, for each known invite and for all others
/// together. They are counted before authentication, so a limit over all links would let one relay block the invite.
const MAX_HELLO_RATE: u32 = 20;

/// A session that waits for key confirmation. It affects nothing until then.
pub struct Candidate {
    pub session: Session,
    hello_id: HelloId,
    reply: Bytes,
    expiry: Instant,
}

type InviteTable = BTreeMap<InviteId, (Zeroizing<[u8; 32]>, UnixTime)>;

pub struct Listener {
    pub candidates: VecDeque<Candidate>,
    identity: Identity,
    /// `None` until the application has supplied them, so that no valid invite is refused as revoked.
    invites: Option<InviteTable>,
    /// The first messages since `rate_window_start`, by link and invite. `None` stands for all unknown invites.
    hello_counts: BTreeMap<(Option<u64>, Option<InviteId>), u32>,
    rate_window_start: Instant,
}

/// Returns the last token of `route`, which names the listener's own link. No relay can choose it.
fn get_link(route: &Route) -> Option<u64> {
    route.0.last().copied()
}

impl Listener {
    pub fn new(identity: Identity) -> Self {
        let (candidates, hello_counts) = Default::default();
        Self { candidates, identity, invites: None, hello_counts, rate_window_start: Instant::ZERO }
    }

    pub fn set_invites(&mut self, invites: InviteTable) {
        self.candidates.retain(|candidate| invites.contains_key(&candidate.session.invite));
        self.invites = Some(invites);
    }

    /// Returns the pre-shared key of `invite`, or why it is not valid at `wall`.
    pub fn check_invite(&self, invite: &InviteId, wall: UnixTime) -> Result<&[u8; 32], CallEnd> {
        let (psk, expiry) = self.invites.as_ref().and_then(|invites| invites.get(invite)).ok_or(CallEnd::Revoked)?;
        if wall < *expiry { Ok(psk) } else { Err(CallEnd::Expired) }
    }

    pub fn expire_candidates(&mut self, now: Instant) {
        while self.candidates.pop_front_if(|candidate| candidate.expiry <= now).is_some() {}
    }

    fn check_rate(&mut self, now: Instant, link: Option<u64>, invite: InviteId) -> Result<(), SignalError> {
        let is_known = self.invites.as_ref().ok_or(SignalError::OverLimit)?.contains_key(&invite);
        if now - self.rate_window_start >= Duration::from_secs(1) {
            self.rate_window_start = now;
            self.hello_counts.clear();
        }
        let count = self.hello_counts.entry((link, is_known.then_some(invite))).or_default();
        *count = count.saturating_add(1);
        if *count <= MAX_HELLO_RATE { Ok(()) } else { Err(SignalError::OverLimit) }
    }

    /// Answers or refuses a first message. `active_invite` is the invite of the current call.
    pub fn handle_hello(
        &mut self,
        now: Now,
        (invite, route): (InviteId, Route),
        message: &[u8],
        active_invite: Option<InviteId>,
        context: &mut Context,
    ) -> Result<(), SignalError> {
        let link = get_link(&route);
        self.check_rate(now.instant, link, invite)?;
        let hello_id = compute_hello_id(&invite, message);
        if let Some(candidate) = self.candidates.iter().find(|candidate| candidate.hello_id == hello_id) {
            context.output.push_encoded_signal(route, candidate.reply.clone());
            return Ok(());
        }
        let psk = match self.check_invite(&invite, now.wall) {
            Ok(psk) => psk,
            Err(reason) => {
                self.send_refusal(hello_id, route, reason, context);
                return Ok(());
            }
        };
        let pattern = Pattern::NkResponder { identity: &self.identity, psk: Some(psk) };
        let mut handshake = Handshake::new(pattern, &encode_prologue(&invite), &mut context.entropy);
        handshake.read_message(message).map_err(|_| SignalError::Unauthentic)?;
        if active_invite.is_some_and(|active_invite| active_invite != invite) {
            self.send_refusal(hello_id, route, CallEnd::Busy, context);
            return Ok(());
        }
        let message = handshake.write_message(&[]).map_err(|_| SignalError::Unauthentic)?;
        let reply = Bytes::from(codec::encode(&CallSignal::Reply { hello_id, handshake: &message }));
        context.output.push_encoded_signal(route.clone(), reply.clone());
        if let Some(index) = self.find_excess_candidate(link) {
            self.candidates.remove(index);
            context.output.counters.increment("unconfirmed_sessions_full");
        }
        let session = Session::new(now.instant, now.instant, false, (invite, route), &handshake.split(), context);
        self.candidates.push_back(Candidate { session, hello_id, reply, expiry: now.instant + CANDIDATE_TIMEOUT });
        Ok(())
    }

    /// Returns the index of the candidate that a new one from `link` displaces.
    fn find_excess_candidate(&self, link: Option<u64>) -> Option<usize> {
        let mut indices =
            (0..self.candidates.len()).filter(|index| get_link(&self.candidates[*index].session.route) == link);
        if indices.clone().count() >= MAX_LINK_CANDIDATE_COUNT {
            return indices.next();
        }
        (self.candidates.len() == MAX_CANDIDATE_COUNT).then_some(0)
    }

    fn send_refusal(&self, hello_id: HelloId, route: Route, reason: CallEnd, context: &mut Context) {
        let signature = self.identity.sign(REFUSAL_CONTEXT, &[&encode_refusal(&hello_id, reason)]);
        context.output.counters.increment("call_refused");
        context.output.push_signal(route, &CallSignal::Refusal { hello_id, reason, signature });
    }

    /// Returns the candidate `index`, and discards the others so that a delayed confirmation cannot undo the switch.
    pub fn take_candidate(&mut self, index: usize) -> Option<Session> {
        std::mem::take(&mut self.candidates).remove(index).map(|candidate| candidate.session)
    }
}
