# A superseded publisher returned after a restart of all nodes

Found by a model tester of the record.

**How it showed.** A standby replaced a publisher that was cut off. The nodes and the standby then restarted. The first publisher stayed
`live`, so the standby waited, and viewers refused its lower incarnation for good.

**Cause.** Nodes kept [completed registrations](bug-incomplete-takeover.md) only in memory.

**Fix.** They store and replicate a completion as the incarnation of a derived channel, so no message or format changes.

**What remains.** The same outcome needs a successor that reaches viewers and dies before any node has stored its completion, and a restart of its relays.

**Cost** (computed). One more fsync for each registration, and one more of the roster's 32,768 channels for each channel that has had a publisher.

**Test.** `completed_takeover_supersedes_after_a_restart_of_all_nodes`.
`takeover_supersedes_although_no_node_has_stored_its_completion` is expected to fail.
