//! The clocks of simulated nodes, with the errors that the scenario allows.

use std::hash::BuildHasher;

use blindrelay_proto::{Instant, Now, UnixTime};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use rustc_hash::FxBuildHasher;

use crate::actor::Clocks;
use crate::plan::{Member, Plan};

const MILLION: i128 = 1_000_000;
/// Monotonic clocks start up to this far apart.
const MAX_OFFSET_US: u64 = 100_000_000_000;
/// Each wall clock steps once in a period of up to this length.
const MAX_STEP_PERIOD_US: u64 = 20_000_000;

/// Clocks that are a pure function of the plan, the node and the true time.
pub(super) struct SkewedClocks(pub Plan);

impl SkewedClocks {
    fn create_generator(&self, member: Member, index: u64) -> Xoshiro256PlusPlus {
        Xoshiro256PlusPlus::seed_from_u64(FxBuildHasher.hash_one((self.0.scenario.seed, member, index)))
    }

    /// Returns the monotonic clock's reading at the true time 0, its microseconds per true second, and the period of
    /// the wall clock's steps.
    fn get_parameters(&self, member: Member) -> (u64, i128, u64) {
        let mut generator = self.create_generator(member, 0);
        let link = self.0.get_link_profile(self.0.get_base_link(member));
        let link_drift_ppm = if member.is_server() { 0 } else { (link.clock_rate_percent * 1e4) as i64 };
        let max_drift = link_drift_ppm.max(self.0.scenario.simulator.max_drift_ppm.into());
        let rate = MILLION + i128::from(generator.random_range(-max_drift..=max_drift));
        (generator.random_range(0..MAX_OFFSET_US), rate, generator.random_range(1_000_000..MAX_STEP_PERIOD_US))
    }
}

impl Clocks for SkewedClocks {
    fn get_local_now(&self, member: Member, now: Now) -> Now {
        let ((offset_us, rate, step_period_us), true_us) = (self.get_parameters(member), now.instant.as_micros());
        let max_step_s = i64::from(self.0.scenario.simulator.max_wall_step_s);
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
