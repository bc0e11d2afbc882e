# A takeover that never completed ended the live publisher

Model testers of the record, the broadcast, the roster and the core each found a form of it. A healthy publisher exited with 7,
often with nobody left to broadcast, because of another one that

- was a standby whose write arrived 20 s after the publisher had returned,
- had lost its relays, or had been stopped, before it reached the roster,
- could store its incarnation on only one of three nodes, or had died after that.

**Cause.** A higher incarnation in any node's memory superseded the publisher, and the conditions of a takeover were checked only
when the write began.

**Fix.** The write only reserves a number. Its author completes the registration when a majority has stored it and, at that
time, it runs, has a relay, hears a majority and, as a standby, still sees a vacancy. Its probes then say so, and only that, or a
relay's announcement, supersedes. Replies that waited in the socket of a suspended process do not count.

A check at the nodes was considered and not built: a minority can pass it, and a disk can fail after it.

P2 to P4 do not depend on who is superseded: every incarnation has its own keys and its own view of the roster, and a completed
registration still exceeds all earlier ones.

**Cost** (computed). A live publisher's probe grows by 6 bytes and a reply by 1. A predecessor that no relay informs exits about a
round trip and a probe interval later.

**Limits.** A successor that fails just after its registration has still ended its predecessor, since nobody can foresee that.
Nodes kept completions only in memory until [a later fix](bug-superseded-publisher-returns.md).

**Tests.** `crates/roster/tests/roster/takeovers.rs` and `crates/testbed/tests/snapshots/takeovers.rs`.
