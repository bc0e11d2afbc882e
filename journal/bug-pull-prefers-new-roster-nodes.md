# A fork's new roster nodes outvoted the confirmed manifest

**Found by** a model tester of the operator's tools.

**How it showed.** A roster grew from one node to three with a manifest from an outdated copy. After the refused push, `manifest pull` kept the fork
and discarded the confirmed manifest, so the next push dropped a relay.

**Cause.** `find_prevailing_id` compared counts of roster nodes across different memberships.

**Fix.** A manifest that a majority of its own roster supports wins. If several have one, the roster nodes and relays that all of them list decide.
A pull discards nothing unless a majority of those roster nodes answered: while they are down it can still keep the fork, but it warns, and pushes stay refused.
Comparing shares was rejected, since a fork's only node would beat two answers of three.

**Cost.** Resolving a fork that changes the roster can need one more answer.

**Tests.** `new_roster_nodes_of_a_fork_do_not_outvote_the_confirmed_manifest` and `pull_discards_no_manifest_while_only_the_new_roster_nodes_of_a_fork_answer`.

A model tester of that fix found that a fork still won if it replaced two dead nodes of three, since the confirmed manifest had no living majority. The surviving
nodes now vote for it. Changing only the choice left every push refused, so their answers also permit the discard.
Test: `fork_that_replaces_the_roster_majority_does_not_outvote_the_confirmed_manifest`.

A fork that replaced the whole roster still won. No vote can decide that case: relays that were restarted from a fork after a confirmed replacement
give the same answers, with the opposite right result. So the pull now fails, and the operator selects a manifest with `--keep`. It also fails if the operator has
already repeated the change from the confirmed manifest, whose roster the file then no longer shows, and no relay supports the winner. Without `--keep`, it never
discards a fork with a disjoint roster, whose nodes may only have been unreachable. The cost is that manual step. Tests:
`fork_that_replaces_the_whole_roster_does_not_outvote_the_confirmed_manifest`, `relay_with_a_fork_from_before_a_roster_replacement_does_not_outvote_the_roster`
and `roster_of_a_fork_does_not_outvote_a_repetition_of_its_change_from_the_confirmed_manifest`.

A model tester of the fixes found that the surviving nodes' vote had caused a new fault: after a growth from one node to three, the first node, restarted from a fork of
its old manifest, outvoted the two others and all relays. A manifest now counts if either its own majority or the common nodes support it.
Test: `former_only_roster_node_with_a_fork_does_not_outvote_the_grown_roster`.
