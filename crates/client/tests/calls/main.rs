//! Call parties and relays on virtual time.

mod bad_links;
mod bitrate;
mod blocking_input;
mod narrow_links;
mod narrow_moves;
mod narrow_redials;
mod network;
mod outages;
mod paths;
mod relay_limit;
mod rolling_restart;
mod stalls;
mod totals;
mod transfers;
mod video_start;
mod zones;
