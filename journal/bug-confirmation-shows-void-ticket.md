# After `sync --yes`, a void ticket of 0.1.0 was shown as active

**Found by** a model tester of the operator's tools.

**How it showed.** `sync --yes` confirmed a suspended ticket that had never been issued, or voided the member's ticket under another spelling. `list` said `active` in both cases.

**Cause.** A list of 0.1.0 has no serials, so its entry was taken for a ticket from after the removal, under the canonical spelling.

**Fix.** Such a ticket is `unverified` if its subscriber was ever removed, and a member with another spelling needs `readmit`. No list of 0.1.0 can tell whether a
ticket followed the removal, so `--yes` counts as a readmission of the members that it names. No attempt failed. The cost: members whom 0.2.0 readmitted are
`unverified` until their renewal.

**Test.** `confirmed_member_whose_ticket_may_precede_the_removal_is_not_shown_as_active` and `sync_confirms_no_suspension_that_would_void_the_ticket_of_another_spelling`.
