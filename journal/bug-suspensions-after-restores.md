# Restores suspended a good ticket, and admitted a suspended one

A model tester of the operator's tools found both.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A backup of 0.1.0 on one of three nodes suspended a ticket that 0.2.0 had readmitted | Its migration started a suspension that the other databases had no decision about | A migration lifts the suspension of every readmission in its database |
| After "Lost databases", a suspended ticket played without any `--yes` | Only the roster had the suspension | `sync` copies suspensions into the list, which restores them before the subscribers' registers |

**Cost** (computed). One roster entry for each readmission of 0.2.0, and 18 bytes in the list for each suspension.

**Tests.** `readmission_in_one_database_overrides_the_suspension_from_an_older_one` and `recovery_restores_a_suspension`.
