//! The service after the roster has lost its database.

use blindrelay_client::admin::{Register, SubscriberState};
use blindrelay_net::get_now;
use blindrelay_proto::Serial;

use super::client::{Instance, block_on, connect_admin, is_link_admitted_now, start_cluster};
use crate::recovery::{format_states, issue_ticket, lose_database, prepare_sync, record_local_list, remove_subscriber};
use crate::support::wait_until;

#[test]
fn no_earlier_link_plays_after_a_data_loss() {
    let mut cluster = start_cluster(1);
    let service = Instance::start(&cluster, "");
    ["ben", "eve"].iter().for_each(|name| issue_ticket(&cluster, "add", name));
    service.set_status("ada", "active", 100);
    let link = service.get_link("ada").unwrap();
    service.replace_link("ben", 100).unwrap();
    service.set_status("cy", "lapsed", 100);
    service.set_status("cy", "active", 200);
    cluster.write_file("ada.link", &link);
    let mut publisher = cluster.start_publisher("");
    let mut viewer = cluster.spawn_process("watch ada.link --manifest manifest");
    viewer.wait_for_frames();

    lose_database(&mut cluster, None);
    viewer.assert_exit(4);
    publisher.terminate();
    let _publisher = cluster.start_publisher("");
    assert!(!is_link_admitted_now(&cluster, &link));
    assert!(is_link_admitted_now(&cluster, &cluster.read_file("eve")), "an administrator's ticket is void");
    // The publisher has restored the revocations of the replacement and the lapse.
    for name in ["ada", "ben", "cy"] {
        assert_eq!(service.set_status(name, "active", 200), "active");
        assert!(is_link_admitted_now(&cluster, &service.get_link(name).unwrap()), "{name}");
    }
    assert!(!is_link_admitted_now(&cluster, &cluster.read_file("ben")), "a replaced ticket plays");
}

#[test]
fn recovery_has_one_result_whether_events_or_lists_come_first() {
    for is_list_first in [true, false] {
        let mut cluster = start_cluster(1);
        let service = Instance::start(&cluster, "");
        for name in ["active", "removed", "renewed"] {
            service.set_status(name, "active", 100);
        }
        remove_subscriber(&cluster, "removed");
        service.set_status("renewed", "lapsed", 200);
        cluster.run_command(&prepare_sync(&cluster, "active", "--yes"));
        let renewal_time = get_now().wall.0 + 1;
        wait_until(|| get_now().wall.0 > renewal_time, String::new);

        lose_database(&mut cluster, None);
        let events = [("active", 100), ("removed", 100), ("renewed", renewal_time)];
        let resend_events = || events.map(|(name, time)| service.set_status(name, "active", time));
        if !is_list_first {
            resend_events();
            assert_eq!(cluster.run_to_exit("status").0, 3, "status does not report the lost removal");
        }
        record_local_list(&cluster, "active removed renewed");
        assert_eq!(resend_events(), ["active", "lapsed", "active"], "is_list_first {is_list_first}");
        cluster.run_command(&prepare_sync(&cluster, "active renewed", "--yes"));
        assert_eq!(events.map(|(name, _)| service.get_link(name).is_ok()), [true, false, true]);
        cluster.run_command("status");
    }
}

#[test]
fn stale_list_repeats_no_lapse_that_the_surviving_roster_has_undone() {
    let mut cluster = start_cluster(1);
    let service = Instance::start(&cluster, "");
    issue_ticket(&cluster, "add", "ben");
    service.set_status("ada", "lapsed", 100);
    cluster.run_command(&prepare_sync(&cluster, "ben", "--yes"));
    service.set_status("ada", "active", 200);
    cluster.roster[0].kill_process();
    cluster.roster[0].workspace.run_command("roster --accept-data-loss");
    cluster.roster[0].start_process("");
    record_local_list(&cluster, "ada ben");
    assert_eq!(service.set_status("ada", "active", 200), "active");
}

