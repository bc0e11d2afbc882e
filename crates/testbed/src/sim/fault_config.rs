//! Faults that only the simulator can inject, and that a scenario file therefore cannot express.

use std::hash::BuildHasher;
use std::ops::Range;
use std::time::Duration;

use blindrelay_proto::{Instant, Now, UnixTime};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use rustc_hash::FxBuildHasher;

use super::Bottleneck;
use crate::actor::Clocks;
use crate::plan::{Member, Plan};
use crate::tamper::ControlFault;

const MILLION: i128 = 1_000_000;
/// Monotonic clocks start up to this far apart.
const MAX_OFFSET_US: u64 = 100_000_000_000;
/// Each wall clock steps once in a period of up to this length.
const MAX_STEP_PERIOD_US: u64 = 20_000_000;

/// A time in which a relay manipulates the control messages and key updates that it sends.
#[derive(Clone, Debug, PartialEq)]
pub struct ControlFaultPeriod {
    /// The index of the relay.
    pub relay: u32,
    /// In run time.
    pub period: Range<Duration>,
    /// What the relay does.
    pub fault: ControlFault,
}

/// The simulator's own faults. The default has none.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct FaultConfig {
    /// Each node's monotonic clock has its own origin, and runs fast or slow by up to this rate.
    pub max_drift_ppm: u32,
    /// Each node's wall clock repeatedly steps to a value that is wrong by up to this much, in either direction.
    pub max_wall_step: Duration,
    /// Whether a killed roster node also loses the writes that it has not synced.
    pub is_kill_power_loss: bool,
    /// Hostile relays.
    pub control_faults: Vec<ControlFaultPeriod>,
    /// When a second copy of the first stream's publisher starts while the first copy still runs.
    pub second_publisher_start: Option<Duration>,
    /// A queue that many links share.
    pub bottleneck: Option<Bottleneck>,
}

/// Clocks that are a pure function of the seed, the node and the true time.
pub(super) struct SkewedClocks {
    pub seed: u64,
    pub max_drift_ppm: u32,
    pub max_wall_step: Duration,
    /// Gives each client's `clock_rate_percent`.
    pub plan: Plan,
}

impl SkewedClocks {
    fn create_generator(&self, member: Member, index: u64) -> Xoshiro256PlusPlus {
        Xoshiro256PlusPlus::seed_from_u64(FxBuildHasher.hash_one((self.seed, member, index)))
    }

    /// Returns the monotonic clock's reading at the true time 0, its microseconds per true second, and the period of
    /// the wall clock's steps.
    fn get_parameters(&self, member: Member) -> (u64, i128, u64) {
        let mut generator = self.create_generator(member, 0);
        let link = self.plan.get_link_profile(self.plan.get_base_link(member));
        let link_drift_ppm = if member.is_server() { 0 } else { (link.clock_rate_percent * 1e4) as i64 };
        let max_drift = link_drift_ppm.max(self.max_drift_ppm.into());
        let rate = MILLION + i128::from(generator.random_range(-max_drift..=max_drift));
        (generator.random_range(0..MAX_OFFSET_US), rate, generator.random_range(1_000_000..MAX_STEP_PERIOD_US))
    }
}

impl Clocks for SkewedClocks {
    fn get_local_now(&self, member: Member, now: Now) -> Now {
        let ((offset_us, rate, step_period_us), true_us) = (self.get_parameters(member), now.instant.as_micros());
        let max_step_s = self.max_wall_step.as_secs() as i64;
        let step_s = self.create_generator(member, 1 + true_us / step_period_us).random_range(-max_step_s..=max_step_s);
        Now {
            instant: Instant::from_micros(offset_us + (i128::from(true_us) * rate / MILLION) as u64),
            wall: UnixTime(now.wall.0.saturating_add_signed(step_s)),
        }
    }

    fn get_true_instant(&self, member: Member, local: Instant) -> Instant {
        let (offset_us, rate, _) = self.get_parameters(member);
        let true_us = (i128::from(local.as_micros().saturating_sub(offset_us)) * MILLION + rate - 1) / rate;
        Instant::from_micros(true_us.try_into().unwrap_or(u64::MAX))
    }
}
