# Removals missed tickets of the release 0.1.0

Model testers of the keys and of the operator's tools found these by upgrading a real deployment.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A member who was removed under 0.1.0, and then imported from another directory, played after the complete upgrade | `sync` treated `unknown` as removed, and did not remove | The migration suspends the ticket, as below |
| A truncated export removed 12 of 20 subscribers without a confirmation | The one-fifth check did not count `unknown` | It counts everyone who may be a subscriber |
| A second directory removed `fiona@` with exit code 0, and the ticket for `ﬁona@` played | 0.1.0 hashed the spelling, which cannot be derived from the canonical form. Only the issuing list knew it | `sync` records the aliases in the roster, and every removal reads them. `sync` also voids the aliases that an earlier removal missed |

Leaving the canonical ID unrecorded was rejected: the other directory would report a typo, but only until a renewal or
`--include-unknown`.

The cost, computed, is one more read for each removal request, and a listing in channels that have aliases.

## Suspensions

The first fix let `sync` repeat every removal that its list showed. A model tester of that fix showed that the imported ticket still played
until then, and that `sync` voided a good ticket when two directories had removed a member and one had readmitted her.

Under 0.1.0, `readmit` and `import` both wrote nothing to the roster and signed the same serial, so the migration can neither void that
serial nor accept it. It now suspends it, in a second register that feeds carry like a revocation, and an administrator decides with
`sync --yes`. A list that shows the removal disputes a confirmation once, reversibly. If that was the only removal it voids the ticket,
since 0.1.0 readmitted only in a list that showed a removal.

Sending each register's state to publishers was rejected without a build: it lengthens every revocation, and a state only rises, so a
later directory could not dispute a confirmation.

The cost: everyone whom 0.1.0 readmitted is refused until that `sync --yes`. Computed: one more roster entry for each removal of 0.1.0, and
a wait of 1 s in a command that ends a suspension.

## What no fix can cover

Two removals and a readmission leave the same database, lists and ticket as two removals and an import from an outdated list. Only
the administrator can tell them apart, so a mistaken `--yes` admits a removed member. A list that was copied between a member's only
removal and her readmission equals the remover's list after such an import, so its `sync` voids her ticket, and names her.

## Tests

In `crates/cli/tests/commands/upgrade.rs`: `sync_voids_a_ticket_that_the_release_issued_to_a_removed_member`,
`readmission_that_another_list_disputes_is_suspended_until_it_is_confirmed`, `recovery_restores_the_readmission_of_a_spelling_of_the_release`,
`subscribers_in_the_state_unknown_count_towards_the_confirmation` and
`spelling_of_the_release_is_covered_in_a_directory_that_cannot_derive_it`.
