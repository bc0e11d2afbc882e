//! A transfer leaves no plaintext in the process's heap.

use std::fs::File;
use std::os::unix::fs::FileExt;

use blindrelay_e2ee::{CallEvent, Frame, TransferId};
use blindrelay_proto::Track;
use bytes::Bytes;
use zeroize::Zeroizing;

use super::line::{LISTENER, Line, Packet};
use crate::harness::STEP_MS;
use crate::organization::get_now;

/// The search needs this many consecutive bytes of the plaintext, and holds no copy of them.
const MIN_RUN_LENGTH: usize = 128;

fn get_next_byte(byte: u8) -> u8 {
    byte.wrapping_mul(77).wrapping_add(41)
}

/// Returns whether a writable mapping other than this thread's stack has a part of the plaintext.
fn has_plaintext_in_heap() -> bool {
    let (memory, mut buffer) = (File::open("/proc/self/mem").unwrap(), Zeroizing::new([0; 1 << 14]));
    let stack_address = buffer.as_ptr().addr();
    let mappings = std::fs::read_to_string("/proc/self/maps").unwrap();
    let ranges = mappings
        .lines()
        .filter_map(|line| line.split_once(" rw-p")?.0.split_once('-'))
        .map(|(start, end)| usize::from_str_radix(start, 16).unwrap()..usize::from_str_radix(end, 16).unwrap());
    ranges.filter(|range| !range.contains(&stack_address)).flat_map(|range| range.step_by(1 << 14)).any(|address| {
        // Other tests unmap memory meanwhile.
        let length = memory.read_at(&mut *buffer, address as u64).unwrap_or(0);
        buffer[..length]
            .chunks_exact(MIN_RUN_LENGTH)
            .any(|run| run.windows(2).all(|pair| pair[1] == get_next_byte(pair[0])))
    })
}

#[test]
fn received_frames_of_a_transfer_are_zeroized() {
    let mut line = Line::connect();
    line.sends_media = false;
    let mut payload = Zeroizing::new(vec![1; 20_000]);
    (1..payload.len()).for_each(|index| payload[index] = get_next_byte(payload[index - 1]));
    let frame = Frame { track: Track::Data, is_keyframe: false, payload: Bytes::from_owner(payload) };
    line.parties[1].session.queue_frame(get_now(line.time_ms), TransferId(1), frame.into(), false).unwrap();
    while !line.parties[LISTENER].events.iter().any(|event| matches!(event, CallEvent::ReliableFrame { .. })) {
        if line.parties[1].session.seal_segment(get_now(line.time_ms)).is_some() {
            let bytes = line.parties[1].session.finish_bundle(get_now(line.time_ms).instant).unwrap();
            line.deliver(&Packet { arrival_ms: 0, source: 1, destination: LISTENER, is_bundle: true, bytes }).unwrap();
        }
        line.run(STEP_MS);
    }
    assert!(has_plaintext_in_heap(), "the search misses the frame that the application holds");
    drop(line);
    assert!(!has_plaintext_in_heap());
}
