# A failed renewal made expired members `active` in other directories

A model tester of the roster ran `import --reissue` onto a full disk. The first directory then listed 20 of 20 members as `active` for another year, and
its `sync` named nobody, although their only tickets had expired.

**Cause.** The roster recorded the renewal before the ticket was written, and that record counted as a ticket.

**Fix.** The record is written in the state `Unknown` first, and raised to `Active` once the output and the list are written. An unconfirmed record makes
the member `unverified`, whom [`sync` names](bug-sync-omits-expired-members.md). A failed confirmation is only a warning.

| Rejected option | Why not |
| --- | --- |
| Recording only after the output | A kill in between would list a valid ticket as `expired` |
| A second table for confirmations | It takes another roster entry for each renewed subscriber |

**Cost.** One more roster write for each renewal or readmission. A failed renewal hides the same credential's tickets with an earlier expiry, so other directories
may show `unverified` in place of `active` until it is repeated. The SDK's `issue_tickets`, `issue_or_skip` and `readmit_subscribers` confirm before they
return, since they cannot see the delivery.

**Test.** `failed_renewal_is_not_a_valid_ticket_in_another_directory` in `crates/cli/tests/commands/states.rs`.
