//! Threads for computation, such as handshakes, that must not delay a node's thread.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Mutex};
use std::thread;

use crate::Waker;

/// The most jobs that are queued, running or completed but not collected. The rest stay in the node's own queue.
const MAX_PENDING_COUNT: usize = 256;
const MAX_THREAD_COUNT: usize = 8;

/// A job that returns `R`.
pub type Task<R> = Box<dyn FnOnce() -> R + Send>;

/// Runs jobs that return `R`. Threads start on demand and end with the pool.
///
/// A job that panics has no result, and does not affect other jobs.
pub struct JobPool<R> {
    task_sender: Sender<Task<R>>,
    task_receiver: Arc<Mutex<Receiver<Task<R>>>>,
    result_sender: Sender<Option<R>>,
    result_receiver: Receiver<Option<R>>,
    waker: Option<Waker>,
    pending_count: usize,
    thread_count: usize,
    max_thread_count: usize,
}

impl<R: Send + 'static> JobPool<R> {
    /// Returns a pool that leaves `reserved_core_count` cores to other threads, and calls `waker` for each result.
    pub fn new(reserved_core_count: usize, waker: Option<Waker>) -> Self {
        let (task_sender, task_receiver) = channel();
        let (result_sender, result_receiver) = channel();
        let spare_core_count = thread::available_parallelism()
            .map_or(1, |core_count| core_count.get().saturating_sub(reserved_core_count));
        Self {
            task_sender,
            task_receiver: Arc::new(Mutex::new(task_receiver)),
            result_sender,
            result_receiver,
            waker,
            pending_count: 0,
            thread_count: 0,
            max_thread_count: spare_core_count.clamp(1, MAX_THREAD_COUNT),
        }
    }

    /// Starts jobs from `take_job` until it has no more or the pool is full.
    pub fn submit_jobs(&mut self, mut take_job: impl FnMut() -> Option<Task<R>>) {
        while self.pending_count < MAX_PENDING_COUNT
            && let Some(task) = take_job()
        {
            self.pending_count += 1;
            // If a thread cannot start, as under a container's process limit, the next job tries again.
            if self.thread_count < self.pending_count.min(self.max_thread_count) && self.spawn_thread().is_ok() {
                self.thread_count += 1;
            }
            if self.thread_count > 0 {
                self.task_sender.send(task).expect("the pool holds the receiver");
            } else {
                run_task(task, &self.result_sender, self.waker.as_ref());
            }
        }
    }

    /// Returns the result of a completed job, without blocking.
    pub fn take_result(&mut self) -> Option<R> {
        self.result_receiver.try_iter().find_map(|result| {
            self.pending_count -= 1;
            result
        })
    }

    fn spawn_thread(&self) -> std::io::Result<thread::JoinHandle<()>> {
        let (tasks, results, waker) = (self.task_receiver.clone(), self.result_sender.clone(), self.waker.clone());
        // The closure releases the lock before the task runs.
        let receive_task = move || tasks.lock().ok()?.recv().ok();
        thread::Builder::new().name("blindrelay-job".into()).spawn(move || {
            while let Some(task) = receive_task() {
                if !run_task(task, &results, waker.as_ref()) {
                    return;
                }
            }
        })
    }
}

/// Returns false if the pool no longer exists.
fn run_task<R>(task: Task<R>, results: &Sender<Option<R>>, waker: Option<&Waker>) -> bool {
    let is_delivered = results.send(catch_unwind(AssertUnwindSafe(task)).ok()).is_ok();
    waker.inspect(|waker| waker.wake());
    is_delivered
}

/// Returns `function` of each of `items`, in order. It uses a thread for each core, or as many as the system allows.
pub fn map_in_parallel<T: Sync, R: Send>(items: &[T], function: impl Fn(&T) -> R + Sync) -> Vec<R> {
    let core_count = thread::available_parallelism().map_or(1, usize::from);
    let map_chunk = |chunk: &[T]| chunk.iter().map(&function).collect::<Vec<_>>();
    thread::scope(|scope| {
        let chunks = items.chunks(items.len().div_ceil(core_count).max(1));
        let threads: Vec<_> =
            chunks.map(|chunk| (chunk, thread::Builder::new().spawn_scoped(scope, || map_chunk(chunk)))).collect();
        let results = threads.into_iter().flat_map(|(chunk, thread)| match thread {
            Ok(thread) => thread.join().unwrap_or_else(|panic| resume_unwind(panic)),
            Err(_) => map_chunk(chunk),
        });
        results.collect()
    })
}
