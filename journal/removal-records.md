# Removal records instead of a lease

**Problem.** The [membership service](membership-service.md) and the commands wrote the same removal, and the service told them apart by comparing serials with a lease on wall clocks.
That inference was patched four times, and [still let a confirmed removal be undone](bug-removal-undone-by-service.md).

| Option | Outcome |
| --- | --- |
| A command writes a lapse event | Not built. It is a third entry for each removal, and `subscriber readmit` could not undo it |
| A removal announces its serial, and every later request completes it | Not built. A delayed lapse announces after a newer activation has returned its link, which the next request then voids |
| A newer activation completes or aborts the announcement | Not built. Two instances must agree on which, and that is consensus: with registers it takes rounds without a bound |
| The announcement stays undecided, and later links take a serial above it | Chosen. The link is valid whether or not the removal ever lands |

**The design** is in [the protocol](../docs/protocol-roster.md#members). The removal bound, which a removal wrote anyway, is now the command's record, and the service no longer writes it for
itself. The service announces each serial that it will revoke or issue, looks again, and only then writes, with values that are already fixed. So each write is harmless at any later time.

**An activation outranks a removal only when it is new.** One that the roster already has preceded the removal, whatever its time says. That replaces the record of early activations, and needs no clock.

**Snapshots.** Fields in four tables cannot be read atomically, and the first drafts needed a different order of reads for each rule. Registers only rise, so two equal reads are a snapshot.
The second needs only one round, because the values that it confirms are known to be stored.

**A refused request changes nothing.** Only an event completes an interrupted removal. A request for a link used to, which voided a link with a 409 after a rollback.

**The model** runs the real planner, and the command's real rule, with each write landing on its own. It ports 0.4.0's request, which fails five known races.
All paths of two tasks, of those races and of the recovery run in CI, with random paths of three tasks. It found these faults in the first version:

| Fault | Fix |
| --- | --- |
| Two deliveries of one activation outranked a removal with different bounds, and one voided the other's link | The revocable serial is written before the record |
| A list restored a removal between a resent renewal's steps, and the member lapsed | A removal from before the loss is ordered by its time |
| A list found the record before the activation, and repeated a removal that the activation outranked | After a loss, the activation is written first |
| A request came between a list's check and its restoration, which then had no effect | `sync` checks again after it has restored |
| One request gave a restored removal its record while another's readmission was in flight | That check and the status also compare the record with the issued serial |
| A command that was delayed past an activation wrote `Removed` below a link's serial, so `sync` missed its holder | Commands compare a removed register with the issued serial |

**A check of the real programs** ran three instances, with clocks that were right, 40 s ahead and 15 minutes behind, while they, roster nodes and commands were killed and paused.
Real viewers tried every link. It found no wrong answer or link, and in 20 s with 0.4.0 it found 21 answers with a void link that played, and 34 refusals of active members.
The [promise check](../tests/promises/README.md) now gives its two instances those wrong clocks. A run with the 19 faults of the instances and the roster had 918 requests and no violation.

**A review of the model**, by a model that had not written it, compared its properties with their first version. Only one had changed: a holder may have the state `Removed` if the issued serial exceeds the register's.
That is as strict only if everything that lists holders reads both. `sync` did, but `Admin::list_holders` did not, and now does (`sync_removes_a_holder_whose_register_says_removed`).
An activation that is dated after a removal and not yet recorded at its start may outrank it, even if it was sent first; the roster cannot tell that from a later one. `subscriber readmit` is not modeled.

The model has one register for each field. It omits the quorums, aliases, expiries, a full roster and a loss during a request.

## Cost

Release builds of 0.4.0 and of this design ran alternately, three times each, on three CPUs of an AMD EPYC whose other CPUs were overloaded. Each run had a new cluster on loopback.
For a request or a single removal, it had three roster nodes, and gives the median of five members, who were activated, linked, replaced and lapsed in that order. A UDP proxy added the round trip to the roster.
The bulk commands had one node, and the removal followed an import. The figures include the [packed requests](bulk-removals.md) and faster writes of the same release.

| Operation | Round trip | 0.4.0, three runs | Records, three runs |
| --- | --- | --- | --- |
| Unchanged link | 100 ms | 2.07, 2.15, 2.06 s | 0.21, 0.21, 0.21 s |
| Activation | 100 ms | 2.52, 2.60, 2.47 s | 0.53, 0.52, 0.52 s |
| Lapse | 100 ms | 3.64, 3.72, 3.62 s | 0.74, 0.73, 0.73 s |
| Replacement | 100 ms | 5.50, 5.76, 5.48 s | 0.97, 0.96, 0.94 s; the slowest took 1.10 s |
| `subscriber remove` of one | 100 ms | 1.70, 1.84, 1.68 s | 1.28, 1.25, 1.26 s |
| Unchanged link | 0 | 10, 13, 7 ms | 3, 3, 2 ms |
| Activation | 0 | 43, 35, 17 ms | 11, 14, 11 ms |
| Lapse | 0 | 32, 43, 21 ms | 14, 14, 12 ms |
| Replacement, which waits for the next second | 0 | 1.25, 1.39, 1.21 s | 0.20, 0.38, 0.45 s; the slowest took 0.92 s |
| `subscriber remove` of one | 0 | 47, 47, 29 ms | 41, 38, 46 ms |
| `subscriber sync` of 40,000 new rows | 0 | 2.07, 2.54, 2.07 s | 1.88, 1.74, 1.22 s |
| The same again, with no change | 0 | 1.24, 1.31, 1.20 s | 1.12, 1.08, 1.09 s |
| `subscriber remove --file` of 400,000 | 0 | 6.49, 7.30, 4.65 s | **8.78, 8.34, 6.07 s** |

- A bulk removal is 14 to 35% slower on loopback, because it reads four more registers for each subscriber. It still takes two entries. Before the packed requests, removing 40,000 from five nodes over 2 Mbit/s took 146 s and 36.4 MB, against 95 s and 23.4 MB (one run each).
  A write that returns its merged registers would save one of the reads. Skipping the read of activations where no service has recorded its start would save another, but misses those of a service of 0.4.0.
- A member has 3 entries at first and 9 after a lapse and renewal, as before, and no more after further ones.
- A renewed member has a second revocation in the feeds.
- Once a loss is accepted, every member needs a new link, and a member with an activation loses imported tickets too.
- A lapse that a full roster cannot store counts at the present time, so it also refuses a delayed renewal.
- The service does not write the bound that administrators' issues read. So an interrupted lapse that lands late can void a ticket of `add --reissue`.
- Roster nodes must be upgraded before the service, which reads the administrators' renewals. No file format has changed: the tables have new keys and states, and the old ones are still read.
