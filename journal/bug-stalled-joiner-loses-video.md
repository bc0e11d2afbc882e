# A joiner that stalls during a large keyframe waits for the next one (open)

**Found by** a [restored test](bug-loosened-tests.md), `joiners_that_stall_during_a_large_keyframe_play_within_3_s`, which is expected to fail.

**How it shows.** Twelve viewers join a stream with a 700 kB keyframe every 10 s, over links with 20% loss, and stall twice for 0.7 s. On 10 of 40 simulated seeds
one or two have no picture until the next keyframe. Audio continues.

**Cause.** On 9 of those seeds the link skipped a block, because the stalls count against its repair timeout of 1 s. Every later picture of the group depends on that block.

**Failed attempts.**

| Change | Failing seeds of 40 |
| --- | --- |
| A silence of 0.4 to 2 s counts against the repair timeout on neither side | 11. The keyframe then arrives, but mostly too late for the backlog behind it, which the feed skips after 2 s |
| Also 3.4 s for that backlog | 5, and a joiner could then start that far behind the live audio |

Neither was kept: they do not remove the miss, and they would send older media after every short outage.
