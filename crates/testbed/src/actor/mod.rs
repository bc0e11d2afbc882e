//! The product's nodes with the behaviour of a scenario's users, behind emulated links and in front of recorders.
//!
//! Everything here is sans-IO, so `bench` and `sim` run the same actors. A [`Generator`] runs clients on many sockets,
//! and a [`ServerActor`] wraps one relay worker or roster node. Drivers pass the true time to both.

mod administrator;
mod browser;
mod client;
mod credentials;
mod distributor;
mod emulated_host;
mod exemptions;
mod faults;
mod generator;
mod milestones;
mod party;
mod publisher;
mod server;
mod signature_cache;
mod slot;
mod transfer;
mod viewer;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use blindrelay_proto::{Instant, Now};
pub use browser::Browser;
pub use credentials::Credentials;
pub use generator::{Generator, Network, SocketId};
use serde::{Deserialize, Serialize};
pub use server::{Colluder, ServerActor};
pub use signature_cache::SharedSignatureCache;

use crate::plan::{Deployment, Member, Plan};
use crate::record::RunTime;

/// The clocks that the product's nodes read, if they differ from the true time.
pub trait Clocks: Send + Sync {
    /// Returns what the clocks of `member` read at the true time `now`.
    fn get_local_now(&self, member: Member, now: Now) -> Now;

    /// Returns the true time at which the monotonic clock of `member` reaches `local`.
    fn get_true_instant(&self, member: Member, local: Instant) -> Instant;
}

/// What all actors of a run share.
pub struct Context {
    /// The workload.
    pub plan: Plan,
    /// The keys and the manifest.
    pub deployment: Deployment,
    /// Run time 0 on the driver's clock. It is at least [`WARM_UP`](crate::plan::WARM_UP) after the actors start.
    pub origin: Instant,
    /// With `None`, every node reads the true time.
    pub clocks: Option<Arc<dyn Clocks>>,
    /// Each relay that the driver makes hostile outside the scenario's events, with the period in run time.
    pub hostile_periods: Vec<(Member, Range<Duration>)>,
    /// The period in which the driver limits a queue that many links share, outside the scenario.
    pub bottleneck: Option<crate::sim::Bottleneck>,
}

impl Context {
    /// Returns what the clocks of `member` read at the true time `now`.
    pub fn get_local_now(&self, member: Member, now: Now) -> Now {
        self.clocks.as_ref().map_or(now, |clocks| clocks.get_local_now(member, now))
    }

    /// Returns the time since the origin, which is zero during the warm-up.
    pub fn get_elapsed(&self, now: Now) -> Duration {
        now.instant - self.origin
    }

    /// Returns the same as a [`RunTime`].
    pub fn get_run_time(&self, now: Now) -> RunTime {
        RunTime::from_micros(now.instant.as_micros().saturating_sub(self.origin.as_micros()))
    }

    /// Returns `time` on the driver's clock.
    pub fn get_instant(&self, time: RunTime) -> Instant {
        Instant::from_micros(self.origin.as_micros() + time.as_micros())
    }
}

/// The clients that one [`Generator`] runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    /// With `(residue, modulus)`: an administrator, and the viewers and calls whose index has that residue.
    pub clients: Option<(u32, u32)>,
    /// The publishers of these streams.
    pub streams: Vec<u32>,
    /// Whether those are the streams' second publishers.
    pub is_standby: bool,
    /// The key distributor with this index. Its socket has the address that the manifest lists.
    pub distributor: Option<u32>,
}

impl Share {
    /// Returns the share of the key distributor `index` alone.
    pub fn for_distributor(index: u32) -> Self {
        Self { clients: None, streams: Vec::new(), is_standby: false, distributor: Some(index) }
    }

    /// Iterates over the share's elements of `items`, with their indices.
    fn select_items<'a, T>(&self, items: &'a [T]) -> impl Iterator<Item = (u32, &'a T)> + use<'a, T> {
        let select = move |(residue, modulus)| (0..).zip(items).skip(residue as usize).step_by(modulus as usize);
        self.clients.into_iter().flat_map(select)
    }
}

/// A generator's figures for a progress display. The report does not use them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// The viewers that are present.
    pub viewer_count: u64,
    /// Those of them that get frames.
    pub playing_count: u64,
    /// The calls that are connected.
    pub call_count: u64,
    /// The frames accepted so far.
    pub frame_count: u64,
    /// The removals confirmed so far.
    pub removal_count: u64,
}

impl std::ops::AddAssign for Progress {
    fn add_assign(&mut self, other: Self) {
        self.viewer_count += other.viewer_count;
        self.playing_count += other.playing_count;
        self.call_count += other.call_count;
        self.frame_count += other.frame_count;
        self.removal_count += other.removal_count;
    }
}
