use std::time::Duration;

use blindrelay_client::sdk::driver::{Driven, Driver, Job, QueuedEvent};
use blindrelay_client::{Error, LinkProfile, NetworkOptions};
use blindrelay_proto::{Instant, Node, Now, Outbox};

use crate::TIMEOUT;
use crate::cluster::get_loopback_options;

/// A node without traffic, which never ends by itself.
#[derive(Default)]
struct IdleNode {
    queued_job_count: usize,
    completed_job_count: usize,
    event: Option<JobsCompleted>,
    /// When to report the event without any job.
    event_time: Option<Instant>,
    /// Whether to report the event when the shutdown times out.
    has_last_event: bool,
    slow_drop: Option<SlowDrop>,
}

struct SlowDrop;

impl Drop for SlowDrop {
    fn drop(&mut self) {
        std::thread::sleep(Duration::from_millis(300));
    }
}

struct JobsCompleted;

impl QueuedEvent for JobsCompleted {}

const JOB_COUNT: usize = 1000;

impl Node for IdleNode {
    fn handle_datagram(&mut self, _now: Now, _source: std::net::SocketAddr, _datagram: &mut [u8]) {}

    fn advance(&mut self, now: Now, _outbox: &mut Outbox) {
        if self.event_time.take_if(|time| *time <= now.instant).is_some() {
            self.event = Some(JobsCompleted);
        }
    }

    fn poll_timeout(&self) -> Option<Instant> {
        self.event_time
    }
}

impl Driven for IdleNode {
    type Event = JobsCompleted;

    fn take_event(&mut self) -> Option<JobsCompleted> {
        self.event.take()
    }

    fn take_job(&mut self) -> Option<Job<Self>> {
        self.queued_job_count = self.queued_job_count.checked_sub(1)?;
        Some(Box::new(|| {
            let job_thread = std::thread::current().id();
            Box::new(move |node: &mut Self, _| {
                assert_ne!(job_thread, std::thread::current().id());
                node.completed_job_count += 1;
                node.event = (node.completed_job_count == JOB_COUNT).then_some(JobsCompleted);
            })
        }))
    }

    fn start_shutdown(&mut self, _now: Now) {}

    fn abort_shutdown(&mut self) {
        self.event = self.has_last_event.then_some(JobsCompleted);
    }

    fn has_ended(&self) -> bool {
        false
    }
}

fn spawn_driver(options: &NetworkOptions) -> Result<Driver<IdleNode>, Error> {
    Driver::spawn(options, |_, _| IdleNode::default())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn calls_and_jobs_beyond_the_queue_limits_all_complete() {
    let driver = std::sync::Arc::new(spawn_driver(&get_loopback_options()).unwrap());
    for driver in std::iter::repeat_n(driver.clone(), JOB_COUNT) {
        tokio::spawn(async move { driver.call(|node, _| node.queued_job_count += 1).await.unwrap() });
    }
    assert!(tokio::time::timeout(TIMEOUT, driver.next_event()).await.unwrap().is_some());
}

#[tokio::test]
async fn close_returns_even_if_the_node_never_ends() {
    let driver = spawn_driver(&get_loopback_options()).unwrap();
    tokio::time::timeout(TIMEOUT, driver.close()).await.unwrap();
    assert!(matches!(driver.call(|_, _| ()).await, Err(Error::Closed)));
}

#[tokio::test]
async fn panic_of_the_node_releases_callers_and_readers() {
    let driver = spawn_driver(&get_loopback_options()).unwrap();
    let (event, result) = tokio::join!(driver.next_event(), driver.call(|_, _| panic!("injected by the test")));
    assert!(event.is_none() && matches!(result, Err(Error::Closed)));
}

#[tokio::test]
async fn send_on_the_calling_thread_shortens_the_wait_of_the_node() {
    let driver = spawn_driver(&get_loopback_options()).unwrap();
    let mut direct_count = 0;
    for delay_ms in [0, 5].repeat(20) {
        tokio::time::sleep(Duration::from_millis(5)).await;
        let set_timer = move |node: &mut IdleNode, now: Now| {
            node.event_time = Some(now.instant + Duration::from_millis(delay_ms));
            std::thread::current().id()
        };
        direct_count +=
            usize::from(driver.call_with_backpressure(set_timer).await.unwrap() == std::thread::current().id());
        assert!(tokio::time::timeout(TIMEOUT, driver.next_event()).await.unwrap().is_some());
    }
    assert!(direct_count > 0);
    driver.close().await;
    assert!(matches!(driver.call_with_backpressure(|_, _| ()).await, Err(Error::Closed)));
}

#[tokio::test]
async fn task_that_sends_in_a_loop_lets_other_tasks_run() {
    let driver = spawn_driver(&get_loopback_options()).unwrap();
    let other_task = tokio::spawn(async {});
    for _ in 0..100_000 {
        driver.call_with_backpressure(|_, _| ()).await.unwrap();
    }
    assert!(other_task.is_finished());
}

#[test]
fn invalid_link_profile_is_refused() {
    let link = LinkProfile { loss_percent: -1.0, ..Default::default() };
    assert!(matches!(spawn_driver(&NetworkOptions { link, ..get_loopback_options() }), Err(Error::LinkProfile(_))));
}

#[tokio::test]
async fn shutdown_that_times_out_delivers_the_last_events() {
    let driver = spawn_driver(&get_loopback_options()).unwrap();
    driver.call(|node, _| node.has_last_event = true).await.unwrap();
    driver.close().await;
    assert!(driver.next_event().await.is_some());
}

/// The node is dropped before the socket, so a slow drop shows an early return.
#[tokio::test]
async fn close_returns_after_the_socket_is_closed() {
    let bind_address = Some(std::net::UdpSocket::bind("127.0.77.1:0").unwrap().local_addr().unwrap());
    let options = NetworkOptions { bind_address, ..get_loopback_options() };
    let driver = spawn_driver(&options).unwrap();
    driver.call(|node, _| node.slow_drop = Some(SlowDrop)).await.unwrap();
    driver.close().await;
    spawn_driver(&options).unwrap();
}
