# A restored publisher said `live`, and reached nobody

A model tester of keys restored a publisher from a memory snapshot of 20 s. Viewers and joiners got no frame for as long as the
snapshot was old. The tests of this fix showed the same for a call party whose clock resumes.

## Cause

The process repeats packet counters, bundle sequence numbers and frame counters, and its peers silently discard them.

## Fix

A new incarnation after every gap in the clock would make the whole audience handshake after a plain pause, and would miss a
resumed clock. Instead, a process acts on evidence that a peer has received more than it has sent. A pause gives none.

| Evidence | Action |
| --- | --- |
| A link's report counts packets that were not sealed. A peer that gets only repeated counters for 100 ms sends a report | The link ends, because its reliable flows have lost messages |
| That happens on a link to a roster node, or a relay returns a later bundle with the incarnation's signature | The publisher freezes its keys, which the original may have given to unknown viewers, and registers a new incarnation |
| A relay stays behind a viewer's subscription for 1 s, as after its own restore or restart | It asks for that viewer's newest bundle, verifies it, and forwards it toward the publisher |
| A call's signal confirms more frames than were sealed | The session lapses, and the caller handshakes again |

A relay's word alone is not enough, or a hostile one could restart the broadcast at will. The publisher registers only after
its next roster view, so a successor makes it exit as superseded instead.

## Cost

One new message of a bundle's signature and hashes, once for each link of a publisher and incarnation, or from viewers at most twice a second. A restore costs
what a restart does, and the frames that are sealed before the evidence arrives are lost.

## Tests

`transport/tests/link/rollback.rs`, `only_an_authentic_later_bundle_proves_a_rollback`, and `testbed/tests/snapshots`, which restores
a publisher, viewer, caller, listener or relay at ages from 0.3 to 25 s with both kinds of clock.
