//! The `/metrics` and `/health` of `publish`.

use std::cell::Cell;
use std::net::SocketAddr;
use std::time::Instant;

use anyhow::Result;
use blindrelay_client::node::{PublisherState, PublisherStatus};
use blindrelay_proto::{Counters, UnixTime};

use super::totals::Totals;
use crate::daemon::metrics::{Health, MetricsServer, Sample};

pub struct PublisherMetrics {
    server: MetricsServer,
    /// The input's byte count, and when it last grew or the publisher started.
    last_input: Cell<(u64, Instant)>,
    credential_expiry: UnixTime,
}

impl PublisherMetrics {
    pub fn start(address: SocketAddr, credential_expiry: UnixTime) -> Result<Self> {
        Ok(Self {
            server: MetricsServer::start(address)?,
            last_input: Cell::new((0, Instant::now())),
            credential_expiry,
        })
    }

    pub fn update_sample(&self, status: &PublisherStatus, mut events: Counters, totals: &Totals) {
        if totals.input_byte_count > self.last_input.get().0 {
            self.last_input.set((totals.input_byte_count, Instant::now()));
        }
        events.add("input_frame_unsent", totals.unsent_frame_count);
        events.add("input_frame_undelivered", totals.undelivered_frame_count);
        events.add("input_rendition_dropped", totals.dropped_rendition_frame_count);
        events.add("input_frame_late", totals.late_frame_count);
        events.add("input_datagram_overflow", totals.overflow_datagram_count);
        events.add("input_damaged", totals.damaged_input_count);
        events.add("input_picture_skipped", totals.skipped_picture_count);

        let mut measurements = vec![(
            "admission_delay_seconds",
            "How long the oldest joiner has waited",
            status.admission_delay.as_secs_f64(),
        )];
        let input_age = self.last_input.get().1.elapsed().as_secs_f64();
        measurements.push(("input_age_seconds", "The time since the encoder's last frame, or the start", input_age));
        if let Some(age) = status.roster_view_age {
            let help = "The age of the newest answer of a roster majority; the broadcast pauses at 2.5 s";
            measurements.push(("roster_view_age_seconds", help, age.as_secs_f64()));
        }
        if let Some(uplink) = status.uplink {
            let capacity = uplink.capacity_bits_per_second as f64 / 8.0;
            measurements.extend([
                ("uplink_capacity_bytes_per_second", "The link to the relay carries at least this much", capacity),
                ("uplink_loss_ratio", "The share of packets that the link to the relay loses", uplink.loss),
                ("uplink_round_trip_seconds", "The round trip to the relay", uplink.round_trip.as_secs_f64()),
                (
                    "uplink_backlog_seconds",
                    "How long the link needs for its unsent frames",
                    uplink.backlog.as_secs_f64(),
                ),
            ]);
        }
        if let Some(summary) = status.audience_summary {
            measurements.extend([
                ("watching_viewers", "Viewers, as the relays count them", summary.viewer_count as f64),
                ("stalled_viewers", "Those of them that are silent or over 2 s behind", summary.stalled_count as f64),
            ]);
        }
        let audience = &status.audience;
        self.server.set_sample(Sample {
            health: match status.state {
                PublisherState::Starting => Health::Starting,
                PublisherState::Live => Health::Serving,
                PublisherState::Paused => Health::Paused,
                PublisherState::Unreachable => Health::Unreachable,
                PublisherState::Standby => Health::Standby,
                _ => Health::Draining,
            },
            gauges: vec![
                ("credential_expiry_timestamp_seconds", "When the credential expires", self.credential_expiry.0),
                ("distributors", "Key distributors that pass the publisher's keys on", status.distributor_count as u64),
                (
                    "audience",
                    "Viewers' sessions, including those that ended without notice",
                    audience.session_count as u64,
                ),
                (
                    "admission_queue",
                    "Joiners whose handshake waits at the publisher",
                    audience.pending_handshake_count as u64,
                ),
            ],
            measurements,
            totals: vec![
                ("input_bytes", "Media that the encoder supplied", totals.input_byte_count),
                ("sent_frames", "Frames whose arrival a relay has confirmed", totals.sent_frame_count),
                ("uplink_sent_bytes", "UDP payload sent to relays", status.sent_byte_count),
                ("admissions", "Joiners that were admitted", audience.admission_count),
                ("evicted_devices", "Sessions that a ticket's device limit ended", audience.replaced_device_count),
            ],
            events,
        });
    }
}
