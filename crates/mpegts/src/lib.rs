//! Turns an MPEG transport stream (ISO/IEC 13818-1) into frames and back. It does no I/O and decodes no media.
//!
//! A [`Demultiplexer`] yields one [`AccessUnit`] for each picture and audio packet. Its payload, presentation time and
//! [`CodecParameters`] travel inside a frame's ciphertext, and a [`Multiplexer`] makes a playable stream of whichever
//! units arrive. `docs/protocol-e2ee.md` specifies the frames.

#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

mod audio;
mod demultiplexer;
mod detector;
mod multiplexer;
mod order_count;
mod program_config;
mod references;
mod start_code;
mod unit;
mod video;

pub use audio::ADTS_SAMPLE_RATES;
pub use demultiplexer::{Demultiplexer, DemultiplexerStats};
pub use detector::{DatagramDetector, is_stream_start};
pub use multiplexer::Multiplexer;
pub use program_config::ProgramConfig;
pub use unit::{AccessUnit, AudioCodec, CodecParameters, Picture, PictureFilter, Program, VideoCodec};

/// The length of a transport stream packet.
pub const PACKET_LENGTH: usize = 188;
/// The first byte of every packet.
pub const SYNC_BYTE: u8 = 0x47;

/// The rate of a transport stream's timestamps.
const TICKS_PER_SECOND: u64 = 90_000;
/// Timestamps have 33 bits.
const TIMESTAMP_MODULUS: u64 = 1 << 33;

fn convert_to_microseconds(ticks: u64) -> u64 {
    (u128::from(ticks) * 1_000_000 / u128::from(TICKS_PER_SECOND)) as u64
}

/// Inverts `convert_to_microseconds` exactly.
fn convert_to_ticks(microseconds: u64) -> u64 {
    (u128::from(microseconds) * u128::from(TICKS_PER_SECOND)).div_ceil(1_000_000) as u64
}
