//! The list of hosts from which a manifest is made. Each line is `ROLE ENDPOINT... PUBLIC_KEY [ZONE]`, or
//! `bootstrap NAME:PORT`. A spreadsheet's export with a header may have these columns in any order, and others.

use std::collections::HashSet;
use std::io;
use std::net::SocketAddr;

use blindrelay_client::store::Record;
use blindrelay_proto::distribution::MAX_DISTRIBUTOR_COUNT;
use blindrelay_proto::{
    Contact, DistributorEntry, ExchangeKey, Gateway, HostName, NodeEndpoint, PublicIdentity, RelayEntry, RosterEntry,
};
use url::{Host, Url};

use super::names::{parse_label, quote_excerpt};
use super::rows::{Rows, find_cells, find_header_row, normalize_heading};

const MAX_RELAY_COUNT: usize = 10_000;
const ROSTER_NODE_COUNTS: [usize; 3] = [1, 3, 5];
/// Every ticket repeats the endpoints of its relays and the bootstrap names, so both are few and short.
const MAX_ENDPOINT_COUNT: usize = 8;
const MAX_BOOTSTRAP_NAME_COUNT: usize = 4;
const MAX_ENDPOINT_LENGTH: usize = 300;
/// Follows the `#` in a gateway's URL, which then starts no comment.
const HASH_PREFIX: &str = "sha256=";

/// The headings, after [`normalize_heading`], of the role, the endpoints, the public key and the zone.
const HEADINGS: [&[&str]; 4] =
    [&["role"], &["address", "addresses", "endpoint", "endpoints", "gateway"], &["key", "publickey"], &["zone"]];

/// Returns the addresses of a name.
pub type Resolver<'a> = &'a dyn Fn(&HostName) -> io::Result<Vec<SocketAddr>>;

/// The nodes of a cluster.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Hosts {
    pub relays: Vec<RelayEntry>,
    pub roster: Vec<RosterEntry>,
    pub distributors: Vec<DistributorEntry>,
    pub bootstrap_names: Vec<HostName>,
}

/// Parses a list of hosts. White space, commas, semicolons or `|` separate fields, and `#` starts a comment.
///
/// `resolve_name` supplies the addresses of a node that is listed with a name and no address.
pub fn parse_hosts(text: &str, resolve_name: Resolver<'_>) -> Result<Hosts, String> {
    let mut parser = Parser::new(resolve_name);
    let text = text.trim_start_matches('\u{feff}');
    let mut add_line = |number, line: &str| parser.add_line(line).map_err(|cause| format!("line {number}: {cause}"));
    match detect_table(text) {
        Some(Table { delimiter, header_number, column_indexes }) => {
            for row in Rows::new(text, delimiter) {
                let row = row?;
                // A row above the header is a title, unless it has a key.
                let is_title = row.line_number <= header_number && !row.cells.as_slice().contains("blindrelay-");
                if !is_title && !row.get_cell(0).starts_with('#') {
                    let cells: Vec<_> = column_indexes.iter().map(|index| row.get_cell(*index)).collect();
                    add_line(row.line_number, &cells.join(" "))?;
                }
            }
        }
        None => {
            for (index, line) in text.lines().flat_map(|line| line.split('\r')).enumerate() {
                add_line(index + 1, line)?;
            }
        }
    }
    let hosts = parser.hosts;
    if !(1..=MAX_RELAY_COUNT).contains(&hosts.relays.len()) {
        return Err(format!("{} relays are listed; expected 1 to {MAX_RELAY_COUNT}", hosts.relays.len()));
    }
    if !ROSTER_NODE_COUNTS.contains(&hosts.roster.len()) {
        return Err(format!("{} roster nodes are listed; expected 1, 3 or 5", hosts.roster.len()));
    }
    Ok(hosts)
}

/// Returns the relay that has `endpoints`, which are spelled as in a list of hosts.
pub fn parse_relay(
    endpoints: &[String],
    identity: PublicIdentity,
    zone: String,
    resolve_name: Resolver<'_>,
) -> Result<RelayEntry, String> {
    let endpoints = endpoints.iter().map(|text| parse_endpoint(text.trim())).collect::<Result<_, _>>()?;
    Parser::new(resolve_name).create_node(endpoints, identity, zone).map(NodeLine::into_relay)
}

/// The layout of a spreadsheet's export.
struct Table {
    delimiter: u8,
    header_number: usize,
    /// The columns that make up a line, in order.
    column_indexes: Vec<usize>,
}

