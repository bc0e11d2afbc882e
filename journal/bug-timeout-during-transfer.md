# An administrator's timeout expired while data flowed

**Found by** a model tester of the roster.

**Symptom.** At 2 Mbit/s, removing or listing 40,000 subscribers on five nodes failed with "no majority answered". An `Admin`'s
removals failed in the same way behind its own import of 600,000.

**Cause.** Only a finished batch or page of the request itself extended its deadline. Up to 16 batches, or five pages of 1 MiB,
share the link, and a request beyond those 16 batches was not even sent.

**Fix.** A link reports the acknowledged bytes and received blocks of its bulk flow. A request progresses while its message advances in a
send queue, while it awaits a read or a page and blocks arrive, or while it waits behind operations that progress. The latest time at which a
majority was heard dates that progress. A transfer that three links in a row have interrupted does not count, nor does a monitor's repeated read.
A request for up to 64 subscribers passes an import. Each request keeps its own timeout; before, a later `set_timeout` changed it.

**Rejected without trying.** Counting any packet as progress would never end a write on stalled disks. Smaller batches only move the failing rate.

**Tests.** `crates/roster/tests/roster/timeouts.rs`. All five failed before; the two that check that a timeout still ends failed only on its reported value.

**Cost.** A command on a slow link runs for as long as it needs. Progress is counted in whole blocks, so one must pass within the timeout.
