//! The system clocks.

use blindrelay_proto::{Instant, Now, UnixTime};

use crate::system::read_clock;

/// A generation's validity must also run out while the machine is suspended (I3). On Linux `CLOCK_MONOTONIC` stops then.
#[cfg(any(target_os = "linux", target_os = "android"))]
const MONOTONIC_CLOCK: libc::clockid_t = libc::CLOCK_BOOTTIME;
/// On Apple systems this clock counts suspend.
#[cfg(not(any(target_os = "linux", target_os = "android")))]
const MONOTONIC_CLOCK: libc::clockid_t = libc::CLOCK_MONOTONIC;

/// Reads the monotonic clock. All processes of a machine share its origin, so their readings are comparable.
pub fn get_instant() -> Instant {
    Instant::ZERO + read_clock(MONOTONIC_CLOCK).expect("the monotonic clock is readable")
}

/// Reads the monotonic clock and the wall clock.
pub fn get_now() -> Now {
    let wall = std::time::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_secs());
    Now { instant: get_instant(), wall: UnixTime(wall) }
}
