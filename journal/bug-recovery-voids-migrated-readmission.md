# The recovery voided the readmission of a member whom 0.1.0 had removed

**Found by** a model tester of the operator's tools.

**How it showed.** Directory B removed a member under 0.1.0. After the complete upgrade, A readmitted her. After a data loss, B's
`sync --record-local-list` repeated the removal and voided her ticket. It took an address with an alias, such as an international domain, or two removals under 0.1.0.

**Cause.** A removed entry without a removed canonical register counted as a removal without a serial, which must be repeated. The upgrade left two such entries:
one whose alias another directory had already removed, and one whose next serial was disputed.

**Fix.**

- `sync` removes the canonical ID where only an alias is removed. `readmit` does so first, so every readmission has a register that a list keeps.
- A list that records a disputed or lifted suspension has the serial, and restores it like any other removal. A ticket that was issued after the loss without a readmission still causes a new removal.
- A readmission records the lifted suspension even if its list had not seen it, and that record overrides a dispute that another list has restored.

**Failed attempt.** At first the recovery named the suspension of an alias as disputed, although it was about to remove that alias. Such suspensions are now skipped.
Counting a removed alias as the serial was rejected: the canonical register (0, active) does not tell a readmission from an `add` that lacked the removal.

**Cost.** One more removal for each such member. A list that skipped the upgrade's `sync` still repeats its removals.

**Test.** The three tests `recovery_keeps_a_readmission_*` and `recovery_of_a_dispute_admits_no_ticket_without_a_readmission`, in `upgrade.rs`.
