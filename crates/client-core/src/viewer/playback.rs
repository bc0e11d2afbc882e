//! Derives a viewer's events and state from the output of its receiver.

use std::time::Duration;

use blindrelay_e2ee::{Gap, Position, ReceivedFrame, ReceiverEvent, Refusal};
use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{Instant, Now, TrustError};

use super::{ViewerEnd, ViewerEvent, ViewerNode, ViewerState};
use crate::audience::Extensions;
use crate::relay_connection::RelayFault;

/// The viewer is no longer playing after this long without a frame.
const PLAYING_TIMEOUT: Duration = Duration::from_secs(1);

impl ViewerNode {
    /// Reports the gap before the frame at `position` if the previous one has no frame counts of the same incarnation.
    fn record_position(&mut self, position: Position) {
        let Some(previous) = self.last_position.replace(position) else { return };
        let skipped_count = position.counter.saturating_sub(previous.counter.saturating_add(1));
        if previous.incarnation != position.incarnation {
            let is_reported = matches!(self.events.back(), Some(ViewerEvent::Gap { .. }));
            if !is_reported && self.ended_incarnation < Some(previous.incarnation) {
                self.events.push_back(ViewerEvent::Gap { frame_count: 0 });
            }
        } else if self.last_frame.is_none() && previous.frame_counts.is_none() && skipped_count > 0 {
            // Counters also count the renditions that were never meant to arrive.
            let frame_count = if self.renditions.renditions().len() > 1 { 0 } else { skipped_count };
            self.events.push_back(ViewerEvent::Gap { frame_count });
        }
    }

    /// Requests a keyframe if the receiver has refused a picture of another rendition. Two relays can send different
    /// ones, and the relay whose keyframe was not used may remain.
    fn request_missing_keyframe(&mut self) {
        if self.renditions.renditions().len() > 1 {
            let count = self.receiver.counters().get("frame_without_keyframe");
            if std::mem::replace(&mut self.refused_picture_count, count) < count {
                self.keyframe_requests.record_request();
            }
        }
    }

    /// Reports `frame`, unless it only carries `extensions`.
    fn handle_frame(&mut self, now: Now, frame: ReceivedFrame, extensions: Extensions) {
        if let Some(is_input_idle) = extensions.carrier {
            self.publisher_activity.take_if(|_| is_input_idle);
            self.record_position(frame.position);
            return self.handle_extensions(now.instant, frame.position.incarnation, extensions);
        }
        if self.last_frame.is_none() {
            self.relay_monitor.finish_join(now.instant, &mut self.connection);
            self.update_relay();
        }
        self.record_position(frame.position);
        self.last_frame = Some(now.instant);
        self.set_state(if self.renditions.is_video_omitted(now.instant) {
            ViewerState::AudioOnly
        } else {
            ViewerState::Playing
        });
        if frame.rendition > 0 && frame.frame.is_keyframe {
            self.keyframe_requests.record_keyframe(now.instant);
        }
        self.reorder_buffer.record_frame(now.instant, &frame);
        self.handle_extensions(now.instant, frame.position.incarnation, extensions);
        self.events.push_back(ViewerEvent::Frame(frame));
    }

