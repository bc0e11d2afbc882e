//! Rosters that may have lost confirmed removals.

use blindrelay_proto::{Identity, Serial};
use blindrelay_roster::{AdminEvent, MemoryStorage, NodeState, Provenance, Records};

use crate::cluster::{Cluster, get_address};
use crate::fixture::{create_entry, create_subscribers};

/// Asserts that the nodes in `slots` report the loss, and that neither a removal nor a publisher gets a majority.
fn expect_data_loss(cluster: &mut Cluster, slots: &[usize]) {
    let index = cluster.add_publisher();
    let request = cluster.start_removal(100..101);
    assert!(matches!(cluster.wait_for_result(request), AdminEvent::Failed { .. }));
    assert_eq!(cluster.publishers[index].node().view_time, None);
    slots.iter().for_each(|slot| assert_eq!(cluster.get_state(*slot), NodeState::DataLoss));
}

fn lose_database(cluster: &mut Cluster, slot: usize) {
    cluster.machines[slot].disk = Records::from_provenance(Provenance::Lost).into();
    cluster.start_node(slot);
}

pub fn accept_data_loss(cluster: &mut Cluster, slot: usize) {
    let mut records = cluster.machines[slot].disk.load();
    records.append(records.create_loss_acceptance(cluster.now.wall));
    cluster.machines[slot].disk = records.into();
    cluster.start_node(slot);
}

#[test]
fn roster_without_a_majority_of_its_databases_serves_only_after_the_loss_is_accepted() {
    for (node_count, lost_slots) in [(1, &[0][..]), (3, &[0, 1]), (5, &[0, 2, 4])] {
        let mut cluster = Cluster::start(node_count);
        cluster.remove_subscribers(0..1);
        lost_slots.iter().for_each(|slot| lose_database(&mut cluster, *slot));
        expect_data_loss(&mut cluster, lost_slots);
        (0..node_count).for_each(|slot| cluster.start_node(slot));
        expect_data_loss(&mut cluster, lost_slots);
        accept_data_loss(&mut cluster, lost_slots[0]);
        cluster.wait_until_serving();
        cluster.remove_subscribers(0..1);
    }
}

#[test]
fn returned_database_ends_the_refusal() {
    let mut cluster = Cluster::start(3);
    cluster.remove_subscribers(0..1);
    let disk = cluster.machines[0].disk.clone();
    (0..2).for_each(|slot| lose_database(&mut cluster, slot));
    expect_data_loss(&mut cluster, &[0, 1]);
    cluster.machines[0].disk = disk;
    cluster.start_node(0);
    cluster.wait_until_serving();
    assert_eq!(cluster.issue_serials(0..1), [None]);
}

#[test]
fn three_replacements_without_a_recovery_between_them_are_a_data_loss() {
    let mut cluster = Cluster::start(3);
    cluster.remove_subscribers(0..1);
    for slot in 0..3 {
        let organization = &mut cluster.organization;
        organization.nodes[slot] = Identity::generate(&mut organization.entropy);
        organization.manifest.roster[slot] = create_entry(&organization.nodes[slot], get_address(slot));
        organization.manifest.roster_generation += 1;
        cluster.machines[slot].disk = MemoryStorage::default();
    }
    cluster.push_manifest();
    (0..3).for_each(|slot| cluster.start_node(slot));
    expect_data_loss(&mut cluster, &[0, 1, 2]);
}

#[test]
fn removal_and_registration_after_a_loss_exceed_the_lost_values() {
    let mut cluster = Cluster::start(1);
    cluster.remove_subscribers(0..1);
    cluster.remove_subscribers(0..1);
    assert_eq!(cluster.readmit_subscribers(0..1), [Serial(3)]);
    let lost_incarnation = (0..3).filter_map(|_| cluster.start_publisher().incarnation).max();
    cluster.publishers[2].set_default(blindrelay_net::Direction::Outbound, blindrelay_net::Impairment::Blocked);
    cluster.run_for(5_000);
    lose_database(&mut cluster, 0);
    accept_data_loss(&mut cluster, 0);
    cluster.remove_subscribers(0..1);
    let publisher = cluster.start_publisher();
    assert!(publisher.revoked[&create_subscribers(0..1)[0]] >= Serial(3));
    assert!(publisher.incarnation.unwrap().number > lost_incarnation.unwrap().number);
}

#[test]
fn roster_change_that_was_reverted_before_its_push_is_no_data_loss() {
    let mut cluster = Cluster::start(3);
    cluster.remove_subscribers(0..1);
    cluster.organization.manifest.roster_generation += 2;
    let request = cluster.push_manifest();
    cluster.wait_for_result(request);
    cluster.start_all_nodes();
    assert_eq!(cluster.issue_serials(0..1), [None]);
}
