//! The operations of an [`Admin`] on subscribers. Every spelling of a name means the same subscriber; see
//! [`names`](crate::names).

use std::collections::{BTreeMap, BTreeSet};

use blindrelay_proto::{Serial, StreamId, SubscriberId, TicketFile, UnixTime, VerifyingKey};

use super::roster::Aliased;
use super::tickets::{Batch, TicketRequest};
use super::{Admin, AdminError, Holders, MemberField, Register, Subscriber, SubscriberState};

/// The result of [`Admin::create_tickets`]. After [`Admin::restore_registers`] with `gap_serial` and `registers`, a
/// removal voids the tickets, whatever the roster has lost.
pub struct IssuedTickets {
    /// The ticket of each subscriber, or `None` for one who needs a readmission.
    pub tickets: Vec<Option<TicketFile>>,
    /// The register that the issue wrote for the pseudonym of each ticket.
    pub registers: BTreeMap<SubscriberId, Register>,
    /// The gap serial that the issue read, or 0 if there is no ticket.
    pub gap_serial: Serial,
    /// The pseudonym and next serial of each subscriber who got a ticket, for [`Admin::confirm_renewals`].
    pub renewals: Vec<(SubscriberId, Serial)>,
    /// The pseudonyms of which the roster had a record before this issue.
    pub recorded_ids: BTreeSet<SubscriberId>,
}

impl Admin {
    /// Returns a ticket for each of `subscribers`, in order. It signs on all cores.
    ///
    /// If any of them was removed, it fails with [`AdminError::Removed`] and returns no ticket.
    pub async fn issue_tickets(
        &self,
        channel: StreamId,
        subscribers: &[Subscriber],
        expiry: UnixTime,
    ) -> Result<Vec<TicketFile>, AdminError> {
        self.check_expiry(expiry)?;
        // Without this read, the roster would record the others as holders of tickets that nobody gets.
        let states = self.read_states(channel, subscribers).await?;
        check_none_is_removed(subscribers, states.into_iter().map(SubscriberState::requires_readmission))?;
        let tickets = self.issue_or_skip(channel, subscribers, expiry).await?;
        check_none_is_removed(subscribers, tickets.iter().map(Option::is_none))?;
        Ok(tickets.into_iter().flatten().collect())
    }

    /// Like [`issue_tickets`](Self::issue_tickets), but returns `None` for each subscriber who was removed.
    pub async fn issue_or_skip(
        &self,
        channel: StreamId,
        subscribers: &[Subscriber],
        expiry: UnixTime,
    ) -> Result<Vec<Option<TicketFile>>, AdminError> {
        self.create_confirmed_tickets(channel, subscribers, expiry, false).await
    }

    /// Undoes any removal of `subscribers`, and returns a ticket for each, in order. Their removed tickets stay void.
    pub async fn readmit_subscribers(
        &self,
        channel: StreamId,
        subscribers: &[Subscriber],
        expiry: UnixTime,
    ) -> Result<Vec<TicketFile>, AdminError> {
        let tickets = self.create_confirmed_tickets(channel, subscribers, expiry, true).await?;
        check_none_is_removed(subscribers, tickets.iter().map(Option::is_none))?;
        Ok(tickets.into_iter().flatten().collect())
    }

    /// Voids every ticket of the subscribers `names`, and returns once a majority of the roster has stored that.
    /// They cannot decrypt a frame that is sent more than 3 s later.
    pub async fn remove_subscribers(&self, channel: StreamId, names: &[impl AsRef<str>]) -> Result<(), AdminError> {
        let subscribers = self.resolve_names(names)?;
        self.roster.remove_subscribers(self.timeout, &self.resolve_channel(channel), &subscribers).await.map(drop)
    }

    /// Like [`remove_subscribers`](Self::remove_subscribers), for [`Holders`] whose names are not known.
    /// Returns the registers that it wrote, for [`restore_registers`](Self::restore_registers).
    pub async fn remove_pseudonyms(
        &self,
        channel: StreamId,
        ids: &[SubscriberId],
    ) -> Result<BTreeMap<SubscriberId, Register>, AdminError> {
        self.remove_pseudonyms_above(channel, ids, Vec::new()).await
    }

