//! Which errors of the operating system are worth a retry.

use std::io;

use libc::{EADDRINUSE, EAGAIN, EINTR, EIO, EMFILE, ENFILE, ENOBUFS, ENOMEM, ENOTCONN, ESTALE, ETIMEDOUT};

/// Returns whether `error` reports a shortage or a failing device, and so says nothing about the arguments of the call.
pub fn is_transient_error(error: &io::Error) -> bool {
    let codes = [EADDRINUSE, EAGAIN, EINTR, EIO, EMFILE, ENFILE, ENOBUFS, ENOMEM, ENOTCONN, ESTALE, ETIMEDOUT];
    error.raw_os_error().is_some_and(|code| codes.contains(&code))
}
