//! `membership serve`, with real publishers and viewers.

mod client;
mod connections;
mod interleavings;
mod load;
mod recovery;
mod removals;
mod upgrade;

use blindrelay_net::get_now;
use blindrelay_net::process::Signal;
use serde_json::{Value, json};

use self::client::{Instance, PLAYER_URL, TOKEN, get_headers, is_link_admitted, send_request, start_cluster};
use crate::support::{Port, Process, fetch_path, is_tool_missing, wait_until};

#[test]
fn newest_event_decides_at_any_instance() {
    let mut cluster = start_cluster(1);
    cluster.add_distributor();
    let _publisher = cluster.start_publisher("");
    let [first, second] = [(); 2].map(|()| Instance::start(&cluster, ""));
    assert_eq!(first.get_link("ada"), Err("unknown_member".into()));
    assert_eq!(first.set_status("Ada", "active", 100), "active");
    let link = first.get_link("ada").unwrap();
    assert!(link.starts_with(&format!("{PLAYER_URL}#")));
    cluster.write_file("ada.link", &link);
    let mut viewer = cluster.spawn_process("watch ada.link --manifest manifest");
    viewer.wait_for_frames();
    wait_until(|| cluster.distributors[0].get_metric("admissions") == 1, || viewer.get_stderr());

    for (status, event_time) in [("active", 100), ("active", 200), ("lapsed", 150)] {
        assert_eq!(second.set_status("ada", status, event_time), "active");
        assert_eq!(second.get_link("ADA").as_ref(), Ok(&link));
    }
    assert_eq!(second.set_status("ada", "lapsed", 200), "lapsed");
    viewer.assert_exit(4);
    assert_eq!(first.set_status("ada", "active", 200), "lapsed");
    assert_eq!([first.get_link("ada"), first.replace_link("ada", 300)], [(); 2].map(|()| Err("member_lapsed".into())));

    assert_eq!(first.set_status("ada", "active", 201), "active");
    let renewed_link = first.get_link("ada").unwrap();
    assert_eq!(second.set_status("ada", "lapsed", 200), "active");
    assert_eq!([&link, &renewed_link].map(|link| is_link_admitted(&cluster, link)), [false, true]);

    let replaced_link = first.replace_link("ada", 300).unwrap();
    assert_eq!([second.replace_link("ada", 300), second.get_link("ada")], [(); 2].map(|()| Ok(replaced_link.clone())));
    assert_eq!([&renewed_link, &replaced_link].map(|link| is_link_admitted(&cluster, link)), [false, true]);
}

#[test]
fn links_are_short_only_once_the_manifest_with_their_issuer_is_pushed() {
    let cluster = start_cluster(3);
    cluster.run_command("manifest sign hosts.txt");
    let service = Instance::start(&cluster, "");
    service.set_status("ada", "active", 100);
    let is_link_short = || service.get_link("ada").unwrap().len() < 250;
    assert!(!is_link_short());
    cluster.run_command("manifest push");
    wait_until(is_link_short, || service.process.get_stderr());
}

#[test]
fn commands_and_the_service_share_a_channel() {
    let cluster = start_cluster(1);
    let _publisher = cluster.start_publisher("");
    let service = Instance::start(&cluster, "");
    let imported_ticket = cluster.run_command("subscriber add --channel news ada@example.org");
    assert!(is_link_admitted(&cluster, &service.get_link("ada").unwrap()));
    service.set_status("ada", "lapsed", 100);
    assert!(!is_link_admitted(&cluster, &imported_ticket));
    let readmitted_ticket = cluster.run_command("subscriber readmit --channel news ada@example.org");
    service.set_status("ada", "lapsed", 100);
    assert!(is_link_admitted(&cluster, &readmitted_ticket), "a repeated lapse has undone a later readmission");

    service.set_status("ben", "active", 100);
    let link = service.get_link("ben").unwrap();
    cluster.run_command("subscriber remove --channel news ben@example.org");
    for (status, event_time) in [("active", 100), ("lapsed", 150), ("active", 200)] {
        assert_eq!(service.set_status("ben", status, event_time), "lapsed", "an older event has undone a removal");
    }
    assert_eq!(service.get_link("ben"), Err("member_lapsed".into()));
    assert_eq!(service.set_status("ben", "active", get_now().wall.0 + 1), "active");
    assert_eq!([link, service.get_link("ben").unwrap()].map(|link| is_link_admitted(&cluster, &link)), [false, true]);
}

