//! The values of `--input` and `--output`.

use std::net::SocketAddr;

use anyhow::Result;
use clap::ValueEnum;

use crate::failure::failure;

/// Where frames come from or go to.
#[derive(Clone, Copy, Debug)]
pub enum MediaEndpoint {
    /// Synthetic media as an input, and nowhere as an output.
    Internal,
    /// Standard input or output.
    Standard,
    Udp(SocketAddr),
}

/// How an input or an output encodes frames.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, ValueEnum)]
pub enum MediaFormat {
    /// MPEG-TS if the media is, and otherwise frames
    #[default]
    Auto,
    /// An MPEG transport stream
    Mpegts,
    /// One frame in each datagram, or length-prefixed frames on a standard stream
    Frames,
}

impl MediaEndpoint {
    /// Fails if the endpoint carries plaintext off this host, unless `is_allowed`. `flag` is the option that allows it.
    pub fn check_loopback(self, is_allowed: bool, flag: &str) -> Result<()> {
        match self {
            Self::Udp(address) if !is_allowed && !address.ip().to_canonical().is_loopback() => Err(failure!(
                InvalidInput,
                "udp://{address} is not a loopback address, and media on it is neither encrypted nor authenticated; \
                 use 127.0.0.1, or {flag} on a network that you trust"
            )),
            _ => Ok(()),
        }
    }
}

pub fn parse_input(text: &str) -> Result<MediaEndpoint, String> {
    parse_endpoint(text, "synthetic")
}

pub fn parse_output(text: &str) -> Result<MediaEndpoint, String> {
    parse_endpoint(text, "none")
}

fn parse_endpoint(text: &str, internal_name: &str) -> Result<MediaEndpoint, String> {
    match text.strip_prefix("udp://").map(str::parse::<SocketAddr>) {
        Some(Ok(address)) if address.port() != 0 => Ok(MediaEndpoint::Udp(address)),
        None if text == "-" => Ok(MediaEndpoint::Standard),
        None if text == internal_name => Ok(MediaEndpoint::Internal),
        _ => Err(format!("expected {internal_name}, - or udp://IP:PORT, such as udp://127.0.0.1:5000")),
    }
}
