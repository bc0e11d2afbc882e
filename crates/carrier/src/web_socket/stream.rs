//! The bytes beneath a WebSocket: optional TLS on the driver's non-blocking stream.

use std::io::{self, ErrorKind, Read, Write};

use rustls::ServerConnection;

/// The answer to a request that opens no WebSocket (RFC 6455, sections 4.2.1 and 4.4).
const REFUSAL: &[u8] = b"HTTP/1.1 426 Upgrade Required\r\nUpgrade: websocket\r\nConnection: Upgrade, close\r\n\
    Sec-WebSocket-Version: 13\r\nContent-Length: 0\r\n\r\n";

/// Dropping it refuses an unanswered request and ends TLS, as far as `S` takes those bytes at once.
pub struct Stream<S: Write> {
    inner: S,
    tls: Option<Box<ServerConnection>>,
    /// Reads report `WouldBlock` once they have taken this many bytes from `inner`, so that no client holds the thread.
    pub read_budget: usize,
    /// The bytes from `inner` since the owner last took this count.
    pub read_length: usize,
    has_request: bool,
    has_response: bool,
}

impl<S: Write> Stream<S> {
    pub fn new(inner: S, tls: Option<ServerConnection>) -> Self {
        Self { inner, tls: tls.map(Box::new), read_budget: 0, read_length: 0, has_request: false, has_response: false }
    }
}

/// tungstenite drops the stream of a failed handshake without a response.
impl<S: Write> Drop for Stream<S> {
    fn drop(&mut self) {
        if self.has_request && !self.has_response {
            let _ = self.write(REFUSAL);
        }
        self.tls.iter_mut().for_each(|tls| tls.send_close_notify());
        let _ = self.flush();
    }
}

impl<S: Read + Write> Read for Stream<S> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.read_plaintext(buffer).inspect(|length| self.has_request |= *length > 0)
    }
}

impl<S: Read + Write> Stream<S> {
    fn read_plaintext(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            match self.tls.as_mut().map(|tls| tls.reader().read(buffer)) {
                Some(Err(error)) if error.kind() == ErrorKind::WouldBlock => {}
                Some(result) => return result,
                None => {}
            }
            if self.read_budget == 0 {
                return Err(ErrorKind::WouldBlock.into());
            }
            let length = match &mut self.tls {
                Some(tls) => tls.read_tls(&mut self.inner)?,
                None => self.inner.read(buffer)?,
            };
            self.read_budget = self.read_budget.saturating_sub(length);
            self.read_length += length;
            let Some(tls) = self.tls.as_mut().filter(|_| length > 0) else { return Ok(length) };
            if let Err(error) = tls.process_new_packets() {
                // The alert tells the client why its handshake has failed.
                let _ = self.flush();
                return Err(io::Error::new(ErrorKind::InvalidData, error));
            }
        }
    }
}

impl<S: Write> Write for Stream<S> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        // Records that the stream has refused go first. Meanwhile `bytes` wait in the session's bounded queue.
        self.has_response = true;
        self.flush()?;
        match &mut self.tls {
            Some(tls) => tls.writer().write(bytes),
            None => self.inner.write(bytes),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        while let Some(tls) = self.tls.as_mut().filter(|tls| tls.wants_write()) {
            if tls.write_tls(&mut self.inner)? == 0 {
                return Err(ErrorKind::WriteZero.into());
            }
        }
        self.inner.flush()
    }
}
