# A drain cost a call with a distant reporter more frames

**Found by** a model tester of [the previous fix](bug-call-loses-frames-at-drain.md). The reporter had a round trip of 500 or 600 ms, the source was near the relays,
and three relays restarted 5 s apart. Eight calls lost 1,362 to 1,647 frames in 30 s, against 343 to 556 before that fix. All losses were reported.

**Cause.** The answer timeout of a path proposal is 450 ms plus three round trips of the proposing party's own link. So the source left a working path before the reporter
could answer, and moved every 450 ms. That is old. With the previous fix, the reporter followed these moves instead of proposing a path,
both parties withheld frames on unbridged paths, and the moves outlasted the replay window of 1.5 s.

**Fix.** For 1.5 s after a drain's announcement, the answer timeout is at least 1,050 ms, which covers a peer's round trip of 600 ms.
The tester's case then lost 0, 0, 11 and 54 frames in four runs, and its control none.

**Cost.** If the relay that a party chooses after a drain answers pings but does not reach the peer, the party leaves it up to 600 ms later.

**Attempts.** In simulation, sending on unbridged paths changed nothing, and removing the reporter's wait left losses in 6 of 16 calls.

**The later fix.** Other moves kept the short timeout, so such a call lost frames in a failover. The timeout now includes the round trip to the peer, which its answers to
challenges measure, and a replay starts at the peer's confirmed position. That [replaced](relay-selector-rewrite.md#calls) the longer timeout after a drain.

**Tests.** `distant_reporter_loses_no_frame_in_a_rolling_restart` and `distant_reporter_loses_no_frame_in_a_failover`.
