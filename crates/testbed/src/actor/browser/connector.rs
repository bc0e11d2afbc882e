//! The WebTransport sessions of one page: when the player starts a handshake, and how long Chromium then delays it.
//!
//! The player's part models `player/src/connector.js`, for a page whose site is reachable and that has no WebSocket.

use std::collections::{BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use blindrelay_carrier::emulator::{Client, ClientState};
use blindrelay_client::node::tunnel::{TunnelId, TunnelRouter};
use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{Counters, Entropy, Instant, Outbox};

/// Chromium counts a failed handshake as pending for this long.
const PENALTY_DURATION: Duration = Duration::from_secs(300);
/// Chromium's mean delay with one pending handshake. It doubles with each further one.
const MIN_THROTTLE_DELAY: Duration = Duration::from_millis(10);
const MAX_THROTTLE_DELAY: Duration = Duration::from_secs(60);

// These have the names and the values of the player's constants.
const FREE_PENALTY_COUNT: usize = 2;
const NEW_HOST_PENALTY_COUNT: usize = 6;
const MAX_PENALTY_COUNT: usize = 9;
const MAX_RACE_PENALTY_COUNT: usize = 3;
const RACE_DELAY_MS: u64 = 700;
const URGENT_INTERVAL_MS: u64 = 2400;
const BACKGROUND_INTERVAL_MS: u64 = 100_000;
const RESTART_INTERVAL_MS: u64 = 20_000;
const MAX_RESTART_PENALTY_COUNT: usize = 4;
const MIN_RETURN_INTERVAL_MS: u64 = 4000;
const MAX_RETURN_PENALTY_COUNT: usize = 8;
const SILENCE_TIMEOUT_MS: u64 = 1000;
const UNCLAIMED_TIMEOUT_MS: u64 = 5000;
/// The player reconsiders its waiting requests at this interval.
const POLL_INTERVAL: Duration = Duration::from_millis(25);

struct Session {
    address: SocketAddr,
    client: Client,
    /// When the handshakes completed.
    open_time: Option<Instant>,
    /// `None` until a request has claimed the session.
    tunnel: Option<TunnelId>,
}

/// A tunnel that waits for a session.
#[derive(Clone, Copy)]
pub struct Request {
    pub tunnel: TunnelId,
    pub address: SocketAddr,
    /// Whether it leads back into a viewer's zone.
    pub is_return: bool,
}

pub struct Connector {
    requests: Vec<Request>,
    /// When the first handshake for a return started, and when the next may, until one succeeds.
    return_schedule: Option<(Instant, Instant)>,
    /// The handshakes that Chromium delays, with the end of the delay.
    throttled_handshakes: VecDeque<(Instant, SocketAddr)>,
    sessions: Vec<Session>,
    penalty_times: VecDeque<Instant>,
    /// The gateways whose last handshake or session has failed.
    failed_addresses: BTreeSet<SocketAddr>,
    last_message: Option<Instant>,
    last_start: Option<Instant>,
    last_urgent_start: Option<Instant>,
    poll_time: Instant,
    entropy: Entropy,
    pub counters: Counters,
    /// The gateway of each session that has opened. The reader removes them.
    pub opened_addresses: Vec<SocketAddr>,
}

/// Returns whether `start` is `None`, or at least `duration_ms` before `now`.
fn has_elapsed(now: Instant, start: Option<Instant>, duration_ms: u64) -> bool {
    start.is_none_or(|start| now >= start + Duration::from_millis(duration_ms))
}

impl Connector {
    pub fn new(entropy: Entropy) -> Self {
        Self {
            requests: Vec::new(),
            return_schedule: None,
            throttled_handshakes: VecDeque::new(),
            sessions: Vec::new(),
            penalty_times: VecDeque::new(),
            failed_addresses: BTreeSet::new(),
            last_message: None,
            last_start: None,
            last_urgent_start: None,
            poll_time: Instant::ZERO,
            entropy,
            counters: Counters::default(),
            opened_addresses: Vec::new(),
        }
    }

    pub fn add_request(&mut self, now: Instant, request: Request) {
        self.requests.push(request);
        self.poll_time = now;
    }

    pub fn send_datagram(&mut self, now: Instant, tunnel: TunnelId, datagram: &[u8], outbox: &mut Outbox) {
        if let Some(session) = self.sessions.iter_mut().find(|session| session.tunnel == Some(tunnel)) {
            session.client.send_datagram(now, datagram, outbox);
        }
    }

    /// A handshake outlives its request, because Chromium counts abandoning it as a failure.
    pub fn close_tunnel(&mut self, now: Instant, tunnel: TunnelId, outbox: &mut Outbox) {
        self.requests.retain(|request| request.tunnel != tunnel);
        for mut session in self.sessions.extract_if(.., |session| session.tunnel == Some(tunnel)) {
            session.client.close(now, outbox);
        }
    }

    /// Racing sessions share the client's one socket, so each of them tries to decrypt `packets`.
    pub fn handle_packets(
        &mut self,
        now: Instant,
        source: SocketAddr,
        packets: &mut [u8],
        outbox: &mut Outbox,
        mut handle_message: impl FnMut(TunnelId, &[u8]),
    ) {
        let mut sessions = self.sessions.iter_mut().filter(|session| session.address == source).peekable();
        while let Some(Session { client, tunnel, .. }) = sessions.next() {
            let packets = if sessions.peek().is_some() { &mut packets.to_vec()[..] } else { &mut *packets };
            client.handle_packets(now, packets, outbox, &mut |message| {
                if let Some(tunnel) = *tunnel {
                    self.last_message = Some(now);
                    handle_message(tunnel, message);
                }
            });
        }
    }

    /// Runs the sessions and starts handshakes. Tells `router` which tunnels have opened or closed.
    pub fn advance(&mut self, now: Instant, router: &mut TunnelRouter, outbox: &mut Outbox) {
        for index in (0..self.sessions.len()).rev() {
            self.advance_session(now, index, router, outbox);
        }
        if !self.requests.is_empty() && now >= self.poll_time {
            self.poll_time = now + POLL_INTERVAL;
            self.start_handshakes(now);
        }
        while let Some((_, address)) = self.throttled_handshakes.pop_front_if(|(time, _)| *time <= now) {
            let mut client = Client::new(now, address, &mut self.entropy);
            client.advance(now, outbox);
            self.sessions.push(Session { address, client, open_time: None, tunnel: None });
        }
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        let own_timeouts = [
            (!self.requests.is_empty()).then_some(self.poll_time),
            self.throttled_handshakes.front().map(|(time, _)| *time),
        ];
        find_earliest(self.sessions.iter().map(|session| session.client.poll_timeout()).chain(own_timeouts))
    }

    fn advance_session(&mut self, now: Instant, index: usize, router: &mut TunnelRouter, outbox: &mut Outbox) {
        let session = &mut self.sessions[index];
        let address = session.address;
        session.client.advance(now, outbox);
        match session.client.state() {
            ClientState::Open if session.tunnel.is_none() => {
                if session.open_time.is_none() {
                    (session.open_time, self.last_urgent_start) = (Some(now), None);
                    self.failed_addresses.remove(&address);
                    self.opened_addresses.push(address);
                }
                let is_expired = has_elapsed(now, session.open_time, UNCLAIMED_TIMEOUT_MS);
                if let Some(Request { tunnel, is_return, .. }) = self.take_request(address) {
                    self.return_schedule.take_if(|_| is_return);
                    self.sessions[index].tunnel = Some(tunnel);
                    router.handle_opened(now, tunnel);
                } else if is_expired || self.has_tunnel(address) {
                    self.sessions.remove(index).client.close(now, outbox);
                }
            }
            ClientState::Closed => {
                let Session { open_time, tunnel, .. } = self.sessions.remove(index);
                if open_time.is_none() {
                    self.penalty_times.push_back(now);
                    self.counters.increment("quic_handshake_failed");
                }
                let is_last = !self.has_tunnel(address) && !self.is_connecting(address);
                self.failed_addresses.extend(is_last.then_some(address));
                if let Some(tunnel) = tunnel.or_else(|| Some(is_last.then(|| self.take_request(address))??.tunnel)) {
                    router.handle_closed(now, tunnel);
                }
            }
            ClientState::Connecting | ClientState::Open => {}
        }
    }

    fn take_request(&mut self, address: SocketAddr) -> Option<Request> {
        self.requests.extract_if(.., |request| request.address == address).next()
    }

    fn has_tunnel(&self, address: SocketAddr) -> bool {
        self.sessions.iter().any(|session| session.address == address && session.tunnel.is_some())
    }

    fn is_connecting(&self, address: SocketAddr) -> bool {
        self.list_handshakes().any(|other| other == address)
    }

    /// Iterates over the gateway of each handshake in progress.
    fn list_handshakes(&self) -> impl Iterator<Item = SocketAddr> {
        let sessions = self.sessions.iter().filter(|session| session.open_time.is_none());
        sessions.map(|session| session.address).chain(self.throttled_handshakes.iter().map(|(_, address)| *address))
    }

    fn start_handshakes(&mut self, now: Instant) {
        while self.penalty_times.pop_front_if(|time| now >= *time + PENALTY_DURATION).is_some() {}
        let mut requests = self.requests.clone();
        requests.sort_by_key(|it| (!self.is_return_due(now, it), self.failed_addresses.contains(&it.address)));
        for request @ Request { address, .. } in requests {
            let pending_count = self.penalty_times.len() + self.list_handshakes().count();
            if !self.take_permit(now, &request, pending_count) {
                continue;
            }
            if request.is_return {
                let start = self.return_schedule.map_or(now, |(start, _)| start);
                let interval = ((now - start) / 2).max(Duration::from_millis(MIN_RETURN_INTERVAL_MS));
                self.return_schedule = Some((start, now + interval));
            }
            self.counters.increment(if self.is_connecting(address) {
                "quic_handshake_raced"
            } else {
                "quic_handshake"
            });
            let delay = pending_count.checked_sub(1).map_or(Duration::ZERO, |doubling_count| {
                MIN_THROTTLE_DELAY.saturating_mul(2_u32.saturating_pow(doubling_count as u32)).min(MAX_THROTTLE_DELAY)
            });
            let queue_end = self.throttled_handshakes.back().map_or(now, |(time, _)| now.max(*time));
            self.throttled_handshakes.push_back((queue_end + delay, address));
            self.last_start = Some(now);
        }
    }

    fn is_return_due(&self, now: Instant, request: &Request) -> bool {
        request.is_return && self.return_schedule.is_none_or(|(_, time)| now >= time)
    }

    /// `pending_count` is the sum of the penalties and the handshakes in progress.
    fn take_permit(&mut self, now: Instant, request: &Request, pending_count: usize) -> bool {
        let address = request.address;
        let has_web_transport = !has_elapsed(now, self.last_message, SILENCE_TIMEOUT_MS);
        if self.is_connecting(address) {
            return !has_web_transport
                && pending_count < MAX_RACE_PENALTY_COUNT
                && has_elapsed(now, self.last_start, RACE_DELAY_MS);
        }
        let has_failed = self.failed_addresses.contains(&address);
        if pending_count < if has_failed { FREE_PENALTY_COUNT } else { NEW_HOST_PENALTY_COUNT } {
            return true;
        }
        if self.penalty_times.len() >= MAX_PENALTY_COUNT && pending_count > self.penalty_times.len() {
            return false;
        }
        if has_web_transport && has_failed {
            let interval_ms =
                if pending_count < MAX_RESTART_PENALTY_COUNT { RESTART_INTERVAL_MS } else { BACKGROUND_INTERVAL_MS };
            return has_elapsed(now, self.last_start, interval_ms)
                || (self.is_return_due(now, request) && pending_count < MAX_RETURN_PENALTY_COUNT);
        }
        let is_due = has_elapsed(now, self.last_urgent_start, URGENT_INTERVAL_MS);
        if is_due {
            self.last_urgent_start = Some(now);
        }
        is_due
    }
}

#[test]
fn constants_equal_those_of_the_player() {
    let script = include_str!("../../../../../player/src/connector.js");
    for (name, value) in [
        ("FREE_PENALTY_COUNT", FREE_PENALTY_COUNT as u64),
        ("NEW_HOST_PENALTY_COUNT", NEW_HOST_PENALTY_COUNT as u64),
        ("MAX_PENALTY_COUNT", MAX_PENALTY_COUNT as u64),
        ("MAX_RACE_PENALTY_COUNT", MAX_RACE_PENALTY_COUNT as u64),
        ("MAX_RESTART_PENALTY_COUNT", MAX_RESTART_PENALTY_COUNT as u64),
        ("RACE_DELAY_MS", RACE_DELAY_MS),
        ("URGENT_INTERVAL_MS", URGENT_INTERVAL_MS),
        ("MIN_RETURN_INTERVAL_MS", MIN_RETURN_INTERVAL_MS),
        ("MAX_RETURN_PENALTY_COUNT", MAX_RETURN_PENALTY_COUNT as u64),
        ("SILENCE_TIMEOUT_MS", SILENCE_TIMEOUT_MS),
        ("UNCLAIMED_TIMEOUT_MS", UNCLAIMED_TIMEOUT_MS),
    ] {
        assert!(script.contains(&format!("const {name} = {value};")), "the player's {name} is not {value}");
    }
}