#[test]
fn repeated_activation_from_a_fast_clock_does_not_undo_a_removal() {
    let cluster = start_cluster(1);
    let (service, event_time) = (Instance::start(&cluster, ""), get_now().wall.0 + 300);
    assert_eq!(service.set_status("ada", "active", event_time), "active");
    cluster.run_command("subscriber remove --channel news ada@example.org");
    assert_eq!(service.set_status("ada", "active", event_time), "lapsed");
    assert_eq!(service.set_status("ada", "active", event_time + 1), "active");
}

#[test]
fn invalid_request_gets_a_code_and_changes_nothing() {
    let cluster = start_cluster(1);
    let service = Instance::start(&cluster, "");
    service.set_status("ada", "active", 100);
    let create_body = |field: &str, value: Value| {
        let mut body = json!({ "email": "ada@example.org", "status": "lapsed", "event_time": 200 });
        body[field] = value;
        body.to_string()
    };
    let (valid, line, headers) = (create_body("event_time", json!(200)), "POST /v1/members/status", get_headers());
    let mut cases = vec![
        (line, headers.replace(TOKEN, &TOKEN[1..]), valid.clone(), 401, "unauthorized"),
        (line, "Content-Type: application/json\r\n".into(), valid.clone(), 401, "unauthorized"),
        (line, headers.replace("application/json", "text/plain"), valid.clone(), 415, "unsupported_media_type"),
        (line, headers.clone(), valid.clone() + &" ".repeat(4096), 413, "request_too_large"),
        ("PUT /v1/members/status", headers.clone(), valid.clone(), 405, "method_not_allowed"),
        ("POST /v1/members", headers.clone(), valid.clone(), 404, "unknown_path"),
    ];
    let time_ms = get_now().wall.0 * 1000;
    let fields = [
        ("event_time", json!(time_ms)),
        ("event_time", json!(0)),
        ("event_time", json!(-1)),
        ("event_time", json!("200")),
        ("status", json!("canceled")),
        ("email", json!("ada")),
        ("channel", json!("sports")),
    ];
    let bodies =
        fields.map(|(field, value)| create_body(field, value)).into_iter().chain(["{".into(), "[".repeat(4000)]);
    cases.extend(bodies.map(|body| (line, headers.clone(), body, 400, "invalid_request")));
    for (line, headers, body, expected_status, expected_code) in cases {
        let (status, _, response) = send_request(service.port.number, line, &headers, &body).unwrap();
        let response: Value = serde_json::from_str(&response).unwrap();
        assert_eq!((status, response["code"].as_str().unwrap()), (expected_status, expected_code), "{body}");
    }
    assert!(service.get_link("ada").is_ok(), "an invalid request has made the member lapse");

    let description: Value = serde_json::from_str(&fetch_path(service.port.number, "/v1/openapi.json").1).unwrap();
    let paths = description["paths"].as_object().unwrap();
    assert_eq!(paths.len(), 3);
    for path in paths.keys() {
        assert_eq!(send_request(service.port.number, &format!("POST {path}"), "", "").unwrap().0, 401, "{path}");
    }
}

#[test]
fn lapse_without_a_roster_majority_is_not_confirmed() {
    let mut cluster = start_cluster(1);
    let mut service = Instance::start(&cluster, "");
    service.set_status("ada", "active", 100);
    cluster.roster[0].kill_process();
    let request = json!({ "email": "ada@example.org", "status": "lapsed", "event_time": 200 });
    let (status, body) = service.post_json("status", request);
    assert_eq!((status, &body["code"]), (503, &json!("unconfirmed")));
    wait_until(|| fetch_path(service.metrics_port.number, "/health").0 == 503, || service.process.get_stderr());
    cluster.roster[0].start_process("");
    wait_until(|| fetch_path(service.metrics_port.number, "/health").0 == 200, || service.process.get_stderr());
    assert_eq!(service.set_status("ada", "lapsed", 200), "lapsed");
    assert!(!service.process.get_stderr().contains("ada@"));

    cluster.run_command("credential revoke membership");
    cluster.run_command("manifest push");
    service.process.assert_exit(4);
}

