# A roster change that was signed and not pushed blocked removals

Found by a model that tested the operator's tools.

**How it showed.** After `manifest sign --change-roster`, `subscriber remove` in that directory exited with 3, and `status` called serving nodes `unreachable`.

**Cause.** The client stated the membership of its own manifest, and a link with another membership can only exchange manifests. The client withholds
its manifest until a push, so neither side ever changed.

**Fix.** An administrator's client uses the roster of the manifest that the nodes send, while a majority of its own roster applies that or an older one.
The new roster then cannot be serving. The client returns to its own roster once any node has its manifest, and for a push.

Following any single node was rejected: the restored former only node of a grown roster could then confirm a removal alone. So a change whose running old
nodes are no majority of the new roster, such as from one node to three, still blocks commands. Its procedure stops the roster before the signature.

**Test.** `signed_roster_change_that_is_not_pushed_blocks_no_command`.

**Open.** After a change from one node to three is signed and not pushed, `subscriber remove` in that directory exits with 3, although the old node still serves.
The expected failure `unpushed_change_from_one_to_three_nodes_blocks_no_removal` shows it.
No rule of the client can fix it. It hears the same from a restored backup of the former only node while the two new nodes serve and are out of its reach, and its directory cannot know whether the manifest
was copied to them. A removal that the old node confirmed would then reach no publisher.

A file that `manifest sign` writes, and that a push or any sight of the new roster deletes, was considered as that evidence. It outlasts a change that the operator completes by copying the manifest to the nodes.
A later disk snapshot of one node, which a roster of three must tolerate, could then confirm a removal alone. That trades P3 for availability in a case that the documented steps avoid, so it was rejected.

The old node's uptime was considered too: one that has served since before the signature is no restored backup. But the command would compare it with the clock of the signing host, which is usually offline,
and a restored memory snapshot keeps its uptime. So P3 would depend on clocks.

The exit code is true, but the commands hid its cause, and `status` said that broadcasts were paused while they ran. Both now name the pending change (`commands_name_an_unpushed_change_that_leaves_them_no_majority`).
