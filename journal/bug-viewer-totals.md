# A viewer did not count omitted video or a missed end

**Found by** model testers of the broadcast core and the media connectors.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A recorder on a slow link lost 460 pictures and reported 0 | Missing video was counted only at the next picture or the signed end | `GapCounter` reports it each second, and when the viewer leaves, is refused or follows another publisher |
| A recorder that was offline at the end stayed `paused`, with about 80 frames lost and no gap | A subscription started at most 3 s back, a heartbeat was stale after 10 s, and an unused stream was dropped after 2 s | The final bundle expires neither in a cache nor at a viewer, and a relay keeps an ended stream for 10 minutes |

A viewer that saw nothing of a broadcast ignores its end, because it waits for the next one.

**Tests.** `each_frame_is_accepted_or_is_in_one_gap` in `crates/testbed/tests/delivery/viewer.rs` checks the sum over 150 random links, outages, stalls and
ways of stopping. The other tests there cover long outages, `reception.rs` covers `watch`, and `close_reports_the_video_that_a_relay_is_still_omitting` the SDK.

**Failed attempt.** Without the relay's longer retention the scripts passed, because another viewer or a link that had not yet timed out kept the stream.
A simulated lone viewer with an outage of 11 s still missed the end.
A first version reported omitted video at any audio frame, also between two consecutive ones. The testbed counted that as a false gap,
so the report now waits for an audio frame that directly follows a missing picture.

**Cost.** A relay keeps an ended stream's cache and its link to a parent for 10 minutes. Omitted video yields a gap event each second instead of one.

**Limit.** A viewer cannot count frames of which no bundle reaches it: after a publisher's crash, or after an outage that outlasts the retention.
It then reports `paused` until the next publisher starts, and then a gap whose count is a lower bound.
