//! A client's node in an emulated browser: its datagrams travel in QUIC, through the same router as the player's.

mod connector;

use std::net::SocketAddr;

use blindrelay_client::node::tunnel::{Carrier, TunnelAction, TunnelRouter};
use blindrelay_client::node::{TrustHolder, ViewerNode};
use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{Bootstrap, Counters, Entropy, Instant, Node, Outbox, Trust};

use self::connector::{Connector, Request};

/// The carrier of one client `N`. Its methods take the client's local time.
pub struct Browser<N> {
    router: TunnelRouter,
    connector: Connector,
    get_trust: fn(&N) -> &Trust,
    is_return_target: fn(&N, SocketAddr) -> bool,
    /// The QUIC packets since the last `advance`.
    packets: Outbox,
    sent_count: u64,
    received_count: u64,
}

impl Browser<ViewerNode> {
    /// Returns the browser of a viewer's page.
    pub fn for_viewer(bootstrap: &Bootstrap, entropy: Entropy) -> Box<Self> {
        let mut browser = Self::new(bootstrap, ViewerNode::trust, entropy);
        browser.router.enable_standby_tunnels();
        browser.is_return_target = ViewerNode::is_return_target;
        browser
    }
}

impl<N: Node> Browser<N> {
    /// Returns a browser without sessions. `get_trust` supplies the manifest with the gateways.
    pub fn new(bootstrap: &Bootstrap, get_trust: fn(&N) -> &Trust, mut entropy: Entropy) -> Box<Self> {
        Box::new(Self {
            router: TunnelRouter::new(Carrier::WebTransport, bootstrap, entropy.fork()),
            connector: Connector::new(entropy),
            get_trust,
            is_return_target: |_, _| false,
            packets: Outbox::default(),
            sent_count: 0,
            received_count: 0,
        })
    }

    /// Processes a UDP payload from the gateway at `source`, and passes the node's datagrams to `handle_datagram`.
    pub fn handle_packets(
        &mut self,
        now: Instant,
        source: SocketAddr,
        packets: &mut [u8],
        mut handle_datagram: impl FnMut(SocketAddr, &mut [u8]),
    ) {
        self.received_count += 1;
        self.connector.handle_packets(now, source, packets, &mut self.packets, |tunnel, message| {
            self.router.handle_message(now, tunnel, message, &mut handle_datagram);
        });
    }

    /// Replaces the datagrams of `node` in `outbox` with QUIC packets.
    pub fn route_outbox(&mut self, node: &N, now: Instant, outbox: &mut Outbox) {
        self.connector.advance(now, &mut self.router, &mut self.packets);
        self.router.update_directory((self.get_trust)(node));
        self.router.route_outbox(now, outbox);
        outbox.clear();
        while let Some(action) = self.router.poll_action() {
            match action {
                TunnelAction::Open { tunnel, gateway, node_address } => {
                    // A WebSocket never opens.
                    let Some(authority) = gateway.url.strip_prefix("https://") else { continue };
                    let address =
                        authority.trim_end_matches('/').parse().expect("the deployment's URLs hold addresses");
                    let is_return = (self.is_return_target)(node, node_address);
                    self.connector.add_request(now, Request { tunnel, address, is_return });
                }
                TunnelAction::Send { tunnel, message } => {
                    self.connector.send_datagram(now, tunnel, &message, &mut self.packets);
                }
                TunnelAction::Close { tunnel } => self.connector.close_tunnel(now, tunnel, &mut self.packets),
            }
        }
        for transmit in self.packets.iter() {
            self.sent_count += transmit.datagrams().len() as u64;
            transmit.datagrams().for_each(|packet| outbox.push(transmit.destination, packet));
        }
        self.packets.clear();
    }

    /// Iterates over the gateways whose sessions have opened since the last call.
    pub fn take_opened_gateways(&mut self) -> impl Iterator<Item = SocketAddr> {
        self.connector.opened_addresses.drain(..)
    }

    /// Returns when [`route_outbox`](Self::route_outbox) must run next.
    pub fn poll_timeout(&self) -> Option<Instant> {
        find_earliest([self.router.poll_timeout(), self.connector.poll_timeout()])
    }

    /// Returns the counts of packets, handshakes and drops.
    pub fn get_counters(&self) -> Counters {
        let mut counters = self.connector.counters.clone();
        counters.merge(self.router.counters());
        counters.add("quic_packet_sent", self.sent_count);
        counters.add("quic_packet_received", self.received_count);
        counters
    }
}
