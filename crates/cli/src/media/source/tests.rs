//! What a caller keeps of a pipe whose pace is not yet known when the call connects.

use std::io::Write;

use blindrelay_mpegts::{AccessUnit, AudioCodec, CodecParameters, Multiplexer, Program};

use super::*;
use crate::media::session::{Client, SessionOptions, State, Update, run_session};
use crate::media::sink::Sink;
use crate::output::Output;

/// Writes `frame_count` audio frames of 20 ms as MPEG-TS, each at `get_write_ms` of its index, to the returned source.
fn start_producer(frame_count: u64, get_write_ms: fn(u64) -> u64) -> Source {
    let (reader, mut writer) = std::io::pipe().unwrap();
    let (source, start) = (Source::from_descriptor(reader), Instant::now());
    // It ends with the reader.
    std::thread::spawn(move || {
        let program = Program { video: None, audio: Some(AudioCodec::Opus), opus_channel_code: 1 };
        let mut multiplexer = Multiplexer::default();
        (0..frame_count).try_for_each(|index| {
            let unit = AccessUnit {
                rendition: 0,
                is_keyframe: false,
                presentation_time_us: 10_000_000 + index * 20_000,
                parameters: CodecParameters { program, picture: None },
                payload: [&[0xf8][..], &index.to_be_bytes()].concat().into(),
            };
            let mut bytes = Vec::new();
            multiplexer.write_unit(&unit, &mut bytes);
            std::thread::sleep(Duration::from_millis(get_write_ms(index)).saturating_sub(start.elapsed()));
            writer.write_all(&bytes)
        })
    });
    source
}

/// Connects at `connection_ms`, and returns the index of the first frame of [`start_producer`] that the caller would send.
async fn get_first_sent_index(frame_count: u64, connection_ms: u64, get_write_ms: fn(u64) -> u64) -> u64 {
    let (mut source, totals) = (start_producer(frame_count, get_write_ms), RefCell::default());
    source.hold_input(tokio::time::sleep(Duration::from_millis(connection_ms)), &totals).await;
    source.hold_first_frames(&totals).await;
    let input = source.read_input(&totals).await.unwrap().unwrap();
    let index = u64::from_be_bytes(*input.frames[0].frame.payload.last_chunk().unwrap());
    assert_eq!(totals.borrow().late_frame_count, index);
    index
}

#[tokio::test]
async fn live_input_that_starts_with_a_backlog_just_before_the_call_is_paced() {
    let index = get_first_sent_index(2000, 2000, |index| 1500 + index.saturating_sub(475) * 20).await;
    assert!(index >= 500, "frame {index} was sent");
}

#[tokio::test]
async fn backlog_from_before_the_call_is_discarded_also_if_it_is_written_afterwards() {
    let (burst_index, gradual_index) = tokio::join!(
        get_first_sent_index(2000, 2500, |index| (index * 20).max(3000)),
        get_first_sent_index(2000, 2500, |index| (index * 20).max(3000 + index * 7)),
    );
    assert!(burst_index.min(gradual_index) >= 125, "frames {burst_index} and {gradual_index} were sent");
}

#[tokio::test]
async fn encoder_that_never_reaches_real_time_counts_as_live() {
    let index = get_first_sent_index(2000, 1500, |index| index * 40).await;
    assert!(index >= 75, "frame {index} was sent");
}

#[tokio::test]
async fn recording_is_sent_whole() {
    let indexes = tokio::join!(
        // A transcoder above real time.
        get_first_sent_index(5000, 1500, |index| index * 5),
        // A file that follows the connection.
        get_first_sent_index(2000, 1500, |_| 2000),
        // `ffmpeg -re`, with its initial burst, after the connection.
        get_first_sent_index(2000, 1500, |index| 2500 + index.saturating_sub(25) * 20),
    );
    assert_eq!(indexes, (0, 0, 0));
}

#[tokio::test]
#[should_panic(expected = "a live input that is idle after one burst is sent whole")]
async fn single_burst_of_a_live_input_is_discarded() {
    let index = get_first_sent_index(2000, 1500, |index| index / 400 * 8000).await;
    assert!(index >= 400, "a live input that is idle after one burst is sent whole");
}

