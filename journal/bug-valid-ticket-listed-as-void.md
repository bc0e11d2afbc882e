# A member whose ticket played was listed as `expired` or `issuer-revoked`

A model tester of the roster saw this after a second directory had repeated a failed renewal, and once after a renewal that followed a data loss.

**Cause.** The list wrongly concluded that it knew every ticket. A repetition has the standing `Undelivered`, so it passed for a first ticket. And a renewal
replaced the listed ticket from before the loss, whose serial was the only sign that records may be missing.

**Fix.** An issue sets `has_unlisted_ticket` if the roster shows any earlier issue, unless all tickets were known just before it. `subscriber list` uses the
same predicate. Remembering the standing of the failed attempt was rejected: another directory may issue between the attempt and its repetition.

**Cost.** After a repeated first issue, or a renewal that follows a data loss, an expired member is `unverified` in place of `expired` until a removal.
[`sync` names them](bug-sync-omits-expired-members.md) too.

A directory that added a name between a data loss and its recovery also took its ticket for the only one. `sync --record-local-list` now records
the list's unexpired tickets as renewals, for each member who has a later gap issue. That costs one more read, and writes only for those members.
Distrusting every first ticket after a loss was rejected, since it would end the state `expired` for all later members.
Test: `issue_before_the_recovery_is_not_a_first_ticket`.

The roster [did not record first tickets](bug-listed-states.md), so two directories that found no record of a name at the same moment each took their ticket for
the only one. About one in four pairs of simultaneous imports showed it. The roster now records every ticket. A new subscriber therefore takes two entries, as a renewed one
already did, which halves the capacity to 4,500,000, and every channel with a ticket takes two tables. Nodes learn the expiry of first tickets. Importing 50,000 names took 3.1 to 3.6 s
instead of 2.2 to 2.5 s (three alternating runs of debug builds, with three nodes on three shared cores). Tests: `concurrent_issues_are_not_first_tickets` and
`first_ticket_is_known_in_another_directory`. Three tests that need an unrecorded ticket now get it from a data loss, with the same assertions.

Between a data loss and the recovery in the directory of the earlier ticket, only that directory knows it, and another still listed `expired`. It now lists `unverified`
until a `sync` without `--record-local-list` stores a marker, since only that step states that every list is recorded. The marker of complete holders was rejected for this
without a build: the first directory to record its list sets it. The cost is one more read after a loss. Test: `no_member_is_listed_as_expired_until_the_recovery_is_complete`.

**Tests.** `repeated_renewal_is_not_a_first_ticket`, `repeated_issue_is_not_a_first_ticket_if_another_directory_preceded_it` and
`renewal_after_a_data_loss_does_not_hide_a_lost_renewal` in `crates/cli/tests/commands/states.rs`.
