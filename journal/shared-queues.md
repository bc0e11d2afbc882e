# Finding a shared queue in time

**Finding:** a full network collapsed because the reaction came 1.3 to 2.2 s late, and retries then kept the queue full. The receiver
must find the queue, and the budget must judge only packets that were sent after its last step. Figures are simulated.

## Problem

At 160% of a limit in datagrams the slowest join took 25 s, where the release took 2.3 s. At 120% in bytes it took 19 s against 1.9 s.
Counting datagrams by kind and tracing single links showed five causes.

| Cause | Evidence | Change |
| --- | --- | --- |
| The sender needed two reports, which waited in the same queue | Links called the path overloaded 1.3 to 2.2 s after the limit began | The receiver compares each burst's delay with a minimum that rises by 10% a second, which covers clock drift |
| A joiner with a round trip of 2 s sent about 200 initiations, 60 control symbols and 15 pings | Handshakes and their responses were 40 to 50% of all datagrams | An endpoint's handshakes share four copies. Repeats follow the round trip and count as pings |
| A congested budget started joiners without their keyframe | Every slow join in bytes lasted until the limit ended | [The keyframe goes alone](joins.md) |
| The base delay was forgotten after 5 to 10 s | A queue of 500 ms was reported as 130 ms | 7 to 14 s. A longer memory would take a longer route for a queue for too long |
| The budget fell without a floor, and took video from child relays | At 200%, relays reported a lost source and their viewers searched | Links between servers keep their layers, and the budget stops at the rate of the audio |

## The budget

| Step | Effect by itself |
| --- | --- |
| Votes count only for packets sent after the last decrease, and not while the queue drains. This replaces a wait of half the queue delay, which had been tuned on the sweeps' seeds | 130%, 3 s queue: 96.1 to 99.9% delivered, together with the next row. Fewer datagrams had been enough, and the budget took video before the reports showed that |
| Batches and reports are further apart by the queue delay | Without the longer batches, the slowest join at 160% was 26 s instead of 19 s (with more redundancy in both) |
| Links return to their usual load one by one | All at once they offered 173% of the limit, and joins were slow again 18 s after the start. 130%, 200 ms: 98.0 to 99.1% |
| A standing queue votes from 140 ms, not 200 ms | 140% in bytes with a queue of 200 ms: P5 violated on 10 of 12 seeds, then on none |
| A queue, or a loss of over half, has twice the weight | 25 ms queue: longest gap 2.4 to 1.9 s as a mean of 24 seeds |
| A vote counts for the time since the link's last one | `real-networks`: policed links frozen 1.5 to 0.0%. It gives back most of the previous row (2.2 s) |
| A link whose trains show its own bottleneck does not vote | `call-links`: 10 to 14 of 16 seeds. Audio on 250 kbit/s with a queue of 20 ms: p99 798 to 334 ms |

## What failed

- **Twice the weight from 40% loss on.** Runs of four losses at 20% reach that in many samples: 85% of a thin stream's video froze.
- **Two heavy samples in a row** as the evidence was too slow for a short queue (P5 violated on 5 of 44 seeds).
- **More redundancy under overload.** A third of the failure target took the slowest join at 160% from 6 to 15 s. Only a joiner's first
  batch gains from it: as the worst of four seeds, 16 to 4 s at 160%, and 11 to 3 s at 120% in bytes.
- **Refusing repair on an overloaded egress** gained nothing on a short queue, and is removed.
- **Resuming without video whenever the viewer states an overload** kept viewers on a congested uplink, because no trial showed video.
- **An initial round trip of up to 2.4 s** instead of 600 ms changed nothing.
- **A quicker test for a sudden overflow**, with a direct fall to the delivered rate. After a drop to a policer of 300 kbit/s the freeze
  fell from 3.1 to 2.0 s, but keyframes triggered it on the policed links of `real-networks` (6% frozen).

## Ablation

About twenty rules were switched off in turn, and judged by the link tests, the cases of the sweeps and the scenarios.

| Result | Rules |
| --- | --- |
| No bound noticed, so removed | The test for truncated bursts; the reset of loss and overload after a narrow start; a probe's failure on a burst overflow; the longer loss window of sparse links; the budget's growth with the number of links |
| Noticed only by a scenario | The rate floor that drains an audio backlog: without it, `audio-fallback` exceeds its delay bound on 7 of 12 seeds. The credit for repeated requests: without it, the p99 of `call-links` is 376 instead of 364 ms. The initial reordering hold: without it, the policed viewers of `real-networks` are frozen 1.0% instead of 0.1% of the time |

The backoff between pings has a limit of 400 ms. Without one, a link outlived an outage of 4 s only if a ping happened to fall
into the second before the relay's idle timeout.

## Beside a TCP download

Measured with real processes behind the kernel's `tbf` at 10 Mbit/s, for 35 s each. The video kept its frame rate.

| Queue | Download | Longest gap beside CUBIC | Beside BBR |
| --- | --- | --- | --- |
| 50 ms | 8.1 to 8.3 Mbit/s | 0.27 s | 0.12 s at most |
| 200 ms | The same | 0.57 s | The same |
| 500 ms | The same | 1.02 s | The same |

## Open

At 200% the searches of viewers whose streams stall keep the queue full. Behind a policer, a drop of the rate freezes video for about
3 s: the step down takes two decreases, and the viewer's trial then takes half of the link.
