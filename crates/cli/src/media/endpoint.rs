//! The values of `--input` and `--output`.

use std::net::SocketAddr;

/// Where frames come from or go to.
#[derive(Clone, Copy, Debug)]
pub enum MediaEndpoint {
    /// Synthetic media as an input, and nowhere as an output.
    Internal,
    /// Standard input or output.
    Standard,
    Udp(SocketAddr),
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
