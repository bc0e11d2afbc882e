//! Passes the frames of a source to a client, each only to the recipient during whose call it was read.

use std::cell::{Cell, RefCell};
use std::future::{pending, poll_fn};
use std::time::Duration;

use anyhow::Result;
use blindrelay_client::{Error, OutgoingFrame, SealError};
use tokio::sync::Notify;

use super::client::{Client, RINGING_STATE_NAME, State};
use super::delivery::Delivery;
use crate::failure::failure;
use crate::media::source::{Input, InputMode, SenderRole, Source, is_data};
use crate::media::totals::Totals;

/// How often a frame that can wait is offered again while the client is paused.
const RETRY_INTERVAL: Duration = Duration::from_millis(20);
/// How often a call party checks for the end of its call, whose event a blocked output delays.
const MONITOR_INTERVAL: Duration = Duration::from_millis(200);

pub struct Sender<'a, C> {
    client: &'a C,
    totals: &'a RefCell<Totals>,
    role: SenderRole,
    mode: InputMode,
    /// Is not borrowed across an `await`, so [`handle_state`](Self::handle_state) takes effect at once.
    source: RefCell<Source>,
    delivery: RefCell<Delivery>,
    /// The number of calls that were connected. All viewers of a broadcast are one recipient.
    recipient_count: Cell<u64>,
    has_recipient: Cell<bool>,
    /// Makes [`send_input`](Self::send_input) poll the source again.
    recipient_change: Notify,
    /// The first error of the source outside [`send_input`](Self::send_input).
    error: RefCell<Option<anyhow::Error>>,
    is_standby: Cell<bool>,
    has_sent: Cell<bool>,
    /// Whether the previous publisher may have sent the input from before the start of the broadcast.
    has_live_predecessor: Cell<bool>,
    /// The highest rendition that has had a picture since the last one was stopped.
    highest_rendition: Cell<u8>,
    /// Whether an input has been read, and is not yet counted.
    is_sending: Cell<bool>,
    is_closed: Cell<bool>,
}

impl<'a, C: Client> Sender<'a, C> {
    pub fn new(client: &'a C, source: Source, totals: &'a RefCell<Totals>) -> Self {
        let (role, mode) = (source.role, source.mode);
        let mut delivery = Delivery::default();
        delivery.requires_all_frames = source.supports_backpressure() && !source.is_live_call();
        delivery.is_file = mode == InputMode::File;
        delivery.is_file_incomplete = delivery.is_file && !has_input_for_each_call(&source);
        Self {
            client,
            totals,
            role,
            mode,
            source: source.into(),
            delivery: delivery.into(),
            recipient_count: Cell::new(0),
            has_recipient: Cell::new(false),
            recipient_change: Notify::new(),
            error: RefCell::default(),
            is_standby: Cell::new(false),
            has_sent: Cell::new(false),
            has_live_predecessor: Cell::new(false),
            highest_rendition: Cell::new(0),
            is_sending: Cell::new(false),
            is_closed: Cell::new(false),
        }
    }

    /// Returns a number that identifies the current recipient.
    fn get_recipient(&self) -> Option<u64> {
        self.has_recipient.get().then(|| self.recipient_count.get())
    }

    /// Starts or stops the input. It precedes the output of `state`, so all input that follows that reaches the recipient.
    pub fn handle_state(&self, state: &State) {
        self.is_standby.set(state.is_standby());
        let is_start = match self.role.is_call_party() {
            true => state.has_new_recipient,
            false => state.is_established && !self.has_recipient.get(),
        };
        if is_start || state.is_ended() || state.name == RINGING_STATE_NAME {
            self.end_call();
        }
        if is_start && !self.is_closed.get() && !self.has_lost_file_recipient() {
            self.recipient_count.update(|count| count + 1);
            self.has_recipient.set(true);
            let mut source = self.source.borrow_mut();
            self.delivery.borrow_mut().is_file_incomplete |= self.mode == InputMode::File && source.is_command();
            self.record_error(source.start(&mut self.totals.borrow_mut()));
            if let Some(end) = state.predecessor_end.filter(|end| source.has_live_input_before(*end)) {
                self.has_live_predecessor.set(true);
                self.record_error(source.mark_start(end, &mut self.totals.borrow_mut()));
            }
        }
        self.recipient_change.notify_one();
    }

    fn end_call(&self) {
        if self.role.is_call_party() && self.has_recipient.replace(false) {
            let result = self.source.borrow_mut().stop(&mut self.totals.borrow_mut());
            let mut delivery = self.delivery.borrow_mut();
            self.record_error(result.map(|discarded| delivery.unsent_data_count += discarded.data_count));
            delivery.clear_trailing_frames();
        }
    }

