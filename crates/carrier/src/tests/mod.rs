//! The WebTransport server in simulated time, against the emulated browser and against quinn-proto, and the WebSocket listener.

mod floods;
mod handshakes;
mod network;
mod open_sessions;
mod quinn_client;
mod shedding;
mod web_socket;
