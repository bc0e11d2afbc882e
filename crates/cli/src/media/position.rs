//! The position files of `watch`.

pub use blindrelay_client::position::{PositionFile, PreviousRun, create_directory};
