# Reliable data in calls

**Problem.** Files took the live path, where a frame expires after 2 s. An outage of 4 s lost about 80 of 1,500 frames.

**Decision.** All transfers share one stream of numbered segments, each sealed as an ordinary data frame and sealed again if it is lost.
One stream keeps a receipt small, and segments let a frame of 1 MiB cross a narrow link fresh. Offsets for each transfer were not built.

**Beside live audio.** Audio frames lost of 1,000, simulated on eight seeds behind a shaped downlink:

| Link and data | A small window (1 kB plus 0.2 s) | Pacing by queue delay (chosen) |
| --- | --- | --- |
| 128 kbit/s, 3 kB/s | 297 to 387 | At most 22 |
| 152 kbit/s, 5 kB/s | 43 to 224 | 0 |

The window failed because even 1 kB for each receipt is 80 kbit/s. An unlimited transfer, for 22 s on three seeds, lost no audio on these links:

| kbit/s, round trip, loss | Alone, kbit/s | Beside audio | The audio's p99 delay without and with it |
| --- | --- | --- | --- |
| 300, 100 ms, 0% | 250 | 128 | 85, 239 ms |
| 2,000, 40 ms, 0% | 1,793 | 1,206 | 45, 179 ms |
| 2,000, 100 ms, 20% | 1,168 | 342 | 199, 609 ms |
| 2,000, 500 ms, 5% | 1,005 | 601 | 277, 815 ms |
| 1,000, 600 ms, a queue of 60 ms | 552 | 443 | 327, 1,003 ms |

At 100 kbit/s with 600 ms and that queue, a file gets 28 kbit/s. Audio loses 51% there alone, and 86% beside a transfer.

**Speed.** 40 MB through `call dial` on loopback, in three alternating runs on four shared CPUs, with a release build before and a dev build after:
5.9 to 6.4 s became 3.8 to 4.0 s in frames of 1,000 bytes, and 4.8 s became 1.8 to 2.1 s in frames of 64,000.

**A mistake.** The first version dropped its pending frames at every new handshake. That is now a planted defect of the testbed.

## The order of data and live frames

Data waited in the transfer's queue while live frames were sealed at once, so 31 of 32 mixed calls changed the sender's order without any fault.
The checker missed it, because it judged each kind alone.

| Option | Why not |
| --- | --- |
| Promise the order for each kind only | P4 says the sender's order |
| Seal data at once, and let only a resealed frame come later | Every outage still breaks the order, and so does a frame that exceeds the window |
| Drop data that is overtaken | Data is then not reliable |
| A live frame states which data precedes it, and the receiver holds it | Chosen. It costs no byte while no data is under way |

So the default transfer delays audio by its own transmission, and the pacer above now applies only to the other transfers, which are sequences
of their own. A source that can wait is held to a flight of 500 bytes plus 150 ms. A live source is not, because its audio would wait in a pipe
and be sealed as fresh. With the usual first window of 6,000 bytes, such a burst overflowed a shaper of 152 kbit/s and cost 24 audio frames; with 3,000 it costs none.

## The pacer

Beside audio, a file got 3 to 43 kbit/s under 150 ms of jitter, and elsewhere added up to 0.4 s to the audio's delay. Traces showed three causes:

- After each halving the rate returned to the bottleneck with a growth of 20% for each receipt, so it overshot about once a second.
- Jitter was measured as the difference between round trips, which a growing queue raises too.
- Jitter that keeps the order of packets delays a dense stream by nearly its maximum, so a single round trip looked like a queue.

Now the rate returns only to 85% of the one that failed, and passes that slowly. Growth is bounded for each feedback delay. Jitter is measured from falls of the round trip
alone, and the delay is the least of up to six round trips. Each row has eight simulated calls of 40 s, on seeds that the constants were not chosen on.

| kbit/s, round trip, jitter, loss | The audio's p99 alone, ms | Before: kbit/s; p99 | After |
| --- | --- | --- | --- |
| 150, 40 ms, 10 ms | 75 | 16 to 27; 100 to 190 | 16 to 26; 100 to 105 |
| 300, 40 ms | 60 | 112 to 115; 80 to 115 | 90 to 95; 95 |
| 2,000, 40 ms | 50 | 1,160 to 1,167; 100 to 130 | 1,167 to 1,508; 95 to 105 |
| 10,000, 40 ms | 50 | 5,016 to 6,312; 90 to 115 | 4,908 to 7,344; 75 to 245 |
| 50,000, 40 ms | 50 | 26,148 to 30,510; 65 to 140 | 19,440 to 27,540; 60 to 70 |
| 2,000 at the receiver, 40 ms | 50 | 1,255 to 1,349; 375 to 410 | 1,536 to 1,581; 100 to 130 |
| 2,000, which halves after 20 s | 50 | 804 to 835; 170 to 250 | 862 to 1,096; 140 to 365 |
| 500 behind a bucket of 8 kB | 50 | 198 to 209; 325 to 465 | 199 to 203; 205 to 260 |
| 2,000, 40 ms, 30 ms | 75 | 1,052 to 1,258; 160 to 405 | 1,058 to 1,374; 110 to 150 |
| 500, 40 ms, 60 ms | 120 | 205 to 271; 220 to 310 | 108 to 284; 170 to 375 |
| 2,000, 40 ms, 150 ms | 255 | 3 to 43; 215 to 275 | 130 to 530; 225 to 310 |
| 300, 40 ms, 150 ms | 300 | 3 to 34; 230 to 305 | 40 to 134; **295 to 750** |
| 2,000, 60 ms, 5 ms, 15% | 120 | 686 to 898; 210 to 355 | 651 to 705; 125 to 175 |
| 500, 60 ms, 5 ms, 15% | 175 | 74 to 140; 285 to 450 | 70 to 101; 220 to 315 |
| 2,000, 500 ms, 5 ms, 5% | 280 | 664 to 819; 825 to 875 | 344 to 638; 505 to 780 |

Over all 23 links, the file's share of the link rose from 33 to 39% (geometric mean), and the mean added p99 fell from 124 to 82 ms. No audio was lost in these runs.
On 16 further seeds of 2,000 kbit/s with 150 ms, three files got under 100 kbit/s, and one call lost three frames.

The bold row is worse: a queue of 200 ms overflows before it stands out from that jitter, and the audio then waits for a repair. The old pacer avoided that by sending almost nothing.

Each part by itself, in a draft that had 33% and 80 ms:

| Change to the draft | Share | Added p99, ms |
| --- | --- | --- |
| No minimum over several round trips | 22% | 61 |
| The links' measured rate always applies; never | 27%; 38% | 65; 106 |
| A jitter allowance of 3.5 instead of 2.5 | 37% | 96 |
| No faster growth at low rates | 30% | 79 |
| A decrease from the pacing rate instead of the delivered one (kept) | 36% | 76 |
| Segments of 20 ms instead of 30 | 31% | 72 |
