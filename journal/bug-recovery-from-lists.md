# The recovery from a data loss left removed tickets playing, and voided good ones

Model testers of the roster and of the operator's tools found these by following "Lost databases" with the real commands. The last
two rows were known limits in [roster-data-loss.md](roster-data-loss.md).

| How it showed | Cause |
| --- | --- |
| A stolen ticket that `remove` and `readmit` had replaced decrypted 152 frames in 3 s | The list's only record of a removal was a flag, which the readmission cleared |
| A removal during a `sync`, or by a `sync` that then met a full disk, was not `removal-lost` later | `sync` cleared the flag by its outdated plan, and set it only for that plan's names |
| A second directory's `sync --record-local-list` removed nobody, with exit code 0 | The list was ignored once any directory had marked the channel as complete |
| A refused `sync` said "nothing was changed", and had removed a member and marked the channel | It wrote before it made its plan |
| After a restore, `sync` voided a readmitted member's ticket and reported 0 removals | The restored state `removed` was taken as current, and repeated with the gap serial |
| A new ticket was refused as removed | It reused serial 1, which the running publisher knew as revoked |
| Removals of names that the list never had were recorded nowhere | A removal never grew the list |
| After two losses within seconds, a confirmed removal had no effect | A ticket's serial was ahead of the Unix time, which became the next gap serial |

## Fix

The list is now a replica of the registers that have a revoked serial, by pseudonym, and of the gap serial. It only ever raises them,
so concurrent commands and several directories merge in any order. Every `sync` reads first, shows what it will restore, asks, and
then writes. It also copies the registers of all its names, which records the removals that another directory or an interrupted
command made. A removal or issue restores the registers of its own names first.

A ticket's serial is at least the gap serial, and the ticket is withheld until the Unix time has reached it.

## Options that were rejected

| Option | Why not |
| --- | --- |
| Repeat every lost removal | The gap serial also voids the ticket of a readmission that only another list knows. A member's lost removal is restored as (r, unknown), which that list can raise to (r, active). Someone who is not in the export is removed anew |
| Only merge | A ticket that another directory issued since the loss has the gap serial, and survives the merge. The roster records such issues, and then the removal is repeated |
| Issue tickets in the same `sync` | A list that lacks a readmitted member would give her a ticket, and a list that knows only her removal would then repeat it. A directory's first `sync` after a loss defers members without a record |
| Keep the serial r + 1 after a loss | A publisher, or a list that is merged later, may know it as revoked |
| Record a removal before its request | Its serial is not known yet, and a later recovery would carry out a removal that was never confirmed |

The first version failed 7 of 90 random histories, by voiding a good ticket in a second recovery. A list that copied a higher
(r, unknown) kept its removal flag, which then looked like a removal of an earlier format. With that corrected, 100 of 100 passed.

## What the first fix missed

A model tester of that fix found these with the real commands. The first was a regression.

| How it showed | Cause | Fix |
| --- | --- | --- |
| The original databases returned after an accepted loss, and a confirmed removal without a usable list had no effect | The ticket had a gap serial that they lacked | Such a removal voids every serial up to the Unix time. So do `--include-unknown` for an unlisted name, and the SDK for an unrecorded one |
| A `sync` met a full disk and was repeated, and a later recovery lacked its removal of another directory's subscriber | The repetition copied only the registers of names | `sync` copies every removal of the channel |
| The recovery revived a replaced ticket of 0.1.0 for another spelling | Only the canonical ID's register was copied | Aliases are copied and merged too |
| After a restore of all nodes, a revoked administrator's ticket played | No step pushed the manifest | `sync --record-local-list` pushes a missing revocation, or fails if that would change the nodes |

One case of the first row stayed open until [a later fix](bug-removal-misses-lost-serial.md). The substitute databases renew a ticket, and the originals return. Before
any list has restored the gap serial, the holder is removed through the SDK, or from a directory that skipped the recovery. Taking every
removal's serial from the Unix time would cover it. That was not built: by computation it adds 4 bytes to each 17-byte revocation in a
publisher's feed and a second write to every removal, and it makes every readmitted ticket depend on an administrator's clock.

## Cost

Computed for the table above: `sync` lists the channel twice, and its list takes 18 bytes for each removal by any directory. A removal
up to the Unix time takes two more writes, a removal through the SDK one more read, and a readmission up to three more reads and a write.

Computed: format 3 of the list adds 9 bytes for a subscriber with a ticket and 18 for one who was ever removed, so it holds about
3,000,000 ordinary addresses instead of 4,000,000. An issue reads its registers once more. After an accepted loss, each subscriber who
gets a ticket takes a second roster entry, and an issue in the first seconds may wait, for at most 30 s.

## What no fix can cover

If the roster and every list that saw a removal are lost, the remaining state equals that of a history without the removal. The same
holds for a replacement that a list of format 2 recorded, until one `sync` has copied the register. Absent members are still removed if any
list names them. Revoking the issuing administrator voids everything else.

A list of format 1 or 2 has no serial for its removals, so those are repeated, which voids a later readmission from another directory.
The plan names these members.

## Tests

`crates/cli/tests/commands/recovery.rs`, and `version_3_subscriber_list_opens` for the format.
