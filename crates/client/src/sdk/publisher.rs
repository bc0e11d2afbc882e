//! Publishing a broadcast.

use std::time::Instant;

use blindrelay_e2ee::{OutgoingFrame, SenderStats};
use blindrelay_proto::{Counters, Entropy, Now, SubscriberId, Trust};
use tokio::sync::watch;

use super::driver::{Driver, QueuedEvent};
use super::{Error, NetworkOptions};
use crate::node::audience::{BroadcastInfo, Caption, Question};
use crate::node::{InputMode, InputStats, PublisherConfig, PublisherEvent, PublisherNode, PublisherStatus};

/// Publishes one channel. Dropping it ends the broadcast in the background; [`close`](Self::close) also waits.
///
/// ```no_run
#[doc = include_str!("../../examples/publish.rs")]
/// ```
pub struct Publisher(Driver<PublisherNode>, watch::Receiver<InputStats>);

impl Publisher {
    /// Starts to connect, and returns at once. Frames are accepted from [`PublisherState::Live`] on.
    ///
    /// [`PublisherState::Live`]: crate::PublisherState::Live
    pub fn start(config: PublisherConfig, options: &NetworkOptions) -> Result<Self, Error> {
        Self::spawn_driver(options, |now, entropy| PublisherNode::new(config, now, entropy))
    }

    /// Starts a publisher that goes live only once a roster majority has heard no other publisher of the channel for
    /// 1 s. Until then, and again after it was superseded, its state is [`Standby`](crate::PublisherState::Standby)
    /// and it refuses frames.
    pub fn start_standby(config: PublisherConfig, options: &NetworkOptions) -> Result<Self, Error> {
        Self::spawn_driver(options, |now, entropy| PublisherNode::new_standby(config, now, entropy))
    }

    /// Like [`start`](Self::start), or with `is_standby` like [`start_standby`](Self::start_standby), for test data. It
    /// replaces only other test data, and is a standby until any other publisher has told the roster of its end.
    pub fn start_test_data(config: PublisherConfig, options: &NetworkOptions, is_standby: bool) -> Result<Self, Error> {
        let create_node = if is_standby { PublisherNode::new_standby } else { PublisherNode::new };
        Self::spawn_driver(options, |now, entropy| create_node(config, now, entropy).with_test_data())
    }

    fn spawn_driver(
        options: &NetworkOptions,
        create_node: impl FnOnce(Now, Entropy) -> PublisherNode,
    ) -> Result<Self, Error> {
        // The handle can await the statistics, and can read them after the node's thread has exited.
        let (sender, receiver) = watch::channel(InputStats::default());
        let driver = Driver::spawn(options, |now, entropy| {
            let mut node = create_node(now, entropy);
            node.enable_audience_summary();
            node.set_input_observer(Box::new(move |stats| {
                sender.send_if_modified(|published| std::mem::replace(published, stats) != stats);
            }));
            node
        })?;
        Ok(Self(driver, receiver))
    }

    /// Encrypts `frame`, queues it for the relays, and returns its counter. It first waits while the link
    /// to the relay is more than 0.5 s behind. The frame is resent until a relay confirms it, for up to 9 s.
    ///
    /// While the publisher is not live, this fails with [`SealError::Paused`](crate::SealError::Paused) and the frame
    /// is not sent. The application should go on with its next frame.
    pub async fn send_frame(&self, frame: impl Into<OutgoingFrame>) -> Result<u64, Error> {
        self.send_input(vec![frame.into()], None).await
    }

    /// Like [`send_frame`](Self::send_frame), for a source that cannot be slowed. A frame that is not encrypted within
    /// 0.3 s of `capture_time` is dropped with [`Error::Late`], so the delay stays bounded on a slow link.
    pub async fn send_live_frame(&self, frame: impl Into<OutgoingFrame>, capture_time: Instant) -> Result<u64, Error> {
        self.send_input(vec![frame.into()], Some(capture_time)).await
    }

