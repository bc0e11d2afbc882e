# The round trips of a publisher's restart

**The problem.** With key distributors, viewers resumed 579 ms after a publisher's start at p50, against a limit of 190 and a target of 380 ([the table](where-the-time-goes.md#the-second-table)).
Load was not the cause: the simulator gave 554 ms with 200 viewers.

**Method.** `browser-night` in `sim`, with its 60 relays in 30 zones, 4 distributors and 5 roster nodes, 200 viewers, and only the publisher's death for 1 s. A figure is the median over the viewers of five seeds.
With jitter and the simulator's steps, the publisher's round trip is 36 to 44 ms, and the backbone's 24.

## The trace

| Until, ms | The step |
| --- | --- |
| 44 | Links to relays, roster nodes and distributors, all at once |
| 96 | The hello to the roster, and its `Serving` |
| 136 | The probe that reads the highest incarnation |
| 198 | The reservation, with an fsync |
| 292 | The completion, with an fsync and a second round |
| 356 | The header reaches the viewers |
| 366 | A relay has stored the first share, so the publisher seals |
| 527 | The viewers' clock requests have gone to the publisher and back, with a batch interval at each relay |

So the roster took six round trips, and the viewers then needed one over the whole path. The tree's timeouts play no part.

## The changes

Each row includes those above it. The first two were measured only together, and the trace's stages divide their gain.

| Change | Header; first frame, ms | Its own gain |
| --- | --- | --- |
| Before | 356; 554 | |
| The read and a reservation of the Unix time follow the hello | 276 | 80 |
| The first generation seals at once, and relays repeat the clock requests that viewers make during the outage | 276; 382 | 92 |
| Relays combine those requests up to the ingest relay in advance, and viewers subscribe to the next incarnation | 278; 324 | 58 |
| The roster confirms a write in one round, by crash vectors | 235; 286 (ten other seeds) | 40 |

The proof, the share and the first bundle now reach a viewer within 10 ms of each other, one round trip of the publisher after the header, unless that bundle has a keyframe.

**Why they are safe.**

- The reservation supersedes nobody, and counts only if a majority's replies to the read show lower numbers. The completion is unchanged, and nothing is announced before it.
- The wait for a stored share served availability, not P3. The embedded distributor has the first generation in every grant, as a publisher without distributors has.
- A proof bounds a frame's age from the creation of its nonce (I7), so an older nonce only loosens the bound, by up to about 1 s. The viewer's ordinary request tightens it 0.2 s later.

**Cost.** During an outage, each viewer sends two short messages in answer to each notice, every 600 ms. It verifies a second proof after the restart. Each roster node gets the reservation twice.
Over a run of 30 s with one restart, one distributor's death and a stream of 132 kbit/s, viewers' bytes rose by 0.9%, together with [the join's change](join-round-trips.md) and others of the same day.
The publisher's uplink was 550 and 633 kbit/s, against 606 and 625.

## What lost

| Option | Why |
| --- | --- |
| Each relay repeats its own viewers' requests, at an eighth of the batch intervals for 100 ms | Built: 374 against 382 ms. The requests still cross the tree twice |
| Announce while the completion is being written | Any relay could make viewers refuse the predecessor for good before the roster has stored its end |
| Offer shares during the completion | The share arrives no later than the proof, so it gains nothing |
| Subscribe all viewers without their request | A bundle can overtake a lost header, and a viewer of 0.4.0 would discard it, perhaps with the keyframe |
| An audio frame before the first keyframe | It would improve the figure, and the audio would then stall behind the keyframe |

Two faults of the first version have entries of their own: [a repeated incarnation number](bug-early-reservation-repeats-number.md) and [a burst of proofs](bug-proofs-after-a-pause.md).

## What stands in the way

**The first keyframe.** A new link assumes 2 Mbit/s, so a keyframe of about 36 kB takes 150 ms to the ingest relay, where the uplink would allow 60. The video therefore resumes after 462 ms at p50, where it took 656.
In 2 of 10 starts the keyframe preceded all audio, and the first frame took 442 and 506 ms. A train on the idle link during the registration could raise the rate. It was not built, because a policer passes a train at full speed.

An outage of under about 0.6 s has no notice, and gains only the roster's round trips. So does a broadcast without distributors.
