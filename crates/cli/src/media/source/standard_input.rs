//! The bytes of `--input -`.

use std::io::{self, Read};

use blindrelay_net::Blocking;
use tokio::sync::mpsc;

/// The capacity of a pipe.
const CHUNK_LENGTH: usize = 64 << 10;

/// Reads standard input on a thread, at most two chunks ahead.
pub struct StandardInput(mpsc::Receiver<io::Result<Vec<u8>>>);

impl StandardInput {
    pub fn start() -> io::Result<Self> {
        let (sender, receiver) = mpsc::channel(1);
        std::thread::Builder::new().name("blindrelay-input".into()).spawn(move || {
            let mut buffer = vec![0; CHUNK_LENGTH];
            loop {
                let result = Blocking(io::stdin()).read(&mut buffer).map(|length| buffer[..length].to_vec());
                if result.as_ref().is_ok_and(Vec::is_empty) || sender.blocking_send(result).is_err() {
                    return;
                }
            }
        })?;
        Ok(Self(receiver))
    }

    /// Returns the next bytes, or `None` at the end of the input. It is cancel safe.
    pub async fn read_chunk(&mut self) -> io::Result<Option<Vec<u8>>> {
        self.0.recv().await.transpose()
    }
}
