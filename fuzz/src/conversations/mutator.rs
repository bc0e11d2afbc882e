//! Applies a fuzzer's input, as a list of edits, to a sequence of messages.

use std::sync::{Arc, Mutex};

use blindrelay_proto::{Instant, codec};
use blindrelay_transport::{Flow, LinkId, Tap};
use bytes::Bytes;

/// The number of messages to pass first (0 edits the same message again), the operation, a 16-bit offset, and a value.
type Edit = [u8; 8];

const PASS: u8 = 0;
const DROP: u8 = 1;
const BOUNDARY_VALUES: [u64; 12] =
    [0, 1, 0x7F, 0xFF, 0x7FFF, 0x8000, 0xFFFF, 0xFF_FFFF, 0xFFFF_FFFF, u64::MAX / 1000, u64::MAX - 1, u64::MAX];

#[derive(Default)]
struct State {
    /// Each edit with the index of its message, last first.
    edits: Vec<(usize, Edit)>,
    history: Vec<Vec<u8>>,
}

/// Clones share one position in the sequence.
#[derive(Clone)]
pub struct Mutator(Arc<Mutex<State>>);

impl Mutator {
    pub fn new(input: &[u8]) -> Self {
        let locate_edit = |index: &mut usize, edit: &Edit| {
            *index += usize::from(edit[0]);
            Some((*index, *edit))
        };
        let mut edits: Vec<_> = input.as_chunks().0.iter().scan(0, locate_edit).collect();
        edits.reverse();
        Self(Arc::new(Mutex::new(State { edits, history: Vec::new() })))
    }

    /// Returns what to deliver instead of the next message.
    pub fn edit_message(&self, original: &[u8]) -> Vec<Vec<u8>> {
        let State { edits, history } = &mut *self.0.lock().unwrap();
        let message_index = history.len();
        history.push(original.to_vec());
        let (mut messages, mut message, mut is_dropped) = (Vec::new(), original.to_vec(), false);
        while let Some((_, edit)) = edits.pop_if(|(index, _)| *index == message_index) {
            let [_, operation, high, low, value @ ..] = edit;
            let argument = usize::from(u16::from_be_bytes([high, low]));
            // Half of the edits fall into the first bytes, where the headers are.
            let offset = (if operation < 0x80 { argument % 24 } else { argument }) % (message.len() + 1);
            let mut replace_bytes = |removed_length: usize, inserted: &[u8]| {
                message.splice(offset..message.len().min(offset + removed_length), inserted.iter().copied());
            };
            match operation % 12 {
                PASS => {}
                DROP => is_dropped = true,
                2 => replace_bytes(1, &value[..1]),
                3 => replace_bytes(2, &value[..2]),
                4 => replace_bytes(4, &value),
                5 => replace_bytes(0, &value[1..=usize::from(value[0] % 3) + 1]),
                6 => replace_bytes(usize::from(value[0]), &[]),
                7 => {
                    let varint_length = message[offset..].iter().take_while(|byte| **byte >= 0x80).count() + 1;
                    let replacement = codec::encode(&BOUNDARY_VALUES[usize::from(value[0]) % BOUNDARY_VALUES.len()]);
                    message.splice(offset..message.len().min(offset + varint_length), replacement);
                }
                8 => message.truncate(offset),
                9 => message.resize(argument % 1300, value[0]),
                // Sends the message as edited so far, and continues with the original or with an earlier one.
                10 => messages.push(std::mem::replace(&mut message, original.to_vec())),
                _ => messages.push(std::mem::replace(&mut message, history[argument % history.len()].clone())),
            }
        }
        messages.extend((!is_dropped).then_some(message));
        messages
    }
}

impl Tap for Mutator {
    fn is_rewriting(&self, _now: Instant) -> bool {
        true
    }

    fn rewrite(&mut self, _now: Instant, _link: LinkId, _flow: Flow, payload: Bytes) -> Vec<Bytes> {
        self.edit_message(&payload).into_iter().map(Bytes::from).collect()
    }
}

/// Returns the messages of the conversation `run` without edits.
pub fn record_messages(run: fn(&Mutator) -> bool) -> Vec<Vec<u8>> {
    let mutator = Mutator::new(&[]);
    run(&mutator);
    std::mem::take(&mut mutator.0.lock().unwrap().history)
}

/// Returns inputs without effect, whose edits are spread over `message_count` messages.
pub fn create_seeds(message_count: usize) -> Vec<Vec<u8>> {
    let create_seed = |edit_count: usize| {
        let skip_count = (message_count / (edit_count + 1)).clamp(1, 255) as u8;
        [skip_count, PASS, 0, 0, 0, 0, 0, 0].repeat(edit_count)
    };
    [1, 4, 16].map(create_seed).into()
}

/// Returns an input that drops the `message_count` messages after the first.
#[cfg(test)]
pub fn encode_drops(message_count: usize) -> Vec<u8> {
    [1, DROP, 0, 0, 0, 0, 0, 0].repeat(message_count)
}
