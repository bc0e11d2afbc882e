# An ingest relay with a narrow link was not replaced (partly open)

**Found by** a model tester of broadcasts, with the real commands, four relays and a token bucket at the ingest relay alone.

| Narrow direction | How it showed | Test in `narrow_ingest.rs`, and its failing seeds before the fixes |
| --- | --- | --- |
| Outbound, 1 Mbit/s for a stream of 1.2 | Every viewer lost 20 to 26 frames in a row, audio too, every 6 to 15 s | `narrow_outbound_link_loses_no_frame_after_the_failover`, 5 of 12 |
| Outbound, 100 kbit/s | Video was absent for 3 to 12 s in 8 of 25 trials | `video_resumes_within_3_s_despite_an_outbound_link_of_100_kbps`, 2 of 60 |
| Inbound, 400 kbit/s for standard input of 850 | Every viewer got 28 of 75 frames a second | `narrow_inbound_link_does_not_throttle_a_blocking_input`, 12 of 12 |
| Inbound, 500 kbit/s for renditions of 100, 300 and 900 | Every viewer fell to about 200 kbit/s | `narrow_inbound_link_does_not_remove_the_highest_rendition`, 11 of 12 |

## Lost frames

**Cause.** The relay's full link made it look silent, once for a single millisecond. The publisher moved to the standby and back, which ended the copy with
which the standby supplied all others. A new copy is granted after 320 ms. For about as long, the standby discarded its parent's incomplete bundles,
and then it accepted one, which excluded all earlier ones.

**Fix.** A standby that already had a copy when it became the ingest relay stays so while it is healthy and selected. No frame was lost after the first 5 s on 36 seeds of 120 s,
or in the 100 s that the tester's script judges.

**Cost.** The stream can take one more hop until the next failover. The narrow relay stays the ingest relay until its first silence, with two copies on the uplink.

## Absent video, and dropped renditions

**Cause.** The publisher took every queue on the ingest link for one on its uplink. So it withheld the standby's copy or dropped renditions. It also returned to a relay
with a queue of 400 ms at that relay's first packet.

**Fix.** It does not return while that queue is 100 ms longer than the current link's. With only this and the fix above, video was still absent for over 3 s on 6 of 240 seeds.
A queue on the uplink delays the standby's pings too, so a limited stream now leaves a relay whose link has ten times the standby's queue delay: after 1 s at a mean of 100 ms,
or 3 s at 10 ms. The longest gap on 240 seeds is then 2.4 s. With renditions, the publisher moved within 3.5 s on 48 of 48 seeds, and the script's best viewer got 935 kbit/s again
(`publisher_leaves_an_inbound_link_that_carries_only_some_renditions`).

**Cost.** An uplink with a queue per flow should look the same, and cause one needless failover. That was not measured. The next comparison waits until the stream has been unlimited for 30 s.

## A return after another relay's restart

A model tester of that fix restarted the narrow relay's successors, and 5 of 8 real runs ended at the narrow relay, with about 200 kbit/s for the best viewer. Its idle link has
no queue, so it returns by its rank, and a stream that stays limited never ended the wait of 30 s. That wait no longer applies to the relay of the last verdict, so the publisher leaves it
again after a few seconds. Test: `restart_of_another_relay_does_not_return_the_publisher_to_a_narrow_one`, which failed on 6 of 12 seeds.

## What remains

- **A blocking input is still slowed.** The same comparison restored its rate on 35 of 48 seeds. On the others the narrow relay came back by its rank and became the ingest relay again.
  On 13 seeds video was then absent for 3.4 to 6 s, where the slowed stream has gaps of about 0.5 s. So the comparison excludes a blocking input,
  and an outbound link of 100 kbit/s is untested with one.
- **The narrow relay keeps some of its viewers** at the lowest rendition. The viewer lacked the highest one after 20 s on 6 of 48 seeds, and was still at that relay in three of the four that were examined.
- A policer at the relay builds no queue, so the comparison cannot see it.

The two inbound tests of the table are expected to fail.
