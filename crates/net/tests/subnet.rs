//! Sockets in a network namespace of their own, whose addresses and routes the tests change.

#![cfg(target_os = "linux")]

use std::net::{SocketAddr, UdpSocket};
use std::process::Command;
use std::time::{Duration, Instant};

use blindrelay_net::{Interface, ReceiveBuffer, Socket};
use blindrelay_proto::Outbox;
use socket2::SockRef;

const NAMESPACE_VARIABLE: &str = "BLINDRELAY_TEST_NAMESPACE";
const TIMEOUT: Duration = Duration::from_secs(10);
/// The default of `net.core.wmem_max` on most systems.
const SEND_BUFFER_LENGTH: usize = 212_992;

fn run_script(script: &str) {
    assert!(Command::new("sh").args(["-ec", script]).status().unwrap().success(), "{script}");
}

/// Repeats the current test in a new process and network namespace, where it runs `test`.
fn run_in_namespace(test: impl FnOnce()) {
    if std::env::var_os(NAMESPACE_VARIABLE).is_some() {
        run_script("ip link set lo up");
        return test();
    }
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--net"]).arg(std::env::current_exe().unwrap());
    command.args(["--exact", std::thread::current().name().unwrap()]).env(NAMESPACE_VARIABLE, "1");
    let output = command.output().unwrap();
    let text = String::from_utf8_lossy(&output.stdout) + String::from_utf8_lossy(&output.stderr);
    assert!(text.contains("ok. 1 passed"), "{text}");
}

fn bind_peer() -> UdpSocket {
    let peer = UdpSocket::bind("127.0.0.9:0").unwrap();
    peer.set_read_timeout(Some(TIMEOUT)).unwrap();
    peer
}

#[test]
fn replies_keep_their_source_when_the_route_prefers_another() {
    run_in_namespace(|| {
        for listen_address in ["0.0.0.0:7400", "[::]:7401"] {
            let (mut node, peer) = (Socket::bind(listen_address.parse().unwrap()).unwrap(), bind_peer());
            let node_address = SocketAddr::from(([127, 0, 0, 1], node.local_address().port()));
            for preferred_source in ["127.0.0.1", "127.0.0.2"] {
                run_script(&format!("ip route replace local 127.0.0.9 dev lo table local src {preferred_source}"));
                peer.send_to(b"request", node_address).unwrap();
                let (mut outbox, deadline) = (Outbox::default(), Instant::now() + TIMEOUT);
                while outbox.is_empty() && Instant::now() < deadline {
                    node.receive(&mut ReceiveBuffer::default(), |source, _| outbox.push(source, b"reply"));
                }
                node.send(&mut outbox);
                assert_eq!(peer.recv_from(&mut [0; 16]).unwrap().1, node_address);
            }
        }
    });
}

/// Sends 9.6 Mbit/s to each of 50 absent hosts, for longer than the 3 s after which the kernel restarts a resolution.
fn assert_live_peer_is_served(get_dead_address: fn(usize) -> String) {
    run_script(
        "ip link add near type veth peer name far; ip link set near up; ip link set far up
         ip address add 10.0.0.1/24 dev near; ip address add fd00::1/64 dev near nodad",
    );
    let (mut node, peer) = (Socket::bind("[::]:7400".parse().unwrap()).unwrap(), bind_peer());
    SockRef::from(&node).set_send_buffer_size(SEND_BUFFER_LENGTH).unwrap();
    let mut outbox = Outbox::default();
    for round in 0..400 {
        for index in 10..60 {
            (0..10).for_each(|_| outbox.push(get_dead_address(index).parse().unwrap(), &[0; 1200]));
        }
        outbox.push(peer.local_addr().unwrap(), b"live");
        node.send(&mut outbox);
        assert!(peer.recv(&mut [0; 16]).is_ok(), "datagram {round} is lost: {:?}", node.get_counters());
        std::thread::sleep(Duration::from_millis(10));
    }

    // A host that returns is served again, while the others remain absent.
    let address: SocketAddr = get_dead_address(10).parse().unwrap();
    run_script(&format!("ip neighbor replace {} lladdr 02:00:00:00:00:01 dev near", address.ip()));
    std::thread::sleep(Duration::from_millis(100));
    let counters: Vec<_> = node.get_counters().iter().collect();
    outbox.push(address, b"returned");
    node.send(&mut outbox);
    assert_eq!(node.get_counters().iter().collect::<Vec<_>>(), counters);
}

#[test]
fn dead_ipv4_hosts_on_the_subnet_do_not_block_other_sends() {
    run_in_namespace(|| assert_live_peer_is_served(|index| format!("10.0.0.{index}:7400")));
}

#[test]
fn dead_ipv6_hosts_on_the_subnet_do_not_block_other_sends() {
    run_in_namespace(|| assert_live_peer_is_served(|index| format!("[fd00::{index}]:7400")));
}

/// Creates the interfaces `vpn` and `lan`, with both address families. The default routes prefer `default_interface`.
fn create_interfaces(default_interface: &str) {
    for (subnet, name) in [(1, "vpn"), (2, "lan")] {
        let metric = if name == default_interface { 1 } else { 2 };
        run_script(&format!(
            "ip link add {name} type veth peer name {name}-peer; ip link set {name} up; ip link set {name}-peer up
             ip address add 10.0.{subnet}.2/24 dev {name}; ip address add fd00:{subnet}::2/64 dev {name} nodad
             ip route add default via 10.0.{subnet}.1 metric {metric}
             ip -6 route add default via fd00:{subnet}::1 metric {metric}"
        ));
    }
}

/// Runs the commands that `error` suggests, and returns them.
fn run_suggested_commands(error: &std::io::Error) -> String {
    let message = error.to_string();
    let (cause, commands) = message.split_once("run as root: ").expect(&message);
    assert!(cause.contains(r#"use "lan""#), "{message}");
    run_script(commands);
    commands.to_owned()
}

#[test]
fn interface_is_refused_until_the_routes_from_its_addresses_use_it() {
    run_in_namespace(|| {
        create_interfaces("lan");
        Interface::find("lan").unwrap();
        Interface::find("lo").unwrap();
        let commands = run_suggested_commands(&Interface::find("vpn").unwrap_err());
        assert!(commands.contains("via 10.0.1.1 dev vpn") && commands.contains("via fd00:1::1 dev vpn"), "{commands}");
        Interface::find("vpn").unwrap();
    });
}

#[test]
fn host_route_outside_the_default_interface_is_refused() {
    run_in_namespace(|| {
        create_interfaces("vpn");
        run_script(
            "ip route add 10.9.0.1 via 10.0.2.1; ip route add blackhole 10.9.0.2; ip route add prohibit 10.9.0.3",
        );
        let interface = Interface::find("vpn").unwrap();
        let check_route = |destination: &str| interface.check_reply_routes(&[destination.parse().unwrap()]);
        // The last is an address of this host.
        ["10.9.0.2", "10.9.0.3", "10.9.0.4", "10.0.2.2"].into_iter().try_for_each(check_route).unwrap();
        run_suggested_commands(&check_route("10.9.0.1").unwrap_err());
        check_route("10.9.0.1").unwrap();
    });
}
