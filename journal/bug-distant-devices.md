# Distant devices exceeded a ticket's limit

**Found by** a model tester of [the device limit](bug-dead-sessions-fill-device-limit.md).

**How it showed.** With a round trip of 550 ms, more than three of six devices played on one ticket, with repeated freezes.

**Cause.** A probe's timeout was a fixed 500 ms. Live sessions were ended as silent, without a notice, and resumed.

**Fix.** The timeout adds the longest round trip of the probed sessions, up to 3 s.

**Cost.** A fourth device's round takes that much longer.

**Test.** `device_limit_holds_on_long_round_trips`.
