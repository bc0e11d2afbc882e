# Snapshots from before a roster change or an accepted loss went unnoticed

**Found by** a model tester of the operator's tools.

**How it showed.** Two of three disks returned to snapshots, and the third node had seen later writes. All served, and a removed ticket played.
Conversely, one original disk that returned after an accepted loss made all three report `data-loss`.

**Cause.** Positions were compared only within one membership, and an accepted loss restarted the recovery counts below those of older disks.

**Fix.** A position in a later membership proves that the node had recovered there. The gap serial is the upper half of a recovery count. No attempt failed.
The cost is up to 8 bytes for each position in a Sync after an upgrade or a loss (computed). If a majority of the original disks returns beside a current one, the loss must be accepted again.

**Test.** `peer_detects_snapshots_from_before_a_change_of_the_roster`, `peer_detects_snapshots_from_before_an_accepted_loss` and `one_disk_from_before_an_accepted_loss_is_no_data_loss`.

A model tester of that fix found four more kinds of snapshot that went unnoticed: from before the first start, from 0.2.0, from directly after an accepted loss, and
from before a change that was later reverted. The first three had no positions, and now get the lowest possible one. For the fourth, counts restarted in each membership,
which also let one old disk stop the roster; a node now carries its count over. No attempt failed. If a loss is accepted with a clock that is behind an earlier
acceptance, it must be accepted twice. Tests: the other `peer_detects_snapshots_*`, and `one_disk_from_before_a_reverted_change_is_no_data_loss`.

A third model tester found a false `data-loss` after a resize from 5 nodes to 3 and back: a returning node kept its positions of the first generation, which passed
for recoveries in the third. Positions now count only within a generation. Test: `roster_that_shrinks_and_grows_back_has_no_data_loss`.
