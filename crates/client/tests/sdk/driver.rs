use blindrelay_client::sdk::driver::{Driven, Driver, Job, QueuedEvent};
use blindrelay_client::{Error, LinkProfile, NetworkOptions};
use blindrelay_proto::{Instant, Node, Now, Outbox};

use crate::TIMEOUT;
use crate::cluster::get_loopback_options;

/// A node without traffic or timers, which never ends by itself.
#[derive(Default)]
struct IdleNode {
    queued_job_count: usize,
    completed_job_count: usize,
    event: Option<JobsCompleted>,
}

struct JobsCompleted;

impl QueuedEvent for JobsCompleted {}

const JOB_COUNT: usize = 1000;

impl Node for IdleNode {
    fn handle_datagram(&mut self, _now: Now, _source: std::net::SocketAddr, _datagram: &mut [u8]) {}

    fn advance(&mut self, _now: Now, _outbox: &mut Outbox) {}

    fn poll_timeout(&self) -> Option<Instant> {
        None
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

#[test]
fn invalid_link_profile_is_refused() {
    let link = LinkProfile { loss_percent: -1.0, ..Default::default() };
    assert!(matches!(spawn_driver(&NetworkOptions { link, ..get_loopback_options() }), Err(Error::LinkProfile(_))));
}
