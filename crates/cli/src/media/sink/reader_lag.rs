//! Whether the process that reads standard output keeps up with it.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileTypeExt;
use std::time::{Duration, Instant};

/// The reader's progress is checked at this interval, so the output of at most two intervals is beyond recall.
const CHECK_INTERVAL: Duration = Duration::from_millis(50);

pub struct ReaderLag {
    /// `None` for a socket, whose unread bytes are unknown.
    pipe: Option<File>,
    /// When the reader was last not behind, and the length of the output then.
    check_time: Instant,
    check_length: u64,
}

impl ReaderLag {
    /// Returns `None` unless `output` is a pipe or a socket.
    pub fn open(output: &File) -> io::Result<Option<Self>> {
        let file_type = output.metadata()?.file_type();
        let pipe = file_type.is_fifo().then(|| output.try_clone()).transpose()?;
        let has_reader = file_type.is_fifo() || file_type.is_socket();
        Ok(has_reader.then(|| Self { pipe, check_time: Instant::now(), check_length: 0 }))
    }

    /// Returns whether the reader lacks output from before the previous check. The output has `queued_length` bytes, of
    /// which the kernel has taken `written_length`.
    pub fn is_reader_behind(&mut self, now: Instant, queued_length: u64, written_length: u64) -> bool {
        if now < self.check_time + CHECK_INTERVAL {
            return false;
        }
        let unread_length = self.pipe.as_ref().map_or(0, count_unread_bytes);
        // After a pause of the input, no recent write can explain an unread byte.
        let is_after_pause = now >= self.check_time + 3 * CHECK_INTERVAL;
        let expected_length = if is_after_pause { queued_length } else { self.check_length };
        let is_behind = written_length.saturating_sub(unread_length) < expected_length;
        if !is_behind {
            (self.check_time, self.check_length) = (now, queued_length);
        }
        is_behind
    }
}

/// Returns 0 if the reader has closed `pipe`, so that the next write reports that.
fn count_unread_bytes(pipe: &File) -> u64 {
    // The write end of a pipe has no event for input but that error.
    let is_closed = || blindrelay_net::Blocking(pipe).poll_readable(Some(Duration::ZERO));
    rustix::io::ioctl_fionread(pipe).ok().filter(|length| *length > 0 && !is_closed()).unwrap_or(0)
}
