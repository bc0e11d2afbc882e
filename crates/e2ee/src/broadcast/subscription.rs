//! A viewer's state for one incarnation of the publisher: the frame keys, the bound on frame ages, and the waiting frames.

use std::ops::Range;
use std::time::Duration;

use blindrelay_proto::clock_proof::ClockProof;
use blindrelay_proto::key_update::KeySlice;
use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{Bundle, Counters, Delegated, Instant, KeyCursor, Now, StreamHeader};
use bytes::Bytes;

use super::backlog::{Backlog, FrameKeys, Progress, release_frames};
use super::clock_requests::{ClockQuery, ClockRequests};
use super::context::{Context, ReceiverEvent};
use super::key_sources::KeySources;
use super::limits::{FRESHNESS_WINDOW, MAX_KEY_WAIT};
use super::path::SliceError;
use super::session::{Session, SessionEvent};
use super::signal::{Grant, PublisherSignal, Refusal, ViewerMessage};
use crate::anchor::Anchor;
use crate::epoch::{Epoch, derive_generation_secret};
use crate::frame::BundleError;
use crate::gap_counter::GapCounter;
use crate::opener::FrameOpener;
use crate::output::SignalError;

/// A viewer challenges the publisher when the bound on a frame's age exceeds a value in this range, about every 30 s.
/// It is drawn at random, so that the challenges of a crowd do not coincide.
const CHALLENGE_AGE_RANGE_MS: Range<u64> = 4000..6500;
/// A viewer challenges at least this often at any clock rates, because a publisher takes a long silence for an exit.
const MAX_CHALLENGE_INTERVAL: Duration = Duration::from_secs(50);
/// How long frames wait for a tighter anchor. It covers the round trip to the publisher, and delays fresher frames.
const ANCHOR_TIMEOUT: Duration = Duration::from_millis(800);
/// A frame that waits for its key causes a clock request this long before only the loosening of its bound makes it stale.
const CLOCK_REQUEST_LEAD: Duration = Duration::from_secs(2);

/// What exists once the viewer has a key, and the publisher's answer to a request of its own (I7).
struct Reader {
    keys: FrameKeys,
    /// When the newest challenge or clock request was sent.
    challenged_at: Instant,
    /// Until when frames wait for the answer to a challenge, because the anchor is too loose for one of them.
    anchor_deadline: Option<Instant>,
    /// How long the first request waited for its answer, or zero once a later one has been answered.
    request_delay: Duration,
}

impl Reader {
    /// Returns whether frames wait for the publisher's answer, which decides whether they are fresh.
    fn awaits_clock(&self) -> bool {
        self.anchor_deadline.is_some() || self.keys.opener.awaits_answer()
    }

    /// Returns the keys, if frames may be opened.
    fn get_keys(&mut self) -> Option<&mut FrameKeys> {
        (!self.awaits_clock()).then_some(&mut self.keys)
    }
}

pub struct Subscription {
    pub header: StreamHeader,
    /// `header` with the credential whose revocation ends this subscription.
    pub signed_header: Delegated<StreamHeader>,
    /// The session with the embedded distributor, while the viewer uses that.
    session: Option<Box<Session>>,
    pub clock_requests: ClockRequests,
    /// The send time of a clock request and the timestamp of its proof, if that has arrived before any key.
    early_proof: Option<(Instant, u64)>,
    /// Whether clock requests have long had no proof, and there is no session for a challenge.
    lacks_proof: bool,
    reader: Option<Reader>,
    /// The gap counter until the admission moves it to the opener.
    initial_gaps: GapCounter,
    /// Whether the publisher has signed the end of the broadcast.
    has_ended: bool,
    /// Whether the frames before that end were reported as missing, so that none may follow from a slower relay.
    has_final_gap: bool,
    backlog: Backlog,
}

