# One congestion controller

**Finding:** fit the pacer's token bucket to the path's, and derive the layer, the redundancy and the link's status from that one fit.
Figures are simulated unless they say otherwise.

## Problem

Six mechanisms reacted to congestion, each with its own evidence: the path estimate, the backoff, the shared-loss detector, the feed's
video omission, redirects and the call's limit. Control messages, key updates and retries passed no pacer. A policer, which drops
without queueing, looked like random loss and was answered with more redundancy.

## Options

| Option | Why not |
| --- | --- |
| Loss-based | Does not work at 5 to 20% random loss |
| Delay-based alone | Sees no policer and no shallow queue, and yields to a TCP download |
| A rate estimate alone | A rate does not say how long a burst may be, and a batch is a burst |
| **A fitted token bucket** | Chosen. Reports of arrival times give the rate, and the index of the first loss in a burst gives its length |

## What the design's model got wrong

The design came from a model of a single link. These parts of it failed in the product.

| Guess | Result | Now |
| --- | --- | --- |
| Grow the rate until the queue overflows | 242 drops on `tight-links` | Growth stops at 95% of the rate measured within a train |
| Wait 8 s between probes | Video returned too late | A probe ends after one train, so it can run about once a second |
| Every gap within a train is the bottleneck's | One stall took the estimate from 1,500 to 240 kbit/s | The longest outlier gap is dropped |
| A burst has two datagrams at least | Overflows a queue of 20 ms | One datagram |
| All loss feeds the loss estimate | The first overflow raised the redundancy, which prolonged the overflow | Overflow is excluded |
| Per-link control suffices | Collapse behind a limit in datagrams | [overload](overload.md) |

## Defects found on the way

- A test for a black hole of long datagrams fired on ordinary loss. On `far-links` 38% of the frames were sent twice. Its fix took the
  wire ratio from 2.5 to 2.1.
- Repeated control messages and five copies of each handshake filled a link of 160 kbit/s by themselves.
- A feed that steps down abandons its blocks and resends their audio. The receiver still delivered later complete blocks, and then
  rejected the resent audio as old. The sender now tells it that media is resent.
- Behind a small bucket, padding stopped after its first burst, so the probe never measured a higher rate.

## Results

The real binary, on loopback: `policer-small-bucket` delivers 100% of audio and video, reordered datagrams and a wrong clock rate
lose no frame, and a viewer of a stream with long keyframe intervals starts in 0.19 s with no delta frame before its keyframe.

Beside a TCP download (BBR) on a kernel `tbf` of 10 Mbit/s, a stream of 1.2 Mbit/s kept its full frame rate and the download got 8.2 Mbit/s,
with queues of 50, 200 and 500 ms. The longest gap was 0.53 s.

One link in virtual time:

| Loss | 0% | 5% | 15% | 20% |
| --- | --- | --- | --- | --- |
| Wire ratio, saturated worker | 1.03 | 1.16 | 1.33 | 1.40 |
| Added delay p99, saturated worker | 178 ms | 227 ms | 299 ms | 321 ms |
| Added delay p99, idle worker | 0 ms | 87 ms | 201 ms | about 320 ms |

The send interval follows the worker's load. Its cost is that a viewer of an idle relay handles 25 batches a second instead of 5.

## Open

- Two media links of one client share an uplink but not a budget. Only the overload flag is common to them.
- On `far-links` a resume takes up to 3.5 s.
- A sliding window was not compared again with block repair under this controller.
