# `status` was healthy after an accepted loss while removals were missing

**Found by** a model tester of the operator's tools.

**How it showed.** After a snapshot had undone a removal, `status` exited with 3. `--accept-data-loss` made it exit with 0, while the removed ticket played.

**Cause.** `status` shared a filter with the commands that restore registers. They leave those below the gap serial to `sync`.

**Fix.** Only the restoring commands apply that filter. The messages of `status` and `--accept-data-loss` name `--record-local-list`. No attempt failed.
The cost: a script cannot wait for a healthy `status` between steps 1 and 2 of the recovery, and commands read the list's older registers too.

**Test.** `status_reports_a_lost_removal_after_an_accepted_loss_until_the_list_is_recorded`.

A model tester of that fix found that `status` still missed a removal of 0.1.0 in a list that had not run the upgrade's `sync`, since such a removal has no
register. `status` now compares those entries as `subscriber list` does. Test: `status_reports_a_lost_removal_of_the_release`.
