//! Publishing a broadcast.

use std::time::{Duration, Instant};

use blindrelay_e2ee::{OutgoingFrame, SenderStats};
use blindrelay_proto::{Counters, Now, Trust};

use super::driver::{Driven, Driver, Job, QueuedEvent};
use super::{Error, NetworkOptions};
use crate::node::tunnel::CarrierEvent;
use crate::node::{PublisherConfig, PublisherEvent, PublisherNode, PublisherStatus, TrustHolder};

/// Publishes one channel. Dropping it ends the broadcast in the background; [`close`](Self::close) also waits.
///
/// ```no_run
#[doc = include_str!("../../examples/publish.rs")]
/// ```
pub struct Publisher(Driver<PublisherNode>);

impl Publisher {
    /// Starts to connect, and returns at once. Frames are accepted from [`PublisherState::Live`] on.
    ///
    /// [`PublisherState::Live`]: crate::PublisherState::Live
    pub fn start(config: PublisherConfig, options: &NetworkOptions) -> Result<Self, Error> {
        Driver::spawn(options, |now, entropy| PublisherNode::new(config, now, entropy)).map(Self)
    }

    /// Starts a publisher that goes live only once a roster majority has heard no other publisher of the channel for
    /// 1 s. Until then, and again after it was superseded, its state is [`Standby`](crate::PublisherState::Standby)
    /// and it refuses frames.
    pub fn start_standby(config: PublisherConfig, options: &NetworkOptions) -> Result<Self, Error> {
        Driver::spawn(options, |now, entropy| PublisherNode::new_standby(config, now, entropy)).map(Self)
    }

    /// Encrypts `frame`, queues it for the relays, and returns its counter. It first waits while the link
    /// to the relay is more than 0.5 s behind.
    ///
    /// While the publisher is not live, this fails with [`SealError::Paused`](crate::SealError::Paused) and the frame
    /// is not sent. The application should go on with its next frame.
    pub async fn send_frame(&self, frame: impl Into<OutgoingFrame>) -> Result<u64, Error> {
        let frame = frame.into();
        Ok(self.0.call_with_backpressure(move |node, now| node.send_frame(now, frame)).await??)
    }

    /// Like [`send_frame`](Self::send_frame), for a source that cannot be slowed. A frame that is not encrypted within
    /// 0.3 s of `capture_time` is dropped with [`Error::Late`], so the delay stays bounded on a slow link.
    pub async fn send_live_frame(&self, frame: impl Into<OutgoingFrame>, capture_time: Instant) -> Result<u64, Error> {
        let frame = frame.into();
        Ok(self.0.call_for_live_frame(capture_time, move |node, now| node.send_frame(now, frame)).await??)
    }

    /// Like [`send_frame`](Self::send_frame), for all renditions of one picture. Each frame states its `rendition`.
    /// With a `capture_time` it behaves like [`send_live_frame`](Self::send_live_frame).
    pub async fn send_renditions(
        &self,
        frames: Vec<OutgoingFrame>,
        capture_time: Option<Instant>,
    ) -> Result<(), Error> {
        let send = move |node: &mut PublisherNode, now| node.send_renditions(now, frames);
        match capture_time {
            Some(capture_time) => self.0.call_for_live_frame(capture_time, send).await??,
            None => self.0.call_with_backpressure(send).await??,
        };
        Ok(())
    }

    /// Returns the next event, or `None` after the last. It is cancel safe.
    pub async fn next_event(&self) -> Option<PublisherEvent> {
        self.0.next_event().await
    }

    /// Returns gauges and totals of the audience and its keys.
    pub async fn get_stats(&self) -> Result<SenderStats, Error> {
        self.0.call(|node, _| node.get_stats()).await
    }

    /// Returns the state, and gauges and totals of the input, the uplink, the audience and the roster.
    pub async fn get_status(&self) -> Result<PublisherStatus, Error> {
        self.0.call(|node, now| node.get_status(now)).await
    }

    /// Returns the newest manifest that the client has learned, also after it has ended. An application that starts
    /// from a stored manifest should store this one with [`save_trust`](crate::store::save_trust).
    pub fn get_trust(&self) -> Trust {
        self.0.get_trust()
    }

    /// Returns the counts of dropped input by reason.
    pub async fn get_counters(&self) -> Result<Counters, Error> {
        self.0.get_counters(PublisherNode::counters).await
    }

    /// Sends the remaining frames and ends the broadcast. Takes at most 3 s.
    pub async fn close(&self) {
        self.0.close().await;
    }
}

impl QueuedEvent for PublisherEvent {}

impl Driven for PublisherNode {
    type Event = PublisherEvent;
    const CARRIER_EVENT: Option<fn(CarrierEvent) -> PublisherEvent> = Some(PublisherEvent::Carrier);

    fn take_event(&mut self) -> Option<PublisherEvent> {
        self.poll_event()
    }

    fn take_job(&mut self) -> Option<Job<Self>> {
        let job = self.poll_job()?;
        Some(Box::new(move || {
            let result = job.run();
            Box::new(move |node: &mut Self, now| node.handle_job_result(now, result))
        }))
    }

    fn get_send_backlog(&self, now: Now) -> Duration {
        self.get_backlog(now.instant)
    }

    fn get_trust(&self) -> Option<&Trust> {
        Some(self.trust())
    }

    fn adopt_trust(&mut self, _now: Now, trust: &Trust) {
        self.merge_trust(trust);
    }

    fn start_shutdown(&mut self, now: Now) {
        self.stop(now);
    }

    fn has_ended(&self) -> bool {
        self.is_finished()
    }
}
