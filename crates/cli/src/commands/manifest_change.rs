//! What `manifest sign` checks before a change of relays.

use std::collections::HashSet;

use blindrelay_client::RelayBudget;
use blindrelay_proto::{HostName, Manifest, NodeEndpoint, Reachable, RelayEntry};

/// Returns whether a relay of `manifest` has the port of the bootstrap name `name`.
fn has_relay_port(manifest: &Manifest, name: &HostName) -> bool {
    manifest.relays.iter().flat_map(RelayEntry::list_contacts).any(|contact| contact.address.port() == name.port)
}

/// Returns a warning if tickets and invites that were issued up to `previous` lose ways to reach the relays of `next`.
pub fn describe_stranded_tickets(previous: &Manifest, next: &Manifest) -> Option<String> {
    let consequences =
        describe_lost_addresses(previous, next).into_iter().chain(describe_lost_gateways(previous, next));
    let text = consequences.reduce(|first, second| format!("{first}; {second}"))?;
    Some(format!("{text}; see \"Moving relays\" in docs/operations.md before you push"))
}

/// Describes the effect on native clients without UDP, to which no address or bootstrap name is of use.
fn describe_lost_gateways(previous: &Manifest, next: &Manifest) -> Option<String> {
    let [previous_gateways, next_gateways] = [previous, next].map(|manifest| -> HashSet<_> {
        manifest.relays.iter().flat_map(RelayEntry::list_gateways).filter(|gateway| gateway.is_web_socket()).collect()
    });
    let lost_count = previous_gateways.difference(&next_gateways).count();
    (lost_count > 0).then(|| {
        format!(
            "{lost_count} of {} WebSocket gateways lose their URL or pinned certificate, and on a network without UDP \
             an issued ticket, invite or manifest stops working once all gateways that it lists are gone",
            previous_gateways.len()
        )
    })
}

fn describe_lost_addresses(previous: &Manifest, next: &Manifest) -> Option<String> {
    let (common_names, mut lost_names): (Vec<_>, Vec<_>) =
        previous.bootstrap_names.iter().partition(|name| next.bootstrap_names.contains(name));
    let (usable_names, stale_names): (Vec<_>, Vec<_>) =
        common_names.into_iter().partition(|name| has_relay_port(next, name));
    lost_names.extend(stale_names.iter().filter(|name| has_relay_port(previous, name)));
    let keeps_name = !usable_names.is_empty();
    // Only a name of the first version is known to be in every ticket and invite.
    if keeps_name && previous.version <= 1 {
        return None;
    }
    // Any relay at a known address or name supplies the newest manifest, whatever its key.
    let list_endpoints = |relay: &RelayEntry| {
        let addresses = relay.list_contacts().map(|contact| NodeEndpoint::Address(contact.address));
        addresses.chain(relay.list_names().cloned().map(NodeEndpoint::Name)).collect::<Vec<_>>()
    };
    let next_endpoints: HashSet<_> = next.relays.iter().flat_map(list_endpoints).collect();
    let is_lost = |relay: &&RelayEntry| !list_endpoints(relay).iter().any(|endpoint| next_endpoints.contains(endpoint));
    let lost_count = previous.relays.iter().filter(is_lost).count();
    let relay_count = previous.relays.len();
    let lost_endpoint = lost_names.first().map(ToString::to_string).or_else(|| {
        let mut endpoints = previous.relays.iter().flat_map(list_endpoints);
        endpoints.find(|endpoint| !next_endpoints.contains(endpoint)).map(|endpoint| endpoint.to_string())
    });
    let mut consequence = if keeps_name && lost_count > 0 {
        format!(
            "{lost_count} of {relay_count} relays keep no address or name, and a ticket or invite that is older than \
             the remaining bootstrap names stops working once all relays that it lists are gone"
        )
    } else if lost_count == relay_count {
        "no relay keeps its address or name, so every issued ticket and invite stops working with this manifest"
            .to_owned()
    } else if lost_count > 0 {
        format!(
            "{lost_count} of {relay_count} relays keep no address or name, and an issued ticket or invite stops \
             working once all relays that it lists are gone"
        )
    } else if !keeps_name && !lost_names.is_empty() {
        "no bootstrap name remains, so issued tickets and invites depend on the relays that they list".to_owned()
    } else {
        // A ticket may lack every address and name that remains, and its holder may have no route to those that it has.
        let endpoint = lost_endpoint?;
        format!(
            "this manifest has no relay at {endpoint}, so a ticket or invite stops working if it is older than the \
             remaining addresses and names, or if its holder cannot reach them"
        )
    };
    if lost_count > 0 && lost_count < relay_count {
        let max_count = RelayBudget::DEFAULT_MAX_COUNT;
        consequence += &format!("; without --max-relays, a source asks only up to {max_count} of its invite's relays");
    }
    for name in stale_names {
        consequence += &format!("; no relay has the port of the bootstrap name {name}");
    }
    Some(consequence)
}
