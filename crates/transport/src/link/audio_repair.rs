//! How a call's link protects audio packets, each of which is a block of one symbol.
//!
//! A **trailing** parity includes its packet, and directly follows it in a datagram of its own, so it costs no delay. An
//! **inline** parity of earlier packets goes inside the packet's datagram, which takes fewer bytes and outlasts a run of losses.
//! Both get only the rate that the path has left. `journal/narrow-calls.md` has the measurements behind the constants.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use blindrelay_proto::Instant;
use blindrelay_proto::timeouts::STANDBY_PING_DELAY;
use smallvec::{SmallVec, smallvec};

use super::{LONG_RTT, Link};
use crate::Batch;
use crate::congestion::MAX_NARROW_RATE;
use crate::flow::{Flow, Parity, ParityDecoder, get_symbol_count};

/// The IPv4 and UDP headers, which no other rate of a link includes.
const IP_HEADER_LENGTH: f64 = 28.0;
/// About that of a report.
const MIN_DATAGRAM_LENGTH: f64 = 100.0;
/// What a new link assumes if its peer has found the other direction narrow.
const ASSUMED_NARROW_RATE: f64 = 12_000.0;
/// Redundancy stops when all packets of the link take this share of the path's rate.
const MAX_UTILIZATION: f64 = 0.92;
/// The limits of the credit, in seconds of that rate.
const MAX_CREDIT_S: f64 = 0.12;
const MAX_DEBT_S: f64 = 0.4;
/// Packets get trailing parities if a pair fits this share of the path, and otherwise inline ones.
const MAX_PAIR_SHARE: f64 = 0.85;
/// While a request can be answered in time, a second parity is sent only if this share of the pairs would be lost.
const MAX_PAIR_FAILURE: f64 = 0.04;
/// A lost pair shows when the next packet arrives. That is too late at fewer packets per second, as through a busy relay.
const MIN_PAIR_RATE: f64 = 20.0;
/// Bit `i` of a mask is the packet that `i` others follow. The first trailing parity also repairs a lost pair before it.
const TRAILING_MASKS: [u8; 5] = [0b11, 1, 1, 1, 1];
/// A narrow path gets this one in every second packet, so consecutive ones overlap.
const NARROW_MASK: u8 = 0b1110;
/// A full queue drops the one or two packets that follow a download's.
const QUEUE_MASK: u8 = 0b110;
/// A download overflows its queue again within this time, and the report of that would come a second late.
const OVERFLOW_MEMORY: Duration = Duration::from_secs(20);
const RUN_MASKS: [u8; 4] = [1 << 1, 1 << 2, 1 << 4, 1 << 6];
/// A path that is not known to have this multiple of the audio's rate is measured with a pair at the first interval, and
/// any path with a queue at the second.
const WIDE_RATIO: f64 = 4.0;
const PROBE_INTERVAL: Duration = Duration::from_secs(2);
const QUEUE_PROBE_INTERVAL: Duration = Duration::from_millis(500);
const MAX_LOSSLESS_SHARE: f64 = 0.005;
const NARROW_ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(50);
/// If both parties are further from the relay, an answer to a request is stale, and so is all audio that has waited for it.
const MAX_REPAIRED_RTT: Duration = Duration::from_millis(650);
/// A link whose packets have had no answer for this long has an outage.
const MIN_OUTAGE_DURATION: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct AudioRepair {
    /// The seconds for which the path would be idle at `MAX_UTILIZATION`.
    credit_s: f64,
    /// The time, and the link's bytes with IP headers, at the last update of `credit_s`.
    update_time: Instant,
    sent_length: f64,
    last_train: Instant,
    /// Until this time a long queue is expected to drop packets.
    overflow_end: Instant,
    /// Whether the newest audio packet has one.
    has_inline_parity: bool,
    /// Only a call's link has one.
    parity_state: Option<Box<ParityState>>,
    /// That of the newest audio packet.
    datagram_length: f64,
    /// Whether packets arrive again after an outage, but not yet from a validated address.
    pub has_outage: bool,
    /// What the peer has stated.
    pub has_loss_runs: bool,
    pub(super) is_peer_narrow: bool,
}

#[derive(Default)]
struct ParityState {
    /// Each goes out with the first symbol of its block.
    unsent: VecDeque<Parity>,
    decoder: ParityDecoder,
}

impl AudioRepair {
    pub fn get_parities_mut(&mut self) -> Option<&mut VecDeque<Parity>> {
        self.parity_state.as_mut().map(|state| &mut state.unsent).filter(|parities| !parities.is_empty())
    }

    pub fn get_decoder(&mut self) -> &mut ParityDecoder {
        &mut self.parity_state.get_or_insert_default().decoder
    }
}

impl Link {
    /// Returns whether this module plans the link's repair. Bursts of data would take its credit when they cause loss.
    pub(super) fn uses_audio_repair(&self) -> bool {
        self.controller.is_audio_call(self.config) && !self.media.sends_data
    }