#[test]
fn service_needs_tls_off_loopback_and_follows_its_tokens() {
    let cluster = start_cluster(1);
    let command = format!("membership serve --link {PLAYER_URL}");
    cluster.assert_failure(&format!("{command} --listen 192.0.2.1:7480"), 2, "needs --certificate");
    cluster.assert_failure(&format!("{command} --credential administrator.key"), 2, "needs membership");
    cluster.assert_failure("subscriber list --channel news --credential membership.key", 2, "has the role membership");
    if is_tool_missing("curl") {
        return;
    }
    let certificate = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    cluster.write_file("tls.pem", certificate.cert.pem() + &certificate.signing_key.serialize_pem());
    let mut service = Instance::start(&cluster, "--tokens new.tokens --certificate tls.pem --certificate-key tls.pem");
    let request_link = |token: &str| {
        let url = format!("https://127.0.0.1:{}/v1/members/link", service.port.number);
        let arguments =
            format!(r#"-sS --noproxy * --cacert tls.pem --oauth2-bearer {token} --json {{"email":"a@b"}} {url}"#);
        let mut process = Process::spawn(&mut cluster.create_command("curl", &arguments));
        process.assert_exit(0);
        process.get_stdout_text()
    };
    let created_token = cluster.read_file("new.tokens");
    assert!(request_link(created_token.trim()).contains("unknown_member"));
    cluster.write_file("new.tokens", TOKEN);
    wait_until(|| request_link(TOKEN).contains("unknown_member"), || request_link(TOKEN));
    assert!(request_link(created_token.trim()).contains("unauthorized"));
    service.process.send_signal(Signal::Terminate);
    service.process.assert_exit(0);
}

#[test]
fn example_site_has_one_url_through_a_lapse_and_a_renewal() {
    if is_tool_missing("python3") || is_tool_missing("openssl") {
        return;
    }
    let cluster = start_cluster(1);
    let _publisher = cluster.start_publisher("");
    let (service, port) = (Instance::start(&cluster, ""), Port::reserve());
    let mut command = cluster.create_command("python3", "");
    command.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/members_site.py"));
    command.env("SITE_PORT", port.number.to_string()).env("WEBHOOK_SECRET", "secret").env("MEMBERSHIP_TOKEN", TOKEN);
    let site = Process::spawn(command.env("MEMBERSHIP_URL", format!("http://127.0.0.1:{}", service.port.number)));
    site.wait_for_stderr("listening");

    let sign_event = |kind: &str, created: u64, secret: &str| {
        let body = json!({ "type": kind, "created": created, "email": "ada@example.org" }).to_string();
        cluster.write_file("event.json", &body);
        let arguments = format!("dgst -sha256 -hmac {secret} -r event.json");
        let mut digest = Process::spawn(&mut cluster.create_command("openssl", &arguments));
        digest.assert_exit(0);
        (body, format!("X-Signature: {}\r\n", &digest.get_stdout_text()[..64]))
    };
    let deliver_event = |kind: &str, created: u64, secret: &str| {
        let (body, header) = sign_event(kind, created, secret);
        send_request(port.number, "POST /webhook", &header, &body).unwrap().0
    };
    let open_briefing = |headers: &str| {
        let (status, head, _) = send_request(port.number, "GET /briefing", headers, "").unwrap();
        head.lines().find_map(|line| line.strip_prefix("Location: ")).map(str::to_owned).ok_or(status)
    };
    let login = "X-Forwarded-Email: ada@example.org\r\n";
    assert_eq!(deliver_event("subscription.started", 100, "forged"), 401);
    assert_eq!([open_briefing(""), open_briefing(login)], [Err(401), Err(403)]);
    assert_eq!(deliver_event("subscription.started", 100, "secret"), 204);
    assert!(is_link_admitted(&cluster, &open_briefing(login).unwrap()));
    for (kind, created) in [("subscription.ended", 200), ("subscription.started", 100)] {
        assert_eq!(deliver_event(kind, created, "secret"), 204);
        assert_eq!(open_briefing(login), Err(403));
    }
    assert_eq!(deliver_event("subscription.renewed", 300, "secret"), 204);
    assert!(is_link_admitted(&cluster, &open_briefing(login).unwrap()));

    let (body, header) = sign_event("subscription.ended", 400, "secret");
    let chunks = format!("a\r\n{}\r\n{:x}\r\n{}\r\n0\r\n\r\n", &body[..10], body.len() - 10, &body[10..]);
    let headers = format!("{header}Transfer-Encoding: chunked\r\n");
    assert_eq!(send_request(port.number, "POST /webhook", &headers, &chunks).unwrap().0, 204);
    assert_eq!(open_briefing(login), Err(403));
    service.set_status("ayşe", "active", 100);
    assert_eq!(open_briefing("X-Forwarded-Email: ayşe@example.org\r\n"), Ok(service.get_link("ayşe").unwrap()));
}
