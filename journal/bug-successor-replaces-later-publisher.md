# A studio's late end replaced a publisher that had just started

**Found by** the page test `an end that is delivered late replaces no later publisher`, which failed in 6 of 26 concurrent runs after [registration had become faster](restart-round-trips.md).

**Cause.** A studio may replace its own previous incarnation at once, and only that one. It decided by its latest probe, which could be 100 ms old when it got a relay. Its reservation then overwrote the number
of a publisher that had registered since, so no later reply showed that one. A registration had taken about as long as a probe interval, which hid the race.

**Fix.** Such a successor reserves only after a majority has answered a probe that it sent after the takeover became possible. The test then passed 42 of 42 runs.

**Cost.** A reloaded studio returns up to 100 ms and a round trip later (computed). A publisher whose whole registration falls between that read and the reservation is still replaced.

**Tests.** That one, and `successor_replaces_its_predecessor_only_after_a_read_that_follows_its_start`.
