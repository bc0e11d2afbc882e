# Judging P5 for each client

## Problem

The verdict waived the 3 s bound for a whole run if any link had a bandwidth limit, or if any viewer was paused. It did not look at calls, at
periods without a frame, or at viewers that ended. `degraded-relay` had joins of 21 s and "P5 held". The 15 congestion and failover tests
passed only on their own seeds: drawing the tickets' relays differently, with no change to the product, failed three of them.

## Design

Each receiver records its waits. The periods in which no implementation could serve it are computed from the scenario and the faults, once
for each class of clients, and never from what the product did.

| Choice | Alternative, and why not |
| --- | --- |
| Exemptions go to the receiver when a fault is announced | Judging frames in the report needs counts for each client and second: 700 MB for a day of 1,000 viewers (calculated) |
| A readmission ends with the last viewer that resumes | If one that never resumes prolonged it, that viewer would exempt every later join |
| A restarted roster node votes once it can recover | Counting running nodes would blame the product for refusing an unsafe quorum |
| A regression is kept as a scenario file | A seed means another schedule after each change of the generator |

Two limits remain. A drained relay counts as down for the whole drain timeout, since its exit is not planned. Frames that a replaying relay
reorders stay out of the decoded share, since P4 forbids accepting them.

## What it found

These are simulated results on the controller and selector of version 1.

- 83 of 200 random schedules fail with the new link kinds.
- Five of the 15 tests fail over 20 seeds, four of them on P5. One had passed with 6.3 s without audio, because it checked only later seconds.
- The link model kept new datagrams behind those of a 3 s route for 1.5 s after that fault had ended. A shorter route now applies at once.
- The planted defect without a signature check stopped failing when frames got an inner framing: the forger garbled that too, so its frames
  were rejected as malformed. It now keeps the framing.

## The generator's CPU

The goal was half, and it is missed. `capacity-lossy` with 2,400 viewers for 16 s, on a shared machine, in cores of all generators:

| Change | Before | After |
| --- | --- | --- |
| Huge pages for the allocator (one run) | 2.57 | 2.31 |
| Kept: that, and a larger cache of freed blocks (one run) | 2.83 | 2.45 |
| Those, and prefetching the next delayed datagram (three alternated runs) | 2.77, 2.84, 2.84 | 2.53, 2.54, 2.52 |
| All three, with 4 processes instead of 8 (one run) | 2.29 | 1.81 |

The prefetch adds nothing measurable and needs `unsafe`, so it was removed. Fewer processes are not the default: with a short send interval a
viewer costs more, and a late generator inflates the delay that it measures. `--generators` selects them. The profile is flat, with no
function above 5.2%. The largest remaining item is the copy through the inbound delay queue, which a clock shift for each client would
shorten but, with jitter, not remove. At about 1.05 ms a second for each viewer, 10,000 viewers take 10 to 11 cores (extrapolated).
