use serde_json::json;

use crate::support::{Cluster, Workspace};

/// Writes `members.csv` with a row for each of `names`. One that ends with `!` has cancelled.
fn write_export(workspace: &Workspace, names: &str) {
    let format_row = |name: &str| {
        let status = if name.ends_with('!') { "Cancelled" } else { "Active" };
        let name = name.trim_end_matches('!');
        format!("\"={name}, Jr.\",{name}@example.org,{status}\n")
    };
    workspace.write_file(
        "members.csv",
        format!("Name,Email,Status\n{}", names.split(' ').map(format_row).collect::<String>()),
    );
}

#[test]
fn sync_from_any_directory_makes_the_channel_match_the_export() {
    const SYNC: &str = "subscriber sync members.csv --channel news --where status=active";
    let cluster = Cluster::start(1, 3);
    let second = cluster.copy_files();
    std::fs::remove_file(second.get_path("news.subscribers")).unwrap();
    let _publisher = cluster.start_publisher("");
    let mut viewer = cluster.start_viewer("ada", "");
    viewer.wait_for_frames();
    write_export(&cluster, "ada ben cy dee eve");
    assert_eq!(cluster.run_json(&format!("{SYNC} -o first.csv"))["issued_count"], 4);

    write_export(&second, "ada! ben cy dee eve fay");
    second.assert_failure("subscriber sync members.csv --channel news -o new.csv", 2, "the column \"Status\"");
    second.assert_failure("subscriber import members.csv --channel news -o new.csv", 2, "--where");
    second.assert_failure(&format!("{} -o new.csv", SYNC.replace("news", "nwes")), 6, "unknown channel");
    let plan = second.run_json(&format!("{SYNC} --dry-run"));
    assert_eq!((&plan["new"], &plan["removed_count"]), (&json!(["fay@example.org"]), &json!(1)));
    viewer.wait_for_frames();
    let output = second.run_command(&format!("{SYNC} -o new.csv"));
    assert!(output.contains("Keep 4 subscribers.\nIssue tickets to 1 new member:\n  fay@example.org\n"), "{output}");
    viewer.assert_exit(4);
    let tickets = second.read_file("new.csv");
    assert!(tickets.starts_with("email,ticket,Name,Status\nfay@example.org,blindrelay-ticket-"), "{tickets}");
    assert!(tickets.ends_with("-end,\"'=fay, Jr.\",Active\n"), "{tickets}");
    second.spawn_process("watch new.csv").wait_for_frames();

    write_export(&cluster, "ada ben cy dee eve fay");
    let result = cluster.run_json(&format!("{SYNC} -o second.csv"));
    assert_eq!((&result["returning"], &result["issued_count"]), (&json!(["ada@example.org"]), &json!(0)));
    assert_eq!(cluster.run_json(&format!("{SYNC} -o third.csv --readmit"))["issued_count"], 1);
    cluster.spawn_process("watch third.csv").wait_for_frames();
    cluster.spawn_process("watch ada.ticket").assert_exit(4);
}

#[test]
fn confirmation_counts_the_repeated_removals_too() {
    const SYNC: &str = "subscriber sync members.csv --channel news";
    let mut cluster = Cluster::start(1, 1);
    write_export(&cluster, "ada ben cy dee");
    cluster.run_command(&format!("{SYNC} -o first.csv"));
    cluster.run_command("subscriber remove dee@example.org --channel news");
    crate::recovery::lose_database(&mut cluster, None);
    write_export(&cluster, "ada ben");
    let expected_text = "would remove 1 of 3 subscribers, and repeat 1 earlier removal";
    cluster.assert_failure(&format!("{SYNC} -o second.csv --record-local-list"), 2, expected_text);
}

#[test]
fn large_removal_needs_a_confirmation_and_an_unknown_audience_fails() {
    const SYNC: &str = "subscriber sync members.csv --channel news";
    let mut cluster = Cluster::start(1, 1);
    write_export(&cluster, "ada ben cy dee eve");
    cluster.run_command(&format!("{SYNC} -o first.csv"));
    write_export(&cluster, "ada ben cy");
    cluster.assert_failure(&format!("{SYNC} -o second.csv"), 2, "would remove 2 of 5 subscribers");
    let result = cluster.run_json(&format!("{SYNC} -o second.csv --yes"));
    assert_eq!(result["absent"], json!(["dee@example.org", "eve@example.org"]));

    cluster.roster[0].kill_process();
    cluster.assert_failure(&format!("{SYNC} -o third.csv --timeout 1s"), 3, "it is not known who holds tickets");
}

#[test]
fn all_invalid_rows_are_listed_and_can_be_skipped() {
    const SYNC: &str = "subscriber sync members.csv --channel news -o tickets.csv";
    let cluster = Cluster::start(1, 1);
    cluster.write_file("members.csv", "email\nada.example.org\nJo <jo@example.org>\nben@\n");
    let (exit_code, process) = cluster.run_to_exit(SYNC);
    let stderr = process.get_stderr();
    assert!(exit_code == 2 && stderr.contains("row 2: ") && stderr.contains("row 4: "), "{stderr}");
    cluster.run_command(&format!("{SYNC} --skip-invalid"));
    assert_eq!(cluster.list_states(), ["jo@example.org active"]);

    for failed_export in ["a title\nand prose\n", ""] {
        cluster.write_file("members.csv", failed_export);
        assert_eq!(
            cluster.run_to_exit("subscriber sync members.csv --channel news -o more.csv --skip-invalid --yes").0,
            2
        );
    }
}

#[test]
fn negated_filter_that_excludes_no_row_removes_nobody() {
    let cluster = Cluster::start(1, 1);
    cluster.write_file("members.csv", "email,status\nada@example.org,active\nben@example.org,trial\n");
    let (exit_code, process) =
        cluster.run_to_exit("subscriber import members.csv --channel news --where status!=fre --output tickets.csv");
    assert_eq!(exit_code, 0);
    assert!(process.get_stderr().contains("--where excludes \"fre\", which is not"), "{}", process.get_stderr());
    let command = "subscriber remove --file members.csv --channel news --where";
    cluster.assert_failure(&format!("{command} status!=activ"), 2, "so nobody was removed");
    assert_eq!(cluster.run_json(&format!("{command} status!=active"))["removed_count"], 1);
}
