# A relay with an old manifest connected a source to a revoked reporter

Found by a model tester of the operator's tools.

**How it showed.** After a confirmed revocation, the nodes' manifest files were restored from a backup. The roster nodes
recovered version 2 from their databases, but the relays stayed at version 1, and a source received 617 kB from the revoked
reporter. The same happened when the only relay was down during the push.

**Cause.** Nodes polled only relays, and roster nodes answered no fetch. Only a push or a running publisher carried a
manifest from the roster to the relays. A relay with a writable file also served before it had asked anyone.

**Fix.** Roster nodes answer fetches, and each node polls two random nodes of either role. A relay asks all roster nodes and
a sample of relays before it binds its port. Polling a roster node in every round was rejected on paper: with 1,000 relays,
each push would start hundreds of downloads on the roster's uplinks, where they delay the publisher's probes.

**What no fix covers.** A relay that reaches no node with the revocation cannot tell its old file from a current one. It could
refuse calls until a roster majority answers, but calls are promised to work without the roster. It serves, and catches up
once any such node is reachable.

**Cost.** Computed: a relay starts 0.3 s later, or 1.5 s if no node answers. A roster node answers about eight probes a second.

**Test.** `relay_with_a_restored_file_gets_the_revocation_from_the_roster` in `crates/cli/tests/commands/manifests.rs`.
