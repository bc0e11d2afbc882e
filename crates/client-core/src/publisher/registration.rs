//! The life of an incarnation: its registration with the roster, the roster's reports, and its replacement.

use blindrelay_e2ee::BroadcastSender;
use blindrelay_proto::timeouts::TRIAL_DURATION;
use blindrelay_proto::{Delegated, Identity, Instant, Now, StreamHeader};
use blindrelay_roster::{Refusal as RosterRefusal, RosterWatcher, Takeover, WatcherEvent};

use super::broadcast::Broadcast;
use super::key_shortage::KeyShortage;
use super::{CLOSE_TIMEOUT, PublisherEnd, PublisherNode, STATE_TIMEOUT};
use crate::sending::FLUSH_DURATION;

impl PublisherNode {
    /// Turns a standby into a publisher that replaces the channel's current one, and ends when it is superseded.
    pub fn take_over(&mut self) {
        self.takeover = Takeover::Immediate;
    }

    /// Lets a [successor](Self::new_successor) replace the publisher that has the channel now, and no later one.
    pub fn replace_current_publisher(&mut self) {
        if let Takeover::AfterEnd { predecessor_number } = &mut self.takeover {
            *predecessor_number = self.watcher.get_highest_foreign_number().or(*predecessor_number);
        }
    }

    /// Does as [`stop`](Self::stop), and also keeps the links for up to 3 s until the roster has recorded the end.
    pub fn stop_with_roster_receipt(&mut self, now: Now) {
        if !self.has_ended() && self.broadcast.is_some() {
            self.watcher.state_end(&mut self.connection.endpoint);
            self.roster_end_deadline = Some(now.instant + CLOSE_TIMEOUT);
        }
        self.stop(now);
    }

    /// Returns whether the roster has not confirmed [`stop_with_roster_receipt`](Self::stop_with_roster_receipt).
    pub fn has_unrecorded_end(&self) -> bool {
        self.roster_end_deadline.is_some()
    }

    /// Postpones the closing of the links while the roster may still confirm the end.
    pub(super) fn update_roster_end(&mut self, now: Instant) {
        self.roster_end_deadline.take_if(|_| self.watcher.has_recorded_end());
        if let Some((close_time, deadline)) = self.close_time.as_mut().zip(self.roster_end_deadline)
            && *close_time <= now
        {
            *close_time = deadline.min(now + FLUSH_DURATION);
        }
    }

    /// Tells the viewers of `rendition` that it has no more frames for now, so that they change without a timeout.
    pub fn stop_rendition(&mut self, rendition: u8) {
        if let Some(broadcast) = &mut self.broadcast {
            broadcast.sender.stop_rendition(rendition);
        }
    }

    pub(super) fn handle_announcement(&mut self, now: Now, signed: &Delegated<StreamHeader>) {
        let Some(broadcast) = &self.broadcast else { return };
        let is_newer = |header: &StreamHeader| {
            header.channel == self.connection.stream() && header.incarnation > broadcast.incarnation()
        };
        if self.connection.trust.verify(signed, now.wall).is_ok_and(is_newer) {
            self.watcher.handle_announcement(now, signed.get_unverified().incarnation);
        }
    }

    fn handle_supersession(&mut self, now: Instant) {
        if self.takeover != Takeover::Immediate && !self.has_ended() {
            self.return_to_standby(now);
        } else {
            self.end(now, PublisherEnd::Superseded);
        }
    }

    /// Erases the incarnation with all its keys, and prepares one that the roster does not know yet.
    fn return_to_standby(&mut self, now: Instant) {
        self.audience.text.receipts.end_incarnation();
        if let Some(broadcast) = self.broadcast.take() {
            self.connection.endpoint.counters_mut().merge(broadcast.sender.counters());
        }
        self.watcher.close(&mut self.connection.endpoint);
        self.identity = Identity::generate(&mut self.entropy);
        let mut watcher = RosterWatcher::new(
            self.connection.trust.clone(),
            self.signer.clone(),
            self.connection.stream(),
            self.identity.public().signing,
            self.entropy.fork(),
        );
        watcher.inherit_receipts(&mut self.watcher);
        watcher.set_test_data(self.is_test_data);
        self.watcher = watcher;
        self.select_distributors();
        self.is_registering = false;
        self.started_at = now;
    }

