//! A viewer's choice among the distributors of a broadcast.
//!
//! Its **sources** are its three best external distributors, and then the embedded one. It opens them in that order
//! while bundles arrive without new generations, and leaves the worse ones once a better one has delivered for a while. So
//! the devices of a ticket meet at one distributor, and the publisher serves only those that nobody else can.
//!
//! Each change costs a handshake and a claim at the roster. So a viewer keeps its sessions while its sources take turns
//! to stall, and it stays with a late source while the publisher states that the others are late too.

use std::collections::VecDeque;
use std::time::Duration;

use blindrelay_proto::distribution::{Distribution, Health, HealthSet, PublisherOutage, ShareLabel};
use blindrelay_proto::key_update::KeySlice;
use blindrelay_proto::time::{MAX_CLOCK_RATE, MIN_CLOCK_RATE};
use blindrelay_proto::timeouts::MAX_ROUND_TRIP;
use blindrelay_proto::{Bundle, Delegated, DistributorId, Instant, KeyCursor, Now, StreamHeader, Trust};

use super::context::{Context, KeyStreamRequest};
use super::offer::SHARE_LIFETIME;
use super::outage_clock::OutageClock;
use super::path::SliceError;
use super::session::{Session, SessionEvent};
use super::signal::{Grant, GrantedKeys, PublisherSignal, Refusal, ViewerMessage};
use crate::output::SignalError;
use crate::wrap::SecretKey;

/// The second source is opened after this much time with bundles and without a new generation. A generation comes every
/// 500 ms, and the last one lasts for about 2.3 s.
const SOURCE_TIMEOUT: Duration = Duration::from_millis(1200);
/// An alternative gets this long for its header, and again for its reply. Each takes one round trip, and a distributor that
/// needs longer reports its queue. So the embedded one opens about 3 s after the last generation, which lasts 1 to 2.3 s.
const ALTERNATIVE_TIMEOUT: Duration = MAX_ROUND_TRIP.saturating_add(Duration::from_millis(300));
/// The timeout while the only alternatives to a late source are late too. One that is not silent stores a generation sooner than this.
const LATE_SOURCE_TIMEOUT: Duration = Duration::from_secs(3);
/// A longer time between two bundles is a fault of the relay or the publisher, and counts only this much.
const MAX_BUNDLE_GAP: Duration = Duration::from_millis(300);
/// Relays' reports of a stall open at most one source in this time.
const STALL_HINT_INTERVAL: Duration = Duration::from_millis(250);
/// A relay that has refused a key stream, as for a distributor that its manifest lacks, opens it only at another request.
const FOLLOW_RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// The viewers that return to a distributor spread their hellos and leave signals over this many milliseconds.
const RETURN_PERIOD_MS: u64 = 10_000;
/// The worse sources stay open until the current one has missed no generation for this long, plus a random part of
/// `RETURN_PERIOD_MS`.
const MIN_FALLBACK_DURATION: Duration = Duration::from_secs(5);
/// The most shares that wait for their incarnation's header and clock proof.
const MAX_SHARE_COUNT: usize = 128;

/// An external distributor whose key stream is open.
struct Source {
    id: DistributorId,
    /// The verified header of its newest incarnation, and the session with that.
    incarnation: Option<Box<(Delegated<StreamHeader>, Session)>>,
    /// Whether the relay states that the key stream does not arrive.
    is_stalled: bool,
    /// Whether it gets no signals, because it is silent, or is late and has a better alternative.
    is_skipped: bool,
}

impl Source {
    fn session(&self) -> Option<&Session> {
        self.incarnation.as_deref().map(|(_, session)| session)
    }

    fn session_mut(&mut self) -> Option<&mut Session> {
        self.incarnation.as_deref_mut().map(|(_, session)| session)
    }

    fn get_cursor(&self) -> Option<KeyCursor> {
        self.session()?.get_cursor()
    }

    fn close(mut self, now: Instant, context: &mut Context) {
        if let Some(session) = self.session_mut() {
            session.send_message(now, &ViewerMessage::Leave, context);
        }
        context.push_request(self.id, KeyStreamRequest::Close);
    }
}

