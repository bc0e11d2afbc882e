//! The addresses and URLs that an enrolled relay may advertise.
//!
//! Viewers and monitors contact them on the word of a credential that may be stolen. So they must not lead into those
//! parties' own networks, or to another service.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use crate::endpoint::Reachable;
use crate::manifest::{Manifest, RelayEntry};

/// The IPv4 ranges that are not routed on the internet, each with the length of its prefix.
const LOCAL_IPV4_RANGES: [(Ipv4Addr, u32); 7] = [
    (Ipv4Addr::new(10, 0, 0, 0), 8),
    (Ipv4Addr::new(100, 64, 0, 0), 10),
    (Ipv4Addr::new(169, 254, 0, 0), 16),
    (Ipv4Addr::new(172, 16, 0, 0), 12),
    (Ipv4Addr::new(192, 0, 0, 0), 24),
    (Ipv4Addr::new(192, 168, 0, 0), 16),
    (Ipv4Addr::new(198, 18, 0, 0), 15),
];

/// An endpoint that an enrolled relay may not have.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EndpointError {
    /// The address is neither public nor in a range that a listed relay uses.
    #[error("{0} is a loopback address, or in another range that is not public and that no listed relay uses")]
    Address(SocketAddr),
    /// The URL's host is neither the relay's first address nor in a listed relay's domain.
    #[error("the host of {0:?} is neither the relay's first address nor in the domain of a listed relay's name")]
    Host(String),
    /// The URL's scheme, port or path is neither the default nor that of a listed relay's gateway.
    #[error("{0:?} has another form than https://HOST/, wss://HOST/ and the URLs of the listed relays")]
    Form(String),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum AddressRange {
    Public,
    Loopback,
    /// The index in [`LOCAL_IPV4_RANGES`].
    LocalIpv4(usize),
    UniqueLocalIpv6,
    /// Multicast, broadcast, translated and reserved addresses, and IPv6's link-local ones.
    Other,
}

fn classify_address(address: IpAddr) -> AddressRange {
    match address.to_canonical() {
        address if address.is_loopback() => AddressRange::Loopback,
        IpAddr::V4(address) if matches!(address.octets()[0], 0 | 224..) => AddressRange::Other,
        IpAddr::V4(address) => (LOCAL_IPV4_RANGES.iter())
            .position(|(prefix, length)| (address.to_bits() ^ prefix.to_bits()).leading_zeros() >= *length)
            .map_or(AddressRange::Public, AddressRange::LocalIpv4),
        IpAddr::V6(address) if address.is_unique_local() => AddressRange::UniqueLocalIpv6,
        IpAddr::V6(address) if matches!(address.segments()[0], 0x2000..0x4000) => AddressRange::Public,
        IpAddr::V6(_) => AddressRange::Other,
    }
}

/// All of a URL but its host: the scheme, the port, and the text after the slash that starts the path.
type UrlForm<'a> = (&'a str, Option<u16>, &'a str);

/// Returns the host and the form of `url`. It accepts only URLs that every parser splits alike.
fn split_url(url: &str) -> Option<(&str, UrlForm<'_>)> {
    let (scheme, remainder) = url.split_once("://")?;
    let (authority, path) = remainder.split_once('/')?;
    let (host, port) = match authority.rsplit_once(':').filter(|_| !authority.ends_with(']')) {
        Some((host, port)) => (host, Some(port.parse().ok()?)),
        None => (authority, None),
    };
    let is_name = host.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
    (is_name || parse_host_address(host).is_some()).then_some((host, (scheme, port, path)))
}

fn parse_host_address(host: &str) -> Option<IpAddr> {
    format!("{host}:0").parse().ok().as_ref().map(SocketAddr::ip)
}

/// Returns `name` without its first label, unless that leaves only a top-level domain.
fn get_domain(name: &str) -> &str {
    let name = name.trim_end_matches('.');
    name.split_once('.').map(|(_, parent)| parent).filter(|parent| parent.contains('.')).unwrap_or(name)
}

/// What the listed relays of one manifest allow.
pub struct EndpointPolicy<'a> {
    ranges: BTreeSet<AddressRange>,
    domains: BTreeSet<&'a str>,
    url_forms: BTreeSet<UrlForm<'a>>,
}

impl<'a> EndpointPolicy<'a> {
    /// Derives the policy from the relays of `manifest`.
    pub fn new(manifest: &'a Manifest) -> Self {
        let contacts = manifest.relays.iter().flat_map(Reachable::list_contacts);
        let ranges = contacts.map(|contact| classify_address(contact.address.ip()));
        let gateways = manifest.relays.iter().flat_map(Reachable::list_gateways);
        let (hosts, url_forms): (Vec<_>, Vec<_>) = gateways.filter_map(|gateway| split_url(&gateway.url)).unzip();
        let names = manifest.relays.iter().flat_map(Reachable::list_names).map(|name| name.host.as_str());
        let names = names.chain(hosts.into_iter().filter(|host| parse_host_address(host).is_none()));
        Self {
            ranges: ranges.filter(|range| *range != AddressRange::Other).chain([AddressRange::Public]).collect(),
            domains: names.map(get_domain).collect(),
            url_forms: url_forms.into_iter().chain([("https", None, ""), ("wss", None, "")]).collect(),
        }
    }

    /// Fails for the first address or URL of `relay` that is not allowed. Nobody looks its other names up.
    pub fn check_relay(&self, relay: &RelayEntry) -> Result<(), EndpointError> {
        let mut addresses = relay.list_contacts().map(|contact| contact.address);
        if let Some(address) = addresses.find(|address| !self.ranges.contains(&classify_address(address.ip()))) {
            return Err(EndpointError::Address(address));
        }
        relay.list_gateways().try_for_each(|gateway| self.check_url(&gateway.url, relay.contact.address.ip()))
    }

    fn check_url(&self, url: &str, first_address: IpAddr) -> Result<(), EndpointError> {
        let (host, form) = split_url(url).ok_or_else(|| EndpointError::Form(url.to_owned()))?;
        let is_own_host = match parse_host_address(host) {
            Some(address) => address == first_address,
            None => host == "localhost" && first_address.is_loopback(),
        };
        let mut domains = std::iter::successors(Some(host.trim_end_matches('.')), |name| Some(name.split_once('.')?.1));
        if !is_own_host && !domains.any(|domain| self.domains.contains(domain)) {
            return Err(EndpointError::Host(url.to_owned()));
        }
        // The relays of a cluster on one host cannot share a port.
        let has_own_port =
            is_own_host && first_address.is_loopback() && matches!(form, ("https" | "wss" | "ws", _, ""));
        if has_own_port || self.url_forms.contains(&form) { Ok(()) } else { Err(EndpointError::Form(url.to_owned())) }
    }
}
