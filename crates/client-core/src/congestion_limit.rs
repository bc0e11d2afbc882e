//! The limit that shared congestion puts on a call's bitrate estimate.

use blindrelay_proto::Instant;

/// The time constant of the sent media rate, which spans a keyframe interval.
const SENT_RATE_WINDOW_S: f64 = 2.0;
/// The share of the sent media rate that remains when congestion starts.
const CONGESTION_DECREASE: f64 = 0.5;
/// The factor by which a congestion limit grows in each second without congestion.
const CONGESTION_RECOVERY: f64 = 1.1;
/// The least congestion limit in bytes per second. It leaves room for audio, which links never omit.
const MIN_CONGESTION_LIMIT: f64 = 4000.0;

/// Bounds a call's bitrate estimate during and after shared congestion, which a link's rate estimate does not show.
///
/// The limit recovers gradually, because encoders that returned to their old rate at once would fill the queue again.
#[derive(Default)]
pub struct CongestionLimit {
    /// Exponentially decayed totals of the sent payload bytes and of the time.
    sent_length: f64,
    sent_duration_s: f64,
    last_update: Option<Instant>,
    was_congested: bool,
    /// In bytes per second, or `None` before the first congestion.
    limit: Option<f64>,
}

impl CongestionLimit {
    pub fn record_frame(&mut self, payload_length: usize) {
        self.sent_length += payload_length as f64;
    }

    /// Returns the bytes per second that the application should send on a path that is estimated at `path_rate`.
    pub fn limit_rate(&mut self, now: Instant, path_rate: f64, is_congested: bool) -> f64 {
        let elapsed_s = self.last_update.replace(now).map_or(0.0, |last_update| (now - last_update).as_secs_f64());
        let decay = (-elapsed_s / SENT_RATE_WINDOW_S).exp();
        (self.sent_length, self.sent_duration_s) =
            (self.sent_length * decay, (self.sent_duration_s + elapsed_s) * decay);
        if !is_congested {
            self.limit = self.limit.map(|limit| limit * CONGESTION_RECOVERY.powf(elapsed_s));
        } else if !self.was_congested {
            let sent_rate = self.sent_length / self.sent_duration_s.max(SENT_RATE_WINDOW_S / 2.0);
            self.limit = Some((sent_rate * CONGESTION_DECREASE).max(MIN_CONGESTION_LIMIT));
        }
        self.was_congested = is_congested;
        self.limit.map_or(path_rate, |limit| limit.min(path_rate))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn congestion_halves_the_sent_rate_once_and_the_limit_recovers_gradually() {
        const PATH_RATE: f64 = 1e6;
        let (mut limit, mut now) = (CongestionLimit::default(), Instant::ZERO);
        let mut send_media = |duration_s: u32, rate: usize, is_congested| {
            let send_frame = |_| {
                now += Duration::from_millis(100);
                limit.record_frame(rate / 10);
                limit.limit_rate(now, PATH_RATE, is_congested).round()
            };
            (0..duration_s * 10).map(send_frame).fold(0.0, |_, estimate| estimate)
        };
        assert_eq!(send_media(30, 100_000, false), PATH_RATE);
        assert_eq!(send_media(1, 100_000, true), 50_000.0);
        assert_eq!(send_media(5, 50_000, true), 50_000.0);
        assert_eq!(send_media(1, 50_000, false), 55_000.0);
        assert_eq!(send_media(40, 0, false), PATH_RATE);
        assert_eq!(send_media(1, 0, true), MIN_CONGESTION_LIMIT);
    }
}
