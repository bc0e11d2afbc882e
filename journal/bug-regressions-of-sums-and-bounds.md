# Four regressions of the fixes to frame counts and removals

**Found by** model testers of those fixes.

| How it showed | Cause and fix | Test |
| --- | --- | --- |
| `ffmpeg \| call dial --input -` exited with 3 whenever the reporter hung up | Frames after the hang-up counted as undelivered input. They now do only if the producer was ahead of the call, as a file is | `hang_up_of_the_reporter_fails_only_a_caller_whose_input_was_waiting` |
| After a removal failed on full disks, `list` said `active` and a renewal skipped the subscriber | Only issues read the [removal bound](bug-removal-misses-lost-serial.md). The commands' reads now do too | `no_ticket_is_issued_within_the_bound_of_an_interrupted_removal` |
| After `sudo roster --accept-data-loss`, the service's user could not start the node | [File identities](bug-restore-without-birth-times.md) opened root's marker. They now do only without birth times, and markers are readable | `marker_need_not_be_readable` |
| After 13 s of a host firewall, a pause of the process stopped the roster again | The keepalive connection that proves continuity had ended for good. It is now replaced | `lost_connection_is_replaced` |

No attempt failed. **Cost:** `list`, `sync` and `import` read twice as many registers.
