//! A viewer's bound on how recent a distributor's statement of a publisher's outage is.
//!
//! A statement gives the time since a share was offered, and the viewer knows when that share arrived. So a relay that
//! delays or replays statements cannot make an outage seem to last longer than it did.

use std::time::Duration;

use blindrelay_proto::Instant;
use blindrelay_proto::distribution::{PublisherOutage, ShareLabel};

use super::share_source::DRAW_INTERVAL;

/// A share counts as arrived at most this long after its predecessor, so a relay gains little by withholding it.
const MAX_SHARE_INTERVAL: Duration = DRAW_INTERVAL.saturating_mul(2);

#[derive(Default)]
pub struct OutageClock {
    /// The highest label that has arrived, and the time that counts as its arrival.
    newest_share: Option<(ShareLabel, Instant)>,
}

impl OutageClock {
    pub fn record_share(&mut self, now: Instant, label: ShareLabel) {
        let arrival = match self.newest_share {
            Some((newest, _)) if label <= newest => return,
            Some((newest, time)) if label.incarnation == newest.incarnation => {
                let interval_count = u16::try_from(label.generation - newest.generation).unwrap_or(u16::MAX);
                now.min(time + MAX_SHARE_INTERVAL * interval_count.into())
            }
            _ => now,
        };
        self.newest_share = Some((label, arrival));
    }

    /// Returns until when `outage` is known to have lasted, or `None` if a later share shows that it has ended.
    pub fn find_outage_time(&self, now: Instant, outage: &PublisherOutage) -> Option<Instant> {
        let (_, arrival) = self.newest_share.filter(|(label, _)| *label <= outage.last_share)?;
        Some(now.min(arrival + Duration::from_millis(outage.duration_ms.into())))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_time(time_ms: u64) -> Instant {
        Instant::ZERO + Duration::from_millis(time_ms)
    }

    fn create_label(generation: u64) -> ShareLabel {
        ShareLabel { incarnation: 1, generation }
    }

    const OUTAGE: PublisherOutage = PublisherOutage {
        last_share: ShareLabel { incarnation: 1, generation: 2 },
        duration_ms: 5000,
        has_ended: false,
    };

    #[test]
    fn delayed_statement_shows_no_later_outage() {
        let mut clock = OutageClock::default();
        clock.record_share(get_time(1000), create_label(2));
        assert_eq!(clock.find_outage_time(get_time(5900), &OUTAGE), Some(get_time(5900)));
        assert_eq!(clock.find_outage_time(get_time(20_000), &OUTAGE), Some(get_time(6000)));
    }

    #[test]
    fn withheld_share_extends_an_outage_by_at_most_one_interval() {
        let mut clock = OutageClock::default();
        clock.record_share(get_time(500), create_label(1));
        clock.record_share(get_time(6000), create_label(2));
        assert_eq!(clock.find_outage_time(get_time(20_000), &OUTAGE), Some(get_time(6500)));
    }

    #[test]
    fn statement_of_an_earlier_outage_is_ignored() {
        let mut clock = OutageClock::default();
        clock.record_share(get_time(9000), create_label(3));
        assert_eq!(clock.find_outage_time(get_time(10_000), &OUTAGE), None);
    }
}
