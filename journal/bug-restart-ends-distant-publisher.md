# A rolling restart of the roster ended a distant publisher

Found by a model tester of the record.

**How it showed.** The nodes restarted one at a time. A publisher with a round trip of 400 ms exited with 7, replaced by a nearby standby.

**Cause.** A restarted node reported a vacancy after 1 s of silence, which is less than that publisher needs to reconnect.

**Fix.** For 2.5 s after it begins to serve, a node reports no vacancy unless it has heard the ready publisher again. A publisher that
lacks a majority for longer has paused, so a standby may replace it.

**Cost.** If a majority restarts while the publisher is dead, the takeover follows after 2.5 s instead of 1 s.

**Test.** `restarted_nodes_wait_for_a_distant_publisher_but_not_for_a_dead_one`.