    /// Stops the input of each call that has ended while the updates are not being read. It never returns.
    pub async fn monitor_recipient(&self) -> Result<()> {
        if !self.role.is_call_party() {
            return pending().await;
        }
        loop {
            tokio::time::sleep(MONITOR_INTERVAL).await;
            let recipient = self.get_recipient();
            if recipient.is_some() && self.client.has_call_ended().await && self.get_recipient() == recipient {
                self.end_call();
                self.recipient_change.notify_one();
            }
        }
    }

    fn record_error(&self, result: Result<()>) {
        if let Err(error) = result {
            self.error.borrow_mut().get_or_insert(error);
        }
    }

    /// Returns whether a call has ended inside a file, whose remainder must not reach the next caller.
    fn has_lost_file_recipient(&self) -> bool {
        self.delivery.borrow().is_file_incomplete && self.recipient_count.get() > 0 && !self.has_recipient.get()
    }

    pub fn request_keyframe(&self) {
        self.source.borrow_mut().request_keyframe();
    }

    /// Restarts an encoder that follows the advice with `bits_per_second`.
    pub fn follow_audio_bitrate(&self, bits_per_second: u64) {
        self.source.borrow_mut().set_audio_bitrate(bits_per_second);
        if self.has_recipient.get() {
            let result = self.source.borrow_mut().follow_audio_bitrate(bits_per_second, &mut self.totals.borrow_mut());
            self.record_error(
                result.map(|discarded| self.delivery.borrow_mut().unsent_data_count += discarded.data_count),
            );
            self.recipient_change.notify_one();
        }
    }

    pub fn update_totals(&self) {
        self.source.borrow().update_totals(&mut self.totals.borrow_mut());
    }

    /// Stops the source, and counts the input that is left. Returns whether [`send_input`](Self::send_input) has an input
    /// in progress, after which it returns.
    pub fn close(&self) -> bool {
        self.is_closed.set(true);
        if self.role.is_call_party() && self.has_recipient.get() {
            self.end_call();
        } else {
            self.record_error(self.source.borrow_mut().stop(&mut self.totals.borrow_mut()).map(drop));
        }
        self.is_sending.get()
    }

    /// Fails if a stop signal may have truncated a file. The end of a pipe proves nothing, since Ctrl-C ends its writer too.
    pub fn check_interruption(&self) -> Result<()> {
        if self.source.borrow().is_mode_assumed {
            return Err(failure!(
                Unavailable,
                "a signal has stopped standard input, so a file in it is truncated; for an encoder, pass --input-mode \
                 live or use --input-command"
            ));
        }
        Ok(())
    }

    /// Fails if the input was invalid, or has lost frames that it must not lose. The client must have ended.
    pub fn check_delivery(&self) -> Result<()> {
        self.error.take().map_or(Ok(()), Err)?;
        let (source, totals) = (self.source.borrow(), self.totals.borrow());
        source.check_output()?;
        if source.supports_backpressure() && totals.input_byte_count == 0 && totals.ignored_stream_count > 0 {
            return Err(failure!(InvalidInput, "the input had no MPEG-TS stream of a supported codec"));
        }
        self.delivery.borrow().check_losses(&totals, self.client.get_unconfirmed_frames())
    }

    /// Returns when nothing more can be sent. If the client ends first, its last update gives the reason.
    pub async fn send_input(&self) -> Result<()> {
        while !self.is_closed.get() && !self.has_lost_file_recipient() {
            self.error.take().map_or(Ok(()), Err)?;
            // A producer that is always ready must not starve the session's other futures.
            tokio::task::consume_budget().await;
            let input = tokio::select! {
                biased;
                () = self.recipient_change.notified() => continue,
                input = poll_fn(|context| self.source.borrow_mut().poll_input(context)) => input?,
            };
            match input {
                Some(input) => self.send_frames(&input).await?,
                None if self.finish_input().await? => break,
                None => {}
            }
        }
        Ok(())
    }

    /// Waits for the delivery of an input that has ended. Returns whether that ends the session.
    async fn finish_input(&self) -> Result<bool> {
        let recipient = self.get_recipient();
        if self.role == SenderRole::Caller && self.mode == InputMode::Live && self.recipient_count.get() == 0 {
            return Err(failure!(
                Unavailable,
                "the live input ended before the call was connected; a recording needs --input-mode file"
            ));
        }
        self.delivery.borrow_mut().is_file_incomplete = false;
        if recipient.is_some() {
            self.delivery.borrow_mut().record_end_of_input();
        }
        self.client.wait_for_delivery().await;
        if !has_input_for_each_call(&self.source.borrow()) {
            return Ok(true);
        }
        if self.get_recipient() == recipient {
            self.end_call();
            self.client.hang_up().await;
        }
        Ok(false)
    }

