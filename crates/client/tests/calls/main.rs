//! Call parties and relays on virtual time.

mod network;
mod outages;
mod paths;
mod relay_limit;
mod stalls;
mod totals;
mod zones;
