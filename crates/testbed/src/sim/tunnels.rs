//! The WebTransport servers of one simulated relay.
//!
//! TLS draws its keys from the system, so the bytes of QUIC packets differ between runs. Their lengths and times do not.

use std::net::SocketAddr;
use std::sync::Arc;

use blindrelay_carrier::web_transport::{Server, ServerConfig};
use blindrelay_carrier::{Carrier, Event, SessionTable, TunnelSwitch, WorkerWaker};
use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{Counters, Entropy, Identity, Instant, Outbox};

use crate::plan::{SESSION_LIMITS, create_certificate};

/// What one worker has done for QUIC.
#[derive(Clone, Copy, Default)]
pub(super) struct QuicWork {
    pub handshake_count: usize,
    pub received_count: usize,
    pub sent_length: usize,
}

pub(super) struct Tunnels {
    /// One for each worker.
    servers: Vec<(Server, TunnelSwitch)>,
    /// Of each worker, since the last `take_work`.
    work: Vec<QuicWork>,
    table: Arc<SessionTable>,
    /// The QUIC packets since the last `advance`.
    packets: Outbox,
}

impl Tunnels {
    pub fn new(worker_count: u8, identity: Identity, entropy: &mut Entropy) -> Self {
        // Unlike those of ECDSA, these signatures have a constant length.
        let config = ServerConfig::new(create_certificate(&rcgen::PKCS_ED25519), identity);
        let table = Arc::new(SessionTable::new(SESSION_LIMITS));
        let switches = TunnelSwitch::create_group((0..worker_count).map(|_| Box::new(|| {}) as WorkerWaker), &table);
        let servers = (0..worker_count).map(|index| Server::new(&config, index, table.clone(), entropy));
        let work = vec![QuicWork::default(); worker_count.into()];
        Self { servers: servers.zip(switches).collect(), work, table, packets: Outbox::default() }
    }

    /// Passes each datagram in the QUIC `packet` to `handle_datagram`, with the index of its worker and its source.
    pub fn handle_packet(
        &mut self,
        now: Instant,
        source: SocketAddr,
        packet: &mut [u8],
        mut handle_datagram: impl FnMut(usize, SocketAddr, &mut [u8]),
    ) {
        // The first byte of the connection ID, in a long or a short header.
        let ([0x80..=0xff, _, _, _, _, _, steering_byte, ..] | [_, steering_byte, ..]) = *packet else { return };
        let index = usize::from(steering_byte) % self.servers.len();
        let (server, switch) = &mut self.servers[index];
        self.work[index].received_count += 1;
        server.handle_packet(now, source, packet, &mut self.packets, &mut |id, event| {
            switch.handle_event((Carrier::WebTransport, id), event, |source, datagram| {
                handle_datagram(index, source, datagram)
            });
        });
    }

    /// Takes the datagrams for sessions out of the `outbox` of the worker `index`.
    pub fn route_outbox(&mut self, now: Instant, index: usize, accepts_viewers: bool, outbox: &mut Outbox) {
        let (server, switch) = &mut self.servers[index];
        switch.accepts_viewers = accepts_viewers;
        switch.route_outbox(outbox, |_, id, transmit| {
            self.work[index].sent_length += transmit.contents.len();
            server.send_datagrams(now, id, transmit, &mut self.packets)
        });
    }

    /// Passes on what the workers have for each other, and appends all QUIC packets that are due to `outbox`.
    pub fn advance(
        &mut self,
        now: Instant,
        outbox: &mut Outbox,
        mut handle_datagram: impl FnMut(usize, SocketAddr, &mut [u8]),
    ) {
        for (index, (server, switch)) in self.servers.iter_mut().enumerate() {
            let mut deliver = |source, datagram: &mut [u8]| handle_datagram(index, source, datagram);
            switch.read_mailbox(&mut deliver, |_, id, transmit| {
                server.send_datagrams(now, id, transmit, &mut self.packets)
            });
            let mut handle_event =
                |id, event: Event<'_>| switch.handle_event((Carrier::WebTransport, id), event, &mut deliver);
            server.advance(now, &mut self.packets, &mut handle_event);
        }
        for transmit in self.packets.iter() {
            transmit.datagrams().for_each(|packet| outbox.push(transmit.destination, packet));
        }
        self.packets.clear();
    }

    /// Returns what the worker `index` has done since the last call.
    pub fn take_work(&mut self, index: usize) -> QuicWork {
        QuicWork {
            handshake_count: self.servers[index].0.take_handshake_count(),
            ..std::mem::take(&mut self.work[index])
        }
    }

    pub fn set_handshake_rate(&mut self, index: usize, rate: f64) {
        self.servers[index].0.set_handshake_rate(rate);
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        let timeouts = self
            .servers
            .iter()
            .map(|(server, switch)| switch.has_mail().then_some(Instant::ZERO).or(server.poll_timeout()));
        find_earliest(timeouts.chain([(!self.packets.is_empty()).then_some(Instant::ZERO)]))
    }

    pub fn get_counters(&self) -> Counters {
        self.table.get_counters()
    }
}
