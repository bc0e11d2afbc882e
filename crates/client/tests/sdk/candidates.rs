//! Clients that can reach only a few of the relays.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

use blindrelay_client::node::ViewerNode;
use blindrelay_client::store::create_invite;
use blindrelay_client::{Call, get_now};
use blindrelay_proto::{Bootstrap, Contact, Entropy, Gateway, Identity, Node, NodeEndpoint, Outbox, Role};

use crate::cluster::{Cluster, get_expiry, get_loopback_options};

fn create_bootstrap(addresses: impl Iterator<Item = SocketAddr>) -> Bootstrap {
    let mut entropy = Entropy::from_seed(0);
    let create_contact = |address| Contact { address, key: Identity::generate(&mut entropy).public().exchange };
    Vec::from_iter(addresses.map(create_contact)).into()
}

#[test]
fn unanswered_viewer_tries_the_few_relays_with_a_gateway_or_ipv6() {
    let mut config = Cluster::start().issue_ticket();
    config.access.bootstrap = create_bootstrap((1..=200).map(|port| (Ipv4Addr::LOCALHOST, port).into()));
    let relays = &mut config.access.bootstrap.relays;
    let gateway = Gateway { url: "wss://127.0.0.1/".to_owned(), certificate_hash: None };
    relays[..3].iter_mut().for_each(|relay| relay.alternatives.push(NodeEndpoint::Gateway(gateway.clone())));
    relays[3..6].iter_mut().for_each(|relay| relay.contact.address.set_ip(Ipv6Addr::LOCALHOST.into()));
    let mut untried_addresses = BTreeSet::from_iter(relays[..6].iter().map(|relay| relay.contact.address));

    let mut now = get_now();
    let mut viewer = ViewerNode::new(config, now, Entropy::from_seed(1));
    for _ in 0..1500 {
        now.instant += Duration::from_millis(10);
        let mut outbox = Outbox::default();
        viewer.advance(now, &mut outbox);
        untried_addresses.retain(|address| outbox.iter().all(|transmit| transmit.destination != *address));
    }
    assert_eq!(untried_addresses, BTreeSet::new());
}

#[tokio::test]
async fn relays_of_an_unusable_address_family_do_not_count_toward_the_relay_limit() {
    let cluster = Cluster::start();
    let reporter = cluster.issue_signer(Role::Reporter);
    let (mut invite, _) = create_invite(&reporter, &cluster.trust, get_expiry(), &mut Entropy::from_system());
    let sockets = [(); 8].map(|()| UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap());
    sockets.iter().for_each(|socket| socket.set_nonblocking(true).unwrap());
    let ipv4_addresses = sockets.iter().map(|socket| socket.local_addr().unwrap());
    // The party's IPv4 socket cannot send to these.
    let ipv6_addresses = ipv4_addresses.clone().map(|address| (Ipv6Addr::LOCALHOST, address.port()).into());
    invite.bootstrap = create_bootstrap(ipv6_addresses.chain(ipv4_addresses));

    let _call = Call::dial(invite, &get_loopback_options()).unwrap();
    let count_contacted_relays = || sockets.iter().filter(|socket| socket.peek(&mut [0; 2048]).is_ok()).count();
    let deadline = Instant::now() + Duration::from_secs(20);
    while count_contacted_relays() < 6 && Instant::now() < deadline {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    // This covers the first manifest search.
    tokio::time::sleep(Duration::from_secs(4)).await;
    assert_eq!(count_contacted_relays(), 6);
}
