//! `blindrelay bench` on real processes and loopback sockets.

#![cfg(target_os = "linux")]

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Output, Stdio};
use std::time::{Duration, Instant, SystemTime};

use serde_json::Value;

const SMOKE: &str = include_str!("../../../scenarios/smoke.toml");

const SMALL_SCENARIO: &str = r#"
name = "small"
duration_s = 8
cluster = { relay_count = 2, roster_count = 1 }
media.voice = { audio_kbps = 32 }
broadcast = [{ name = "news", media = "voice", viewer_count = 10, ramp_s = 1 }]
event = [
    { at_s = 2, action = "rebind", target = "viewer:random", count = 10 },
    { at_s = 3, action = "remove", broadcast = "news", count = 2 },
]
expect = { "viewers.join_ms.count" = { min = 10 } }
"#;

/// Returns a directory that holds `scenario` as `scenario.toml`.
fn create_directory(scenario: &str) -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("scenario.toml"), scenario).unwrap();
    directory
}

fn create_command(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_blindrelay"));
    command.arg("bench").args(arguments.split(' ')).current_dir(directory).env("TMPDIR", directory);
    command.stdout(Stdio::piped()).stderr(Stdio::piped());
    command
}

/// Asserts the exit code, and returns the standard error.
fn check_exit_code(output: Output, expected: i32) -> String {
    let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    assert_eq!(output.status.code(), Some(expected), "{stderr}{stdout}");
    stderr
}

fn run_bench(directory: &Path, arguments: &str, expected_exit_code: i32) -> String {
    check_exit_code(create_command(directory, arguments).output().unwrap(), expected_exit_code)
}

fn read_report(directory: &Path) -> Value {
    serde_json::from_slice(&fs::read(directory.join("report.json")).unwrap()).unwrap()
}

#[test]
fn the_smoke_scenario_passes_and_every_check_has_cases() {
    let directory = create_directory(SMOKE);
    run_bench(directory.path(), "scenario.toml --report report.json --html report.html", 0);
    let report = read_report(directory.path());
    let checks = report["checks"].as_object().unwrap();
    assert!(checks.len() == 9 && checks.values().all(|count| count.as_u64() > Some(0)), "{checks:?}");
    assert!(report["viewers"]["resume_ms"]["count"].as_u64() > Some(0));
    assert!(report["relay"]["cpu_cores"].as_f64() > Some(0.0));
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 3, "only the scenario and the two reports remain");
}

#[test]
fn the_counters_of_a_killed_relay_are_reported() {
    let directory = create_directory(
        r#"
        name = "killed-forger"
        duration_s = 12
        cluster = { relay_count = 1, roster_count = 1 }
        media.voice = { audio_kbps = 32 }
        broadcast = [{ name = "news", media = "voice", viewer_count = 3, ramp_s = 1 }]
        event = [
            { at_s = 4, action = "tamper", target = "relay:ingest", mode = "forge", percent = 100, duration_s = 2 },
            { at_s = 8, action = "kill", target = "relay:ingest", duration_s = 0.5 },
        ]
        expect = { "counters.relay.keyed_forgery" = { min = 1 } }
        "#,
    );
    run_bench(directory.path(), "scenario.toml", 0);
}

/// Checks that the summary of `trace.jsonl` has the requests of `SMALL_SCENARIO`, with their stages and CPU time.
fn check_trace_summary(directory: &Path) {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/summarize-trace.py");
    let output = Command::new(script).arg(directory.join("trace.jsonl")).output().unwrap();
    let summary = String::from_utf8(output.stdout.clone()).unwrap();
    check_exit_code(output, 0);
    let list_rows = |name: &str| -> Vec<Vec<f64>> {
        let rows = summary.lines().filter_map(|line| line.strip_prefix(&format!("| {name} |")));
        rows.map(|row| row.split('|').filter_map(|cell| cell.trim().parse().ok()).collect()).collect()
    };
    let [times, cpu, ..] = &list_rows("ramp: joins")[..] else { panic!("{summary}") };
    assert_eq!((times[1], times[5]), (2.0, 10.0), "machines and requests in {summary}");
    assert!(cpu[..8].iter().sum::<f64>() > 0.0, "{summary}");
    assert_eq!(list_rows("remove 2 viewers from news: removals")[0][5], 2.0, "{summary}");
    // Each machine rebinds its viewers at a slightly different time.
    let rebinding_times = &list_rows("rebind viewer:random x10: viewers")[0];
    assert_eq!((rebinding_times[1], rebinding_times[5]), (2.0, 10.0), "machines and requests in {summary}");
    // Native viewers have no QUIC handshake, and an audio stream has no keyframe.
    let [_, _, quic_ms, _, _, admission_ms, _, _, keyframe_ms] = list_rows("ramp: joins, fastest 90%")[0][..] else {
        panic!("{summary}")
    };
    assert!(quic_ms == 0.0 && admission_ms > 0.0 && keyframe_ms == 0.0, "{summary}");
}

