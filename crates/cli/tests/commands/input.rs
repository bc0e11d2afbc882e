use std::os::unix::fs::PermissionsExt;

use crate::support::{BINARY, Cluster, Workspace};

#[test]
fn bad_input_gets_one_line_and_changes_nothing() {
    let cluster = Cluster::create(1, 1);
    cluster.run_command("invite create source --output source.invite");
    let invite = cluster.read_file("source.invite");
    cluster.write_file("truncated", &invite[..200]);
    cluster.write_file("damaged", format!("{}{}", &invite[..100], &invite[108..]));
    cluster.write_file("binary", [0xff, 0xff, b'a', 0]);
    cluster.write_file("members.csv", "name,email\nAda,ada@example.org\nBen,ben\x1b[2J\n");
    cluster.write_file("bad-hosts.txt", "# nodes\nrelay 127.0.0.1:7400\n");
    cluster.run_command("key create");
    for (arguments, cause) in [
        ("publsh", "similar subcommand"),
        ("watch", "<TICKET>"),
        ("relay --threads 0", "--threads"),
        ("publish --input tcp://127.0.0.1:1", "--input"),
        ("publish --loss-percent 101", "--loss-percent"),
        ("publish --credential reporter.key", "has the role reporter"),
        ("-C missing status", "\"missing\""),
        ("watch missing", "cannot read \"missing\""),
        ("watch source.invite", "expected a record of kind \"ticket\", found \"invite\""),
        ("watch hosts.txt", "more than one"),
        ("call dial truncated", "truncated"),
        ("call dial damaged", "checksum"),
        ("call dial binary", "no blindrelay record"),
        ("subscriber import binary --channel news --output tickets.csv", "save it as UTF-8"),
        ("organization create", "already exists"),
        ("key create", "already exists"),
        ("channel create news", "already exists"),
        ("channel create ../news", "ASCII letters"),
        ("credential create reporter", "already issued"),
        ("credential create publisher --name second", "needs --channel"),
        ("credential create reporter --name second --valid-for 5", "--valid-for"),
        ("invite create second --output source.invite", "already exists"),
        ("manifest sign bad-hosts.txt", "line 2"),
        ("relay", "lists no relay"),
        ("roster", "lists no roster node"),
        ("subscriber add ada --channel news", "not an email address"),
        ("subscriber import members.csv --channel news --output tickets.csv", "row 3: \"ben\\u{1b}[2J\""),
    ] {
        cluster.assert_failure(arguments, 2, cause);
    }
    cluster.assert_failure(&format!("call dial {}", invite.trim()), 2, "a secret in an argument");
    cluster.assert_failure("invite create second --output missing/invite", 1, "cannot write");
    cluster.roster[0].workspace.assert_failure("roster --database missing/roster.redb", 1, "cannot open");
}

#[test]
fn files_of_another_organization_are_refused() {
    let (cluster, other) = (Cluster::create(1, 1), Cluster::create(1, 1));
    cluster.write_file("other.manifest", other.read_file("manifest"));
    cluster.assert_failure("status --manifest other.manifest", 2, "another organization");
    cluster.assert_failure("manifest sign hosts.txt --manifest other.manifest", 2, "another organization");
    cluster.write_file("news.subscribers", other.read_file("news.subscribers"));
    cluster.assert_failure("subscriber add ada@example.org --channel news", 2, "another organization");
}

#[test]
fn passphrases_protect_organization_and_administrator_keys() {
    let cluster = Cluster::start(1, 1);
    cluster.write_file("first", "correct horse\r\n");
    cluster.write_file("second", "battery staple");
    cluster.run_command("credential create administrator --name locked --new-passphrase-file second");
    cluster.assert_failure("status --credential locked.key", 2, "--passphrase-file");
    cluster.assert_failure("status --credential locked.key --passphrase-file first", 2, "passphrase is incorrect");
    cluster.run_command("status --credential locked.key --passphrase-file second");

    cluster.run_command("organization create --output other.key --new-passphrase-file first");
    let sign_manifest = "manifest sign hosts.txt --organization other.key --manifest other.manifest";
    cluster.assert_failure(&format!("{sign_manifest} --passphrase-file second"), 2, "passphrase is incorrect");
    let mut process = cluster.spawn_process(&format!("{sign_manifest} --passphrase-file -"));
    process.write_stdin(b"correct horse\n");
    process.assert_exit(0);

    for name in ["organization.key", "locked.key", "publisher.key", "news.subscribers"] {
        assert_eq!(cluster.get_path(name).metadata().unwrap().permissions().mode() & 0o777, 0o600, "{name}");
    }
}

#[test]
fn completions_cover_subcommands_and_flags() {
    for shell in ["bash", "fish", "zsh"] {
        let script = Workspace::new().run_command(&format!("completions {shell}"));
        assert!(script.contains("readmit") && script.contains("dry-run"), "{shell}");
    }
}

