//! A publisher's viewer sessions, indexed by leaf, subscriber and expiry.

use std::collections::BTreeSet;
use std::time::Duration;

use blindrelay_proto::key_update::NodeName;
use blindrelay_proto::{Instant, Route, SubscriberId, UnixTime};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::handshake::{HelloId, VerifiedTicket};
use crate::channel::SignalChannel;

/// The most confirmed sessions of one ticket.
pub const MAX_TICKET_SESSION_COUNT: usize = 3;
/// The most unconfirmed sessions of one ticket.
const MAX_TICKET_UNCONFIRMED_COUNT: usize = 16;
/// The most unconfirmed sessions of all tickets.
const MAX_UNCONFIRMED_COUNT: usize = 1 << 17;

pub struct Session {
    pub leaf: u32,
    pub ticket: VerifiedTicket,
    pub channel: SignalChannel,
    /// The route of the newest authentic signal.
    pub route: Route,
    pub hello_id: HelloId,
    pub admitted_at: Instant,
    pub is_confirmed: bool,
    /// Whether the session owes the answer to a probe.
    pub is_probed: bool,
    /// The arrival of the newest challenge, or else `admitted_at`.
    pub challenged_at: Instant,
    /// When the newest ping that the session has answered was sent.
    pub running_at: Option<Instant>,
    /// The time from the admission to the confirmation.
    pub round_trip: Option<Duration>,
    /// Whether the leave signal has arrived.
    pub has_left: bool,
    /// The arrival of the first hello in which another run reported that this device has exited.
    pub exit_reported_at: Option<Instant>,
}

impl Session {
    pub fn get_confirmation_time(&self) -> Option<Instant> {
        self.round_trip.map(|round_trip| self.admitted_at + round_trip)
    }
}

#[derive(Default)]
pub struct SessionTable {
    by_leaf_index: Vec<Option<Box<Session>>>,
    /// Leaf IDs in the order of admission.
    by_subscriber: FxHashMap<SubscriberId, SmallVec<[u32; 4]>>,
    by_expiry: BTreeSet<(UnixTime, u32)>,
    unconfirmed_count: usize,
    /// When the newest clock proof was signed.
    pub last_proof_at: Instant,
}

fn get_index(leaf: u32) -> usize {
    NodeName::on_path(leaf, 0).index as usize
}

impl SessionTable {
    /// Returns the latest time whose timestamp `session` may have as its anchor.
    pub fn get_last_answer_time(&self, session: &Session) -> Instant {
        session.challenged_at.max(self.last_proof_at)
    }

    pub fn get_confirmed_count(&self) -> usize {
        self.by_expiry.len() - self.unconfirmed_count
    }

    pub fn get_unconfirmed_count(&self) -> usize {
        self.unconfirmed_count
    }

    pub fn get(&self, leaf: u32) -> Option<&Session> {
        self.by_leaf_index.get(get_index(leaf))?.as_deref().filter(|session| session.leaf == leaf)
    }

