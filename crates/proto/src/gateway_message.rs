//! The messages between a client and a gateway.
//!
//! A binary WebSocket message has datagrams, each after its big-endian 16-bit length. A WebTransport datagram has one, which
//! a client pads with leading zeros. No datagram of a node starts with a zero.

use crate::node::MAX_DATAGRAM_LENGTH;

/// The longest message that either side accepts.
pub const MAX_MESSAGE_LENGTH: usize = 16 << 10;
/// The longest message that either side sends. A message's datagrams arrive together, so a longer one would hide the
/// rate of the path from the link's congestion controller.
pub const MAX_SENT_LENGTH: usize = PREFIX_LENGTH + MAX_DATAGRAM_LENGTH;
const PREFIX_LENGTH: usize = 2;
/// The shortest WebTransport datagram that a client sends. A busy server drops most shorter QUIC packets, which are then
/// acknowledgements with up to about 30 ranges. A link's bare feedback has about this length, so little is padded.
pub const MIN_PADDED_LENGTH: usize = 64;

/// A message ends inside a datagram, or a length is not between 1 and [`MAX_DATAGRAM_LENGTH`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the gateway message is malformed")]
pub struct MalformedMessage;

/// Appends `datagram` to the last of `messages`, or to a new message if that one would exceed [`MAX_SENT_LENGTH`].
pub fn append_datagram(messages: &mut Vec<Vec<u8>>, datagram: &[u8]) {
    let entry_length = PREFIX_LENGTH + datagram.len();
    let message = match messages.last_mut() {
        Some(message) if message.len() + entry_length <= MAX_SENT_LENGTH => message,
        _ => messages.push_mut(Vec::new()),
    };
    message.extend((datagram.len() as u16).to_be_bytes());
    message.extend(datagram);
}

/// Passes each datagram of `message` to `handle_datagram`, up to the first malformed one.
pub fn split_message(mut message: &[u8], mut handle_datagram: impl FnMut(&[u8])) -> Result<(), MalformedMessage> {
    while !message.is_empty() {
        let (prefix, remainder) = message.split_first_chunk::<PREFIX_LENGTH>().ok_or(MalformedMessage)?;
        let length = usize::from(u16::from_be_bytes(*prefix));
        if !(1..=MAX_DATAGRAM_LENGTH).contains(&length) {
            return Err(MalformedMessage);
        }
        let (datagram, remainder) = remainder.split_at_checked(length).ok_or(MalformedMessage)?;
        handle_datagram(datagram);
        message = remainder;
    }
    Ok(())
}

/// Returns the WebTransport datagram in which a client sends `datagram`.
pub fn pad_datagram(datagram: &[u8]) -> Vec<u8> {
    [&[0; MIN_PADDED_LENGTH][datagram.len().min(MIN_PADDED_LENGTH)..], datagram].concat()
}

/// Returns the datagram in a client's WebTransport datagram.
pub fn strip_padding(padded: &[u8]) -> &[u8] {
    &padded[padded.iter().take(MIN_PADDED_LENGTH).take_while(|byte| **byte == 0).count()..]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn datagrams_of_every_length_round_trip_in_bounded_messages() {
        let expected: Vec<_> = (1..=MAX_DATAGRAM_LENGTH).map(|length| vec![length as u8; length]).collect();
        let mut messages = Vec::new();
        expected.iter().for_each(|datagram| append_datagram(&mut messages, datagram));
        let mut datagrams = Vec::new();
        for message in &messages {
            assert!(message.len() <= PREFIX_LENGTH + MAX_DATAGRAM_LENGTH);
            split_message(message, |datagram| datagrams.push(datagram.to_vec())).unwrap();
        }
        assert_eq!(datagrams, expected);
    }

    #[test]
    fn padding_lengthens_only_short_datagrams_and_is_stripped() {
        for length in 1..=MAX_DATAGRAM_LENGTH {
            let datagram = [&[4][..], &vec![0; length - 1]].concat();
            let padded = pad_datagram(&datagram);
            assert_eq!((padded.len(), strip_padding(&padded)), (length.max(MIN_PADDED_LENGTH), &datagram[..]));
        }
    }

    #[test]
    fn invalid_lengths_are_refused() {
        let oversized = [&1453_u16.to_be_bytes()[..], &[0; 1453]].concat();
        for message in [&[0][..], &[0, 0], &[0, 2, 7], &oversized] {
            assert_eq!(split_message(message, |_| panic!("no datagram is expected")), Err(MalformedMessage));
        }
    }
}