#[derive(Default)]
pub struct KeySources {
    /// The external distributors, best first. The embedded one has the rank after them.
    ranking: Vec<DistributorId>,
    /// By rank, or empty before the first bundle.
    health: Vec<Health>,
    /// The first of `ranking`.
    sources: Vec<Source>,
    /// Whether all external sources are open and have failed.
    has_exhausted_ranking: bool,
    /// The rank of the best source that has delivered one of the newest two generations.
    current_rank: usize,
    /// Whether that source has delivered the newest generation.
    is_current_up_to_date: bool,
    /// Whether no source has delivered since the last one was opened.
    is_searching: bool,
    /// When the sources after `current_rank` are closed.
    fallback_end: Instant,
    /// The followed incarnation of the publisher, and the newest generation that a source has delivered of it.
    newest: Option<ShareLabel>,
    /// For how long bundles have arrived since that delivery, since the last source was opened, or since its header.
    wait: Duration,
    last_bundle_at: Option<Instant>,
    next_hint_time: Instant,
    /// When the stalled key streams are requested again, if there are any.
    next_follow_time: Option<Instant>,
    outage_clock: OutageClock,
    /// The shares that no subscription has taken, with their arrival. They are boxed so that no move leaves a copy.
    shares: VecDeque<(Instant, ShareLabel, Box<SecretKey>)>,
}

impl KeySources {
    pub fn uses_embedded(&self) -> bool {
        self.has_exhausted_ranking || self.ranking.is_empty()
    }

    /// Iterates over the open key streams, each with the cursor of its session.
    pub fn iterate_streams(&self) -> impl Iterator<Item = (DistributorId, Option<KeyCursor>)> {
        self.sources.iter().map(|source| (source.id, source.get_cursor()))
    }

    /// Returns the external distributor that supplies the keys, if one does.
    pub fn get_current(&self) -> Option<DistributorId> {
        self.sources.get(self.current_rank).filter(|source| source.get_cursor().is_some()).map(|source| source.id)
    }

    pub fn get_current_session(&mut self) -> Option<&mut Session> {
        self.sources.get_mut(self.current_rank)?.session_mut()
    }

    pub fn is_waiting_in_queue(&self, now: Instant) -> bool {
        self.sources.iter().filter_map(Source::session).any(|session| session.is_waiting_in_queue(now))
    }

    fn get_health(&self, rank: usize) -> Health {
        self.health.get(rank).copied().unwrap_or(Health::OnTime)
    }

    /// Returns whether a source that has admitted the viewer is neither late nor stalled.
    pub fn has_working_session(&self) -> bool {
        (self.sources.iter().enumerate())
            .any(|(rank, it)| it.get_cursor().is_some() && !it.is_stalled && self.get_health(rank) == Health::OnTime)
    }

    /// Returns whether the publisher states that every open source is late, so that no relay can have their keys.
    pub fn are_open_sources_late(&self) -> bool {
        !self.uses_embedded() && (0..self.sources.len()).all(|rank| self.get_health(rank) != Health::OnTime)
    }

    /// Returns whether an open source is late but not silent, and no other external one is on time.
    fn is_delay_shared(&self) -> bool {
        let (open, unopened) = self.health.split_at(self.sources.len().min(self.health.len()));
        open.contains(&Health::Late) && !unopened.contains(&Health::OnTime)
    }

    /// Follows the publisher's incarnation of `header`. The sessions with the distributors that it lists continue.
    pub fn follow_incarnation(&mut self, now: Instant, header: &StreamHeader, context: &mut Context) {
        let secret_id = context.channel_secret.as_ref().map(|secret| secret.compute_id());
        let distribution = header.get_distribution().filter(|distribution| Some(distribution.secret_id) == secret_id);
        let subscriber = context.ticket.get_unverified().subscriber;
        let incarnation = header.incarnation.number;
        let labels = self.shares.iter().map(|(_, label, _)| *label).filter(|label| label.incarnation == incarnation);
        self.newest = labels.max().or(Some(ShareLabel { incarnation, generation: 0 }));
        (self.wait, self.last_bundle_at, self.is_searching) = (Duration::ZERO, None, true);
        self.has_exhausted_ranking &= self.current_rank == self.ranking.len();
        self.set_ranking(now, distribution.map(|it| it.rank_distributors(&subscriber)).unwrap_or_default(), context);
    }