impl Subscription {
    /// `signed_header` must have been verified. `is_successor` states that the viewer followed an earlier incarnation,
    /// so that frames before its first one count as missing.
    pub fn new(signed_header: Delegated<StreamHeader>, is_successor: bool, clock_requests: ClockRequests) -> Self {
        let header = signed_header.get_unverified().clone();
        Self {
            header,
            signed_header,
            session: None,
            clock_requests,
            early_proof: None,
            lacks_proof: false,
            reader: None,
            initial_gaps: if is_successor { GapCounter::from_start() } else { GapCounter::default() },
            has_ended: false,
            has_final_gap: false,
            backlog: Backlog::default(),
        }
    }

    /// Erases the keys, and counts the frames that still wait for one.
    pub fn discard(mut self: Box<Self>, counters: &mut Counters) {
        std::mem::take(&mut self.backlog).discard(counters);
    }

    /// Starts or ends the session with the embedded distributor.
    pub fn set_embedded(&mut self, now: Instant, is_used: bool, context: &mut Context) {
        if is_used {
            self.session
                .get_or_insert_with(|| Box::new(Session::new(self.header.clone(), None, Instant::ZERO, context)));
        } else if let Some(mut session) = self.session.take() {
            session.send_message(now, &ViewerMessage::Leave, context);
        }
    }

    /// Returns the session with the embedded distributor, if that has admitted the viewer.
    fn get_admitted_session(session: &mut Option<Box<Session>>) -> Option<&mut Session> {
        session.as_deref_mut().filter(|session| session.get_cursor().is_some())
    }

    pub fn get_session(&mut self) -> Option<&mut Session> {
        self.session.as_deref_mut()
    }

    /// Returns the cursor of the embedded distributor's updates.
    pub fn get_cursor(&self) -> Option<KeyCursor> {
        self.session.as_ref()?.get_cursor()
    }

    /// Returns the first generation that the viewer lacks, once it can read this incarnation.
    pub fn get_next_generation(&self) -> Option<u64> {
        self.reader.as_ref().map(|reader| reader.keys.next_generation)
    }

    /// Returns whether a key is missing for `bundle`, the newest one, once the viewer can read this incarnation.
    pub fn lacks_key(&self, bundle: &Bundle<'_>) -> Option<bool> {
        let next_generation = self.get_next_generation()?;
        // With external distributors, a bundle's generation counts only the embedded one's updates.
        Some(match self.header.get_distribution() {
            Some(_) => self.get_key_wait_start().is_some(),
            None => next_generation <= bundle.generation,
        })
    }

    /// Returns how long a frame waits for its key. A change of the distributor can include an outage of the roster.
    fn get_max_key_wait(&self) -> Duration {
        if self.header.get_distribution().is_some() { FRESHNESS_WINDOW } else { MAX_KEY_WAIT }
    }

    /// Returns since when a frame has waited for its key.
    fn get_key_wait_start(&self) -> Option<Instant> {
        self.backlog.get_first_arrival().filter(|_| self.get_anchor_deadline().is_none())
    }

    pub fn get_gap_counter(&mut self) -> &mut GapCounter {
        self.reader.as_mut().map_or(&mut self.initial_gaps, |reader| &mut reader.keys.opener.gaps)
    }

    /// Reports the frames that an ended broadcast lacks, once none waits for a key.
    fn report_final_gap(&mut self, context: &mut Context) {
        if self.has_ended
            && self.backlog.get_first_arrival().is_none()
            && let Some(gap) = self.get_gap_counter().take_final_gap()
        {
            self.has_final_gap = true;
            context.output.push_event(ReceiverEvent::Gap(gap));
        }
    }

    pub fn has_accepted_frame(&self) -> bool {
        self.reader.as_ref().is_some_and(|reader| reader.keys.opener.has_accepted_frame())
    }

    /// Returns whether the publisher reports a queue in which this viewer's hello may still be waiting.
    pub fn is_waiting_in_queue(&self, now: Instant) -> bool {
        self.session.as_ref().is_some_and(|session| session.is_waiting_in_queue(now))
    }

