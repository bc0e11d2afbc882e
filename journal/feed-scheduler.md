# The feed scheduler

Media policy was spread over the drivers, `transport/src/congestion/layers.rs`, `session/src/fanout/feed/` and the call sender. It is now in
`FeedScheduler`, except for the choice of a link's highest layer and its probes. All figures are simulated. The first two sections predate the scheduler.

## The misses

At `a36729a`, `sim --random 1200 --seed 910000000` fails 100 schedules (8.3%). A script sorted them by the waits that exceed 3 s, so
these are symptoms, not causes. A schedule counts for the role of its first listed wait.

| What exceeds 3 s | Viewers | Calls |
| --- | --- | --- |
| Only waits for a picture | 38 | 8 |
| A wait for any frame, or a join together with a picture | 27 | 4 |
| Only a join or call setup | 9 | 2 |

The other 12 have no such wait, and fail on another check, such as the decoded share.

The faults and links of 15 of the 38, chosen for their long waits, were read, and three were traced. In 14 of the 15 the wait is about 5 s or more, which a keyframe interval of 2 s cannot explain.

- In six, the viewers' link has 300 or 350 kbit/s for 124 or 224 kbit/s of media, with 5 to 20% loss (seeds ending in 0402, 0417, 0627,
  0845, 1136 and 1188). In 1136 the only fault is a relay's pause of 0.94 s, and the video does not return in the remaining 20 s. In the
  traces of 0402 and 0417, probes end with `Change::NarrowRate`. The likely cause is that `fits_link` asks for 1.16 times the demand,
  whereas keeping a layer needs only the demand.
- In 0414, the only relay's link is degraded until 19.5 s. One viewer's unlimited link sends no probe from 16.0 to 30.5 s, although the wait
  for a probe is at most 6 s, and the viewers' layers return between 26.9 and 31.1 s. The endpoint's learned `EgressBudget` forbids
  probes and is the suspect, but it was not traced.

`narrow-failover` has no video, so neither layers nor keyframes affect it. With seed 1 at `418123f`, 8 of 390 resumptions take over 3 s.
Its wire ratio is 4.5 on links with 6.25 times the audio's rate, and the steady delay has a p99 of 2.2 s. So repair that fits the link's
rate is the first thing to try there.

## Attempts

`experiments/feed-variants.patch` applies to `a36729a`. Each letter in the environment variable `FEED_VARIANTS` turns on one change.
All rows are `sim --random 800 --seed 910000400`. That is too few to accept a change: 1 ms on two timers has flipped 24 of 600 schedules.
The schedules that were read are among them.

| Change | Failures | Repaired / new | Only pictures |
| --- | --- | --- | --- |
| Control | 60 | | 31 |
| `k`: a requested keyframe follows the last after 0.5 s, not 2.2 s | 57 | 12 / 9 | 24 |
| `s`: a layer that was kept for 2 s returns once without a probe, if trains show room | 58 | 4 / 2 | 26 |
| `p`: a feed without video waits about 1 s for a probe, not up to 4 s | 60 | 0 / 0 | 31 |
| `o`: every link discards the loss of a sample that spans an outage | 64 | 1 / 5 | 32 |

No total differs from the control by more than noise. `k` and `s` reduce the misses that concern only pictures, and are worth a larger
sweep, also together. The guess that keyframes and probe timers cause most of the video misses is not supported.

Not measured: the bitrate of the extra keyframes, the cost of failed probes to audio, and the named scenarios.

## What the traces showed

About 30 misses of seeds from 920000000 were traced with `blindrelay_transport=trace`, which logs every sample.

| Cause | Change |
| --- | --- |
| The layer was back, and the keyframe came up to 2 s later. Each hop refused requests within 2.2 s of a keyframe, and a call's relay made none | Requests from 0.5 s on, four in a burst and one in 10 s for a broadcast. A call's relay and its own feed request too |
| 224 kbit/s of media on 350 with 20% loss need 339 with headers and repair, so no probe can succeed | Stills. Lowering the probe's headroom would not have helped |
| A resumption's backlog of 50 kB took 2 s at 29 kB/s, and the controller ignored it because it predated the feed | The video's backlog expires, and the link keeps its layer |
| The drivers dropped audio while video waited | Live input waits only for layer 0 |
| Two relays sent different renditions, and the wrong one remained | The viewer requests a keyframe. Four of six such schedules had fewer undecoded frames, and two of them passed |