#[test]
fn expired_subscriber_gets_no_link_after_the_recovery() {
    let mut cluster = start_cluster(1);
    let service = Instance::start(&cluster, "");
    issue_ticket(&cluster, "add --valid-for 2s", "ada");
    let expiry = get_now().wall.0 + 2;
    lose_database(&mut cluster, None);
    wait_until(|| get_now().wall.0 > expiry, String::new);
    record_local_list(&cluster, "ada");
    assert_eq!(service.get_link("ada"), Err("member_lapsed".into()));
}

#[test]
fn recovery_keeps_early_activations_removed_and_readmitted_members_active() {
    for order in [["events", "first", "second"], ["events", "second", "first"], ["first", "second", "events"]] {
        let mut cluster = start_cluster(1);
        let service = Instance::start(&cluster, "");
        let events = [("early", get_now().wall.0 + 300), ("readmitted", 100)];
        let send_events = || events.map(|(name, time)| service.set_status(name, "active", time));
        send_events();
        let other = cluster.copy_files();
        events.iter().for_each(|(name, _)| remove_subscriber(&cluster, name));
        issue_ticket(&other, "readmit", "readmitted");
        lose_database(&mut cluster, None);
        for step in order {
            match step {
                "events" => _ = send_events(),
                "first" => _ = record_local_list(&cluster, "early readmitted"),
                _ => _ = record_local_list(&other, "early readmitted"),
            }
        }
        assert_eq!(send_events(), ["lapsed", "active"], "{order:?}");
    }
}

#[test]
fn replacement_before_the_lists_must_be_repeated() {
    let mut cluster = start_cluster(1);
    let service = Instance::start(&cluster, "");
    issue_ticket(&cluster, "add", "ada");
    lose_database(&mut cluster, None);
    assert_eq!(service.replace_link("ada", 100), Err("unconfirmed".into()));
    record_local_list(&cluster, "ada");
    assert!(service.replace_link("ada", 100).is_ok());
    cluster.run_command(&prepare_sync(&cluster, "ada", ""));
    assert_eq!(service.replace_link("ben", 100), Err("unknown_member".into()));
}

#[test]
fn publisher_that_outlasts_a_second_loss_lapses_nobody() {
    let mut cluster = start_cluster(1);
    let (service, _publisher) = (Instance::start(&cluster, ""), cluster.start_publisher(""));
    issue_ticket(&cluster, "add", "ben");
    for _ in 0..2 {
        lose_database(&mut cluster, None);
        // A new viewer plays only once the publisher has restored its revocations.
        assert!(is_link_admitted_now(&cluster, &cluster.read_file("ben")));
        record_local_list(&cluster, "ada ben");
        cluster.run_command(&prepare_sync(&cluster, "ada ben", "--yes"));
        assert_eq!(service.set_status("ada", "active", 100), "active");
        assert!(is_link_admitted_now(&cluster, &service.get_link("ada").unwrap()));
    }
}

#[test]
fn replaced_link_keeps_its_expiry_through_a_data_loss() {
    for has_synchronized in [true, false] {
        let mut cluster = start_cluster(1);
        let service = Instance::start(&cluster, "");
        issue_ticket(&cluster, "add --valid-for 1h", "ada");
        let expiry = service.get_link_expiry("ada").unwrap();
        let _publisher = (!has_synchronized).then(|| cluster.start_publisher(""));
        for event_time in [100, 200] {
            service.replace_link("ada", event_time).unwrap();
            if has_synchronized {
                cluster.run_command(&prepare_sync(&cluster, "ada", "--yes"));
            }
        }
        lose_database(&mut cluster, None);
        record_local_list(&cluster, "ada");
        cluster.run_command(&prepare_sync(&cluster, "ada", "--yes"));
        service.replace_link("ada", 200).unwrap();
        assert_eq!(service.get_link_expiry("ada"), Ok(expiry), "has_synchronized {has_synchronized}");
    }
}

