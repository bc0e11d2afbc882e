//! What each recipient gets of an input, and the result of the session, with a client that the test drives.

use std::cell::{Cell, RefCell};
use std::io::{PipeWriter, Write};
use std::time::Instant;

use blindrelay_client::{Error, OutgoingFrame, SealError};
use tokio::sync::{Mutex, mpsc};

use super::*;
use crate::media::source::{InputMode, SenderRole};

const DATA_FRAME: &[u8] = b"\0\0\0\x01d";
const AUDIO_FRAME: &[u8] = b"\x01\0\0\x01a";

#[derive(Clone, Copy, PartialEq)]
enum Link {
    Open,
    /// A frame waits for another state.
    Blocked,
    Paused,
    /// A frame with a capture time is late.
    Slow,
}

struct MockClient {
    update_sender: mpsc::UnboundedSender<Option<Update>>,
    updates: Mutex<mpsc::UnboundedReceiver<Option<Update>>>,
    has_unread_state: Cell<bool>,
    /// Whether `close` waits until the session has read an update, as a hang-up waits for the receipts of the last frames.
    has_update_at_close: Cell<bool>,
    link: Cell<Link>,
    offer_count: Cell<usize>,
    /// The concatenated payloads of each call.
    payloads: RefCell<Vec<String>>,
}

async fn wait_until(is_done: impl Fn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(30);
    while !is_done() {
        assert!(Instant::now() < deadline, "the session did not proceed");
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
}

impl MockClient {
    fn new() -> Self {
        let (update_sender, updates) = mpsc::unbounded_channel();
        Self {
            update_sender,
            updates: updates.into(),
            has_unread_state: Cell::new(false),
            has_update_at_close: Cell::new(false),
            link: Cell::new(Link::Open),
            offer_count: Cell::new(0),
            payloads: RefCell::default(),
        }
    }

    /// Returns once the session has handled `state`.
    async fn report_state(&self, state: State) {
        self.has_unread_state.set(true);
        self.update_sender.send(Some(Update::State(state))).unwrap();
        wait_until(|| !self.has_unread_state.get()).await;
    }

    async fn connect_call(&self) {
        self.report_state(create_connected_state()).await;
    }

    /// Writes `bytes`, and waits until the session has offered a frame over `link`.
    async fn write_input(&self, writer: &mut PipeWriter, bytes: &[u8], link: Link) {
        self.link.set(link);
        self.offer_count.set(0);
        writer.write_all(bytes).unwrap();
        wait_until(|| self.offer_count.get() > 0).await;
    }
}

fn create_connected_state() -> State {
    State { has_new_recipient: true, ..State::established("connected", "") }
}

impl Client for MockClient {
    fn get_unreached_message(&self) -> Option<&'static str> {
        Some("no frame arrived")
    }

    async fn next_update(&self) -> Option<Update> {
        let update = self.updates.lock().await.recv().await?;
        self.has_unread_state.set(false);
        if matches!(&update, Some(Update::State(state)) if state.has_new_recipient) {
            self.payloads.borrow_mut().push(String::new());
        }
        update
    }

    async fn close(&self) {
        self.link.set(Link::Paused);
        if self.has_update_at_close.get() {
            self.report_state(State::established("playing", "")).await;
        }
        for update in [Some(Update::State(State::ended("stopped", None))), None] {
            self.update_sender.send(update).unwrap();
        }
    }

    async fn send_frames(&self, frames: Vec<OutgoingFrame>, capture_time: Option<Instant>) -> Result<(), Error> {
        let call_count = self.payloads.borrow().len();
        self.offer_count.update(|count| count + 1);
        wait_until(|| self.link.get() != Link::Blocked).await;
        if self.link.get() == Link::Paused || self.payloads.borrow().len() != call_count {
            return Err(SealError::Paused.into());
        }
        if self.link.get() == Link::Slow && capture_time.is_some() && !crate::media::source::is_data(&frames) {
            return Err(Error::Late);
        }
        self.payloads.borrow_mut()[call_count - 1] += str::from_utf8(&frames[0].frame.payload).unwrap();
        Ok(())
    }
}

/// Runs a session on a pipe beside `drive_client`. Returns its error message, if any, and the payloads of each call.
async fn run_party(
    role: SenderRole,
    mode: InputMode,
    drive_client: impl AsyncFnOnce(&MockClient, PipeWriter) -> Option<PipeWriter>,
) -> (String, Vec<String>) {
    let (reader, writer) = std::io::pipe().unwrap();
    run_source(Source::from_descriptor(reader, role, mode), async |client| drive_client(client, writer).await).await
}

/// The result of `drive_client` is dropped after the session.
async fn run_source<T>(source: Source, drive_client: impl AsyncFnOnce(&MockClient) -> T) -> (String, Vec<String>) {
    let client = MockClient::new();
    let options = SessionOptions::default();
    let session = run_session(Output { is_json: true }, &options, &client, Some(source), Sink::default());
    let (result, _driver_result) = tokio::join!(session, drive_client(&client));
    (result.err().map(|error| error.to_string()).unwrap_or_default(), client.payloads.take())
}

#[tokio::test]
async fn encoder_stops_when_the_call_rings_again() {
    // Its only frame is its process ID.
    let source = Source::from_script(r"printf '\1\0\0\10%08d' $$; exec sleep 600", SenderRole::Caller);
    let (error, payloads) = run_source(source, async |client| {
        for call_index in 0..2 {
            client.connect_call().await;
            wait_until(|| !client.payloads.borrow()[call_index].is_empty()).await;
            let process_id = nix::unistd::Pid::from_raw(client.payloads.borrow()[call_index].parse().unwrap());
            client.report_state(State::new(RINGING_STATE_NAME, "")).await;
            wait_until(|| nix::sys::signal::kill(process_id, None).is_err()).await;
        }
        client.close().await;
    })
    .await;
    assert!(error.is_empty() && payloads[0] != payloads[1], "{error}, {payloads:?}");
}

