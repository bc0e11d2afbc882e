//! What a membership credential may read and fill, and what an accepted data loss does to its links.

use blindrelay_net::Impairment;
use blindrelay_proto::{Role, Serial, StreamId, SubscriberId};
use blindrelay_roster::register::{GAP_SUBSCRIBER, METADATA_CHANNEL};
use blindrelay_roster::tables::Table;
use blindrelay_roster::{AdminEvent, Refusal, Register, RequestError, SubscriberState};

use crate::cluster::Cluster;
use crate::data_loss::accept_data_loss;
use crate::fixture::{CHANNEL, NEVER, create_subscribers};

fn connect_client(cluster: &mut Cluster, role: Role) {
    let signer = cluster.organization.create_signer(role, NEVER);
    cluster.replace_admin(signer);
}

/// Returns whether the roster has room for `id` with `state` in `table`.
fn write_entry(cluster: &mut Cluster, table: StreamId, id: SubscriberId, state: SubscriberState) -> bool {
    let entries = vec![(id, Register { revoked_serial: Serial(0), state })];
    let request = cluster.admin.node_mut().start_write(cluster.now, table, entries);
    match cluster.wait_for_result(request) {
        AdminEvent::Read { .. } => true,
        AdminEvent::Failed { error: RequestError::Refused(Refusal::Full), .. } => false,
        event => panic!("unexpected event {event:?}"),
    }
}

#[test]
fn membership_credential_leaves_a_third_of_the_entries_to_other_channels() {
    let mut cluster = Cluster::new(3, Impairment::Clean, 1);
    cluster.max_entry_count = 30;
    cluster.start_all_nodes();
    connect_client(&mut cluster, Role::Membership(CHANNEL));
    let events = Table::MemberEvents.get_id(CHANNEL);
    let counts = [(CHANNEL, SubscriberState::Active), (events, SubscriberState::Removed)].map(|(table, state)| {
        create_subscribers(0..30).into_iter().filter(|id| write_entry(&mut cluster, table, *id, state)).count()
    });
    assert_eq!(counts, [18, 2]);
    cluster.remove_subscribers(0..18);
    connect_client(&mut cluster, Role::Administrator);
    let has_room = |id: &_| write_entry(&mut cluster, StreamId([9; 16]), *id, SubscriberState::Active);
    assert_eq!(create_subscribers(0..30).into_iter().filter(has_room).count(), 7);
}

#[test]
fn membership_credential_reads_the_renewals_of_its_channels_issuers() {
    let mut cluster = Cluster::start(1);
    let (issuer, other) = (create_subscribers(0..1)[0], StreamId([9; 16]));
    for channel in [CHANNEL, other] {
        assert!(write_entry(&mut cluster, Table::Issuers.get_id(channel), issuer, SubscriberState::Active));
    }
    connect_client(&mut cluster, Role::Membership(CHANNEL));
    for channel in [CHANNEL, other] {
        let table = Table::Renewals(issuer).get_id(channel);
        let request = cluster.admin.node_mut().start_read(cluster.now, table, create_subscribers(0..1));
        assert_eq!(matches!(cluster.wait_for_result(request), AdminEvent::Read { .. }), channel == CHANNEL);
    }
}

#[test]
fn membership_credential_reads_a_gap_serial_that_it_cannot_write_back() {
    let mut cluster = Cluster::start(3);
    cluster.cut_power(2);
    cluster.set_blocked(0, 1, true);
    connect_client(&mut cluster, Role::Administrator);
    cluster.admin.set_peer(crate::cluster::get_address(1), blindrelay_net::Direction::Outbound, Impairment::Blocked);
    let gap_register = Register::removed(Serial(100));
    cluster.admin.node_mut().start_write(cluster.now, METADATA_CHANNEL, vec![(GAP_SUBSCRIBER, gap_register)]);
    cluster.run_for(200);
    connect_client(&mut cluster, Role::Membership(CHANNEL));
    let request = cluster.admin.node_mut().start_read(cluster.now, METADATA_CHANNEL, vec![GAP_SUBSCRIBER]);
    cluster.run_for(1_000);
    assert!(!cluster.results.contains_key(&request));
    cluster.set_blocked(0, 1, false);
    assert_eq!(cluster.wait_for_result(request), AdminEvent::Read { request, registers: vec![gap_register] });
}

#[test]
fn feed_revokes_the_links_from_before_an_accepted_loss() {
    let mut cluster = Cluster::start(1);
    assert!(cluster.start_publisher().revoked.is_empty());
    cluster.run_for(5_000);
    let loss_serial = Serial(cluster.now.wall.0.try_into().unwrap());
    accept_data_loss(&mut cluster, 0);
    cluster.wait_until(|cluster| !cluster.publishers[0].node().revoked.is_empty());
    assert_eq!(cluster.publishers[0].node().revoked, [(SubscriberId::LOST_LINKS, loss_serial)].into());
}
