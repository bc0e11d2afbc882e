//! The WebTransport server in simulated time, against the emulated browser and against quinn-proto.

mod floods;
mod handshakes;
mod network;
mod open_sessions;
mod quinn_client;
mod shedding;
