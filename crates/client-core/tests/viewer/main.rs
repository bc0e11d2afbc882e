//! A viewer with two emulated relays, on virtual time.

mod held_bundles;
mod incarnations;
mod network;
mod progress;
mod refusals;
