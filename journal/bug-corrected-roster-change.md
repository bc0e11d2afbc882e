# Correcting a roster change counts as a data loss (open)

**Found by** a model tester of the operator's tools.

**How it showed.** An operator pasted a wrong key, signed, corrected it and signed again. No node had applied the first change, but all reported `data-loss`.

**Cause.** Each signature raises the roster generation, and a node refuses to skip one, since that membership may have confirmed writes.

**Fix.** None. The signer is offline and cannot know whether a change was applied, and a node has only the hash of the skipped manifest.
Keeping the generation was rejected without a build: [the detection of snapshots](bug-positions-across-memberships.md) relies on it. A fix needs the
earlier memberships in the manifest, which is a new format. The manual says how to correct a change.

A second attempt let a node skip a generation if a blocking set of the old databases survives, which is what such a format would permit for this case.
The corrected change then served, but so did a roster that had lost a confirmed removal: node 3 is replaced, the removal follows, nodes 1 and 2 return to earlier snapshots,
and node 3 is replaced again. Both histories leave the same databases and the same manifest, so no rule in a node or the signer's manifest can separate them. It was undone,
and `snapshots_from_before_two_replacements_of_one_node_are_a_data_loss` fails with it.

**Test.** `roster_change_is_corrected_by_a_second_signature` is expected to fail, and `roster_change_is_corrected_from_the_manifest_in_service` shows the remedy.
