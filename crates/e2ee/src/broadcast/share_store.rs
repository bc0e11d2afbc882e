//! The offers that a distributor has received, and their release to its viewers.
//!
//! Whoever gets a share was not removed at a time before which the share's lifetime cannot have begun. That gives P3
//! without any trust in the distributor's clock.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use blindrelay_proto::Instant;
use blindrelay_proto::distribution::ShareLabel;

use super::distributor::{Admission, Distributor};
use super::limits::{MAX_KEY_WAIT, VALIDITY};
use super::offer::{Offer, SHARE_LIFETIME};
use super::share_source::DRAW_INTERVAL;
use super::signal::GrantedKeys;
use crate::wrap::SecretKey;

/// The most incarnations whose shares are kept. The lowest gives way.
const MAX_INCARNATION_COUNT: usize = 4;
/// The most shares of one incarnation. A grant with all shares is still a valid signal.
const MAX_SHARE_COUNT: usize = 25;
/// The shares that can seal the frames of `MAX_KEY_WAIT` while the publisher draws without a pause.
const MEMBER_SHARE_COUNT: usize = MAX_KEY_WAIT.saturating_add(VALIDITY).div_duration_f64(DRAW_INTERVAL) as usize;

struct Share {
    generation: u64,
    secret: SecretKey,
    drawn_at: Instant,
    /// The view time that the release needs, or `None` once the share is released.
    required_view: Option<Instant>,
}

#[derive(Default)]
struct IncarnationShares {
    /// In the order of their generations, which is also that of their release.
    shares: VecDeque<Share>,
    first_generation: u64,
}

/// The recent shares of a channel's publishers.
#[derive(Default)]
pub struct ShareStore {
    /// By the number of the sender's incarnation.
    incarnations: BTreeMap<u64, IncarnationShares>,
    /// The updates that carry a share and that no relay has, by their own generation.
    unstored: VecDeque<(u64, ShareLabel)>,
}

impl ShareStore {
    /// Keeps `offer` until the distributor has a view time of at least `required_view`.
    pub(super) fn insert_offer(&mut self, now: Instant, offer: Offer, required_view: Instant) {
        let Offer { label: ShareLabel { incarnation, generation }, share: secret, age_ms, first_generation } = offer;
        let entry = self.incarnations.entry(incarnation).or_default();
        if entry.shares.back().is_none_or(|newest| newest.generation < generation) {
            let drawn_at = now - Duration::from_millis(age_ms.into());
            entry.shares.push_back(Share { generation, secret, drawn_at, required_view: Some(required_view) });
            entry.first_generation = first_generation;
        }
        if entry.shares.len() > MAX_SHARE_COUNT {
            entry.shares.pop_front();
        }
        if self.incarnations.len() > MAX_INCARNATION_COUNT {
            self.incarnations.pop_first();
        }
    }

    /// Iterates over offers that give another store the same shares.
    pub fn iterate_offers(&self, now: Instant) -> impl Iterator<Item = Offer> {
        self.incarnations.iter().flat_map(move |(&incarnation, entry)| {
            entry.shares.iter().map(move |share| Offer {
                label: ShareLabel { incarnation, generation: share.generation },
                share: share.secret.clone(),
                age_ms: (now - share.drawn_at).as_millis().try_into().unwrap_or(u32::MAX),
                first_generation: entry.first_generation,
            })
        })
    }

    /// Erases the old shares, and makes `distributor` publish those that its view permits.
    pub(super) fn advance(&mut self, now: Instant, distributor: &mut Distributor) {
        self.incarnations.retain(|_, entry| {
            entry.shares.retain(|share| now < share.drawn_at + SHARE_LIFETIME);
            !entry.shares.is_empty()
        });
        for (&incarnation, entry) in self.incarnations.iter_mut().rev() {
            let view_time = distributor.view_time();
            let pending_shares = entry.shares.iter_mut().filter(|share| share.required_view.is_some());
            let mut due_shares = pending_shares.take_while(|share| share.required_view <= view_time).peekable();
            while let Some(share) = due_shares.next() {
                // A member needs every share, because any may have sealed frames. Joiners get theirs in the grant.
                let label = ShareLabel { incarnation, generation: share.generation };
                if distributor.has_members() || due_shares.peek().is_none() {
                    if !distributor.publish_share(now, label, &share.secret) {
                        return;
                    }
                    self.unstored.push_back((distributor.generation(), label));
                }
                share.required_view = None;
            }
        }
        if distributor.can_publish() && distributor.get_insertion_time().is_some_and(|time| time <= now) {
            distributor.publish_tree(now);
        }
    }

    /// Returns when `advance` must run next.
    pub(super) fn poll_timeout(&self, distributor: &Distributor) -> Option<Instant> {
        let is_due = |entry: &IncarnationShares| {
            let required_view = entry.shares.iter().find_map(|share| share.required_view);
            required_view.is_some() && required_view <= distributor.view_time()
        };
        let can_release = distributor.can_publish_share() && self.incarnations.values().any(is_due);
        can_release.then_some(Instant::ZERO).or(distributor.get_insertion_time().filter(|_| distributor.can_publish()))
    }

    /// Returns the next share whose update is among those up to `stored_generation`.
    pub(super) fn poll_stored_share(&mut self, stored_generation: u64) -> Option<ShareLabel> {
        self.unstored.pop_front_if(|(generation, _)| *generation <= stored_generation).map(|(_, label)| label)
    }

    /// Returns the released shares that the viewer of `admission` needs.
    pub(super) fn collect_shares(&self, now: Instant, admission: &Admission) -> GrantedKeys {
        // Another distributor may have served the viewer, whose frames then wait for their keys.
        let member_since = admission.is_continuing.then_some(Instant::ZERO).or(admission.member_since);
        // An outage of the roster delays the grant and stops the draws, so as many shares then reach further back.
        let all_shares = self.incarnations.values().flat_map(|entry| &entry.shares);
        let excluded_expiry = all_shares.rev().nth(MEMBER_SHARE_COUNT).map(|share| share.drawn_at + VALIDITY);
        let history_start = excluded_expiry.unwrap_or_default().min(now - MAX_KEY_WAIT);
        let member_start = member_since.map(|since| since.max(history_start));
        let mut shares = Vec::new();
        for (&incarnation, entry) in &self.incarnations {
            let is_needed = |share: &&Share| {
                share.generation >= entry.first_generation
                    || member_start.is_some_and(|start| start < share.drawn_at + VALIDITY)
            };
            let released_shares = entry.shares.iter().filter(|share| share.required_view.is_none());
            let create_label = |share: &Share| ShareLabel { incarnation, generation: share.generation };
            shares.extend(released_shares.filter(is_needed).map(|share| (create_label(share), &share.secret)));
        }
        // A vector that grows would leave copies of the secrets behind.
        GrantedKeys::Shares(shares.iter().map(|&(label, secret)| (label, secret.clone())).collect())
    }
}