    /// Returns whether this is a call's link on which a few extra packets delay the audio. It then sends its pings, its
    /// requests and its control messages about once in a round trip.
    pub(super) fn is_narrow_call(&self) -> bool {
        self.config.is_interactive && (self.media.audio.is_peer_narrow || self.get_narrow_call_rate().is_some())
    }

    /// Returns whether this is a call's link that is narrow, or that has not measured its path. The timers of a wide link
    /// would fill a narrow one before its first report arrives.
    pub(super) fn may_be_narrow_call(&self) -> bool {
        self.is_narrow_call() || (self.config.is_interactive && self.controller.audio_path().get_rate().is_none())
    }

    /// Returns whether a call's packets must not share a segmented send. A token bucket on this host or a virtual link would
    /// pass it at once, and the short trains of audio would never show the bucket's rate.
    pub(super) fn separates_datagrams(&self) -> bool {
        self.may_be_narrow_call() || (self.uses_audio_repair() && self.controller.audio_path().has_queue())
    }

    /// Returns whether the link pings once in a round trip, for one answer: it is a call's narrow link or standby without
    /// loss, or a viewer's spare link.
    pub(super) fn saves_pings(&self) -> bool {
        let is_standby = self.config.is_interactive && u128::from(self.ping_delay_ms) >= STANDBY_PING_DELAY.as_millis();
        let loss = self.controller.get_total_loss().max(self.arrivals.get_loss());
        self.is_narrow_call() || self.is_spare() || (is_standby && loss < MAX_LOSSLESS_SHARE)
    }

    /// Returns the rate of the path towards the peer, if this is a call's link and that is narrow. Only this is stated to
    /// the peer. If it included the peer's own statement, neither would ever end.
    pub fn get_narrow_call_rate(&self) -> Option<f64> {
        self.controller.audio_path().get_rate().filter(|rate| self.config.is_interactive && *rate < MAX_NARROW_RATE)
    }

    /// Records whether the peer has found its own direction narrow, which a new link then assumes for both.
    pub(super) fn record_peer_narrowness(&mut self, now: Instant, is_narrow: bool) {
        self.media.audio.is_peer_narrow = is_narrow;
        if is_narrow && self.config.is_interactive {
            self.controller.assume_audio_rate(now, ASSUMED_NARROW_RATE);
        }
    }

    /// Returns how much longer an acknowledgement waits for an audio packet that can carry it.
    pub(super) fn get_added_acknowledgement_delay(&self) -> Duration {
        if self.is_narrow_call() { NARROW_ACKNOWLEDGEMENT_DELAY } else { Duration::ZERO }
    }

    /// Returns whether a queue delays a call's audio by more than the time for its repair.
    pub(super) fn is_behind_long_queue(&self) -> bool {
        self.controller.is_audio_call(self.config)
            && (self.controller.is_rtt_inflated(self.config.min_repair_timeout)
                || self.controller.base_rtt() > MAX_REPAIRED_RTT)
    }

    /// Returns the path's bytes per second with IP headers.
    fn get_ip_rate(&self) -> f64 {
        let payload_rate = self.controller.audio_path().get_rate().unwrap_or(self.controller.policy().pacing_rate);
        payload_rate * (1.0 + IP_HEADER_LENGTH / self.media.audio.datagram_length.max(MIN_DATAGRAM_LENGTH))
    }

    /// Returns how many more bytes, with IP headers, the path has room for now.
    fn get_spare_length(&mut self, now: Instant) -> f64 {
        let sent_length = self.sent_length as f64 + f64::from(self.sealer.sealed_count()) * IP_HEADER_LENGTH;
        let rate = self.get_ip_rate() * MAX_UTILIZATION;
        let audio = &mut self.media.audio;
        let added_length = sent_length - std::mem::replace(&mut audio.sent_length, sent_length);
        let elapsed_s = (now - std::mem::replace(&mut audio.update_time, now)).as_secs_f64();
        audio.credit_s = (audio.credit_s + elapsed_s - added_length / rate).clamp(-MAX_DEBT_S, MAX_CREDIT_S);
        let parities = audio.parity_state.iter().flat_map(|state| &state.unsent);
        let queued_length = parities.map(|parity| parity.symbol.len()).sum::<usize>()
            + self.senders[Flow::Media as usize].get_queued_length();
        let spare_length = audio.credit_s * rate - queued_length as f64;
        // Redundancy would keep a queue from draining. Only a download's, on a narrow path, never drains.
        let is_standing = self.is_behind_long_queue() && self.get_narrow_call_rate().is_some();
        let path = self.controller.audio_path();
        if path.is_draining() || (path.has_queue() && !is_standing) { 0.0 } else { spare_length.max(0.0) }
    }