#[tokio::test]
async fn new_recipient_gets_only_the_input_that_follows_its_state() {
    let (error, payloads) = run_party(SenderRole::Listener, InputMode::Live, async |client, mut writer| {
        client.connect_call().await;
        client.write_input(&mut writer, b"\0\0\0\x01a\0\0\0\x01b", Link::Blocked).await;
        writer.write_all(b"\0\0\0\x01c\0\0\0\x02d").unwrap();
        // The blocked input delays no update.
        client.connect_call().await;
        client.report_state(State::new("reconnecting", "")).await;
        client.write_input(&mut writer, b"e\0\0\0\x01f", Link::Open).await;
        None
    })
    .await;
    assert_eq!(payloads, ["", "f"]);
    assert!(error.ends_with("whole: 3 data frames were not sent"), "{error}");
}

#[tokio::test]
async fn call_that_connects_at_once_gets_nothing_that_was_in_the_pipe() {
    let result = run_party(SenderRole::Caller, InputMode::Live, async |client, mut writer| {
        writer.write_all(&[AUDIO_FRAME, DATA_FRAME].concat().repeat(400)).unwrap();
        client.connect_call().await;
        client.write_input(&mut writer, AUDIO_FRAME, Link::Open).await;
        None
    });
    assert_eq!(result.await, (String::new(), vec!["a".to_owned()]));
}

#[tokio::test]
async fn hang_up_may_cut_off_only_live_audio_and_video() {
    for role in [SenderRole::Caller, SenderRole::Listener] {
        for (mode, frame, expected_cause) in [
            (InputMode::Live, AUDIO_FRAME, ""),
            (InputMode::Live, DATA_FRAME, "10 data frames were not sent"),
            (InputMode::File, AUDIO_FRAME, "the session ended before the end of the file"),
        ] {
            let (error, _) = run_party(role, mode, async |client, mut writer| {
                client.connect_call().await;
                client.write_input(&mut writer, &frame.repeat(10), Link::Blocked).await;
                client.close().await;
                Some(writer)
            })
            .await;
            assert_eq!(error.trim_start_matches("the input was not delivered whole: "), expected_cause);
        }
    }
}

#[tokio::test]
async fn remainder_of_a_file_does_not_reach_the_next_caller() {
    let (error, payloads) = run_party(SenderRole::Listener, InputMode::File, async |client, mut writer| {
        client.connect_call().await;
        client.write_input(&mut writer, DATA_FRAME, Link::Open).await;
        client.connect_call().await;
        // A session that has ended has closed the pipe.
        writer.write_all(DATA_FRAME).ok();
        Some(writer)
    })
    .await;
    assert_eq!(payloads, ["d", ""]);
    assert!(error.contains("before the end of the file"), "{error}");
}

#[tokio::test]
async fn live_data_waits_for_a_pause_and_is_never_late() {
    let result = run_party(SenderRole::Caller, InputMode::Live, async |client, mut writer| {
        client.connect_call().await;
        client.write_input(&mut writer, DATA_FRAME, Link::Paused).await;
        client.link.set(Link::Slow);
        None
    });
    assert_eq!(result.await, (String::new(), vec!["d".to_owned()]));
}

#[tokio::test]
async fn lost_live_audio_is_a_failure_only_if_the_input_ends_by_itself() {
    for (link, has_end) in [(Link::Slow, false), (Link::Slow, true), (Link::Paused, false), (Link::Paused, true)] {
        let (error, payloads) = run_party(SenderRole::Caller, InputMode::Live, async |client, mut writer| {
            client.connect_call().await;
            client.write_input(&mut writer, AUDIO_FRAME, link).await;
            client.write_input(&mut writer, AUDIO_FRAME, Link::Open).await;
            if has_end {
                return None;
            }
            client.close().await;
            Some(writer)
        })
        .await;
        assert_eq!((!error.is_empty(), payloads), (has_end, vec!["a".to_owned()]), "{error}");
    }
}

#[tokio::test]
async fn client_that_exits_without_a_final_state_is_a_failure() {
    let (error, _) = run_party(SenderRole::Publisher, InputMode::Live, async |client, writer| {
        client.report_state(State::established("live", "")).await;
        client.update_sender.send(None).unwrap();
        Some(writer)
    })
    .await;
    assert_eq!(error, "the client thread exited unexpectedly in the state \"live\"");
}

#[tokio::test]
async fn updates_are_read_during_the_hang_up() {
    let result = run_party(SenderRole::Caller, InputMode::Live, async |client, _writer| {
        client.has_update_at_close.set(true);
        client.connect_call().await;
        None
    });
    assert_eq!(result.await, (String::new(), vec![String::new()]));
}

#[tokio::test]
async fn first_frame_that_arrives_during_the_close_counts() {
    for has_frame in [false, true] {
        let (client, options) = (MockClient::new(), SessionOptions { duration: Some(Duration::ZERO), loss_percent: 0 });
        client.has_update_at_close.set(has_frame);
        let result = run_session(Output { is_json: true }, &options, &client, None, Sink::default()).await;
        assert_eq!(result.is_ok(), has_frame, "{result:?}");
    }
}
