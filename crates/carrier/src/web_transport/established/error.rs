//! Why the server closes a connection.

/// The transport error codes of RFC 9000, section 20.1.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ErrorCode {
    FrameEncoding = 0x07,
    ConnectionIdLimit = 0x09,
    ProtocolViolation = 0x0a,
    AeadLimitReached = 0x0f,
}