#[tokio::test]
#[should_panic(expected = "the frames inside the encoder at the connection are sent")]
async fn frames_that_an_encoder_delays_past_the_connection_are_discarded() {
    let index = get_first_sent_index(2000, 11_500, |index| 10_000 + index * 20).await;
    assert!(index * 20 >= 11_500, "the frames inside the encoder at the connection are sent");
}

/// The write times of a recording that starts at 4 s with a burst of 4 s, and of a live encoder that probes for 4 s.
fn get_burst_write_ms(index: u64) -> u64 {
    (index * 20).max(4000)
}

#[tokio::test]
#[should_panic(expected = "a recording that begins with a long burst loses its start")]
async fn recording_that_begins_with_a_long_burst_is_sent_whole() {
    let index = get_first_sent_index(2000, 3000, get_burst_write_ms).await;
    assert_eq!(index, 0, "a recording that begins with a long burst loses its start");
}

#[tokio::test]
async fn input_that_ends_is_a_failure_if_frames_that_followed_the_connection_were_discarded() {
    let (mut source, totals) = (start_producer(700, get_burst_write_ms), RefCell::default());
    source.idle_connection_time = Some(Instant::now() + Duration::from_secs(4));
    source.hold_first_frames(&totals).await;
    let error = loop {
        match source.read_input(&totals).await {
            Ok(input) => assert!(input.is_some(), "the input ended without an error"),
            Err(error) => break error,
        }
    };
    assert!(error.to_string().contains(&format!("its first {} frames", totals.borrow().late_frame_count)), "{error}");
}

#[tokio::test]
async fn suspension_of_the_caller_does_not_count_as_idle_input() {
    const AUDIO_FRAME: &[u8] = b"\x01\0\0\0";
    for read_frame_count in [1, 0] {
        let (reader, mut writer) = std::io::pipe().unwrap();
        let (mut source, totals) = (Source::from_descriptor(reader), RefCell::default());
        writer.write_all(AUDIO_FRAME).unwrap();
        while source.get_held_frame_count() < read_frame_count {
            source.hold_next_chunk(&totals).await;
        }
        std::thread::sleep(MEDIA_IDLE_TIMEOUT);
        let write_frames = async {
            loop {
                tokio::time::sleep(Duration::from_millis(20)).await;
                writer.write_all(AUDIO_FRAME).unwrap();
            }
        };
        tokio::select! {
            _ = source.hold_input(async {}, &totals) => {}
            () = write_frames => {}
        }
        assert!(totals.borrow().late_frame_count > 0, "nothing was discarded with read_frame_count {read_frame_count}");
        assert_eq!(source.get_held_frame_count(), 0);
    }
}

/// Reports each state after its delay in milliseconds.
struct TimedCaller(RefCell<std::vec::IntoIter<(u64, State)>>);

impl Client for TimedCaller {
    fn get_unreached_message(&self) -> Option<&'static str> {
        None
    }

    async fn next_update(&self) -> Option<Update> {
        let (delay_ms, state) = self.0.borrow_mut().next()?;
        tokio::time::sleep(Duration::from_millis(delay_ms)).await;
        Some(Update::State(state))
    }

    async fn close(&self) {}

    fn is_caller(&self) -> bool {
        true
    }
}

#[tokio::test]
async fn hang_up_during_the_observation_is_a_failure_only_for_a_file() {
    let run_call = async |source| {
        let connection = State { has_new_recipient: true, ..State::established("connected", "") };
        let client = TimedCaller(vec![(1000, connection), (6000, State::ended("hung up", None))].into_iter().into());
        run_session(Output { is_json: true }, &SessionOptions::default(), &client, Some(source), Sink::default()).await
    };
    // Neither producer writes in real time, so each is observed from 4 s to 12 s. The hang-up is at 7 s.
    let mut live_source = start_producer(5000, |index| 4000 + index.saturating_sub(500) * 200);
    live_source.record_start_delay(Duration::from_secs(10));
    let file_source = start_producer(5000, |index| 4000 + index.saturating_sub(500) * 2);
    let (live_result, file_result) = tokio::join!(run_call(live_source), run_call(file_source));
    live_result.unwrap();
    assert!(file_result.unwrap_err().to_string().contains("not delivered whole"));
}