#[test]
fn link_waits_for_the_list_that_has_the_expiry() {
    let mut cluster = start_cluster(1);
    let service = Instance::start(&cluster, "");
    let other = cluster.copy_files();
    issue_ticket(&cluster, "add --valid-for 1h", "ada");
    let expiry = service.get_link_expiry("ada").unwrap();
    other.run_command(&prepare_sync(&other, "ada", "--yes"));
    lose_database(&mut cluster, None);
    record_local_list(&other, "ada");
    assert_eq!(service.get_link_expiry("ada"), Err("unconfirmed".into()));
    record_local_list(&cluster, "ada");
    let _publisher = cluster.start_publisher("");
    assert!(is_link_admitted_now(&cluster, &cluster.read_file("ada")), "a refused request has voided the ticket");
    assert_eq!(service.get_link_expiry("ada"), Ok(expiry));
}

#[test]
fn link_keeps_the_expiry_of_a_readmission_that_a_rollback_has_lost() {
    let mut cluster = start_cluster(1);
    let service = Instance::start(&cluster, "");
    issue_ticket(&cluster, "add", "ada");
    let restore_snapshot = crate::rollbacks::take_snapshot(&mut cluster);
    remove_subscriber(&cluster, "ada");
    std::fs::remove_file(cluster.get_path("ada")).unwrap();
    issue_ticket(&cluster, "readmit --valid-for 1h", "ada");
    let expiry = service.get_link_expiry("ada").unwrap();
    restore_snapshot(&mut cluster);
    // Every command restores the registers of its list.
    issue_ticket(&cluster, "add", "ben");
    assert_eq!(service.get_link_expiry("ada"), Err("unconfirmed".into()));
    cluster.run_command(&prepare_sync(&cluster, "ada ben", "--yes"));
    assert_eq!(service.get_link_expiry("ada"), Ok(expiry));
}

#[test]
fn renewal_after_a_removal_without_a_time_survives_a_data_loss() {
    assert_renewal_outranks_undated_removal(false);
}

#[test]
fn renewal_after_a_removal_without_a_time_survives_a_data_loss_and_a_restart() {
    assert_renewal_outranks_undated_removal(true);
}

/// An open bug: journal/bug-recovery-redates-old-removal.md.
#[test]
#[should_panic(expected = "the renewal is refused")]
fn renewal_survives_a_recovery_from_a_list_that_was_never_upgraded() {
    use blindrelay_client::store::{CredentialFile, Record, SubscriberList};
    let mut cluster = start_cluster(1);
    // The release 0.2.0 listed a removal without its register.
    let credential = CredentialFile::load(cluster.get_path("administrator.key")).unwrap();
    let mut list = SubscriberList::new(credential.organization, "news".into());
    list.insert_entry("ada@example.org").is_removed = true;
    cluster.write_file("news.subscribers", &*list.to_sealed_text(&credential.derive_list_key()));
    let service = Instance::start(&cluster, "");
    service.process.wait_for_stderr("serving");
    let renewal_time = get_now().wall.0;
    service.set_status("ada", "active", renewal_time);
    lose_database(&mut cluster, None);
    record_local_list(&cluster, "ada");
    assert_eq!(service.set_status("ada", "active", renewal_time), "active", "the renewal is refused");
}

fn assert_renewal_outranks_undated_removal(is_service_restarted: bool) {
    for is_list_first in [true, false] {
        let mut cluster = start_cluster(1);
        let admin = connect_admin(&cluster, "administrator.key");
        // The release 0.2.0 wrote this register.
        let entries = vec![(admin.list_pseudonyms("ada@example.org").unwrap()[0], Register::removed(Serial(1)))];
        block_on(admin.restore_registers(admin.get_channel("news"), Serial(0), entries)).unwrap();
        cluster.run_command(&prepare_sync(&cluster, "ben", "--yes"));
        let service = Instance::start(&cluster, "");
        service.process.wait_for_stderr("serving");
        let renewal_time = get_now().wall.0 + 1;
        assert_eq!(service.set_status("ada", "active", renewal_time), "active");
        wait_until(|| get_now().wall.0 > renewal_time + 1, String::new);

        wait_until(|| cluster.get_path("membership.key.start").exists(), || service.process.get_stderr());
        let running_service = (!is_service_restarted).then_some(service);
        lose_database(&mut cluster, None);
        let service = running_service.unwrap_or_else(|| Instance::start(&cluster, ""));
        if !is_list_first {
            service.set_status("ada", "active", renewal_time);
        }
        record_local_list(&cluster, "ada ben");
        let status = service.set_status("ada", "active", renewal_time);
        assert_eq!(status, "active", "the renewal is refused: is_list_first {is_list_first}");
        assert!(service.get_link("ada").is_ok(), "is_list_first {is_list_first}");
    }
}

