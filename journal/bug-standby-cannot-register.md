# A standby that could not register reported itself ready

**Found by** a model tester of the core, who filled the disks of two of three roster nodes. No standby could take over, yet each printed
`standby` and answered `/health` with 200.

The state followed the nodes' answers to probes, which need no disk. A standby whose registration has lacked a majority for 2 s is now `paused`.
The takeover itself must wait for the disks: a publisher that no majority has stored could run beside its successor. No attempt failed.

Test: `standby_that_full_disks_cannot_register_has_no_majority`.

The same tester saw `publish` take a channel over and then exit with 2 for its input, although the documents said that 2 means no change.
The text was wrong, since invalid media can follow hours of a broadcast, and now says so.
