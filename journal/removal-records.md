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

**A review of the model**, by a model that had not written it, compared its properties with their first version. Only one had changed: a holder may have the state `Removed` if the issued serial exceeds the register's.
That is as strict only if everything that lists holders reads both. `sync` did, but `Admin::list_holders` did not, and now does (`sync_removes_a_holder_whose_register_says_removed`).
An activation that is dated after a removal and not yet recorded at its start may outrank it, even if it was sent first; the roster cannot tell that from a later one. `subscriber readmit` is not modeled.

The model has one register for each field. It omits the quorums, aliases, expiries, a full roster and a loss during a request.

## Cost

- A removal by command reads four more registers for each subscriber. Removing 40,000 from five nodes over an uplink of 2 Mbit/s took 146 s and 36.4 MB, against 95 s and 23.4 MB in 0.4.0 (one run each).
  A write that returns its merged registers would save one of the reads. Skipping the read of activations where no service has recorded its start would save another, but misses those of a service of 0.4.0.
  [Packed requests](bulk-removals.md) have since removed the bytes instead.
With three nodes at a round trip of 100 ms, a replacement took 1.4 s instead of 5.4 s, and a renewal 0.8 s instead of 3.5 s. A lapse took 1.1 s, and an unchanged link 0.3 s.
A member has 3 entries at first and 9 after a lapse and renewal, as before, and no more after further ones.

- A command's removal reads four more registers of each subscriber, in two more round trips. It still takes two entries. Its time was not compared with an equal build of 0.4.0.
- A renewed member has a second revocation in the feeds.
- Once a loss is accepted, every member needs a new link, and a member with an activation loses imported tickets too.
- A lapse that a full roster cannot store counts at the present time, so it also refuses a delayed renewal.
- The service does not write the bound that administrators' issues read. So an interrupted lapse that lands late can void a ticket of `add --reissue`.
- Roster nodes must be upgraded before the service, which reads the administrators' renewals. No file format has changed: the tables have new keys and states, and the old ones are still read.
