//! Follows the network of a party's host: the interface to which it is confined, and the usable address families.

use std::net::SocketAddr;
use std::time::Duration;

use blindrelay_proto::Instant;

use super::relay_budget::RelayBudget;

/// How often a confined party checks its interface. The kernel confines the traffic in between too.
const INTERFACE_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// How often a party checks which address families it can use.
const ROUTE_CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// What a driver can find out about the network of its host.
pub trait HostNetwork: Send {
    /// Returns whether the traffic is confined to an interface.
    fn has_interface(&self) -> bool;

    /// Returns whether that interface can no longer confine the traffic.
    fn is_interface_lost(&self) -> bool;

    /// Returns whether the party's socket has a route to `address`.
    fn has_route(&self, address: SocketAddr) -> bool;
}

/// Queries a [`HostNetwork`] at intervals.
pub struct NetworkMonitor {
    network: Box<dyn HostNetwork>,
    next_interface_check: Instant,
    next_route_check: Instant,
}

impl NetworkMonitor {
    pub fn new(network: Box<dyn HostNetwork>, now: Instant) -> Self {
        Self { network, next_interface_check: now, next_route_check: now }
    }

    /// Returns whether a check was due and found the interface lost.
    pub fn poll_interface_loss(&mut self, now: Instant) -> bool {
        restart_if_due(&mut self.next_interface_check, now, INTERFACE_CHECK_INTERVAL)
            && self.network.is_interface_lost()
    }

    /// Returns whether a check was due and changed the address families of `budget`.
    pub fn update_address_families(&mut self, now: Instant, budget: &mut RelayBudget) -> bool {
        restart_if_due(&mut self.next_route_check, now, ROUTE_CHECK_INTERVAL)
            && budget.update_address_families(|address| self.network.has_route(address))
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.network.has_interface().then_some(self.next_interface_check)
    }
}

fn restart_if_due(deadline: &mut Instant, now: Instant, interval: Duration) -> bool {
    let is_due = now >= *deadline;
    if is_due {
        *deadline = now + interval;
    }
    is_due
}
