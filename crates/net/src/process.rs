//! Process limits, resource usage and child supervision.

#![allow(unsafe_code)]

use std::io;

use crate::system::check_result;

/// Raises this process's soft limit of open descriptors to the hard limit, and returns it.
pub fn raise_descriptor_limit() -> io::Result<usize> {
    let mut limit = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
    // SAFETY: `limit` is valid for writes.
    check_result(unsafe { libc::getrlimit(libc::RLIMIT_NOFILE, &mut limit) })?;
    limit.rlim_cur = limit.rlim_max;
    // SAFETY: `limit` is valid for reads.
    check_result(unsafe { libc::setrlimit(libc::RLIMIT_NOFILE, &limit) })?;
    Ok(usize::try_from(limit.rlim_cur).unwrap_or(usize::MAX))
}

/// Prevents a crash of this process from writing its keys to a disk (I2).
pub fn disable_core_dumps() -> io::Result<()> {
    // SAFETY: the argument is valid for reads.
    check_result(unsafe { libc::setrlimit(libc::RLIMIT_CORE, &libc::rlimit { rlim_cur: 0, rlim_max: 0 }) })?;
    // Linux ignores the limit when `core_pattern` is a pipe.
    #[cfg(target_os = "linux")]
    // SAFETY: this option takes no pointer.
    check_result(unsafe { libc::prctl(libc::PR_SET_DUMPABLE, 0 as libc::c_ulong) })?;
    Ok(())
}

/// A signal for [`send_signal`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(i32)]
pub enum Signal {
    /// SIGTERM.
    Terminate = libc::SIGTERM,
    /// SIGKILL.
    Kill = libc::SIGKILL,
    /// SIGSTOP.
    Stop = libc::SIGSTOP,
    /// SIGCONT.
    Continue = libc::SIGCONT,
}

/// Returns whether this process ignores SIGHUP, as it does under `nohup`.
pub fn is_sighup_ignored() -> io::Result<bool> {
    // SAFETY: all zeros is a valid `sigaction`.
    let mut action: libc::sigaction = unsafe { std::mem::zeroed() };
    // SAFETY: a null action changes nothing, and `action` is valid for writes.
    check_result(unsafe { libc::sigaction(libc::SIGHUP, std::ptr::null(), &mut action) })?;
    Ok(action.sa_sigaction == libc::SIG_IGN)
}

/// Sends `signal` to `child`. Does nothing if the child has exited, since its process ID may then be reused.
pub fn send_signal(child: &mut std::process::Child, signal: Signal) -> io::Result<()> {
    if child.try_wait()?.is_none() {
        // SAFETY: `kill` takes no pointer.
        check_result(unsafe { libc::kill(child.id() as libc::pid_t, signal as libc::c_int) })?;
    }
    Ok(())
}

/// Makes the kernel kill the child of `command` when the *thread* that spawns it exits. Has no effect outside Linux.
pub fn kill_on_parent_death(command: &mut std::process::Command) -> &mut std::process::Command {
    #[cfg(target_os = "linux")]
    {
        let parent_id = std::process::id();
        let request_signal = move || {
            // SAFETY: this option takes no pointer.
            check_result(unsafe { libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL as libc::c_ulong) })?;
            // No signal arrives if the parent exited before the call above.
            if std::os::unix::process::parent_id() != parent_id {
                return Err(io::Error::from_raw_os_error(libc::ESRCH));
            }
            Ok(())
        };
        // SAFETY: the closure makes only async-signal-safe system calls and does not allocate.
        unsafe { std::os::unix::process::CommandExt::pre_exec(command, request_signal) };
    }
    command
}

/// Makes the child of `command` the parent of its orphaned descendants. Has no effect outside Linux.
pub fn make_subreaper(command: &mut std::process::Command) -> &mut std::process::Command {
    #[cfg(target_os = "linux")]
    {
        // SAFETY: this option takes no pointer.
        let set_option =
            || check_result(unsafe { libc::prctl(libc::PR_SET_CHILD_SUBREAPER, 1 as libc::c_ulong) }).map(drop);
        // SAFETY: the closure makes only an async-signal-safe system call and does not allocate.
        unsafe { std::os::unix::process::CommandExt::pre_exec(command, set_option) };
    }
    command
}

/// The resources that a process has used.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// User and kernel time of all threads.
    pub cpu_time: std::time::Duration,
    /// The current resident set size.
    pub rss_bytes: u64,
    /// The largest resident set size so far.
    pub peak_rss_bytes: u64,
}

/// Returns the usage of the running process `process_id`.
#[cfg(target_os = "linux")]
pub fn get_usage(process_id: u32) -> io::Result<Usage> {
    let status = std::fs::read_to_string(format!("/proc/{process_id}/status"))?;
    let parse_size = |key: &str| {
        let value = status.lines().find_map(|line| line.strip_prefix(key)?.strip_suffix("kB"));
        let kibibytes = value.and_then(|value| value.trim().parse::<u64>().ok());
        kibibytes.map(|size| size * 1024).ok_or_else(|| io::Error::other(format!("process {process_id} has exited")))
    };
    let mut clock = 0;
    // SAFETY: `clock` is valid for writes.
    match unsafe { libc::clock_getcpuclockid(process_id as libc::pid_t, &mut clock) } {
        0 => Ok(Usage {
            cpu_time: crate::system::read_clock(clock)?,
            rss_bytes: parse_size("VmRSS:")?,
            peak_rss_bytes: parse_size("VmHWM:")?,
        }),
        code => Err(io::Error::from_raw_os_error(code)),
    }
}

/// Fails, because reading a process's usage needs Linux.
#[cfg(not(target_os = "linux"))]
pub fn get_usage(_process_id: u32) -> io::Result<Usage> {
    Err(io::Error::new(io::ErrorKind::Unsupported, "reading a process's resource usage needs Linux"))
}