    /// Like [`remove_pseudonyms`](Self::remove_pseudonyms), and exceeds `known_registers`, which the roster may have lost.
    pub(super) async fn remove_pseudonyms_above(
        &self,
        channel: StreamId,
        ids: &[SubscriberId],
        known_registers: Vec<(SubscriberId, Register)>,
    ) -> Result<BTreeMap<SubscriberId, Register>, AdminError> {
        self.get_name_key()?;
        let ids: Vec<_> = ids.iter().copied().map(Aliased::from).collect();
        self.roster.remove_subscribers_above(self.timeout, &self.resolve_channel(channel), &ids, known_registers).await
    }

    /// Returns the roster's record of each of `names`, in order.
    pub async fn read_states(
        &self,
        channel: StreamId,
        names: &[impl AsRef<str>],
    ) -> Result<Vec<SubscriberState>, AdminError> {
        let subscribers = self.resolve_names(names)?;
        let mut states = self.roster.read_states(self.timeout, &self.resolve_channel(channel), &subscribers).await?;
        let ids = subscribers.iter().map(|subscriber| subscriber.canonical).collect();
        for (state, register) in states.iter_mut().zip(self.read_subscriber_registers(channel, ids).await?) {
            if register.state == SubscriberState::Removing && *state == SubscriberState::Active {
                *state = SubscriberState::Unknown;
            }
        }
        Ok(states)
    }

    /// Returns whether the roster has stored a removal of each of `names` since it last lost data, whether or not a
    /// readmission followed. If the result is false for a subscriber who was removed, repeat the removal.
    pub async fn check_removals(&self, channel: StreamId, names: &[impl AsRef<str>]) -> Result<Vec<bool>, AdminError> {
        self.roster.check_removals(self.timeout, &self.resolve_channel(channel), &self.resolve_names(names)?).await
    }

    /// Returns the pseudonyms of everyone who may hold a valid ticket, by the roster's record.
    pub async fn list_holders(&self, channel: StreamId) -> Result<Holders, AdminError> {
        let (aliased_channel, start_time) = (self.resolve_channel(channel), MemberField::InvertedStartTime);
        let (mut holders, start_times) = tokio::try_join!(
            self.roster.list_holders(self.timeout, &aliased_channel),
            self.read_registers(start_time.get_table(channel), vec![start_time.get_key(SubscriberId([0; 16]))])
        )?;
        // With a membership service, a removal that was delayed past an activation can leave a valid link.
        if start_times[0] != Register::default() {
            let mut ids = self.list_recorded_ids(channel).await?;
            ids.retain(|id| holders.subscribers.binary_search_by_key(id, |(id, _)| *id).is_err());
            let registers = self.read_subscriber_registers(channel, ids.clone()).await?;
            let unsettled = ids.into_iter().zip(registers).filter(|(_, it)| it.state == SubscriberState::Removing);
            holders.subscribers.extend(unsettled.map(|(id, _)| (id, SubscriberState::Unknown)));
            holders.subscribers.sort_unstable();
        }
        Ok(holders)
    }

    /// States that `names` include every ticket holder of whom the roster has no record, so that
    /// [`Holders::is_complete`] holds again. Each name must be spelled as when its ticket was issued.
    pub async fn complete_holders(&self, channel: StreamId, names: &[impl AsRef<str>]) -> Result<(), AdminError> {
        let name_key = self.get_name_key()?;
        self.record_spellings(channel, names).await?;
        let channel = self.resolve_channel(channel);
        let subscribers = self.resolve_names(names)?;
        let states = self.roster.read_states(self.timeout, &channel, &subscribers).await?;
        let mut holder_ids = Vec::new();
        let mut removed_ids = Vec::new();
        // A record under one ID of a name does not cover the tickets that the release 0.1.0 issued under another.
        for ((name, subscriber), state) in names.iter().zip(subscribers).zip(states) {
            let id = SubscriberId::for_name(name_key, name.as_ref());
            match state {
                SubscriberState::Removed => removed_ids.push(id.into()),
                // An issue under the canonical ID would be a readmission.
                SubscriberState::Unknown if id == subscriber.canonical => {}
                _ => holder_ids.push(id.into()),
            }
        }
        self.roster.remove_subscribers(self.timeout, &channel, &removed_ids).await?;
        self.roster.issue_serials(self.timeout, &channel, &holder_ids).await?;
        self.roster.mark_complete(self.timeout, &channel).await
    }

