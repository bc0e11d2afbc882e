use std::os::unix::fs::PermissionsExt;

use blindrelay_client::store::{Record, TicketFile};
use blindrelay_net::process::Signal;

use crate::recovery::lose_database;
use crate::support::{Cluster, wait_until};

#[test]
fn import_writes_working_tickets_and_never_readmits() {
    let cluster = Cluster::start(1, 1);
    let export = "\u{feff}Members 2027;\r\n;\r\nName;E-mail\r\nAda; Ada@Example.org \r\nAda;ada@example.org\r\nEve;=1+1@example.org\r\n";
    cluster.write_file("members.csv", export);
    let result = cluster.run_json("subscriber import members.csv --channel news --output tickets.csv");
    assert_eq!((&result["issued_count"], &result["duplicate_count"]), (&2.into(), &1.into()));
    assert_eq!(cluster.get_path("tickets.csv").metadata().unwrap().permissions().mode() & 0o777, 0o600);
    let tickets = cluster.read_file("tickets.csv");
    let rows: Vec<_> = tickets.lines().map(|line| line.split_once(',').unwrap()).collect();
    assert_eq!(rows.iter().map(|row| row.0).collect::<Vec<_>>(), ["email", "ada@example.org", "'=1+1@example.org"]);
    assert!(cluster.run_command("subscriber list --channel news --csv").contains("\n'=1+1@example.org,active,"));

    let _publisher = cluster.start_publisher("");
    cluster.write_file("ada.ticket", rows[1].1);
    let mut viewer = cluster.spawn_process("watch ada.ticket");
    viewer.wait_for_frames();
    assert_eq!(cluster.run_json("subscriber remove --file tickets.csv --channel news")["removed_count"], 2);
    viewer.assert_exit(4);

    let result = cluster.run_json("subscriber import members.csv --channel news --output again.csv --reissue");
    assert_eq!((&result["issued_count"], &result["removed_count"]), (&0.into(), &2.into()));
    cluster.assert_failure("subscriber add ada@example.org --channel news", 2, "readmit");
    cluster.assert_failure("subscriber import members.csv --channel news --output tickets.csv", 2, "already exists");
}

#[test]
fn typo_in_a_name_or_channel_removes_nobody() {
    let cluster = Cluster::start(1, 1);
    for name in ["ada", "ben"] {
        cluster.run_command(&format!("subscriber add {name}@example.org --channel news"));
    }
    cluster.write_file("names.txt", "ada@example.org\r\nben@exmaple.org\r\n");
    let suggestion = "\"ben@exmaple.org\" (did you mean \"ben@example.org\"?)";
    cluster.assert_failure("subscriber remove --file names.txt --channel news", 6, suggestion);
    cluster.assert_failure("subscriber remove --file names.txt --channel news --dry-run", 6, suggestion);
    cluster.assert_failure("subscriber readmit ben@exmaple.org --channel news", 6, suggestion);
    cluster.assert_failure("subscriber remove ada@example.org --channel nwes", 6, "did you mean \"news\"");
    cluster.assert_failure("subscriber add eve@example.org --channel nwes", 6, "unknown channel");
    cluster.assert_failure("credential create publisher --name second --channel nwes", 6, "unknown channel");
    cluster.assert_failure("status --channel nwes", 6, "unknown channel");

    cluster.run_command("subscriber remove ada@example.org --channel news --dry-run");
    assert_eq!(cluster.list_states(), ["ada@example.org active", "ben@example.org active"]);
    cluster.run_command("subscriber remove --file names.txt --channel NEWS --include-unknown");
    assert_eq!(cluster.list_states(), ["ada@example.org removed", "ben@example.org active"]);
}

#[test]
fn removal_succeeds_only_with_a_roster_majority() {
    let mut cluster = Cluster::start(1, 3);
    for name in ["ada", "ben"] {
        cluster.run_command(&format!("subscriber add {name}@example.org --channel news"));
    }
    cluster.roster[0].kill_process();
    cluster.run_command("subscriber remove ada@example.org --channel news");
    cluster.roster[1].kill_process();
    cluster.assert_failure("subscriber remove ben@example.org --channel news --timeout 1s", 3, "NOT confirmed");
    cluster.assert_failure("subscriber add eve@example.org --channel news -o ticket --timeout 1s", 3, "no ticket");
    cluster.assert_failure("status --timeout 1s", 3, "the roster has no majority");
    let output = cluster.run_to_exit("status --channel news --timeout 1s").1.get_stdout_text();
    assert!(output.contains("Channel news") && !output.contains("subscriber"), "{output}");
}

