# An administrator's wrong clock let a ticket survive its removal

**Found by** a model tester of [removals up to the Unix time](bug-removal-misses-lost-serial.md). The slow clock was found by reading the fix.

**How it showed.** A host whose clock was 2 minutes fast removed a subscriber, who was then readmitted. After a loss of the roster and of
that host's list, a confirmed removal left the new ticket valid. A removal from a host with a slow clock missed a lost serial in the same way.

**Cause.** Removals rely on no ticket's serial being ahead of the remover's clock. The wait that ensures this was skipped above 30 s, and used one host's clock.

**Fix.** Roster nodes send their time with their registers. A host whose clock is outside the range of all answers uses the nearest of them.
A removal takes the later of its own and that time, and a readmission is refused while its serial is too far ahead to wait for.

The refusal first had exit code 2, which says that nothing was changed, although a `sync` had made its removals. It is 3.

**Option that lost.** A removal that uses only the roster's time would miss serials when a restored roster has an old clock too.

**Cost.** 5 bytes in a reply, and up to two more reads in a readmission. After a removal from a fast host, a readmission is refused for
as long as its lead, and at most a day.

**Tests.** `removal_with_a_fast_clock_yields_no_ticket_with_a_future_serial` and
`removal_with_a_slow_clock_voids_a_ticket_that_was_readmitted_before_a_rollback`.

A model tester of that fix found that the limit of a day made a removal miss a lost ticket, on a rolled-back roster whose clock was three days old.
Such a removal is stored, but exits with 3 and names the clocks. Test: `removal_is_stored_but_not_confirmed_if_the_roster_is_days_behind`.

A model that tested the removal records found two more faults, which 0.4.0 has too.

**A shared fast clock.** An instance of the membership service kept its fast clock if a single roster node agreed with it, as one on the same host does. After a lapse there, other instances
answered 503 `clock_mismatch` for the renewed member. `get_corrected_time` now uses the median of the nodes that have answered, so the fault remains only while just two have.
Test: `renewal_undoes_a_lapse_from_a_roster_host_with_a_fast_clock`.

**Open: a command's fast clock.** A removal is dated by the command's clock, up to a day ahead of the roster's. A renewal that follows it within that offset is answered with `lapsed`, also when
it is resent later (`renewal_undoes_an_earlier_removal_from_a_fast_clock`). Taking the roster's time would be no fix, because two histories give the command and the roster the same inputs:

| The command's clock is 600 s ahead of the roster's, because | An activation that is dated 3 s after the roster's time | Right answer |
| --- | --- | --- |
| The command's is fast | Followed the removal | `active` |
| The roster's is slow, as after a rollback | Preceded it by 597 s, and was delayed | `lapsed` |

Only the service's clock differs, and no guarantee may depend on that. So the removal wins.

**A lead of up to 30 s is waited out.** The tickets are void at once, and the command exits only when the roster's time has reached the removal's date. A renewal that follows the confirmation is then dated later in both histories
(`renewal_undoes_an_earlier_removal_from_a_clock_that_is_seconds_ahead`). That costs a host with such a clock its lead for each 131,072 removals, and others nothing. Waiting for any lead would close the bug, but would
hold an urgent removal's confirmation for up to a day. The command warns about every lead of over 2 s. It cannot see a smaller one, since the nodes state whole seconds.

One of these tests failed once under load with `faketime: sem_open: File exists`. The semaphore is named after the process ID, and a killed process can leave it behind.
All tests with a shifted clock now preload the library, and retry the query for its path.

**A race in the test.** `renewal_undoes_a_lapse_from_a_roster_host_with_a_fast_clock` failed in one of three full runs, and in 44 of 64 concurrent ones. It restarted the third node and sent the lapse at once, so the service could still have only two times,
whose median decides nothing. The test now lets the service hear all three, and failed in none of 480. The case of two times remains open: preferring the lower one would let a slow node date a removal too early.
Its test, `renewal_undoes_a_lapse_from_a_fast_host_that_has_heard_only_one_other_node`, is expected to fail.
