//! The roster through its public interface. All but `server` and `restores` run on virtual time, where every step also
//! checks that no publisher's view time passes a confirmed removal of an admitted subscriber that it lacks.

mod access;
mod cluster;
mod data_loss;
mod faults;
mod fixture;
mod history;
mod manifests;
mod operations;
mod quotas;
mod reads;
mod restores;
mod rollbacks;
mod server;
mod standby;
mod takeovers;
mod timeouts;
mod witnesses;
