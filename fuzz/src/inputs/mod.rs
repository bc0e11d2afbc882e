//! Targets whose input goes directly to a parser.

pub mod binary;
pub mod bundle_chain;
pub mod codec_strings;
pub mod gateway;
pub mod manifests;
pub mod mpegts;
pub mod quic;
pub mod text;
pub mod timed_text;
