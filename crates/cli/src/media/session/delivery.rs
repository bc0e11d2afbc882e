//! Decides whether the input that was lost makes the command fail.
//!
//! Only live audio and video may be lost with exit code 0, and only if their producer runs until the session stops it.

use anyhow::Result;

use super::client::UnconfirmedFrames;
use crate::failure::failure;
use crate::media::totals::{OVERSIZED_PICTURE_DESCRIPTION, Totals};

/// What has become of the input that had a recipient.
#[derive(Default)]
pub struct Delivery {
    /// Whether the loss of any frame is a failure.
    pub requires_all_frames: bool,
    pub is_file: bool,
    /// Whether a file has not been read to its end.
    pub is_file_incomplete: bool,
    /// The frames that the client refused before the last one that it accepted, or before the end of the input.
    skipped_count: u64,
    /// The frames that the client has refused since the last one that it accepted.
    trailing_count: u64,
    /// The data frames of calls that were never sent.
    pub unsent_data_count: u64,
    /// Whether a call has carried a data frame, so a lost datagram may have been one.
    pub has_sent_data: bool,
}

impl Delivery {
    pub fn record_sent_frames(&mut self) {
        self.skipped_count += std::mem::take(&mut self.trailing_count);
    }

    /// An input that ends by itself may be a recording, whatever its mode.
    pub fn record_end_of_input(&mut self) {
        self.requires_all_frames = true;
        self.record_sent_frames();
    }

    pub fn record_refused_frames(&mut self, frame_count: u64) {
        self.trailing_count += frame_count;
    }

    /// Records that the last refused frames had no recipient. A client refuses frames before it reports such a state.
    pub fn clear_trailing_frames(&mut self) {
        self.trailing_count = 0;
    }

    pub fn check_losses(&self, totals: &Totals, unconfirmed: UnconfirmedFrames) -> Result<()> {
        let oversized_count = totals.oversized_picture_count;
        if self.requires_all_frames && oversized_count > 0 {
            return Err(failure!(
                InvalidInput,
                "the input was not delivered whole: it has {oversized_count} {OVERSIZED_PICTURE_DESCRIPTION}"
            ));
        }
        let (damaged_count, skipped_count) = (totals.damaged_input_count, totals.skipped_picture_count);
        if self.is_file && !self.is_file_incomplete && damaged_count + skipped_count > 0 {
            return Err(failure!(
                InvalidInput,
                "the input was not delivered whole: it has {damaged_count} damaged parts, and {skipped_count} pictures \
                 that cannot be decoded without an earlier one"
            ));
        }
        let unconfirmed_count = if self.requires_all_frames { unconfirmed.count } else { unconfirmed.reliable_count };
        let unsent_count = self.skipped_count + self.trailing_count;
        let losses = [
            (
                self.requires_all_frames,
                unsent_count,
                "frames were not sent because the session was paused or had ended",
            ),
            (
                self.requires_all_frames,
                totals.late_frame_count,
                "frames were late; a recording needs --input-mode file",
            ),
            (
                self.is_file,
                totals.dropped_rendition_frame_count,
                "frames were of renditions that the link had no room for",
            ),
            (true, self.unsent_data_count, "data frames were not sent"),
            (self.has_sent_data, totals.overflow_datagram_count, "datagrams overflowed the receive buffer"),
            (
                self.requires_all_frames,
                totals.undelivered_frame_count,
                "frames were not confirmed by any relay; check the uplink, and the roster if a key distributor has failed",
            ),
            (true, unconfirmed_count, "frames were not confirmed by the other party"),
        ];
        let failures = losses.into_iter().filter(|(is_failure, count, _)| *is_failure && *count > 0);
        let truncation = self.is_file_incomplete.then(|| "the session ended before the end of the file".to_owned());
        let causes =
            Vec::from_iter(truncation.into_iter().chain(failures.map(|(_, count, cause)| format!("{count} {cause}"))));
        if causes.is_empty() {
            return Ok(());
        }
        Err(failure!(Unavailable, "the input was not delivered whole: {}", causes.join(", and ")))
    }
}

#[test]
fn oversized_picture_fails_an_input_that_ends_and_is_a_warning_otherwise() {
    let totals = Totals { damaged_input_count: 2, oversized_picture_count: 2, ..Totals::default() };
    let mut delivery = Delivery::default();
    assert!(delivery.check_losses(&totals, UnconfirmedFrames::default()).is_ok());
    delivery.record_end_of_input();
    let error = delivery.check_losses(&totals, UnconfirmedFrames::default()).unwrap_err().to_string();
    assert!(error.contains("2 pictures above the limit of 1 MiB"), "{error}");
    assert!(totals.to_string().starts_with("dropped 2 pictures above the limit of 1 MiB"), "{totals}");
}

#[test]
fn damaged_or_skipped_part_fails_a_file() {
    for (damaged_input_count, skipped_picture_count) in [(1, 0), (0, 138)] {
        let totals = Totals { damaged_input_count, skipped_picture_count, ..Totals::default() };
        for is_file in [false, true] {
            let delivery = Delivery { is_file, requires_all_frames: true, ..Delivery::default() };
            assert_eq!(delivery.check_losses(&totals, UnconfirmedFrames::default()).is_err(), is_file);
        }
    }
}
