# A removal that only a publisher had voided a later ticket

The model that fixed [interrupted removals](bug-interrupted-removal.md) left this open.

**How it showed.** All nodes lost power after a publisher had received an unconfirmed removal. The roster then confirmed a ticket that
the publisher refused.

**Cause.** Feeds carried revocations from a node's memory.

**Fix.** A feed gets a revocation once the node has it on disk, and has the earlier serial until then. P3 is unaffected, since every majority
includes a node that has stored a confirmed removal. If that one disk is lost as well, the [removal bound](bug-removal-misses-lost-serial.md)
is still on a majority. Waiting for the announcement's fsync had been tried earlier, and doubled the fsyncs in series.

**Cost** (computed). A lockout starts one fsync later, still before the confirmation. While all disks are full, an unconfirmed removal locks nobody out.

**Test.** `removal_that_only_a_publisher_has_does_not_void_a_later_ticket`.
