//! `call listen` with the reporter's own terminal as `--text-input`.

use crate::support::{BINARY, Cluster, Process, wait_until};

#[track_caller]
fn wait_for_screen(terminal: &Process, expected: &str, count: usize) {
    wait_until(|| terminal.get_stdout_text().matches(expected).count() >= count, || terminal.get_stdout_text());
}

#[test]
fn answers_and_texts_share_a_terminal_and_no_text_reaches_the_next_caller() {
    let cluster = Cluster::start(1, 1);
    cluster.run_command("invite create source --output source.invite");
    let script = format!("exec {BINARY} call listen --video-kbps 0 --text-input /dev/tty");
    let mut command = cluster.create_command("script", "--quiet --return /dev/null --command");
    let mut terminal = Process::spawn(command.arg(script).env("SHELL", "/bin/sh"));
    let lines = Vec::from_iter((0..20).map(|index| format!("line {index}")));
    for call_count in 1..=2 {
        let mut caller = cluster.spawn_process("call dial source.invite --video-kbps 0");
        wait_for_screen(&terminal, "is calling", call_count);
        terminal.write_stdin(b"y\n");
        wait_for_screen(&terminal, "the safety code is", call_count);
        for line in &lines {
            terminal.write_stdin(format!("{line}\n").as_bytes());
            caller.wait_for_stderr(line);
        }
        assert!(caller.get_events("text").iter().map(|event| event["text"].as_str().unwrap()).eq(&lines));
        terminal.write_stdin(b"secret");
        wait_for_screen(&terminal, "secret", call_count);
        caller.terminate();
        wait_for_screen(&terminal, "its call ended before the line did", call_count);
    }
}
