//! Safe wrappers of the system calls that several modules share.

#![allow(unsafe_code)]

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::time::Duration;

/// Converts the C convention (negative result, cause in `errno`) into a `Result`.
pub fn check_result(result: libc::c_int) -> io::Result<usize> {
    usize::try_from(result).map_err(|_| io::Error::last_os_error())
}

/// Returns the value of `clock`.
pub fn read_clock(clock: libc::clockid_t) -> io::Result<Duration> {
    // SAFETY: `timespec` consists of integers, so all zeros is a valid value.
    let mut time: libc::timespec = unsafe { std::mem::zeroed() };
    // SAFETY: `time` is valid for writes.
    check_result(unsafe { libc::clock_gettime(clock, &mut time) })?;
    Ok(Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
}

/// Returns the handle of `file` in its file system. Unlike an inode number, it is not reused for a later file.
#[cfg(target_os = "linux")]
pub fn read_file_handle(file: BorrowedFd<'_>) -> io::Result<Vec<u8>> {
    const MAX_HANDLE_LENGTH: usize = 128;
    #[repr(C)]
    struct FileHandle {
        length: libc::c_uint,
        kind: libc::c_int,
        bytes: [u8; MAX_HANDLE_LENGTH],
    }
    let mut handle = FileHandle { length: MAX_HANDLE_LENGTH as _, kind: 0, bytes: [0; MAX_HANDLE_LENGTH] };
    let (descriptor, path, mut mount_id) = (file.as_raw_fd(), c"".as_ptr(), 0 as libc::c_int);
    // SAFETY: `handle` has the layout of `struct file_handle` and states its capacity, and both outputs are writable.
    let result = unsafe {
        libc::syscall(
            libc::SYS_name_to_handle_at,
            descriptor,
            path,
            &raw mut handle,
            &raw mut mount_id,
            libc::AT_EMPTY_PATH,
        )
    };
    check_result(result as libc::c_int).map(|_| handle.bytes[..handle.length as usize].to_vec())
}

/// Fails, because only Linux has file handles.
#[cfg(not(target_os = "linux"))]
pub fn read_file_handle(_file: BorrowedFd<'_>) -> io::Result<Vec<u8>> {
    Err(io::ErrorKind::Unsupported.into())
}

/// Returns whether `path` is on a FUSE file system, whose file handles last for at most one mount.
pub fn is_on_fuse(path: &std::path::Path) -> io::Result<bool> {
    #[cfg(target_os = "linux")]
    return Ok(nix::sys::statfs::statfs(path)?.filesystem_type() == nix::sys::statfs::FUSE_SUPER_MAGIC);
    #[cfg(not(target_os = "linux"))]
    path.try_exists().map(|_| false)
}

/// Blocks until a descriptor has one of `events`, `timeout` passes or a signal arrives. Returns which are ready.
///
/// Unlike an epoll registration, this leaves no entry in a socket's wait queue between calls, so the kernel runs no
/// callback for each datagram that is sent or received meanwhile.
pub fn poll_descriptors<const N: usize>(
    descriptors: [BorrowedFd<'_>; N],
    events: libc::c_short,
    timeout: Option<Duration>,
) -> [bool; N] {
    let mut entries = descriptors.map(|descriptor| libc::pollfd { fd: descriptor.as_raw_fd(), events, revents: 0 });
    // A failure (EINTR, ENOMEM) leaves `revents` zero, which callers treat as a spurious wakeup.
    call_poll(&mut entries, timeout.map(|timeout| timeout.min(Duration::from_secs(3600))));
    entries.map(|entry| entry.revents != 0)
}

#[cfg(target_os = "linux")]
fn call_poll(entries: &mut [libc::pollfd], timeout: Option<Duration>) {
    let timeout =
        timeout.map(|timeout| libc::timespec { tv_sec: timeout.as_secs() as _, tv_nsec: timeout.subsec_nanos() as _ });
    let timeout = timeout.as_ref().map_or(std::ptr::null(), std::ptr::from_ref);
    // SAFETY: the pointer and length describe `entries`, and `timeout` is null or points to a live value.
    unsafe { libc::ppoll(entries.as_mut_ptr(), entries.len() as _, timeout, std::ptr::null()) };
}

#[cfg(not(target_os = "linux"))]
fn call_poll(entries: &mut [libc::pollfd], timeout: Option<Duration>) {
    let timeout_ms = timeout.map_or(-1, |timeout| timeout.as_micros().div_ceil(1000) as libc::c_int);
    // SAFETY: the pointer and length describe `entries`.
    unsafe { libc::poll(entries.as_mut_ptr(), entries.len() as _, timeout_ms) };
}