    pub fn lacks_answer(&self) -> bool {
        self.lacks_proof || self.session.as_ref().is_some_and(|session| session.lacks_answer())
    }

    /// Processes a `signal` of the embedded distributor, and returns the refusal if it is a final one.
    pub fn handle_signal(
        &mut self,
        now: Now,
        signal: PublisherSignal<'_>,
        context: &mut Context,
    ) -> Result<Option<Refusal>, SignalError> {
        match self.session.as_mut().ok_or(SignalError::Unauthentic)?.handle_signal(now, signal, context)? {
            Some(SessionEvent::Granted { grant, sent_at, .. }) => {
                self.handle_grant(now.instant, grant, sent_at, context)
            }
            Some(SessionEvent::Answered { sent_at, timestamp_ms }) => {
                self.record_answer(now.instant, sent_at, timestamp_ms, context)
            }
            Some(SessionEvent::Refused(refusal)) => return Ok(Some(refusal)),
            None => {}
        }
        Ok(None)
    }

    pub fn handle_clock_proof(
        &mut self,
        now: Instant,
        proof: &ClockProof,
        context: &mut Context,
    ) -> Result<(), SignalError> {
        let sent_at = self.clock_requests.accept_proof(proof, &self.header).ok_or(SignalError::Unauthentic)?;
        self.record_answer(now, sent_at, proof.timestamp_ms, context);
        Ok(())
    }

    /// Records that the publisher's clock read `timestamp_ms` no earlier than `sent_at`.
    fn record_answer(&mut self, now: Instant, sent_at: Instant, timestamp_ms: u64, context: &mut Context) {
        self.lacks_proof = false;
        let Some(reader) = &mut self.reader else {
            self.early_proof = Some((sent_at, timestamp_ms));
            return self.clock_requests.stop_requests();
        };
        reader.keys.opener.record_answer(now, sent_at, timestamp_ms);
        reader.anchor_deadline = None;
        reader.request_delay = Duration::ZERO;
        // The answer to a request from before a suspension does not bound the timestamp of its end.
        let awaits_answer = reader.keys.opener.awaits_answer();
        if !awaits_answer {
            self.clock_requests.stop_requests();
        }
        self.session.iter_mut().for_each(|session| session.record_answer(awaits_answer));
        self.release_backlog(now, context);
    }

    fn release_backlog(&mut self, now: Instant, context: &mut Context) {
        if let Some(keys) = self.reader.as_mut().and_then(Reader::get_keys) {
            self.backlog.release(now, keys, &mut context.output);
        }
        self.report_final_gap(context);
    }

    /// Returns an opener that is anchored at the publisher's `timestamp_ms`, the answer to a request of `sent_at`. An
    /// earlier run may have accepted the frames below `first_timestamp_ms`, and those sealed before `earlier_run_end`.
    fn create_keys(
        &mut self,
        now: Instant,
        (sent_at, timestamp_ms): (Instant, u64),
        first_timestamp_ms: u64,
        earlier_run_end: Option<Instant>,
        context: &mut Context,
    ) -> FrameKeys {
        let incarnation = self.header.incarnation;
        let Range { start, end } = CHALLENGE_AGE_RANGE_MS;
        let challenge_age = Duration::from_millis(start + context.entropy.generate_u64() % (end - start));
        let anchor = Anchor::new(now, FRESHNESS_WINDOW, challenge_age, sent_at, timestamp_ms);
        let position = context.initial_position.filter(|position| position.incarnation == incarnation);
        let last_counter = position.map(|position| position.counter);
        let mut opener = FrameOpener::new(context.create_auditor(&self.header), anchor, incarnation, last_counter);
        opener.first_timestamp_ms = first_timestamp_ms;
        if let Some(end) = context.resumed_at.max(earlier_run_end) {
            opener.record_suspension(end);
        }
        opener.gaps = std::mem::take(&mut self.initial_gaps);
        let gap_origin = context.gap_origin.take_if(|position| position.incarnation == incarnation);
        if gap_origin.is_some() || last_counter.is_some() || first_timestamp_ms > 0 || earlier_run_end.is_some() {
            opener.gaps.record_earlier_run(gap_origin.and_then(|position| position.frame_counts));
        }
        FrameKeys::new(opener)
    }

