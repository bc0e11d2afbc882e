//! The part of HTTP/3 that opens one WebTransport session.
//!
//! The server has one resource, so its response depends on nothing in the request, and it parses none of the client's
//! streams. The settings allow no dynamic header table, which would need acknowledgements.

use wtransport_proto::session::SessionResponse;
use wtransport_proto::settings::Settings;
use wtransport_proto::stream_header::StreamHeader;
use wtransport_proto::varint::VarInt;

/// HTTP/3's error code for a close without an error.
pub const NO_ERROR: u32 = 0x100;
/// A connection carries one session, on the client's first stream. Each datagram starts with that stream's index.
pub const SESSION_STREAM_INDEX: u8 = 0;
pub const SESSION_STREAM_ID: u64 = 0;
/// The server's first unidirectional stream.
pub const SERVER_CONTROL_STREAM_ID: u64 = 3;

/// Returns the content of the server's control stream.
///
/// Chromium and Firefox need the setting of draft 2, and Safari that of draft 7. Safari has been reported to cancel its
/// request if those of later drafts accompany them. See `journal/browser-carrier.md`.
pub fn encode_control_stream() -> Vec<u8> {
    let settings = Settings::builder()
        .qpack_max_table_capacity(VarInt::from_u32(0))
        .qpack_blocked_streams(VarInt::from_u32(0))
        .enable_connect_protocol()
        .enable_webtransport()
        .enable_h3_datagrams()
        .webtransport_max_sessions(VarInt::from_u32(1))
        .build();
    let mut bytes = Vec::new();
    StreamHeader::new_control().write(&mut bytes).expect("a vector grows");
    settings.generate_frame().write(&mut bytes).expect("a vector grows");
    bytes
}

/// Returns the response that accepts a session.
pub fn encode_response() -> Vec<u8> {
    let mut bytes = Vec::new();
    SessionResponse::ok().headers().generate_frame().write(&mut bytes).expect("a vector grows");
    bytes
}
