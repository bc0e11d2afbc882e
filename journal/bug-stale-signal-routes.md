# A live device counted as silent after a failover

**Found by** two model testers, of the core and of the [fix for restarted viewers](bug-restarted-viewer-repeats-frames.md). After the
publisher's relay had failed, a subscriber's second device lost the cached keyframe and waited 7 s, in 4 of 6 runs. A ticket's fourth
device could replace another one than the oldest.

**Cause.** `Ping` and `Probe` took the route of the session's last challenge. A failover above the viewer's relay breaks that route
without the viewer noticing, for up to 50 s, and the publisher took no answer for an exit.

## Fix

The publisher also sends each probe and the first ping in a `LeafSignal`. That follows the stream to every relay, and the one with the
leaf's viewer delivers it, so it needs no route. The answer sets the new route. A relay accepts the message only from its source, so a
hostile relay reaches only the relays that it already supplies.

Two options were rejected by reasoning, and not built:

- **Let all viewers challenge after a failover.** The whole audience would cross the publisher's uplink while it recovers.
- **Use `LeafSignal` only after a timeout.** Every restart after a crash would wait for a second round trip.

## Cost

Computed: a new message of about 35 bytes to each relay worker, for each other device of a joining subscriber, and again for a probe.
A relay has an index entry of 16 bytes for each viewer. Relays see which leaf is checked. The copy that is overtaken by the other
counts as `signal_unauthentic` at the viewer.

`Evicted` still takes only the route. A viewer that misses it finds its leaf gone at the next key update, and its handshake is refused.

## What remains

For up to 80 s after a crash, a device without the crashed one's position starts without the cached keyframe. Only relays know when
that device stopped, and a publisher that believed them would let a hostile one repeat frames.

## Tests

The two `*_after_an_ingest_failover` tests in `crates/e2ee/tests/protocol/restarts.rs`, and
`only_short_leaf_signals_of_the_source_reach_their_viewer_and_the_subscribed_relays` for the relay.
