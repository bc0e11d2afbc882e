# A restored receiver accepted its original's frames again

The tests of a restored publisher showed it: a viewer that was restored from a memory snapshot of 1 s output that second's
frames twice. A call party did the same when its original's datagrams were replayed.

**Cause.** The record of accepted frames is part of the restored memory.

**Fix.** A receiver that has not run for 1 s, with an overdue timer, challenges the sender and accepts only frames that were sealed after it
resumed. That trusts no relay, and needs no handshake. A viewer does the same when its link reports packets that it has not sent.
With an honest relay, that covered a resumed clock at an age of 2 s, but not at 1 s.

**Cost.** A plain pause of 1 s or more loses its frames and those of a one-way delay, as a reported gap. Video returns at the next
keyframe. No message changes. [A later fix](bug-paused-receiver-skips-frames.md) limits this cost, and most of what follows, to whole machines.

## What remains

A relay can withhold everything that the original sent, and give the copy the original's input. The copy's state and input then
equal those of a process that was only delayed, so the two must act alike.

- **A clock that resumes, or two running copies.** The other process has noticed nothing at all, so no fix exists. The same holds for a
  frame that was accepted before the snapshot and output after it.
- **Less than 1 s from the snapshot to the copy's start.** The other process had a scheduling stall. Whatever threshold rejects the copy's
  frames also loses those of every stall of that length. 1 s is a choice: calls must lose no block in stalls of 400 ms,
  and their links give a block up after 1 s. Such a restore repeated up to 24 audio frames at a viewer and 10 in a call, even with an honest
  relay, whose link repairs the apparent loss. Using the link's evidence did not help, because it came too late or never.

**Tests** in `testbed/tests/snapshots`: `restored_viewer_repeats_no_frame_of_its_original`,
`restored_receiver_rejects_a_replay_of_its_originals_datagrams` and `paused_receiver_loses_only_the_frames_of_a_long_pause_and_does_not_handshake`.
`viewer_that_is_restored_within_a_second_repeats_no_frame` is expected to fail.

## A second attempt at restores within a second

With a threshold of 300 ms the expected failure passes, and a viewer that is only paused for 900 ms loses 46 of 200 frames. That trades a rare
repeat for a common loss, and leaves restores under 300 ms, so it was not kept.

No rule in the viewer avoids both. Let the original output a frame and stop before any datagram that it sent afterwards arrives. Compare a viewer that was paused
from the snapshot to the copy's start, and whose datagrams of that time were lost. Memory, clock and all other nodes' states are equal, even with an honest relay. Yet one must
skip the frame, and the other must output it. Only a record outside the snapshot, written before each output, separates them. The disk may be part of the snapshot,
a relay is not trusted for P4, and the publisher would need a round trip for each viewer and bundle.
