//! One deadline for each link.
//!
//! Most deadlines are idle timeouts that move before they are due. Only near deadlines enter the heap, which therefore
//! stays in the CPU cache, and a sweep over a contiguous table finds the others in time.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use blindrelay_proto::{Instant, prefetch_value};

/// A deadline within this time is near. Sweeps are at least half of it apart.
const HORIZON: Duration = Duration::from_secs(1);
/// The same in a table of at least this many timers, whose heap would leave the CPU cache. A busy worker's next batch
/// moves the later deadlines of a link before they come this near.
const LARGE_TABLE_HORIZON: Duration = Duration::from_millis(100);
const MIN_LARGE_TABLE_COUNT: usize = 1024;

#[derive(Clone, Copy)]
struct Timer {
    deadline: Instant,
    /// The time of this timer's live entry in the heap. It is never later than a near `deadline`.
    heap_time: Instant,
}

const IDLE: Timer = Timer { deadline: Instant::MAX, heap_time: Instant::MAX };

/// Timers by the index of their link's slot.
pub struct Timers {
    timers: Vec<Timer>,
    heap: BinaryHeap<Reverse<(Instant, u32)>>,
    next_sweep: Instant,
}

impl Default for Timers {
    fn default() -> Self {
        Self { timers: Vec::new(), heap: BinaryHeap::new(), next_sweep: Instant::MAX }
    }
}

impl Timers {
    /// Replaces the deadline at `index`. `Instant::MAX` stops the timer.
    pub fn set_deadline(&mut self, now: Instant, index: usize, deadline: Instant) {
        if index >= self.timers.len() {
            self.timers.resize(index + 1, IDLE);
        }
        let horizon = if self.timers.len() < MIN_LARGE_TABLE_COUNT { HORIZON } else { LARGE_TABLE_HORIZON };
        let timer = &mut self.timers[index];
        timer.deadline = deadline;
        if deadline >= timer.heap_time {
            return;
        }
        if deadline > now + horizon {
            self.next_sweep = self.next_sweep.min(deadline - horizon / 2);
        } else {
            timer.heap_time = deadline;
            self.heap.push(Reverse((deadline, index as u32)));
        }
    }

    /// Starts to load the timer at `index` into the CPU cache.
    pub fn prefetch_timer(&self, index: usize) {
        self.timers.get(index).into_iter().for_each(prefetch_value);
    }

    /// Stops a timer that is due, and returns its index.
    pub fn pop_due(&mut self, now: Instant) -> Option<usize> {
        if self.next_sweep <= now {
            self.next_sweep = Instant::MAX;
            (0..self.timers.len()).for_each(|index| self.set_deadline(now, index, self.timers[index].deadline));
        }
        while let Some(&Reverse((time, index))) = self.heap.peek() {
            let index = index as usize;
            let Timer { deadline, heap_time } = self.timers[index];
            if time > now && time == deadline {
                break;
            }
            self.heap.pop();
            if time != heap_time {
                continue;
            }
            self.timers[index] = IDLE;
            if deadline <= now {
                return Some(index);
            }
            self.set_deadline(now, index, deadline);
        }
        None
    }

    /// Returns a time that is no later than any deadline.
    pub fn poll_timeout(&self) -> Option<Instant> {
        let time = self.heap.peek().map_or(self.next_sweep, |Reverse((time, _))| self.next_sweep.min(*time));
        Some(time).filter(|time| *time != Instant::MAX)
    }
}

#[test]
fn timers_fire_exactly_at_their_latest_deadline() {
    [50, MIN_LARGE_TABLE_COUNT + 50].into_iter().for_each(check_random_deadlines);
}

#[cfg(test)]
fn check_random_deadlines(timer_count: usize) {
    let mut entropy = blindrelay_proto::Entropy::from_seed(1);
    let (mut timers, mut deadlines, mut fired_count) = (Timers::default(), vec![Instant::MAX; timer_count], 0);
    for now in (0..100_000).map(|millisecond| Instant::from_micros(millisecond * 1000)) {
        if timers.poll_timeout().is_some_and(|timeout| timeout <= now) {
            while let Some(index) = timers.pop_due(now) {
                assert_eq!(std::mem::replace(&mut deadlines[index], Instant::MAX), now);
                fired_count += 1;
            }
        }
        assert!(deadlines.iter().all(|deadline| *deadline > now));
        let [choice, index, scale, delay] = entropy.generate_array();
        if choice < 16 {
            let index = usize::from(index) % 50 * (timer_count / 50);
            let delay = Duration::from_millis(1 + (u64::from(delay) << (scale % 6)));
            deadlines[index] = if choice == 0 { Instant::MAX } else { now + delay };
            timers.set_deadline(now, index, deadlines[index]);
        }
    }
    assert!(fired_count > 1000);
}
