//! The files of deploy/ in a real Prometheus. Without Prometheus the test is skipped, except in CI.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::path::Path;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use blindrelay_net::process::Signal;
use serde_json::{Value, json};

use crate::support::{Cluster, Node, Port, Process, Workspace, fetch_path, is_tool_missing, wait_until};

const DEPLOY_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy");

struct Prometheus {
    process: Process,
    port: Port,
}

impl Prometheus {
    fn start(cluster: &Cluster, publisher_port: &Port, gateway_port: &Port) -> Self {
        let list_targets = |nodes: &[Node]| nodes.iter().map(|node| node.address.to_string()).collect();
        let jobs: [(_, Vec<_>); 5] = [
            ("blindrelay-relay", list_targets(&cluster.relays)),
            ("blindrelay-roster", list_targets(&cluster.roster)),
            ("blindrelay-distributor", list_targets(&cluster.distributors)),
            ("blindrelay-gateway", vec![format!("127.0.0.1:{}", gateway_port.number)]),
            ("blindrelay-publisher", vec![format!("127.0.0.1:{}", publisher_port.number)]),
        ];
        let config = json!({
            "global": { "scrape_interval": "1s", "evaluation_interval": "1s" },
            "rule_files": [Path::new(DEPLOY_DIRECTORY).join("prometheus-rules.yml")],
            "scrape_configs": jobs.map(|(name, targets)| json!({ "job_name": name, "static_configs": [{ "targets": targets }] })),
        });
        Self::start_with_config(cluster, &config.to_string())
    }

    fn start_with_config(workspace: &Workspace, config: &str) -> Self {
        workspace.write_file("prometheus.yml", config);
        let port = Port::reserve();
        let arguments = format!(
            "--config.file=prometheus.yml --storage.tsdb.path=data --web.listen-address=127.0.0.1:{}",
            port.number
        );
        let process = Process::spawn(&mut workspace.create_command("prometheus", &arguments));
        process.wait_for_stderr("Server is ready");
        Self { process, port }
    }

    fn run_query(&self, expression: &str) -> Vec<Value> {
        let encoded: String = expression.bytes().map(|byte| format!("%{byte:02x}")).collect();
        let (status, body) = fetch_path(self.port.number, &format!("/api/v1/query?query={encoded}"));
        assert_eq!(status, 200, "{expression}: {body}");
        serde_json::from_str::<Value>(&body).unwrap()["data"]["result"].as_array().unwrap().clone()
    }

    #[track_caller]
    fn wait_for_data(&self, expression: &str) {
        wait_until(
            || !self.run_query(expression).is_empty(),
            || format!("{expression}\n{}", self.process.get_stderr()),
        );
    }

    /// Waits until the firing alerts are exactly `expected`.
    #[track_caller]
    fn wait_for_alerts(&self, expected: &[&str]) {
        let list_alerts = || -> BTreeSet<String> {
            let alerts = self.run_query("ALERTS{alertstate=\"firing\"}");
            alerts.iter().map(|alert| alert["metric"]["alertname"].as_str().unwrap().to_owned()).collect()
        };
        let expected: BTreeSet<_> = expected.iter().map(|name| format!("Blindrelay{name}")).collect();
        wait_until(|| list_alerts() == expected, || format!("{:?}", list_alerts()));
    }
}

fn start_gateway(cluster: &Cluster, port: &Port, metrics_port: &Port) -> Process {
    let certified = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
    cluster.write_file("fullchain.pem", certified.cert.pem());
    cluster.write_file("privkey.pem", certified.signing_key.serialize_pem());
    let addresses = format!("--listen 127.0.0.1:{} --metrics 127.0.0.1:{}", port.number, metrics_port.number);
    cluster.spawn_process(&format!("gateway --node {} {addresses}", cluster.relays[0].address))
}

fn list_dashboard_queries() -> Vec<String> {
    let text = std::fs::read_to_string(Path::new(DEPLOY_DIRECTORY).join("grafana-dashboard.json")).unwrap();
    let dashboard: Value = serde_json::from_str(&text).unwrap();
    let targets =
        dashboard["panels"].as_array().unwrap().iter().filter_map(|panel| panel["targets"].as_array()).flatten();
    targets.map(|target| target["expr"].as_str().unwrap().to_owned()).collect()
}

/// Returns the names of the project's metrics that the alert rules use.
fn list_rule_metrics() -> BTreeSet<String> {
    let text = std::fs::read_to_string(Path::new(DEPLOY_DIRECTORY).join("prometheus-rules.yml")).unwrap();
    let words = text.split(|character: char| !character.is_ascii_alphanumeric() && character != '_');
    words.filter(|word| word.starts_with("blindrelay_")).map(str::to_owned).collect()
}