#[test]
fn json_flag_applies_to_errors_and_reports() {
    let workspace = Workspace::new();
    let (exit_code, process) = workspace.run_to_exit("--json status --unknown");
    let error: serde_json::Value = serde_json::from_str(&process.get_stderr()).unwrap();
    assert_eq!((exit_code, &error["exit_code"]), (2, &2.into()));

    workspace.write_file("smoke.toml", include_str!("../../../../scenarios/smoke.toml"));
    let report = workspace.run_command("--json sim smoke.toml --viewers 5 --html report.html");
    assert!(serde_json::from_str::<serde_json::Value>(&report).unwrap()["violations"].is_object());
    assert!(workspace.read_file("report.html").contains("<svg"));
}

#[test]
fn standard_input_serves_only_one_purpose() {
    let workspace = Workspace::new();
    for command in ["publish --passphrase-file -", "call listen --passphrase-file -", "call dial -"] {
        workspace.assert_failure(&format!("{command} --input -"), 2, "cannot both be standard input");
    }
}

#[test]
fn passphrase_that_does_not_encrypt_the_organization_key_causes_a_warning() {
    let workspace = Workspace::new();
    workspace.write_file("passphrase", "correct horse");
    let (_, process) = workspace.run_to_exit("organization create --passphrase-file passphrase");
    assert!(process.get_stderr().contains("is not encrypted"));
}

#[test]
fn secret_is_not_written_to_a_file_named_like_standard_output() {
    let cluster = Cluster::start(1, 1);
    cluster.write_file("members.csv", "ada@example.org\n");
    let files = cluster.read_files();
    for command in [
        "subscriber import members.csv --channel news -o",
        "subscriber sync members.csv --channel news -o",
        "organization create -o",
        "key create",
    ] {
        cluster.assert_failure(&format!("{command} -"), 2, "standard output");
    }
    assert!(cluster.read_files() == files);
}

#[test]
fn directory_is_not_locked_while_a_new_passphrase_is_read() {
    let cluster = Cluster::create(1, 1);
    assert!(cluster.create_command("mkfifo", "passphrase").status().unwrap().success());
    let mut process = cluster.spawn_process("credential create monitor --new-passphrase-file passphrase");
    // This returns once the command has opened the pipe.
    let mut pipe = std::fs::File::options().write(true).open(cluster.get_path("passphrase")).unwrap();
    cluster.run_command("credential revoke reporter");
    std::io::Write::write_all(&mut pipe, b"correct horse\n").unwrap();
    drop(pipe);
    process.assert_exit(0);
    std::fs::remove_file(cluster.get_path("manifest")).unwrap();
    let table = cluster.run_command("credential list");
    assert!(table.contains("monitor") && table.contains("revoked"), "{table}");
}

#[test]
fn secret_in_place_of_other_input_is_not_repeated() {
    let cluster = Cluster::create(1, 1);
    cluster.run_command("key create ben.key");
    let key = cluster.read_file("ben.key").lines().next().unwrap().to_owned();
    let link = cluster.run_command("invite create source --link https://call.example.org/").trim().to_owned();
    for arguments in [
        "subscriber remove --file ben.key --channel news".to_owned(),
        "manifest sign ben.key".to_owned(),
        format!("subscriber add ben@example.org --channel news --public-key {key}"),
        format!("subscriber remove {link} --channel news"),
        format!("status --site {link} --json"),
        format!("status --credential {key}"),
    ] {
        let (exit_code, process) = cluster.run_to_exit(&arguments);
        let stderr = process.get_stderr();
        assert_eq!(exit_code, 2, "{stderr}");
        assert!(!stderr.contains(&key[20..30]) && !stderr.contains(&link[30..40]), "{stderr}");
    }
}

#[test]
fn wrapped_link_in_place_of_a_list_is_not_repeated() {
    let cluster = Cluster::create(1, 1);
    let link = cluster.run_command("invite create source --link https://call.example.org/").trim().to_owned();
    let secret = link.split_once('#').unwrap().1;
    let assert_not_repeated = |stderr: String| {
        let is_repeated = (8..secret.len()).any(|end| stderr.contains(&secret[end - 8..=end]));
        assert!(stderr.contains("error") && !is_repeated, "the error repeats a part of the link: {stderr}");
    };
    for width in [72, link.find('#').unwrap() + 1] {
        let lines = String::from_utf8(link.as_bytes().chunks(width).collect::<Vec<_>>().join(&b'\n')).unwrap();
        for (prefix, filter) in [("", ""), ("email,ticket\nada@example.org,", ""), ("plan,email\n", "--where plan=a")] {
            cluster.write_file("link.txt", format!("{prefix}{lines}"));
            let arguments = format!("subscriber remove --file link.txt --channel news {filter}");
            assert_not_repeated(cluster.run_to_exit(&arguments).1.get_stderr());
        }
    }
    let mut command = cluster.create_command(BINARY, "subscriber remove --channel news");
    let output = command.arg(format!("{}\n{}", &link[..72], &link[72..])).output().unwrap();
    assert_not_repeated(String::from_utf8(output.stderr).unwrap());
}