#[test]
fn shards_merge_into_one_verdict() {
    let directory = create_directory(SMALL_SCENARIO);
    let directory = directory.path();
    let start_at = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 8;
    // The process ID keeps concurrent test runs on different addresses.
    let [.., second, third] = std::process::id().to_be_bytes();
    let options = format!("--hosts 127.{second}.{third}.252,127.{second}.{third}.253 --start-at {start_at}");
    let shards = [0, 1].map(|index| {
        let arguments = format!("scenario.toml --shard {index}/2 {options} --record {index}.record");
        create_command(directory, &arguments).spawn().unwrap()
    });
    for shard in shards {
        check_exit_code(shard.wait_with_output().unwrap(), 0);
    }
    run_bench(directory, "merge 0.record 1.record --report report.json --trace trace.jsonl", 0);
    check_trace_summary(directory);
    let report = read_report(directory);
    assert_eq!(report["removal"]["lockout_ms"]["count"], 2);
    assert!(report["clock_error_ms"].as_f64() > Some(0.0));

    assert!(run_bench(directory, "merge 0.record", 2).contains("shards [1] are missing"));
    assert!(run_bench(directory, "merge 0.record 0.record", 2).contains("repeats shard 0"));
    assert!(run_bench(directory, "merge scenario.toml", 2).contains("not a shard record"));
    // Half of the audience fails the expectation.
    run_bench(directory, "merge 0.record --allow-missing --report report.json", 1);
    let report = read_report(directory);
    assert_eq!(report["missing_shards"], serde_json::json!([1]));
    assert_eq!(report["viewers"]["join_ms"]["count"], 5);
}

#[test]
fn bad_input_gives_one_line_and_exit_code_2() {
    let directory = create_directory(SMALL_SCENARIO);
    fs::write(directory.path().join("typo.toml"), SMOKE.replace("ramp_s", "ramp")).unwrap();
    for (arguments, expected) in [
        ("absent.toml", "cannot read the scenario"),
        ("typo.toml", "unknown field `ramp`"),
        ("scenario.toml --report absent/report.json", "absent/report.json"),
        ("scenario.toml --relay-cpus 99999", "--relay-cpus"),
        ("scenario.toml --shard 0/2 --hosts 127.0.0.1 --start-at 1 --record 0.record", "1 hosts for 2 shards"),
        ("scenario.toml --shard 0/1 --hosts 127.0.0.1 --start-at 1 --record 0.record", "--start-at"),
    ] {
        let message = run_bench(directory.path(), arguments, 2);
        assert!(message.contains(expected) && message.lines().count() == 1, "{arguments}: {message}");
    }
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 2);
}

/// Returns the state and the parent of `process_id`, or `None` if it is gone.
fn read_process_status(process_id: u32) -> Option<(String, u32)> {
    let status = fs::read_to_string(format!("/proc/{process_id}/stat")).ok()?;
    let mut fields = status.rsplit_once(") ")?.1.split(' ');
    Some((fields.next()?.to_owned(), fields.next()?.parse().ok()?))
}

#[test]
fn no_child_outlives_a_killed_run_even_if_it_is_paused() {
    let pause = r#"event = [{ at_s = 0.5, action = "pause", target = "relay:all" }, "#;
    let directory = create_directory(&SMALL_SCENARIO.replace("event = [", pause));
    let mut supervisor = create_command(directory.path(), "scenario.toml").spawn().unwrap();
    let mut progress = BufReader::new(supervisor.stderr.take().unwrap()).lines();
    assert!(progress.any(|line| line.unwrap().contains("viewers playing")));
    let process_ids = fs::read_dir("/proc").unwrap().filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok());
    let is_child = |id: &u32| read_process_status(*id).is_some_and(|(_, parent_id)| parent_id == supervisor.id());
    let children: Vec<_> = process_ids.filter(is_child).collect();
    assert_eq!(children.len(), 5);

    supervisor.kill().unwrap();
    supervisor.wait().unwrap();
    let deadline = Instant::now() + Duration::from_secs(10);
    while children.iter().any(|id| read_process_status(*id).is_some_and(|(state, _)| state != "Z")) {
        assert!(Instant::now() < deadline, "some of the children {children:?} are still running");
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[test]
fn browsers_watch_and_call_over_quic() {
    let scenario = SMALL_SCENARIO.replace("relay_count = 2", "relay_count = 1, relay_thread_count = 3");
    let directory =
        create_directory(&(scenario + "network.carriers.webtransport = 1\ncalls = { count = 4, media = 'voice' }"));
    run_bench(directory.path(), "scenario.toml --report report.json", 0);
    let counters = &read_report(directory.path())["counters"];
    assert!(counters["viewer"]["quic_handshake"].as_u64() >= Some(10), "{counters}");
    assert!(counters["call"]["quic_handshake"].as_u64() >= Some(8), "{counters}");
}
