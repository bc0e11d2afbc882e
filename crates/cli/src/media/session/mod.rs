//! The loop that `publish`, `watch` and `call` share: it moves frames, prints states and stops on a signal.

mod client;
mod delivery;
mod printer;
mod sender;
#[cfg(test)]
mod tests;

use std::future::{pending, poll_fn};
use std::pin::{Pin, pin};
use std::task::Poll;
use std::time::Duration;

use anyhow::Result;
use blindrelay_client::NetworkOptions;
use blindrelay_net::LinkProfile;
use clap::Args;

pub use self::client::{Client, RINGING_STATE_NAME, STANDBY_STATE_NAME, State, UnconfirmedFrames, Update};
use self::printer::EventPrinter;
use self::sender::Sender;
use super::sink::Sink;
use super::source::Source;
use crate::context::StopSignals;
use crate::expiry::parse_duration;
use crate::output::Output;

/// After a stop signal, the output has this long to take the frames that were already received.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);
/// A refused reliable frame gets no receipt, nor does a later one. So its call is ended once it has had no update for this long.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(3);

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

struct Session<'a, C> {
    client: &'a C,
    printer: &'a EventPrinter,
    sender: Option<Sender<'a, C>>,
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
    source: Option<Source>,
    sink: Sink,
) -> Result<()> {
    let mut signals = StopSignals::register()?;
    output.start_log_thread()?;
    if let Some(warning) = source.as_ref().and_then(|source| source.warning) {
        output.print_warning(warning);
    }
    let printer = &EventPrinter::new(output);
    let session =
        Session { client, printer, sender: source.map(|source| Sender::new(client, source, &printer.totals)) };
    let sender = session.sender.as_ref();
    let mut input = pin!(session.send_input());
    let (output_abort, is_output_closing) = (sink.get_abort_handle(), sink.is_closing.clone());
    let mut updates = pin!(session.handle_updates(sink));
    let (mut has_updates_ended, mut has_signal) = (false, false);
    let mut unreached_result = Ok(());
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
        () = tokio::time::sleep(options.duration.unwrap_or(Duration::MAX)) => {
            unreached_result = printer.check_established(client);
            Ok(())
        }
        () = printer.report_progress(client, sender.is_some(), || session.update_totals()) => Ok(()),
    };
    let is_sending = sender.is_some_and(Sender::close);
    is_output_closing.set(true);
    // The updates go on during a hang-up, so that the last frames are written and confirmed as they arrive.
    let mut updates_result = has_updates_ended.then_some(Ok(()));
    let close_client = async {
        client.close().await;
        if is_sending { input.await } else { Ok(()) }
    };
    let drain_updates = async {
        if updates_result.is_none() {
            updates_result = Some((&mut updates).await);
        }
        pending().await
    };
    result = result.and(tokio::select! {
        result = close_client => result,
        result = drain_updates => result,
    });
    session.update_totals();
    if let Some(updates_result) = updates_result {
        result = result.and(updates_result);
    } else {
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
    printer.print_summary();
    // The first frames may have arrived during the close.
    if printer.check_established(client).is_err() {
        result = unreached_result.and(result);
    }
    // The output's own error does not show that a reliable frame is among the lost ones.
    let reliable_result = printer.totals.borrow().check_reliable_frames();
    if reliable_result.is_err() && result.as_ref().is_err_and(|error| error.is::<std::io::Error>()) {
        result = Ok(());
    }
    result
        .and(sender.map_or(Ok(()), Sender::check_delivery))
        .and(client.check_end())
        .and(sender.filter(|_| has_signal).map_or(Ok(()), Sender::check_interruption))
        .and(reliable_result)
}

impl<C: Client> Session<'_, C> {
    async fn send_input(&self) -> Result<()> {
        match &self.sender {
            Some(sender) => tokio::select! {
                result = sender.send_input() => result,
                result = sender.monitor_recipient() => result,
            },
            None => pending().await,
        }
    }

    fn update_totals(&self) {
        self.client.update_totals(&mut self.printer.totals.borrow_mut());
        self.sender.iter().for_each(Sender::update_totals);
    }

    /// Flushes `sink` only if no update is ready, so that the frames of one batch share a write. Returns `None` after the
    /// last update, and when `sink` has failed.
    async fn wait_for_update(&self, sink: &mut Sink) -> Result<Option<Update>> {
        let mut update = pin!(self.client.next_update());
        if let Some(update) = poll_once(update.as_mut()).await {
            return Ok(update);
        }
        sink.flush(&self.printer.totals).await?;
        let end_failed_transfer = async {
            if sink.has_refused_reliable_frame {
                tokio::time::sleep(REFUSAL_TIMEOUT).await;
                self.client.hang_up().await;
            }
            pending().await
        };
        tokio::select! {
            biased;
            update = update => Ok(update),
            () = sink.wait_for_failure() => Ok(None),
            update = end_failed_transfer => update,
        }
    }

    /// Returns when the client has ended, with the failure of its last state.
    async fn handle_updates(&self, mut sink: Sink) -> Result<()> {
        while let Some(mut update) = self.wait_for_update(&mut sink).await? {
            if let Update::Frame(received, _) = &update
                && !sink.wait_for_reader(received, &self.printer.totals).await?
            {
                update = Update::Gap { frame_count: 1 };
            }
            match (&update, &self.sender) {
                (Update::State(state), Some(sender)) => sender.handle_state(state),
                (Update::KeyframeRequested, Some(sender)) => sender.request_keyframe(),
                (Update::AudioBitrate { bits_per_second }, Some(sender)) => {
                    sender.follow_audio_bitrate(*bits_per_second)
                }
                _ => {}
            }
            self.printer.report_update(&update);
            match update {
                Update::Frame(received, receipt) => {
                    sink.write_frame(&received, receipt, &self.printer.totals).await?;
                    if sink.poll_keyframe_request() {
                        self.client.request_keyframe().await;
                    }
                }
                Update::State(state) if state.is_ended() || state.has_new_recipient => {
                    sink.flush(&self.printer.totals).await?;
                    sink.has_refused_reliable_frame = false;
                }
                _ => {}
            }
        }
        sink.close(&self.printer.totals).await?;
        self.printer.check_final_state()
    }
}
