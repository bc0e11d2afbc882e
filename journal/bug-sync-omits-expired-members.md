# `sync` did not name expired members whose first ticket was from another list

A model tester of the roster replaced a lost list, renewed every ticket and let those expire. `sync` printed only "Keep 2 subscribers", and
`subscriber list` showed `unverified` without an expiry or a warning.

**Cause.** The plan and the warning ignored the state `unverified`, which such members keep until a removal.

**Fix.** The plan names them in a group of their own, `unverified`, if an issue is known and no known ticket is valid. That includes members whom only
the roster's renewals show. `subscriber list` prints their latest known expiry and counts it in its warning. Naming every `unverified` member was rejected:
each plan would name everyone whom another directory has added.

**Cost.** `sync` also reads the renewals of unverified members.

**Test.** `sync_names_unverified_members_whose_known_tickets_are_expired_or_void` in `crates/cli/tests/commands/states.rs`.
