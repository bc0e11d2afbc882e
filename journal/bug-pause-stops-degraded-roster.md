# A short pause stopped a roster that had a node down

A model tester found this regression of the [fix for memory snapshots](bug-roster-memory-snapshots.md).

**How it showed.** With node A dead, a pause of node B for 2 s stopped broadcasts until A returned.

**Cause.** B took every gap of 1 s in its clock for a restore, and a recovery needs both peers.

**Fix.** B asks its kernel. The offset of a file in memory counts the turns of its event loop, so restored process memory disagrees with it,
and a checkpoint tool recreates the file with another inode. An idle loopback connection counts TCP keepalives, which the kernel sends each
second while the process is stopped, but not for time that a restored machine skips. If both agree, B keeps serving.

| Rejected without a build | Why not |
| --- | --- |
| Node C and the publishers as witnesses | See below |
| Take SIGCONT as proof of a pause | Tools that restore memory send it too, and a frozen or starved process gets none |
| A heartbeat from a child process | `docker pause` freezes it too |
| A timerfd | It computes its expirations from the clock |

## What no fix covers

A pause of B's whole machine still counts as a restart. Take two histories. In the first, A is dead and B's machine pauses. In the second, a
snapshot of B's machine is taken, A and B are cut off from C and the publishers and confirm a removal, A dies, and B is restored. Any
majority must be able to confirm, so the second history is allowed. B's memory, disk and clock, and all that C and the publishers have
received, are equal in both. Serving in the first therefore undoes a confirmed removal in the second.

**Cost** (computed). One system call for each turn of the loop, one more every 50 ms, and three descriptors. A machine's restore goes
unnoticed if its clock skips up to 1.1 s instead of 1 s, plus a tenth of any time for which the process was stopped around it.

**Tests.** `roster_with_a_dead_node_serves_after_a_pause_of_another`, and those in `crates/net/src/continuity.rs`. The tester's script that
writes saved memory back into a node still passes. No real virtual machine or checkpoint tool was restored.
