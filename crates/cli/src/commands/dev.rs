//! `dev`: a cluster in one process on loopback, with the files of every role in a temporary directory.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use blindrelay_carrier::listener::ListenerGroup;
use blindrelay_client::admin::{IssueKind, Subscriber};
use blindrelay_client::store::{CredentialFile, Record};
use blindrelay_gateway::{Gateway, GatewayConfig, Limits};
use blindrelay_net::{Socket, get_now};
use blindrelay_proto::{
    Contact, DistributorEntry, Entropy, Identity, NodeEndpoint, RelayEntry, Role, RosterEntry, Trust,
};
use blindrelay_relay::server::{Server, ServerConfig};
use blindrelay_roster::DEFAULT_REQUEST_TIMEOUT;
use clap::Args;
use serde_json::json;

use super::authority::{Authority, AuthorityOptions, OrganizationOptions};
use super::channel::create_channel;
use super::credential::{CredentialRequest, StagedCredential};
use super::delivery::SecretDestination;
use super::dev_sites::{Links, SecretPaths, Sites};
use super::invite::{ReporterOptions, create_invite};
use super::manifest::{create_manifest, format_node_counts};
use super::organization::create_organization;
use super::subscriber::issue::Issuer;
use super::subscriber::{ChannelOptions, TicketOptions};
use crate::context::{
    AdminOptions, Context, EncryptionOptions, MANIFEST_PATH, ORGANIZATION_KEY_PATH, StopSignals, get_role_name,
    read_trust,
};
use crate::daemon::Service;
use crate::daemon::distributor::DistributorService;
use crate::daemon::relay::DEFAULT_VIEWERS_PER_THREAD;
use crate::daemon::roster::{DATABASE_PATH, RosterService};
use crate::input::hosts::Hosts;

const MANIFEST_POLL_INTERVAL: Duration = Duration::from_millis(500);
const CHANNEL_NAME: &str = "demo";
const TICKET_PATH: &str = "viewer.ticket";
const INVITE_PATH: &str = "source.invite";
const REPORTER_PATH: &str = "reporter.key";
const SUBSCRIBER_NAME: &str = "viewer@example.org";
/// The validity of the ticket and the invite. Credentials and the manifest have twice this.
const VALIDITY: Duration = Duration::from_secs(366 * 24 * 3600);
/// Writes a test picture and a tone as MPEG-TS, in codecs that browsers decode.
const ENCODER_COMMAND: &str = "ffmpeg -loglevel error -re -f lavfi -i testsrc2=size=640x360:rate=30 -re -f lavfi -i sine \
    -c:v libx264 -preset veryfast -tune zerolatency -g 30 -b:v 800k -c:a libopus -pes_payload_size 0 -muxdelay 0 -f mpegts -";

#[derive(Args)]
pub struct DevOptions {
    /// The number of relays
    #[arg(long, value_name = "COUNT", default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..=64))]
    relays: u8,
    /// The number of key distributors; with 0, the publisher admits the viewers
    #[arg(long, value_name = "COUNT", default_value_t = 2, value_parser = clap::value_parser!(u8).range(..=16))]
    distributors: u8,
    /// The built web player, with the sites call, desk and studio beside it [default: player beside this program, or dist/player]
    #[arg(long, value_name = "DIRECTORY")]
    player: Option<PathBuf>,
}

