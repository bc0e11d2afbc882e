//! A connection up to its ClientHello. Reading that is cheap, so the listener can choose which handshakes run first.

use std::io::{ErrorKind, Read, Write};
use std::sync::Arc;

use rustls::server::{Accepted, AcceptedAlert, Acceptor};

use super::stream::Stream;

/// The client has closed the connection, or has sent something that TLS refuses.
pub struct HelloFailed;

pub struct HelloReader<S> {
    stream: S,
    config: Arc<rustls::ServerConfig>,
    acceptor: Acceptor,
    hello: Option<Accepted>,
}

impl<S: Read + Write> HelloReader<S> {
    pub fn new(stream: S, config: Arc<rustls::ServerConfig>) -> Self {
        Self { stream, config, acceptor: Acceptor::default(), hello: None }
    }

    pub fn has_hello(&self) -> bool {
        self.hello.is_some()
    }

    /// Reads until the ClientHello is complete or the stream would block, and returns the number of bytes.
    /// rustls refuses a ClientHello of over 64 KiB.
    pub fn read_hello(&mut self) -> (usize, Result<(), HelloFailed>) {
        let mut read_length = 0;
        while self.hello.is_none() {
            match self.acceptor.read_tls(&mut self.stream) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Ok(0) | Err(_) => return (read_length, Err(HelloFailed)),
                Ok(length) => read_length += length,
            }
            match self.acceptor.accept() {
                Ok(hello) => self.hello = hello,
                Err((_, alert)) => return (read_length, Err(send_alert(alert, &mut self.stream))),
            }
        }
        (read_length, Ok(()))
    }

    /// Runs the key exchange and signs it, which is the expensive part of a handshake.
    pub fn answer_hello(mut self) -> Result<Stream<S>, HelloFailed> {
        let result = self.hello.ok_or(HelloFailed)?.into_connection(self.config);
        let tls = result.map_err(|(_, alert)| send_alert(alert, &mut self.stream))?;
        Ok(Stream::new(self.stream, Some(tls)))
    }
}

/// The alert tells the client why its handshake has failed.
fn send_alert(mut alert: AcceptedAlert, stream: &mut impl Write) -> HelloFailed {
    let _ = alert.write_all(stream);
    HelloFailed
}