    /// Keeps the open sources that are in `ranking`, and opens the better ones.
    fn set_ranking(&mut self, now: Instant, ranking: Vec<DistributorId>, context: &mut Context) {
        if ranking == self.ranking {
            return;
        }
        let mut previous = std::mem::take(&mut self.sources);
        let worst_rank = ranking.iter().rposition(|id| previous.iter().any(|source| source.id == *id)).unwrap_or(0);
        // The embedded distributor stays in use unless there is a new alternative.
        self.has_exhausted_ranking &= ranking.iter().all(|id| self.ranking.contains(id));
        let is_embedded_current = self.has_exhausted_ranking && self.current_rank == self.ranking.len();
        self.current_rank = if is_embedded_current { ranking.len() } else { 0 };
        self.ranking = ranking;
        self.health.clear();
        for rank in 0..self.ranking.len().min(worst_rank + 1) {
            match previous.iter().position(|source| source.id == self.ranking[rank]) {
                Some(index) => self.sources.push(previous.swap_remove(index)),
                None => self.open_next_source(context),
            }
        }
        previous.into_iter().for_each(|source| source.close(now, context));
    }

    /// Uses no distributor for which `is_excluded` holds, until the publisher's next incarnation.
    fn exclude_sources(&mut self, now: Instant, context: &mut Context, is_excluded: impl Fn(usize, &Source) -> bool) {
        let is_kept = |rank: usize| self.sources.get(rank).is_none_or(|source| !is_excluded(rank, source));
        if !(0..self.sources.len()).all(is_kept) {
            let ranking = self.ranking.iter().enumerate().filter(|(rank, _)| is_kept(*rank)).map(|(_, id)| *id);
            self.set_ranking(now, ranking.collect(), context);
        }
    }

    /// Leaves the current source, because one of its shares does not open the frames that the publisher signed.
    pub fn handle_wrong_share(&mut self, now: Instant, generation: u64, context: &mut Context) {
        context.output.counters.increment("wrong_share");
        let current_rank = self.current_rank;
        self.newest.iter_mut().for_each(|newest| newest.generation = generation.saturating_sub(1));
        self.exclude_sources(now, context, |rank, _| rank == current_rank);
    }

    /// Leaves the distributors whose credential has expired or was revoked.
    pub fn check_credentials(&mut self, now: Now, trust: &Trust, context: &mut Context) {
        self.exclude_sources(now.instant, context, |_, source| {
            let credential = source.incarnation.as_deref().map(|(header, _)| header.credential.get_unverified());
            credential.is_some_and(|it| it.expiry <= now.wall || trust.is_revoked(&it.identity.signing))
        });
    }

    fn open_next_source(&mut self, context: &mut Context) {
        (self.wait, self.is_searching) = (Duration::ZERO, true);
        let Some(&id) = self.ranking.get(self.sources.len()) else { return self.has_exhausted_ranking = true };
        self.sources.push(Source { id, incarnation: None, is_stalled: false, is_skipped: false });
        context.push_request(id, KeyStreamRequest::Follow(None));
    }

    /// Leaves all external distributors, and erases the shares.
    pub fn close(&mut self, now: Instant, context: &mut Context) {
        std::mem::take(self).sources.into_iter().for_each(|source| source.close(now, context));
    }

    /// Returns whether `signed` is the header of an open key stream.
    pub fn has_header(&self, signed: &Delegated<StreamHeader>) -> bool {
        self.sources.iter().filter_map(|source| source.incarnation.as_deref()).any(|(known, _)| known == signed)
    }

