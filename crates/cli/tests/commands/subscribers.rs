use std::os::unix::fs::PermissionsExt;

use serde_json::Value;

use crate::support::Cluster;

fn list_states(cluster: &Cluster) -> Vec<String> {
    let format_row = |row: &Value| format!("{} {}", row["email"].as_str().unwrap(), row["state"].as_str().unwrap());
    cluster.run_json("subscriber list --channel news").as_array().unwrap().iter().map(format_row).collect()
}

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
    assert_eq!(list_states(&cluster), ["ada@example.org active", "ben@example.org active"]);
    cluster.run_command("subscriber remove --file names.txt --channel NEWS --include-unknown");
    assert_eq!(list_states(&cluster), ["ada@example.org removed", "ben@example.org active"]);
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
