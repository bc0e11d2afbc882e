# Dead sessions counted against a ticket's three devices

A model tester of broadcasts found two cases. A laptop that returned from an outage was refused for good after a phone had crashed twice.
A device that crashed every 0.2 s evicted a live one. The second script had begun to pass, but its cause was still there.

**Cause.** A resuming device was refused if three sessions existed, without a probe. And sessions that were confirmed during a probe round counted as live at its end.

**Fix.** Only the sessions from a round's start count at its end, and a remaining excess starts another round. A resuming device's handshake waits for a round.
Restarting the round at each confirmation was rejected, because continuous joins would suspend the limit.

**Cost.** Such a handshake waits for up to 500 ms, and a device that joins during a round can exceed the limit for one more round.

**Tests** in `e2ee/tests/protocol/removal.rs`: `dead_sessions_do_not_keep_a_returning_device_out` and
`device_that_crashes_several_times_in_one_probe_round_displaces_no_live_one` failed before. `continuous_joins_do_not_suspend_the_device_limit` guards the limit.