    /// Starts a handshake if the verified header `signed` announces a higher incarnation of an open key stream.
    pub fn handle_announcement(&mut self, now: Instant, signed: &Delegated<StreamHeader>, context: &mut Context) {
        let (header, id) =
            (signed.get_unverified(), DistributorId::for_key(&signed.credential.get_unverified().identity.signing));
        let open_count = self.sources.len();
        let Some((rank, source)) = self.sources.iter_mut().enumerate().find(|(_, source)| source.id == id) else {
            return;
        };
        source.is_stalled = false;
        if self.is_searching && rank > 0 && rank + 1 == open_count && source.incarnation.is_none() {
            self.wait = Duration::ZERO;
        }
        if source
            .incarnation
            .as_deref()
            .is_none_or(|(known, _)| known.get_unverified().incarnation < header.incarnation)
        {
            let delay_ms = if rank < self.current_rank { context.entropy.generate_u64() % RETURN_PERIOD_MS } else { 0 };
            let session = Session::new(header.clone(), Some(id), now + Duration::from_millis(delay_ms), context);
            source.incarnation = Some(Box::new((signed.clone(), session)));
        }
    }

    /// Records a relay's statement that the key stream of `id` does not arrive.
    pub fn handle_stall(&mut self, id: DistributorId) {
        self.sources.iter_mut().filter(|source| source.id == id).for_each(|source| source.is_stalled = true);
    }

    /// Applies the admission delay in `bytes`, if that is a heartbeat of an open key stream. Returns the outage of the
    /// publisher that it states, and until when that is known to have lasted.
    pub fn handle_heartbeat(
        &mut self,
        now: Instant,
        bytes: &[u8],
        context: &Context,
    ) -> Option<(PublisherOutage, Instant)> {
        let (bundle, mut outage) = (Bundle::decode(bytes).ok()?, None);
        for (header, session) in self.sources.iter_mut().filter_map(|source| source.incarnation.as_deref_mut()) {
            if header.get_unverified().incarnation.number == bundle.incarnation
                && context.verify_bundle(header.get_unverified(), &bundle, bytes)
            {
                session.record_bundle(now, &bundle);
                outage = PublisherOutage::decode(bundle.extensions);
            }
        }
        outage.and_then(|outage| Some((outage, self.outage_clock.find_outage_time(now, &outage)?)))
    }

    /// Records an authentic `bundle` of the followed `header`, and opens the next source if the open ones have failed.
    /// `lacks_key` states that an earlier frame waits for its key.
    pub fn record_media_bundle(
        &mut self,
        now: Instant,
        header: &StreamHeader,
        bundle: &Bundle<'_>,
        lacks_key: bool,
        context: &mut Context,
    ) {
        let Some(distribution) = header.get_distribution() else { return };
        let was_delay_shared = self.is_delay_shared();
        self.update_health(distribution, bundle.heartbeat.unwrap_or_default().distributor_health);
        if self.uses_embedded() {
            return;
        }
        self.wait += self.last_bundle_at.replace(now).map_or(Duration::ZERO, |time| (now - time).min(MAX_BUNDLE_GAP));
        let is_delay_shared = self.is_delay_shared();
        // A publisher without a roster view makes no offers. After a shared delay, some distributor recovers first.
        if bundle.heartbeat.is_some_and(|heartbeat| heartbeat.pause_time.is_some() || heartbeat.has_ended)
            || (was_delay_shared && !is_delay_shared)
        {
            self.wait = Duration::ZERO;
        }
        let Some((last, better)) = self.sources.split_last() else { return };
        // A session outlasts a brief stall, unless the viewer has no key of this incarnation that would cover it.
        let has_key = last.get_cursor().is_some() && self.newest.is_some_and(|newest| newest.generation > 0);
        let is_stalled = last.is_stalled && !has_key && now >= self.next_hint_time;
        // A source behind a long queue delivers regularly, but after the frames.
        let is_lagging = lacks_key && self.are_open_sources_late() && self.health.contains(&Health::OnTime);
        let has_failed = (self.is_searching && !is_delay_shared && (last.is_skipped || is_stalled))
            || is_lagging
            || (0..self.sources.len()).all(|rank| self.get_health(rank) == Health::Silent);
        let timeout = match (is_delay_shared, self.is_searching && !better.is_empty()) {
            (true, _) => LATE_SOURCE_TIMEOUT,
            (false, true) => ALTERNATIVE_TIMEOUT,
            (false, false) => SOURCE_TIMEOUT,
        };
        if has_failed || (self.wait >= timeout && !self.is_waiting_in_queue(now)) {
            context.output.counters.increment("key_source_failed");
            self.next_hint_time = now + STALL_HINT_INTERVAL;
            self.sources.iter_mut().filter_map(Source::session_mut).for_each(|session| _ = session.restart_hello());
            self.open_next_source(context);
        }
    }

