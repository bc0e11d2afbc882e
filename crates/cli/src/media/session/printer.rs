//! Prints a session's states, progress, warnings and summary.

use std::cell::{Cell, RefCell};
use std::io::IsTerminal;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde::Serialize;
use serde_json::json;

use super::client::{Client, State, Update};
use crate::failure::{Failure, failure};
use crate::media::carrier::print_carrier_event;
use crate::media::totals::Totals;
use crate::output::Output;
use crate::standard_error;

const PROGRESS_INTERVAL: Duration = Duration::from_millis(500);
/// The least time between two warnings about dropped input or output.
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Serialize)]
struct Event<T> {
    event: &'static str,
    #[serde(flatten)]
    fields: T,
}

pub struct EventPrinter {
    output: Output,
    pub totals: RefCell<Totals>,
    state: RefCell<State>,
    /// The rendition of the newest received picture.
    rendition: Cell<u8>,
    is_established: Cell<bool>,
}

impl EventPrinter {
    pub fn new(output: Output) -> Self {
        Self {
            output,
            totals: RefCell::default(),
            state: RefCell::default(),
            rendition: Cell::new(0),
            is_established: Cell::new(false),
        }
    }

    /// Fails if `client` had to reach the other end, and never has.
    pub fn check_established(&self, client: &impl Client) -> Result<()> {
        let message = client.get_unreached_message().filter(|_| !self.is_established.get());
        message.map_or(Ok(()), |message| Err(failure!(Unavailable, "{message}: {}", self.state.borrow().message)))
    }

    /// Returns the failure of the last state of a client that has ended.
    pub fn check_final_state(&self) -> Result<()> {
        let state = self.state.take();
        ensure!(state.is_ended(), "the client thread exited unexpectedly in the state {:?}", state.name);
        state.failure_kind.map_or(Ok(()), |kind| Err(Failure { kind, message: state.message }.into()))
    }

    /// Prints an event that only programs need.
    fn print_json_event(&self, event: &'static str, fields: impl Serialize) {
        if self.output.is_json {
            self.output.print_notice(Event { event, fields }, "");
        }
    }

    /// Prints the progress and the warnings, each time after `update_totals`. It never returns.
    pub async fn report_progress(&self, client: &impl Client, has_source: bool, update_totals: impl Fn()) {
        let has_status_line = !self.output.is_json && std::io::stderr().is_terminal();
        // A viewer that shows no progress wakes only for its warnings.
        let is_reported = has_source || has_status_line || self.output.is_json;
        let interval = if is_reported { PROGRESS_INTERVAL } else { WARNING_INTERVAL / 2 };
        let mut warned_totals = Totals::default();
        let mut next_warning_time = Instant::now();
        loop {
            tokio::time::sleep(interval).await;
            update_totals();
            let totals = self.totals.borrow().clone();
            self.print_json_event("progress", &totals);
            client.handle_progress(&totals).await;
            if has_status_line {
                standard_error::set_status(totals.to_string());
            }
            if totals.list_losses() != warned_totals.list_losses() && Instant::now() >= next_warning_time {
                self.warn_about_losses(&totals, &warned_totals);
                warned_totals = totals;
                next_warning_time = Instant::now() + WARNING_INTERVAL;
            }
        }
    }

    fn warn_about_losses(&self, totals: &Totals, earlier_totals: &Totals) {
        for ((count, description), (earlier_count, _)) in
            totals.list_losses().into_iter().zip(earlier_totals.list_losses())
        {
            if count > earlier_count {
                self.output.print_warning(format_args!("dropped {} {description}", count - earlier_count));
            }
        }
        if let Some(message) = self.totals.borrow_mut().output_error.take() {
            self.output.print_warning(message);
        }
    }

    /// Counts and prints `update`.
    pub fn report_update(&self, update: &Update) {
        match update {
            Update::State(state) => {
                // A person reads the reason for a failure once, in the error line.
                if self.output.is_json || state.failure_kind.is_none() {
                    let text = format_args!("{}: {}", state.name, state.message);
                    self.output.print_notice(Event { event: "state", fields: state }, text);
                }
                self.is_established.set(self.is_established.get() || state.is_established);
                self.state.replace(state.clone());
            }
            Update::Frame(received, _) => {
                if received.rendition > 0 && self.rendition.replace(received.rendition) != received.rendition {
                    self.print_json_event("rendition", json!({ "rendition": received.rendition }));
                }
                self.totals.borrow_mut().received_frame_count += 1;
                self.totals.borrow_mut().received_byte_count += received.frame.payload.len() as u64;
            }
            Update::Gap { frame_count } => {
                // The other party of a call chooses `frame_count`.
                let missing_count = self.totals.borrow().missing_frame_count.saturating_add(*frame_count);
                self.totals.borrow_mut().missing_frame_count = missing_count;
                self.print_json_event("gap", json!({ "frame_count": frame_count }));
            }
            Update::KeyframeRequested => self.print_json_event("keyframe_requested", json!({})),
            Update::Bitrate { bits_per_second } => {
                self.print_json_event("bitrate", json!({ "bits_per_second": bits_per_second }));
            }
            Update::AudioBitrate { bits_per_second } => self.output.print_notice(
                json!({ "event": "audio_bitrate", "bits_per_second": bits_per_second }),
                format!("the path carries audio of {} kbit/s at a constant rate", bits_per_second / 1000),
            ),
            Update::Carrier(event) => print_carrier_event(self.output, *event),
            Update::Unknown => {}
            Update::Failover { reason } => self.print_json_event("failover", json!({ "reason": reason })),
            Update::RelayChanged { address } => self.print_json_event("relay", json!({ "address": address })),
        }
    }

    pub fn print_summary(&self) {
        standard_error::set_status(String::new());
        let totals = self.totals.borrow();
        if self.output.is_json || self.is_established.get() || totals.list_losses().iter().any(|(count, _)| *count > 0)
        {
            self.output.print_notice(Event { event: "summary", fields: &*totals }, format_args!("summary: {totals}"));
        }
    }
}
