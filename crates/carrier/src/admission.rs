//! The limits on sessions and datagrams, in total and for each client address.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use blindrelay_proto::node::MAX_DATAGRAM_LENGTH;
use blindrelay_proto::{Counters, Instant};
use blindrelay_transport::RateLimit;

/// Replaces `max_address_session_count` while the last quarter of `max_session_count` is in use, so that a few
/// addresses cannot take all sessions.
const FAIR_ADDRESS_SESSION_COUNT: usize = 8;
/// New sessions per second from one address, for each session that it may hold. The burst is twice this.
const SESSION_RATE_FACTOR: f64 = 0.5;
/// Datagrams per second from one address, for each session that it may hold. Other input that costs time counts as datagrams.
const DATAGRAM_RATE_FACTOR: f64 = 20.0;
/// The least rate limit of an address's datagrams. It carries a publisher of 70 Mbit/s.
const MIN_DATAGRAM_RATE: f64 = 10_000.0;
/// Bounds the table, which also holds addresses whose last session has just closed.
const MAX_ADDRESS_COUNT: usize = 1 << 18;
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);

/// The limits of a process. A session is one WebTransport or WebSocket connection.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The most sessions in all.
    pub max_session_count: usize,
    /// The most sessions of one IPv4 address or IPv6 /64 prefix. The address's rate limits are proportional to it.
    pub max_address_session_count: usize,
}

impl Limits {
    /// The default limits.
    pub const DEFAULT: Self = Self { max_session_count: 20_000, max_address_session_count: 500 };
}

/// The protocol of a session.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Carrier {
    /// Datagrams in QUIC.
    WebTransport,
    /// Messages in TCP.
    WebSocket,
}

/// An IPv4 address, or an IPv6 /64 prefix, since one host commonly has all of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ClientAddress(IpAddr);

impl From<IpAddr> for ClientAddress {
    fn from(address: IpAddr) -> Self {
        Self(match address.to_canonical() {
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() & (u128::MAX << 64)).into(),
            address => address,
        })
    }
}

#[derive(Default)]
struct AddressEntry {
    session_count: usize,
    session_rate: RateLimit,
    /// Has its own lock, because every datagram takes it.
    datagram_rate: Arc<Mutex<RateLimit>>,
}

#[derive(Default)]
struct TableState {
    addresses: HashMap<ClientAddress, AddressEntry>,
    /// By [`Carrier`].
    session_counts: [usize; 2],
    next_sweep: Instant,
}

/// Counts the sessions of all threads of a process, and their drops and refusals.
pub struct SessionTable {
    limits: Limits,
    state: Mutex<TableState>,
    counters: Mutex<Counters>,
}

impl SessionTable {
    /// Returns a table without sessions.
    pub fn new(limits: Limits) -> Self {
        Self { limits, state: Mutex::default(), counters: Mutex::default() }
    }

    /// Returns the limits.
    pub fn limits(&self) -> Limits {
        self.limits
    }

    /// Returns the number of admitted sessions of `carrier`.
    pub fn get_session_count(&self, carrier: Carrier) -> usize {
        lock_mutex(&self.state).session_counts[carrier as usize]
    }

    /// Counts one drop or refusal.
    pub fn count_event(&self, reason: &'static str) {
        lock_mutex(&self.counters).increment(reason);
    }

    /// Adds `counters` to the drops and refusals.
    pub fn merge_counters(&self, counters: &Counters) {
        lock_mutex(&self.counters).merge(counters);
    }

    /// Returns the drops and refusals by reason.
    pub fn get_counters(&self) -> Counters {
        lock_mutex(&self.counters).clone()
    }

    /// Admits a session from `address`, which the client must have proven, or counts the refusal.
    pub(crate) fn admit_client(
        self: &Arc<Self>,
        now: Instant,
        address: SocketAddr,
        carrier: Carrier,
    ) -> Option<Permit> {
        self.admit_session(now, address.ip(), carrier).inspect_err(|reason| self.count_event(reason)).ok()
    }

    /// Returns a permit, or the counter name of the refusal.
    fn admit_session(
        self: &Arc<Self>,
        now: Instant,
        address: IpAddr,
        carrier: Carrier,
    ) -> Result<Permit, &'static str> {
        let Limits { max_session_count, max_address_session_count } = self.limits;
        let address = ClientAddress::from(address);
        let mut state = lock_mutex(&self.state);
        if now >= state.next_sweep {
            state.next_sweep = now + SWEEP_INTERVAL;
            state.addresses.retain(|_, entry| entry.session_count > 0 || entry.session_rate.get_usage(now) > 0.0);
        }
        let session_count: usize = state.session_counts.iter().sum();
        if session_count >= max_session_count || state.addresses.len() >= MAX_ADDRESS_COUNT {
            return Err("session_limit_reached");
        }
        let is_nearly_full = session_count >= max_session_count - max_session_count / 4;
        let entry = state.addresses.entry(address).or_default();
        if entry.session_count >= max_address_session_count
            || (is_nearly_full && entry.session_count >= FAIR_ADDRESS_SESSION_COUNT)
        {
            return Err("address_session_limit_reached");
        }
        if !entry.session_rate.consume_token(now, max_address_session_count as f64 * SESSION_RATE_FACTOR) {
            return Err("address_session_rate_exceeded");
        }
        entry.session_count += 1;
        let (datagram_rate, is_address_crowded) =
            (entry.datagram_rate.clone(), entry.session_count > FAIR_ADDRESS_SESSION_COUNT);
        state.session_counts[carrier as usize] += 1;
        Ok(Permit { table: self.clone(), address, carrier, datagram_rate, is_address_crowded })
    }
}