pub async fn run_dev_cluster(context: &Context, options: DevOptions) -> Result<()> {
    let mut signals = StopSignals::register()?;
    let sites = Sites::load(options.player)?;
    let directory = tempfile::TempDir::with_prefix("blindrelay-")?;
    std::env::set_current_dir(&directory)?;
    let organization =
        create_organization(Path::new(ORGANIZATION_KEY_PATH), &EncryptionOptions::default())?.public_key();

    let mut entropy = Entropy::from_system();
    let bind_address = SocketAddr::from((Ipv4Addr::LOCALHOST, 0));
    let mut hosts = Hosts::default();
    let mut relays = Vec::new();
    for _ in 0..options.relays {
        let identity = Identity::generate(&mut entropy);
        let keys = *identity.public();
        let (trust, max_viewer_count) = (Trust::new(organization), DEFAULT_VIEWERS_PER_THREAD);
        let config =
            ServerConfig { identity, trust, bind_address, worker_count: 1, max_viewer_count, max_egress_rate: None };
        // On loopback a browser needs no certificate.
        let listeners = ListenerGroup::bind(bind_address, 1, None, None, Limits::DEFAULT)?;
        let alternatives = vec![create_endpoint(listeners.local_address())];
        let relay = Server::start_with(config, Some(listeners), |relay, _| relay)?;
        let contact = Contact { address: relay.local_address(), key: keys.exchange };
        hosts.relays.push(RelayEntry { alternatives, ..RelayEntry::new(contact, keys.signing, String::new()) });
        relays.push(relay);
    }
    let (identity, socket) = (Identity::generate(&mut entropy), Socket::bind(bind_address)?);
    let contact = Contact { address: socket.local_address(), key: identity.public().exchange };
    let mut gateways = Vec::new();
    let mut start_gateway = |node_address| -> Result<_> {
        let limits = Limits::DEFAULT;
        let config = GatewayConfig { bind_address, node_address, certificate: None, limits, thread_count: 1 };
        let gateway = Gateway::start(config)?;
        let alternatives = vec![create_endpoint(gateway.local_address())];
        gateways.push(gateway);
        Ok(alternatives)
    };
    let alternatives = start_gateway(contact.address)?;
    hosts.roster.push(RosterEntry { alternatives, ..RosterEntry::new(contact, identity.public().signing) });

    let mut authority = open_authority(context)?;
    let mut distributor_setups = Vec::new();
    for number in 1..=options.distributors {
        let name = format!("distributor-{number}");
        create_credential(&mut authority, &name, Role::Distributor)?;
        let (signer, socket) = (CredentialFile::load(format!("{name}.key"))?.signer, Socket::bind(bind_address)?);
        let keys = signer.identity.public();
        let contact = Contact { address: socket.local_address(), key: keys.exchange };
        let alternatives = start_gateway(contact.address)?;
        hosts.distributors.push(DistributorEntry { alternatives, ..DistributorEntry::new(contact, keys.signing) });
        distributor_setups.push((signer, socket));
    }

    let node_counts = format_node_counts(&authority.sign_manifest(create_manifest(hosts, 2 * VALIDITY))?);
    create_channel_and_credentials(authority)?;
    let trust = read_trust(Path::new(MANIFEST_PATH))?;
    let start_distributor = |(signer, socket)| DistributorService::start(signer, trust.clone(), socket);
    let distributors = distributor_setups.into_iter().map(start_distributor).collect::<Result<Vec<_>>>()?;
    for relay in &relays {
        relay.merge_trust(&trust);
    }
    let roster = RosterService::start(identity, trust, socket, Path::new(DATABASE_PATH))?;
    create_ticket_and_invite(context).await?;
    let links = sites.start_servers(&SecretPaths {
        ticket: TICKET_PATH,
        invite: INVITE_PATH,
        reporter: REPORTER_PATH,
        invite_list: "reporter.invites",
        publisher: "publisher.key",
    })?;
    print_commands(context, directory.path(), &node_counts, links)?;
    tokio::select! {
        () = signals.wait_for_signal() => {}
        () = report_stored_manifest(&relays, &roster, &distributors) => {}
    }
    distributors.into_iter().try_for_each(DistributorService::stop).and(roster.stop())
}

/// Returns the endpoint of a WebSocket without TLS at `address`.
fn create_endpoint(address: SocketAddr) -> NodeEndpoint {
    NodeEndpoint::Gateway(blindrelay_proto::Gateway { url: format!("ws://{address}/"), certificate_hash: None })
}

/// The nodes share the operator's manifest file, so a push is confirmed with whatever that file holds.
async fn report_stored_manifest(relays: &[Server], roster: &RosterService, distributors: &[DistributorService]) {
    loop {
        if let Ok(trust) = read_trust(Path::new(MANIFEST_PATH)) {
            relays.iter().for_each(|relay| relay.set_stored_manifest(trust.manifest_id()));
            distributors.iter().for_each(|distributor| distributor.set_stored_manifest(trust.manifest_id()));
            roster.set_stored_manifest(trust.manifest_id());
        }
        tokio::time::sleep(MANIFEST_POLL_INTERVAL).await;
    }
}

fn open_authority(context: &Context) -> Result<Authority> {
    let key = OrganizationOptions { organization: ORGANIZATION_KEY_PATH.into(), credential_list: None };
    Authority::open(context, &AuthorityOptions { key, manifest: MANIFEST_PATH.into() })
}

