//! `--acme`, against Let's Encrypt's test authority, Pebble.

use serde_json::json;

use crate::support::{BINARY, Cluster, Port, Process, Workspace, is_tool_missing, wait_until};

const NAME: &str = "relay-1.example.net";

/// An authority that resolves every name to 127.0.0.1.
struct Authority {
    workspace: Workspace,
    _resolver: Process,
    pebble: Process,
    /// The ports of the directory, of Pebble's management, of DNS and of its management.
    ports: [Port; 4],
}

impl Authority {
    /// It validates names on `validation_port`, and its certificates last for `validity_s`.
    fn start(validation_port: u16, validity_s: u64) -> Option<Self> {
        if is_tool_missing("pebble") || is_tool_missing("curl") || is_tool_missing("python3") {
            return None;
        }
        let (workspace, ports) = (Workspace::new(), [(); 4].map(|()| Port::reserve()));
        let [directory, management, dns, dns_management] =
            [0, 1, 2, 3].map(|index| format!("127.0.0.1:{}", ports[index].number));
        let certificate = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
        workspace.write_file("tls.pem", certificate.cert.pem());
        workspace.write_file("tls.key", certificate.signing_key.serialize_pem());
        let config = json!({ "pebble": {
            "listenAddress": directory, "managementListenAddress": management, "certificate": "tls.pem", "privateKey": "tls.key",
            "httpPort": ports[3].number, "tlsPort": validation_port, "certificateValidityPeriod": validity_s,
        }});
        workspace.write_file("config.json", config.to_string());
        let flags = format!("-dns01={dns} -management={dns_management} -defaultIPv6= -http01= -https01= -tlsalpn01=");
        let resolver = Process::spawn(&mut workspace.create_command("pebble-challtestsrv", &flags));
        let mut command = workspace.create_command("pebble", &format!("-config config.json -dnsserver {dns}"));
        let pebble = Process::spawn(command.env("PEBBLE_VA_NOSLEEP", "1").env("PEBBLE_WFE_NONCEREJECT", "0"));
        let fetch_root = format!("--noproxy * --cacert tls.pem --output root.pem https://{management}/roots/0");
        let is_open = |port: &Port| std::net::TcpStream::connect(("127.0.0.1", port.number)).is_ok();
        wait_until(|| ports.iter().all(is_open) && run_curl(&workspace, &fetch_root), || pebble.get_stdout_text());
        Some(Self { workspace, _resolver: resolver, pebble, ports })
    }

    fn spawn_server(&self, workspace: &Workspace, arguments: &str) -> Process {
        self.spawn_server_at(workspace, arguments, &self.ports[0])
    }

    fn spawn_server_at(&self, workspace: &Workspace, arguments: &str, directory_port: &Port) -> Process {
        let flags = format!("--json --acme {NAME} --acme-directory https://127.0.0.1:{}/dir", directory_port.number);
        let mut command = workspace.create_command(BINARY, &format!("{arguments} {flags}"));
        Process::spawn(command.env("SSL_CERT_FILE", self.workspace.get_path("tls.pem")))
    }

    /// Starts a proxy on `port` that answers the first request for `path_prefix` with 429 and `retry_after_s`.
    fn start_proxy(&self, port: &Port, path_prefix: &str, retry_after_s: u64) -> Process {
        self.workspace.write_file("proxy.py", include_str!("acme_proxy.py"));
        let arguments = format!("proxy.py {} {} {path_prefix} {retry_after_s}", port.number, self.ports[0].number);
        let proxy = Process::spawn(&mut self.workspace.create_command("python3", &arguments));
        proxy.wait_for_stderr("listening");
        proxy
    }

    fn count_issuances(&self) -> usize {
        self.pebble.get_stdout_text().matches("Issued certificate serial").count()
    }

    /// Returns whether the server on `port` completes a handshake with a valid certificate of this authority.
    fn has_valid_certificate(&self, port: u16) -> bool {
        let target = format!("--resolve {NAME}:{port}:127.0.0.1 https://{NAME}:{port}/");
        let arguments =
            format!("--noproxy * --cacert root.pem --write-out %{{time_appconnect}} --output body {target}");
        let mut curl = Process::spawn(&mut self.workspace.create_command("curl", &arguments));
        curl.wait_for_exit() != 60 && curl.get_stdout_text().parse::<f64>().unwrap() > 0.0
    }
}

fn run_curl(workspace: &Workspace, arguments: &str) -> bool {
    Process::spawn(&mut workspace.create_command("curl", arguments)).wait_for_exit() == 0
}

fn count_orders(server: &Process) -> usize {
    server.get_stderr().matches("obtained a certificate").count()
}

#[test]
fn relay_obtains_a_certificate_and_keeps_it_across_a_restart() {
    let (cluster, port) = (Cluster::create(1, 1), Port::reserve());
    let Some(authority) = Authority::start(port.number, 90 * 86_400) else { return };
    let arguments = format!("relay --https-listen 127.0.0.1:{}", port.number);
    let mut relay = authority.spawn_server(&cluster.relays[0].workspace, &arguments);
    relay.wait_for_stderr("obtained a certificate");
    assert!(authority.has_valid_certificate(port.number));
    wait_until(|| cluster.relays[0].fetch_path("/health").0 == 200, || relay.get_stderr());
    relay.terminate();

    let mut relay = authority.spawn_server(&cluster.relays[0].workspace, &arguments);
    relay.wait_for_stderr("the state changed");
    assert!(authority.has_valid_certificate(port.number));
    relay.terminate();
    assert_eq!(count_orders(&relay), 0);
}