    /// Returns every pseudonym under which the roster may know `name`, starting with that of new tickets.
    pub fn list_pseudonyms(&self, name: &str) -> Result<Vec<SubscriberId>, AdminError> {
        let Aliased { canonical, aliases } = self.lock_aliases().resolve_subscriber(self.get_name_key()?, name);
        Ok([canonical].into_iter().chain(aliases).collect())
    }

    /// Makes later operations on any spelling of `name` cover the tickets that the release 0.1.0 issued for this one.
    /// The usual spellings are covered without this.
    pub fn add_spelling(&self, name: &str) {
        self.lock_aliases().add_subscriber_spelling(name);
    }

    fn resolve_channel(&self, channel: StreamId) -> Aliased<StreamId> {
        self.lock_aliases().resolve_channel(channel)
    }

    fn resolve_names(&self, names: &[impl AsRef<str>]) -> Result<Vec<Aliased<SubscriberId>>, AdminError> {
        let name_key = self.get_name_key()?;
        let aliases = self.lock_aliases();
        Ok(names.iter().map(|name| aliases.resolve_subscriber(name_key, name.as_ref())).collect())
    }

    pub(super) fn check_expiry(&self, expiry: UnixTime) -> Result<(), AdminError> {
        let credential_expiry = self.signer.credential.get_unverified().expiry;
        if expiry > credential_expiry { Err(AdminError::ExpiryTooLate { credential_expiry }) } else { Ok(()) }
    }

    /// Like [`issue_or_skip`](Self::issue_or_skip), but also returns the values that determined the serials. With
    /// `is_readmission`, it undoes any removal of `subscribers`. Call [`confirm_renewals`](Self::confirm_renewals) once
    /// the tickets are stored.
    pub async fn create_tickets(
        &self,
        channel: StreamId,
        subscribers: &[Subscriber],
        expiry: UnixTime,
        is_readmission: bool,
    ) -> Result<IssuedTickets, AdminError> {
        self.check_expiry(expiry)?;
        let aliased_channel = self.resolve_channel(channel);
        let ids = self.resolve_names(subscribers)?;
        let canonical_ids: Vec<_> = ids.iter().map(|id| id.canonical).collect();
        self.roster.resume_interrupted_removals(self.timeout, channel, canonical_ids.clone(), is_readmission).await?;
        if is_readmission {
            self.roster.check_readmission_time(self.timeout, channel, canonical_ids.clone()).await?;
        }
        let announced = self.announce_expiry(channel, canonical_ids, expiry, is_readmission).await?;
        let issuances = if is_readmission {
            self.roster.readmit_subscribers(self.timeout, &aliased_channel, &ids).await?
        } else {
            self.roster.issue_serials(self.timeout, &aliased_channel, &ids).await?
        };
        let (mut issued, mut recorded_ids, mut readmitted_ids) = (Vec::new(), BTreeSet::new(), BTreeSet::new());
        let (mut own_keys, mut current_keys) = (Vec::new(), Vec::new());
        for ((id, issuance), subscriber) in ids.iter().zip(&issuances).zip(subscribers) {
            own_keys.extend(subscriber.public_key.and(issuance.serial).map(|serial| (id.canonical, serial)));
            current_keys.extend(issuance.serial.and(subscriber.public_key).map(|key| (id.canonical, key)));
            issued.extend(issuance.serial.map(|serial| (id.canonical, serial)));
            recorded_ids.extend((issuance.previous_state != SubscriberState::Absent).then_some(id.canonical));
            readmitted_ids.extend(issuance.previous_state.requires_readmission().then_some(id.canonical));
        }
        if is_readmission {
            self.lift_suspensions(channel, &issued).await?;
            let readmitted = issued.iter().filter(|(id, _)| readmitted_ids.contains(id));
            self.roster.end_own_keys(self.timeout, channel, readmitted.copied().collect()).await?;
        }
        let min_serial = self.roster.reserve_min_serial(self.timeout, channel, &issued, &readmitted_ids).await?;
        self.roster.record_own_keys(self.timeout, channel, own_keys).await?;
        self.roster.record_current_keys(self.timeout, channel, &current_keys).await?;
        let unannounced = Vec::from_iter(issued.iter().filter(|subscriber| !announced.contains(subscriber)).copied());
        self.roster.record_renewals(self.timeout, channel, self.get_signing_key(), &unannounced, expiry, false).await?;
        let requests = subscribers.iter().zip(ids).zip(issuances).map(|((subscriber, id), issuance)| {
            let serial = issuance.serial?.max(min_serial);
            Some(TicketRequest { id: id.canonical, serial, public_key: subscriber.public_key })
        });
        let batch = self.create_batch(channel, expiry, requests.collect()).await?;
        let registers = issued.iter().map(|&(id, next_serial)| {
            (id, Register { revoked_serial: Serial(next_serial.0 - 1), state: SubscriberState::Active })
        });
        Ok(IssuedTickets {
            registers: registers.collect(),
            gap_serial: min_serial,
            renewals: issued,
            recorded_ids,
            tickets: batch.sign_tickets().await?,
        })
    }

