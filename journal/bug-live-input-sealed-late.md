# A paused call party output stale frames

**Symptom.** After a stop of 4 s, a party output frames up to 3.4 s old, against a window of 2 s.

**Cause.** The sender, not the receiver's age check. All standard input waited while the peer was silent, to protect files. Live frames
collected in the pipe and were then sealed, and a frame's age starts at its sealing.

**Fix.** Live input never waits for the peer, and files are [reliable](reliable-call-data.md) instead. The greatest age is now 0.08 s after stops of 4 and 8 s.
A publisher does not wait for viewers: after stops of 8, 13 and 16 s, the oldest frame of `watch` was 3.0 s old, against a window of 10 s.

**Why the testbed missed it.** Its parties never waited for their node. `has_blocking_input` makes them, and the old rule is a planted defect.
