//! Each job of an operator, administrator, publisher and reporter, through the real binary.

mod broadcast;
mod call_chat;
mod call_totals;
mod caller_input;
mod calls;
mod certificates;
mod distributors;
mod enrollment;
mod environment;
mod firewall;
mod follower;
mod fuse;
mod input;
mod invites;
mod links;
mod lists;
mod logs;
mod manifests;
mod media;
mod membership;
mod monitoring;
mod moves;
mod operations;
mod random_faults;
mod recovery;
mod rollbacks;
mod roster;
mod states;
mod subscribers;
#[path = "../support/mod.rs"]
mod support;
mod sync;
mod transport_stream;
mod upgrade;
