# A distributor enforced a removal that the roster had lost

A model that tested the operator's commands found it.

**How it showed.** A removal was lost with the databases and with its list. After the recovery, `subscriber list` said `active`, but a key distributor that had kept running refused the ticket.

**Cause.** A distributor keeps its revocations while it serves the channel, and only publishers returned theirs to the roster.

**Fix.** Nodes sign a distributor's pages too, and it returns the receipts as a publisher does. Forgetting them at a loss was rejected: the removal was confirmed, and the distributor may be its last witness.

**Cost.** A signature for each page with revocations, and the receipts in the distributor's memory. A distributor of 0.4.0 ignores a signed page, so a feature bit of the link enables them, and either side can be upgraded first.

**Test.** `running_distributor_restores_a_removal_that_no_list_has`.

**The feature bit.** At first every endpoint offered it. A link takes the phase of its probes from its handshake's hash, so that changed the timing of every simulated call, and two tests in
`crates/client/tests/calls/bitrate.rs` changed their result: one missed its bounds (89% of the pictures, against 90%), and an expected failure passed. So those tests depend on the phase.
Only roster nodes and distributors, which use the bit, now offer it.
