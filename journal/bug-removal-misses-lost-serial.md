# A removal missed a ticket whose serial the roster had lost

Model testers of the roster's recovery found both forms.

**How it showed.** A ticket was renewed on a substitute database, or readmitted before a rollback by disk snapshots. A directory whose
list had not seen it then removed the holder with exit code 0, and the ticket played.

**Cause.** A removal revoked the next serial of the register that the roster and its own list knew.

**Fix.** Every removal revokes the serials up to the Unix time, which no ticket exceeds. That value does not follow from the register, so
an interrupted removal could void a later ticket. It is therefore first stored as the subscriber's *removal bound*: an issue treats a bound
above the register as an interrupted removal, and a readmission exceeds it. The gap serial is now one above the Unix time, so it exceeds
every lost removal. Waits no longer need a Tokio runtime, since readmissions now wait in plain use.

| Rejected without a build | Why not |
| --- | --- |
| One bound for all subscribers | An unrelated removal between two concurrent readmissions makes one void the other's ticket. Only a full roster falls back to it |
| A readmitted ticket takes its serial from the clock | A concurrent removal, or one with a slower clock, would leave it valid |
| A readmission revokes up to the clock | Of two concurrent readmissions, one would void the other's ticket |

**Cost** (computed). A removal takes one more write, with two round trips, an fsync and 22 bytes a subscriber, and one more roster entry.
Its register and each revocation in a feed grow by 4 bytes. A readmission or a repeated removal in the same second waits up to 1 s.

**What no fix covers.** After a rollback that no peer, publisher or list has yet contradicted, the roster and the command are in a state
that also occurs without the lost writes, and must act as they do there. So `sync` cannot remove a holder of whom neither has a record. And
a removed subscriber can get a ticket, which ends when a witness restores the removal. Accepting the loss first, as the manual says, avoids both.
A readmission in that interval shares this outcome by choice: the last two designs above would save its ticket, and fail without any rollback.

**Tests.** `removal_voids_a_renewal_of_substitute_databases_from_a_directory_that_skipped_their_recovery`,
`removal_after_a_rollback_voids_the_ticket_that_another_directory_readmitted` and `no_ticket_is_issued_within_the_bound_of_an_interrupted_removal`.

`crates/cli/tests/commands/random_faults.rs` passed 30 of 30 seeds. On the binary from before this fix it failed 1 of 20, seed 1, with this
bug. Its first version passed all 20 there: both lists were too current, and later removals hid a miss before the only check.