#[test]
fn every_query_has_data_and_each_failure_fires_its_alert() {
    if is_tool_missing("prometheus") {
        return;
    }
    let mut cluster = Cluster::start(3, 3);
    cluster.add_distributor();
    Process::spawn(cluster.create_command("promtool", "check config prometheus.yml").current_dir(DEPLOY_DIRECTORY))
        .assert_exit(0);
    let [input_port, metrics_port, gateway_port, gateway_metrics_port] = [(); 4].map(|()| Port::reserve());
    let flags = format!("--input udp://127.0.0.1:{} --metrics 127.0.0.1:{}", input_port.number, metrics_port.number);
    let _publisher = cluster.start_publisher(&flags);
    let (encoder, stop_receiver) = mpsc::channel::<()>();
    std::thread::spawn(move || {
        let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        while stop_receiver.recv_timeout(Duration::from_millis(20)) == Err(RecvTimeoutError::Timeout) {
            socket.send_to(&[0; 500], (Ipv4Addr::LOCALHOST, input_port.number)).unwrap();
        }
    });
    let _viewer = cluster.start_viewer("ada", "");
    let gateway = start_gateway(&cluster, &gateway_port, &gateway_metrics_port);
    let prometheus = Prometheus::start(&cluster, &metrics_port, &gateway_metrics_port);
    list_rule_metrics().iter().for_each(|name| prometheus.wait_for_data(name));
    prometheus.wait_for_data("count(blindrelay_serving == 1) == 9");
    // `increase` misses the first event of a counter that does not start at 0.
    prometheus.wait_for_data("count(blindrelay_events_total{reason=~'socket_(send|receive)_buffer_full'}) == 18");
    prometheus.wait_for_alerts(&[]);
    assert_eq!(fetch_path(metrics_port.number, "/health"), (200, "serving\n".to_owned()));

    drop(encoder);
    cluster.relays.iter_mut().find(|relay| relay.get_metric("publishers") > 0).unwrap().kill_process();
    cluster.roster[0].kill_process();
    prometheus.wait_for_alerts(&["EncoderStopped", "RelayDown", "RosterNodeDown"]);
    let queries = list_dashboard_queries();
    assert!(queries.len() > 20);
    queries.iter().for_each(|query| prometheus.wait_for_data(query));

    drop(gateway);
    cluster.roster[1].kill_process();
    prometheus.wait_for_alerts(&[
        "EncoderStopped",
        "RelayDown",
        "RosterNodeDown",
        "RosterMajorityLost",
        "GatewayDown",
        "DistributorDown",
        "BroadcastInterrupted",
    ]);
    assert_eq!(fetch_path(metrics_port.number, "/health"), (503, "paused\n".to_owned()));
    assert_eq!(cluster.distributors[0].fetch_path("/health"), (503, "paused\n".to_owned()));
}

/// Answers every HTTP request with `head`, which starts at the status code, and `body`.
fn start_metrics_mock(head: String, body: String) -> SocketAddr {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    let address = listener.local_addr().unwrap();
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
            _ = write!(stream, "HTTP/1.0 {head}\r\nContent-Type: text/plain; version=0.0.4\r\n\r\n{body}");
        }
    });
    address
}

#[test]
fn shipped_configuration_refuses_a_redirect_and_an_oversized_response() {
    if is_tool_missing("prometheus") {
        return;
    }
    let serve_body = |body: String| start_metrics_mock("200 OK".into(), body);
    let format_samples = |count| (0..count).map(|index| format!("metric_{index} 1\n")).collect::<String>();
    let valid_address = serve_body(format_samples(1));
    let targets = [
        ("valid", valid_address),
        ("redirect", start_metrics_mock(format!("302 Found\r\nLocation: http://{valid_address}/"), String::new())),
        ("many_bytes", serve_body("# A comment.\n".repeat(100_000) + &format_samples(1))),
        ("many_samples", serve_body(format_samples(2001))),
    ];
    let workspace = Workspace::new();
    std::fs::create_dir(workspace.get_path("blindrelay")).unwrap();
    let groups = targets.map(|(name, address)| json!({ "targets": [address], "labels": { "mock": name } }));
    workspace.write_file("blindrelay/targets.json", json!(groups).to_string());
    let read_file = |name| std::fs::read_to_string(Path::new(DEPLOY_DIRECTORY).join(name)).unwrap();
    workspace.write_file("prometheus-rules.yml", read_file("prometheus-rules.yml"));
    let prometheus = Prometheus::start_with_config(&workspace, &read_file("prometheus.yml"));
    prometheus.wait_for_data("count(up) == 4");
    let samples = prometheus.run_query("up == 1");
    assert_eq!(Vec::from_iter(samples.iter().map(|sample| &sample["metric"]["mock"])), ["valid"]);
}