    /// Like [`send_frame`](Self::send_frame), for all renditions of one picture. Each frame states its `rendition`.
    /// With a `capture_time` it behaves like [`send_live_frame`](Self::send_live_frame).
    pub async fn send_renditions(
        &self,
        frames: Vec<OutgoingFrame>,
        capture_time: Option<Instant>,
    ) -> Result<(), Error> {
        self.send_input(frames, capture_time).await.map(drop)
    }

    async fn send_input(&self, frames: Vec<OutgoingFrame>, capture_time: Option<Instant>) -> Result<u64, Error> {
        let mode = if capture_time.is_some() { InputMode::Live } else { InputMode::Blocking };
        let send = move |node: &mut PublisherNode, now| node.send_input(now, frames, mode);
        Ok(match capture_time {
            Some(capture_time) => self.0.call_for_live_frame(capture_time, send).await??,
            None => self.0.call_with_backpressure(send).await??,
        })
    }

    /// Tells the viewers of `rendition` that it has no more frames for now, so that they change to another at its next keyframe.
    pub async fn stop_rendition(&self, rendition: u8) -> Result<(), Error> {
        self.0.call(move |node, _| node.stop_rendition(rendition)).await
    }

    /// Sets the title, the start time, whether viewers may ask, and the question that all of them see. They get it once
    /// the publisher is live, also before its first frame.
    pub async fn set_info(&self, info: BroadcastInfo) -> Result<(), Error> {
        Ok(self.0.call(move |node, _| node.set_info(info)).await??)
    }

    /// Sends `caption` with the next frame, and repeats it for joiners until it ends. Pass it at most 10 s before its start.
    /// Returns the ID of the [`PublisherEvent::CaptionSent`] or [`PublisherEvent::CaptionExpired`] that follows.
    pub async fn send_caption(&self, caption: Caption) -> Result<u64, Error> {
        Ok(self.0.call(move |node, now| node.send_caption(now, caption)).await??)
    }

    /// Returns the oldest unread question, after [`PublisherEvent::QuestionArrived`]. At most 10 arrive each second. Its
    /// asker is then told that it is received. Until then it stays queued, and holds back those behind it.
    pub async fn take_question(&self) -> Result<Option<Question>, Error> {
        self.0.call(|node, _| node.take_question()).await
    }

    /// Returns the question that [`take_question`](Self::take_question) would, and leaves it queued. It suits an application
    /// that stores a question before it calls [`confirm_question`](Self::confirm_question).
    pub async fn peek_question(&self) -> Result<Option<Question>, Error> {
        self.0.call(|node, _| node.list_questions().next().cloned()).await
    }

    /// Takes `question` if it is still unread, and tells its asker that it is received.
    pub async fn confirm_question(&self, question: Question) -> Result<(), Error> {
        self.0.call(move |node, _| node.confirm_question(question.asker, &question.text)).await
    }

    /// Refuses or accepts the questions of `asker`, until this publisher ends.
    pub async fn set_muted(&self, asker: SubscriberId, is_muted: bool) -> Result<(), Error> {
        self.0.call(move |node, _| node.set_muted(asker, is_muted)).await
    }

    /// Waits until every accepted frame is delivered or counts as undelivered, which takes at most 9 s after the last.
    pub async fn wait_for_delivery(&self) -> InputStats {
        // An error means that the publisher has ended, which settles every frame.
        drop(self.1.clone().wait_for(|stats| stats.pending_frame_count == 0).await);
        self.get_input_stats()
    }

    /// Returns what has become of the frames so far, also after the publisher has ended.
    pub fn get_input_stats(&self) -> InputStats {
        let has_ended = self.1.has_changed().is_err();
        let mut stats = *self.1.borrow();
        if has_ended {
            stats.undelivered_frame_count += std::mem::take(&mut stats.pending_frame_count);
        }
        stats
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
    /// [`get_input_stats`](Self::get_input_stats) then shows whether they have arrived.
    pub async fn close(&self) {
        self.0.close().await;
        // The statistics are final once the node is dropped.
        drop(self.1.clone().wait_for(|_| false).await);
    }
}

impl QueuedEvent for PublisherEvent {}