    /// Reads with `keys` from now on. The publisher has answered a request of `sent_at` with `timestamp_ms`.
    fn start_reader(
        &mut self,
        now: Instant,
        mut keys: FrameKeys,
        (sent_at, timestamp_ms): (Instant, u64),
        context: &mut Context,
    ) {
        keys.opener.record_answer(now, sent_at, timestamp_ms);
        let request_delay = now - sent_at;
        let anchor_deadline = (self.backlog.find_newest_keyframe())
            .filter(|bundle| keys.opener.has_doubtful_frame(now, bundle, request_delay))
            .map(|_| now + ANCHOR_TIMEOUT);
        self.reader = Some(Reader { keys, challenged_at: now, anchor_deadline, request_delay });
        self.lacks_proof = false;
        context.output.push_event(ReceiverEvent::Admitted);
    }

    fn handle_grant(&mut self, now: Instant, grant: Grant, sent_at: Instant, context: &mut Context) {
        let answer = (sent_at, grant.timestamp_ms);
        let mut keys = (self.reader.take().map(|reader| reader.keys))
            .unwrap_or_else(|| self.create_keys(now, answer, grant.first_timestamp_ms, None, context));
        grant.keys.list_epochs().into_iter().for_each(|epoch| keys.insert_epoch(epoch));
        if self.header.get_distribution().is_none() {
            keys.next_generation = grant.cursor.next_generation;
        }
        self.start_reader(now, keys, answer, context);
        self.release_backlog(now, context);
    }

    /// Turns this incarnation's shares in `sources` into keys, once the publisher has proved its clock.
    pub fn take_shares(&mut self, now: Instant, sources: &mut KeySources, context: &mut Context) {
        let mut has_new_key = false;
        while (self.reader.is_some() || self.early_proof.is_some())
            && let Some((label, share)) = sources.take_share(self.header.incarnation.number)
        {
            if let Some(answer) = self.early_proof.take().filter(|_| self.reader.is_none()) {
                let earlier_run_end = context.earlier_run_end.filter(|_| context.get_earlier_run(now).needs_bound());
                let keys = self.create_keys(now, answer, 0, earlier_run_end, context);
                self.start_reader(now, keys, answer, context);
            }
            if let (Some(reader), Some(channel_secret)) = (&mut self.reader, &context.channel_secret) {
                let secret = derive_generation_secret(&share, channel_secret, &self.header.channel, label);
                reader.keys.insert_epoch(Epoch::from_generation(label.generation, &*secret));
                reader.keys.has_shares = true;
                has_new_key = true;
            }
        }
        if has_new_key {
            self.release_backlog(now, context);
        }
        if let Some(generation) = self.reader.as_mut().and_then(|reader| reader.keys.wrong_generation.take()) {
            sources.handle_wrong_share(now, generation, context);
        }
    }

    /// Applies a `slice` of the embedded distributor.
    pub fn handle_slice(
        &mut self,
        now: Instant,
        slice: &KeySlice<'_>,
        context: &mut Context,
    ) -> Result<(), SliceError> {
        let (Some(session), Some(reader)) = (&mut self.session, &mut self.reader) else { return Ok(()) };
        let (previous_cursor, has_labels) = (session.get_cursor(), self.header.get_distribution().is_some());
        let result = session.handle_slice(now, slice, context, |unwrapped| {
            let generation =
                if has_labels { unwrapped.label.map(|it| it.generation) } else { Some(unwrapped.generation) };
            if let Some(generation) = generation {
                reader.keys.insert_epoch(Epoch::from_generation(generation, &*unwrapped.secret));
            }
        });
        if session.get_cursor() != previous_cursor {
            self.release_backlog(now, context);
        }
        result
    }

