//! Targets whose input goes directly to a parser.

pub mod binary;
pub mod bundle_chain;
pub mod gateway;
pub mod manifests;
pub mod mpegts;
pub mod text;
