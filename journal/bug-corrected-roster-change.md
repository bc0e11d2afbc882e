# Correcting a roster change counted as a data loss

**Found by** a model tester of the operator's tools.

**How it showed.** An operator pasted a wrong key, signed, corrected it and signed again. No node had applied the first change, but all reported `data-loss`.

**Cause.** Each signature raises the roster generation, and a node refuses to skip one, since that membership may have confirmed writes.

**First attempts.** None worked. The signer is offline and cannot know whether a change was applied, and a node has only the hash of the skipped manifest.
Keeping the generation was rejected without a build: [the detection of snapshots](bug-positions-across-memberships.md) relies on it. A fix needs the
earlier memberships in the manifest, which is a new format.

A second attempt let a node skip a generation if a blocking set of the old databases survives, which is what such a format would permit for this case.
The corrected change then served, but so did a roster that had lost a confirmed removal: node 3 is replaced, the removal follows, nodes 1 and 2 return to earlier snapshots,
and node 3 is replaced again. Both histories leave the same databases and the same manifest, so no rule in a node or the signer's manifest can separate them. It was undone,
and `snapshots_from_before_two_replacements_of_one_node_are_a_data_loss` fails with it.

**Fix.** The two histories differ only at the time of the second signature, so the signer decides. It asks the nodes, with a monitor's credential that it keeps in memory,
and starts a new generation only if a majority serves in the previous one. `--amend` keeps the generation, and is refused if any node serves in it. Nodes judge as before.

| Rejected without a build | Why not |
| --- | --- |
| A file that `manifest push` deletes | A resize needs no push, and the push often runs on another host than the signature |
| The unauthenticated survey of applied manifests | Nodes apply a pushed change with a wrong key, but never serve with it |
| Amend whenever no node serves | Stopped nodes may have served, and old snapshots would then pass for intact |

**Cost.** From the second change on, a signer that is offline or has stopped the nodes needs `--assume-committed`. Asking waits up to 2 s for a dead node, and 5 s if none answers.
A wrong `--amend` with unreachable nodes equals signing from an outdated manifest, as far as the detection of snapshots goes.

**Tests.** `second_roster_change_is_refused_until_it_amends_the_first` and `removal_survives_the_replacement_of_every_roster_node`.
