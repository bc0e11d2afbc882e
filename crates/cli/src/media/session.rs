//! The loop that `publish`, `watch` and `call` share: it moves frames, prints states and stops on a signal.

use std::cell::{Cell, RefCell};
use std::future::{pending, poll_fn};
use std::io::IsTerminal;
use std::net::SocketAddr;
use std::pin::{Pin, pin};
use std::task::Poll;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use blindrelay_client::{CarrierEvent, Error, NetworkOptions, OutgoingFrame, ReceivedFrame, SealError};
use blindrelay_net::LinkProfile;
use clap::Args;
use serde::Serialize;
use serde_json::json;
use tokio::sync::{mpsc, oneshot};

use super::carrier::print_carrier_event;
use super::sink::Sink;
use super::source::{Input, Source, count_payload_bytes};
use super::totals::Totals;
use crate::context::StopSignals;
use crate::expiry::parse_duration;
use crate::failure::{FailureKind, failure};
use crate::output::Output;
use crate::standard_error;

/// The name of a client's final state.
const ENDED_STATE_NAME: &str = "ended";
const PROGRESS_INTERVAL: Duration = Duration::from_millis(500);
/// The least time between two warnings about dropped input or output.
const WARNING_INTERVAL: Duration = Duration::from_secs(10);
/// How often a frame from standard input is offered again before the session is established.
const RETRY_INTERVAL: Duration = Duration::from_millis(20);
/// After a stop signal, the output has this long to take the frames that were already received.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);
/// With this many deferred updates, a call party reads no more until its input is released.
const MAX_DEFERRED_UPDATE_COUNT: usize = 1024;

#[derive(Args)]
#[cfg_attr(test, derive(Default))]
pub struct SessionOptions {
    /// Stop after this long [default: run until Ctrl-C]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    duration: Option<Duration>,
    /// For testing, drop this share of the packets to and from the cluster
    #[arg(long, value_name = "PERCENT", default_value_t = 0, value_parser = clap::value_parser!(u8).range(..100))]
    loss_percent: u8,
}

impl SessionOptions {
    pub fn get_network_options(&self) -> NetworkOptions {
        let link = LinkProfile { loss_percent: self.loss_percent.into(), ..LinkProfile::default() };
        NetworkOptions { link, ..NetworkOptions::default() }
    }
}

/// A client's state in plain terms.
#[derive(Clone, Default, Serialize)]
pub struct State {
    #[serde(rename = "state")]
    pub name: &'static str,
    pub message: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub safety_code: Option<String>,
    /// The command's failure if this is the client's last state.
    #[serde(skip)]
    pub failure_kind: Option<FailureKind>,
    /// Whether the state shows that the client has reached the other end.
    #[serde(skip)]
    pub is_established: bool,
    /// Whether frames go to another recipient from now on, who must get none of the earlier live input.
    #[serde(skip)]
    pub has_new_recipient: bool,
}

impl State {
    pub fn new(name: &'static str, message: impl ToString) -> Self {
        Self { name, message: message.to_string(), ..Self::default() }
    }

    pub fn established(name: &'static str, message: impl ToString) -> Self {
        Self { is_established: true, ..Self::new(name, message) }
    }

    pub fn ended(reason: impl ToString, failure_kind: Option<FailureKind>) -> Self {
        Self { failure_kind, ..Self::new(ENDED_STATE_NAME, reason) }
    }
}

/// An event of any client.
pub enum Update {
    State(State),
    Frame(ReceivedFrame),
    Gap {
        frame_count: u64,
    },
    KeyframeRequested,
    Carrier(CarrierEvent),
    Failover {
        reason: &'static str,
    },
    Bitrate {
        bits_per_second: u64,
    },
    RelayChanged {
        address: SocketAddr,
    },
    /// An event of the SDK that no command shows.
    Unknown,
}

/// A publisher, viewer or call party.
pub trait Client {
    /// The error of a session that stops before any state with [`State::is_established`], if that is a failure.
    fn get_unreached_message(&self) -> Option<&'static str>;
    async fn next_update(&self) -> Option<Update>;
    async fn close(&self);

