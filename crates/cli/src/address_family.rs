//! Tells the user when this machine cannot use the address family of the relays.

use std::net::SocketAddr;

use blindrelay_net::has_route;
use blindrelay_proto::Contact;

use crate::output::Output;

/// Warns if all of `relays` have one address family, and this machine has a route to none of them.
pub fn warn_about_address_family(output: Output, relays: &[Contact]) {
    if let Some(warning) = describe_missing_family(relays, has_route) {
        output.print_warning(warning);
    }
}

fn describe_missing_family(relays: &[Contact], has_route: impl Fn(SocketAddr) -> bool) -> Option<String> {
    let is_ipv4 = relays.first()?.address.is_ipv4();
    if relays.iter().any(|relay| relay.address.is_ipv4() != is_ipv4 || has_route(relay.address)) {
        return None;
    }
    let family = if is_ipv4 { "IPv4" } else { "IPv6" };
    Some(format!("the relays have only {family} addresses, and this machine has no {family} route to them"))
}

#[cfg(test)]
mod tests {
    use blindrelay_proto::ExchangeKey;

    use super::*;

    #[test]
    fn missing_family_is_named_only_if_no_relay_is_routable() {
        let [ipv4, ipv6] = ["127.0.0.1:1", "[::1]:1"]
            .map(|text| Contact { address: text.parse().unwrap(), key: ExchangeKey([0; 32]) });
        let has_ipv4_route = |address: SocketAddr| address.is_ipv4();
        assert!(describe_missing_family(&[ipv6], has_ipv4_route).unwrap().contains("no IPv6 route"));
        assert_eq!(describe_missing_family(&[ipv6, ipv4], has_ipv4_route), None);
        assert_eq!(describe_missing_family(&[ipv4], has_route), None);
    }
}
