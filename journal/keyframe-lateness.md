# Why a search for capacity fails at 80% utilization

**Problem.** Every search for a thread's capacity ended on a bound for delay, while the thread had a fifth of its time to spare. I suspected the send interval's control.

**Finding:** a keyframe ends the search, and three kinds of feedback amplified it. The control was the smallest part.

## The cause

I logged the worker's load samples beside the delay of each second. Between keyframes a full thread is 60 to 70% busy. A keyframe reaches all viewers at once, and about half of the thread's time is
proportional to bytes. The scenarios' frame sizes are log-normal, and in the 28th second of seed 9 a keyframe has about 75 kB, twice the mean. That is half a second of the stream, so it takes the thread
300 ms or more, and another second to catch up. That one keyframe puts about 1% of a run's frames above 500 ms, which is the bound. A keyframe near the end of the ramp does the same with the joins' help.

A keyframe request shifts the sequence of sizes, so some runs do not have that keyframe. Their worst second has a p99 of about 570 ms instead of 850. That explains much of the spread between searches.

A trace of each send in the simulator, and a test of the carrier, showed what the lateness added:

| For one lossy viewer | Between keyframes | After that keyframe |
| --- | --- | --- |
| Pings a second | 0.3 to 0.6 | 2.4 |
| Sends a second that hold only feedback | 0.4 | 1.8 |
| QUIC packets that pass the socket filter for each batch, at 15 and 20% loss | 2 to 9 | 20 and 24 |

A batch of 90 packets has over 12 gaps, so its acknowledgements were longer than a link's shortest datagram, which was the filter's limit.

Some runs met the bound on delay and failed on delivery instead. The measured speed varies by several percent, so a thread at 83% crossed the controller's 88% for a moment, and withheld video.

## Each change by itself

The worst links' p99 in ms for seeds 9 to 13 of `capacity-lossy`, simulated with `relay_slowdown = 32` and 215 viewers. Each row lacks one change.

| Design | p99 | Mean | Median delay |
| --- | --- | --- | --- |
| **All changes** | 524, 472, 460, 430, 426 | **462** | 181 |
| Without a later stated batch after a long one | 592, 524, 484, 446, 438 | 497 | 183 |
| Without the order by deadline | 543, 504, 482, 456, 439 | 485 | 178 |
| With the former target of 75 and 82% utilization | 574, 494, 462, 428, 450 | 482 | 190 |
| Withholding video from 88% on, instead of 96% | As the first row: a simulated thread's speed does not vary | | |
| None | 600, 554, 510, 458, 472 | 519 | 191 |

The simulator has no socket filter. In the carrier's test, padding a page's datagrams to 64 bytes took the packets that are read for a keyframe from 20 and 24 to 4 and 5, and those for another batch from 2 to 9 to at most 3.
Padding to 96 bytes gained no more. We had [rejected padding](browser-capacity.md#shedding-acknowledgements) for the sake of narrow calls, but a link's bare feedback has 61 bytes, and audio more.

On real processes, four variants ran at once on a Zen 3 guest, in four rounds with rotating CPUs. The later stated batch did not exist yet.

| Variant | 2,800 lossy browsers, p99 | 3,900 clean browsers, p99.9 | 5,000 native viewers, p99 |
| --- | --- | --- | --- |
| Before | 741, 532, 691, 595 | 583, 539, 1,037, 507 | 592, 509, 561, 511 |
| Padding, the order, and withholding from 96% | 657, 554, 489, 453 | 818, 537, 607, 571 | 632, 610, 527, 528 |
| **And the higher target** | 629, 443, 538, 497 | 642, 541, 419, 510 | 480, 529, 519, 578 |
| And two links in each send instead of four, to fit the second-level cache | 643, 455, 609, 531 | 644, 818, 892, 598 | 596, 475, 609, 590 |

## What the gains cost

- If a busy relay dies between a keyframe and the next batch, its viewers notice that up to 340 ms later (computed).
- The order by deadline moves delay to the best links: their p99 rose from 425 to 450 ms on average, which is still below that of the worst. A child relay gains most. It used to wait for the end of a round of viewers, which its whole subtree paid for.
- A thread with an interval of 150 ms is 88% busy instead of 75%. The interval rises as before when it needs the time.

## Not built, or rejected

| Idea | Why |
| --- | --- |
| Serving the worst links first, beyond equal delay | It would pass the scenario, whose bound is on those links, and help nobody |
| Ending the late batches at the keyframe | Each round has a fixed cost, so the last viewer's next frames would be later than before (computed) |
| Delaying TLS handshakes while batches are late | A joiner cannot be told from a failover before its handshake |
| A longest interval of 200 or 240 ms; a slower decrease | No gain beyond the higher target, in the simulator |
| `ring` on Zen 4, which has AVX-512 | 14.8 and 16.6% of the thread, against 16.9 and 17.2% with `aws-lc` |
| Sealing without either copy | Both together take 5 to 6% of the thread, and most of their cache misses would remain |
| `splice` instead of `sendmmsg` | The kernel zeroes each page before it copies a send into it, which takes 10 to 15% of the thread. But `splice` does not tell when a buffer may be reused |

A lateness of 600 ms still makes the controller withhold video, also if one keyframe caused it. By then the run has usually missed its bound.
