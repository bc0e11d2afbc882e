# A removal missed a readmitted ticket after the roster's databases went back

Found by a model tester of the roster's recovery.

**How it showed.** The nodes ran with substitute databases. An administrator removed an unrelated name with `--include-unknown`, and
removed and readmitted a subscriber. After the original databases returned, `remove` in the same directory exited 0, and the ticket played.

**Cause.** After any removal at the Unix time, a readmission raises the subscriber's register to that time. The list stored the register
that the command had read before the issue, so a later removal started below the ticket's serial.

**Fix.** `Admin::create_tickets` returns the registers that it wrote and the gap serial that it read, and the list stores those. A search
for the same mistake found two more cases, which this covers too:

- Another administrator's removal, or an accepted loss, could raise a serial between the command's read and its issue.
- A command that ended between writing a ticket and recording it left no record of the serial. A serial above the list's bound is now
  stored before the ticket is written.

A directory that did not issue the ticket has no record of its serial; [a later fix](bug-removal-misses-lost-serial.md) covers that.

**Cost** (computed). One more write of the list for each batch of 8,192 tickets that has a serial above the list's bound. No roster
request, message or format changes.

**Tests.** `removal_voids_a_readmission_at_the_unix_time_after_the_original_databases_return` and
`removal_voids_the_ticket_of_an_interrupted_readmission_after_the_original_databases_return` in `crates/cli/tests/commands/recovery.rs`.