#[test]
fn replacement_between_two_lists_must_be_repeated() {
    let mut cluster = start_cluster(1);
    let service = Instance::start(&cluster, "");
    let other = cluster.copy_files();
    issue_ticket(&cluster, "add", "removed");
    issue_ticket(&cluster, "add --valid-for 2s", "expired");
    let expiry = get_now().wall.0 + 2;
    remove_subscriber(&cluster, "removed");
    issue_ticket(&other, "readmit", "removed");
    issue_ticket(&other, "add --reissue", "expired");
    lose_database(&mut cluster, None);
    wait_until(|| get_now().wall.0 > expiry, String::new);
    record_local_list(&cluster, "removed expired");
    let names = ["removed", "expired"];
    assert_eq!(names.map(|name| service.replace_link(name, 100)), names.map(|_| Err("unconfirmed".into())));
    record_local_list(&other, "removed expired");
    assert!(names.iter().all(|name| service.replace_link(name, 100).is_ok()));
    let _publisher = cluster.start_publisher("");
    assert_eq!(names.map(|name| is_link_admitted_now(&cluster, &other.read_file(name))), [false; 2]);
}

#[test]
fn readmitted_member_survives_a_replacement_and_a_rollback() {
    let mut cluster = start_cluster(1);
    let service = Instance::start(&cluster, "");
    service.set_status("ada", "active", 100);
    remove_subscriber(&cluster, "ada");
    let restore_snapshot = crate::rollbacks::take_snapshot(&mut cluster);
    let publisher = cluster.start_publisher("");
    issue_ticket(&cluster, "readmit", "ada");
    let link = service.replace_link("ada", 200).unwrap();
    assert!(is_link_admitted_now(&cluster, &link));
    restore_snapshot(&mut cluster);
    let admin = connect_admin(&cluster, "administrator.key");
    let ids = vec![admin.list_pseudonyms("ada@example.org").unwrap()[0]];
    let get_state = || block_on(admin.read_registers(admin.get_channel("news"), ids.clone())).unwrap()[0].state;
    wait_until(|| get_state() == SubscriberState::Unknown, || publisher.get_stderr());
    assert_eq!(service.set_status("ada", "active", 100), "active");
    cluster.run_command(&prepare_sync(&cluster, "ada", "--yes"));
    assert!(is_link_admitted_now(&cluster, &service.get_link("ada").unwrap()));
    assert!(!is_link_admitted_now(&cluster, &cluster.read_file("ada")), "the replaced ticket plays");
}

#[test]
fn resent_activation_does_not_make_a_reissue_drop_the_own_key() {
    const REISSUE: &str = "subscriber add ada@example.org --channel news --reissue";
    for is_list_first in [true, false] {
        let mut cluster = start_cluster(1);
        let service = Instance::start(&cluster, "");
        let key = cluster.run_command("key create own.key");
        issue_ticket(&cluster, &format!("add --public-key {}", key.trim()), "ada");
        lose_database(&mut cluster, None);
        if is_list_first {
            record_local_list(&cluster, "ada");
        }
        service.set_status("ada", "active", 100);
        record_local_list(&cluster, "ada");
        cluster.assert_failure(REISSUE, 2, "--public-key");

        remove_subscriber(&cluster, "ada");
        issue_ticket(&cluster, "readmit", "ada-2");
        service.replace_link("ada", 200).unwrap();
        cluster.run_command(REISSUE);
    }
}

