//! Runs the `sh` blocks of the README and the quick start.

mod support;

use std::path::Path;
use std::sync::Mutex;

use support::{BINARY, Port, Process, Workspace};

/// The demo judges real-time promises, so it does not share the machine with the other test.
static EXCLUSIVE: Mutex<()> = Mutex::new(());

fn list_shell_blocks(markdown: &str) -> Vec<&str> {
    markdown.split("```sh\n").skip(1).map(|rest| rest.split_once("```").unwrap().0).collect()
}

/// Runs `script` in an empty directory with the binary on its path, and asserts that every command succeeds.
fn run_script(script: &str) -> String {
    let _guard = EXCLUSIVE.lock();
    let workspace = Workspace::new();
    let path = format!("{}:{}", Path::new(BINARY).parent().unwrap().display(), std::env::var("PATH").unwrap());
    let script = format!("trap 'for job in $(jobs -p); do kill -KILL $job; done' EXIT\nset -e\n{script}");
    let mut process = Process::spawn(workspace.create_command("bash", "-c").arg(script).env("PATH", path));
    let exit_code = process.wait_for_exit();
    let output = process.get_stdout_text() + &process.get_stderr();
    assert_eq!(exit_code, 0, "{output}");
    output
}

#[test]
fn quick_start_works_as_written() {
    let markdown = include_str!("../../../docs/quick-start.md");
    let ports = [7401, 7402, 7403].map(|number| (number, Port::reserve()));
    let script = ports.iter().fold(list_shell_blocks(markdown).concat(), |script, (number, port)| {
        script.replace(&format!(":{number} "), &format!(":{} ", port.number))
    });
    let output = run_script(&script);
    let (removal_message, _) = markdown.split_once("```text\n").unwrap().1.split_once("```").unwrap();
    for expected in [removal_message, "Channel briefing is live", "the safety code is"] {
        assert!(output.contains(expected), "no {expected:?} in:\n{output}");
    }
}

#[test]
fn readme_commands_work_as_written() {
    // The second command is this test run. The first runs the binary that this run has built.
    let blocks = list_shell_blocks(include_str!("../../../README.md"));
    assert_eq!(blocks, ["cargo run --release -- demo\n", "cargo test --workspace\n"]);
    let output = run_script(&blocks[0].replace("cargo run --release --", "blindrelay"));
    assert!(["P1", "P2", "P3", "P4", "P5"].iter().all(|promise| output.contains(promise)), "{output}");
}
