//! Reads the counters of this machine and its worker processes from `/proc`.

use std::fs;

use super::process::Process;
use crate::record::{CpuStates, MachineSample, ProcessTimes, RunTime};

/// The unit of the times in `stat` files: `USER_HZ` is 100 on every architecture that Rust supports.
const MS_PER_TICK: u64 = 10;

fn parse_numbers(text: &str) -> Vec<u64> {
    text.split_whitespace().map(|word| word.parse().unwrap_or(0)).collect()
}

fn parse_cpu_states(stat: &str) -> Option<CpuStates> {
    let ticks = parse_numbers(stat.lines().next()?.strip_prefix("cpu ")?);
    let [user, nice, system, idle, disk, irq, softirq, steal] = ticks.first_chunk()?.map(|count| count * MS_PER_TICK);
    Some(CpuStates { user: user + nice, system, interrupt: irq + softirq, disk, steal, idle })
}

fn parse_stall_ms(pressure: &str) -> Option<u64> {
    Some(pressure.lines().next()?.rsplit_once("total=")?.1.parse::<u64>().ok()? / 1000)
}

/// Returns the bytes that the busiest interface has sent and received. A sum would count those of a tunnel twice.
fn parse_traffic(devices: &str) -> (u64, u64) {
    let interfaces = devices.lines().filter_map(|line| line.split_once(':')).filter(|(name, _)| name.trim() != "lo");
    interfaces
        .filter_map(|(_, counts)| parse_numbers(counts).first_chunk::<9>().map(|counts| (counts[8], counts[0])))
        .max()
        .unwrap_or_default()
}

/// Returns the user and kernel time. The process's name precedes them, and can contain any character.
fn parse_process_ms(stat: &str) -> Option<(u64, u64)> {
    let fields = parse_numbers(stat.rsplit_once(')')?.1);
    Some((fields.get(11)? * MS_PER_TICK, fields.get(12)? * MS_PER_TICK))
}

fn read_process_times(process: &Process) -> Option<ProcessTimes> {
    let process_id = process.get_process_id()?;
    let (user_ms, system_ms) = parse_process_ms(&fs::read_to_string(format!("/proc/{process_id}/stat")).ok()?)?;
    let threads = fs::read_dir(format!("/proc/{process_id}/task")).ok()?.flatten();
    let run_queue_ns: u64 = threads
        .filter_map(|thread| parse_numbers(&fs::read_to_string(thread.path().join("schedstat")).ok()?).get(1).copied())
        .sum();
    Some(ProcessTimes { role: process.role, process_id, user_ms, system_ms, run_queue_ms: run_queue_ns / 1_000_000 })
}

/// Returns the user and kernel time of all live processes but `processes`.
fn read_other_ms(processes: &[Process]) -> u64 {
    let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
    entries
        .filter_map(|entry| entry.file_name().to_str()?.parse().ok())
        .filter(|id: &u32| processes.iter().all(|process| process.get_process_id() != Some(*id)))
        .filter_map(|id| parse_process_ms(&fs::read_to_string(format!("/proc/{id}/stat")).ok()?))
        .map(|(user_ms, system_ms)| user_ms + system_ms)
        .sum()
}

/// Returns the counters at `time`, or `None` without `/proc`.
pub fn sample_machine(time: RunTime, processes: &[Process]) -> Option<MachineSample> {
    let read_file = |path| fs::read_to_string(path).unwrap_or_default();
    let (sent_bytes, received_bytes) = parse_traffic(&read_file("/proc/net/dev"));
    Some(MachineSample {
        time,
        cpu_ms: parse_cpu_states(&read_file("/proc/stat"))?,
        disk_stall_ms: parse_stall_ms(&read_file("/proc/pressure/io")).unwrap_or(0),
        other_process_ms: read_other_ms(processes),
        sent_bytes,
        received_bytes,
        processes: processes.iter().filter_map(read_process_times).collect(),
    })
}

#[test]
fn fields_have_the_order_of_the_proc_manual() {
    let expected = CpuStates { user: 30, system: 30, idle: 40, disk: 50, interrupt: 130, steal: 80 };
    assert_eq!(parse_cpu_states("cpu  1 2 3 4 5 6 7 8 9 10\ncpu0 1 2 3 4 5 6 7 8 9 10\n"), Some(expected));
    assert_eq!(parse_process_ms("7 (a) b) S 1 7 7 0 -1 4194304 90 0 0 0 14 15 16 17 20 0"), Some((140, 150)));
    assert_eq!(parse_stall_ms("some avg10=0.00 avg60=0.00 avg300=0.00 total=5000\nfull total=1\n"), Some(5));
    let devices = "Inter-| Receive | Transmit\n lo: 9 0 0 0 0 0 0 0 9 0\n eth0: 1 0 0 0 0 0 0 0 2 0\n";
    assert_eq!(parse_traffic(devices), (2, 1));
}
