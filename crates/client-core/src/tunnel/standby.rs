//! Keeps a viewer's unused WebTransport sessions open, so that a failover needs no TLS handshake.
//!
//! That handshake takes two round trips, and costs a relay more than all the rest of a resumption. The relay that takes over
//! a failed one's audience has no time for it, and the page cannot tell that delay from a dead relay.

use std::time::Duration;

use blindrelay_proto::manifest_fetch::create_probe;
use blindrelay_proto::{Instant, Reachable, Trust};
use blindrelay_session::ZoneId;

use super::slot::IDLE_TIMEOUT;
use super::{TunnelAction, TunnelRouter};

/// A join tries three relays, so this many sessions are left over.
const STANDBY_COUNT: usize = 2;
/// A route without a datagram for this long is unused.
const UNUSED_DURATION: Duration = Duration::from_secs(2);
const CHECK_INTERVAL: Duration = Duration::from_millis(250);

impl TunnelRouter {
    /// Keeps two unused WebTransport sessions to relays open while the client sends anything.
    pub fn enable_standby_tunnels(&mut self) {
        self.next_standby_check = Instant::ZERO;
    }

    pub(super) fn update_zones(&mut self, trust: &Trust) {
        for relay in trust.iterate_viewer_relays() {
            for contact in relay.list_contacts() {
                self.directory.entry(contact.address).and_modify(|entry| entry.zone = Some(ZoneId::new(&relay.zone)));
            }
        }
    }

    /// The client's own sends drive this. It keeps the sessions in the zone of the relay in use, and then the oldest.
    pub(super) fn probe_standby_tunnels(&mut self, now: Instant) {
        let Some(organization) = self.organization.filter(|_| now >= self.next_standby_check) else { return };
        self.next_standby_check = now + CHECK_INTERVAL;
        let newest_route = self.routes.iter().max_by_key(|(_, route)| route.last_used);
        let Some((address, _)) = newest_route.filter(|(_, route)| now < route.last_used + IDLE_TIMEOUT) else { return };
        let get_zone = |address: &_| self.directory.get(address).and_then(|entry| entry.zone);
        let zone = get_zone(address);
        let unused_routes = self.routes.iter_mut().filter(|(address, route)| {
            route.web_transport.is_open()
                && now >= route.last_used + UNUSED_DURATION
                && self.directory.get(address).is_some_and(|entry| entry.is_relay)
        });
        let mut slots =
            Vec::from_iter(unused_routes.map(|(address, route)| (get_zone(address) != zone, &mut route.web_transport)));
        slots.sort_by_key(|(is_remote, slot)| (*is_remote, slot.id()));
        for (_, slot) in slots.into_iter().take(STANDBY_COUNT).filter(|(_, slot)| slot.is_probe_due(now)) {
            let message = create_probe(&organization, &mut self.entropy);
            self.actions.extend(slot.record_send(now).map(|tunnel| TunnelAction::Send { tunnel, message }));
        }
    }
}
