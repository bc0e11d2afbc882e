//! Watching a broadcast.

use blindrelay_proto::{Counters, Trust};

use super::driver::Driver;
use super::event_queue::implement_media_event;
use super::{Error, NetworkOptions};
use crate::node::{Rendition, ViewerConfig, ViewerEvent, ViewerNode, ViewerState};

/// Watches one channel. Dropping it leaves the broadcast in the background; [`close`](Self::close) also waits.
///
/// ```no_run
#[doc = include_str!("../../examples/watch.rs")]
/// ```
pub struct Viewer(Driver<ViewerNode>);

impl Viewer {
    /// Starts to connect, and returns at once. The viewer waits for a publisher and changes relays by itself.
    pub fn start(config: ViewerConfig, options: &NetworkOptions) -> Result<Self, Error> {
        let bootstrap = config.access.bootstrap.clone();
        Driver::spawn_client(options, None, bootstrap, |now, entropy| ViewerNode::new(config, now, entropy)).map(Self)
    }

    /// Like [`start`](Self::start), after the exit of the run with [`device_id`](Self::get_device_id).
    /// `config.last_position` must be that of the last frame which that run used, and may be `None` if its frames are
    /// stale. The viewer also skips what any other exited run may have accepted, so it repeats no frame even if a later
    /// run could not store its position.
    pub fn start_after_device(config: ViewerConfig, device_id: u64, options: &NetworkOptions) -> Result<Self, Error> {
        let bootstrap = config.access.bootstrap.clone();
        let create_node = |now, entropy| {
            let mut node = ViewerNode::new(config, now, entropy);
            node.receiver_mut().set_exited_device(device_id);
            node
        };
        Driver::spawn_client(options, None, bootstrap, create_node).map(Self)
    }

    /// Returns the random identifier of this run, to be stored with its positions.
    pub async fn get_device_id(&self) -> Result<u64, Error> {
        self.0.call(|node, _| node.receiver_mut().get_device_id()).await
    }

    /// Returns the next event, or `None` after the last. It is cancel safe.
    ///
    /// If the application falls 16 MiB behind, or both 1,024 events and 2 s, [`ViewerEvent::Gap`] replaces the oldest frames.
    pub async fn next_event(&self) -> Option<ViewerEvent> {
        self.0.next_event().await
    }

    /// Returns the renditions that the publisher currently sends, lowest bitrate first.
    pub async fn get_renditions(&self) -> Result<Vec<Rendition>, Error> {
        self.0.call(|node, _| node.renditions().to_vec()).await
    }

    /// Limits the video to the rendition with this [`number`](Rendition::number), from its next keyframe on. `Some(0)`
    /// stops the video, and `None` removes the limit. If only higher renditions are left, the viewer gets the lowest.
    pub async fn set_max_rendition(&self, rendition: Option<u8>) -> Result<(), Error> {
        self.0.call(move |node, _| node.set_max_rendition(rendition)).await
    }

    /// Sends a question that only the publisher can read. [`ViewerEvent::Question`] reports what becomes of it.
    pub async fn ask_question(&self, text: impl Into<String>) -> Result<(), Error> {
        let text = text.into();
        Ok(self.0.call(move |node, now| node.ask_question(now, &text)).await??)
    }

    /// Returns the newest manifest that the client has learned, also after it has ended. An application that starts
    /// from a stored manifest should store this one with [`save_trust`](crate::store::save_trust).
    pub fn get_trust(&self) -> Trust {
        self.0.get_trust()
    }

    /// Returns the counts of dropped input by reason.
    pub async fn get_counters(&self) -> Result<Counters, Error> {
        self.0.get_counters(ViewerNode::counters).await
    }

    /// Sends the leave signal to the publisher, which frees one of the ticket's sessions. Takes at most 3 s.
    pub async fn close(&self) {
        self.0.close().await;
    }
}

implement_media_event!(
    ViewerEvent,
    |event| if let ViewerEvent::Frame(received) = event { Some(received) } else { None },
    ViewerEvent::State(ViewerState::BroadcastEnded | ViewerState::Ended(_)),
    ViewerEvent::Question(_),
    VideoGap
);
