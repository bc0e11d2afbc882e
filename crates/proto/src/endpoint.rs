//! Where a node is reached: a key with a list of addresses, DNS names and gateways.

use std::fmt;
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use crate::identity::ExchangeKey;

/// What a peer needs to open a link to a node at one address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Contact {
    /// The advertised address.
    pub address: SocketAddr,
    /// The node's static Noise key.
    pub key: ExchangeKey,
}

/// A DNS name with a UDP port.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct HostName {
    /// The name, in lower-case ASCII.
    pub host: String,
    /// The UDP port.
    pub port: u16,
}

impl fmt::Display for HostName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}", self.host, self.port)
    }
}

/// A process that carries a node's datagrams over WebTransport or WebSocket.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Gateway {
    /// `https://` for WebTransport; `wss://` or `ws://` for WebSocket.
    pub url: String,
    /// The SHA-256 hash of the gateway's DER certificate, if that and not a certificate authority authenticates it.
    pub certificate_hash: Option<[u8; 32]>,
}

impl Gateway {
    /// Returns whether the URL is a WebSocket's, the only kind that native clients use.
    pub fn is_web_socket(&self) -> bool {
        matches!(self.url.split_once("://"), Some(("wss" | "ws", _)))
    }
}

/// One way to reach a node.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum NodeEndpoint {
    /// A UDP address of either family.
    Address(SocketAddr),
    /// A name that follows the node when it moves. Clients resolve it to find a manifest with the new addresses.
    Name(HostName),
    /// A gateway to the node.
    Gateway(Gateway),
}

/// Prints the endpoint as a list of hosts spells it.
impl fmt::Display for NodeEndpoint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Address(address) => address.fmt(formatter),
            Self::Name(name) => name.fmt(formatter),
            Self::Gateway(Gateway { url, certificate_hash: None }) => formatter.write_str(url),
            Self::Gateway(Gateway { url, certificate_hash: Some(hash) }) => {
                write!(formatter, "{url}#sha256={}", data_encoding::HEXLOWER.encode(hash))
            }
        }
    }
}

/// A node in a manifest, ticket or invite. Every node has a key and at least one UDP address.
pub trait Reachable {
    /// Returns the node's key and its first address.
    fn contact(&self) -> Contact;

    /// Returns the node's other endpoints, in the operator's order.
    fn alternatives(&self) -> &[NodeEndpoint];

    /// Iterates over a contact for each of the node's UDP addresses, starting with [`contact`](Self::contact).
    fn list_contacts(&self) -> impl Iterator<Item = Contact> {
        let first = self.contact();
        let others = self.alternatives().iter().filter_map(move |endpoint| match endpoint {
            NodeEndpoint::Address(address) => Some(Contact { address: *address, key: first.key }),
            _ => None,
        });
        std::iter::once(first).chain(others)
    }

    /// Returns whether the node has an IPv4 address, an IPv6 address, a WebSocket gateway, and a WebTransport one.
    fn get_capabilities(&self) -> [bool; 4] {
        [
            self.list_contacts().any(|contact| contact.address.is_ipv4()),
            self.list_contacts().any(|contact| contact.address.is_ipv6()),
            self.list_gateways().any(Gateway::is_web_socket),
            self.list_gateways().any(|gateway| !gateway.is_web_socket()),
        ]
    }

    /// Iterates over the node's DNS names.
    fn list_names(&self) -> impl Iterator<Item = &HostName> {
        self.alternatives().iter().filter_map(|endpoint| match endpoint {
            NodeEndpoint::Name(name) => Some(name),
            _ => None,
        })
    }

    /// Iterates over the node's gateways.
    fn list_gateways(&self) -> impl Iterator<Item = &Gateway> {
        self.alternatives().iter().filter_map(|endpoint| match endpoint {
            NodeEndpoint::Gateway(gateway) => Some(gateway),
            _ => None,
        })
    }
}

/// Splits `nodes` into a sample and the remainder, both in order. The sample has the first `count` nodes, and the first
/// `count_per_kind` for each kind of client: one with only IPv4, only IPv6 or only TCP, and a browser.
pub fn split_covering_sample<'a, N: Reachable>(
    nodes: impl IntoIterator<Item = &'a N>,
    count: usize,
    count_per_kind: usize,
) -> (Vec<&'a N>, Vec<&'a N>) {
    let mut missing_counts = [count, count_per_kind, count_per_kind, count_per_kind, count_per_kind];
    nodes.into_iter().partition(|node| {
        let capabilities = std::iter::once(true).chain(node.get_capabilities());
        let mut is_selected = false;
        for (missing_count, has_capability) in missing_counts.iter_mut().zip(capabilities) {
            if has_capability && *missing_count > 0 {
                *missing_count -= 1;
                is_selected = true;
            }
        }
        is_selected
    })
}

/// Implements [`Reachable`] for a struct with the fields `contact` and `alternatives`.
macro_rules! implement_reachable {
    ($name:ty) => {
        impl $crate::endpoint::Reachable for $name {
            fn contact(&self) -> $crate::endpoint::Contact {
                self.contact
            }

            fn alternatives(&self) -> &[$crate::endpoint::NodeEndpoint] {
                &self.alternatives
            }
        }
    };
}
pub(crate) use implement_reachable;
