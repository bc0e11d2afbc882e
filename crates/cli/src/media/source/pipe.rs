//! The bytes of standard input, or of a command's standard output.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, Read};
use std::os::fd::OwnedFd;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use blindrelay_net::Blocking;
use tokio::sync::mpsc;

/// The default capacity of a pipe.
const CHUNK_LENGTH: usize = 64 << 10;
/// More than the kernel buffers for a pipe or a socket. A producer without pacing never lets it become empty.
const MAX_BUFFERED_LENGTH: usize = 16 << 20;
/// How often an idle descriptor is seen to be empty.
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The result of one read.
pub struct Chunk {
    pub bytes: Vec<u8>,
    /// No byte was written before this time, also if this process was suspended before the read.
    pub arrival_time: Instant,
}

/// What a producer of bytes or datagrams supplies.
pub enum ProducerEvent {
    Bytes(Chunk),
    Datagram(Chunk),
    /// The next bytes start a new stream.
    Restart,
    End,
}

struct SharedFile {
    file: File,
    /// Is held from a read until its chunk is queued, so each byte is either in the queue or in the kernel.
    read_lock: Mutex<()>,
}

impl SharedFile {
    fn is_readable(&self) -> bool {
        Blocking(&self.file).poll_readable(Some(Duration::ZERO))
    }

    /// Advances `empty_time` to the last time at which the descriptor is known to have been empty.
    fn wait_until_readable(&self, empty_time: &mut Instant) {
        // The clock is read before each poll, since the process may be suspended during it.
        let (mut poll_time, mut timeout) = (Instant::now(), Duration::ZERO);
        while !Blocking(&self.file).poll_readable(Some(timeout)) {
            *empty_time = (poll_time + timeout).min(Instant::now());
            (poll_time, timeout) = (Instant::now(), POLL_INTERVAL);
        }
    }

    /// Returns `None` at the end of the file.
    fn read_bytes<'a>(&self, buffer: &'a mut [u8]) -> io::Result<Option<&'a [u8]>> {
        let length = Blocking(&self.file).read(buffer)?;
        Ok((length > 0).then(|| &buffer[..length]))
    }
}

/// Reads a descriptor on a thread.
pub struct PipeReader {
    shared: Arc<SharedFile>,
    chunks: mpsc::Receiver<io::Result<Chunk>>,
    /// What [`read_ahead`](Self::read_ahead) has taken from `chunks`.
    earlier_chunks: VecDeque<io::Result<Chunk>>,
}

impl PipeReader {
    /// The producer is blocked once `max_chunk_count` chunks are queued.
    pub fn start(descriptor: OwnedFd, max_chunk_count: usize) -> io::Result<Self> {
        let (sender, chunks) = mpsc::channel(max_chunk_count);
        let shared = Arc::new(SharedFile { file: descriptor.into(), read_lock: Mutex::default() });
        let reader = Self { shared: shared.clone(), chunks, earlier_chunks: VecDeque::new() };
        let runtime = tokio::runtime::Handle::current();
        std::thread::Builder::new().name("blindrelay-input".into()).spawn(move || {
            let (mut buffer, mut empty_time) = (vec![0; CHUNK_LENGTH], Instant::now());
            while let Ok(permit) = runtime.block_on(sender.reserve()) {
                shared.wait_until_readable(&mut empty_time);
                let _guard = shared.read_lock.lock();
                // `drain_backlog` may have taken the bytes.
                if shared.is_readable() {
                    let Some(result) = shared.read_bytes(&mut buffer).transpose() else { return };
                    permit.send(result.map(|bytes| Chunk { bytes: bytes.to_vec(), arrival_time: empty_time }));
                }
            }
        })?;
        Ok(reader)
    }

    /// Returns the next chunk, or `None` at the end of the input.
    pub fn poll_chunk(&mut self, context: &mut Context<'_>) -> Poll<io::Result<Option<Chunk>>> {
        match self.earlier_chunks.pop_front() {
            Some(chunk) => Poll::Ready(chunk.map(Some)),
            None => self.chunks.poll_recv(context).map(Option::transpose),
        }
    }

    /// Keeps the queued chunks, and makes room for as many more.
    pub fn read_ahead(&mut self) {
        let chunk_count = self.chunks.len();
        self.earlier_chunks.extend(std::iter::from_fn(|| self.chunks.try_recv().ok()).take(chunk_count));
    }

    /// Passes every byte that the producer has written before this call to `handle_bytes`.
    pub fn drain_backlog<E: From<io::Error>>(
        &mut self,
        handle_bytes: impl FnMut(&[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        self.drain_until(None, handle_bytes)
    }

    /// Like [`drain_backlog`](Self::drain_backlog), but stops at the first chunk that was written after `end`.
    pub fn drain_until<E: From<io::Error>>(
        &mut self,
        end: Option<Instant>,
        mut handle_bytes: impl FnMut(&[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        let _guard = self.shared.read_lock.lock();
        while let Some(chunk) = self.earlier_chunks.pop_front().or_else(|| self.chunks.try_recv().ok()) {
            let chunk = chunk?;
            if end.is_some_and(|end| chunk.arrival_time > end) {
                self.earlier_chunks.push_front(Ok(chunk));
                return Ok(());
            }
            handle_bytes(&chunk.bytes)?;
        }
        let (mut buffer, mut length) = (vec![0; CHUNK_LENGTH], 0);
        while length < MAX_BUFFERED_LENGTH
            && self.shared.is_readable()
            && let Some(bytes) = self.shared.read_bytes(&mut buffer)?
        {
            length += bytes.len();
            handle_bytes(bytes)?;
        }
        Ok(())
    }

    /// Discards the queued chunks, and returns whether the input has ended.
    pub fn discard_chunks(&mut self) -> bool {
        while self.chunks.try_recv().is_ok() {}
        self.chunks.is_closed()
    }
}

#[tokio::test]
async fn backlog_includes_the_queue_and_the_kernel_buffer() {
    use std::io::Write;

    let (descriptor, mut writer) = io::pipe().unwrap();
    let mut reader = PipeReader::start(descriptor.into(), 1).unwrap();
    for write_count in (1..20).cycle().take(2000) {
        let expected = Vec::from_iter(0..write_count);
        expected.iter().for_each(|byte| writer.write_all(&[*byte]).unwrap());
        let mut backlog = Vec::new();
        reader.drain_backlog(|bytes| backlog.write_all(bytes)).unwrap();
        assert_eq!(backlog, expected);
    }
}

#[tokio::test]
async fn read_ahead_unblocks_the_producer_and_keeps_the_order() {
    use std::io::Write;

    let (descriptor, mut writer) = io::pipe().unwrap();
    let mut reader = PipeReader::start(descriptor.into(), 1).unwrap();
    let expected = Vec::from_iter((0..CHUNK_LENGTH * 8).map(|index| (index % 251) as u8));
    let bytes = expected.clone();
    let producer = std::thread::spawn(move || writer.write_all(&bytes).unwrap());
    while !producer.is_finished() {
        reader.read_ahead();
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    let mut actual = std::future::poll_fn(|context| reader.poll_chunk(context)).await.unwrap().unwrap().bytes;
    reader.drain_backlog(|bytes| actual.write_all(bytes)).unwrap();
    assert!(actual == expected);
}
