//! A broadcast's viewers at one worker, and the slices of key updates that each still lacks.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use blindrelay_proto::Instant;
use blindrelay_proto::key_update::KeyCursor;
use blindrelay_proto::timeouts::OUTAGE_NOTICE_INTERVAL;
use blindrelay_session::message::Message;
use blindrelay_session::viewer_sample::ViewerId;
use blindrelay_session::{LinkRole, MessageEndpoint, RenditionRequest};
use blindrelay_transport::{Endpoint, Flow, LinkId};
use rustc_hash::FxHashMap;

use super::content::Content;

/// A viewer repeats its `SubscribeNext` after each notice of the outage.
const NEXT_SUBSCRIPTION_LIFETIME: Duration = OUTAGE_NOTICE_INTERVAL.saturating_mul(3);

type LeafIndex = BTreeSet<(u32, LinkId)>;

#[derive(Default)]
pub struct Audience {
    /// Each viewer's cursor, once the publisher has admitted it.
    viewers: FxHashMap<LinkId, Option<KeyCursor>>,
    /// The leaf of each cursor. Cursors are not authenticated, so several links may name one leaf.
    leaves: LeafIndex,
    /// What each hello stated. It is apart from `viewers`, which every batch reads.
    viewer_ids: FxHashMap<LinkId, Option<ViewerId>>,
    /// Each viewer's newest `SubscribeNext`, with its expiry.
    next_subscriptions: BTreeMap<LinkId, (Instant, RenditionRequest)>,
}

impl Audience {
    pub fn len(&self) -> usize {
        self.viewers.len()
    }

    pub fn contains(&self, link: LinkId) -> bool {
        self.viewers.contains_key(&link)
    }

    /// Returns whether the viewer at `link` has stated a cursor of any incarnation.
    pub fn has_cursor(&self, link: LinkId) -> bool {
        self.viewers.get(&link).is_some_and(Option::is_some)
    }

    pub fn iterate_viewer_ids(&self) -> impl Iterator<Item = Option<ViewerId>> {
        self.viewer_ids.values().copied()
    }

    pub fn add_viewer(&mut self, endpoint: &mut Endpoint, link: LinkId, viewer_id: Option<ViewerId>) {
        endpoint.set_authorized_for_small_messages(link);
        endpoint.set_link_config(link, LinkRole::Viewer.get_config());
        self.viewers.insert(link, None);
        self.viewer_ids.insert(link, viewer_id);
    }

    /// Adds a viewer whose link another stream has admitted. Returns whether it is new.
    pub fn add_follower(&mut self, link: LinkId) -> bool {
        !self.contains(link) && self.viewers.insert(link, None).is_none()
    }

    pub fn insert_next_subscription(&mut self, now: Instant, link: LinkId, renditions: RenditionRequest) {
        self.next_subscriptions.insert(link, (now + NEXT_SUBSCRIPTION_LIFETIME, renditions));
    }

    pub fn remove_next_subscription(&mut self, link: LinkId) {
        self.next_subscriptions.remove(&link);
    }

    /// Removes all subscriptions to the next incarnation, and iterates over those that have not expired.
    pub fn take_next_subscriptions(&mut self, now: Instant) -> impl Iterator<Item = (LinkId, RenditionRequest)> {
        (std::mem::take(&mut self.next_subscriptions).into_iter())
            .filter_map(move |(link, (expiry, renditions))| (now < expiry).then_some((link, renditions)))
    }

    pub fn remove_viewer(&mut self, link: LinkId) {
        self.remove_next_subscription(link);
        self.viewer_ids.remove(&link);
        self.remove_cursor(link);
        self.viewers.remove(&link);
    }

    pub fn remove_cursor(&mut self, link: LinkId) {
        if let Some(cursor) = self.viewers.get_mut(&link).and_then(Option::take) {
            self.leaves.remove(&(cursor.leaf, link));
        }
    }

    /// Iterates over the viewers whose cursor names `leaf`.
    pub fn find_links(&self, leaf: u32) -> impl Iterator<Item = LinkId> + '_ {
        self.leaves.range((leaf, LinkId(0))..=(leaf, LinkId(u64::MAX))).map(|(_, link)| *link)
    }

    pub fn send_to_all(&self, endpoint: &mut Endpoint, message: &Message) {
        let payload = message.encode();
        self.viewers.keys().for_each(|link| endpoint.send_message(*link, Flow::Control, payload.clone()));
    }

    pub fn probe_media(&self, endpoint: &mut Endpoint) {
        self.viewers.keys().for_each(|link| endpoint.probe_media(*link));
    }

    /// Sets the cursor of `link` and sends the slices that it lacks at once.
    pub fn set_cursor(
        &mut self,
        endpoint: &mut Endpoint,
        content: Option<&mut Content>,
        link: LinkId,
        new_cursor: KeyCursor,
    ) {
        let Some(cursor) = self.viewers.get_mut(&link) else { return };
        if let Some(previous_cursor) = cursor.replace(new_cursor) {
            self.leaves.remove(&(previous_cursor.leaf, link));
        }
        self.leaves.insert((new_cursor.leaf, link));
        if let Some(content) = content {
            send_slices(content, link, cursor, &mut self.leaves, |message| endpoint.send(link, &message));
        }
    }

    /// Adds the slices that each viewer of a key stream lacks to the next batch of its media stream.
    pub fn attach_all_slices(&mut self, endpoint: &mut Endpoint, content: &mut Content) {
        for link in Vec::from_iter(self.viewers.keys().copied()) {
            self.attach_slices(endpoint, content, link);
        }
    }

    /// Adds the slices that `link` lacks to the media batch that it is about to send.
    pub fn attach_slices(&mut self, endpoint: &mut Endpoint, content: &mut Content, link: LinkId) {
        if let Some(cursor) = self.viewers.get_mut(&link) {
            send_slices(content, link, cursor, &mut self.leaves, |message| {
                endpoint.send_deferred_message(link, message.encode())
            });
        }
    }
}

/// An evicted leaf gets its last slice, from which the viewer learns of the eviction, and then no more media.
/// That only saves bandwidth; the keys enforce the removal.
fn send_slices(
    content: &mut Content,
    link: LinkId,
    slot: &mut Option<KeyCursor>,
    leaves: &mut LeafIndex,
    mut send: impl FnMut(Message),
) {
    let Some(cursor) = slot.as_mut().filter(|cursor| cursor.incarnation == content.incarnation().number) else {
        return;
    };
    let is_evicted = content.iterate_updates(cursor.next_generation).any(|update| {
        send(Message::KeySlice(update.slice(cursor.leaf)));
        cursor.next_generation = update.generation().saturating_add(1);
        update.is_evicted(cursor.leaf)
    });
    if is_evicted {
        leaves.remove(&(cursor.leaf, link));
        *slot = None;
        content.fanout.unsubscribe(link);
    }
}