| Build, on 600 schedules from 920000000 | Misses |
| --- | --- |
| Control | 66 |
| Live input, early keyframes and stills | 54 |
| Also the video's expiry | 54 |

The traced schedules are among these, and the first three changes were not measured apart. The expiry has no proven gain on this measure;
its test shows the case that it shortens.

On 300 fresh schedules from 930000000, the control misses 33. With the scheduler, the new selector and the admission controller, two builds
a few commits apart miss 17 and 24, so the goal of 1% is far. Of 200 with zones and renditions (from 2000000100000), 24 miss, nine of them
only by undecoded frames. On 20 seeds from 200, `call-links` passes 20 times, `far-links` 15 times (four waits for a picture, one for any frame;
not traced), and `narrow-failover` never: 45 resumptions take over 3 s.

On a real relay thread with 300 viewers, the fan-out and the scheduler take 2.8 and 3.1% of the samples, against 2.3% twice before.

A live publisher with 1.9 Mbit/s of video, six seeds each. The audio that its viewer gets, and that audio's p99 delay:

| Uplink | Before | After |
| --- | --- | --- |
| 200 kbit/s | 99.8%, 1,024 ms | 100%, 480 ms |
| 500 kbit/s, queue of 2 s | 83.7%, 2,393 ms | 100%, 413 ms |
| 500 kbit/s, policer of 64 kB | 100%, 1,702 ms | 100%, 423 ms |
| 500 kbit/s, policer of 3 kB | 100%, 2,518 ms | 100%, 335 ms |
| 1,500 kbit/s, policer of 64 kB | 100%, 1,154 ms | 100%, 504 ms; 97.6% on one of 20 seeds |

A publisher whose link has omitted the video now probes a new relay first. Without that, it lost 15 of 1,000 audio frames at 200 kbit/s. It costs about
1 s of video when the old relay was the bottleneck. TCP and kernel shapers were not measured again.

## Stills cost audio three times

| First version | Effect | Change |
| --- | --- | --- |
| 0.5 s in calls too | `call-links`: the audio's p99 delay rose from 369 to 636 ms | 0.25 s, and none just after a step down. 348 ms on 20 seeds |
| At the pacing rate, which a probe inflates behind a policer | `audio-fallback`: from 266 to 748 ms there | The rate of the last bottleneck, plus the send interval: 606 ms. What passed the policer's last overflow: 420 ms |
| On every hop | Behind a policer, a publisher lost 1.4% of its audio | None before a broadcast's last hop |

Stills still raise that delay on the 600 kbit/s links of `audio-fallback`, from 278 to 398 ms.

## Failed attempts on `narrow-failover`

The guess that its repair is too large for the link was wrong: less redundancy is worse. Resumptions over 3 s on six seeds, in three builds:

| Variant | Control | Variant |
| --- | --- | --- |
| Redundancy leaves room for the backlog | 9 | 13 |
| That, and half of the rate instead of 75% | 9 | 28 |
| That, without the half, and no split batches | 9 | 28 |
| Batches of eight symbols instead of four | 15 | 15 |
| 95% of the rate | 15 | 12 |
| A send interval of 100 ms | 15 | 15 |
| A viewer's audio expires after 1.2 s (`experiments/viewer-audio-expiry.patch`) | 15 | 7, with 97.3% delivered instead of 99.85% |
| The same after 0.8 s | 15 | 5, with 95.7% |

In two of three traces the viewer was already 2 to 3 s behind when the relay died. A second subscription had overflowed its link, which left a loss
estimate of 25% and a rate of 11 of 18.75 kB/s, with which 6 kB/s of audio never catch up. Next: let such a link return to its train rate sooner.

## Left as it was

`LayerSelector` and its padding probes stay in `transport`, because the egress budget caps layers there, and no trace blamed the choice itself.
Few of the remaining misses are the scheduler's alone: most wait for a relay, an admission or a key.
