# Repeating a step of the recovery issued tickets to removed members

**Found by** a model tester, as a lead. The model that fixed it reproduced it with the real commands.

**How it showed.** One directory removed a member who stayed in the export, and the roster lost its data. Another directory ran
`sync --record-local-list` twice. The second run wrote a ticket for her, which decrypted 483 kB in 3 s. A single run wrote none.

**Cause.** Only a directory's first `sync` after a loss deferred members, so the repetition passed for the last step of the recovery.

**Fix.** After a loss, a `sync` with the flag defers every member who needs a ticket, also one whose issue was interrupted. No attempt failed.
The roster does not know which directories exist, so a `sync` without the flag remains the operator's statement that all have run it.

**Cost.** A script that always passes the flag admits no new member after a loss. It gets a warning that names the remedy.

**Test.** `repeated_recovery_issues_no_ticket_to_a_deferred_member`. `lost_removal_voids_a_ticket_that_was_issued_since_the_loss` got its
ticket from this bug, and now gets it from a premature `sync` without the flag.
