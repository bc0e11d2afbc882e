# Roster nodes reported a false `data-loss`, and a false `serving`

Both were found by a model tester of the operator's tools.

## A reverted change of the roster

An operator signed a change with `--change-roster`, reverted it, and pushed. At the next restart all nodes reported `data-loss` with intact
databases. The generation had risen by two with the same keys, so the running nodes saw no change and their databases kept the old number.

A serving node now stores the new generation, which costs one commit. Nodes that were all stopped meanwhile still refuse, because the
membership in between may have served. Test: `roster_change_that_was_reverted_before_its_push_is_no_data_loss`.

## A failed write of the manifests

With every write failing, a node whose only pending write was a manifest logged 16 errors while `status` exited with 0. The storage thread
logged that result and did not report it to the node.

The node now reports `storage-error` until the write succeeds, at no cost.
Test: `node_that_cannot_write_a_manifest_to_its_database_reports_a_storage_error`.
