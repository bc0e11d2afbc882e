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

The announcement has one round. It can still be missed if a node answers, loses the announcement with its disk or before its fsync, and
finishes its recovery before the same request reaches its peers, and the removal is then interrupted too.

## Cost

In the roster's tests on virtual time (80 ms round trip, 20% loss), the median confirmation went from 278–298 ms to 288–300 ms. Computed:
one more round trip for a subscriber who was removed before, and up to twice the commits. A removal that reached any node leaves the
subscriber `unknown` until `remove` or `readmit`. The state is part of stored format 3.

## Tests

`interrupted_removal_never_voids_a_later_ticket` cuts a removal at every millisecond. `readmission_completes_an_interrupted_removal`.
