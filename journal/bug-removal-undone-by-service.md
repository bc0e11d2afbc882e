# The membership service undid confirmed removals

Models that tested the administration of 0.4.0, and one that checked recorded histories, found five forms.

**How it showed.** `subscriber remove` exited with 0, and the member then got a link that played:

| Trigger | Cause |
| --- | --- |
| A request for the link during the command, in 19 of 60 removals | The command wrote the state `Removing` before its bound, and the service readmitted in between |
| The service's clock 5 s ahead, or a removal within 2 s after a lapse | A bound below the end of the service's lease counted as the service's own |
| The site's and the service's clock ahead | The activation did not count as early, so it outranked the later removal |
| A replacement or renewal in progress | Its readmission landed after the removal |
| A removal by 0.2.0 | Its serial 1 was read as a time in 1970 |

The other way round, a lapse that was delayed beyond its lease voided a newer link. And a service whose clock was 15 minutes behind refused lapses with 400.

**Fix.** [Explicit records](removal-records.md) replace the inference and the lease. A removal without a time counts as one just before the service's first start.
The service compares times with the roster's.

A model that tested the fix found that a command of 0.4.0 could still be undone by an early activation. Its bound now counts as a record if it follows the service's first start.
It also found that a command whose clock is ahead refuses a renewal that is dated within that lead. That stays: the same inputs arise from a slow roster and an older event, so the removal wins.

**Tests.** The model's `release_0_4_fails_in_races_that_the_records_pass`, `event_time_is_compared_with_the_rosters_clock`, `membership::interleavings` and `membership::removals`.
`membership::upgrade` opens a roster of 0.4.0 with members of 14 histories.