    /// Sends one frame, or the renditions of one picture. With a `capture_time` they are dropped if they are late.
    async fn send_frames(&self, _frames: Vec<OutgoingFrame>, _capture_time: Option<Instant>) -> Result<(), Error> {
        Err(Error::Closed)
    }

    /// Returns whether [`send_frames`](Self::send_frames) sends every rendition, and not only the one that fits.
    fn sends_all_renditions(&self) -> bool {
        false
    }

    /// Waits at the end of the input until the accepted frames have arrived or count as undelivered.
    async fn wait_for_delivery(&self) {}

    /// Corrects `totals` for what has become of the frames that [`send_frames`](Self::send_frames) accepted.
    fn update_totals(&self, _totals: &mut Totals) {}

    /// Fails if [`close`](Self::close) did not deliver the end of the session, and no state reports that.
    fn check_end(&self) -> Result<()> {
        Ok(())
    }

    /// Is called twice a second if the session has a source.
    async fn handle_progress(&self, _totals: &Totals) {}

    /// Returns whether the client is a publisher that sends only while the channel has no other.
    fn is_standby(&self) -> bool {
        false
    }

    /// Returns whether the recipients of the input are known before the session is established.
    fn has_fixed_recipients(&self) -> bool {
        true
    }

    /// Returns whether the client is a caller, whose only recipient comes with [`State::has_new_recipient`].
    fn is_caller(&self) -> bool {
        false
    }
}

/// Asks the input to discard its backlog. The input drops it when it has done so, or has ended.
type DiscardRequest = oneshot::Sender<()>;

#[derive(Serialize)]
struct Event<T> {
    event: &'static str,
    #[serde(flatten)]
    fields: T,
}

struct Session<'a, C> {
    client: &'a C,
    output: Output,
    totals: RefCell<Totals>,
    state: RefCell<State>,
    /// The `connected` state and the later updates, except frames and gaps, while the input is held or discarded.
    /// A keyframe that was requested during that time would be discarded.
    deferred_updates: RefCell<Vec<Update>>,
    /// The rendition of the newest received picture.
    rendition: Cell<u8>,
    is_keyframe_requested: Cell<bool>,
    is_established: Cell<bool>,
    /// Whether the client has been offered an input, and has not answered yet.
    is_sending: Cell<bool>,
    is_closed: Cell<bool>,
    /// The unsent frames that precede a sent one.
    skipped_count: Cell<u64>,
    /// The unsent frames that a standby dropped because it was not the channel's publisher.
    standby_count: Cell<u64>,
}

/// Returns the output of `future` if it is ready.
pub async fn poll_once<F: Future>(mut future: Pin<&mut F>) -> Option<F::Output> {
    let result = poll_fn(|context| Poll::Ready(future.as_mut().poll(context))).await;
    if let Poll::Ready(output) = result { Some(output) } else { None }
}

