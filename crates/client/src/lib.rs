//! The blindrelay SDK: end-to-end encrypted broadcasts and calls over relays that see only ciphertext.

pub mod node;
pub mod sdk;
pub mod store;

pub use sdk::{Error, NetworkOptions};
