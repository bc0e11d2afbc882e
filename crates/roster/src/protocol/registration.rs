//! The registration of a publisher's incarnation: read the highest from a majority, and write a higher one.
//!
//! The write supersedes nobody, because it can arrive late, or on a minority. The takeover happens when the publisher
//! completes the registration, for which its conditions must hold at that time. It goes live only once a majority has
//! stored that completion: viewers refuse its predecessor for good, so that must end whatever restarts.
//!
//! A publisher that waits for no other makes an **early** write of its Unix time, directly behind its hello and its read.
//! That counts only if a majority's replies show lower numbers. Otherwise the read has taken no longer.

use std::time::Duration;

use blindrelay_proto::{Delegated, Incarnation, Instant, Now, Signer, StreamId, TrustError, UnixTime, VerifyingKey};

use super::quorum::{SlotSet, get_majority};
use super::write::QuorumWrite;
use crate::message::{Batch, BootId, MembershipHash, PeerBoots, ProbeReply, Refusal, Request, Update, WriteTag};

/// A predecessor that died while it registered can leave a higher incarnation on a minority, so a registration that
/// meets one tries again. The limit keeps two live publishers from outbidding each other forever.
const MAX_ATTEMPT_COUNT: u64 = 3;
/// The nonce of an early write's request before the node has stated that it serves. [`QuorumWrite`] starts above it.
const EARLY_NONCE: u64 = 0;
/// A report of a vacancy counts for this long after it arrives.
const VACANCY_VALIDITY: Duration = Duration::from_millis(300);
/// A standby with a longer round trip would lack keys too, so it replaces only a publisher that the node no longer hears.
const MAX_REPLACING_ROUND_TRIP: Duration = Duration::from_millis(1700);
/// A node counts as reachable for this long after its reply.
const REPLY_VALIDITY: Duration = Duration::from_secs(1);
/// An attempt is withdrawn once the conditions of the takeover have not held for this long plus a round trip, in which
/// the lower standbys of a collision learn that they have lost.
const WITHDRAWAL_TIMEOUT: Duration = Duration::from_secs(1);
/// An incarnation number may exceed the Unix time by this much. The limit rises every second, so a stolen credential
/// cannot register a number that no later publisher can exceed.
const INCARNATION_NUMBER_MARGIN: u64 = 1 << 32;

/// Returns the highest number that a node stores at the time `wall`.
pub fn get_max_incarnation_number(wall: UnixTime) -> u64 {
    wall.0.saturating_add(INCARNATION_NUMBER_MARGIN)
}

