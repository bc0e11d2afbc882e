# Key distribution for broadcasts

## Problem

A removed subscriber must lose access within 3 s, and normally within 1.2 s, while 200 viewers a second join and leave an
audience of 40,000. Only a fresh random secret removes anybody, so every remaining viewer needs a new one about twice a
second. The budgets: 1,500 kbit/s of key traffic from the publisher, about 250 B per viewer and generation, and 5,000
admissions a second.

## Method

```
cargo run --release -p blindrelay-e2ee --example key_scale -- 40000 200
cargo run --release -p blindrelay-e2ee --example key_scale          # 1,000,000 viewers, 5,000 changes/s
cargo run --release -p experiment-keys
```

The machine is a shared 32-core AMD EPYC, and times are elapsed times, so they include preemption. The 40,000 and
experiment figures are ranges of three runs. The 1,000,000 figure is one run, during which the load average reached 79.

`key_scale` is **simulated**: the real sender, handshakes and tree run on virtual time without a network. Every departure
is the removal of a random member. Its lockout is modelled, with a probe every 100 ms, a 20 ms round trip, a 100 Mbit/s
uplink and no loss, and is counted from the earliest removal that each probe could report.

## Key tree against pairwise wrapping

Both use 24-byte AES-KW wraps and 2.5 generations a second. The pairwise program times only the wrapping and signing; the
tree's time also includes admissions, removals and sealing.

| | Tree, 40,000, 200/s | Pairwise, 40,000 | Tree, 1,000,000, 5,000/s | Pairwise, 1,000,000 |
| --- | --- | --- | --- | --- |
| Key traffic, kbit/s | 664–666 | 19,200 | 16,543 | 480,000 |
| Sealing thread, cores | 0.014–0.016 | 0.037–0.040 | 0.32 | 0.92–0.95 |
| Time for one generation, ms | longest 7–13 | median 15–16 | longest 76 | median 366–378 |
| Bytes per viewer and generation | 200 | 88 and a header (computed) | 250 | 88 and a header (computed) |
| Lockout, median and maximum, ms | 730, 930 | | 1,070, 1,270 | |
| Paused frames | 0 | | 0 | |
| Peak memory of the process, MB | 100–102 | | 538 | |

The memory includes 1,000,000 earlier revocations, which take 273–314 ms to load, and the benchmark's own batch of viewers.

The tree wins on the publisher's traffic by 29 times. Pairwise wrapping has smaller slices and no dependence on earlier
updates, but its key traffic would be 16 times the media on every backbone link. At 1,000,000 viewers the tree misses the
1.2 s lockout by 70 ms in the worst case, because an 830 kB update takes time to build and send and earns a longer lead.
Building it also holds up the sealing thread for up to 76 ms.

## A signature for each frame against one for each bundle

One second of 50 audio and 30 video frames at 1.2 Mbit/s. The overhead is the bundle's encoding with its signature.

| Signed unit | Signatures/s | Signing, ms/s | Verifying, ms/s | Overhead, kbit/s |
| --- | --- | --- | --- | --- |
| Frame | 80 | 1.04–1.06 | 3.86–4.02 | 47.5 |
| 40 ms | 25 | 0.44–0.45 | 1.29–1.42 | 17.6 |
| 100 ms | 10 | 0.23–0.25 | 0.57–0.59 | 9.4 |

Bundles win: a signature on each frame costs more bytes than the audio itself, and three to seven times the verification.
They cost the delay of the bundle interval. The signature covers a hash of each frame, so a relay can still drop video.

## Admissions

A handshake job takes 202–238 µs and the sealing thread 12–15 µs more (four runs). One core therefore admits 4,000–4,600
viewers a second, **below the target of 5,000**. The job's five X25519 operations and one Ed25519 verification account for
about 180 µs at the primitives' separately measured costs. Jobs run on any thread, so a second core passes the target.

## Decisions that differ from the first design

- **A joiner takes a leaf that was vacated in the same generation.** That path changes anyway, so in steady churn joins add
  nothing to the update. Relays then need to tell the old holder from the new, so a leaf ID carries a reuse count. The gain
  was not measured alone; counting wraps suggests 1,100 kbit/s without it.
- **A full update defers the reply, not the insertion.** The plan was to admit joiners and supply them with keys outside the
  tree. That costs a wrap each per generation, and inserting adjacent leaves costs only 1.33 wraps each, once.
- **A mass removal is split over several updates.** Evictions cannot wait, and an update cannot exceed a link's message
  limit. The earlier updates carry tree keys, and their secrets never seal a frame.
- **The grant follows the Noise reply instead of being its payload.** Writing the reply needs three X25519 operations, which
  belong in the job, but the keys must be chosen after the last check for revocations, on the sealing thread.
- **The commitment is a signature over the secret, without a hash beside it.** A viewer unwraps first and verifies second,
  which saves 32 B in every slice.
- **A first message names its device.** Otherwise a viewer that repeats its handshake would push the same subscriber's other
  devices over the session cap, and each of those would push out the next.

## Retention of key updates

The publisher dropped an update that was over 10 s old when it created the next one. A quiet broadcast rotates every 10 s and
a real timer is late, so only the newest update remained. Viewers apply slices in order, so one update that no relay had
received made all of them handshake again. The publisher now shares the relay's `UpdateCache`, which keeps an update until
10 s after its successor. That costs one more cached update.

Simulated with seed 1, 3 relays, 7 viewers and 15% loss. Rotations are due at about 14.3 and 24.3 s. Simulated timers are
exact, which hides the defect in outages of 12 and 18 s, so a 0.6 s pause of the publisher delays a rotation.

| Fault | Repeated handshakes, before and after | Longest resumption in ms, before and after |
| --- | --- | --- |
| Ingest relay killed at 14.55, 14.7 or 15 s, first rotation delayed | 0, 0 | 734, 734 |
| All relays down for 12 s from 13.5 s, second rotation delayed | 7, 0 | 12,550, 12,550 |
| The same for 18 s | 7, 0 | 19,148, 18,502 |
| Ingest relay killed at 14 s, publisher paused for 10.5 s from 14.3 s | 7, 0 | 11,888, 11,298 |
| Publisher partitioned from all relays for 22 s from 13.5 s | 7, 6 | |

The first guess, a failure of the ingest relay just after a rotation, is harmless: viewers then lack only the newest
update. Every case decoded 100% of the arriving frames, before and after.

## What failed

The test of 70,000 rotations lost frames. The age bound loosens by 1 ms a second to allow for clock drift, and the receiver
noted that it needed a new challenge but did not put that in `poll_timeout`. Under a driver that advances only on timers, every
frame looks stale after about three hours. No shorter test showed it.

Three deliberate defects were each caught by the crate's tests: no freeze, an evicted leaf's parent key left unchanged, and a
signature cache that skips the comparison of the bytes.
