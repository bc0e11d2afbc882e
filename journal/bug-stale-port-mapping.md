# One group's answers hid the silence of the other

**Found by** a model tester of network faults.

**Symptom.** After roster nodes behind port mappings were recreated in turn, the broadcast stayed paused until `publish` restarted.

**Cause.** Connection tracking kept the publisher's flows on the old internal addresses, and its retries kept those entries alive. It changed
its port only when the whole socket was silent, and the relays still answered. Recreated relays had the same effect while the roster answered.

**Fix.** A client also changes its port after 1.5 s of unanswered sends to the relays, or to so many roster nodes that the rest are no
majority. An answer over TCP counts, so a permanent block of one group's UDP does not keep disturbing the other.

**Tests.** `crates/client/tests/port_rotation.rs`; the two for silent groups failed before.

**Cost.** During a real outage of one group, the links to the other validate a new address, at intervals that grow to 12 s.

**Not covered.** Nodes, and clients with a `bind_address`, cannot change their port. By reading, nodes that reach each other through such
mappings can keep stale entries alive too. That was not reproduced.