fn create_credential(authority: &mut Authority, name: &str, role: Role) -> Result<()> {
    let channel_name = matches!(role, Role::Publisher(_)).then(|| CHANNEL_NAME.to_owned());
    let request = CredentialRequest { name, role, channel_name, validity: 2 * VALIDITY };
    StagedCredential::new(&authority.key, request, &EncryptionOptions::default())?.commit(authority)
}

fn create_channel_and_credentials(mut authority: Authority) -> Result<()> {
    create_channel(authority.key.public_key(), CHANNEL_NAME)?;
    let roles = [Role::Administrator, authority.key.get_publisher_role(CHANNEL_NAME), Role::Reporter];
    roles.into_iter().try_for_each(|role| create_credential(&mut authority, get_role_name(role), role))
}

async fn create_ticket_and_invite(context: &Context) -> Result<()> {
    let admin = AdminOptions {
        credential: "administrator.key".into(),
        manifest: MANIFEST_PATH.into(),
        timeout: DEFAULT_REQUEST_TIMEOUT,
    };
    let options = TicketOptions {
        target: ChannelOptions { channel: CHANNEL_NAME.to_owned(), admin },
        valid_for: VALIDITY,
        link: None,
    };
    let mut ticket = SecretDestination::new(Some(TICKET_PATH.into()))?;
    let subscriber = Subscriber { name: SUBSCRIBER_NAME.to_owned(), public_key: None };
    let issuer = Issuer::open(context, &options)?;
    issuer.deliver_ticket(context, &subscriber, IssueKind::First, || Ok(|text| ticket.stage(text))).await?;
    ticket.commit_file()?;

    let options = ReporterOptions { credential: REPORTER_PATH.into(), invites: None };
    let reporter = options.open_reporter(context, Path::new(MANIFEST_PATH))?;
    let mut invite = SecretDestination::new(Some(INVITE_PATH.into()))?;
    create_invite(&reporter, "source", None, None, get_now().wall + VALIDITY, &mut invite)?;
    invite.commit_file().map(drop)
}

fn print_commands(context: &Context, directory: &Path, node_counts: &str, links: Links) -> Result<()> {
    // A relative path to the binary would not work from another directory.
    let program =
        std::env::args_os().next().and_then(|name| name.into_string().ok()).filter(|name| !name.contains('/'));
    let program = program.map_or_else(|| std::env::current_exe().map(|path| path.display().to_string()), Ok)?;
    let prefix = shlex::try_join([&*program, "-C", &directory.to_string_lossy()])?;
    let removal = format!("subscriber remove {SUBSCRIBER_NAME} --channel {CHANNEL_NAME}");
    let status = format!("status --channel {CHANNEL_NAME}");
    let groups = [
        ("Broadcast", ["publish", "watch viewer.ticket"]),
        ("Call", ["call listen", "call dial source.invite"]),
        ("Administer", [&status, &removal]),
    ];
    let mut text = format!("A cluster of {node_counts} is running. Paste each line into another terminal.\n");
    let mut commands = Vec::new();
    for (title, arguments) in groups {
        let [first, second] = arguments.map(|arguments| format!("{prefix} {arguments}"));
        text += &format!("\n{title}:\n  {first}\n  {second}\n");
        commands.extend([first, second]);
    }
    let encoder_command = format!("{ENCODER_COMMAND} | {prefix} publish --input - --input-mode live");
    text += &match &links.player {
        Some(link) => {
            format!("\nTo watch real video in a browser, publish with:\n\n{encoder_command}\n\nand open:\n\n{link}\n")
        }
        None => format!(
            "\nTo watch and call in a browser, build the pages with {} and start again.\n",
            super::dev_sites::get_build_command()
        ),
    };
    if let Some(link) = &links.studio {
        text += &format!("\nTo broadcast your own camera instead, open the editor's studio:\n\n{link}\n");
    }
    if let Some((desk, call)) = links.desk.as_ref().zip(links.call.as_ref()) {
        text += &format!(
            "\nTo call in a browser, open the reporter's desk:\n\n{desk}\n\nand the source's link:\n\n{call}\n"
        );
    }
    text += "\nCtrl-C stops the cluster and deletes its directory.";
    let value = json!({
        "directory": directory.to_string_lossy(),
        "commands": commands,
        "encoder_command": encoder_command,
        "link": links.player,
        "call_link": links.call,
        "desk_link": links.desk,
        "studio_link": links.studio,
    });
    Ok(context.output.print_result(value, text)?)
}
