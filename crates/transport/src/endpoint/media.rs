//! The interface through which feeds send media, and the endpoint's load and budget.

use std::net::SocketAddr;

use blindrelay_proto::Instant;
use bytes::Bytes;

use super::{Endpoint, LinkId, State, find_link_mut, is_sibling_link};
use crate::{Batch, EgressDemands, Flow, MediaDemand, MediaStatus, VideoLimit, ViewerRates};

impl Endpoint {
    /// Starts a feed on `link`, with `layer` as its highest until the controller changes that. The endpoint's
    /// budget may lower that of a batched link at once.
    pub fn start_media(&mut self, now: Instant, link: LinkId, demand: &MediaDemand, layer: usize) {
        if let Some(link) = find_link_mut(&mut self.slots, link) {
            link.start_media(now, demand, layer);
            if link.config.is_batched {
                let class = link.get_class();
                self.budget.admit_feed(now, &mut link.controller, class);
            }
        }
    }

    /// Returns whether the owner has no time, in a new feed of `link`, for the video that its viewer has missed.
    pub fn skips_backlog(&self, now: Instant, link: LinkId) -> bool {
        let link = self.get_link(link);
        now < self.skip_end && link.is_some_and(|link| link.config.is_batched && link.join_end == Instant::ZERO)
    }

    /// Makes [`skips_backlog`](Self::skips_backlog) apply until `end`.
    pub fn skip_backlogs_until(&mut self, end: Instant) {
        self.skip_end = end;
    }

    /// Records the `demand` of the feed of `link`, and returns what it may send, or `None` if `link` is not established.
    pub fn update_media(&mut self, now: Instant, link: LinkId, demand: &MediaDemand) -> Option<MediaStatus> {
        let link = find_link_mut(&mut self.slots, link)?;
        link.update_egress_overload(now, &self.budget);
        if link.is_overloaded() {
            self.counters.increment("batch_backed_off");
        }
        let interval_s = match link.config.is_batched {
            true => self.send_interval.get_interval_s(&link.controller, link.is_overloaded()),
            false => 0.0,
        };
        let max_gap_s = self.send_interval.get_max_gap_s(&link.controller).filter(|_| link.config.is_batched);
        Some(link.update_media(now, demand, interval_s, max_gap_s))
    }

    /// Queues `batch` on the media flow of `link`. [`abandon_media`](Self::abandon_media) may return its `position`.
    /// A rewriting tap gets the messages that it was made of from `get_messages`.
    pub fn send_media(
        &mut self,
        now: Instant,
        id: LinkId,
        batch: &Batch,
        position: u64,
        get_messages: impl FnOnce() -> Vec<Bytes>,
    ) {
        self.mark_ready(id);
        let Some(link) = find_link_mut(&mut self.slots, id) else { return };
        let rewritten = self.output.get_rewriting_tap().map(|tap| {
            let messages: Vec<_> =
                get_messages().into_iter().flat_map(|message| tap.rewrite(now, id, Flow::Media, message)).collect();
            Batch::new(messages.iter(), link.get_batch_shape())
        });
        link.push_media(now, rewritten.as_ref().unwrap_or(batch), position);
    }

    /// Repeats a part of the unacknowledged last media block of a lossy `link`, because no further one follows soon.
    pub fn probe_media(&mut self, link: LinkId) {
        self.mark_ready(link);
        find_link_mut(&mut self.slots, link).into_iter().for_each(|link| link.probe_media());
    }

    /// Discards the unacknowledged media of `link`, and returns the position of its oldest batch.
    pub fn abandon_media(&mut self, link: LinkId) -> Option<u64> {
        self.get_link_mut(link)?.abandon_media()
    }

    /// Records the share of time in which the endpoint's thread works. The send interval of batched links follows it.
    pub fn record_utilization(&mut self, now: Instant, utilization: f64) {
        self.send_interval.record_utilization(now, utilization, self.batched_count);
    }

    /// Raises the send interval to `min_interval` at once, up to its maximum. It then follows the utilization again.
    pub fn raise_send_interval(&mut self, min_interval: std::time::Duration) {
        self.send_interval.raise_interval(min_interval.as_secs_f64());
    }

    /// Returns the send interval that the thread's load requires. A slow link has a longer one.
    pub fn get_send_interval(&self) -> std::time::Duration {
        std::time::Duration::from_secs_f64(self.send_interval.get_load_interval_s())
    }

    /// Returns whether the configured limit, or a bottleneck that the links share, keeps some of them from a layer.
    pub fn is_egress_congested(&self) -> bool {
        self.budget.is_congested()
    }

    /// Limits the video of all batched links. Call it four times a second while there is a `limit`.
    pub fn set_video_limit(&mut self, now: Instant, limit: Option<VideoLimit>) {
        self.budget.set_video_limit(now, limit);
    }

    /// Returns the rates of those links. They are current only while their video or the egress has a limit.
    pub fn get_viewer_rates(&self) -> ViewerRates {
        self.budget.viewer_rates()
    }

    /// Returns whether the peer at `link` has stated that it is a viewer of another zone.
    pub fn is_remote_viewer(&self, link: LinkId) -> bool {
        self.get_link(link).is_some_and(|link| link.is_remote)
    }

    /// Makes all links send fewer datagrams and less redundancy for a moment, because the owner fills their shared path.
    pub fn record_egress_overload(&mut self, now: Instant) {
        self.budget.record_overload(now);
    }

    /// Makes `max_egress_rate` the limit of all endpoints of `demands` together. They reach each other at `sibling_address`,
    /// and that traffic does not count.
    pub fn share_egress_limit(&mut self, demands: EgressDemands, sibling_address: SocketAddr) {
        self.budget.share_limit(demands, self.config.steering.into());
        self.sibling_address = self.config.max_egress_rate.map(|_| sibling_address);
    }

    /// Returns `max_egress_rate`.
    pub fn get_egress_limit(&self) -> Option<f64> {
        self.budget.max_rate()
    }

    /// Returns the bytes of all endpoints that have counted towards that limit so far.
    pub fn get_limited_length(&self) -> u64 {
        self.budget.limited_length()
    }

    /// Returns the share of a limited egress's media that is not video, and so cannot be left out.
    pub fn get_base_egress_share(&self) -> f64 {
        self.budget.base_share()
    }

    /// Returns how many links wait for the next `advance`.
    pub fn get_ready_count(&self) -> usize {
        self.ready.len() + self.held.len()
    }

    pub(super) fn update_budget(&mut self, now: Instant) {
        if !self.budget.needs_update(now) {
            return;
        }
        let links = self.slots.iter_mut().filter_map(|(_, slot)| {
            let State::Established(link) = &mut slot.state else { return None };
            if !link.has_media(now) || is_sibling_link(link, self.sibling_address) {
                // The updates may have ended when its media continues.
                link.controller.cap_steps(now, None, Default::default());
                return None;
            }
            Some(((link.get_class(), slot.id), &mut link.controller))
        });
        let mut links: Vec<_> = links.collect();
        links.sort_unstable_by_key(|(priority, _)| *priority);
        let mut links: Vec<_> = links.into_iter().map(|((class, _), controller)| (class, controller)).collect();
        self.budget.update_links(now, &mut links);
    }
}
