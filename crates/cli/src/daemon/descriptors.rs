//! How many file descriptors a server may give to its clients.

use blindrelay_net::process::raise_descriptor_limit;

/// The descriptors that remain for the metrics server and for files.
const RESERVED_DESCRIPTOR_COUNT: usize = 128;

/// Raises the limit of open files as far as it goes, and returns the part of it that clients may use.
pub fn count_client_descriptors() -> std::io::Result<usize> {
    Ok(raise_descriptor_limit()?.saturating_sub(RESERVED_DESCRIPTOR_COUNT))
}
