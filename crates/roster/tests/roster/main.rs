//! The roster through its public interface. All but `server` run on virtual time, where every step also checks that no
//! publisher's view time passes a confirmed removal that it lacks.

mod access;
mod cluster;
mod faults;
mod fixture;
mod operations;
mod server;
