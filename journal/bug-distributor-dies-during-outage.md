# Viewers waited for a distributor that had died during the publisher's outage

**Found by** a model that tested the restart in the simulator.

**How it showed.** After the restart, that distributor's viewers with a round trip of 400 ms resumed only after 2.9 to 3.2 s.

**Cause.** A viewer with a session ignores its relay's report that the key stream has stalled, because its key outlasts the timeout of 1.2 s. After a restart it has no key, and still waited that long.

**Fix.** Until it has a share of the new incarnation, a viewer acts on that report as a joiner does. The slowest viewers of three seeds then took 2.5, 2.2 and 2.1 s.

**Cost.** A key stream that stalls just at a restart costs its viewers a handshake with their next distributor.

**Test.** `viewer_leaves_at_the_restart_a_distributor_that_died_during_the_outage`.
