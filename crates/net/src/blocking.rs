//! Blocking reads and writes on a descriptor that another process may have made non-blocking.

use std::io::{self, Read, Write};
use std::os::fd::AsFd;
use std::time::Duration;

use crate::system::poll_descriptors;

/// Waits where `T` would fail with [`io::ErrorKind::WouldBlock`].
///
/// A parent process shares the `O_NONBLOCK` flag of the standard streams with its child, so the child must neither
/// rely on the flag nor change it.
#[derive(Debug)]
pub struct Blocking<T>(pub T);

impl<T: AsFd> Blocking<T> {
    /// Waits for at most `timeout`, and returns whether a read would return at once.
    pub fn poll_readable(&self, timeout: Option<Duration>) -> bool {
        poll_descriptors([self.0.as_fd()], libc::POLLIN, timeout) == [true]
    }

    fn retry<R>(&mut self, events: libc::c_short, mut operation: impl FnMut(&mut T) -> io::Result<R>) -> io::Result<R> {
        loop {
            match operation(&mut self.0) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    poll_descriptors([self.0.as_fd()], events, None);
                }
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                result => return result,
            }
        }
    }
}

impl<T: AsFd + Read> Read for Blocking<T> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.retry(libc::POLLIN, |reader| reader.read(buffer))
    }
}

impl<T: AsFd + Write> Write for Blocking<T> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.retry(libc::POLLOUT, |writer| writer.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.retry(libc::POLLOUT, Write::flush)
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::net::UnixStream;

    use super::*;

    #[test]
    fn transfer_between_non_blocking_descriptors_is_complete() {
        let (reader, writer) = UnixStream::pair().unwrap();
        reader.set_nonblocking(true).unwrap();
        writer.set_nonblocking(true).unwrap();
        let thread = std::thread::spawn(move || Blocking(writer).write_all(&vec![7; 8 << 20]));
        assert_eq!(io::copy(&mut Blocking(reader), &mut io::sink()).unwrap(), 8 << 20);
        thread.join().unwrap().unwrap();
    }
}
