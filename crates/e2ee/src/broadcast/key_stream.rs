//! An external distributor's end of one channel. It holds shares, and never a key that opens a frame.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use blindrelay_proto::distribution::{Applicant, Clearance, PublisherOutage, ShareLabel};
use blindrelay_proto::time::find_earliest;
use blindrelay_proto::timeouts::PUBLISHER_SILENCE_TIMEOUT;
use blindrelay_proto::{
    Bundle, DistributorId, Entropy, Identity, Instant, Now, Route, StreamHeader, StreamId, StreamKind,
};
use bytes::Bytes;

use super::distributor::Distributor;
use super::offer::{DistributorReport, Offer};
use super::origin::StreamOrigin;
use super::share_store::ShareStore;
use crate::audit::{KeyLog, SecretName};

/// A longer outage of the publisher is not stated. That bounds the effect of a statement that lacks the publisher's end.
const MAX_STATED_OUTAGE: Duration = Duration::from_secs(60);

/// One incarnation of a key stream. Its sessions outlast the channel's publishers.
pub struct KeyStreamSender {
    /// Gives the shares to viewers.
    pub distributor: Distributor,
    identity: Identity,
    shares: ShareStore,
    bundle_count: u64,
    /// A report for each stored share, and two of admissions for each offer.
    reports: VecDeque<DistributorReport>,
    /// The highest `may_refuse_keyframe` that was reported since the newest offer.
    reported_admission: Option<bool>,
    /// The highest label that was offered, and its first arrival.
    last_offer: Option<(ShareLabel, Instant)>,
    /// Present while a roster majority hears no publisher: whether that has stated its end.
    roster_silence: Option<bool>,
}

impl KeyStreamSender {
    /// Starts incarnation `number` of the key stream that the distributor `id` has for `channel`.
    pub fn new(now: Now, channel: StreamId, id: DistributorId, number: u64, mut entropy: Entropy) -> Self {
        let identity = Identity::generate(&mut entropy);
        let header =
            StreamHeader::new(id.get_key_stream(&channel), number, identity.public(), StreamKind::Keys { channel });
        Self {
            distributor: Distributor::new(now.instant, header, identity.clone(), entropy),
            identity,
            shares: ShareStore::default(),
            bundle_count: 0,
            reports: VecDeque::new(),
            reported_admission: None,
            last_offer: None,
            roster_silence: None,
        }
    }

    /// Reports all later secrets to `key_log`.
    pub fn set_key_log(&mut self, key_log: Arc<dyn KeyLog>) {
        self.distributor.auditor.key_log = Some(key_log);
    }

    /// Takes an authenticated publisher's `offer`. `required_view` is the time of a roster probe that follows its arrival.
    pub fn handle_offer(&mut self, now: Now, offer: Offer, required_view: Instant) {
        self.distributor.auditor.log_secret(SecretName::Share(offer.label), &*offer.share);
        // Viewers get their clock proofs from the publisher.
        self.distributor.record_clock_proof(now.instant);
        if self.last_offer.is_none_or(|(label, _)| label < offer.label) {
            self.last_offer = Some((offer.label, now.instant));
        }
        self.shares.insert_offer(now.instant, offer, required_view);
        self.reported_admission = None;
    }

    /// Ends the incarnation, and returns its shares for the next one. Publishers offer each share once on a link.
    pub fn into_shares(self) -> ShareStore {
        self.shares
    }

    /// States whether a roster majority hears no publisher, with `Some(true)` if that has stated its end.
    pub fn set_roster_silence(&mut self, has_ended: Option<bool>) {
        self.roster_silence = has_ended;
    }

    /// Returns the outage that the bundle of `now` states.
    fn find_outage(&self, now: Instant) -> Option<PublisherOutage> {
        let (has_ended, (last_share, offered_at)) = self.roster_silence.zip(self.last_offer)?;
        let duration =
            Some(now - offered_at).filter(|it| (PUBLISHER_SILENCE_TIMEOUT..MAX_STATED_OUTAGE).contains(it))?;
        Some(PublisherOutage { last_share, duration_ms: duration.as_millis() as u32, has_ended })
    }

    /// Records that every removal confirmed before `view_time` was passed to [`Distributor::handle_revocations`].
    pub fn handle_view_time(&mut self, now: Now, view_time: Instant) {
        self.distributor.handle_view_time(view_time.min(now.instant));
    }

    /// Returns the next report for the channel's publishers. Drain them before the next offer.
    pub fn poll_report(&mut self) -> Option<DistributorReport> {
        self.reports.pop_front()
    }
}

impl StreamOrigin for KeyStreamSender {
    fn distributor(&self) -> &Distributor {
        &self.distributor
    }

    fn distributor_mut(&mut self) -> &mut Distributor {
        &mut self.distributor
    }

    fn poll_reply(&mut self, now: Now, check: impl FnMut(&Applicant) -> Clearance) -> Option<(Route, Bytes)> {
        self.distributor.poll_reply(now, check, |admission| {
            let may_refuse_keyframe = admission.may_refuse_keyframe;
            if Some(may_refuse_keyframe) > self.reported_admission {
                self.reported_admission = Some(may_refuse_keyframe);
                self.reports.push_back(DistributorReport::Admitted { may_refuse_keyframe });
            }
            self.shares.collect_shares(now.instant, &admission)
        })
    }

    fn handle_update_stored(&mut self, _now: Now, generation: u64) {
        let stored_generation = self.distributor.handle_update_stored(generation);
        while let Some(label) = self.shares.poll_stored_share(stored_generation) {
            self.reports.push_back(DistributorReport::Stored(label));
        }
    }

    fn finish_bundle(&mut self, now: Now) -> Bytes {
        self.bundle_count += 1;
        let header = self.distributor.header();
        let extensions = self.find_outage(now.instant).map(PublisherOutage::encode).unwrap_or_default();
        let mut bundle = Bundle {
            incarnation: header.incarnation.number,
            sequence: self.bundle_count,
            generation: self.distributor.stored_generation(),
            heartbeat: Some(self.distributor.create_heartbeat(now)),
            extensions: &extensions,
            ..Bundle::default()
        };
        bundle.sign(&header.channel, &self.identity);
        bundle.encode().into()
    }

    fn advance(&mut self, now: Now) {
        self.distributor.advance(now);
        self.shares.advance(now.instant, &mut self.distributor);
    }

    fn poll_timeout(&self) -> Option<Instant> {
        find_earliest([self.distributor.poll_timeout(), self.shares.poll_timeout(&self.distributor)])
    }
}
