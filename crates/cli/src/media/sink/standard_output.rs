//! The bytes of `--output -`.

use std::cell::RefCell;
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Instant;

use blindrelay_net::Blocking;
use nix::libc::PIPE_BUF;
use tokio::sync::{Notify, mpsc, oneshot};

use super::reader_lag::ReaderLag;
use crate::media::totals::Totals;
use crate::output::format_count;
use crate::receipt::{Receipt, issue_receipts};

pub struct ChunkFrame {
    /// The offset in the chunk at which the frame ends.
    end: usize,
    pub receipt: Option<Receipt>,
}

/// Whole frames.
#[derive(Default)]
pub struct Chunk {
    pub bytes: Vec<u8>,
    pub frames: Vec<ChunkFrame>,
}

impl Chunk {
    /// Records that `bytes` ends with a frame.
    pub fn end_frame(&mut self, receipt: Option<Receipt>) {
        self.frames.push(ChunkFrame { end: self.bytes.len(), receipt });
    }

    pub fn count_reliable_frames(&self) -> u64 {
        count_receipts(&self.frames)
    }
}

fn count_receipts(frames: &[ChunkFrame]) -> u64 {
    frames.iter().filter(|frame| frame.receipt.is_some()).count() as u64
}

#[derive(Default)]
struct Progress {
    /// The frames that were passed to the output and are not written whole.
    pending_count: AtomicU64,
    /// The part of `pending_count` that is reliable frames.
    pending_reliable_count: AtomicU64,
    written_length: AtomicU64,
    is_aborted: AtomicBool,
}

/// Writes standard output on a thread, at most two chunks behind, so that a stalled reader delays no signal.
pub struct StandardOutput {
    pub abort_request: Arc<Notify>,
    chunks: mpsc::Sender<Chunk>,
    result: oneshot::Receiver<io::Result<()>>,
    progress: Arc<Progress>,
    /// The bytes of all chunks so far.
    queued_length: u64,
    /// `None` for a file, which is a recording and so takes frames of any age.
    reader_lag: Option<ReaderLag>,
}

impl StandardOutput {
    pub fn start() -> io::Result<Self> {
        // `Stdout` would split each chunk at its last line break.
        let mut writer = Blocking(File::from(io::stdout().as_fd().try_clone_to_owned()?));
        let reader_lag = ReaderLag::open(&writer.0)?;
        let (chunks, mut receiver) = mpsc::channel(1);
        let (result_sender, result) = oneshot::channel();
        let output = Self {
            abort_request: Arc::default(),
            chunks,
            result,
            progress: Arc::default(),
            queued_length: 0,
            reader_lag,
        };
        let progress = output.progress.clone();
        std::thread::Builder::new().name("blindrelay-output".into()).spawn(move || {
            let mut chunks = std::iter::from_fn(|| receiver.blocking_recv());
            let _ = result_sender.send(chunks.try_for_each(|chunk| progress.write_frames(&mut writer, chunk)));
        })?;
        Ok(output)
    }

    /// Returns whether another process reads the output as it is written.
    pub fn has_reader(&self) -> bool {
        self.reader_lag.is_some()
    }

    /// Returns whether the reader is behind, and the output has not failed.
    pub fn is_reader_behind(&mut self) -> bool {
        let written_length = self.progress.written_length.load(Ordering::SeqCst);
        let is_behind = |lag: &mut ReaderLag| lag.is_reader_behind(Instant::now(), self.queued_length, written_length);
        self.reader_lag.as_mut().is_some_and(is_behind) && !self.chunks.is_closed()
    }

    pub async fn wait_for_failure(&self) {
        self.chunks.closed().await;
    }

    /// Queues `chunk`, or returns the error of an earlier write. After an abort it only counts the frames.
    pub async fn write_chunk(&mut self, chunk: Chunk, totals: &RefCell<Totals>) -> io::Result<()> {
        self.progress.pending_count.fetch_add(chunk.frames.len() as u64, Ordering::SeqCst);
        self.progress.pending_reliable_count.fetch_add(chunk.count_reliable_frames(), Ordering::SeqCst);
        self.queued_length += chunk.bytes.len() as u64;
        if self.progress.is_aborted.load(Ordering::SeqCst) {
            return Ok(());
        }
        tokio::select! {
            biased;
            result = self.chunks.send(chunk) => if result.is_err() {
                return self.progress.count_unwritten_frames((&mut self.result).await.map_err(io::Error::other)?, totals);
            },
            () = self.abort_request.notified() => self.progress.is_aborted.store(true, Ordering::SeqCst),
        }
        Ok(())
    }

    /// Waits until every frame is written. Otherwise it adds the others to `totals`, and fails.
    pub async fn close(self, totals: &RefCell<Totals>) -> io::Result<()> {
        drop(self.chunks);
        let mut result = Ok(());
        if !self.progress.is_aborted.load(Ordering::SeqCst) {
            tokio::select! {
                thread_result = self.result => result = thread_result.map_err(io::Error::other)?,
                () = self.abort_request.notified() => self.progress.is_aborted.store(true, Ordering::SeqCst),
            }
        }
        self.progress.count_unwritten_frames(result, totals)
    }
}

impl Progress {
    /// Each write is one frame, or frames of at most `PIPE_BUF` bytes, which a pipe takes whole or not at all. So
    /// `pending_count` is exact while a write blocks.
    fn write_frames(&self, writer: &mut impl Write, mut chunk: Chunk) -> io::Result<()> {
        let (mut start, mut remaining_frames) = (0, &mut chunk.frames[..]);
        while !remaining_frames.is_empty() && !self.is_aborted.load(Ordering::SeqCst) {
            let frame_count = remaining_frames.partition_point(|frame| frame.end - start <= PIPE_BUF).max(1);
            let frames;
            (frames, remaining_frames) = remaining_frames.split_at_mut(frame_count);
            let (end, reliable_count) = (frames[frame_count - 1].end, count_receipts(frames));
            let receipts = frames.iter_mut().filter_map(|frame| frame.receipt.take());
            issue_receipts(writer.write_all(&chunk.bytes[start..end]), receipts)?;
            self.pending_count.fetch_sub(frame_count as u64, Ordering::SeqCst);
            self.pending_reliable_count.fetch_sub(reliable_count, Ordering::SeqCst);
            self.written_length.fetch_add((end - start) as u64, Ordering::SeqCst);
            start = end;
        }
        Ok(())
    }

    /// Adds the pending frames to `totals`. Returns the writer's `result`, or else an error if there are any.
    fn count_unwritten_frames(&self, result: io::Result<()>, totals: &RefCell<Totals>) -> io::Result<()> {
        let frame_count = self.pending_count.load(Ordering::SeqCst);
        totals.borrow_mut().unwritten_frame_count += frame_count;
        if let (Err(error), 1..) = (&result, self.pending_reliable_count.load(Ordering::SeqCst)) {
            totals.borrow_mut().reliable_output_error.get_or_insert_with(|| error.to_string());
        }
        if result.is_err() || frame_count == 0 {
            return result;
        }
        let frames = format_count(frame_count as usize, "frame");
        Err(io::Error::other(format!("standard output is truncated: its reader did not take the last {frames}")))
    }
}