    /// Releases the frames of the authentic `bundle`, or keeps it until their keys arrive.
    pub fn accept_bundle(
        &mut self,
        now: Instant,
        bundle: &Bundle<'_>,
        bytes: &Bytes,
        context: &mut Context,
    ) -> Result<(), BundleError> {
        if self.has_final_gap && !bundle.frames.is_empty() {
            return Err(BundleError::Stale);
        }
        self.clock_requests.record_bundle();
        self.get_gap_counter().record_bundle(now, bundle, context.is_video_declined);
        // The end of a broadcast is true at any age. A merged bundle has the heartbeat of its last part.
        let mut session = Self::get_admitted_session(&mut self.session);
        if let (Some(heartbeat), Some(Reader { keys, request_delay, .. })) = (bundle.heartbeat, &mut self.reader)
            && !heartbeat.has_ended
            && !keys.opener.anchor.check_freshness(now, heartbeat.timestamp_ms)
            && !keys.opener.has_doubtful_frame(now, bundle, *request_delay)
        {
            // A challenge is answered sooner than requests that the publisher ignores.
            if let Some(session) = session.filter(|_| !self.clock_requests.has_proof())
                && keys.opener.anchor.try_challenge(now)
            {
                session.request_challenge();
            }
            return Err(BundleError::Stale);
        }
        // Of the frames from before its start, a joiner needs only a keyframe.
        if let Some(reader) = &mut self.reader
            && (reader.keys.opener.has_accepted_frame() || bundle.has_keyframe())
            && reader.keys.opener.has_doubtful_frame(now, bundle, reader.request_delay)
            && (session.as_ref().is_some_and(|session| session.is_challenging())
                || self.clock_requests.get_deadline().is_some()
                || reader.keys.opener.anchor.try_challenge(now))
        {
            reader.anchor_deadline.get_or_insert(now + ANCHOR_TIMEOUT);
            match session.take_if(|_| !self.clock_requests.has_proof()) {
                Some(session) => session.request_challenge(),
                None => self.clock_requests.start_requests(),
            }
        }
        self.session.iter_mut().for_each(|session| session.record_bundle(now, bundle));
        let keys = self.reader.as_mut().and_then(Reader::get_keys);
        match keys {
            Some(keys) if self.backlog.get_first_arrival().is_none() => {
                match release_frames(now, bundle, 0, keys, &mut context.output) {
                    Progress::Finished { is_stale: true } if !bundle.is_final() => return Err(BundleError::Stale),
                    Progress::Finished { .. } => {}
                    Progress::Blocked { frame_index } => self.backlog.insert(now, bundle, bytes.clone(), frame_index),
                }
            }
            keys => {
                self.backlog.insert(now, bundle, bytes.clone(), 0);
                if let Some(keys) = keys {
                    self.backlog.release(now, keys, &mut context.output);
                }
            }
        }
        self.backlog.enforce_limits(now, self.get_max_key_wait(), &mut context.output.counters);
        self.request_clock_for_backlog(now);
        self.has_ended |= bundle.is_final();
        self.report_final_gap(context);
        // A relay that withholds the answer must not seem to make progress.
        if self.awaits_clock() && !bundle.is_final() { Err(BundleError::Stale) } else { Ok(()) }
    }

    /// Keeps the bound tight for the frames that wait for a share, which comes without the publisher's timestamp.
    fn request_clock_for_backlog(&mut self, now: Instant) {
        if let Some(Reader { keys, request_delay, .. }) = &mut self.reader
            && self.header.get_distribution().is_some()
            && let Some(bundle) = self.backlog.get_first_bundle_before(now - ANCHOR_TIMEOUT)
            && keys.opener.has_doubtful_frame(now + CLOCK_REQUEST_LEAD, &bundle, *request_delay)
            && keys.opener.anchor.try_challenge(now)
        {
            self.clock_requests.start_requests();
        }
    }

