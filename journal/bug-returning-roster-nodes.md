# Nodes that returned to the roster caused a false data loss

**Found by** a model that followed the operations guide as a newcomer.

**How it showed.** A roster went from five nodes to three, and later back to the same five. The three that had never left reported `data-loss`, so broadcasts paused until the loss was accepted.

**Cause.** The returning hosts kept their first manifest, which lists them, so `blindrelay-hosts start` did not replace it. Its membership has the same hash as the new one, and only an earlier generation.
Such a node fetched the new manifest while it recovered, but kept its old positions, and adopted the generation once it served. The others then seemed to have been rolled back.

**Fix.** A node that does not serve yet restarts its recovery when the generation rises, as it does for a new address. That costs one more recovery.
`blindrelay-hosts start` also gives a stopped roster node the manifest if its own has a lower version, and the guide's steps copy it. That covers nodes of 0.4.0, and one that might finish its recovery before it has the manifest, which no run has shown.

| Runs with a false data loss | Before | After |
| --- | --- | --- |
| Simulated, on a lossy link | 374 of 400 | 0 of 400 |
| Real processes, started 0.7 s apart | 11 of 16 | 0 of 32 |

**Tests.** `nodes_that_return_with_their_old_manifest_cause_no_data_loss` and `tests/reproductions/operator/repeat-hosts-steps`.