/// When a publisher replaces the channel's current one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Takeover {
    /// At once.
    Immediate,
    /// Once a majority of the roster has not heard from the current one for 1 s. This makes a standby.
    AfterSilence,
    /// Like `AfterSilence`, but a publisher of media must also have stated its end.
    AfterEnd {
        /// The number of the owner's previous incarnation, or of one that it has agreed to replace, which is replaced at once while no other one is higher.
        predecessor_number: Option<u64>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RegistrationState {
    Pending,
    /// The takeover is irrevocable, and a majority has not confirmed its record yet.
    Completing,
    Registered(Incarnation),
    Superseded,
    /// Relays follow this higher incarnation, which the roster lacks.
    Outranked(Incarnation),
    Refused(Refusal),
}

struct Attempt {
    incarnation: Incarnation,
    /// The reservation, or in [`RegistrationState::Completing`] the completion.
    batch: Delegated<Batch>,
    write: QuorumWrite,
    /// When the conditions of the takeover last held.
    eligible_time: Instant,
    start_time: Instant,
    /// Present if it is the early write.
    early: Option<EarlyWrite>,
}

#[derive(Default)]
struct EarlyWrite {
    /// The nodes that were sent it with `EARLY_NONCE`, and those that have acknowledged that.
    sent: SlotSet,
    acknowledged: SlotSet,
    /// The nodes that have reported a lower number, and so have answered the read before they got the write.
    read: SlotSet,
}

impl Attempt {
    /// A reservation needs no second round, because the completion repeats its value.
    fn is_stored(&self, node_count: usize) -> bool {
        let Some(early) = &self.early else { return self.write.has_first_round() };
        let is_majority = |slots: SlotSet| slots.len() >= get_majority(node_count);
        is_majority(early.read) && (is_majority(early.acknowledged) || self.write.has_first_round())
    }

    /// Returns whether it is an early write whose number another key has, or that has overwritten the value to be read.
    /// A node of release 0.4.0 acknowledges the same number for a higher key.
    fn is_failed_early_write(&self, highest_foreign: Option<Incarnation>, node_count: usize) -> bool {
        self.early.is_some()
            && (highest_foreign.is_some_and(|foreign| foreign.number >= self.incarnation.number)
                || (self.write.has_first_round() && !self.is_stored(node_count)))
    }
}

pub struct Registration {
    signer: Signer,
    channel: StreamId,
    signing_key: VerifyingKey,
    membership: MembershipHash,
    node_count: usize,
    state: RegistrationState,
    /// The highest incarnation that a node has reported.
    highest: Option<Incarnation>,
    /// The same among those of other publishers.
    highest_foreign: Option<Incarnation>,
    /// The highest incarnation that a relay has announced, and when.
    announced: Option<(Incarnation, Instant)>,
    /// The nodes that have answered a probe that was sent after that announcement.
    replied: SlotSet,
    /// When the owner last allowed the takeover, and the nodes that have answered a probe of that time or later.
    takeover_time: Instant,
    current_reads: SlotSet,
    /// By slot, when the node's latest reply arrived, if that reported the channel as vacant.
    vacancy_times: Vec<Option<Instant>>,
    /// Whether the publisher sends test data, and so replaces no publisher of media.
    pub is_test_data: bool,
    /// The nodes whose latest reply reported no publisher of media.
    without_media: SlotSet,
    /// By slot, the incarnation of the node's latest reply. A reply from before the own write says nothing about a
    /// concurrent one.
    reported_incarnations: Vec<Option<Incarnation>>,
    /// By slot, when the node's latest reply arrived.
    reply_times: Vec<Option<Instant>>,
    /// That of the latest reply, up to `MAX_REPLACING_ROUND_TRIP`.
    round_trip: Duration,
    /// `None` while the owner does not allow the registration.
    takeover: Option<Takeover>,
    attempt: Option<Attempt>,
    /// The incarnation of the latest attempt that was withdrawn, if a majority had stored it.
    withdrawn: Option<Incarnation>,
    write_count: u64,
    /// The incarnation number of the latest write.
    written_number: u64,
    /// The attempts that have met a higher incarnation.
    conflict_count: u64,
}

impl Registration {
    pub fn new(
        signer: Signer,
        channel: StreamId,
        signing_key: VerifyingKey,
        membership: MembershipHash,
        node_count: usize,
    ) -> Self {
        Self {
            signer,
            channel,
            signing_key,
            membership,
            node_count,
            state: RegistrationState::Pending,
            replied: SlotSet::default(),
            takeover_time: Instant::ZERO,
            current_reads: SlotSet::default(),
            reported_incarnations: vec![None; node_count],
            highest: None,
            highest_foreign: None,
            announced: None,
            vacancy_times: vec![None; node_count],
            is_test_data: false,
            without_media: SlotSet::default(),
            reply_times: vec![None; node_count],
            round_trip: Duration::ZERO,
            takeover: None,
            attempt: None,
            withdrawn: None,
            write_count: 0,
            written_number: 0,
            conflict_count: 0,
        }
    }

    pub fn state(&self) -> RegistrationState {
        self.state
    }

    /// Returns whether the incarnation supersedes the lower ones, even if it may not go live yet.
    pub fn has_taken_over(&self) -> bool {
        matches!(self.state, RegistrationState::Completing | RegistrationState::Registered(_))
    }

    pub fn has_ended(&self) -> bool {
        self.state != RegistrationState::Pending && !self.has_taken_over()
    }

    /// Returns the incarnation that is registered or being written.
    pub fn get_incarnation(&self) -> Option<Incarnation> {
        match self.state {
            RegistrationState::Registered(incarnation) => Some(incarnation),
            _ => self.attempt.as_ref().map(|attempt| attempt.incarnation),
        }
    }

    /// Allows the registration to write.
    pub fn start(&mut self, now: Now, takeover: Takeover) {
        if self.takeover.replace(takeover) != Some(takeover) {
            (self.takeover_time, self.current_reads) = (now.instant, SlotSet::default());
        }
        self.start_early_write(now, takeover);
        self.update_attempt(now);
    }

    /// Starts the early write, unless `takeover` may wait for another publisher or a node has replied.
    pub fn start_early_write(&mut self, now: Now, takeover: Takeover) {
        let is_first = self.state == RegistrationState::Pending && self.write_count == 0;
        if is_first
            && takeover == Takeover::Immediate
            && !self.is_test_data
            && self.reply_times.iter().all(Option::is_none)
        {
            self.start_attempt(now);
            self.attempt.iter_mut().for_each(|attempt| attempt.early = Some(EarlyWrite::default()));
        }
    }

    /// Returns the early write once for the node in `slot`. A node that does not serve yet discards it, so
    /// [`poll_request`](Self::poll_request) repeats it.
    pub fn poll_early_request(&mut self, slot: usize) -> Option<Request> {
        let Attempt { early, batch, .. } = self.attempt.as_mut()?;
        early.as_mut().filter(|early| !early.sent.contains(slot))?.sent.set(slot, true);
        let tag = WriteTag { operation: self.write_count, nonce: EARLY_NONCE };
        Some(Request::Write { tag, batch: Box::new(batch.clone()) })
    }

    /// Keeps a pending registration from completing until the next [`start`](Self::start).
    pub fn suspend_takeover(&mut self) {
        self.takeover = None;
    }

    /// Records a relay's announcement of `incarnation`, whose publisher has therefore completed its registration.
    pub fn handle_announcement(&mut self, now: Now, incarnation: Incarnation) {
        if self.announced.is_none_or(|(announced, _)| announced < incarnation) {
            self.announced = Some((incarnation, now.instant));
            self.replied = SlotSet::default();
            self.update_state(now);
        }
    }

    /// Starts a pending registration, or the write of its completion, over with another membership.
    pub fn set_membership(&mut self, membership: MembershipHash, node_count: usize) {
        self.membership = membership;
        self.node_count = node_count;
        self.current_reads = SlotSet::default();
        self.replied = SlotSet::default();
        self.reported_incarnations = vec![None; node_count];
        self.vacancy_times = vec![None; node_count];
        self.without_media = SlotSet::default();
        self.reply_times = vec![None; node_count];
        if let Some(attempt) = self.attempt.take().filter(|_| self.has_taken_over()) {
            self.start_completion(attempt.start_time, attempt.incarnation);
        }
    }

    /// Reports that the node in `slot` may have missed the requests so far.
    pub fn handle_connection(&mut self, slot: usize) {
        if let Some(attempt) = &mut self.attempt {
            attempt.write.handle_connection(slot);
        }
    }

    /// Records the `reply` of the node in `slot` to the probe of `send_time`.
    pub fn handle_probe_reply(&mut self, now: Now, slot: usize, send_time: Instant, reply: &ProbeReply) {
        if self.announced.is_some_and(|(_, time)| time < send_time) {
            self.replied.set(slot, true);
        }
        if send_time >= self.takeover_time {
            self.current_reads.set(slot, true);
        }
        self.reply_times[slot] = Some(now.instant);
        self.round_trip = (now.instant - send_time).min(MAX_REPLACING_ROUND_TRIP);
        if reply.incarnation > self.highest.max(self.get_incarnation()) {
            // The earlier reports of a vacancy are about another publisher.
            self.vacancy_times.fill(None);
        }
        self.highest = self.highest.max(reply.incarnation);
        let foreign = reply.incarnation.filter(|incarnation| incarnation.signing_key != self.signing_key);
        self.highest_foreign = self.highest_foreign.max(foreign);
        self.reported_incarnations[slot] = reply.incarnation;
        if let Some(Attempt { incarnation, early: Some(early), .. }) = &mut self.attempt
            && reply.incarnation.is_none_or(|reported| reported.number < incarnation.number)
        {
            early.read.set(slot, true);
        }
        let is_no_better = reply.has_media && now.instant - send_time > MAX_REPLACING_ROUND_TRIP;
        self.vacancy_times[slot] = (reply.is_vacant && !is_no_better).then_some(now.instant);
        self.without_media.set(slot, !reply.has_media);
        self.update_state(now);
    }

    /// Starts, completes or withdraws an attempt, or decides what an announcement means for a registered incarnation.
    pub fn update_state(&mut self, now: Now) {
        match (self.state, self.announced) {
            (RegistrationState::Registered(own), Some((announced, _))) if own < announced => {
                let can_exceed = announced.number < get_max_incarnation_number(now.wall);
                if self.highest >= Some(announced) || !can_exceed || !self.is_roster_reachable(now.instant) {
                    self.finish(RegistrationState::Superseded);
                } else if self.replied.len() >= get_majority(self.node_count) {
                    // Every majority has a node that holds a successor, so this is a predecessor whose record was lost.
                    self.finish(RegistrationState::Outranked(announced));
                }
            }
            _ => self.update_attempt(now),
        }
    }

    fn is_roster_reachable(&self, now: Instant) -> bool {
        self.has_majority_since(now - REPLY_VALIDITY)
    }

    /// Returns whether the owner allows the registration, and a majority answers.
    pub fn is_ready(&self, now: Instant) -> bool {
        self.takeover.is_some() && self.is_roster_reachable(now)
    }

    /// Returns whether the registration waits for a majority to report that the channel has no publisher of media.
    pub fn is_yielding(&self) -> bool {
        let requires_end = self.is_test_data || (self.waits_for_end() && !self.is_immediate());
        requires_end && !self.has_taken_over() && !self.is_without_media()
    }

    pub fn waits_for_end(&self) -> bool {
        matches!(self.takeover, Some(Takeover::AfterEnd { .. }))
    }

    pub fn get_highest_foreign_number(&self) -> Option<u64> {
        self.highest_foreign.map(|incarnation| incarnation.number)
    }

    /// Returns whether the takeover waits for no other publisher.
    pub fn is_immediate(&self) -> bool {
        match self.takeover {
            Some(Takeover::AfterEnd { predecessor_number: Some(number) }) => {
                self.highest_foreign.is_some_and(|highest| highest.number == number)
            }
            takeover => takeover == Some(Takeover::Immediate),
        }
    }

    /// Returns whether a majority reports no publisher of media. A registered publisher gets that report after its end.
    pub fn is_without_media(&self) -> bool {
        self.without_media.len() >= get_majority(self.node_count)
    }

    /// Forgets the reports of `is_without_media`, which may precede the registration.
    pub fn discard_media_reports(&mut self) {
        self.without_media = SlotSet::default();
    }

    /// Returns whether a majority has replied after `time`.
    pub fn has_majority_since(&self, time: Instant) -> bool {
        self.reply_times.iter().filter(|reply_time| **reply_time > Some(time)).count() >= get_majority(self.node_count)
    }

    /// Returns whether a write that began before `time` still lacks a majority, as when their disks fail.
    pub fn has_pending_write_since(&self, time: Instant) -> bool {
        self.attempt.as_ref().is_some_and(|attempt| !attempt.is_stored(self.node_count) && attempt.start_time < time)
    }

    /// Returns whether the reservation is stored, but a node's latest reply is from before it.
    pub fn needs_probe(&self) -> bool {
        self.attempt.as_ref().is_some_and(|attempt| {
            !self.has_taken_over()
                && attempt.is_stored(self.node_count)
                && self.reported_incarnations.iter().any(|reported| *reported < Some(attempt.incarnation))
        })
    }

    /// Returns whether a majority has recently reported a vacancy together with at least `min_incarnation`.
    fn is_vacant(&self, now: Instant, min_incarnation: Option<Incarnation>) -> bool {
        let fresh_reports = self.vacancy_times.iter().enumerate().filter(|(slot, time)| {
            self.reported_incarnations[*slot] >= min_incarnation
                && time.is_some_and(|time| now < time + VACANCY_VALIDITY)
        });
        fresh_reports.count() >= get_majority(self.node_count)
    }

    fn update_attempt(&mut self, now: Now) {
        if self.state != RegistrationState::Pending {
            return;
        }
        // If another key has an attempt's number, a node reserves the next one for this publisher.
        if let Some(renumbered) =
            self.highest.filter(|it| it.signing_key == self.signing_key && it.number > self.written_number)
        {
            self.start_write(now.instant, renumbered, Update::Incarnation);
        }
        self.attempt.take_if(|attempt| attempt.is_failed_early_write(self.highest_foreign, self.node_count));
        if self.attempt.take_if(|attempt| Some(attempt.incarnation) < self.highest).is_some() {
            self.conflict_count += 1;
        }
        let is_immediate = self.is_immediate();
        let is_eligible =
            self.is_ready(now.instant) && !self.is_yielding() && (is_immediate || self.is_vacant(now.instant, None));
        if !is_eligible {
            if let Some(attempt) = self
                .attempt
                .take_if(|attempt| now.instant >= attempt.eligible_time + WITHDRAWAL_TIMEOUT + self.round_trip)
            {
                self.withdrawn = attempt.is_stored(self.node_count).then_some(attempt.incarnation);
            }
            return;
        }
        let can_complete = is_immediate || self.is_vacant(now.instant, self.get_incarnation());
        // The reservation would overwrite the number of a publisher that has replaced the predecessor since an older read.
        let needs_read =
            is_immediate && self.waits_for_end() && self.current_reads.len() < get_majority(self.node_count);
        match &mut self.attempt {
            None if needs_read => {}
            Some(attempt) if attempt.is_stored(self.node_count) && can_complete => {
                let incarnation = attempt.incarnation;
                self.state = RegistrationState::Completing;
                self.start_completion(now.instant, incarnation);
            }
            Some(attempt) => attempt.eligible_time = now.instant,
            None if is_immediate && self.conflict_count >= MAX_ATTEMPT_COUNT => {
                self.finish(RegistrationState::Superseded)
            }
            None => self.start_attempt(now),
        }
    }

    fn start_attempt(&mut self, now: Now) {
        let highest = self.highest.max(self.announced.map(|(announced, _)| announced));
        // Nodes acknowledge a reservation that they have stored without another fsync.
        if let Some(incarnation) = self.withdrawn.filter(|withdrawn| Some(*withdrawn) == highest) {
            return self.start_write(now.instant, incarnation, Update::Incarnation);
        }
        let Some(number) = highest.map_or(0, |highest| highest.number).checked_add(1) else {
            return self.finish(RegistrationState::Superseded);
        };
        // Relays and viewers remember incarnations that a roster has lost with its data. The clock exceeds those.
        let number = number.max(now.wall.0);
        self.start_write(now.instant, Incarnation { number, signing_key: self.signing_key }, Update::Incarnation);
    }

    fn start_completion(&mut self, now: Instant, incarnation: Incarnation) {
        let create_update = if self.is_test_data { Update::TestDataCompletion } else { Update::Completion };
        self.start_write(now, incarnation, create_update);
    }

    fn start_write(&mut self, now: Instant, incarnation: Incarnation, create_update: fn(Incarnation) -> Update) {
        let update = create_update(incarnation);
        let batch = self.signer.sign(Batch { membership: self.membership, channel: self.channel, update });
        let write = QuorumWrite::new(self.node_count);
        self.attempt = Some(Attempt { incarnation, batch, write, eligible_time: now, start_time: now, early: None });
        self.write_count += 1;
        self.written_number = incarnation.number;
    }

    pub fn handle_acknowledgement(&mut self, now: Now, slot: usize, tag: WriteTag, result: Result<BootId, Refusal>) {
        let Some(attempt) = self.attempt.as_mut().filter(|_| tag.operation == self.write_count) else { return };
        if let Some(early) = attempt.early.as_mut().filter(|_| tag.nonce == EARLY_NONCE) {
            early.acknowledged.set(slot, result.is_ok());
        }
        match attempt.write.handle_acknowledgement(slot, tag.nonce, result) {
            Some(Ok(())) if self.state == RegistrationState::Completing => {
                let incarnation = attempt.incarnation;
                self.finish(RegistrationState::Registered(incarnation));
            }
            None | Some(Ok(())) => self.update_attempt(now),
            // Nodes announce when they accept writes again, and close the link of an expired credential.
            Some(Err(Refusal::StorageFailed | Refusal::Untrusted(TrustError::Expired))) => {}
            Some(Err(refusal)) => self.finish(RegistrationState::Refused(refusal)),
        }
    }

    /// Like [`handle_acknowledgement`](Self::handle_acknowledgement) for a reply with the node's crash vector.
    pub fn handle_stored(&mut self, now: Now, slot: usize, tag: WriteTag, boot: BootId, peer_boots: PeerBoots) {
        if let Some(attempt) = self.attempt.as_mut().filter(|_| tag.operation == self.write_count) {
            attempt.write.record_peer_boots(slot, boot, peer_boots);
        }
        self.handle_acknowledgement(now, slot, tag, Ok(boot));
    }

    /// Ends in `state`.
    pub fn finish(&mut self, state: RegistrationState) {
        self.state = state;
        self.attempt = None;
    }

    pub fn poll_request(&mut self) -> Option<(usize, Request)> {
        let attempt = self.attempt.as_mut()?;
        attempt.write.poll_request(self.write_count, &attempt.batch)
    }
}

/// The only node is of release 0.4.0. It misses the read if it begins to serve after the hello.
#[test]
fn early_write_takes_no_number_that_a_node_acknowledges_for_a_second_key() {
    use blindrelay_proto::{Entropy, Identity, Role};

    for has_read in [true, false] {
        let (now, channel) = (Now { instant: Instant::from_micros(10_000_000), wall: UnixTime(7) }, StreamId([1; 16]));
        let identity = Identity::generate(&mut Entropy::from_seed(1));
        let signer = Signer::issue(&identity, identity.clone(), Role::Publisher(channel), UnixTime(u64::MAX));
        let mut registration = Registration::new(signer, channel, VerifyingKey([2; 32]), MembershipHash([0; 16]), 1);
        let create_reply = |incarnation| ProbeReply {
            nonce: 0,
            manifest: Default::default(),
            incarnation: Some(incarnation),
            is_vacant: false,
            has_media: true,
            is_superseded: false,
            page: None,
        };
        let mut stored = Incarnation { number: 7, signing_key: VerifyingKey([1; 32]) };
        registration.start(now, Takeover::Immediate);
        let mut requests = Vec::from_iter(registration.poll_early_request(0).filter(|_| has_read));
        if has_read {
            registration.handle_probe_reply(now, 0, now.instant, &create_reply(stored));
        }
        for _ in 0..10 {
            requests.extend(registration.poll_request().map(|(_, request)| request));
            for request in requests.drain(..) {
                let (Request::Write { tag, .. } | Request::Confirm { tag }) = request else { panic!("{request:?}") };
                stored = stored.max(registration.get_incarnation().unwrap());
                registration.handle_acknowledgement(now, 0, tag, Ok(BootId([0; 16])));
            }
            registration.handle_probe_reply(now, 0, now.instant, &create_reply(stored));
        }
        let expected = Incarnation { number: 8, signing_key: VerifyingKey([2; 32]) };
        assert_eq!(registration.state(), RegistrationState::Registered(expected), "has_read = {has_read}");
    }
}

#[test]
fn successor_replaces_its_predecessor_only_after_a_read_that_follows_its_start() {
    use blindrelay_proto::{Entropy, Identity, Role};

    for (current_number, expects_write) in [(3, true), (7, false)] {
        let create_now = |time_ms: u64| Now { instant: Instant::from_micros(time_ms * 1000), wall: UnixTime(7) };
        let (channel, identity) = (StreamId([1; 16]), Identity::generate(&mut Entropy::from_seed(1)));
        let signer = Signer::issue(&identity, identity.clone(), Role::Publisher(channel), UnixTime(u64::MAX));
        let mut registration = Registration::new(signer, channel, VerifyingKey([2; 32]), MembershipHash([0; 16]), 1);
        let create_reply = |number| ProbeReply {
            nonce: 0,
            manifest: Default::default(),
            incarnation: Some(Incarnation { number, signing_key: VerifyingKey([1; 32]) }),
            is_vacant: false,
            has_media: true,
            is_superseded: false,
            page: None,
        };
        let [before, start, after] = [10_000, 10_050, 10_100].map(create_now);
        registration.handle_probe_reply(before, 0, before.instant, &create_reply(3));
        registration.start(start, Takeover::AfterEnd { predecessor_number: Some(3) });
        registration.handle_probe_reply(start, 0, before.instant, &create_reply(3));
        assert!(registration.poll_request().is_none());
        registration.handle_probe_reply(after, 0, after.instant, &create_reply(current_number));
        assert_eq!(registration.poll_request().is_some(), expects_write, "current_number = {current_number}");
    }
}
