# Video stays frozen after a publisher's outage at an egress limit (open)

**Found by** a model that tested faults on real processes. It is no regression.

**How it showed.** Three relays with `--max-egress-mbps 10` carried 50 viewers on a rendition of 200 kbit/s, and three calls. After the publisher's uplink had failed for 2 to 4 s,
60 to 90% of the video stayed frozen for another 6 to 7 s, in 5 of 5 runs. The simulator misses P5 on 6 of 6 seeds, and in three of them a viewer has no picture 18 s later, at the run's end.
Killing the publisher for as long passes, and so do relays without a limit.

**Probable cause,** which is not traced. The subscriptions rose from 50 to 112 for 7 s. The backlog of the same incarnation exceeds the limit, viewers take the late bundles for a stall and
start a trial, and those copies take the budget of the first ones. No fix was tried.

**Test.** `video_returns_within_3_s_after_a_publishers_outage_at_an_egress_limit` is expected to fail.
