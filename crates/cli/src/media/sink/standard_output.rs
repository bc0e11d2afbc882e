//! The bytes of `--output -`.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsFd;

use blindrelay_net::Blocking;
use tokio::sync::{mpsc, oneshot};

/// Writes standard output on a thread, at most two chunks behind, so that a stalled reader delays no signal.
pub struct StandardOutput {
    chunks: mpsc::Sender<Vec<u8>>,
    result: oneshot::Receiver<io::Result<()>>,
}

impl StandardOutput {
    pub fn start() -> io::Result<Self> {
        // `Stdout` would split each chunk at its last line break.
        let mut writer = Blocking(File::from(io::stdout().as_fd().try_clone_to_owned()?));
        let (chunks, mut receiver) = mpsc::channel::<Vec<u8>>(1);
        let (result_sender, result) = oneshot::channel();
        std::thread::Builder::new().name("blindrelay-output".into()).spawn(move || {
            let mut chunks = std::iter::from_fn(|| receiver.blocking_recv());
            let _ = result_sender.send(chunks.try_for_each(|chunk| writer.write_all(&chunk)));
        })?;
        Ok(Self { chunks, result })
    }

    /// Queues `chunk`, or returns the error of an earlier write.
    pub async fn write_chunk(&mut self, chunk: Vec<u8>) -> io::Result<()> {
        match self.chunks.send(chunk).await {
            Ok(()) => Ok(()),
            Err(_) => (&mut self.result).await.map_err(io::Error::other)?,
        }
    }

    /// Waits until every chunk is written.
    pub async fn close(self) -> io::Result<()> {
        drop(self.chunks);
        self.result.await.map_err(io::Error::other)?
    }
}