/// Runs `client` until it ends, `source` ends, the duration passes or a stop signal arrives.
pub async fn run_session(
    output: Output,
    options: &SessionOptions,
    client: &impl Client,
    mut source: Option<Source>,
    sink: Sink,
) -> Result<()> {
    let mut signals = StopSignals::register()?;
    output.start_log_thread()?;
    let session = Session {
        client,
        output,
        totals: RefCell::default(),
        state: RefCell::default(),
        deferred_updates: RefCell::default(),
        rendition: Cell::new(0),
        is_keyframe_requested: Cell::new(false),
        is_established: Cell::new(false),
        is_sending: Cell::new(false),
        is_closed: Cell::new(false),
        skipped_count: Cell::new(0),
        standby_count: Cell::new(0),
    };
    let has_source = source.is_some();
    let is_lossless = source.as_ref().is_some_and(Source::supports_backpressure);
    let (discard_sender, discard_requests) = mpsc::unbounded_channel();
    let mut input = Box::pin(session.send_input(source.as_mut().map(|source| (source, discard_requests))));
    let output_abort = sink.get_abort_handle();
    let mut updates = pin!(session.handle_updates(sink, discard_sender));
    let (mut has_updates_ended, mut has_signal) = (false, false);
    let mut result = tokio::select! {
        result = &mut updates => {
            has_updates_ended = true;
            result
        }
        result = &mut input => result,
        () = signals.wait_for_signal() => {
            has_signal = true;
            Ok(())
        }
        () = tokio::time::sleep(options.duration.unwrap_or(Duration::MAX)) => session.check_established(),
        () = session.report_progress(has_source) => Ok(()),
    };
    // Input that a signal or `--duration` cuts off is no failure.
    let mut unsent_count = session.totals.borrow().unsent_frame_count;
    client.close().await;
    session.is_closed.set(true);
    if session.is_sending.get() {
        result = result.and(input.as_mut().await);
    }
    drop(input);
    if has_updates_ended {
        // A live input always has frames that follow the other party's hang-up.
        let is_live = match &mut source {
            Some(source) => tokio::select! {
                biased;
                is_live = source.finish_observation(&session.totals) => is_live,
                () = signals.wait_for_signal() => false,
            },
            None => false,
        };
        let held_count = source.as_ref().map_or(0, Source::get_held_frame_count);
        unsent_count =
            if is_live { session.skipped_count.get() } else { session.totals.borrow().unsent_frame_count + held_count };
    }
    if let Some(source) = &mut source {
        result = result.and(source.count_remaining_input(&session.totals).await);
    }
    client.update_totals(&mut session.totals.borrow_mut());
    if !has_updates_ended {
        let abort_output = async {
            if !has_signal {
                signals.wait_for_signal().await;
            }
            tokio::time::sleep(FLUSH_TIMEOUT).await;
            output_abort.notify_one();
            pending().await
        };
        result = result.and(tokio::select! {
            result = updates => result,
            result = abort_output => result,
        });
    }
    if is_lossless {
        result = result.and(session.check_input_delivery(unsent_count));
    }
    result = result.and(client.check_end());
    standard_error::set_status(String::new());
    let totals = session.totals.borrow();
    if output.is_json || session.is_established.get() || totals.list_losses().iter().any(|(count, _)| *count > 0) {
        output.print_notice(Event { event: "summary", fields: &*totals }, format_args!("summary: {totals}"));
    }
    result
}