    fn update_health(&mut self, distribution: &Distribution, health_set: HealthSet) {
        let find_health = |id: &DistributorId| {
            let index = distribution.distributors.iter().position(|other| other == id);
            index.map_or(Health::Silent, |index| health_set.get_health(index))
        };
        self.health.clear();
        self.health.extend(self.ranking.iter().map(find_health));
        let has_alternative = self.health.contains(&Health::OnTime);
        for (source, health) in self.sources.iter_mut().zip(&self.health) {
            source.is_skipped = *health == Health::Silent
                || (*health == Health::Late && has_alternative && source.get_cursor().is_none());
        }
    }

    /// Records the newest generation that the viewer has, if the embedded distributor has admitted it. Otherwise the
    /// viewer stops asking that as soon as an external one delivers.
    pub fn record_embedded_delivery(&mut self, now: Instant, label: Option<ShareLabel>, context: &mut Context) {
        match label {
            _ if self.ranking.is_empty() => {}
            Some(label) => self.record_delivery(now, self.ranking.len(), label, context),
            None => self.has_exhausted_ranking &= self.is_searching || self.current_rank == self.ranking.len(),
        }
    }

    /// Records that the source at `rank` has delivered `label`, and closes the worse ones if they are no longer needed.
    fn record_delivery(&mut self, now: Instant, rank: usize, label: ShareLabel, context: &mut Context) {
        let Some(newest) = self.newest.filter(|it| it.incarnation == label.incarnation && *it <= label) else { return };
        let has_current_failed = self.is_searching || !self.is_current_up_to_date || self.wait >= SOURCE_TIMEOUT;
        if rank < self.current_rank || (label > newest && has_current_failed) {
            let delay = Duration::from_millis(context.entropy.generate_u64() % RETURN_PERIOD_MS);
            (self.current_rank, self.fallback_end) = (rank, now + MIN_FALLBACK_DURATION + delay);
        }
        if label > newest {
            (self.newest, self.wait) = (Some(label), Duration::ZERO);
            (self.is_searching, self.is_current_up_to_date) = (false, false);
        }
        self.is_current_up_to_date |= rank == self.current_rank;
        if rank == self.current_rank && !self.is_searching && now >= self.fallback_end {
            self.has_exhausted_ranking &= rank == self.ranking.len();
            let open_count = self.sources.len().min(rank + 1);
            self.sources.drain(open_count..).for_each(|source| source.close(now, context));
        }
    }

    fn insert_shares(&mut self, now: Instant, rank: usize, shares: &[(ShareLabel, SecretKey)], context: &mut Context) {
        for (label, share) in shares {
            if self.shares.len() == MAX_SHARE_COUNT {
                self.shares.pop_front();
                context.output.counters.increment("share_queue_full");
            }
            self.shares.push_back((now, *label, Box::new(share.clone())));
            self.outage_clock.record_share(now, *label);
            self.record_delivery(now, rank, *label, context);
        }
    }

    /// Removes and returns a share of the publisher's incarnation with this `number`.
    pub fn take_share(&mut self, number: u64) -> Option<(ShareLabel, Box<SecretKey>)> {
        let index = self.shares.iter().position(|(_, label, _)| label.incarnation == number)?;
        self.shares.remove(index).map(|(_, label, share)| (label, share))
    }

