# The waits of overlapping faults

**Only four rows of the table below are in the product:** the first two, and those of the forged bundles and the publisher without a relay. The rest, with the changes for `degraded-relay`, is in [a patch](failover-patch.md).

The goal was to lower the share of [random schedules](zone-failures.md#the-random-schedules) that miss P5 from 7.3% to 2%, with no wait over 6 s. **It was not reached.**
The changes below repair about 45 of 140 minimized misses, but the rate on fresh seeds did not move measurably. Any change of timing draws a new sample of misses, so a repaired seed proves little.

## Method

Of 2,000 schedules (from the seeds 9300000 and 2000009300000), 144 missed P5, and 19 by a wait of over 6 s. A script removed faults and link impairments from each while it still failed.
The minimized schedules were traced, and each cause that a general rule could remove became a small scenario in `testbed/tests/sweeps/outages/`.

## What changed

| Cause | Rule | Scenario; 12 seeds before and after |
| --- | --- | --- |
| A viewer tried remote relays one at a time, and took one unreachable relay for a congested path | It tries two until the path has seemed congested. A later answer, or a whole stream on that path, refutes the congestion | `blocked-remote-relay`: 12 and 0 miss; the slowest wait 3.9 and 1.9 s |
| It awaited a handshake with the relay that had just failed before it left its zone | A relay has its time once in each search | `dead-zone-behind-queue`: 3.3 and 2.0 s |
| A search that had slowed for a stall stayed slow when the relay died | Silence restarts it | `search_restarts_when_the_stalled_relay_falls_silent` |
| A relay's penalty outlasted the need for it | The shortest retry delay applies once the own relay drains or fails, and counts from the last attempt if the relay answered that | `viewer_retries_a_relay_that_had_failed_once_its_own_drains` |
| Eight viewers waited for their readmission as long as a crowd | The timeout triples only at a relay that states a crowd, and grows by half elsewhere | `withheld-readmission`: 12 and 0 miss |
| A standby relay with only forged bundles got no copy while the uplink was congested | A reduced first copy does not explain invalid data, so it does not delay that request | `forging-ingest-relay`: 12 and 0 miss |
| A publisher without a relay was ready for 2 s, and its standby waited another second | It is ready for 1 s | `isolated-publisher`: 12 and 0 miss |
| A publisher stayed at a narrow ingest relay, whose queue had ended with the video, and then probed at the next | It compares the two links' queues before the loss of the video, and needs no probe after leaving for loss or delay | `narrowing-ingest-relay`: 5 and 0 miss |
| Each bundle of a lossy relay restarted the wait for a lasting defect | An overdue bundle on such a link is a lasting defect | `lossy-relay`: the worst seed loses 2.3 and 1.2% |

[Lost requests](bug-lost-requests.md), [skipped bundles](bug-hostile-relay-holds-viewers.md#skipped-bundles) and [a roster outage during a change of distributor](bug-key-source-changes.md#a-long-roster-outage-during-a-failover) have their own entries.

## Rates

The counts leave out misses that are only pictures behind a rate limit, which the earlier verdict did not judge. The later builds include the day's changes to congestion control and overload.

| Schedules | Before | After |
| --- | --- | --- |
| One zone | 71 of 1,000; 10 over 6 s | 20 of 300 fresh ones (from 9600000); 2 over 6 s |
| Zones and renditions | 73 of 1,000; 9 over 6 s | 48 of 600 fresh ones (from 2000009500000 and 2000009600000); 12 over 6 s |
| The same 500 with zones (from 2000009400000), with this entry's table of changes only | 49; 5 over 6 s | 46; 7 over 6 s |
| The same 150 with standbys (from 3000009300000) | 44; 9 over 6 s | 41; 8 over 6 s |

No difference exceeds the noise. Of three seeds that were known to be hard, 2000007700212 and 2000007700555 now pass, and 2000007700195 does not.

## What remains

| Cause | What stands in the way |
| --- | --- |
| Video or a call behind a policer, a queue of 20 ms, or a link with little more than the video's rate, at 15 to 20% loss | These are the longest waits. The relay serves, and the feed's congestion control keeps the video off. Many need no fault at all |
| A relay narrows to about 50 kbit/s, and is the only one or the ingest relay of two | It cannot carry the audio and a join's messages, and no other relay has the stream |
| A roster node's machine pauses while another is down: 7 of the 10 waits of over 6 s in one zone | A [known issue](../docs/known-issues.md) of its own |
| Sums of 3.0 to 3.5 s on links with 20% loss and 150 ms | A detection, a handshake, an admission and a keyframe, none of which waits needlessly |
| Two of a viewer's distributors turn slow or lossy | It tries them in turn. That was not changed |
| A takeover by or from a publisher with a round trip of 0.3 to 2 s, mostly with a second fault | Its registration and the viewers' admission each take round trips of that length |

## `degraded-relay`

A copy with 180 viewers and the two lossy relays (`lossy-relays-in-turn`) showed three causes.

- A viewer whose relay reported a lost source still measured trains and paused its comparisons, as if its own link were narrow. It now tries other relays without those pauses, and asks them for video at once.
  That holds only for a defect which started within 2 s of the report. Without that limit, one report made the viewers of narrow links compare for good.
- Trials went to the relay that had been lossy before. Its viewers had left, but it still made new feeds probe for 16 s after its overload. That now ends once fewer than ten links remain (`new_feed_needs_no_probe_once_the_links_of_an_overload_have_left`).
- A trial was closed for its lag while it caught up.

The copy missed P5 on 7 of 8 seeds before, and does on 5 of 18. In the remaining misses the relay lags by over a second before it stalls, so the trial's first frames are late or stay undecoded.
`every_viewer_leaves_two_lossy_relays_within_3_s` is expected to fail.

The whole scenario keeps P5 on 6 of 12 seeds from 83000, where 0.4.0 did on 2 of 20. It has at most 3 false failovers instead of 17. Five misses are single viewers with up to 3.8 s or too many undecoded frames.
On 83008, 155 waits took up to 11.5 s after the ingest relay narrowed, which is not traced. On seed 1 of an earlier build, both parties of a call returned to a narrow relay and had no picture for 20 s.

## Failed attempts

- **Three remote handshakes at a time** broke the test that bounds a zone's load on its link.
- **Counting the retry delay from the last attempt for absent relays too** sent too many datagrams in an outage.
- **A crowd's timeout from the signed admission delay** outlasted the publisher's pauses. **No longer timeout at all** for a small audience was reverted too.
- **A relay's penalty of 2.2 s for a gap** kept its greeting incomplete, so viewers avoided a relay that had recovered.
- **Repeats of the background flow** shortened a lossy readmission from 1.59 to 1.27 s. One seed of `tight-links` then missed P5 by 0.2 s, probably by chance, so they were reverted.
- **Repeated requests and early retries on a lossy link** made single viewers wait just over 3 s in an overloaded network (`repair_does_not_multiply_the_load_on_a_short_queue`). They now need a link without heavy loss. That test has little margin.
