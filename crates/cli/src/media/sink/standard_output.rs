//! The bytes of `--output -`.

use std::cell::RefCell;
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use blindrelay_net::Blocking;
use nix::libc::PIPE_BUF;
use tokio::sync::{Notify, mpsc, oneshot};

use crate::media::totals::Totals;
use crate::output::format_count;

/// Whole frames, and the offset at which each ends.
pub struct Chunk {
    pub bytes: Vec<u8>,
    pub frame_ends: Vec<usize>,
}

#[derive(Default)]
struct Progress {
    /// The frames that were passed to the output and are not written whole.
    pending_count: AtomicU64,
    is_aborted: AtomicBool,
}

/// Writes standard output on a thread, at most two chunks behind, so that a stalled reader delays no signal.
pub struct StandardOutput {
    pub abort_request: Arc<Notify>,
    chunks: mpsc::Sender<Chunk>,
    result: oneshot::Receiver<io::Result<()>>,
    progress: Arc<Progress>,
}

impl StandardOutput {
    pub fn start() -> io::Result<Self> {
        // `Stdout` would split each chunk at its last line break.
        let mut writer = Blocking(File::from(io::stdout().as_fd().try_clone_to_owned()?));
        let (chunks, mut receiver) = mpsc::channel(1);
        let (result_sender, result) = oneshot::channel();
        let output = Self { abort_request: Arc::default(), chunks, result, progress: Arc::default() };
        let progress = output.progress.clone();
        std::thread::Builder::new().name("blindrelay-output".into()).spawn(move || {
            let mut chunks = std::iter::from_fn(|| receiver.blocking_recv());
            let _ = result_sender.send(chunks.try_for_each(|chunk| progress.write_frames(&mut writer, &chunk)));
        })?;
        Ok(output)
    }

    /// Queues `chunk`, or returns the error of an earlier write. After an abort it only counts the frames.
    pub async fn write_chunk(&mut self, chunk: Chunk, totals: &RefCell<Totals>) -> io::Result<()> {
        self.progress.pending_count.fetch_add(chunk.frame_ends.len() as u64, Ordering::SeqCst);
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
    fn write_frames(&self, writer: &mut impl Write, chunk: &Chunk) -> io::Result<()> {
        let (mut start, mut frame_ends) = (0, &chunk.frame_ends[..]);
        while !frame_ends.is_empty() && !self.is_aborted.load(Ordering::SeqCst) {
            let frame_count = frame_ends.partition_point(|end| end - start <= PIPE_BUF).max(1);
            let end = frame_ends[frame_count - 1];
            writer.write_all(&chunk.bytes[start..end])?;
            self.pending_count.fetch_sub(frame_count as u64, Ordering::SeqCst);
            (start, frame_ends) = (end, &frame_ends[frame_count..]);
        }
        Ok(())
    }

    /// Adds the pending frames to `totals`. Returns the writer's `result`, or else an error if there are any.
    fn count_unwritten_frames(&self, result: io::Result<()>, totals: &RefCell<Totals>) -> io::Result<()> {
        let frame_count = self.pending_count.load(Ordering::SeqCst);
        totals.borrow_mut().unwritten_frame_count += frame_count;
        if result.is_err() || frame_count == 0 {
            return result;
        }
        let frames = format_count(frame_count as usize, "frame");
        Err(io::Error::other(format!("standard output is truncated: its reader did not take the last {frames}")))
    }
}