#[test]
fn large_import_and_removal_cover_every_row() {
    let cluster = Cluster::start(1, 3);
    let format_names = |count| (0..count).map(|index| format!("member{index}@example.org\n")).collect::<String>();
    cluster.write_file("members.csv", format_names(20_000));
    cluster.write_file("lapsed.txt", format_names(4000));
    cluster.run_command("subscriber import members.csv --channel news --output tickets.csv --timeout 60s");
    let tickets = cluster.read_file("tickets.csv");
    let distinct_tickets: std::collections::HashSet<_> =
        tickets.lines().skip(1).map(|line| line.rsplit(',').next()).collect();
    assert_eq!(distinct_tickets.len(), 20_000);
    cluster.run_command("subscriber remove --file lapsed.txt --channel news --timeout 60s");
    assert_eq!(cluster.run_json("channel list")[0]["subscriber_count"], 16_000);

    let _publisher = cluster.start_publisher("");
    cluster.write_file("removed.ticket", tickets.lines().nth(4000).unwrap());
    cluster.write_file("active.ticket", tickets.lines().last().unwrap());
    cluster.spawn_process("watch removed.ticket").assert_exit(4);
    cluster.spawn_process("watch active.ticket").wait_for_frames();
}

#[test]
fn directory_that_lacks_a_removal_readmits_nobody() {
    let cluster = Cluster::start(1, 1);
    let empty_copy = cluster.copy_files();
    cluster.run_command("subscriber add ada@example.org --channel news");
    let stale_copy = cluster.copy_files();
    // The roster knows the name, so the list need not.
    empty_copy.run_command("subscriber remove ada@example.org --channel news");
    cluster.run_command("subscriber remove eve@example.org --channel news --include-unknown");

    for workspace in [&empty_copy, &stale_copy, &cluster] {
        for name in ["ada", "eve"] {
            workspace.assert_failure(
                &format!("subscriber add {name}@example.org --channel news --reissue"),
                2,
                "readmit",
            );
        }
        workspace.write_file("members.csv", "ada@example.org\neve@example.org\n");
        let output = workspace.run_command("subscriber import members.csv --channel news -o tickets.csv --reissue");
        assert!(output.ends_with("\n  ada@example.org\n  eve@example.org\n"), "{output}");
        assert_eq!(workspace.read_file("tickets.csv"), "email,ticket\n");
    }
    assert_eq!(stale_copy.list_states(), ["ada@example.org removed"]);
    assert_eq!(stale_copy.run_json("subscriber list --channel news --offline")[0]["state"], "active");
    empty_copy.run_command("subscriber readmit ada@example.org --channel news");
    assert_eq!(stale_copy.list_states(), ["ada@example.org active"]);
    assert_eq!(stale_copy.run_json("status --channel news")["channel"]["subscriber_count"], 1);
}

#[test]
fn equivalent_spellings_name_one_subscriber() {
    let cluster = Cluster::start(1, 1);
    let copy = cluster.copy_files();
    cluster.write_file("members.csv", "member@bücher.example\n회@example.org\nผู้ใช้@example.org\n");
    cluster.run_command("subscriber import members.csv --channel news -o tickets.csv");
    copy.write_file("spellings.csv", "MEMBER@xn--bcher-kva.example\n\u{1112}\u{116c}@example.org\n");
    assert_eq!(copy.run_json("subscriber import spellings.csv --channel news -o first.csv")["existing_count"], 2);
    copy.run_command("subscriber remove --file spellings.csv --channel news");
    let result = cluster.run_json("subscriber import members.csv --channel news -o second.csv --reissue");
    assert_eq!((&result["issued_count"], &result["removed_count"]), (&1.into(), &2.into()));
}

#[test]
fn removal_needs_no_lock_and_no_readable_list() {
    let cluster = Cluster::start(1, 1);
    for name in ["ada", "ben"] {
        cluster.run_command(&format!("subscriber add {name}@example.org --channel news"));
    }
    let lock = cluster.lock_directory();
    cluster.run_command("subscriber remove ada@example.org --channel news");
    drop(lock);
    let list = cluster.read_file("news.subscribers");
    cluster.write_file("news.subscribers", "damaged");
    cluster.run_command("subscriber remove ben@example.org --channel news");
    cluster.write_file("news.subscribers", list);
    assert_eq!(cluster.list_states(), ["ada@example.org removed", "ben@example.org removed"]);

    cluster.write_file("nobody.csv", "email\n");
    assert_eq!(cluster.run_json("subscriber remove --file nobody.csv --channel news")["removed_count"], 0);
}