impl<C: Client> Session<'_, C> {
    fn check_established(&self) -> Result<()> {
        let message = self.client.get_unreached_message().filter(|_| !self.is_established.get());
        message.map_or(Ok(()), |message| Err(failure!(Unavailable, "{message}: {}", self.state.borrow().message)))
    }

    /// Fails if frames of standard input were lost. A listener drops `unsent_count` frames by design, and a standby some of them.
    fn check_input_delivery(&self, unsent_count: u64) -> Result<()> {
        if self.totals.borrow().input_byte_count == 0 && self.totals.borrow().ignored_stream_count > 0 {
            return Err(failure!(InvalidInput, "standard input had no MPEG-TS stream of a supported codec"));
        }
        let unsent_count = match self.client {
            client if client.has_fixed_recipients() => unsent_count,
            client if client.is_standby() => unsent_count.saturating_sub(self.standby_count.get()),
            _ => 0,
        };
        let losses = [
            (unsent_count, "were not sent because the session was paused or had ended"),
            (self.totals.borrow().undelivered_frame_count, "were not confirmed by any relay; check the uplink"),
        ];
        let causes =
            losses.iter().filter(|(count, _)| *count > 0).map(|(count, cause)| format!("{count} frames {cause}"));
        let causes = Vec::from_iter(causes);
        if causes.is_empty() {
            return Ok(());
        }
        Err(failure!(Unavailable, "standard input was not delivered whole: {}", causes.join(", and ")))
    }

    /// Prints an event that only programs need.
    fn print_json_event(&self, event: &'static str, fields: impl Serialize) {
        if self.output.is_json {
            self.output.print_notice(Event { event, fields }, "");
        }
    }

    async fn report_progress(&self, has_source: bool) {
        let has_status_line = !self.output.is_json && std::io::stderr().is_terminal();
        // A viewer that shows no progress wakes only for its warnings.
        let is_reported = has_source || has_status_line || self.output.is_json;
        let interval = if is_reported { PROGRESS_INTERVAL } else { WARNING_INTERVAL / 2 };
        let mut warned_totals = Totals::default();
        let mut next_warning_time = Instant::now();
        loop {
            tokio::time::sleep(interval).await;
            self.client.update_totals(&mut self.totals.borrow_mut());
            let totals = self.totals.borrow().clone();
            self.print_json_event("progress", &totals);
            self.client.handle_progress(&totals).await;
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

    /// Returns at the end of the input. If the client ends first, its last update gives the reason.
    async fn send_input(&self, source: Option<(&mut Source, mpsc::UnboundedReceiver<DiscardRequest>)>) -> Result<()> {
        let Some((source, mut discard_requests)) = source else { return pending().await };
        // Input waits only for the start of a session. A backlog from a later pause would be sealed as fresh, and a
        // listener's backlog would reach the next caller.
        let mut may_wait = source.supports_backpressure() && self.client.has_fixed_recipients();
        if self.client.is_caller() {
            // The request is completed after the discard. The input that remains is sent whole.
            drop(source.hold_input(discard_requests.recv(), &self.totals).await);
            discard_requests.close();
            drop(discard_requests.try_recv());
            self.report_deferred_updates();
            source.hold_first_frames(&self.totals).await;
        }
        let (mut has_sent, mut paused_count) = (false, 0);
        loop {
            // Without `unconstrained`, an exhausted task budget would hide a request, but not a decoded frame.
            let input = tokio::select! {
                biased;
                Some(_request) = tokio::task::unconstrained(discard_requests.recv()) => {
                    source.discard_backlog(&self.totals).await?;
                    if discard_requests.is_empty() {
                        self.report_deferred_updates();
                    }
                    continue;
                }
                input = source.read_input(&self.totals) => input?,
            };
            let Some(input) = input else {
                self.client.wait_for_delivery().await;
                return Ok(());
            };
            self.totals.borrow_mut().input_byte_count += count_payload_bytes(&input.frames);
            let frame_count = if self.client.sends_all_renditions() { input.frames.len() as u64 } else { 1 };
            match self.offer_input(&input, may_wait).await {
                Ok(()) => {
                    self.totals.borrow_mut().sent_frame_count += frame_count;
                    self.skipped_count.set(self.totals.borrow().unsent_frame_count);
                    paused_count = self.skipped_count.get() - self.standby_count.get();
                    (may_wait, has_sent) = (false, true);
                }
                Err(Error::Seal(SealError::Paused)) => {
                    self.totals.borrow_mut().unsent_frame_count += frame_count;
                    if !has_sent || self.state.borrow().name == "standby" {
                        // A publisher that yields refuses frames before it reports the state.
                        let unsent_count = self.totals.borrow().unsent_frame_count;
                        self.standby_count.set(unsent_count - paused_count);
                    }
                    source.handle_unsent_input(&input);
                    source.request_keyframe();
                }
                // A keyframe request here would add load to the slow link.
                Err(Error::Late) => {
                    self.totals.borrow_mut().late_frame_count += frame_count;
                    source.handle_unsent_input(&input);
                }
                Err(Error::Closed) => {
                    self.totals.borrow_mut().unsent_frame_count += frame_count;
                    if !self.is_closed.get() {
                        drop(discard_requests);
                        return pending().await;
                    }
                }
                Err(error) => return Err(error.into()),
            }
            if self.is_closed.get() {
                return Ok(());
            }
            if self.is_keyframe_requested.take() {
                source.request_keyframe();
            }
        }
    }

    /// Passes `input` to the client. With `may_wait`, it is offered again until the client is no longer paused.
    async fn offer_input(&self, input: &Input, may_wait: bool) -> Result<(), Error> {
        self.is_sending.set(true);
        loop {
            match self.client.send_frames(input.frames.clone(), input.capture_time).await {
                Err(Error::Seal(SealError::Paused)) if may_wait && !self.is_closed.get() => {
                    tokio::time::sleep(RETRY_INTERVAL).await
                }
                result => {
                    self.is_sending.set(false);
                    return result;
                }
            }
        }
    }

    /// Flushes `sink` only if no update is ready, so that the frames of one batch share a write.
    async fn wait_for_update(&self, sink: &mut Sink) -> Result<Option<Update>> {
        let mut update = pin!(self.client.next_update());
        if let Some(update) = poll_once(update.as_mut()).await {
            return Ok(update);
        }
        sink.flush(&self.totals).await?;
        Ok(update.await)
    }

    /// Counts and prints `update`.
    fn report_update(&self, update: &Update) {
        match update {
            Update::State(state) => {
                // A person reads the reason for a failure once, in the error line.
                if self.output.is_json || state.failure_kind.is_none() {
                    let text = format_args!("{}: {}", state.name, state.message);
                    self.output.print_notice(Event { event: "state", fields: state }, text);
                }
                self.state.replace(state.clone());
            }
            Update::Frame(received) => {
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
            Update::KeyframeRequested => {
                self.is_keyframe_requested.set(true);
                self.print_json_event("keyframe_requested", json!({}));
            }
            Update::Bitrate { bits_per_second } => {
                self.print_json_event("bitrate", json!({ "bits_per_second": bits_per_second }));
            }
            Update::Carrier(event) => print_carrier_event(self.output, *event),
            Update::Unknown => {}
            Update::Failover { reason } => self.print_json_event("failover", json!({ "reason": reason })),
            Update::RelayChanged { address } => self.print_json_event("relay", json!({ "address": address })),
        }
    }

    fn report_deferred_updates(&self) {
        self.deferred_updates.take().iter().for_each(|update| self.report_update(update));
    }

    /// Waits for the `completion` of a [`DiscardRequest`], and then reports the updates that were deferred for it.
    async fn wait_for_discard(&self, completion: Option<oneshot::Receiver<()>>) {
        if let Some(completion) = completion {
            let _ = completion.await;
        }
        self.report_deferred_updates();
    }

    /// Returns when the client has ended, with the failure of its last state.
    async fn handle_updates(
        &self,
        mut sink: Sink,
        discard_sender: mpsc::UnboundedSender<DiscardRequest>,
    ) -> Result<()> {
        let (mut discard_completion, mut recipient_count) = (None, 0u64);
        while let Some(update) = self.wait_for_update(&mut sink).await? {
            // A listener's later states precede the next frames, since they separate one call's frames from another's.
            let mut is_call_boundary = false;
            let mut is_deferred = !self.deferred_updates.borrow().is_empty();
            match &update {
                Update::State(state) => {
                    self.is_established.set(self.is_established.get() || state.is_established);
                    // Exactly the input that follows the printed state reaches the new recipient.
                    if state.has_new_recipient {
                        let (request, completion) = oneshot::channel();
                        is_deferred |= discard_sender.send(request).is_ok();
                        discard_completion = Some(completion);
                        recipient_count += 1;
                    }
                    is_call_boundary = !self.client.is_caller() && (!state.has_new_recipient || recipient_count > 1);
                }
                Update::Frame(_) | Update::Gap { .. } => is_deferred = false,
                _ => {}
            }
            if is_deferred {
                self.deferred_updates.borrow_mut().push(update);
                if is_call_boundary || self.deferred_updates.borrow().len() >= MAX_DEFERRED_UPDATE_COUNT {
                    self.wait_for_discard(discard_completion.take()).await;
                }
                continue;
            }
            self.report_update(&update);
            if let Update::Frame(received) = &update {
                sink.write_frame(received, &self.totals).await?;
            }
        }
        self.wait_for_discard(discard_completion).await;
        sink.close(&self.totals).await?;
        let State { name, failure_kind, message, .. } = self.state.take();
        ensure!(name == ENDED_STATE_NAME, "the client thread exited unexpectedly in the state {name:?}");
        failure_kind.map_or(Ok(()), |kind| Err(crate::failure::Failure { kind, message }.into()))
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use blindrelay_client::{Frame, Position, Track};
    use blindrelay_proto::{Incarnation, VerifyingKey};
    use tokio::sync::Notify;

    use super::*;

    /// Blocks the first frame, as a slow link does, until a second recipient has replaced the first.
    #[derive(Default)]
    struct SlowListener {
        first_frame: Notify,
        replacement: Notify,
        has_first_recipient: Cell<bool>,
        has_second_recipient: Cell<bool>,
        /// Is closed, after `LATE_INPUT`, once the second recipient's state is printed.
        producer: RefCell<Option<std::io::PipeWriter>>,
        second_payloads: RefCell<Vec<u8>>,
    }

    const EARLY_INPUT: &[u8] = b"\0\0\0\x01a\0\0\0\x01b";
    const BLOCKED_INPUT: &[u8] = b"\0\0\0\x01c\0\0\0\x02d";
    const LATE_INPUT: &[u8] = b"e\0\0\0\x01f";

    impl Client for SlowListener {
        fn get_unreached_message(&self) -> Option<&'static str> {
            None
        }

        async fn next_update(&self) -> Option<Update> {
            let connection = Update::State(State { has_new_recipient: true, ..State::established("connected", "") });
            if !self.has_first_recipient.replace(true) {
                return Some(connection);
            }
            if !self.has_second_recipient.get() {
                // `wait_for_update` polls this future twice in its first turn.
                tokio::task::yield_now().await;
                // The session polls its input at least once within two turns, which completes the first discard.
                tokio::task::yield_now().await;
                tokio::task::yield_now().await;
                self.producer.borrow_mut().as_mut()?.write_all(EARLY_INPUT).unwrap();
                self.first_frame.notified().await;
                self.producer.borrow_mut().as_mut()?.write_all(BLOCKED_INPUT).unwrap();
                self.has_second_recipient.set(true);
                self.replacement.notify_one();
                return Some(connection);
            }
            self.producer.take()?.write_all(LATE_INPUT).unwrap();
            self.first_frame.notified().await;
            Some(Update::State(State::ended("stopped", None)))
        }

        async fn close(&self) {
            self.first_frame.notify_one();
        }

        async fn send_frames(&self, frames: Vec<OutgoingFrame>, _: Option<Instant>) -> Result<(), Error> {
            if !self.has_second_recipient.get() {
                self.first_frame.notify_one();
                self.replacement.notified().await;
                return Err(SealError::Paused.into());
            }
            self.second_payloads.borrow_mut().extend_from_slice(&frames[0].frame.payload);
            Ok(())
        }

        fn has_fixed_recipients(&self) -> bool {
            false
        }
    }

    #[tokio::test]
    async fn new_recipient_gets_only_the_input_that_follows_its_state() {
        let (reader, writer) = std::io::pipe().unwrap();
        let client = SlowListener { producer: Some(writer).into(), ..SlowListener::default() };
        let (options, source) = (SessionOptions { duration: None, loss_percent: 0 }, Source::from_descriptor(reader));
        run_session(Output { is_json: true }, &options, &client, Some(source), Sink::default()).await.unwrap();
        assert_eq!(client.second_payloads.take(), b"f");
    }

    /// Reports its updates, and ends after its first sent frame.
    struct ScriptedCaller {
        updates: RefCell<std::vec::IntoIter<Update>>,
        first_frame: Notify,
        is_caller: bool,
    }

    impl Client for ScriptedCaller {
        fn get_unreached_message(&self) -> Option<&'static str> {
            None
        }

        async fn next_update(&self) -> Option<Update> {
            if self.updates.borrow().len() == 1 {
                self.first_frame.notified().await;
            }
            self.updates.borrow_mut().next()
        }

        async fn close(&self) {}

        async fn send_frames(&self, _: Vec<OutgoingFrame>, _: Option<Instant>) -> Result<(), Error> {
            assert_eq!(self.updates.borrow().len(), 1, "the held input blocked the updates");
            self.first_frame.notify_one();
            Ok(())
        }

        async fn handle_progress(&self, totals: &Totals) {
            assert_eq!(totals.received_frame_count, 1, "the held input blocked a received frame");
        }

        fn has_fixed_recipients(&self) -> bool {
            self.is_caller
        }

        fn is_caller(&self) -> bool {
            self.is_caller
        }
    }

    #[tokio::test]
    async fn caller_receives_frames_while_its_input_is_held() {
        receive_frame_after_slow_start(true, 1).await;
    }

    #[tokio::test]
    async fn listener_receives_its_first_call_while_it_discards_input() {
        receive_frame_after_slow_start(false, 1).await;
    }

    #[tokio::test]
    #[should_panic(expected = "the held input blocked a received frame")]
    async fn listener_receives_a_later_call_while_it_discards_input() {
        receive_frame_after_slow_start(false, 2).await;
    }

    async fn receive_frame_after_slow_start(is_caller: bool, recipient_count: usize) {
        let (reader, mut writer) = std::io::pipe().unwrap();
        writer.write_all(EARLY_INPUT).unwrap();
        let mut source = Source::from_descriptor(reader);
        source.record_start_delay(Duration::from_secs(10));
        if !is_caller {
            // A listener sends only what follows its discard. The thread ends with the reader.
            std::thread::spawn(move || {
                while writer.write_all(EARLY_INPUT).is_ok() {
                    std::thread::sleep(Duration::from_millis(100));
                }
            });
        }
        let state = State { has_new_recipient: true, ..State::established("connected", "") };
        let mut updates = Vec::from_iter(std::iter::repeat_n(state, recipient_count).map(Update::State));
        updates.extend([
            Update::KeyframeRequested,
            Update::Frame(ReceivedFrame {
                frame: Frame { track: Track::Data, is_keyframe: false, payload: "a".into() },
                description: Default::default(),
                rendition: 0,
                position: Position {
                    incarnation: Incarnation { number: 1, signing_key: VerifyingKey([0; 32]) },
                    counter: 0,
                },
                timestamp_ms: 0,
            }),
            Update::State(State::ended("stopped", None)),
        ]);
        let client = ScriptedCaller { updates: updates.into_iter().into(), first_frame: Notify::new(), is_caller };
        let options = SessionOptions { duration: None, loss_percent: 0 };
        run_session(Output { is_json: true }, &options, &client, Some(source), Sink::default()).await.unwrap();
    }

    /// Reports its states, and then the end of its events.
    struct ScriptedClient(RefCell<std::vec::IntoIter<State>>);

    impl Client for ScriptedClient {
        fn get_unreached_message(&self) -> Option<&'static str> {
            None
        }

        async fn next_update(&self) -> Option<Update> {
            self.0.borrow_mut().next().map(Update::State)
        }

        async fn close(&self) {}
    }

    async fn run_states(states: Vec<State>) -> Result<()> {
        let options = SessionOptions { duration: None, loss_percent: 0 };
        let client = ScriptedClient(states.into_iter().into());
        run_session(Output { is_json: true }, &options, &client, None, Sink::default()).await
    }

    #[tokio::test]
    async fn client_that_exits_without_a_final_state_is_a_failure() {
        run_states(vec![State::established("live", ""), State::ended("stopped", None)]).await.unwrap();
        let error = run_states(vec![State::established("live", "")]).await.unwrap_err();
        assert_eq!(error.to_string(), "the client thread exited unexpectedly in the state \"live\"");
    }
}
