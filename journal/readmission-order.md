# Ordering readmissions and removals after a rollback

**Problem.** A subscriber is removed, readmitted and removed again, and the roster's disks return to the first removal unnoticed. Another directory readmits.
Its ticket got the next serial of the old register, and was voided when a list or publisher restored the second removal.

Removals [already took their serials from the Unix time](bug-removal-misses-lost-serial.md). That entry rejected both ways of doing the same for readmissions:

| Design | Outcome |
| --- | --- |
| The readmission raises the register to the clock | Still not built. Of two concurrent readmissions, one voids the other's ticket |
| The ticket takes its serial from the clock | A concurrent removal, or one with a slower clock, misses it |
| The same, and the roster stores that serial | Built, and reverted. A removal exceeds the stored serial, which makes it a hybrid logical clock |

A readmission writes the serial and then reads the register. A removal writes the register and then reads the serial. Reading the serial only before the removal
was rejected without a build: a whole readmission fits between that read and the write, and leaves a valid ticket under a removed register. A removal that is interrupted
before its read can leave that state too, so listings count such a subscriber as a holder.

The serial comes from the earliest clock among the administrator and the nodes, and the ticket waits for all of them. The corrected time of removals was rejected,
since it accepts an administrator's lead of 2 s, within which a removal after a rollback would miss the ticket. So a fast clock has no effect, and a slow one only brings
back the voided readmission, which errs toward refusing access.

**What it gives up.** If a rollback loses a readmission, a removal from a directory that has not seen it now needs a right clock, on its host or on the roster.
Before, it needed one only if a removal was lost too. No fix avoids that: with all clocks set back, such a removal has the same inputs as the lost one that must not void the ticket.

**Cost.** Serials have a resolution of 1 s, so a readmission waits for the next second, once for each batch of 8,192. A removal takes one more read, and a once-readmitted
subscriber one more roster entry. Seven commands each, with debug builds and one roster node on one host:

| Command | Before, ms | After, ms |
| --- | --- | --- |
| `subscriber remove` | 52 to 101, median 61 | 59 to 68, median 64 |
| `subscriber readmit` | 56 to 113, median 86 | 279 to 1,004, median 481 |

**Decision: reverted.** The design passed its tests, and an independent model's review then weighed the two faults. Without it, a rollback refuses a
subscriber who should play, and a second `readmit` repairs that. With it, a rollback and a slow clock let a removed ticket play, which breaks P3 and which nobody
notices. The wrong guess was that fixing a listed fault is always a gain. The wait of up to 1 s would also keep a membership service from answering within 500 ms.
`readmission_during_an_unnoticed_rollback_survives_the_lost_removal` is expected to fail. The design is in `experiments/readmission-clock.patch`.
