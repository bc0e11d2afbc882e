# Threads withheld video that fitted the relay's egress limit

A model saw audio-only viewers at a relay with `--threads 8 --max-egress-mbps 10`, after [the limit had been made common to all threads](bug-relay-limits.md).
The simulator repeats it. One thread serves each audience of the first two rows without a freeze.

| Audience, 8 seeds | Frozen time before | Cause | Fix | After |
| --- | --- | --- | --- | --- |
| 14 at 400 kbit/s | Up to 45% | Each worker paced at its own part of the limit. A keyframe then held back its other links, also those to its siblings | One token bucket for the relay | Under 0.5% |
| 30 at 150 kbit/s | 6% to 10% | The division counted audio twice, and reserved video that an earlier worker could not grant | A worker may grant what the earlier ones have left | Under 0.5% |
| 8 at 1,200 kbit/s on two relays | 7% to 45% | A worker measured its load against its own part, so one with a viewer was full, and one without was idle. Relays exchanged viewers forever | The load is the relay's. Workers with few viewers take turns at moving one | 0% to 13% |

A crowd of 48 at twice a limit of 30 Mbit/s needed 3.9 s to join with 8 threads and 6.1 s with 32, against 0.5 s with one. The common bucket alone did not
help: workers without viewers started each joiner with video, and the bucket went to whichever worker woke first. Now a joiner waits for a grant while any worker is congested,
and each send fixes its worker's next turn. On 8 seeds the slowest joins take 1.8 and 2.4 s.

The fuller relay of the table's last row is at its limit; with one thread that row has 0% to 9%.

**Cost.** With a limit, each send updates two atomic counters that all workers share. That was not measured. Each worker can send one burst ahead of the bucket.

**Tests.** `threads_deliver_all_video_that_fits_their_egress_limit`, `every_thread_serves_its_joiners_within_3_s_while_the_egress_limit_withholds_video`
and `relays_with_threads_do_not_exchange_viewers_near_their_egress_limits` in `sweeps`.
The unit test of the workers' parts went with those parts; three tests of the common bucket and the grants replace it.