#[test]
fn interrupted_import_leaves_no_ticket_and_is_completed_by_a_repetition() {
    const MEMBER_COUNT: usize = 30_000;
    const IMPORT: &str = "subscriber import members.csv --channel news --output tickets.csv --timeout 60s";
    let cluster = Cluster::start(1, 1);
    cluster.write_file(
        "members.csv",
        (0..MEMBER_COUNT).map(|index| format!("m{index}@example.org\n")).collect::<String>(),
    );
    let file_count = cluster.read_files().len();
    let mut import = cluster.spawn_process(IMPORT);
    // The import is paused during each check, so that it cannot finish between the check and the kill.
    let has_issued = || {
        import.send_signal(Signal::Continue);
        std::thread::sleep(std::time::Duration::from_millis(10));
        import.send_signal(Signal::Stop);
        cluster.run_json("status --channel news")["channel"]["subscriber_count"] != 0
    };
    wait_until(has_issued, || "the roster records no issue".to_owned());
    import.send_signal(Signal::Kill);
    import.assert_exit(-1);
    assert_eq!(cluster.read_files().len(), file_count);
    assert_eq!(cluster.list_states()[0], "m0@example.org undelivered");

    assert_eq!(cluster.run_json(IMPORT)["issued_count"], MEMBER_COUNT);
    assert_eq!(cluster.list_states()[0], "m0@example.org active");
}

#[test]
fn link_holds_the_ticket_in_its_fragment_and_plays() {
    let cluster = Cluster::start(1, 1);
    cluster.assert_failure("subscriber add ada@example.org --channel news --link http://example.org/", 2, "https://");
    let link = cluster.run_command("subscriber add ada@example.org --channel news --link https://example.org/watch");
    assert!(link.starts_with("https://example.org/watch#blindrelay-ticket-3-"), "{link}");
    let _publisher = cluster.start_publisher("");
    let utf16 = format!("\u{feff}Grüße\r\n{link}\r\n> {link}");
    cluster.write_file("ada.txt", utf16.encode_utf16().flat_map(u16::to_le_bytes).collect::<Vec<_>>());
    cluster.spawn_process("watch ada.txt").wait_for_frames();
}

#[test]
fn filtered_removal_keeps_a_member_who_also_has_an_active_row() {
    let cluster = Cluster::start(1, 1);
    for name in ["ada", "ben", "cy", "dan"] {
        cluster.run_command(&format!("subscriber add {name}@example.org --channel news"));
    }
    let rows = [
        "email,status,referrer",
        "ada@example.org,cancelled,",
        "Ada@Example.org,active,ben@example.org",
        "ben@example.org,cancelled,",
        "cy@example.org,active,",
        "cy@example.org,cancelled,",
        "dan@example.org,cancelled,",
        "Dan,dan@example.org,active,,gold",
    ];
    cluster.write_file("members.csv", rows.join("\n"));
    let result =
        cluster.run_json("subscriber remove --file members.csv --where status=cancelled --skip-invalid --channel news");
    let expected_states =
        ["ada@example.org active", "ben@example.org removed", "cy@example.org active", "dan@example.org active"];
    assert_eq!(cluster.list_states(), expected_states, "a member with an active row was removed");
    assert_eq!(result["kept"], serde_json::json!(["ada@example.org", "cy@example.org", "dan@example.org"]));
}

#[test]
fn reissue_in_another_directory_gives_no_secret_to_a_subscriber_with_an_own_key() {
    const IMPORT: &str = "subscriber import members.csv --channel news --reissue --output";
    let mut cluster = Cluster::start(1, 1);
    let other = cluster.copy_files();
    let public_key = cluster.run_command("key create own.key").trim().to_owned();
    cluster.run_command(&format!("subscriber add ada@example.org --channel news --public-key {public_key}"));
    cluster.run_command("subscriber add ben@example.org --channel news");
    other.write_file("members.csv", "ada@example.org\nben@example.org\n");
    let assert_skipped = |path: &str| {
        assert_eq!(other.run_json(&format!("{IMPORT} {path}"))["missing_key"], serde_json::json!(["ada@example.org"]));
        let tickets = other.read_file(path);
        assert!(tickets.contains("ben@") && !tickets.contains("ada@"), "the renewed ticket holds a secret key");
    };
    assert_skipped("first.csv");
    other.assert_failure("subscriber add ada@example.org --channel news --reissue", 2, "--public-key");

    // The issuing directory restores the record, as it does for a ticket of the release 0.4.0.
    lose_database(&mut cluster, None);
    cluster.write_file("members.csv", "ada@example.org\nben@example.org\n");
    cluster.run_command("subscriber sync members.csv --channel news --record-local-list --output new.csv");
    assert_skipped("second.csv");

    other.write_file("members.csv", format!("email,public key\nada@example.org,{public_key}\n"));
    other.run_command(&format!("{IMPORT} third.csv"));
    other.write_file("ada.ticket", other.read_file("third.csv").lines().nth(1).unwrap().split(',').nth(1).unwrap());
    assert!(TicketFile::load(other.get_path("ada.ticket")).unwrap().identity.is_none());

    // A removal ends the key.
    other.run_command("subscriber remove ada@example.org --channel news");
    other.run_command("subscriber readmit ada@example.org --channel news");
    other.run_command("subscriber add ada@example.org --channel news --reissue");
}

