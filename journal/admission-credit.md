# Admission on a bounded uplink

## Problem

Every join crosses the publisher's link in both directions. In version 1 a hello had 418 bytes, viewers repeated it on a
timer, and relays queued 12 MB of hellos and their repeats. 1,000 listeners on a 2 Mbit/s link never came back after a
restart. All figures below are simulated; the simulator charges no CPU time for a handshake.

## What was built

| Part | Effect |
| --- | --- |
| The hello omits the channel and the exchange key, which the publisher knows | 48 bytes less |
| A link between servers carries an issuer's credential once, through a table of 32 prefixes | About 135 bytes less; at most 240 remain |
| Hellos wait at the viewer's own relay, one for each link, until the next hop grants credit | A repeat replaces its predecessor |
| The publisher pulls replies only while its link's background flow holds under 50 ms | Grants are fresh, and duplicates are still recognized |
| The heartbeat signs how long the oldest hellos have waited, and younger ones are not repeated | No duplicates in the runs below |
| Generations that only insert joiners seal no frames, and rotations slow to 1 s during a queue | A grant holds about 5 keys instead of 13 under churn (computed) |

## Steps, on restart-uplink (1,000 listeners, 2 Mbit/s)

The first row is seed 24 and the others are seed 27, the worst of four at the second step. Other changes landed between
the steps, so the differences are indicative. The last two rows differ in the window alone.

| State | Slowest viewer |
| --- | --- |
| All of the above with a fixed window of 4,096, on the unpaced control flow | 14.3 s |
| With the new congestion controller | 3.76 s |
| Admissions on the background flow | 2.64 s, and 2.38 s a few commits later |
| The publisher's window follows each link's deliveries | 1.65 s |

The link needs 1.2 s for 1,000 times 300 bytes, and the start takes 0.35 s, so the last row is near the limit.

**A wrong guess.** I expected the relays' pacers to protect the publisher's downlink, and credit to bound only memory. But the
ingest relay and the standby relay both send hellos, and each took the full queue for the other's. The downlink lost 25% of
its packets for two seconds, replies came so late that 400 viewers repeated, and nothing lowered a rate. Only the
publisher sees both links. It now allows in flight what a link delivered in the last two round trips.

**Another.** Heartbeats between media bundles never reached viewers, because relays merge a batch under its newest signature.
The queue's state now rides in every bundle while there is a queue.

**A third.** Relays at first granted each other a fixed 4,096. While the publisher was paused for 4 s, the repeats of every
waiting viewer then piled up at the relays above, where a repeat replaces nothing. Now every hop sizes its window as the
publisher does. That is not enough with 5% loss between servers and 200 joins a second: after such a pause the slowest join
still exceeded 3 s in 4 of 16 seeds (at most 3.65 s). Traces show stalls of 300 to 500 ms on the ingest link's background flow,
and a publisher's rate that falls after one delay sample which spans the pause (once from 2,000 to 117 kbit/s in 1.5 s).
On the same 16 seeds, joins on the control flow lowered the median from 2.3 s to 1.1 s and left 4 seeds above 3 s. Keeping
the ingest relay for 4 s after a pause left 4, and both together 5. Neither was kept. The whole key-faults scenario missed P5 on 10 of
seeds 7 to 26, each with a slowest join of 3.2 to 4.6 s around that pause. The cause was the controller: since `91e21d4` the
slowest join of the reduced scenario is 846 ms in 24 seeds, and key-faults passes on seeds 7 to 22.

## Lost credit

A peer that drops a grant or a hello leaves the two ends with different counts, and the sender could wait for credit forever.
A sender that has hellos and no credit now says so with `JoinBlocked`, which makes the receiver grant anew, and a relay suspects a
parent that still grants nothing. `lost-join-credit` failed on 5 of 5 seeds before.

## Restarts with 40,000 viewers

In the simulator, which charges no CPU time, with lossy audio listeners on 60 relays and one seed each, the last viewer is back after
1,442 ms on an unlimited uplink, 7,382 ms on 18.6 Mbit/s, and 2,444 ms when a standby takes over.

## Options that were not built

- **A credential lookup by ID, with an "unknown issuer" reply.** It costs the first wave of a restart a round trip. The
  prefix table costs none, and relays need not parse a hello.
- **Credit that expires.** The window already falls back to 64 when a link is idle, and unused credit is at most one window.
- **A flag instead of a delay in the heartbeat.** Under steady churn a flag would hold back the repeat of a lost hello forever.
- **Secrets from a backward hash chain,** so that one key opens a grant's whole history. They would have to be drawn in
  advance, and a restored snapshot would then use them again.

## A million viewers

`key_scale 1000000 1000`, one run on a loaded machine: a handshake takes 221 µs on a worker and 11 µs on the sealing thread.
At 1,000 joins and removals a second the sealing thread is 5.5% busy, key updates take 4.6 Mbit/s, the longest generation
takes 4.6 ms, and the modelled lockout is at most 950 ms. The process holds 548 MB.

A restart is bound by three things, all computed from those figures: 8 workers give 36,000 admissions a second, the tree
takes 48,000 (9,600 leaves every 200 ms; 24,000 before), and 300 bytes a viewer give 20,000 on 50 Mbit/s. So 200,000 viewers
need at least 6 s and a million 28 s, or 10 s and 50 s on that link. Doing better needs a checkpoint of the tree's public
keys, which no one has reviewed.
