# A repeated `sync` confirmed removals that no majority had stored

Found by a model tester of the roster.

## How it showed

`subscriber sync` exited with 3 and said to run it again. The repetition wrote nothing and reported that the roster had confirmed it.
With full disks, 4,001 of 4,001 removals were gone after a restart. With the first write on one partitioned node, the viewer kept playing.

## Cause

A read returned the highest register in the memory of any node of a majority, and its callers took that for stored. A skipped issue did
the same. A listing omitted everyone whom no node of a majority held as active, which includes a removal that is in no disk, and one that
a single node has while the other never recorded the subscriber.

## Fix

- A node says whether the registers in its reply are on its disk. A read returns a register if all replies have it on disk and a second
  round shows the same boot IDs. Otherwise it writes the register to a majority first. A monitor cannot write, so it repeats the read.
- A listing includes unstored removals, and compares checksums of the stored ones in 64 buckets. It lists a differing bucket in full.

A publisher still acts on one node's revocation, which can only lock out early.

Rejected without a build: writing every read back would make `subscriber list` upload the channel to each node, and fail on full disks.
Listing every removed subscriber would make each `sync` transfer the channel's history.

## Cost

Computed: one more round trip for a listing, and for a read of recorded subscribers; up to 640 B in a page. A read fails while a register
in its batch is on no majority's disks and cannot be written. The wire format changed.

## Tests

`crates/roster/tests/roster/reads.rs`. The model check has a reader whose result counts as a confirmation (590,673 states). It finds a lost
removal without the write-back, without the disk flag, and without the second round: a node replies, loses its disk and recovers from
two empty peers, before the delayed write reaches the second node that replies.