#[test]
fn reissue_does_not_return_to_a_key_that_another_directory_has_changed() {
    let cluster = Cluster::start(1, 1);
    let other = cluster.copy_files();
    let keys = ["old", "new"].map(|name| cluster.run_command(&format!("key create {name}.key")).trim().to_owned());
    const ADD: &str = "subscriber add ada@example.org --channel news";
    cluster.run_command(&format!("{ADD} --public-key {}", keys[0]));
    other.run_command(&format!("{ADD} --reissue --public-key {}", keys[1]));
    cluster.assert_failure(&format!("{ADD} --reissue"), 2, "--public-key");
    other.run_command(&format!("{ADD} --reissue"));
    cluster.run_command(&format!("{ADD} --reissue --public-key {}", keys[0]));
    cluster.run_command(&format!("{ADD} --reissue"));
    other.assert_failure(&format!("{ADD} --reissue"), 2, "--public-key");
}

#[test]
fn sync_after_an_interrupted_issue_gives_no_secret_to_a_subscriber_with_an_own_key() {
    use blindrelay_client::store::{CredentialFile, Record, SubscriberList};
    let cluster = Cluster::start(1, 1);
    let other = cluster.copy_files();
    let key = other.run_command("key create own.key");
    other.run_command(&format!("subscriber add ada@example.org --channel news --public-key {}", key.trim()));
    let credential = CredentialFile::load(cluster.get_path("administrator.key")).unwrap();
    let mut list = SubscriberList::new(credential.organization, "news".into());
    ["ada@example.org", "ben@example.org"].iter().for_each(|name| list.insert_entry(name).is_undelivered = true);
    cluster.write_file("news.subscribers", &*list.to_sealed_text(&credential.derive_list_key()));
    let (exit_code, sync) = cluster.run_to_exit(&crate::recovery::prepare_sync(&cluster, "ada ben", ""));
    let tickets = cluster.read_file("new.csv");
    assert!(tickets.contains("ben@") && !tickets.contains("ada@"), "{}", sync.get_stdout_text());
    assert!(exit_code == 0 && sync.get_stderr().contains("own key"), "{}", sync.get_stderr());
}

#[test]
fn reissue_after_a_data_loss_does_not_return_to_a_replaced_key() {
    use crate::recovery::{issue_ticket, lose_database, record_local_list};
    let mut cluster = Cluster::start(1, 1);
    let other = cluster.copy_files();
    let keys = ["old", "new"].map(|name| cluster.run_command(&format!("key create {name}.key")).trim().to_owned());
    for (name, second_key) in [("ada", &keys[1]), ("ben", &keys[0])] {
        issue_ticket(&cluster, &format!("add --public-key {}", keys[0]), name);
        issue_ticket(&other, &format!("add --reissue --public-key {second_key}"), name);
    }
    lose_database(&mut cluster, None);
    [&other, &cluster].iter().for_each(|workspace| _ = record_local_list(workspace, "ada ben"));
    const REISSUE: &str = "subscriber add ada@example.org --channel news --reissue";
    cluster.assert_failure(REISSUE, 2, "--public-key");
    issue_ticket(&cluster, "add --reissue", "ben-2");
    other.run_command(&format!("{REISSUE} --public-key {}", keys[1]));
    other.run_command(REISSUE);
    cluster.assert_failure(REISSUE, 2, "--public-key");
}

#[test]
fn malformed_address_in_an_unselected_row_stops_a_removal() {
    let cluster = Cluster::start(1, 1);
    cluster.run_command("subscriber add ada@example.org --channel news");
    for cell in ["ada@example.org\u{200b}", "'ada@example.org'"] {
        cluster.write_file("members.csv", format!("email,status\nada@example.org,cancelled\n{cell},active\n"));
        cluster.assert_failure(
            "subscriber remove --file members.csv --where status=cancelled --channel news",
            2,
            "row 3",
        );
    }
}
