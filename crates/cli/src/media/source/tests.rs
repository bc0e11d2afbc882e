//! What a caller keeps of a pipe whose pace is not yet known when the call connects.

use std::io::Write;

use blindrelay_mpegts::{AccessUnit, AudioCodec, CodecParameters, Multiplexer, Program};

use super::*;

/// Writes `frame_count` audio frames of 20 ms as MPEG-TS, each at `get_write_ms` of its index, and connects at
/// `connection_ms`. Returns the index of the first frame that the caller would send.
async fn get_first_sent_index(frame_count: u64, connection_ms: u64, get_write_ms: fn(u64) -> u64) -> u64 {
    let (reader, mut writer) = std::io::pipe().unwrap();
    let (mut source, totals, start) = (Source::from_descriptor(reader), RefCell::default(), Instant::now());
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
