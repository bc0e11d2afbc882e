//! Instances of `membership serve`, and an HTTP client for them.

use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, TcpStream};

use blindrelay_client::admin::Admin;
use blindrelay_client::store::{CredentialFile, ManifestFile, Record};
use serde_json::{Value, json};

use crate::support::{Cluster, Port, Process, TIMEOUT, Workspace};

pub const PLAYER_URL: &str = "https://localhost:1/";
pub const TOKEN: &str = "0123456789abcdef0123456789abcdef";

pub fn start_cluster(roster_count: usize) -> Cluster {
    let cluster = Cluster::start(1, roster_count);
    cluster.run_command("credential create membership --channel news");
    cluster.write_file("membership.tokens", format!("\u{feff}{TOKEN}\r\n"));
    cluster
}

pub fn connect_admin(workspace: &Workspace, credential_name: &str) -> Admin {
    let trust = ManifestFile::load(workspace.get_path("manifest")).unwrap().to_trust(blindrelay_net::get_now().wall);
    Admin::start(CredentialFile::load(workspace.get_path(credential_name)).unwrap(), trust.unwrap()).unwrap()
}

pub fn block_on<F: Future>(future: F) -> F::Output {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(future)
}

pub struct Instance {
    pub process: Process,
    pub port: Port,
    pub metrics_port: Port,
}

impl Instance {
    pub fn start(workspace: &Workspace, flags: &str) -> Self {
        let (port, metrics_port) = (Port::reserve(), Port::reserve());
        Self { process: spawn_service(workspace, &port, &metrics_port, flags), port, metrics_port }
    }

    pub fn restart(&mut self, workspace: &Workspace) {
        self.process.send_signal(blindrelay_net::process::Signal::Kill);
        self.process.wait_for_exit();
        self.process = spawn_service(workspace, &self.port, &self.metrics_port, "");
    }

    pub fn post_json(&self, operation: &str, body: Value) -> (u16, Value) {
        post_json(self.port.number, operation, &body).unwrap()
    }

    /// Returns the member's status after the event.
    #[track_caller]
    pub fn set_status(&self, name: &str, status: &str, event_time: u64) -> String {
        let request = json!({ "email": format!("{name}@example.org"), "status": status, "event_time": event_time });
        let (code, body) = self.post_json("status", request);
        assert_eq!(code, 200, "{body}");
        body["status"].as_str().unwrap().to_owned()
    }

    /// Returns the link, or the error's code.
    pub fn get_link(&self, name: &str) -> Result<String, String> {
        extract_link(self.post_json("link", json!({ "email": format!("{name}@example.org") })).1)
    }

    /// Returns the expiry of the member's link, or the error's code.
    pub fn get_link_expiry(&self, name: &str) -> Result<String, String> {
        let body = self.post_json("link", json!({ "email": format!("{name}@example.org") })).1;
        extract_link(body.clone()).map(|_| body["expiry"].as_str().unwrap().to_owned())
    }

    pub fn replace_link(&self, name: &str, event_time: u64) -> Result<String, String> {
        let request = json!({ "email": format!("{name}@example.org"), "event_time": event_time });
        extract_link(self.post_json("replace-link", request).1)
    }
}

fn spawn_service(workspace: &Workspace, port: &Port, metrics_port: &Port, flags: &str) -> Process {
    let addresses = format!("--listen 127.0.0.1:{} --metrics 127.0.0.1:{}", port.number, metrics_port.number);
    let process = workspace.spawn_process(&format!("membership serve --link {PLAYER_URL} {addresses} {flags}"));
    process.wait_for_stderr("the membership service started");
    process
}

pub fn extract_link(body: Value) -> Result<String, String> {
    body["link"].as_str().map(str::to_owned).ok_or_else(|| body["code"].as_str().unwrap().to_owned())
}

/// Returns the status code, the head and the body of the response to `request_line`, `headers` and `body`.
pub fn send_request(port: u16, request_line: &str, headers: &str, body: &str) -> io::Result<(u16, String, String)> {
    let mut stream = TcpStream::connect((Ipv4Addr::LOCALHOST, port))?;
    stream.set_read_timeout(Some(TIMEOUT))?;
    let length = body.len();
    stream
        .write_all(format!("{request_line} HTTP/1.0\r\n{headers}Content-Length: {length}\r\n\r\n{body}").as_bytes())?;
    let mut response = String::new();
    stream.read_to_string(&mut response)?;
    let (head, body) = response.split_once("\r\n\r\n").ok_or(io::ErrorKind::UnexpectedEof)?;
    Ok((head.split(' ').nth(1).unwrap().parse().unwrap(), head.to_owned(), body.to_owned()))
}

pub fn get_headers() -> String {
    format!("Authorization: Bearer {TOKEN}\r\nContent-Type: application/json\r\n")
}

pub fn post_json(port: u16, operation: &str, body: &Value) -> io::Result<(u16, Value)> {
    let (code, _, body) =
        send_request(port, &format!("POST /v1/members/{operation}"), &get_headers(), &body.to_string())?;
    Ok((code, serde_json::from_str(&body)?))
}

/// Returns whether `link` plays, or is refused as removed. A publisher must be live.
pub fn is_link_admitted_now(workspace: &Workspace, link: &str) -> bool {
    workspace.write_file("member.link", link);
    crate::recovery::is_ticket_admitted(workspace, "member.link --manifest manifest")
}

/// Like [`is_link_admitted_now`], once a removal has had the 3 s of P3.
pub fn is_link_admitted(workspace: &Workspace, link: &str) -> bool {
    let lockout_time = std::time::Instant::now() + std::time::Duration::from_secs(3);
    let is_admitted = || is_link_admitted_now(workspace, link);
    is_admitted() && {
        std::thread::sleep(lockout_time.saturating_duration_since(std::time::Instant::now()));
        is_admitted()
    }
}
