//! The job pool.

use std::time::{Duration, Instant};

use blindrelay_net::JobPool;
use blindrelay_net::job_pool::Task;

#[test]
fn jobs_complete_after_more_panics_than_the_pool_has_threads_or_slots() {
    // `resume_unwind` unwinds like a panic, without printing a message.
    let failing_jobs = (0..300).map(|_| -> Task<u32> { Box::new(|| std::panic::resume_unwind(Box::new(()))) });
    let mut jobs = failing_jobs.chain((0..1000).map(|index| -> Task<u32> { Box::new(move || index) }));
    let (mut pool, mut results) = (JobPool::new(0, None), Vec::new());
    let deadline = Instant::now() + Duration::from_secs(10);
    while results.len() < 1000 {
        assert!(Instant::now() < deadline, "only {} of 1000 jobs completed", results.len());
        pool.submit_jobs(|| jobs.next());
        results.extend(std::iter::from_fn(|| pool.take_result()));
        std::thread::sleep(Duration::from_millis(1));
    }
    results.sort();
    assert!(results.into_iter().eq(0..1000));
}