#[test]
fn standby_is_serving_and_reports_its_silent_input_and_its_expiry() {
    let cluster = Cluster::start(1, 1);
    let _publisher = cluster.start_publisher("");
    let [input_port, metrics_port] = [(); 2].map(|()| Port::reserve());
    let flags = format!("--input udp://127.0.0.1:{} --metrics 127.0.0.1:{}", input_port.number, metrics_port.number);
    let standby = cluster.spawn_process(&format!("publish --standby {flags}"));
    standby.wait_for_state("standby");
    let fetch_metrics = || fetch_path(metrics_port.number, "/metrics").1;
    for expected in
        ["state{state=\"standby\"} 1", "serving 1", "input_age_seconds ", "credential_expiry_timestamp_seconds "]
    {
        wait_until(|| fetch_metrics().contains(&format!("\nblindrelay_{expected}")), fetch_metrics);
    }
}

#[test]
fn standby_fires_no_alert() {
    if is_tool_missing("promtool") {
        return;
    }
    let cluster = Cluster::create(1, 1);
    let test = json!({
        "interval": "1m",
        "input_series": [{ "series": "blindrelay_state{job='blindrelay-publisher', state='standby'}", "values": "1+0x5" }],
        "alert_rule_test": [{ "eval_time": "3m", "alertname": "BlindrelayBroadcastInterrupted", "exp_alerts": [] }],
    });
    let rule_files = [Path::new(DEPLOY_DIRECTORY).join("prometheus-rules.yml")];
    cluster.write_file("test.yml", json!({ "rule_files": rule_files, "tests": [test] }).to_string());
    Process::spawn(&mut cluster.create_command("promtool", "test rules test.yml")).assert_exit(0);
}

#[test]
fn expired_manifest_is_no_outage_of_the_nodes() {
    if is_tool_missing("promtool") {
        return;
    }
    let cluster = Cluster::create(1, 1);
    let create_test = |(state, alert_count): (&str, usize)| {
        let list_series = |job| {
            let labels = format!("job='blindrelay-{job}', instance='{job}'");
            [("up", "", 1), ("blindrelay_serving", "", 0), ("blindrelay_state", &*format!(", state='{state}'"), 1)].map(
                |(name, label, value)| json!({ "series": format!("{name}{{{labels}{label}}}"), "values": format!("{value}+0x5") }),
            )
        };
        let expression = "count(ALERTS{alertstate='firing', alertname=~'.*(Down|MajorityLost)'}) or vector(0)";
        let samples = [json!({ "labels": "{}", "value": alert_count })];
        let series = ["relay", "roster"].map(list_series).concat();
        json!({
            "interval": "1m",
            "input_series": series,
            "promql_expr_test": [{ "expr": expression, "eval_time": "3m", "exp_samples": samples }],
        })
    };
    let tests = [("manifest_expired", 0), ("starting", 3)].map(create_test);
    let rule_files = [Path::new(DEPLOY_DIRECTORY).join("prometheus-rules.yml")];
    cluster.write_file("test.yml", json!({ "rule_files": rule_files, "tests": tests }).to_string());
    Process::spawn(&mut cluster.create_command("promtool", "test rules test.yml")).assert_exit(0);
}

#[test]
fn frames_that_a_slow_uplink_loses_fire_an_alert() {
    if is_tool_missing("promtool") {
        return;
    }
    let cluster = Cluster::start(1, 1);
    let port = Port::reserve();
    let _publisher = cluster.start_publisher(&format!("--metrics 127.0.0.1:{}", port.number));
    let fetch_metrics = || fetch_path(port.number, "/metrics").1;
    let create_test = |reason| {
        let series = format!("blindrelay_events_total{{reason=\"{reason}\"}}");
        wait_until(|| fetch_metrics().contains(&series), fetch_metrics);
        let expression = "count(ALERTS{alertname='BlindrelayInputDropped', alertstate='firing'})";
        json!({
            "interval": "10s",
            "input_series": [{ "series": series, "values": "0+100x18" }],
            "promql_expr_test": [{ "expr": expression, "eval_time": "3m", "exp_samples": [{ "labels": "{}", "value": 1 }] }],
        })
    };
    let tests = ["input_frame_undelivered", "input_rendition_dropped"].map(create_test);
    let rule_files = [Path::new(DEPLOY_DIRECTORY).join("prometheus-rules.yml")];
    cluster.write_file("test.yml", json!({ "rule_files": rule_files, "tests": tests }).to_string());
    Process::spawn(&mut cluster.create_command("promtool", "test rules test.yml")).assert_exit(0);
}

