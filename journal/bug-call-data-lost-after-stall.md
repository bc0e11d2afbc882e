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

**Cost.** In a call with data frames, an unrepairable block delays the following ones by 1 s instead of 400 ms. A feedback's flag became a byte of flags.

**Tests.** `links_repair_the_overflow_that_follows_a_long_stall`, `short_stalls_cost_an_unpaced_source_no_frame`.

## Frames that arrived stale

The four remaining runs lost no block. A stalled relay reads its packets at once, so the sender's pacing rate rose to three times the bottleneck's,
and "0.5 s of backlog" took over 1.5 s. A new link's initial rate did the same without any fault: at 400 kbit/s, 12 of 100 frames were lost.

| The backlog of a call that mostly carries data is judged by | Runs with a loss, stalls up to 400 ms |
| --- | --- |
| The pacing rate | 24 of 2,000 |
| The lowest measured rate of 2 s | 2 of 2,000 |
| The lowest rate of 2 s, measured or not | 0 of those 2,000, but 2 of 4,000 fresh ones |
| The same, with repair for 1.8 s | 2 of those 4,000 |
| The same, with half the queue | 0 of 7,000 |

15 of 60 narrow links still lost frames at their start, and none does now that the first 600 ms assume 32 kB/s. The overshoot of the pacing rate
itself is unchanged. Stalls that add up to the freshness window still lose frames, which both parties report.

**Cost.** Unpaced data starts more slowly. Before the last step, 40 MB at 100 Mbit/s took 7.3 s instead of 3.8 s of virtual time, 10 MB at 20 Mbit/s
6.2 s instead of 4.6 s, and 1 MB at 1.6 Mbit/s the same 5.5 s.

**Tests.** `long_stalls_make_no_frame_stale`, `unpaced_source_loses_no_frame_at_the_start_of_a_narrow_link`.
