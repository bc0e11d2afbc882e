# Old disks went unnoticed after a roster grew back, and during a replacement

**Found by** a model tester of [the previous fix](bug-positions-across-memberships.md). The model that fixed it found the second case by reading.

**How it showed.** In both cases the roster served, and a removed ticket played, although a peer had seen later writes.

1. A roster shrank from 5 nodes to 3 and grew back, and two nodes returned with empty disks. They later started from their first disks, and a third node from none.
2. One of three nodes was replaced, and another started from a snapshot at the same time.

**Cause.**

1. A new generation clears the positions, so a node with an empty disk counted its recoveries from 1 again. Its first disk had a higher count in the same membership.
2. A node sent and compared positions only once it had recovered in the current membership, and that recovery cleared them.

**Fix.** A recovery count is at least 2²⁰ times the generation, so positions are ordered across generations. Nodes always send their positions, and compare those of any two
databases that last recovered in the same membership. One function, `is_rollback`, now judges both a node's own database and its peers'.

No attempt failed. Rejected without a build:

| Design | Why not |
| --- | --- |
| A witness of a later generation of the same membership proves a rollback | A [reverted change](bug-roster-false-states.md) raises a serving node's generation without a recovery, so intact nodes that were down would count as lost |
| The same, and a reverted change clears the positions | It discards the evidence about nodes that are down |

**Cost.** Up to 4 bytes for each position in a Sync after a roster change (computed). No format changes. The order assumes fewer than 2²⁰ recoveries of a node in a generation,
and fewer than 4,096 generations for each second between two accepted losses. A replacement with too few current databases now stops with `data-loss`, as documented.

**Test.** `peer_detects_disks_of_an_earlier_generation_of_the_same_membership` and `peer_detects_a_snapshot_during_a_change_of_the_roster` fail without the fix.
`replacements_and_resizes_during_writes_are_no_data_loss` and `reverted_change_that_only_a_minority_has_stored_is_no_data_loss` guard against a false `data-loss`.