#[test]
fn publisher_names_a_metrics_address_that_is_in_use() {
    let cluster = Cluster::start(1, 1);
    cluster.assert_failure(
        &format!("publish --metrics {}", cluster.relays[0].address),
        1,
        "cannot serve metrics on TCP",
    );
}

#[test]
fn running_commands_warn_when_their_credential_begins_to_expire() {
    let cluster = Cluster::start(1, 1);
    cluster.run_command("credential create publisher --channel news --name service --valid-for 30d3s");
    cluster.start_publisher("--credential service.key").wait_for_stderr("the credential expires at");
}

#[test]
fn publisher_that_starts_during_an_outage_is_not_offline() {
    for expected_state in ["no-relay", "paused"] {
        let mut cluster = Cluster::start(2, 3);
        let nodes = if expected_state == "paused" { &mut cluster.roster } else { &mut cluster.relays };
        nodes[..2].iter_mut().for_each(Node::kill_process);
        let _publisher = cluster.spawn_process("publish");
        cluster.wait_for_status(|status| status["channel"]["state"] == expected_state);
    }
}

/// Restarts the first relay, with `fault` injected into each synchronization of a file.
fn restart_relay_with_disk_fault(cluster: &mut Cluster, fault: &str) -> Process {
    cluster.relays[0].kill_process();
    let arguments = format!("-D -f -o /dev/null -e trace=fsync,fdatasync -e inject=fsync,fdatasync:{fault}");
    let mut command = cluster.relays[0].workspace.create_command("strace", &arguments);
    let relay = Process::spawn(command.args([env!("CARGO_BIN_EXE_blindrelay"), "relay"]));
    relay.wait_for_stderr("the state changed");
    relay
}

#[test]
fn relay_drains_while_its_disk_stalls() {
    if is_tool_missing("strace") {
        return;
    }
    let mut cluster = Cluster::start(1, 1);
    let mut relay = restart_relay_with_disk_fault(&mut cluster, "delay_enter=20s");
    cluster.run_command("manifest sign hosts.txt");
    cluster.run_to_exit("manifest push --timeout 2s");
    relay.send_signal(Signal::Terminate);
    relay.wait_for_stderr("the relay drained");
    assert!(!relay.get_stderr().contains("stored a newer manifest"));
}

#[test]
fn copied_manifest_is_confirmed_only_once_it_is_durable() {
    if is_tool_missing("strace") {
        return;
    }
    let mut cluster = Cluster::start(1, 1);
    let _relay = restart_relay_with_disk_fault(&mut cluster, "error=EIO");
    assert_eq!(cluster.relays[0].get_metric("manifest_stored"), 0);
    assert_eq!(cluster.run_to_exit("manifest push --timeout 2s").0, 3);
}

#[test]
fn units_restart_a_command_that_reached_no_node_to_renew_its_manifest() {
    let cluster = Cluster::create(1, 1);
    cluster.run_command("manifest sign hosts.txt --valid-for 1s");
    cluster.iter_nodes().for_each(|node| cluster.copy_manifest(node));
    std::thread::sleep(Duration::from_secs(2));
    for (role, command, workspace) in [
        ("relay", "relay", &cluster.relays[0].workspace),
        ("roster", "roster", &cluster.roster[0].workspace),
        ("publisher", "publish", &*cluster),
    ] {
        let unit = std::fs::read_to_string(format!("{DEPLOY_DIRECTORY}/blindrelay-{role}.service")).unwrap();
        let final_codes = unit.lines().find_map(|line| line.strip_prefix("RestartPreventExitStatus=")).unwrap();
        let (exit_code, process) = workspace.run_to_exit(command);
        process.wait_for_stderr("no node answered");
        assert!(final_codes.split(' ').all(|code| code != exit_code.to_string()), "{role}");
    }
}

#[test]
fn channel_is_offline_once_its_publisher_has_ended_and_has_no_count_of_viewers_without_relays() {
    let mut cluster = Cluster::start(1, 1);
    let mut publisher = cluster.start_publisher("");
    cluster.wait_for_status(|status| status["channel"]["state"] == "live");
    publisher.terminate();
    cluster.wait_for_status(|status| {
        assert_ne!(status["channel"]["state"], "no-relay");
        status["channel"]["state"] == "offline"
    });
    cluster.relays[0].kill_process();
    cluster.wait_for_status(|status| {
        status["channel"]["state"] == "offline" && status["channel"]["viewer_count"].is_null()
    });
}