    /// Returns how many symbols an answer may have beyond the missing ones. A second round would come too late, so there
    /// is always one.
    pub(super) fn get_answer_margins(&mut self, now: Instant) -> RangeInclusive<usize> {
        let datagram_length = self.media.audio.datagram_length;
        if datagram_length == 0.0 || !self.uses_audio_repair() {
            return 0..=usize::MAX;
        }
        1..=((self.get_spare_length(now) / (datagram_length + IP_HEADER_LENGTH)) as usize).saturating_sub(1).max(1)
    }

    /// Returns whether a link that may be narrow carries only audio, and has had no answer for `MIN_OUTAGE_DURATION`.
    pub(super) fn has_audio_outage(&self, now: Instant) -> bool {
        self.last_received.max(self.unanswered_since) < now - MIN_OUTAGE_DURATION
            && self.may_be_narrow_call()
            && self.uses_audio_repair()
    }

    /// Gives up the audio that was sent into the outage. Its repair would come late, and delay the live audio.
    pub(super) fn end_audio_outage(&mut self, now: Instant) {
        (self.media.audio.has_outage, self.last_received) = (false, now);
        self.senders[Flow::Media as usize].expire_blocks(now, Duration::ZERO);
        // The feedback's `oldest_media_block` tells the peer to stop waiting.
        self.schedule_feedback(now);
    }

    /// Returns the masks of the parities that the path's loss calls for, at `packet_rate` audio packets a second.
    fn select_parity_masks(&mut self, now: Instant, packet_rate: f64) -> &'static [u8] {
        let mut loss = self.get_repair_loss();
        if self.is_narrow_call() {
            // Such a path has no room for the loss that a new link assumes.
            loss = loss.min(self.controller.get_total_loss());
        }
        let mut count = get_symbol_count(1, loss, self.get_failure_target(now)) - 1;
        if self.controller.base_rtt() < LONG_RTT && (packet_rate > MIN_PAIR_RATE || self.is_narrow_call()) {
            count = count.min(get_symbol_count(1, loss, MAX_PAIR_FAILURE).max(2) - 1);
        }
        // A distant path looks like a long queue, but a wide one has room for the usual parities.
        let has_long_queue = self.is_behind_long_queue() && (self.is_narrow_call() || self.controller.has_queue());
        if has_long_queue && count > 0 {
            self.media.audio.overflow_end = now + OVERFLOW_MEMORY;
        }
        let audio = &self.media.audio;
        let pair_rate = 2.0 * (audio.datagram_length + IP_HEADER_LENGTH) * packet_rate;
        let has_room = pair_rate <= self.get_ip_rate() * MAX_PAIR_SHARE;
        match count {
            _ if has_long_queue && now < audio.overflow_end => &[QUEUE_MASK],
            0 => &[],
            _ if !has_room && audio.has_inline_parity => &[],
            _ if !has_room => &[NARROW_MASK],
            _ if audio.has_loss_runs && !self.is_overloaded() => &RUN_MASKS,
            _ => &TRAILING_MASKS[..count.min(TRAILING_MASKS.len())],
        }
    }

    /// Plans the parities that go with the audio packet in `batch`, which is the newest block. Returns their bytes.
    pub(super) fn plan_audio_parities(&mut self, now: Instant, batch: &Batch) -> usize {
        self.media.audio.datagram_length = batch.get_datagram_length() as f64;
        let packet_rate = self.controller.get_source_rate() / batch.get_length() as f64;
        let mut masks = SmallVec::<[u8; 8]>::from_slice(self.select_parity_masks(now, packet_rate));
        let mut spare_length = self.get_spare_length(now);
        let trailing_length = self.media.audio.datagram_length + IP_HEADER_LENGTH;
        masks.retain(|mask| {
            spare_length -= if Parity::is_inline(*mask) { batch.get_length() as f64 } else { trailing_length };
            spare_length >= 0.0
        });
        let probe_time = self.get_probe_interval().map(|interval| self.media.audio.last_train + interval);
        let audio = &mut self.media.audio;
        audio.has_inline_parity = masks.iter().copied().any(Parity::is_inline);
        if !masks.iter().copied().all(Parity::is_inline) {
            audio.last_train = now;
        } else if probe_time.is_some_and(|time| time <= now) {
            // The parity that measures the path repairs the same blocks, and the new one.
            (audio.last_train, masks) = (now, smallvec![masks.first().copied().unwrap_or(0) | 1]);
        }
        let parities = &mut audio.parity_state.get_or_insert_default().unsent;
        let old_count = parities.len();
        parities.extend(masks.into_iter().filter_map(|mask| self.senders[Flow::Media as usize].encode_parity(mask)));
        parities.range(old_count..).map(|parity| parity.symbol.len()).sum()
    }

    fn get_probe_interval(&self) -> Option<Duration> {
        let path = self.controller.audio_path();
        let is_wide = path.get_rate() > Some(WIDE_RATIO * self.controller.get_source_rate());
        if path.has_queue() { Some(QUEUE_PROBE_INTERVAL) } else { (!is_wide).then_some(PROBE_INTERVAL) }
    }
}
