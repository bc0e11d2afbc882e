//! Shortens the wait of an [`EventLoop`](crate::EventLoop) from another thread, without waking it before the time.

#![allow(unsafe_code)]

use std::fs::File;
use std::io::{self, Read};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;

use blindrelay_proto::Instant;

use crate::Waker;

/// Ends a wait of an [`EventLoop`](crate::EventLoop) at a given time. Outside Linux it ends the wait at once.
#[derive(Clone, Debug)]
pub struct Alarm {
    timer: Option<Arc<File>>,
    waker: Waker,
}

impl Alarm {
    pub(crate) fn new(waker: Waker) -> Self {
        Self { timer: create_timer().ok().map(Arc::new), waker }
    }

    /// Makes the loop run a turn at `time` at the latest. It replaces the time of an earlier call.
    pub fn set(&self, time: Instant) {
        let delay = time - crate::clock::get_instant();
        if delay.is_zero() || self.timer.as_ref().is_none_or(|timer| start_timer(timer, delay).is_err()) {
            self.waker.wake();
        }
    }

    pub(crate) fn get_descriptor(&self) -> Option<BorrowedFd<'_>> {
        self.timer.as_ref().map(|timer| timer.as_fd())
    }

    /// Clears the descriptor's readiness.
    pub(crate) fn reset(&self) {
        if let Some(mut timer) = self.timer.as_deref() {
            // It fails only if another thread has set a new time since.
            let _ = timer.read(&mut [0; 8]);
        }
    }
}

#[cfg(target_os = "linux")]
fn create_timer() -> io::Result<File> {
    use std::os::fd::FromRawFd;
    // SAFETY: the call takes no pointer.
    let descriptor = unsafe { libc::timerfd_create(libc::CLOCK_BOOTTIME, libc::TFD_NONBLOCK | libc::TFD_CLOEXEC) };
    crate::system::check_result(descriptor)?;
    // SAFETY: the descriptor is open, and nothing else owns it.
    Ok(unsafe { File::from_raw_fd(descriptor) })
}

#[cfg(target_os = "linux")]
fn start_timer(timer: &File, delay: std::time::Duration) -> io::Result<()> {
    use std::os::fd::AsRawFd;
    let setting = libc::itimerspec {
        it_interval: libc::timespec { tv_sec: 0, tv_nsec: 0 },
        it_value: libc::timespec { tv_sec: delay.as_secs() as _, tv_nsec: delay.subsec_nanos() as _ },
    };
    // SAFETY: `setting` is valid for reads, and the old value is not requested.
    let result = unsafe { libc::timerfd_settime(timer.as_raw_fd(), 0, &setting, std::ptr::null_mut()) };
    crate::system::check_result(result).map(drop)
}

#[cfg(not(target_os = "linux"))]
fn create_timer() -> io::Result<File> {
    Err(io::ErrorKind::Unsupported.into())
}

#[cfg(not(target_os = "linux"))]
fn start_timer(_timer: &File, _delay: std::time::Duration) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}