    /// Records `expiry` for those of `ids` who are about to become active, and returns them with their next serials.
    /// The membership service would give an active subscriber without an expiry a link without a limit.
    async fn announce_expiry(
        &self,
        channel: StreamId,
        ids: Vec<SubscriberId>,
        expiry: UnixTime,
        is_readmission: bool,
    ) -> Result<BTreeSet<(SubscriberId, Serial)>, AdminError> {
        let registers = self.read_registers(channel, ids.clone()).await?;
        let becomes_active = |(_, register): &(_, Register)| {
            register.state == SubscriberState::Absent || (is_readmission && register.state.requires_readmission())
        };
        let subscribers = ids.into_iter().zip(registers).filter(becomes_active);
        let subscribers = Vec::from_iter(subscribers.map(|(id, register)| (id, register.get_next_serial())));
        self.roster.record_renewals(self.timeout, channel, self.get_signing_key(), &subscribers, expiry, false).await?;
        Ok(subscribers.into_iter().collect())
    }

    pub(super) async fn create_batch(
        &self,
        channel: StreamId,
        expiry: UnixTime,
        requests: Vec<Option<TicketRequest>>,
    ) -> Result<Batch, AdminError> {
        Ok(Batch {
            requests,
            signer: self.signer.clone(),
            // The roster may have supplied a newer manifest, with the relays that exist now.
            trust: self.get_newest_trust(),
            roster_manifest: self.roster.get_received_manifest().await?,
            channel,
            channel_secret: (self.channel_root.as_ref().map(|root| root.derive_channel_secret(&channel)))
                .or_else(|| self.signer.channel_secret.clone()),
            expiry,
        })
    }

    /// Records that the tickets of [`IssuedTickets::renewals`], which were created with `expiry`, are delivered.
    pub async fn confirm_renewals(
        &self,
        channel: StreamId,
        renewals: &[(SubscriberId, Serial)],
        expiry: UnixTime,
    ) -> Result<(), AdminError> {
        self.roster.record_renewals(self.timeout, channel, self.get_signing_key(), renewals, expiry, true).await
    }

    /// Records tickets that `issuer` gave to `subscribers`, each with its next serial, before a data loss.
    /// If `issuer` is `None`, it may have been revoked, so they are recorded as unconfirmed.
    pub async fn restore_renewals(
        &self,
        channel: StreamId,
        issuer: Option<&VerifyingKey>,
        subscribers: &[(SubscriberId, Serial)],
        expiry: UnixTime,
    ) -> Result<(), AdminError> {
        let key = issuer.unwrap_or(self.get_signing_key());
        self.roster.record_renewals(self.timeout, channel, key, subscribers, expiry, false).await?;
        if issuer.is_some() {
            self.roster.record_renewals(self.timeout, channel, key, subscribers, expiry, true).await?;
        }
        Ok(())
    }

    async fn create_confirmed_tickets(
        &self,
        channel: StreamId,
        subscribers: &[Subscriber],
        expiry: UnixTime,
        is_readmission: bool,
    ) -> Result<Vec<Option<TicketFile>>, AdminError> {
        let issued = self.create_tickets(channel, subscribers, expiry, is_readmission).await?;
        self.confirm_renewals(channel, &issued.renewals, expiry).await?;
        Ok(issued.tickets)
    }

    pub(super) fn get_signing_key(&self) -> &VerifyingKey {
        &self.signer.credential.get_unverified().identity.signing
    }
}

fn check_none_is_removed(subscribers: &[Subscriber], flags: impl Iterator<Item = bool>) -> Result<(), AdminError> {
    let removed = subscribers.iter().zip(flags).filter(|(_, is_removed)| *is_removed);
    let names: Vec<_> = removed.map(|(subscriber, _)| subscriber.name.clone()).collect();
    if names.is_empty() { Ok(()) } else { Err(AdminError::Removed(names)) }
}
