//! The part of HTTP/3 that opens one WebTransport session.
//!
//! The server has one resource, so its response depends on nothing in the request, and it parses none of the client's
//! streams. The settings allow no dynamic header table, which would need acknowledgements.

use wtransport_proto::frame::Frame;
use wtransport_proto::session::SessionResponse;
use wtransport_proto::stream_header::StreamHeader;

use crate::frame::write_varints;

/// HTTP/3's error code for a close without an error.
pub const NO_ERROR: u32 = 0x100;
/// A connection carries one session, on the client's first stream. Each datagram starts with that stream's index.
pub const SESSION_STREAM_INDEX: u8 = 0;
pub const SESSION_STREAM_ID: u64 = 0;
/// The server's first unidirectional stream.
pub const SERVER_CONTROL_STREAM_ID: u64 = 3;

/// The IDs and values of the server's settings. `wtransport_proto` would write them in another order each time.
///
/// Chromium and Firefox need the setting of draft 2, and Safari that of draft 7. Safari has been reported to cancel its
/// request if those of later drafts accompany them. See `journal/browser-carrier.md`.
const SETTINGS: [[u64; 2]; 6] = [
    [0x01, 0],        // QPACK_MAX_TABLE_CAPACITY
    [0x07, 0],        // QPACK_BLOCKED_STREAMS
    [0x08, 1],        // ENABLE_CONNECT_PROTOCOL
    [0x33, 1],        // H3_DATAGRAM
    [0x2b60_3742, 1], // ENABLE_WEBTRANSPORT of draft 2
    [0xc671_706a, 1], // WEBTRANSPORT_MAX_SESSIONS of draft 7
];

/// Returns the content of the server's control stream.
pub fn encode_control_stream() -> Vec<u8> {
    let (mut bytes, mut settings) = (Vec::new(), Vec::new());
    write_varints(&mut settings, SETTINGS.as_flattened());
    StreamHeader::new_control().write(&mut bytes).expect("a vector grows");
    Frame::new_settings(settings.into()).write(&mut bytes).expect("a vector grows");
    bytes
}

/// Returns the response that accepts a session.
pub fn encode_response() -> Vec<u8> {
    let mut bytes = Vec::new();
    SessionResponse::ok().headers().generate_frame().write(&mut bytes).expect("a vector grows");
    bytes
}

/// The handoff repeats both streams, and data at one offset must not change (RFC 9000, section 2.2).
#[test]
fn repeated_stream_data_has_the_same_bytes() {
    for _ in 0..20 {
        assert_eq!((encode_control_stream(), encode_response()), (encode_control_stream(), encode_response()));
    }
}
