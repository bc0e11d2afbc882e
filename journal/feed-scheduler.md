# The feed scheduler: where video waits, and the first attempts

Media policy is spread over `transport/src/congestion/layers.rs`, `Controller::limit_audio_queue`, `session/src/fanout/feed/` and the
call sender. The plan is one `FeedScheduler` in `session`. It is **not built**, and none of the changes below is in the product.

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

## Design of the remaining steps

Each step is measured by itself, on 2,000 fresh schedules.

1. **Move the choice of layer, unchanged.** `transport` reports a `PathEstimate` (rate, burst length, loss, queue delay, and what last
   lowered the rate), and takes a demand and a padding rate. `LayerSelector` moves into `Feed`, and the egress budget becomes a layer cap
   that the relay sets. The selector must still run at each report, so that equal history digests prove the move.
2. **Make the states explicit:** `AudioOnly { sustained_layer, probe_time }`, `Probing { layer }`, `AwaitingKeyframe { layer }` and
   `Playing { layer }`. They replace `max_layer`, `allowed_layer`, `has_lowered` and `hold`. Only `AwaitingKeyframe` requests a keyframe.
3. **Return to the sustained layer.** A probe for that layer needs no headroom beyond the demand, and a cap that an outage caused ends
   with the outage.
4. **Give each bundle an expiry for each track.** A feed sends a bundle only if the queue delay plus its transmission ends before that
   expiry, and sends video only if all audio behind it still meets its own. Frames are omitted but never reordered, so P4's order stays
   the sender's. This replaces `skip_late_bundles`, `skip_audio_between_data`, `follow_join` and `limit_audio_queue`.
5. **Fit repair to the rate.** Redundancy gets what the path's rate leaves after the audio and its backlog.