    /// Sends `input` or drops it, and counts it.
    async fn send_frames(&self, input: &Input) -> Result<()> {
        let byte_count: usize = input.frames.iter().map(|frame| frame.frame.payload.len()).sum();
        self.totals.borrow_mut().input_byte_count += byte_count as u64;
        let recipient = self.get_recipient();
        if recipient.is_none() && self.source.borrow().is_live_call() {
            self.totals.borrow_mut().unsent_frame_count += 1;
            self.source.borrow_mut().handle_discarded_input(input);
            return Ok(());
        }
        self.is_sending.set(true);
        self.stop_ended_renditions(input).await;
        let precedes_start = input.precedes_start || self.recipient_count.get() == 0;
        let result = self.offer_input(input, precedes_start).await;
        self.is_sending.set(false);

        // A call sends only the rendition that fits.
        let frame_count = if self.role.is_call_party() { 1 } else { input.frames.len() as u64 };
        let is_call_data = self.role.is_call_party() && is_data(&input.frames);
        self.delivery.borrow_mut().unsent_data_count += u64::from(is_call_data && result.is_err());
        match result {
            Ok(()) => {
                if self.has_live_predecessor.get() && !self.has_sent.get() {
                    self.delivery.borrow_mut().clear_trailing_frames();
                }
                self.totals.borrow_mut().sent_frame_count += frame_count;
                self.delivery.borrow_mut().record_sent_frames();
                self.delivery.borrow_mut().has_sent_data |= is_call_data;
                self.has_sent.set(true);
            }
            // A keyframe request here would add load to the slow link.
            Err(Error::Late) => {
                self.totals.borrow_mut().late_frame_count += frame_count;
                self.source.borrow_mut().handle_unsent_input(input);
            }
            Err(error @ (Error::Seal(SealError::Paused) | Error::Closed)) => {
                self.totals.borrow_mut().unsent_frame_count += frame_count;
                self.source.borrow_mut().handle_unsent_input(input);
                self.request_keyframe();
                let is_standby = self.role == SenderRole::Standby && (!self.has_sent.get() || self.is_standby.get());
                if is_standby || (self.has_sent.get() && precedes_start && self.is_repeat(input)) {
                    self.delivery.borrow_mut().clear_trailing_frames();
                } else if !is_call_data && self.get_recipient() == recipient && !self.is_closed.get() {
                    self.delivery.borrow_mut().record_refused_frames(frame_count);
                }
                if matches!(error, Error::Closed) && !self.is_closed.get() {
                    // A blocked output delays the final state, which must not keep the encoder running.
                    self.end_call();
                    return pending().await;
                }
            }
            Err(error @ Error::Undelivered { .. }) => {
                self.totals.borrow_mut().unsent_frame_count += frame_count;
                return Err(failure!(Unavailable, "the input was not delivered whole: {error}"));
            }
            Err(error) => return Err(error.into()),
        }
        Ok(())
    }

    /// Stops the renditions that a restarted encoder lacks, so that their viewers get its first keyframe.
    async fn stop_ended_renditions(&self, input: &Input) {
        let rendition_count = self.source.borrow().count_renditions().unwrap_or(u8::MAX);
        for rendition in (rendition_count..self.highest_rendition.get()).map(|index| index + 1) {
            self.client.stop_rendition(rendition).await;
        }
        let layers = input.frames.iter().map(OutgoingFrame::get_layer);
        self.highest_rendition.update(|highest| layers.fold(highest.min(rendition_count), u8::max));
    }

    /// Returns whether viewers may have `input`, which precedes the start, from the previous publisher.
    fn is_repeat(&self, input: &Input) -> bool {
        self.has_live_predecessor.get() && !self.source.borrow().is_new_video(input)
    }

    /// Passes `input` to the client. If it can wait, it is offered again until the client is no longer paused.
    async fn offer_input(&self, input: &Input, precedes_start: bool) -> Result<(), Error> {
        // A broadcast's live input waits only for the start. The backlog of a later pause would be sealed as fresh.
        let can_wait = match self.role {
            _ if self.mode == InputMode::File => true,
            SenderRole::Publisher => input.capture_time.is_none() && !self.has_sent.get(),
            SenderRole::Standby => false,
            SenderRole::Caller | SenderRole::Listener => input.capture_time.is_none() || is_data(&input.frames),
        };
        // Only a file or a broadcast is offered before its first recipient.
        let recipient = self.recipient_count.get().max(1);
        while !self.is_closed.get() {
            if precedes_start && self.is_repeat(input) {
                self.client.skip_frames(&input.frames).await;
                self.source.borrow_mut().handle_discarded_input(input);
                break;
            } else if self.get_recipient() == Some(recipient) {
                match self.client.send_frames(input.frames.clone(), input.capture_time).await {
                    Err(Error::Seal(SealError::Paused)) if can_wait => {}
                    result => return result,
                }
            } else if !can_wait || self.recipient_count.get() > 0 {
                break;
            } else {
                self.source.borrow_mut().read_ahead();
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
        Err(SealError::Paused.into())
    }
}

/// Returns whether the end of the input ends only the current call.
fn has_input_for_each_call(source: &Source) -> bool {
    source.role == SenderRole::Listener && source.is_command()
}
