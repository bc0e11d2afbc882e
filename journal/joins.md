# Joins on bad links, and the cost of repair

**Decision:** a joiner's keyframe has the path to itself until it is acknowledged. Figures are simulated.

## Problem

`audio-fallback` had joins of up to 8 s, and `far-links` of 6.4 s. Traces of the slowest joins showed these causes.

| Link | Cause | Change |
| --- | --- | --- |
| Policer, 700 kbit/s | The backlog took the keyframe's tokens. The step down then discarded the keyframe's symbols and sent it again | The backlog waits for the keyframe's acknowledgement, and a step down keeps a keyframe that fits |
| 160 kbit/s | A full queue admitted one packet of a burst, so no train measured the rate, which only halved in each round trip | A new feed takes the delivered rate when it has a queue, heavy loss and no train |
| 160 kbit/s | One answer for the keyframe overdrew the retry budget by 3 s, so the audio that replaced it got no repair | Abandoning blocks clears that debt |
| 160 kbit/s | The relay assumed a round trip of 100 ms, and its repeats filled the link | It measures the time from its response to the first packet |
| 20% loss in runs | 19 of 28 short control packets were lost, which counted as an overflow before any media | A link without media that never emptied its bucket has no overflow |
| Satellite | Answers were sized for independent loss, so each round of 650 ms failed too often | The first batch is repeated by a timer, and an answer on a long round trip has up to 12 more symbols |

| Scenario | Joins | Before: p50 / p99.9 / max, s | After |
| --- | --- | --- | --- |
| `audio-fallback`, 16 seeds | 3,272 | 1.01 / 2.95 / 4.5 | 0.68 / 1.83 / 2.0 |
| `real-networks` | 1,815, then 905 | 0.27 / 0.92 / 1.0 | 0.24 / 0.67 / 0.7 |
| `far-links`, 8 seeds | 5,809 | 1.29 / 2.77 / 6.2 | 1.28 / 2.53 / 3.8 |

The joins of `far-links` that still exceed 3 s start in the second before their relay is killed.

The first version made satellite joins slower (8 over 3 s instead of 3). The timer's symbols counted as an answer, so the relay ignored every
request as crossed. The cost of the design is one round trip before the backlog starts.

## Bytes and delay of repair

| Problem | Cause | Change | Effect by itself |
| --- | --- | --- | --- |
| `bursty-loss`: wire ratio 1.64 | One run's repair exceeded the credit's range of 12 kB, so the debt was forgiven | A debt of up to 48 kB | 1.67 to 1.63 on the worst link alone |
| | Short batches pay a margin for every loss | Beyond half of that debt, batches are 100 ms apart | 1.63 to 1.57 |
| `light-load-lossy`: 70 / 205 ms | At 25 ms many batches hold only audio, and the wire ratio left too little redundancy | 30 ms, and 3.5% more bytes on an idle worker | 62 / 178 ms at 1.53 |

Answers without a margin while in debt gave the same 1.57 with more requests. A lower failure target for answers cut the p99 by 20 ms,
but took the credit from first bursts: the median rose from 70 to 103 ms. Intervals of 15 and 20 ms raised the median too.

## How long a receiver waits for a block

The first paced version extended the wait after every repair symbol, and its test allowed 800 ms where the release had 500. Going back loses
bundles in two of the release's own tests, because a pacer spreads a long answer. A packet now says whether the pacer holds symbols back,
and only such a packet extends the wait.
