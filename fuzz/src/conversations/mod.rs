//! Targets that edit the messages of a valid exchange, and so reach states behind handshakes and signatures.

pub mod cluster;
pub mod link;
pub mod mutator;
pub mod signals;

use blindrelay_proto::{Node, Now, Outbox};

/// A node that is still due after this many calls at one instant would spin its event loop.
const MAX_ADVANCE_COUNT: usize = 10_000;

/// Advances `node` until it has nothing due at `now`. `drain_events` runs after each call.
fn advance_until_idle<N: Node + ?Sized>(node: &mut N, now: Now, mut drain_events: impl FnMut(&mut N)) -> Outbox {
    let mut output = Outbox::default();
    let mut outbox = Outbox::default();
    for _ in 0..MAX_ADVANCE_COUNT {
        node.advance(now, &mut outbox);
        for transmit in outbox.iter() {
            transmit.datagrams().for_each(|datagram| output.push(transmit.destination, datagram));
        }
        outbox.clear();
        drain_events(node);
        if node.poll_timeout().is_none_or(|deadline| deadline > now.instant) {
            return output;
        }
    }
    panic!("poll_timeout is still due after {MAX_ADVANCE_COUNT} calls of advance at one instant");
}
