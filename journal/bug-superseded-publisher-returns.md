# A superseded publisher returned after a restart of all nodes

Found by a model tester of the record.

**How it showed.** A standby replaced a publisher that was cut off. The nodes and the standby then restarted. The first publisher stayed
`live`, so the standby waited, and viewers refused its lower incarnation for good.

**Cause.** Nodes kept [completed registrations](bug-incomplete-takeover.md) only in memory.

**First fix.** A node stored a completion when a probe reported it, as the incarnation of a derived channel. That left a window: a successor that
reached viewers and died before any node had stored it. It takes one more of the roster's 32,768 channels for each channel that has had a publisher.

**Second fix.** The completion is a quorum write of its own, and the publisher goes live when that is confirmed. A second full write would add two round
trips. The completion repeats the reserved value, so it starts after the reservation's first round, and adds one round trip and one fsync.

Time until the first view in the roster's test cluster, as median / maximum of 100 seeds in ms (virtual time, three nodes, fsync of 5 ms):

| Round trip, loss | Start, before | Start, after | Standby, before | Standby, after |
| --- | --- | --- | --- | --- |
| 1 ms | 37 / 37 | 49 / 49 | 998 / 1,047 | 1,018 / 1,067 |
| 80 ms | 417 / 417 | 505 / 505 | 1,178 / 1,227 | 1,274 / 1,323 |
| 80 ms, 20% | 487 / 717 | 575 / 805 | 1,230 / 1,493 | 1,368 / 1,645 |
| 300 ms | 1,517 / 1,517 | 1,825 / 1,825 | 1,778 / 1,827 | 2,094 / 2,143 |

The first version broke the limit of 2 s in `standby_withdraws_its_registration_when_the_publisher_returns`, whose fsync takes 600 ms. A standby
now reuses a stored reservation that it has withdrawn, which saves one fsync there. A first takeover still waits for two.
If a majority of disks fails between the two writes, the predecessor has ended and the successor waits for a disk.

| Rejected without a build | Why not |
| --- | --- |
| Go live after the completion's first round, at the cost of only an fsync | A node that acknowledges, loses its disk and recovers within that round leaves the completion on a minority |
| No fsync for the reservation | A publisher that full disks cannot register would end the live one |

**Tests.** `completed_takeover_supersedes_after_a_restart_of_all_nodes` and `takeover_supersedes_after_a_power_loss_at_the_moment_that_it_goes_live`.
