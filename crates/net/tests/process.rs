//! Process helpers.

#![cfg(target_os = "linux")]

use std::os::unix::process::ExitStatusExt;
use std::process::Command;

use blindrelay_net::process::{self, Signal};

#[test]
fn child_dies_with_the_thread_that_spawned_it() {
    let spawn_child = || process::kill_on_parent_death(Command::new("sleep").arg("30")).spawn();
    let mut child = std::thread::spawn(spawn_child).join().unwrap().unwrap();
    assert_eq!(child.wait().unwrap().signal(), Some(libc::SIGKILL));
}

#[test]
fn signal_reaches_the_child() {
    let mut child = Command::new("sleep").arg("30").spawn().unwrap();
    process::send_signal(&mut child, Signal::Terminate).unwrap();
    assert_eq!(child.wait().unwrap().signal(), Some(libc::SIGTERM));
}

#[test]
fn usage_follows_allocation_and_work() {
    let before = process::get_usage(std::process::id()).unwrap();
    let _memory = std::hint::black_box(vec![1u8; 32 << 20]);
    let after = process::get_usage(std::process::id()).unwrap();
    assert!(after.cpu_time > before.cpu_time);
    assert!(after.rss_bytes > before.rss_bytes + (16 << 20) && after.peak_rss_bytes > 32 << 20);
}

#[test]
fn limits_are_applied() {
    let descriptor_limit = process::raise_descriptor_limit().unwrap();
    process::disable_core_dumps().unwrap();
    let output = Command::new("sh").args(["-c", "ulimit -n; ulimit -Hn; ulimit -Hc"]).output().unwrap();
    assert_eq!(String::from_utf8(output.stdout).unwrap(), format!("{descriptor_limit}\n{descriptor_limit}\n0\n"));
}
