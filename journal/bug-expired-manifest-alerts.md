# An expired manifest was reported as an outage of the nodes

**Found by** a model tester of the operator's tools.

**How it showed.** While all nodes served, `RosterMajorityLost` and the `Down` alerts fired, and `status --json` said `healthy` although it exited with an error.

**Cause.** The rules read `blindrelay_serving`, which is 0 with an expired manifest. `healthy` ignored the expiry.

**Fix.** The rules read the node's state, and `healthy` is false after the expiry. No attempt failed. Operators must install the new rules.

**Test.** `expired_manifest_is_no_outage_of_the_nodes`.
