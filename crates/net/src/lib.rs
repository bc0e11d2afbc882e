//! The operating-system side of a [`Node`](blindrelay_proto::Node): the clock, batched UDP sockets, an event loop and
//! a job pool. Also the link impairment that benchmarks and the simulator share.
//!
//! This is the only crate with `unsafe` code. It needs a Unix system. Segmentation offload, batched system calls and
//! socket groups need Linux; elsewhere each datagram takes one system call.

#![warn(clippy::undocumented_unsafe_blocks)]

mod alarm;
mod blocking;
pub mod clock;
mod continuity;
mod errors;
pub mod event_loop;
mod file_identity;
pub mod impairment;
mod interface;
pub mod job_pool;
pub mod process;
#[cfg(target_os = "linux")]
mod reply_route;
mod route;
pub mod socket;
mod system;
pub mod tcp;
mod tunnels;

pub use alarm::Alarm;
pub use blocking::Blocking;
pub use clock::get_now;
pub use continuity::ContinuityMonitor;
pub use errors::is_transient_error;
pub use event_loop::{EventLoop, Waker};
pub use file_identity::{FileIdentity, get_birth_time};
pub use impairment::{Direction, Impaired, Impairment, LinkModel, LinkProfile};
pub use interface::Interface;
pub use job_pool::JobPool;
pub use route::{get_unspecified_ip, has_route, has_route_from};
pub use socket::{ReceiveBuffer, ShortPacketFilter, Socket};
pub use system::is_on_fuse;
pub use tunnels::{NoTunnels, Tunnels};