fn detect_table(text: &str) -> Option<Table> {
    let (delimiter, row) = find_header_row(text, |cell| cell.eq_ignore_ascii_case("role"))?;
    let [roles, endpoints, keys, mut zones] =
        HEADINGS.map(|headings| find_cells(&row, |cell| headings.contains(&normalize_heading(cell).as_str())));
    // In the order of a line, the fourth column is the zone whatever its heading.
    if zones.is_empty() && row.cells.len() == 4 && (&roles[..], &endpoints[..], &keys[..]) == (&[0], &[1], &[2]) {
        zones.push(3);
    }
    let is_complete = !endpoints.is_empty() && !keys.is_empty();
    is_complete.then(|| Table {
        delimiter,
        header_number: row.line_number,
        column_indexes: [roles, endpoints, keys, zones].concat(),
    })
}

struct Parser<'a> {
    hosts: Hosts,
    addresses: HashSet<SocketAddr>,
    keys: HashSet<ExchangeKey>,
    resolve_name: Resolver<'a>,
}

/// What a line says about a node of any role.
struct NodeLine {
    contact: Contact,
    alternatives: Vec<NodeEndpoint>,
    identity: PublicIdentity,
    zone: String,
}

impl NodeLine {
    fn into_relay(self) -> RelayEntry {
        let Self { contact, alternatives, identity, zone } = self;
        RelayEntry { contact, alternatives, signing_key: identity.signing, zone }
    }
}

impl<'a> Parser<'a> {
    fn new(resolve_name: Resolver<'a>) -> Self {
        Self { hosts: Hosts::default(), addresses: HashSet::new(), keys: HashSet::new(), resolve_name }
    }

    fn add_line(&mut self, line: &str) -> Result<(), String> {
        let is_comment = |(index, _): &(usize, &str)| !line[index + 1..].starts_with(HASH_PREFIX);
        let content = line.match_indices('#').find(is_comment).map_or(line, |(index, _)| &line[..index]);
        let is_separator = |character: char| character.is_whitespace() || ",;|\"".contains(character);
        let mut fields = content.split(is_separator).filter(|field| !field.is_empty());
        let Some(role) = fields.next() else { return Ok(()) };
        // The endpoints, the key, the zone, and one more to detect an excess.
        let fields: Vec<_> = fields.take(MAX_ENDPOINT_COUNT + 3).collect();
        match role.to_ascii_lowercase().as_str() {
            "role" | "sep=" => {}
            "bootstrap" => self.add_bootstrap_name(&fields)?,
            "relay" => {
                let relay = self.parse_node(&fields)?.into_relay();
                self.hosts.relays.push(relay);
            }
            "roster" => {
                let NodeLine { contact, alternatives, identity, .. } = self.parse_node(&fields)?;
                self.hosts.roster.push(RosterEntry { contact, alternatives, signing_key: identity.signing });
            }
            "distributor" => self.add_distributor(&fields)?,
            _ => {
                let role = quote_excerpt(role);
                return Err(format!(
                    "the role {role} is not relay, roster, distributor or bootstrap; start a comment with #"
                ));
            }
        }
        Ok(())
    }

    fn add_distributor(&mut self, fields: &[&str]) -> Result<(), String> {
        let NodeLine { contact, alternatives, identity, .. } = self.parse_node(fields)?;
        if self.hosts.distributors.len() == MAX_DISTRIBUTOR_COUNT {
            return Err(format!("more than {MAX_DISTRIBUTOR_COUNT} distributors are listed"));
        }
        self.hosts.distributors.push(DistributorEntry { contact, alternatives, signing_key: identity.signing });
        Ok(())
    }

    fn add_bootstrap_name(&mut self, fields: &[&str]) -> Result<(), String> {
        let endpoints = fields.iter().map(|field| parse_endpoint(field)).collect::<Result<Vec<_>, _>>()?;
        let [NodeEndpoint::Name(name)] = &endpoints[..] else {
            return Err("expected bootstrap NAME:PORT, like bootstrap relays.example.org:7400".to_owned());
        };
        if self.hosts.bootstrap_names.len() == MAX_BOOTSTRAP_NAME_COUNT {
            return Err(format!("more than {MAX_BOOTSTRAP_NAME_COUNT} bootstrap names are listed"));
        }
        self.hosts.bootstrap_names.push(name.clone());
        Ok(())
    }

    fn parse_node(&mut self, fields: &[&str]) -> Result<NodeLine, String> {
        // Every endpoint has a colon, and no key or zone has one.
        let endpoint_count = fields.iter().rposition(|field| field.contains(':')).map_or(1, |index| index + 1);
        let (endpoint_fields, key, zone) = match fields.split_at_checked(endpoint_count) {
            Some((endpoints, [key])) => (endpoints, key, None),
            Some((endpoints, [key, zone])) => (endpoints, key, Some(*zone)),
            _ => return Err("expected ROLE ENDPOINT... PUBLIC_KEY [ZONE]".to_owned()),
        };
        let endpoints = endpoint_fields.iter().map(|field| parse_endpoint(field)).collect::<Result<Vec<_>, _>>()?;
        let identity = PublicIdentity::from_text(key).map_err(|cause| format!("invalid public key: {cause}"))?;
        let zone = zone.map(parse_label).transpose().map_err(|cause| format!("invalid zone: {cause}"))?;
        self.create_node(endpoints, identity, zone.unwrap_or_default())
    }