    /// Registers only while a relay is ready for the stream, because a registration ends the current publisher.
    pub(super) fn update_registration(&mut self, now: Now) {
        let Some(last_served_at) = self.ingest.last_served_at() else {
            if self.connection.selector.active_links().next().is_some() && !self.has_ended() {
                self.watcher.prepare_registration(now, self.takeover);
            }
            return;
        };
        if last_served_at == now.instant && !self.has_ended() {
            self.is_registering = true;
            self.watcher.start_registration(now, self.takeover);
        } else {
            self.watcher.suspend_registration();
        }
        // A relay takes a new incarnation only after a round trip.
        let link_status = self.ingest.link().and_then(|link| self.connection.endpoint.get_status(link));
        let rtt = link_status.map(|status| status.rtt).unwrap_or_default();
        let has_relay = now.instant < last_served_at + (rtt * 3 / 2).max(STATE_TIMEOUT);
        let sender = self.broadcast.as_ref().map(|broadcast| &broadcast.sender);
        match sender.filter(|sender| has_relay && sender.is_view_fresh(now)) {
            Some(sender) => self.key_shortage.record_sample(now.instant, sender.is_paused(now)),
            // The cause may affect a standby too, and the publisher needs time to recover once that ends.
            None => self.key_shortage = KeyShortage::default(),
        }
        // A standby waits another second before it takes over.
        let has_recent_relay = now.instant < last_served_at + (rtt * 3 / 2).max(TRIAL_DURATION);
        self.watcher.set_can_send(has_recent_relay && !self.key_shortage.is_lasting());
        let is_useless = self.is_registering && !has_relay;
        if is_useless && self.takeover != Takeover::Immediate && !self.has_ended() {
            // The roster stops hearing the incarnation, so a standby that has a relay takes over.
            self.return_to_standby(now.instant);
        }
    }

    pub(super) fn process_watcher_events(&mut self, now: Now) {
        while let Some(event) = self.watcher.poll_event() {
            match (event, &mut self.broadcast) {
                (WatcherEvent::Registered(incarnation), _) => self.start_broadcast(now, incarnation.number),
                (WatcherEvent::Revocations(revocations), Some(broadcast)) => {
                    broadcast.sender.distributor.handle_revocations(now, &revocations)
                }
                // A view after the rollback shows that no successor has registered, which a new incarnation would end.
                (WatcherEvent::ViewTime(view_time), Some(broadcast))
                    if broadcast.rollback_time.is_some_and(|time| time <= view_time) && self.close_time.is_none() =>
                {
                    self.connection.endpoint.counters_mut().increment("incarnation_rolled_back");
                    self.return_to_standby(now.instant);
                }
                (WatcherEvent::ViewTime(view_time), Some(broadcast)) => {
                    broadcast.sender.handle_view_time(now, view_time)
                }
                (WatcherEvent::Revocations(_) | WatcherEvent::ViewTime(_), None) => {}
                // `process_sender_output` asks again for the handshakes that wait.
                (WatcherEvent::LookupsCompleted, _) => {}
                (WatcherEvent::Manifest(manifest), _) => {
                    match self.connection.trust.update_manifest(*manifest, now.wall) {
                        Ok(true) => self.handle_manifest_change(now),
                        Ok(false) => {}
                        Err(_) => self.connection.endpoint.counters_mut().increment("invalid_manifest"),
                    }
                }
                (WatcherEvent::Superseded, _) => self.handle_supersession(now.instant),
                (WatcherEvent::Outranked(incarnation), _) => {
                    if !self.has_ended() {
                        self.return_to_standby(now.instant);
                        self.watcher.handle_announcement(now, incarnation);
                    }
                }
                (WatcherEvent::Refused(RosterRefusal::Untrusted(error)), _) => {
                    self.end(now.instant, PublisherEnd::Refused(error))
                }
                (WatcherEvent::Refused(refusal), _) => self.end(now.instant, PublisherEnd::NotRegistered(refusal)),
            }
        }
        if self.connection.trust.select_fork(self.watcher.get_roster_manifest()) {
            self.handle_manifest_change(now);
        }
        if let Some(broadcast) = self.broadcast.as_mut().filter(|broadcast| broadcast.rollback_time.is_none())
            && let Some(view_time) = self.watcher.get_manifest_view_time()
        {
            broadcast.sender.handle_manifest_view_time(now, view_time);
        }
    }

    fn start_broadcast(&mut self, now: Now, incarnation_number: u64) {
        let channel = self.connection.stream();
        let mut sender = BroadcastSender::with_distributors(
            now,
            channel,
            incarnation_number,
            self.identity.clone(),
            self.signer.channel_secret.as_ref(),
            self.distributors.list_distributors(),
            self.entropy.fork(),
        );
        if let Some(key_log) = self.audit.clone() {
            sender.set_key_log(key_log);
        }
        let broadcast = self.broadcast.insert(Broadcast::new(sender, &self.signer));
        for link in self.connection.selector.active_links() {
            broadcast.send_announcement(&mut self.connection.endpoint, link);
        }
    }
}
