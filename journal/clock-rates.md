# The freshness window at wrong clock rates

## Problem

The bound on a frame's age (I7) allowed 0.1% between two clocks. Ten of 1,600 random schedules, all with clocks up to 7% off,
accepted a frame up to 0.8 s after its window. A slewing time daemon does that: chrony's default limit is 8.3%.

A receiver whose clock is slow cannot tell that from a relay that falls behind at the same rate. Only a challenge can.

## Options

| Option | Assessment |
| --- | --- |
| Measure the ratio of the two rates between challenges | Passes the simulator, whose rates are constant. It is wrong exactly when a slew begins. Not built |
| `CLOCK_MONOTONIC_RAW` | No daemon slews it, but it stops in suspend, and browsers lack it. Not built |
| Assume the worst rate of both clocks at all times | Chosen. The bound loosens by 0.17 s a second, and a frame over 9.17 s old (1.83 s in a call) is never accepted |

The cost is one challenge about every 30 s for each viewer: 1,300 signals a second in each direction for 40,000 (computed).
The threshold is random, so that a crowd's challenges do not coincide. The cost grows with the audience, and probably
ended the run in [million-listeners](million-listeners.md) at 452,000. Slower retries alone would not remove it, and were not built.

## What each part gains

All figures are simulated.

| Part | Without it |
| --- | --- |
| A viewer holds a frame for a challenge if only the margin rejects it | After 20 s of steady play, frames that are 6 to 9 s late are lost although they are within the window |
| The hold ends after 0.8 s, and a joiner holds only for a keyframe | One slow answer kept a joiner from fresh frames for 2.8 s (seed 22000533) |
| A call accepts a doubtful *signal*, and challenges on its route | After an outage of 12 s, the proposal of a new path was stale, and the challenge that would have refreshed it went to the old path. The call timed out: about 20 of 2,000 schedules |
| A call's audio echoes the peer's newest timestamp in its padding | On links that drop to 60 kbit/s a challenge took 3 to 5 s, so frames that were 1.2 s old were rejected. P5 failed on 22 of 100 seeds, against 8 with echoes and 6 before any change |

The echo costs no byte, and a call with audio in both directions sends no periodic challenge.

**A wrong guess.** I expected the hold to shorten joins after a publisher's pause, where the cached keyframe had been
rejected for the hello's long wait. On eight seeds the slowest join changed by −0.7 to +0.3 s. The uplink's controller dominates there.

## Other timers

P3 needs one clock: the publisher seals until 2.5 s after its own probe, which is 2.73 s at the slowest rate. A constant
assertion checks that. Roster nodes hold no lease, and their timeouts only affect availability.

## Replays of overtaken call signals

`SignalChannel::open_overtaken` skips the counter check, so a relay can replay any message of the current signal key. A model
review found that safe. The message must be within the window. Only a path proposal that names its relay has an effect, it never
selects the path, and the listener ignores it unless it arrives from that relay, which could misroute the call anyway. A replay
neither counts as hearing the peer nor moves the anchor. It can provoke a challenge, at most every 0.5 s.
