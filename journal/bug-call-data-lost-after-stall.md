# A call lost data frames on a lossless link

**Found by** CI: `reporter_receives_every_frame_of_an_unpaced_source` lost a frame in 1 of 3 runs of the suite, and in 0 of 40 alone.

**Reproduction.** The same transfer on virtual time, with random stalls of the three processes about twice a second.

| Longest stall | Runs with a loss before | After the longer timeout | After both fixes |
| --- | --- | --- | --- |
| 20 ms | 0 of 100 | 0 of 100 | 0 of 400 |
| 60 ms | 1 of 100 | 3 of 100 | 0 of 400 |
| 150 ms | 4 of 100 | 0 of 100 | 1 of 400 |
| 400 ms | 18 of 100 | 1 of 100 | 3 of 400 |

**Causes.** After a stall the sender overflows the bottleneck's queue.

1. A call's link gave a block up after 400 ms, which suits audio. Behind a full queue of 200 ms, that allows one round of repair. A
   direction with data frames now gets 1 s, and the sender says so in a flag of its feedback.
2. If the last block was lost whole, nothing revealed it before the hang-up. The sender now probes after 200 ms without a send.

**Open.** The four remaining runs lose no block. Their frames arrive after the freshness window and are reported as a gap, probably because
the sender accepted a backlog at an overestimated rate. No fix was tried. `long_stalls_make_no_frame_stale` is expected to fail.

**Cost.** In a call with data frames, an unrepairable block delays the following ones by 1 s instead of 400 ms. A feedback's flag became a byte of flags.

**Tests.** `links_repair_the_overflow_that_follows_a_long_stall`, `short_stalls_cost_an_unpaced_source_no_frame`.
