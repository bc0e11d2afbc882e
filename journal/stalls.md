# Stalls on a saturated link

## Problem

The two SDK tests of an unpaced sender lost frames in CI, and passed 200 of 200 runs elsewhere. Stopping the test process once for 100 ms
made them fail 30 and 42 of 50 runs, and `ad29877` failed about as often. A delay spike on a real path has the same effect. There were three causes:

1. The packets that a stall holds behind the bottleneck arrive together. That one train quadrupled the rate, and the jitter filter
   ignored the true trains for 400 ms. The bottleneck dropped 231 datagrams in one trace.
2. A block's deadline counted from when it was queued, and a saturated pacer used up to 300 of a call's 400 ms. At 400 kbit/s, a
   fifth of the initial rate, a bundle was lost at the start even without a stall.
3. Backpressure ended when the relay had been silent for 350 ms, so an unpaced source then overflowed the cache.

## Result

Simulated runs that lose any bundle, of 30, before and after. Both ends stall once, at another time in each run.

| Link | No stall | 100 ms | 300 ms | 1 s |
| --- | --- | --- | --- | --- |
| Call, 1.6 Mbit/s, 60 ms round trip | 0 to 0 | 29 to 0 | 29 to 0 | 30 to 0 |
| Publisher, the same | 0 to 0 | 29 to 0 | 29 to 0 | 29 to 0 |
| Call, 1.6 Mbit/s, 20% loss | 7 to 0 | 28 to 2 | 28 to 1 | 30 to 7 |
| Call, 400 kbit/s | 9 to 0 | 28 to 2 | 27 to 3 | 29 to 4 |
| Publisher, 400 kbit/s | 30 to 0 | 30 to 2 | 30 to 2 | 30 to 5 |

By itself, the first form of the rate limit fixed the first two rows at 100 ms, and changed nothing in the last. The later deadline fixed the
last row and the stalls of 1 s. The third cause was not measured separately. Repeated stalls still lose bundles: four of 50 ms did so in 7 of 30
runs of the first row.

## Tried and dropped

| Attempt | Why it failed |
| --- | --- |
| Trust a fast train after three reports | One train is reported several times as it grows |
| Trust fast trains after 200 ms | A review showed that the stall itself, or a second one, supplies that time. Four stalls of 300 ms lost bundles in 23 of 30 runs, against 1 without any such rule |
| Subtract the standing delay from a train's delay | One stall of 50 ms lost bundles in 10 of 30 runs, against 0 |
| Limit the rate only while the pacer holds media | At 8 Mbit/s it is often empty: 4 of 30 against 0 |
| Limit probes too | After a slow period with 60 ms of jitter, 45% of call video was frozen instead of 27% |
| Limit viewers' links too | After a route change, 99.74% of frames were delivered instead of 99.87% |
| Never probe during a backlog | A second review found calls that stayed at the least rate for 16 s, because their batches formed no trains. Only batches of three datagrams now replace a probe |
| The later deadline on viewers' links | After a fall to 150 kbit/s, the delay p99 rose by 14 to 59% |

## Cost

Calls pay for it on bad links (simulated, means of 8 to 24 seeds). When both links fall to 40 to 120 kbit/s for 7 s, 0.6 to 1.5 points
less audio arrives in time. With 60 to 100 ms of jitter, 1 to 2 points more video is frozen. When the round trip rises from 40 to 240 ms,
17% of video is frozen instead of 13% (measured at `e163c24`).

Relay CPU did not change measurably (alternated runs, `aad08d2` against `a969970`). With 3,000 lossy viewers the first three pairs were
5 to 10% worse, at 4,130–4,351 viewers per core against 4,531–4,689. Six more pairs gave medians of 3,994 against 3,912. That load is at one
thread's limit: the new build passed 5 of the 9 runs, and the old one 6. The ranges of the other four capacity cases overlap.

## Left open

Consecutive stalls of a viewer look like a growing queue. After three of 100, 200 and 300 ms, its relay omitted video for about 7 s.
Receive timestamps from the kernel would tell the two apart.
