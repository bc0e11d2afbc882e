//! The part of HTTP/3 that opens one WebTransport session.
//!
//! The gateway has one resource, so its response depends on nothing in the request, and it parses none of the client's
//! streams. The settings allow no dynamic header table, which would need acknowledgements.

use wtransport_proto::session::SessionResponse;
use wtransport_proto::settings::Settings;
use wtransport_proto::stream_header::StreamHeader;
use wtransport_proto::varint::VarInt;

/// Returns the content of the gateway's control stream.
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