#[test]
fn sync_removes_a_member_whose_event_came_between_a_removal_and_its_readmission() {
    let mut cluster = start_cluster(1);
    let service = Instance::start(&cluster, "");
    let (other, names) = (cluster.copy_files(), ["ada", "ben"]);
    for name in names {
        service.set_status(name, "active", 100);
        remove_subscriber(&other, name);
        issue_ticket(&cluster, "readmit", name);
    }
    lose_database(&mut cluster, None);
    record_local_list(&other, "ada ben");
    names.iter().for_each(|name| _ = service.set_status(name, "active", 100));
    record_local_list(&cluster, "ada ben");
    cluster.run_command(&prepare_sync(&cluster, "ada ben", "--yes"));
    assert!(!format_states(&cluster).contains("removed"), "{}", format_states(&cluster));
    other.run_command(&prepare_sync(&other, "ben", "--yes"));
    assert_eq!(names.map(|name| service.get_link(name).is_ok()), [false, true]);
}

#[test]
fn shorter_reissue_does_not_shorten_a_link() {
    let mut cluster = start_cluster(1);
    let service = Instance::start(&cluster, "");
    let names = ["added", "readmitted", "replaced"];
    names.iter().for_each(|name| issue_ticket(&cluster, "add", name));
    remove_subscriber(&cluster, "readmitted");
    issue_ticket(&cluster, "readmit", "readmitted-2");
    let get_expiries = || names.map(|name| service.get_link_expiry(name).unwrap());
    let expiries = get_expiries();
    lose_database(&mut cluster, None);
    record_local_list(&cluster, &names.join(" "));
    cluster.run_command(&prepare_sync(&cluster, &names.join(" "), ""));
    service.replace_link("replaced", 100).unwrap();
    names.iter().for_each(|name| issue_ticket(&cluster, "add --reissue --valid-for 1h", &format!("{name}-3")));
    assert_eq!(get_expiries(), expiries);
    names.iter().for_each(|name| _ = service.replace_link(name, 200).unwrap());
    assert_eq!(get_expiries(), expiries);

    remove_subscriber(&cluster, "added");
    issue_ticket(&cluster, "readmit --valid-for 1h", "added-4");
    let expiry = service.get_link_expiry("added").unwrap();
    service.replace_link("added", 300).unwrap();
    assert!(expiry < expiries[0] && service.get_link_expiry("added") == Ok(expiry), "a removed ticket sets the limit");
}

#[test]
fn listed_limit_of_a_replaced_link_outlasts_a_shorter_ticket_and_a_data_loss() {
    assert_replaced_limit_outlasts_loss(true);
}

/// An open bug: journal/bug-link-loses-expiry-in-recovery.md.
#[test]
#[should_panic(expected = "the replaced ticket's limit is lost")]
fn unlisted_limit_of_a_replaced_link_outlasts_a_shorter_ticket_and_a_data_loss() {
    assert_replaced_limit_outlasts_loss(false);
}

fn assert_replaced_limit_outlasts_loss(has_synchronized: bool) {
    let mut cluster = start_cluster(1);
    let service = Instance::start(&cluster, "");
    issue_ticket(&cluster, "add", "ada");
    service.replace_link("ada", 100).unwrap();
    if has_synchronized {
        cluster.run_command(&prepare_sync(&cluster, "ada", ""));
    }
    issue_ticket(&cluster, "add --reissue --valid-for 1h", "ada-2");
    let expiry = service.get_link_expiry("ada").unwrap();
    lose_database(&mut cluster, None);
    record_local_list(&cluster, "ada");
    service.replace_link("ada", 100).unwrap();
    assert_eq!(service.get_link_expiry("ada").unwrap(), expiry, "the replaced ticket's limit is lost");
}