    pub(super) fn process_receiver_output(&mut self, now: Now) {
        self.send_signals(now);
        self.update_relay();
        self.update_max_rendition();
        self.request_missing_keyframe();
        while let Some(event) = self.receiver.poll_event() {
            match event {
                _ if self.has_ended() => {}
                ReceiverEvent::Frame(frame) => self.handle_frame(now, frame, Extensions::default()),
                ReceiverEvent::ExtendedFrame(frame, bytes) => self.handle_frame(now, frame, Extensions::decode(&bytes)),
                ReceiverEvent::Question(nonce, state) => self.handle_question_state(now.instant, nonce, state),
                ReceiverEvent::Gap(Gap { frame_count, is_video_only }) => {
                    // A feed that omits the video asks by itself, once the link has room again.
                    if !is_video_only
                        && !self.renditions.renditions().is_empty()
                        && !self.renditions.is_video_omitted(now.instant)
                    {
                        self.keyframe_requests.record_request();
                    }
                    self.events.push_back(if is_video_only {
                        ViewerEvent::VideoGap { frame_count }
                    } else {
                        ViewerEvent::Gap { frame_count }
                    });
                }
                ReceiverEvent::Refused(reason) => self.end(match reason {
                    Refusal::Removed => ViewerEnd::Removed,
                    Refusal::Replaced => ViewerEnd::Replaced,
                    Refusal::Expired => ViewerEnd::Expired,
                    Refusal::Suspended => ViewerEnd::Suspended,
                    Refusal::IssuerRevoked => ViewerEnd::Refused(TrustError::Revoked),
                    Refusal::InvalidTicket => ViewerEnd::Refused(TrustError::InvalidSignature),
                }),
                ReceiverEvent::Admitted => {
                    self.first_admission.get_or_insert(now.instant);
                    // An external distributor's key changes nothing that the relays were told.
                    if self.receiver.key_cursor().is_some() || self.receiver.get_distributor().is_none() {
                        self.send_subscriptions();
                    }
                }
            }
        }
    }

    /// Returns since when the publisher has been sealing frames, if it still is.
    fn get_activity_start(&self, now: Instant) -> Option<Instant> {
        self.publisher_activity.as_ref().filter(|period| now < period.end + PLAYING_TIMEOUT).map(|period| period.start)
    }

    pub(super) fn record_publisher_activity(&mut self, now: Instant) {
        self.publisher_activity = Some(self.get_activity_start(now).unwrap_or(now)..now);
    }

    pub(super) fn get_playing_deadline(&self) -> Option<Instant> {
        let last_progress = match self.state {
            ViewerState::Playing => self.last_frame,
            ViewerState::AudioOnly => self.last_frame.max(self.publisher_activity.as_ref().map(|period| period.end)),
            _ => None,
        };
        last_progress.map(|time| time + PLAYING_TIMEOUT)
    }

    /// Chooses among the states without frames.
    pub(super) fn update_idle_state(&mut self, now: Instant) {
        let relay_fault = self.connection.get_relay_fault(now);
        // Without a relay, the viewer would not learn of the next broadcast.
        if self.ended_incarnation.is_some()
            && self.ended_incarnation == self.receiver.get_incarnation()
            && relay_fault.is_none()
        {
            return self.set_state(ViewerState::BroadcastEnded);
        }
        if self.get_playing_deadline().is_some_and(|deadline| now < deadline) {
            return;
        }
        match relay_fault {
            Some(RelayFault::Unreachable) if self.last_frame.is_some() => {
                return self.set_state(ViewerState::Reconnecting);
            }
            Some(fault) => return self.set_state(ViewerState::NoRelay(fault)),
            None => {}
        }
        let is_responsive = |link| {
            self.connection.endpoint.get_status(link).is_some_and(|status| now - status.last_received < PLAYING_TIMEOUT)
        };
        let has_relay = self.connection.selector.active_links().any(is_responsive);
        let is_publisher_sending = self.get_activity_start(now).is_some_and(|start| now >= start + PLAYING_TIMEOUT);
        self.set_state(match (self.last_frame, has_relay) {
            (_, true) if is_publisher_sending && self.renditions.is_video_omitted(now) => ViewerState::AudioOnly,
            (_, true) if is_publisher_sending => ViewerState::Connecting,
            (Some(_), true) => ViewerState::Paused,
            (Some(_), false) => ViewerState::Reconnecting,
            (None, true)
                if find_earliest([self.relay_monitor.source_lost_since(), self.first_admission])
                    .is_some_and(|time| now >= time + PLAYING_TIMEOUT) =>
            {
                ViewerState::Paused
            }
            (None, _) => ViewerState::Connecting,
        });
    }
}
