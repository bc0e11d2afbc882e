# Removals missed tickets of the release 0.1.0

Model testers of the keys and of the operator's tools found these by upgrading a real deployment.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A member who was removed under 0.1.0, and then imported from another directory, played after the complete upgrade | `sync` treated `unknown` as removed, and did not remove | `sync` repeats the removal of everyone who is `unknown` in the roster and removed in the list, and names them in its plan |
| A truncated export removed 12 of 20 subscribers without a confirmation | The one-fifth check did not count `unknown` | It counts everyone who may be a subscriber |
| A second directory removed `fiona@` with exit code 0, and the ticket for `ﬁona@` played | 0.1.0 hashed the spelling, which cannot be derived from the canonical form. Only the issuing list knew it | `sync` records the aliases in the roster, and every removal reads them. `sync` also voids the aliases that an earlier removal missed |

Leaving the canonical ID unrecorded was rejected: the other directory would report a typo, but only until a renewal or
`--include-unknown`.

The cost, computed, is one more read for each removal request, and a listing in channels that have aliases. A readmission under
0.1.0 from another directory than the removal's needs another `readmit`.

## What no fix can cover

The migration of the database cannot void the imported ticket. Under 0.1.0, `readmit` and `import` both wrote nothing to the roster and
signed the same serial, so the database and the ticket are identical in both histories. Voiding one voids every readmitted
subscriber. Only the lists differ, so the upgrade steps now run `sync` before the publishers start.

## Tests

In `crates/cli/tests/commands/upgrade.rs`: `sync_voids_a_ticket_that_the_release_issued_to_a_removed_member`,
`subscribers_in_the_state_unknown_count_towards_the_confirmation` and
`spelling_of_the_release_is_covered_in_a_directory_that_cannot_derive_it`.
