# A relay held joiners with the heartbeats of an earlier pause

**Found by** a model reviewer, by reading.

**How it showed.** A joiner waits at its relay while signed heartbeats say that the publisher admits nobody. A relay that had recorded a pause
could replay it to later joiners, and slow the replay down, which held them for several times the pause's length.

**Cause.** Before its admission, a viewer has no proof of the publisher's monotonic clock, so it could not tell a heartbeat's age.

**Fix.** The heartbeat of a pause states the publisher's wall clock. If the joiner's is over 2 s later, the pause excuses nothing, and the joiner
tries another relay after the usual timeout. A wrong wall clock looks the same, so from then on it believes any report of a pause.

**Cost.** A change of the wire format, with 5 more bytes in such a heartbeat. During a real pause, each joiner whose clock is ahead makes one more link.

**What remains.** The replay still works for as long as the joiner's clock is behind it, and at a joiner's second relay.

**Tests.** `joiner_leaves_a_relay_that_replays_a_pause_within_3_s` and `joiner_whose_wall_clock_is_ahead_tries_one_more_relay_during_a_pause`.