/// One admitted session. Dropping it releases the session.
pub struct Permit {
    table: Arc<SessionTable>,
    address: ClientAddress,
    carrier: Carrier,
    datagram_rate: Arc<Mutex<RateLimit>>,
    is_address_crowded: bool,
}

impl Permit {
    /// Returns whether the address had more than its fair share of sessions at the admission.
    pub fn is_address_crowded(&self) -> bool {
        self.is_address_crowded
    }

    pub fn table(&self) -> &SessionTable {
        &self.table
    }

    /// Returns whether the client's `datagram` has a valid length, and counts it otherwise.
    pub fn check_datagram(&self, datagram: &[u8]) -> bool {
        let is_valid = (1..=MAX_DATAGRAM_LENGTH).contains(&datagram.len());
        if !is_valid {
            self.table.count_event("invalid_datagram_length");
        }
        is_valid
    }

    /// Charges `datagram_count` to the rate limit of the client's address, even beyond it. Returns whether room is left.
    pub fn charge_input(&self, now: Instant, datagram_count: usize) -> bool {
        let rate = self.get_datagram_rate();
        let mut limit = lock_mutex(&self.datagram_rate);
        limit.charge_tokens(now, rate, datagram_count);
        limit.get_usage(now) < 1.0
    }

    /// Charges one datagram or frame to the rate limit of the client's address. Returns whether that had room, and
    /// counts the event otherwise.
    pub fn admit_input(&self, now: Instant) -> bool {
        let is_admitted = lock_mutex(&self.datagram_rate).consume_token(now, self.get_datagram_rate());
        if !is_admitted {
            self.table.count_event("address_datagram_rate_exceeded");
        }
        is_admitted
    }

    /// Starts to load what [`admit_input`](Self::admit_input) reads into the CPU cache.
    pub fn prefetch_rate(&self) {
        blindrelay_proto::prefetch_value(&*self.datagram_rate);
    }

    fn get_datagram_rate(&self) -> f64 {
        (self.table.limits.max_address_session_count as f64 * DATAGRAM_RATE_FACTOR).max(MIN_DATAGRAM_RATE)
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut state = lock_mutex(&self.table.state);
        state.session_counts[self.carrier as usize] -= 1;
        if let Some(entry) = state.addresses.get_mut(&self.address) {
            entry.session_count -= 1;
        }
    }
}

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_table(max_session_count: usize, max_address_session_count: usize) -> Arc<SessionTable> {
        Arc::new(SessionTable::new(Limits { max_session_count, max_address_session_count }))
    }

    fn admit_session(table: &Arc<SessionTable>, time_s: u64, address: &str) -> Result<Permit, &'static str> {
        table.admit_session(Instant::from_micros(time_s * 1_000_000), address.parse().unwrap(), Carrier::WebSocket)
    }

    #[test]
    fn equivalent_addresses_share_a_limit() {
        for (first, equivalent, other) in
            [("2001:db8::1", "2001:db8::ffff:2", "2001:db8:0:1::1"), ("192.0.2.1", "::ffff:192.0.2.1", "192.0.2.2")]
        {
            let table = create_table(100, 1);
            let permit = admit_session(&table, 0, first).unwrap();
            assert_eq!(admit_session(&table, 5, equivalent).err(), Some("address_session_limit_reached"));
            assert!(admit_session(&table, 5, other).is_ok());
            drop(permit);
            assert!(admit_session(&table, 5, equivalent).is_ok());
        }
    }

    #[test]
    fn reconnecting_address_is_rate_limited_and_later_removed() {
        let table = create_table(100, 10);
        assert_eq!((0..100).filter(|_| admit_session(&table, 0, "192.0.2.1").is_ok()).count(), 10);
        assert!(admit_session(&table, 3, "192.0.2.2").is_ok());
        assert_eq!(lock_mutex(&table.state).addresses.len(), 1);
    }

    #[test]
    fn one_address_leaves_a_quarter_of_the_sessions_to_others() {
        let table = create_table(100, 1000);
        let first: Vec<_> = (0..100).filter_map(|_| admit_session(&table, 0, "192.0.2.1").ok()).collect();
        let others: Vec<_> = (2..100).map(|host| admit_session(&table, 0, &format!("192.0.2.{host}"))).collect();
        assert_eq!(first.len(), 75);
        assert_eq!(others.iter().flatten().count(), 25);
        assert_eq!(others[25].as_ref().err(), Some(&"session_limit_reached"));
    }

    #[test]
    fn sessions_of_one_address_share_a_datagram_rate() {
        let table = create_table(100, 10);
        let permits = [(); 2].map(|()| admit_session(&table, 0, "192.0.2.1").unwrap());
        let admitted_count = (0..50_000).filter(|index| permits[index % 2].admit_input(Instant::ZERO)).count();
        assert_eq!(admitted_count, 2 * MIN_DATAGRAM_RATE as usize);
        assert!(admit_session(&table, 0, "192.0.2.2").unwrap().admit_input(Instant::ZERO));
    }
}
