//! Broadcasts and calls on virtual time, through the crate's public interface.

mod calls;
mod clock_proofs;
mod distributors;
mod epochs;
mod harness;
mod join;
mod organization;
mod receiver;
mod recorder;
mod removal;
mod restarts;
mod snapshots;