/// An open bug: journal/bug-link-loses-expiry-in-recovery.md.
#[test]
#[should_panic(expected = "the replaced ticket's limit is lost")]
fn limit_outlasts_a_replacement_that_only_another_list_has_seen() {
    let mut cluster = start_cluster(1);
    let service = Instance::start(&cluster, "");
    let other = cluster.copy_files();
    issue_ticket(&cluster, "add", "ada");
    service.replace_link("ada", 100).unwrap();
    other.run_command(&prepare_sync(&other, "ada", ""));
    lose_database(&mut cluster, None);
    [&other, &cluster].iter().for_each(|workspace| _ = record_local_list(workspace, "ada"));
    assert!(service.get_link("ada").is_ok(), "the replaced ticket's limit is lost");
}

#[test]
fn replacement_between_two_lists_takes_the_limit_of_the_readmission() {
    let mut cluster = start_cluster(1);
    let service = Instance::start(&cluster, "");
    let other = cluster.copy_files();
    issue_ticket(&cluster, "add", "ada");
    remove_subscriber(&other, "ada");
    issue_ticket(&other, "readmit --valid-for 1h", "ada");
    let expiry = service.get_link_expiry("ada").unwrap();
    lose_database(&mut cluster, None);
    record_local_list(&cluster, "ada");
    service.replace_link("ada", 100).unwrap();
    record_local_list(&other, "ada");
    cluster.run_command(&prepare_sync(&cluster, "ada", ""));
    assert_eq!(service.get_link_expiry("ada"), Ok(expiry));
}

/// An open bug: journal/bug-removed-state-gives-link.md.
#[test]
#[should_panic(expected = "the readmitted member is refused")]
fn readmitted_member_without_a_link_outlasts_two_data_losses() {
    let mut cluster = start_cluster(1);
    let service = Instance::start(&cluster, "");
    let other = cluster.copy_files();
    service.set_status("ada", "active", 100);
    remove_subscriber(&other, "ada");
    issue_ticket(&cluster, "readmit", "ada");
    for _ in 0..2 {
        lose_database(&mut cluster, None);
        record_local_list(&other, "ada");
        service.set_status("ada", "active", 100);
        record_local_list(&cluster, "ada");
        cluster.run_command(&prepare_sync(&cluster, "ada", "--yes"));
    }
    assert!(service.get_link("ada").is_ok(), "the readmitted member is refused");
}

/// An open bug: journal/bug-link-loses-expiry-in-recovery.md.
#[test]
#[should_panic(expected = "the removed ticket has set the limit")]
fn list_that_has_missed_a_removal_does_not_extend_a_replaced_link() {
    let mut cluster = start_cluster(1);
    let service = Instance::start(&cluster, "");
    let other = cluster.copy_files();
    issue_ticket(&cluster, "add", "ada");
    remove_subscriber(&other, "ada");
    issue_ticket(&other, "readmit --valid-for 1h", "ada");
    service.replace_link("ada", 100).unwrap();
    let expiry = service.get_link_expiry("ada").unwrap();
    cluster.run_command(&prepare_sync(&cluster, "ada", ""));
    lose_database(&mut cluster, None);
    [&cluster, &other].iter().for_each(|workspace| _ = record_local_list(workspace, "ada"));
    assert_eq!(service.get_link_expiry("ada").unwrap(), expiry, "the removed ticket has set the limit");
}

/// An open bug: journal/bug-reissue-renews-previous-key.md.
#[test]
#[should_panic(expected = "the ticket is not for the own key")]
fn own_key_outlasts_a_replacement_and_a_data_loss() {
    let mut cluster = start_cluster(1);
    let service = Instance::start(&cluster, "");
    let key = cluster.run_command("key create own.key");
    issue_ticket(&cluster, &format!("add --public-key {}", key.trim()), "ada");
    service.replace_link("ada", 100).unwrap();
    cluster.run_command(&prepare_sync(&cluster, "ada", ""));
    lose_database(&mut cluster, None);
    record_local_list(&cluster, "ada");
    let exit_code = cluster.run_to_exit("subscriber add ada@example.org --channel news --reissue").0;
    assert_eq!(exit_code, 2, "the ticket is not for the own key");
}