    /// Processes `signal` if it is from an external distributor, and returns the refusal if it is a final one.
    pub fn handle_signal(
        &mut self,
        now: Now,
        signal: PublisherSignal<'_>,
        context: &mut Context,
    ) -> Result<Option<Refusal>, SignalError> {
        let (rank, id, session, event) = (self.sources.iter_mut().enumerate())
            .find_map(|(rank, source)| {
                let (id, session) = (source.id, source.session_mut()?);
                session.handle_signal(now, signal, context).ok().map(|event| (rank, id, session, event))
            })
            .ok_or(SignalError::Unauthentic)?;
        match event {
            Some(SessionEvent::Granted { grant, earlier_run, .. }) => {
                if earlier_run.needs_bound() {
                    context.earlier_run_end = context.earlier_run_end.min(convert_first_timestamp(now.instant, &grant));
                }
                context.push_request(id, KeyStreamRequest::Follow(Some(grant.cursor)));
                let GrantedKeys::Shares(shares) = &grant.keys else { return Err(SignalError::Malformed) };
                self.insert_shares(now.instant, rank, shares, context);
            }
            Some(SessionEvent::Answered { .. }) => session.record_answer(false),
            Some(SessionEvent::Refused(refusal)) => return Ok(Some(refusal)),
            None => {}
        }
        Ok(None)
    }

    /// Applies `slice` if it is for the session with an external distributor.
    pub fn handle_slice(
        &mut self,
        now: Instant,
        slice: &KeySlice<'_>,
        context: &mut Context,
    ) -> Result<(), SliceError> {
        let is_addressed = |source: &Source| {
            (source.get_cursor())
                .is_some_and(|it| (it.incarnation, it.leaf) == (slice.cursor.incarnation, slice.cursor.leaf))
        };
        let Some(rank) = self.sources.iter().position(is_addressed) else { return Ok(()) };
        let Some(session) = self.sources[rank].session_mut() else { return Ok(()) };
        let mut shares = Vec::new();
        let result = session.handle_slice(now, slice, context, |it| shares.extend(it.label.zip(Some(it.secret))));
        self.insert_shares(now, rank, &shares, context);
        result
    }

    /// Makes the pending requests due, because they may have been lost with the previous relay.
    pub fn handle_path_change(&mut self) {
        for session in self.sources.iter_mut().filter_map(Source::session_mut) {
            if !session.restart_hello() && session.is_challenging() {
                session.restart_challenge();
            }
        }
    }

    /// Sends the signals that are due. `is_continuing` states that the viewer reads the followed incarnation already.
    pub fn advance(&mut self, now: Instant, is_continuing: bool, context: &mut Context) {
        while self.shares.pop_front_if(|(arrived_at, ..)| now >= *arrived_at + SHARE_LIFETIME).is_some() {}
        let stalled = self.sources.iter().filter(|source| source.is_stalled);
        if self.next_follow_time.take_if(|time| *time <= now).is_some() {
            stalled.for_each(|source| context.push_request(source.id, KeyStreamRequest::Follow(source.get_cursor())));
        } else {
            let has_stall = stalled.count() > 0;
            self.next_follow_time = has_stall.then(|| self.next_follow_time.unwrap_or(now + FOLLOW_RETRY_INTERVAL));
        }
        for session in self.sources.iter_mut().filter(|source| !source.is_skipped).filter_map(Source::session_mut) {
            session.check_membership(now, None, false, context);
            session.send_due_hello(now, is_continuing, context);
            session.send_due_challenge(now, context);
        }
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        let has_stall = self.sources.iter().any(|source| source.is_stalled);
        self.sources
            .iter()
            .filter(|source| !source.is_skipped)
            .filter_map(|source| source.session()?.poll_timeout(None))
            .chain(has_stall.then(|| self.next_follow_time.unwrap_or_default()))
            .min()
    }
}

/// Returns the latest local time at which the earlier runs that `grant` reports can have ended, if it reports any.
fn convert_first_timestamp(now: Instant, grant: &Grant) -> Option<Instant> {
    let age = Duration::from_millis(grant.timestamp_ms.saturating_sub(grant.first_timestamp_ms));
    (grant.first_timestamp_ms > 0).then(|| now - age.min(SHARE_LIFETIME * 2).mul_f64(MIN_CLOCK_RATE / MAX_CLOCK_RATE))
}
