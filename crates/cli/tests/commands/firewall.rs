//! Clients on a network that drops UDP, which reach the nodes through their gateways.

use std::io::{BufRead, BufReader, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use crate::support::{BINARY, Cluster, Port, Process, Workspace, fetch_path, wait_until};

const GATEWAY_NAME: &str = "gateway.invalid";

/// Owns a node's advertised UDP address, and forwards to its real one while it is open.
pub struct Firewall {
    is_open: Arc<AtomicBool>,
    passes_replies: Arc<AtomicBool>,
}

impl Firewall {
    pub fn start(advertised: SocketAddr, node: SocketAddr) -> Self {
        let is_open = Arc::new(AtomicBool::new(false));
        let passes_replies = Arc::new(AtomicBool::new(false));
        let reply_flag = Arc::downgrade(&passes_replies);
        let outside = Arc::new(UdpSocket::bind(advertised).unwrap());
        let flag = Arc::downgrade(&is_open);
        let mut insides = std::collections::HashMap::new();
        let replies = outside.clone();
        spawn_receiver(outside, flag, move |client, datagram| {
            let inside = insides.entry(client).or_insert_with(|| {
                let inside = Arc::new(UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap());
                let replies = replies.clone();
                spawn_receiver(inside.clone(), reply_flag.clone(), move |_, reply| {
                    drop(replies.send_to(reply, client))
                });
                inside
            });
            let _ = inside.send_to(datagram, node);
        });
        Self { is_open, passes_replies }
    }

    pub fn set_open(&self, is_open: bool) {
        self.is_open.store(is_open, Ordering::Relaxed);
        self.passes_replies.store(is_open, Ordering::Relaxed);
    }
}

/// Passes the datagrams of `socket` on while `is_open` is true, until it is dropped.
fn spawn_receiver(
    socket: Arc<UdpSocket>,
    is_open: Weak<AtomicBool>,
    mut handle_datagram: impl FnMut(SocketAddr, &[u8]) + Send + 'static,
) {
    socket.set_read_timeout(Some(Duration::from_millis(200))).unwrap();
    std::thread::spawn(move || {
        let mut buffer = [0; 2000];
        while let Some(is_open) = is_open.upgrade().map(|flag| flag.load(Ordering::Relaxed)) {
            if let Ok((length, source)) = socket.recv_from(&mut buffer)
                && is_open
            {
                handle_datagram(source, &buffer[..length]);
            }
        }
    });
}

/// Writes a new self-signed certificate for `host` to `workspace`, and returns the suffix of a URL that pins it.
fn write_certificate(workspace: &Workspace, host: &str) -> String {
    let certificate = rcgen::generate_simple_self_signed([host.to_owned()]).unwrap();
    workspace.write_file("fullchain.pem", certificate.cert.pem());
    workspace.write_file("privkey.pem", certificate.signing_key.serialize_pem());
    let mut hasher = blindrelay_crypto::Sha256::default();
    hasher.update(certificate.cert.der());
    format!("#sha256={}", data_encoding::HEXLOWER.encode(&hasher.finish()))
}

/// Relays and one roster node, each behind a closed firewall and with a gateway.
struct BlockedCluster {
    cluster: Cluster,
    firewalls: Vec<Firewall>,
    gateways: Vec<(Process, Port, Port)>,
}

impl BlockedCluster {
    /// The gateways' URLs have `host`, and with `is_pinned` the hash of their certificate.
    fn start(host: &str, is_pinned: bool) -> Self {
        Self::start_with_relays(1, host, is_pinned)
    }

    fn start_with_relays(relay_count: usize, host: &str, is_pinned: bool) -> Self {
        let mut cluster = Cluster::create(relay_count, 1);
        let pin = write_certificate(&cluster, host);

        let mut hosts = cluster.read_file("hosts.txt");
        let mut firewalls = Vec::new();
        let mut gateways = Vec::new();
        for node in cluster.iter_nodes() {
            let [node_port, port] = [(); 2].map(|()| Port::reserve());
            let url = format!("wss://{host}:{}/{}", port.number, if is_pinned { &pin } else { "" });
            hosts = hosts.replace(&format!("{} ", node.address), &format!("{} {url} ", node.address));
            firewalls.push(Firewall::start(node.address, (Ipv4Addr::LOCALHOST, node_port.number).into()));
            let addresses = format!("--node 127.0.0.1:{} --listen 127.0.0.1:{}", node_port.number, port.number);
            let gateway = cluster.spawn_process(&format!("gateway {addresses} --metrics 127.0.0.1:0"));
            gateway.wait_for_state("serving");
            gateways.push((gateway, node_port, port));
        }
        cluster.write_file("hosts.txt", hosts);
        cluster.run_command("manifest sign hosts.txt");
        cluster.iter_nodes().for_each(|node| cluster.copy_manifest(node));
        for (node, (_, node_port, _)) in cluster.relays.iter_mut().chain(&mut cluster.roster).zip(&gateways) {
            node.start_process(&format!("--listen 127.0.0.1:{}", node_port.number));
        }
        Self { cluster, firewalls, gateways }
    }

    fn set_udp_open(&self, is_open: bool) {
        self.firewalls.iter().for_each(|firewall| firewall.set_open(is_open));
    }

    fn spawn_with_variables(&self, arguments: &str, variables: &[(&str, &str)]) -> Process {
        // The environment may name a real proxy.
        Process::spawn(
            self.cluster.create_command(BINARY, arguments).arg("--json").env_clear().envs(variables.iter().copied()),
        )
    }
}

#[track_caller]
fn wait_for_carrier(process: &Process, expected: &str) {
    let is_expected = || process.get_events("carrier").last().is_some_and(|event| event["carrier"] == expected);
    wait_until(is_expected, || format!("the carrier is not {expected}:\n{}", process.get_stderr()));
}

/// Starts an HTTP proxy that connects only to ports of 127.0.0.1. Returns its address and the requests' lines.
fn start_proxy() -> (SocketAddr, Arc<Mutex<Vec<String>>>) {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    let address = listener.local_addr().unwrap();
    let request_lines = Arc::new(Mutex::new(Vec::new()));
    let recorded_lines = request_lines.clone();
    std::thread::spawn(move || {
        for mut client in listener.incoming().flatten() {
            let lines = BufReader::new(&client).lines().map_while(Result::ok);
            let head: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
            let port = head.first().and_then(|line| line.split([':', ' ']).nth(2)?.parse::<u16>().ok());
            recorded_lines.lock().unwrap().extend(head);
            let Some(gateway) = port.and_then(|port| TcpStream::connect((Ipv4Addr::LOCALHOST, port)).ok()) else {
                continue;
            };
            let _ = client.write_all(b"HTTP/1.1 200 OK\r\n\r\n");
            let copies = [(client.try_clone().unwrap(), gateway.try_clone().unwrap()), (gateway, client)];
            for (mut source, mut destination) in copies {
                std::thread::spawn(move || std::io::copy(&mut source, &mut destination));
            }
        }
    });
    (address, request_lines)
}

#[test]
fn every_client_falls_back_to_tcp_and_returns_to_udp() {
    let blocked = BlockedCluster::start("127.0.0.1", true);
    let cluster = &blocked.cluster;
    cluster.wait_for_status(|status| status["healthy"] == true);
    let publisher = cluster.start_publisher("");
    let mut viewer = cluster.start_viewer("ada", "");
    let (listener, mut caller) = cluster.start_call("", "");
    for (is_udp_open, carrier) in [(false, "websocket"), (true, "udp"), (false, "websocket")] {
        blocked.set_udp_open(is_udp_open);
        [&publisher, &viewer, &listener, &caller].into_iter().for_each(|process| wait_for_carrier(process, carrier));
        [&viewer, &listener, &caller].into_iter().for_each(Process::wait_for_frames);
    }
    caller.terminate();
    listener.wait_for_state("ended");
    cluster.run_command("subscriber remove ada@example.org --channel news --timeout 60s");
    viewer.assert_exit(4);
}

#[test]
fn relay_with_a_certificate_serves_every_client_without_a_gateway() {
    let BlockedCluster { mut cluster, firewalls, mut gateways } = BlockedCluster::start("127.0.0.1", true);
    let (gateway, node_port, port) = gateways.remove(0);
    drop(gateway);
    ["fullchain.pem", "privkey.pem"].into_iter().for_each(|name| {
        cluster.relays[0].workspace.write_file(name, cluster.read_file(name));
    });
    let addresses = format!("--listen 127.0.0.1:{} --https-listen 127.0.0.1:{}", node_port.number, port.number);
    cluster.relays[0].start_process(&format!("{addresses} --certificate fullchain.pem --threads 3"));
    firewalls[1].set_open(true);
    cluster.wait_for_status(|status| status["healthy"] == true);
    let _publisher = cluster.start_publisher("");
    let viewer = cluster.start_viewer("ada", "");
    let (listener, caller) = cluster.start_call("", "");
    [&viewer, &listener, &caller].into_iter().for_each(Process::wait_for_frames);
    let (_, metrics) = fetch_path(node_port.number, "/metrics");
    let session_count = metrics.lines().find_map(|line| line.strip_prefix("blindrelay_websocket_sessions "));
    assert!(session_count.unwrap().parse::<u32>().unwrap() >= 4, "{metrics}");
}

#[test]
fn relay_serves_both_carriers_after_a_new_certificate_and_a_new_port() {
    let mut cluster = Cluster::create(1, 1);
    let [https_port, new_port] = [(); 2].map(|()| Port::reserve());
    let (hosts, old_address) = (cluster.read_file("hosts.txt"), format!("{} ", cluster.relays[0].address));
    let sign_manifest = |cluster: &Cluster, port: u16| {
        let url =
            format!("127.0.0.1:{}/{}", https_port.number, write_certificate(&cluster.relays[0].workspace, "127.0.0.1"));
        cluster.write_file(
            "hosts.txt",
            hosts.replace(&old_address, &format!("127.0.0.1:{port} https://{url} wss://{url} ")),
        );
        cluster.run_command("manifest sign hosts.txt");
        cluster.iter_nodes().for_each(|node| cluster.copy_manifest(node));
    };
    let is_serving = |status: &serde_json::Value| {
        status["healthy"] == true && [0, 1].iter().all(|index| status["gateways"][index]["state"] == "serving")
    };
    sign_manifest(&cluster, cluster.relays[0].address.port());
    cluster.start_nodes(&format!("--certificate fullchain.pem --https-listen 127.0.0.1:{}", https_port.number));
    cluster.wait_for_status(is_serving);
    sign_manifest(&cluster, new_port.number);
    cluster.wait_for_status(is_serving);
    cluster.relays[0].process().wait_for_stderr("the certificate was reloaded");
}

#[test]
fn second_pin_of_a_gateway_is_accepted_without_a_certificate_warning() {
    let blocked = BlockedCluster::start("127.0.0.1", true);
    let mut hosts = blocked.cluster.read_file("hosts.txt");
    for (_, _, port) in &blocked.gateways {
        let prefix = format!("wss://127.0.0.1:{}/#sha256=", port.number);
        hosts = hosts.replace(&prefix, &format!("{prefix}{} {prefix}", "11".repeat(32)));
    }
    blocked.cluster.write_file("hosts.txt", hosts);
    blocked.cluster.run_command("manifest sign hosts.txt");
    blocked.cluster.run_command("invite create source --output source.invite");
    let listener = blocked.spawn_with_variables("call listen", &[]);
    wait_for_carrier(&listener, "websocket");
    assert!(!listener.get_stderr().contains("certificate"), "{}", listener.get_stderr());
}

#[test]
fn proxy_gets_the_name_and_the_credentials_and_the_certificate_is_checked() {
    // No client of this test looks the name up: it goes to the proxy, or the client is bound to an interface.
    let blocked = BlockedCluster::start(GATEWAY_NAME, false);
    blocked.cluster.run_command("invite create source --output source.invite");
    let (proxy_address, request_lines) = start_proxy();
    let proxy = format!("http://ada:secret@{proxy_address}");
    let roots = ("SSL_CERT_FILE", "fullchain.pem");
    let listener = blocked.spawn_with_variables("call listen", &[("HTTPS_PROXY", &proxy), roots]);
    wait_for_carrier(&listener, "websocket");
    let expected_request = format!("CONNECT {GATEWAY_NAME}:{} HTTP/1.1", blocked.gateways[0].2.number);
    for expected in [&expected_request, "Proxy-Authorization: Basic YWRhOnNlY3JldA=="] {
        assert!(request_lines.lock().unwrap().iter().any(|line| line == expected), "{request_lines:?}");
    }

    let distrusting_caller = blocked.spawn_with_variables("call dial source.invite", &[("HTTPS_PROXY", &proxy)]);
    distrusting_caller.wait_for_stderr("certificate is not trusted");
    let closed_port = Port::reserve();
    let dead_proxy = format!("127.0.0.1:{}", closed_port.number);
    blocked
        .spawn_with_variables("call dial source.invite", &[("HTTPS_PROXY", &dead_proxy)])
        .wait_for_stderr("HTTPS_PROXY");

    if cfg!(target_os = "linux") {
        for variables in [&[roots][..], &[roots, ("HTTPS_PROXY", "http://proxy.invalid:3128")]] {
            let mut caller = blocked.spawn_with_variables("call dial source.invite --interface lo", variables);
            caller.wait_for_state("connected");
            wait_for_carrier(&caller, "websocket");
            caller.terminate();
        }
    }
}

#[test]
fn pinned_client_refuses_a_replaced_certificate() {
    let blocked = BlockedCluster::start("127.0.0.1", true);
    let certificate = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    blocked.cluster.write_file("fullchain.pem", certificate.cert.pem());
    blocked.gateways[0].0.wait_for_stderr("the previous certificate stays in use");
    blocked.cluster.write_file("privkey.pem", certificate.signing_key.serialize_pem());
    blocked.gateways[0].0.wait_for_stderr("the certificate was reloaded");
    blocked.cluster.spawn_process("call listen").wait_for_stderr("certificate is not trusted");
}

#[test]
fn gateway_refuses_unusable_flags_and_files() {
    let workspace = crate::support::Workspace::new();
    workspace.assert_failure("gateway --listen 127.0.0.1:0", 2, "cannot read \"fullchain.pem\"");
    workspace.write_file("fullchain.pem", "text");
    workspace.assert_failure("gateway --listen 127.0.0.1:0", 2, "no valid certificate");
    workspace.assert_failure("gateway --no-tls --listen 0.0.0.0:0", 2, "needs a loopback address");
    workspace.assert_failure("gateway --no-tls --listen 127.0.0.1:0 --node 127.0.0.1:0", 2, "with a port");
}

#[test]
fn fork_is_refused_and_manifests_are_fetched_without_udp() {
    let blocked = BlockedCluster::start("127.0.0.1", true);
    let cluster = &blocked.cluster;
    cluster.run_command("manifest sign hosts.txt --valid-for 1s");
    for name in ["expired", "fork"] {
        cluster.write_file(name, cluster.read_file("manifest"));
    }
    cluster.run_command("manifest sign hosts.txt");
    blocked.spawn_with_variables("manifest push", &[]).assert_exit(0);

    for _ in 0..2 {
        cluster.run_command("manifest sign hosts.txt --manifest fork --valid-for 100d");
    }
    blocked.spawn_with_variables("manifest push --manifest fork", &[]).assert_exit(2);
    blocked.spawn_with_variables("manifest pull --manifest fork", &[]).assert_exit(0);
    assert_eq!(cluster.run_json("manifest show --manifest fork")["version"], 4);
    blocked.spawn_with_variables("publish --manifest expired", &[]).wait_for_state("live");
}

#[test]
fn publisher_falls_back_if_only_the_udp_of_its_roster_or_its_relays_is_blocked() {
    for open_index in 0..2 {
        let blocked = BlockedCluster::start("127.0.0.1", true);
        blocked.firewalls[open_index].set_open(true);
        wait_for_carrier(&blocked.cluster.start_publisher(""), "websocket");
    }
}

#[test]
fn caller_falls_back_before_its_link_ends_if_only_outbound_udp_is_blocked() {
    let blocked = BlockedCluster::start("127.0.0.1", true);
    blocked.set_udp_open(true);
    let (_listener, caller) = blocked.cluster.start_call("", "");
    let start = std::time::Instant::now();
    blocked.firewalls[0].is_open.store(false, Ordering::Relaxed);
    wait_for_carrier(&caller, "websocket");
    // The relay keeps sending until the link times out, after 10 s.
    assert!(start.elapsed() < Duration::from_secs(6), "the fallback took {:?}", start.elapsed());
}

#[test]
fn silent_proxy_is_reported_and_only_https_proxy_applies() {
    let blocked = BlockedCluster::start("localhost", true);
    let silent_proxy = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    let address = silent_proxy.local_addr().unwrap().to_string();
    let publisher = blocked.spawn_with_variables("publish", &[("HTTPS_PROXY", ""), ("https_proxy", &address)]);
    let listener = blocked.spawn_with_variables("call listen", &[("ALL_PROXY", &format!("socks5://{address}"))]);
    wait_for_carrier(&listener, "websocket");
    publisher.wait_for_stderr("HTTPS_PROXY");
}

#[test]
fn refused_viewer_on_tcp_finds_an_added_relay() {
    let mut blocked = BlockedCluster::start_with_relays(2, "127.0.0.1", true);
    blocked.set_udp_open(true);
    let [full_arguments, added_arguments] =
        [0, 1].map(|index| format!("--listen 127.0.0.1:{} --max-viewers 1", blocked.gateways[index].1.number));
    let cluster = &mut blocked.cluster;
    cluster.relays.iter_mut().for_each(|relay| relay.kill_process());
    let (hosts, added_address) = (cluster.read_file("hosts.txt"), format!("{} ", cluster.relays[1].address));
    let other_lines = hosts.split_inclusive('\n').filter(|line| !line.contains(&added_address));
    cluster.write_file("earlier.txt", String::from_iter(other_lines));
    cluster.run_command("manifest sign earlier.txt");
    cluster.relays[0].start_process(&full_arguments);
    cluster.run_command("manifest push");
    let _publisher = cluster.start_publisher("");
    let first_viewer = cluster.start_viewer("ada", "");
    first_viewer.wait_for_frames();
    cluster.run_command("subscriber add bob@example.org --channel news --output bob.ticket");

    cluster.run_command("manifest sign hosts.txt");
    cluster.copy_manifest(&cluster.relays[1]);
    cluster.relays[1].start_process(&added_arguments);
    cluster.run_command("manifest push");
    blocked.set_udp_open(false);
    wait_for_carrier(&first_viewer, "websocket");
    blocked.spawn_with_variables("watch bob.ticket", &[]).wait_for_frames();
}

#[test]
fn administrator_commands_name_the_carrier_and_a_dead_proxy() {
    let blocked = BlockedCluster::start("localhost", true);
    wait_for_carrier(&blocked.spawn_with_variables("status --timeout 60s", &[]), "websocket");
    let closed_port = Port::reserve();
    let dead_proxy = format!("127.0.0.1:{}", closed_port.number);
    ["status", "manifest pull"]
        .map(|command| blocked.spawn_with_variables(command, &[("HTTPS_PROXY", &dead_proxy)]))
        .iter()
        .for_each(|process| process.wait_for_stderr("HTTPS_PROXY"));
}

#[test]
fn status_checks_each_gateway_and_its_certificate() {
    let BlockedCluster { cluster, firewalls, mut gateways } = BlockedCluster::start("127.0.0.1", true);
    firewalls.iter().for_each(|firewall| firewall.set_open(true));
    let hosts = cluster.read_file("hosts.txt");
    let url = hosts.split_whitespace().find(|word| word.contains(&format!(":{}/", gateways[0].2.number))).unwrap();
    let get_relay_states = |new_url: &str| {
        cluster
            .write_file("hosts.txt", hosts.replace(url, &format!("{} {new_url}", new_url.replace("wss:", "https:"))));
        cluster.run_command("manifest sign hosts.txt");
        let (exit_code, process) = cluster.run_to_exit("status --json");
        let status: serde_json::Value = serde_json::from_str(&process.get_stdout_text()).unwrap();
        (exit_code, [0, 1].map(|index| status["gateways"][index]["state"].as_str().unwrap_or_default()).join(" "))
    };
    assert_eq!(get_relay_states(url), (0, "serving serving".into()));
    assert_eq!(get_relay_states(url.split_once('#').unwrap().0), (3, "bad-certificate bad-certificate".into()));
    let (process, _node_port, _port) = gateways.remove(0);
    drop(process);
    assert_eq!(get_relay_states(url), (3, "unreachable unreachable".into()));
}

#[test]
fn commands_name_the_protocol_version_that_a_node_needs() {
    let cluster = Cluster::create(1, 1);
    let is_running = Arc::new(AtomicBool::new(true));
    for node in cluster.iter_nodes() {
        let socket = Arc::new(UdpSocket::bind(node.address).unwrap());
        spawn_receiver(socket.clone(), Arc::downgrade(&is_running), move |source, datagram| {
            // The version refusal with which release 0.3.0 answers an initiation.
            if datagram[0] == 1 {
                _ = socket.send_to(&[&[5], &datagram[7..12], &[3, 3]].concat(), source);
            }
        });
    }
    for command in ["publish --video-kbps 0", "subscriber add eve@example.org --channel news"] {
        cluster
            .spawn_process(command)
            .wait_for_stderr("a node needs protocol version 3, and this is 4; upgrade that node");
    }
}
