# A memory snapshot of a publisher or a roster node undid a removal

Found by a model tester of keys and restarts, which wrote saved memory back into the running processes.

## How it showed

After the restore of a publisher, a removed ticket decrypted about 1,130 frames. After the restore of one node of three and two
partitions, it decrypted over 1,000.

## Cause

The publisher assumed that it held every revocation before a page's start, but the nodes had dropped those that it acknowledged after the
snapshot. A node recovered only after a start, so a restored one voted at once.

## Fix

A publisher rejects a feed that starts beyond what it has received, or that covers more lookups than it has made, and the node replaces the
feed. A change of addresses keeps the received counts, and late pages of a replaced feed are ignored, so neither looks like a gap.

A node draws a new boot ID and recovers after 1 s without running, and when a peer has seen a longer log of its current instance.

A node that is restored within 1 s of its snapshot, or together with its clock, and that hears from no peer which saw more, is in the
state of a node that was never restored. No rule can tell it apart.

## Cost

A node cannot tell a pause from a restore. After a pause of 1 s it needs the same peers as after a restart: with one node of three down, a
pause of a second one stops the roster until the first returns. With all nodes present, the view resumes within 500 ms on virtual time.
[A later fix](bug-pause-stops-degraded-roster.md) limits this to pauses of the whole machine.

## Tests

`rollbacks.rs` in `crates/roster/tests/roster/`, and `feed_with_lookups_that_the_publisher_has_no_record_of_covers_nobody`. The model check
restores a publisher at any time. At first it missed the planted gap, because a publisher that knew the removal sent no further probe
there, and so acknowledged nothing.
