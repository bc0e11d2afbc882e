# An unconfirmed removal voided a later ticket

A known limit of the first design, which a model tester of the roster reproduced with the commands.

## How it showed

A removal reached one partitioned node and exited with 3. The other two confirmed `add --reissue`. After the partition the new ticket
decrypted 0 frames.

## Cause

An issue and a removal that read the same register both use the serial r + 1, and the issue's majority had no trace of the removal.

## Fix

A removal first announces (r, removing) to a majority, which voids nothing. So if any node holds the removal, every later issue sees the
announcement and is refused. `subscriber list` shows `unknown`, and `readmit` completes the removal and issues the serial after it.

The announcement for r = 0 replaces the removal's read, and needs no fsync: a node that restarts without it recovers it, or the removal,
from its peers. Three other designs were rejected without a build:

| Design | Why not |
| --- | --- |
| A new serial for every issue | An issue that races with a confirmed removal would outlive it |
| The node marks whatever serial it has | A delayed request would mark a later readmission |
| An ordinary write before the removal | Five round trips and two fsyncs in series, instead of three and one |

With one round, a node could answer, lose the announcement, and finish its recovery before the same request reached its peers. Its
recovery quorum includes another node of the announcement's majority, which then has either passed the announcement on or seen the new
instance before its own reply. So replies name the peers' boot IDs, and a mismatch or a missing one adds a second round.

A second round for every announcement, which also waited for the fsync, was built first. It raised the median confirmation to 402 ms and
doubled the fsyncs in series, which broke the limits of two tests.

One case stayed open. A publisher gets a removal before any node has it, or its announcement, on disk. If all nodes then lose power and the
removal is interrupted, a later ticket gets the serial that the publisher refuses and restores. The rejected design covers this;
so does [a later fix](bug-unstored-revocation.md).

## Cost

In the roster's tests on virtual time (80 ms round trip, 20% loss), the median confirmation went from 278–298 ms to 288–300 ms. Computed:
one more round trip for a subscriber who was removed before, and up to twice the commits. A removal that reached any node leaves the
subscriber `unknown` until `remove` or `readmit`. The state is part of stored format 3.

## Tests

`interrupted_removal_never_voids_a_later_ticket` cuts a removal at every millisecond. `readmission_completes_an_interrupted_removal`.
`announcement_that_a_node_has_lost_does_not_let_a_removal_void_a_later_ticket`.