    pub fn get_mut(&mut self, leaf: u32) -> Option<&mut Session> {
        self.by_leaf_index.get_mut(get_index(leaf))?.as_deref_mut().filter(|session| session.leaf == leaf)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Session> {
        self.by_leaf_index.iter().filter_map(Option::as_deref)
    }

    /// Iterates over the sessions of `subscriber`, oldest first.
    pub fn iter_subscriber(&self, subscriber: &SubscriberId) -> impl Iterator<Item = &Session> {
        self.by_subscriber.get(subscriber).into_iter().flatten().filter_map(|&leaf| self.get(leaf))
    }

    /// Iterates over the confirmed and unconfirmed sessions of the device that presented `ticket`.
    pub fn iter_device(&self, ticket: &VerifiedTicket) -> impl Iterator<Item = &Session> {
        self.iter_subscriber(&ticket.subscriber).filter(|session| session.ticket.device == ticket.device)
    }

    fn iter_ticket(&self, ticket: &VerifiedTicket, is_confirmed: bool) -> impl Iterator<Item = &Session> {
        self.iter_subscriber(&ticket.subscriber)
            .filter(move |session| session.ticket.key == ticket.key && session.is_confirmed == is_confirmed)
    }

    /// Iterates over the confirmed sessions of `ticket`, oldest first.
    pub fn iter_confirmed(&self, ticket: &VerifiedTicket) -> impl Iterator<Item = &Session> {
        self.iter_ticket(ticket, true)
    }

    /// Returns the confirmed session of the device that presented `ticket`.
    pub fn find_device(&self, ticket: &VerifiedTicket) -> Option<&Session> {
        self.iter_ticket(ticket, true).find(|session| session.ticket.device == ticket.device)
    }

    /// Returns whether the device that presented `ticket` has lost its session, and other sessions fill the ticket's cap.
    pub fn is_replaced(&self, ticket: &VerifiedTicket) -> bool {
        ticket.is_resuming
            && self.find_device(ticket).is_none()
            && self.iter_ticket(ticket, true).count() >= MAX_TICKET_SESSION_COUNT
    }

    /// Returns whether the caps allow another unconfirmed session of `ticket`.
    pub fn has_room(&self, ticket: &VerifiedTicket) -> bool {
        self.unconfirmed_count < MAX_UNCONFIRMED_COUNT
            && self.iter_ticket(ticket, false).count() < MAX_TICKET_UNCONFIRMED_COUNT
    }

    /// Returns the leaf of the ticket's unconfirmed session with the lowest attempt, if that is below `ticket.attempt`.
    pub fn find_earlier_attempt(&self, ticket: &VerifiedTicket) -> Option<u32> {
        let session = self.iter_ticket(ticket, false).min_by_key(|session| session.ticket.attempt)?;
        (session.ticket.attempt < ticket.attempt).then_some(session.leaf)
    }

    /// Adds an unconfirmed session.
    pub fn insert(&mut self, session: Session) {
        let index = get_index(session.leaf);
        if self.by_leaf_index.len() <= index {
            self.by_leaf_index.resize_with(index + 1, || None);
        }
        self.by_subscriber.entry(session.ticket.subscriber).or_default().push(session.leaf);
        self.by_expiry.insert((session.ticket.expiry, session.leaf));
        self.unconfirmed_count += 1;
        self.by_leaf_index[index] = Some(Box::new(session));
    }

    /// Confirms the unconfirmed session `leaf`, and returns the leaves of the same device's older sessions.
    pub fn confirm(&mut self, leaf: u32) -> Vec<u32> {
        let Some(session) = self.get_mut(leaf) else { return Vec::new() };
        session.is_confirmed = true;
        let VerifiedTicket { subscriber, key, device, .. } = session.ticket;
        self.unconfirmed_count -= 1;
        (self.iter_subscriber(&subscriber).take_while(|session| session.leaf != leaf))
            .filter(|session| (session.ticket.key, session.ticket.device) == (key, device))
            .map(|session| session.leaf)
            .collect()
    }

    /// Returns the leaf of a session whose ticket has expired.
    pub fn find_expired(&self, wall: UnixTime) -> Option<u32> {
        self.by_expiry.first().filter(|(expiry, _)| *expiry <= wall).map(|(_, leaf)| *leaf)
    }

    pub fn remove(&mut self, leaf: u32) -> Option<Box<Session>> {
        let session = self.by_leaf_index.get_mut(get_index(leaf))?.take_if(|session| session.leaf == leaf)?;
        let leaves = self.by_subscriber.get_mut(&session.ticket.subscriber)?;
        leaves.retain(|other| *other != leaf);
        if leaves.is_empty() {
            self.by_subscriber.remove(&session.ticket.subscriber);
        }
        self.by_expiry.remove(&(session.ticket.expiry, leaf));
        self.unconfirmed_count -= usize::from(!session.is_confirmed);
        Some(session)
    }
}