    fn awaits_clock(&self) -> bool {
        self.reader.as_ref().is_some_and(Reader::awaits_clock)
    }

    fn get_anchor_deadline(&self) -> Option<Instant> {
        self.reader.as_ref()?.anchor_deadline
    }

    /// Makes the pending request due, or else a challenge, which gives the publisher the new return route.
    /// A publisher that sends proofs has no room for the challenges of a failed relay's audience.
    pub fn handle_path_change(&mut self) {
        let Some(session) = &mut self.session else { return self.clock_requests.restart_requests() };
        if !session.restart_hello() && (session.is_challenging() || !self.clock_requests.has_proof()) {
            session.restart_challenge();
        }
    }

    pub fn record_suspension(&mut self, resumed_at: Instant) {
        if let Some(reader) = &mut self.reader {
            reader.keys.opener.record_suspension(resumed_at);
            match Self::get_admitted_session(&mut self.session) {
                Some(session) => session.restart_challenge(),
                None => {
                    self.clock_requests.start_requests();
                    self.clock_requests.restart_requests();
                }
            }
        }
    }

    /// Sends the requests that are due. `has_external_source` states that keys may come without a grant of the publisher.
    pub fn advance(&mut self, now: Instant, has_external_source: bool, context: &mut Context) {
        if let Some(reader) = &mut self.reader
            && reader.anchor_deadline.take_if(|deadline| *deadline <= now).is_some()
        {
            self.release_backlog(now, context);
        }
        self.backlog.enforce_limits(now, self.get_max_key_wait(), &mut context.output.counters);
        self.report_final_gap(context);
        let key_wait_start = self.get_key_wait_start();
        let awaits_answer = self.reader.as_ref().is_some_and(|reader| reader.keys.opener.awaits_answer());
        if let Some(session) = &mut self.session {
            session.check_membership(now, key_wait_start, awaits_answer, context);
            session.send_due_hello(now, self.reader.is_some(), context);
        }
        let mut session = Self::get_admitted_session(&mut self.session);
        let needs_proof = match &mut self.reader {
            None => has_external_source && self.early_proof.is_none(),
            Some(reader) => {
                reader.keys.opener.anchor.poll_challenge(now)
                    || now >= reader.challenged_at + MAX_CHALLENGE_INTERVAL
                    || (session.is_none() && (awaits_answer || reader.anchor_deadline.is_some()))
            }
        };
        if needs_proof {
            self.clock_requests.start_requests();
        }
        let query = self.clock_requests.poll_query(now);
        match (&query, &mut session) {
            (Some(ClockQuery::Challenge), Some(session)) => session.request_challenge(),
            (Some(ClockQuery::Challenge), None) => {
                self.lacks_proof = true;
                self.clock_requests.start_requests();
            }
            _ => {}
        }
        // A challenge may lack its answer because challenges fill the publisher's link.
        let repeats_challenge = session.as_ref().is_some_and(|session| session.repeats_challenge(now));
        let sends_request = matches!(query, Some(ClockQuery::Request)) || repeats_challenge;
        if sends_request {
            context.clock_request = Some(self.clock_requests.create_nonce(now, &mut context.entropy));
        }
        let sends_challenge = session.is_some_and(|session| session.send_due_challenge(now, context));
        if let Some(reader) = self.reader.as_mut().filter(|_| sends_request || sends_challenge) {
            reader.challenged_at = now;
        }
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        find_earliest([
            self.session.as_ref().and_then(|session| session.poll_timeout(self.get_key_wait_start())),
            self.reader.as_ref().and_then(|reader| reader.keys.opener.anchor.get_challenge_deadline()),
            self.get_anchor_deadline(),
            // With a session, the retries of challenges suffice.
            self.clock_requests.get_deadline().filter(|_| self.get_cursor().is_none()),
        ])
    }
}
