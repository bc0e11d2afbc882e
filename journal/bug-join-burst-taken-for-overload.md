# A zone's last relay took its new viewers for an overload

**Found by** a model developer who [compared 0.2.0 with the fixed code](bug-peak-failures.md#three-relays-death-at-the-nights-load), and traced by another with real processes.

**How it showed.** A zone with 2,000 viewers lost two of its three relays. Up to 5 viewers resumed after 3.1 to 4.0 s, and video took up to 7.4 s.
Afterwards the survivor served them all with 60% of its thread.

| Cause | Fix |
| --- | --- |
| The handshakes and backlogs take all spare time. The send interval followed that utilization: it was still 19 ms after 1 s, and 300 ms after 2 s. The thread then counted as short of CPU, refused viewers and suspended video | When handshakes queue at a thread with spare time, the interval goes to 100 ms at once. For 3 s it grows further only while batches are 1.2 s late |
| A queued initiation got one response, however often it had been repeated. By then the repeats were up to 350 ms apart, so a few losses cost a second | A delayed response has a copy for each unanswered initiation, up to four |

## Real runs

Four zones with 8,000 viewers on 32 EPYC vCPUs, alternating:

| Figure | Before | After |
| --- | --- | --- |
| P5 held | 0 of 3 | 3 of 3 |
| Slowest resumption, ms | 2,827, 3,725, 2,903 | 2,077, 2,391, 2,279 |
| Slowest resumption of the video, ms | 3,839, 6,721, 4,109 | 2,257, 2,391, 2,293 |
| Relay cores | 6.06, 5.94, 5.70 | 5.85, 5.77, 6.04 |

One zone with 2,000 or 2,400 viewers, in 12 runs each on new seeds. The limit of 1.2 s was added later.

| Variant | Runs with a resumption over 3 s | With video over 3 s |
| --- | --- | --- |
| Before | 5 | 12 |
| Copies alone | 0 | 9 |
| Copies and the held interval | 0 | 0 |
| Failed: handshakes also yield at a lateness of 300 ms, and the hold ends at 600 ms | 2 | 6 |
| Failed: the same with an interval of 200 ms | 6 | 6 |
| Failed: 450 and 900 ms | 1 | 2 |

## Cost

- A crowd that does not fit is noticed later. In the simulator, most viewers of such a thread stall for about a second longer.
- Frames arrive later for a few seconds after a burst, by the longer interval.
- No loss of capacity was shown, but the real runs are too noisy to exclude one. An overloaded simulated thread holds 390 viewers against 388, as a mean of 8 seeds.
  Four real pairs on a shared machine gave 2,815, 3,462, 3,094 and 2,930 against 3,000, 3,889, 2,812 and 2,925. One run of four dense zones, without a control, held
  about 8,300 viewers, which is near the low end of [the earlier runs](bug-overload-capacity.md).

**Tests.** `last_relay_takes_a_burst_of_resumptions_for_no_overload`, `burst_hides_no_lasting_overload` and
`delayed_response_has_a_copy_for_each_unanswered_initiation_of_full_length`.
