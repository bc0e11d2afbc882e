//! WebSocket messages between a client and a gateway.

use blindrelay_proto::gateway_message::{MAX_MESSAGE_LENGTH, append_datagram, split_message};

pub fn parse_message(input: &[u8]) -> bool {
    let mut messages = Vec::new();
    let is_valid = split_message(input, |datagram| append_datagram(&mut messages, datagram)).is_ok();
    assert!(messages.iter().all(|message| message.len() <= MAX_MESSAGE_LENGTH));
    assert!(!is_valid || messages.concat() == input);
    is_valid
}

pub fn create_messages() -> Vec<Vec<u8>> {
    let mut messages = Vec::new();
    [1, 952, 1452].into_iter().for_each(|length| append_datagram(&mut messages, &vec![7; length]));
    messages
}