    fn create_node(
        &mut self,
        mut endpoints: Vec<NodeEndpoint>,
        identity: PublicIdentity,
        zone: String,
    ) -> Result<NodeLine, String> {
        if !endpoints.iter().any(|endpoint| get_address(endpoint).is_some()) {
            endpoints.splice(..0, self.resolve_addresses(&endpoints)?);
        }
        if endpoints.len() > MAX_ENDPOINT_COUNT {
            return Err(format!("the node has more than {MAX_ENDPOINT_COUNT} endpoints"));
        }
        let addresses: Vec<_> = endpoints.iter().filter_map(get_address).collect();
        let Some(&address) = addresses.first() else {
            return Err("the node needs a UDP address or name besides its gateways".to_owned());
        };
        for address in addresses {
            if !self.addresses.insert(address) {
                return Err(format!("the address {address} is listed twice"));
            }
        }
        if !self.keys.insert(identity.exchange) {
            return Err("the public key is listed twice; put all endpoints of a node on one line".to_owned());
        }
        endpoints.retain(|endpoint| *endpoint != NodeEndpoint::Address(address));
        let contact = Contact { address, key: identity.exchange };
        Ok(NodeLine { contact, alternatives: endpoints, identity, zone })
    }

    /// Returns the addresses of the names among `endpoints`, in a stable order with IPv4 first.
    fn resolve_addresses(&self, endpoints: &[NodeEndpoint]) -> Result<Vec<NodeEndpoint>, String> {
        let mut addresses = Vec::new();
        for endpoint in endpoints {
            if let NodeEndpoint::Name(name) = endpoint {
                let describe_error = |cause| format!("cannot look up {name}: {cause}; list the node's address too");
                addresses.extend((self.resolve_name)(name).map_err(describe_error)?);
            }
        }
        addresses.sort();
        addresses.dedup();
        addresses.iter().map(|address| parse_endpoint(&address.to_string())).collect()
    }
}

fn get_address(endpoint: &NodeEndpoint) -> Option<SocketAddr> {
    if let NodeEndpoint::Address(address) = endpoint { Some(*address) } else { None }
}

fn parse_endpoint(text: &str) -> Result<NodeEndpoint, String> {
    let describe_error = |expected| format!("{} is not {expected}", quote_excerpt(text));
    if text.len() > MAX_ENDPOINT_LENGTH {
        return Err(format!("{} is longer than {MAX_ENDPOINT_LENGTH} bytes", quote_excerpt(text)));
    }
    if text.contains("://") {
        let expected = "a gateway's URL: https://, wss:// or ws://, optionally followed by #sha256=HEX";
        return parse_gateway(text).map(NodeEndpoint::Gateway).ok_or_else(|| describe_error(expected));
    }
    let endpoint = match text.parse::<SocketAddr>() {
        Ok(address) if address.port() == 0 || address.ip().is_unspecified() || address.ip().is_multicast() => None,
        Ok(address) => Some(NodeEndpoint::Address(SocketAddr::new(address.ip().to_canonical(), address.port()))),
        Err(_) => parse_host_name(text).map(NodeEndpoint::Name),
    };
    let expected =
        "a unicast IP address or a name with a port, like 192.0.2.1:7400, [2001:db8::1]:7400 or relay.example.org:7400";
    endpoint.ok_or_else(|| describe_error(expected))
}

fn parse_host_name(text: &str) -> Option<HostName> {
    let (host, port) = text.rsplit_once(':')?;
    let Ok(Host::Domain(host)) = Host::parse(host) else { return None };
    Some(HostName { host, port: port.parse().ok().filter(|port| *port != 0)? })
}

fn parse_gateway(text: &str) -> Option<Gateway> {
    let mut url = Url::parse(text).ok().filter(|url| ["https", "wss", "ws"].contains(&url.scheme()))?;
    let certificate_hash = match url.fragment() {
        Some(fragment) => {
            // OpenSSL prints a fingerprint with colons.
            let digits = fragment.strip_prefix(HASH_PREFIX)?.replace(':', "");
            Some(data_encoding::HEXLOWER_PERMISSIVE.decode(digits.as_bytes()).ok()?.try_into().ok()?)
        }
        None => None,
    };
    url.set_fragment(None);
    Some(Gateway { url: url.into(), certificate_hash })
}

#[cfg(test)]
mod tests {
    use blindrelay_proto::{Entropy, Identity, Reachable};

