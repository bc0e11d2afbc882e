//! A deterministic organization, so that an input has the same effect in every run.

use std::net::SocketAddr;
use std::sync::LazyLock;

use blindrelay_client::store::{InviteEntry, create_invite};
use blindrelay_e2ee::Frame;
use blindrelay_proto::{
    Contact, Entropy, Identity, Instant, Invite, Manifest, Now, RelayEntry, Role, RosterEntry, Serial, Signed, Signer,
    StreamId, SubscriberId, Ticket, Track, Trust, UnixTime, ViewerAccess,
};

pub const CHANNEL: StreamId = StreamId([7; 16]);
pub const EXPIRY: UnixTime = UnixTime(2_000_000_000);

pub static FIXTURE: LazyLock<Fixture> = LazyLock::new(Fixture::new);

pub struct Fixture {
    pub organization: Identity,
    pub relays: Vec<(Identity, Contact)>,
    pub roster: Vec<(Identity, Contact)>,
    /// Its manifest lists all the relays and the first roster node.
    pub trust: Trust,
    /// Its manifest lists all the roster nodes.
    pub roster_trust: Trust,
    pub administrator: Signer,
    pub publisher: Signer,
    pub reporter: Signer,
    pub viewers: Vec<ViewerAccess>,
    pub invite: Invite,
    pub invite_entry: InviteEntry,
}

pub fn get_time(elapsed_ms: u64) -> Now {
    Now {
        instant: Instant::from_micros((10_000 + elapsed_ms) * 1000),
        wall: UnixTime(1_800_000_000 + elapsed_ms / 1000),
    }
}

/// The address is only a name: no target opens a socket.
pub fn get_address(port: u16) -> SocketAddr {
    SocketAddr::from(([127, 0, 0, 1], port))
}

/// Returns the frame with this `index`: audio and video in turn, with periodic keyframes.
pub fn create_frame(index: u64) -> Frame {
    let track = if index.is_multiple_of(2) { Track::Video } else { Track::Audio };
    Frame { track, is_keyframe: index.is_multiple_of(4), payload: index.to_be_bytes().repeat(3).into() }
}

impl Fixture {
    fn new() -> Self {
        let entropy = &mut Entropy::from_seed(1);
        let organization = Identity::generate(entropy);
        let mut create_server = |port| {
            let identity = Identity::generate(entropy);
            let contact = Contact { address: get_address(port), key: identity.public().exchange };
            (identity, contact)
        };
        let relays: Vec<_> = (100..102).map(&mut create_server).collect();
        let roster: Vec<_> = (200..203).map(&mut create_server).collect();
        let [trust, roster_trust] = [1, 3].map(|count| {
            let manifest = Signed::new(create_manifest(&relays, &roster[..count]), &organization);
            Trust::with_manifest(organization.public().signing, manifest, get_time(0).wall).unwrap()
        });
        let [administrator, publisher, reporter] = [Role::Administrator, Role::Publisher(CHANNEL), Role::Reporter]
            .map(|role| Signer::issue(&organization, Identity::generate(entropy), role, EXPIRY));
        let create_viewer = |index: u8| {
            let identity = Identity::generate(entropy);
            let subscriber = SubscriberId([index; _]);
            let ticket = Ticket {
                channel: CHANNEL,
                subscriber,
                serial: Serial(1),
                expiry: EXPIRY,
                identity: *identity.public(),
            };
            ViewerAccess {
                channel_secret: None,
                organization: organization.public().signing,
                bootstrap: vec![relays[usize::from(index)].1].into(),
                ticket: administrator.sign(ticket),
                identity,
            }
        };
        let viewers = (0..2).map(create_viewer).collect();
        let (invite, invite_entry) = create_invite(&reporter, &trust, EXPIRY, entropy);
        Self {
            organization,
            relays,
            roster,
            trust,
            roster_trust,
            administrator,
            publisher,
            reporter,
            viewers,
            invite,
            invite_entry,
        }
    }
}

fn create_manifest(relays: &[(Identity, Contact)], roster: &[(Identity, Contact)]) -> Manifest {
    let to_entry = |(identity, contact): &(Identity, Contact)| RosterEntry {
        contact: *contact,
        alternatives: Vec::new(),
        signing_key: identity.public().signing,
    };
    let to_relay_entry =
        |RosterEntry { contact, signing_key, .. }| RelayEntry::new(contact, signing_key, "west".into());
    Manifest {
        version: 1,
        expiry: EXPIRY,
        relays: relays.iter().map(to_entry).map(to_relay_entry).collect(),
        roster: roster.iter().map(to_entry).collect(),
        ..Manifest::default()
    }
}
