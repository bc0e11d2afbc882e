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