    use super::*;

    /// Resolves only `known.example`.
    fn parse_hosts(text: &str) -> Result<Hosts, String> {
        super::parse_hosts(text, &|name| match name.host.as_str() {
            "known.example" => {
                Ok(["[::1]", "192.0.2.1"].map(|ip| format!("{ip}:{}", name.port).parse().unwrap()).into())
            }
            _ => Err(io::ErrorKind::NotFound.into()),
        })
    }

    fn create_public_key(seed: u64) -> String {
        Identity::generate(&mut Entropy::from_seed(seed)).public().to_text().to_string()
    }

    #[test]
    fn spreadsheet_export_equals_plain_list() {
        let [first, second] = [1, 2].map(create_public_key);
        let plain = parse_hosts(&format!("relay [::1]:1 {first} west # new\nroster 127.0.0.1:2 {second}")).unwrap();
        let export = format!(
            "\u{feff}Role;Address;Key;Zone\r\n;;;\r\nRelay;\"[::1]:1\";{first};West\r\nroster;127.0.0.1:2;{second};"
        );
        assert_eq!(parse_hosts(&export).unwrap(), plain);
        let reordered = format!(
            "Nodes 2027\nZone,Public key,Note,Role,Address\nwest,{first},a b,relay,[::1]:1\n,{second},,roster,127.0.0.1:2"
        );
        assert_eq!(parse_hosts(&reordered).unwrap(), plain);
        assert_eq!((plain.relays[0].zone.as_str(), plain.roster[0].contact.address.port()), ("west", 2));
    }

    #[test]
    fn commented_row_is_ignored_whatever_the_first_column() {
        let [first, second, third] = [1, 2, 3].map(create_public_key);
        let text = format!("host,role,address,key\na,relay,[::1]:1,{first}\nb,roster,[::1]:2,{second}\n");
        assert_eq!(parse_hosts(&format!("{text}# c,relay,[::1]:3,{third}")).unwrap(), parse_hosts(&text).unwrap());
    }

    #[test]
    fn node_has_addresses_names_and_gateways() {
        let [first, second] = [1, 2].map(create_public_key);
        let gateway = format!("https://relay.example:4433/#sha256={}", "ab".repeat(32));
        let text = format!(
            "bootstrap Relays.Example:7\rrelay Bücher.example:1 192.0.2.9:1,[::9]:1 {gateway} {first} west# new\r\
             roster known.example:2 {second}"
        );
        let hosts = parse_hosts(&text).unwrap();
        let format_endpoints =
            |endpoints: &[NodeEndpoint]| endpoints.iter().map(ToString::to_string).collect::<Vec<_>>();
        assert_eq!(hosts.bootstrap_names[0].to_string(), "relays.example:7");
        assert_eq!(hosts.relays[0].contact.address.to_string(), "192.0.2.9:1");
        assert_eq!(format_endpoints(hosts.relays[0].alternatives()), ["xn--bcher-kva.example:1", "[::9]:1", &gateway]);
        assert_eq!(hosts.roster[0].contact.address.to_string(), "192.0.2.1:2");
        assert_eq!(format_endpoints(hosts.roster[0].alternatives()), ["[::1]:2", "known.example:2"]);
    }

    #[test]
    fn errors_name_the_line_and_cause() {
        let [first, second] = [1, 2].map(create_public_key);
        for (line, expected) in [
            (format!("roster 127.0.0.1:1 {second}"), "line 2: the address 127.0.0.1:1 is listed twice"),
            (format!("roster 127.0.0.1:2 {first}"), "line 2: the public key is listed twice"),
            (format!("roster 0.0.0.0:2 {second}"), "line 2: \"0.0.0.0:2\" is not a unicast"),
            (format!("rooster 127.0.0.1:2 {second}"), "line 2: the role \"rooster\""),
            ("roster 127.0.0.1:2 abc".to_owned(), "line 2: invalid public key"),
            (format!("roster 192.0.2:2 {second}"), "line 2: \"192.0.2:2\" is not a unicast"),
            (format!("roster 192.0.2.1 {second}"), "line 2: \"192.0.2.1\" is not a unicast"),
            (format!("roster other.example:2 {second}"), "line 2: cannot look up other.example:2"),
            (format!("roster wss://known.example {second}"), "line 2: the node needs a UDP address"),
            (format!("roster [::1]:2 wss://known.example#sha256=ab {second}"), "line 2: \"wss://known"),
            ("bootstrap 192.0.2.1:1".to_owned(), "line 2: expected bootstrap NAME:PORT"),
            (String::new(), "0 roster nodes"),
        ] {
            let error = parse_hosts(&format!("relay 127.0.0.1:1 {first}\n{line}")).unwrap_err();
            assert!(error.starts_with(expected), "{error}");
        }
    }
}
