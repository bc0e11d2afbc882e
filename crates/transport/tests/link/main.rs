//! Links between two endpoints, on virtual time.

mod feeds;
mod guards;
mod harness;
mod media;
mod messages;
mod rollback;
mod saturation;
