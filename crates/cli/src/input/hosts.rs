//! The list of hosts from which a manifest is made: one `ROLE ADDRESS PUBLIC_KEY [ZONE]` per line.

use std::collections::HashSet;
use std::net::SocketAddr;

use blindrelay_client::store::Record;
use blindrelay_proto::{Contact, PublicIdentity, RelayEntry, RosterEntry};

use super::names::{parse_label, quote_excerpt};

const MAX_RELAY_COUNT: usize = 10_000;
const ROSTER_NODE_COUNTS: [usize; 3] = [1, 3, 5];

/// The nodes of a cluster.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Hosts {
    pub relays: Vec<RelayEntry>,
    pub roster: Vec<RosterEntry>,
}

/// Parses a list of hosts. White space, commas or semicolons separate fields, and `#` starts a comment.
pub fn parse_hosts(text: &str) -> Result<Hosts, String> {
    let mut hosts = Hosts::default();
    let (mut addresses, mut keys) = (HashSet::new(), HashSet::new());
    for (index, line) in text.trim_start_matches('\u{feff}').lines().enumerate() {
        let content = line.split_once('#').map_or(line, |(content, _)| content);
        let is_separator = |character: char| character.is_whitespace() || ",;\"".contains(character);
        let fields: Vec<_> = content.split(is_separator).filter(|field| !field.is_empty()).collect();
        if fields.first().is_none_or(|role| role.eq_ignore_ascii_case("role")) {
            continue;
        }
        let mut add_host = || {
            let contact = hosts.add_host(&fields)?;
            if !addresses.insert(contact.address) {
                return Err(format!("the address {} is listed twice", contact.address));
            }
            keys.insert(contact.key).then_some(()).ok_or_else(|| "the public key is listed twice".to_owned())
        };
        add_host().map_err(|cause| format!("line {}: {cause}", index + 1))?;
    }
    if !(1..=MAX_RELAY_COUNT).contains(&hosts.relays.len()) {
        return Err(format!("{} relays are listed; expected 1 to {MAX_RELAY_COUNT}", hosts.relays.len()));
    }
    if !ROSTER_NODE_COUNTS.contains(&hosts.roster.len()) {
        return Err(format!("{} roster nodes are listed; expected 1, 3 or 5", hosts.roster.len()));
    }
    Ok(hosts)
}

impl Hosts {
    fn add_host(&mut self, fields: &[&str]) -> Result<Contact, String> {
        let (role, address, key, zone) = match *fields {
            [role, address, key] => (role, address, key, None),
            [role, address, key, zone] => (role, address, key, Some(zone)),
            _ => return Err(format!("expected ROLE ADDRESS PUBLIC_KEY [ZONE], found {} fields", fields.len())),
        };
        let identity = PublicIdentity::from_text(key).map_err(|cause| format!("invalid public key: {cause}"))?;
        let contact = Contact { address: parse_advertised_address(address)?, key: identity.exchange };
        let zone = zone.map(parse_label).transpose().map_err(|cause| format!("invalid zone: {cause}"))?;
        match role.to_ascii_lowercase().as_str() {
            "relay" => self.relays.push(RelayEntry::new(contact, identity.signing, zone.unwrap_or_default())),
            "roster" => self.roster.push(RosterEntry::new(contact, identity.signing)),
            _ => return Err(format!("the role {} is neither relay nor roster", quote_excerpt(role))),
        }
        Ok(contact)
    }
}

fn parse_advertised_address(text: &str) -> Result<SocketAddr, String> {
    let address = text.parse::<SocketAddr>().ok();
    address
        .filter(|address| address.port() != 0 && !address.ip().is_unspecified() && !address.ip().is_multicast())
        .map(|address| SocketAddr::new(address.ip().to_canonical(), address.port()))
        .ok_or_else(|| {
            format!(
                "{} is not a unicast IP address and port, like 192.0.2.1:7400 or [2001:db8::1]:7400",
                quote_excerpt(text)
            )
        })
}

#[cfg(test)]
mod tests {
    use blindrelay_proto::{Entropy, Identity};

    use super::*;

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
        assert_eq!((plain.relays[0].zone.as_str(), plain.roster[0].contact.address.port()), ("west", 2));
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
            (String::new(), "0 roster nodes"),
        ] {
            let error = parse_hosts(&format!("relay 127.0.0.1:1 {first}\n{line}")).unwrap_err();
            assert!(error.starts_with(expected), "{error}");
        }
    }
}