#[test]
fn gateway_renews_its_certificate_without_a_restart() {
    let (workspace, port, metrics_port) = (Workspace::new(), Port::reserve(), Port::reserve());
    let Some(authority) = Authority::start(port.number, 20) else { return };
    let arguments = format!("gateway --listen 127.0.0.1:{} --metrics 127.0.0.1:{}", port.number, metrics_port.number);
    let gateway = authority.spawn_server(&workspace, &arguments);
    gateway.wait_for_stderr("obtained a certificate");
    let first_expiry = std::time::Instant::now() + std::time::Duration::from_secs(21);
    wait_until(|| std::time::Instant::now() > first_expiry, String::new);
    wait_until(|| authority.has_valid_certificate(port.number), || gateway.get_stderr());
    assert!(count_orders(&gateway) >= 2);
}

#[test]
fn relay_whose_name_cannot_be_validated_says_why_and_serves_native_clients() {
    let (mut cluster, port, closed_port) = (Cluster::create(1, 1), Port::reserve(), Port::reserve());
    let Some(authority) = Authority::start(closed_port.number, 86_400) else { return };
    for name in ["*.example.net", "192.0.2.1", "https://example.net/"] {
        cluster.assert_failure(
            &format!("relay --acme {name} --acme-directory https://127.0.0.1:1/"),
            2,
            "one DNS name",
        );
    }
    let arguments = format!("relay --https-listen 127.0.0.1:{}", port.number);
    let relay = authority.spawn_server(&cluster.relays[0].workspace, &arguments);
    relay.wait_for_stderr("cannot validate the name");
    assert!(relay.get_stderr().contains(&closed_port.number.to_string()), "{}", relay.get_stderr());
    assert!(!authority.has_valid_certificate(port.number));
    assert_eq!(cluster.relays[0].fetch_path("/health"), (503, "no_certificate\n".to_owned()));
    cluster.roster[0].start_process("");
    let _publisher = cluster.start_publisher("");
    cluster.start_viewer("ada", "").wait_for_frames();
}

fn format_gateway_arguments([port, metrics_port, ..]: &[Port; 3]) -> String {
    format!("gateway --listen 127.0.0.1:{} --metrics 127.0.0.1:{}", port.number, metrics_port.number)
}

#[test]
fn certificate_that_cannot_be_stored_is_served_and_stored_later() {
    let (workspace, ports) = (Workspace::new(), [(); 3].map(|()| Port::reserve()));
    let Some(authority) = Authority::start(ports[0].number, 90 * 86_400) else { return };
    let arguments = format_gateway_arguments(&ports);
    authority.spawn_server(&workspace, &arguments).wait_for_stderr("obtained a certificate");
    let directory = workspace.get_path("acme").read_dir().unwrap().next().unwrap().unwrap().path();
    let path = directory.join(format!("{NAME}.pem"));
    // No file can be renamed onto a directory.
    std::fs::remove_file(&path).unwrap();
    std::fs::create_dir(&path).unwrap();
    let gateway = authority.spawn_server(&workspace, &arguments);
    gateway.wait_for_stderr("obtained a certificate");
    assert!(authority.has_valid_certificate(ports[0].number));

    std::fs::rename(workspace.get_path("acme"), workspace.get_path("deleted")).unwrap();
    wait_until(|| path.is_file(), || gateway.get_stderr());
    assert_eq!(authority.count_issuances(), 2);
}

#[test]
fn failed_download_is_repeated_without_another_issuance() {
    let (workspace, ports) = (Workspace::new(), [(); 3].map(|()| Port::reserve()));
    let Some(authority) = Authority::start(ports[0].number, 90 * 86_400) else { return };
    let _proxy = authority.start_proxy(&ports[2], "/certZ/", 1);
    let gateway = authority.spawn_server_at(&workspace, &format_gateway_arguments(&ports), &ports[2]);
    gateway.wait_for_stderr("cannot obtain a certificate");
    gateway.wait_for_stderr("obtained a certificate");
    assert_eq!(authority.count_issuances(), 1);
}

#[test]
fn order_that_the_authority_has_lost_is_replaced() {
    let (workspace, ports) = (Workspace::new(), [(); 3].map(|()| Port::reserve()));
    let Some(authority) = Authority::start(ports[0].number, 90 * 86_400) else { return };
    let _proxy = authority.start_proxy(&ports[2], "/certZ/", 0);
    let gateway = authority.spawn_server_at(&workspace, &format_gateway_arguments(&ports), &ports[2]);
    gateway.wait_for_stderr("accountDoesNotExist");
    gateway.wait_for_stderr("obtained a certificate");
}

#[test]
fn delay_that_the_authority_requests_outlasts_a_restart() {
    let (workspace, ports) = (Workspace::new(), [(); 3].map(|()| Port::reserve()));
    let Some(authority) = Authority::start(ports[0].number, 90 * 86_400) else { return };
    let _proxy = authority.start_proxy(&ports[2], "/order-plz", 7200);
    for expected in ["\"retry_delay_s\":7200", "the next order waits"] {
        authority.spawn_server_at(&workspace, &format_gateway_arguments(&ports), &ports[2]).wait_for_stderr(expected);
    }
    assert_eq!(authority.count_issuances(), 0);
}
