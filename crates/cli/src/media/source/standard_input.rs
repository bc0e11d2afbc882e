//! The bytes of `--input -`.

use std::fs::File;
use std::io::{self, Read};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use blindrelay_net::Blocking;
use tokio::sync::mpsc;

/// The capacity of a pipe.
const CHUNK_LENGTH: usize = 64 << 10;
/// A full pipe holds less than its capacity if its first page is partly filled.
const MIN_FULL_PIPE_LENGTH: usize = CHUNK_LENGTH - 4096;
/// An input that has not been empty for this long may have blocked the producer, which then has a backlog of its own.
const BACKLOG_DELAY: Duration = Duration::from_millis(250);
/// How often an idle input is seen to be empty.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Such a producer is assumed to write its backlog in half the time for which it was blocked, within these limits.
const CATCH_UP_DURATION: Duration = Duration::from_secs(1);
pub const MAX_CATCH_UP_DURATION: Duration = Duration::from_secs(5);

/// Reads standard input on a thread, at most two chunks ahead.
pub struct StandardInput {
    file: Arc<File>,
    /// Each chunk with the last time before its read at which the input was empty.
    chunks: mpsc::Receiver<(Instant, io::Result<Vec<u8>>)>,
    /// The reads that have begun and whose result is not yet taken. The read that finds the end stays counted.
    pending_count: Arc<AtomicUsize>,
    catch_up_end: Instant,
    was_chunk_delayed: bool,
}

impl StandardInput {
    pub fn start(descriptor: impl AsFd) -> io::Result<Self> {
        let (sender, chunks) = mpsc::channel(1);
        let file = Arc::new(File::from(descriptor.as_fd().try_clone_to_owned()?));
        let pending_count = Arc::new(AtomicUsize::new(0));
        let input = Self {
            file: file.clone(),
            chunks,
            pending_count: pending_count.clone(),
            catch_up_end: Instant::now(),
            was_chunk_delayed: true,
        };
        std::thread::Builder::new().name("blindrelay-input".into()).spawn(move || {
            let (mut reader, mut buffer) = (Blocking(&*file), vec![0; CHUNK_LENGTH]);
            let mut empty_time = Instant::now();
            loop {
                // The clock is read before each poll, since the process may be suspended during it.
                let (mut poll_time, mut timeout) = (Instant::now(), Duration::ZERO);
                while !reader.poll_readable(Some(timeout)) {
                    (empty_time, poll_time, timeout) = (poll_time, Instant::now(), POLL_INTERVAL);
                }
                pending_count.fetch_add(1, Ordering::SeqCst);
                let result = reader.read(&mut buffer).map(|length| buffer[..length].to_vec());
                if result.as_ref().is_ok_and(Vec::is_empty) || sender.blocking_send((empty_time, result)).is_err() {
                    return;
                }
            }
        })?;
        Ok(input)
    }

    /// Returns the next bytes, or `None` at the end of the input. It is cancel safe.
    pub async fn read_chunk(&mut self) -> io::Result<Option<Vec<u8>>> {
        let Some((empty_time, result)) = self.chunks.recv().await else { return Ok(None) };
        self.pending_count.fetch_sub(1, Ordering::SeqCst);
        self.was_chunk_delayed = result.as_ref().is_ok_and(|chunk| chunk.len() >= MIN_FULL_PIPE_LENGTH);
        if empty_time.elapsed() >= BACKLOG_DELAY {
            self.was_chunk_delayed = true;
            self.record_blocked_producer(empty_time.elapsed());
        }
        result.map(Some)
    }

    /// Records that the producer may have been blocked for `duration` until now.
    pub fn record_blocked_producer(&mut self, duration: Duration) {
        let catch_up_duration = (duration / 2).clamp(CATCH_UP_DURATION, MAX_CATCH_UP_DURATION);
        self.catch_up_end = self.catch_up_end.max(Instant::now() + catch_up_duration);
    }

    /// Returns whether the producer is ahead of the reader, as a file is and a live encoder is not.
    pub fn is_waiting(&self) -> bool {
        self.was_chunk_delayed
    }

    pub fn is_regular_file(&self) -> bool {
        self.file.metadata().is_ok_and(|metadata| metadata.is_file())
    }

    pub fn has_unread_bytes(&self) -> bool {
        // Bytes are counted before they leave the descriptor, so this order misses none.
        Blocking(&*self.file).poll_readable(Some(Duration::ZERO)) || self.pending_count.load(Ordering::SeqCst) > 0
    }

    /// Returns whether later chunks may contain bytes that were produced before this call.
    pub fn has_backlog(&self) -> bool {
        self.has_unread_bytes() || Instant::now() < self.catch_up_end
    }
}

#[tokio::test]
async fn input_that_was_never_empty_has_a_backlog_although_no_chunk_waited_long() {
    use std::io::{Seek, Write};

    const CHUNK_COUNT: usize = 40;
    let mut file = tempfile::tempfile().unwrap();
    file.write_all(&vec![0; CHUNK_COUNT * CHUNK_LENGTH]).unwrap();
    file.rewind().unwrap();
    let mut input = StandardInput::start(file).unwrap();
    let start = Instant::now();
    for _ in 0..CHUNK_COUNT {
        input.read_chunk().await.unwrap();
        tokio::time::sleep(BACKLOG_DELAY / 20).await;
    }
    assert!(input.catch_up_end >= start + CATCH_UP_DURATION);
}
