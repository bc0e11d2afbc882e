# The recovery kept a removed member after two losses, and voided a readmission

**Found by** a model tester of the operator's tools.

**How it showed.** A directory that lacked a removal issued a ticket after one data loss. After a second loss and the whole recovery, it played.
And when two lists had removed a member, the second one's `sync` voided a readmission that had followed the loss.

**Cause.** Only the roster's table of gap issues said that a restored removal misses a ticket, and the second loss took it. The table also recorded readmissions.

**Fix.** Each list restores the table from its tickets, and repeats a restored removal that misses one of them. A readmission is not recorded.
Raising its register to the gap serial was rejected without a build: that voids the ticket of a lost readmission.
The cost is one more read in a `sync` after a loss. The member of the second case plays, but is `unknown` until the next `readmit`. After a further loss, that ticket is voided.

**Test.** `lost_removal_voids_a_ticket_from_between_two_losses` and `readmission_since_the_loss_survives_the_later_of_two_lost_removals`.

A model tester of that fix found that a renewal of the readmitted ticket was recorded as a gap issue, so the next list voided both tickets. Readmissions
now have a table of their own, which a renewal reads. Test: `renewed_readmission_since_the_loss_survives_a_lost_removal`.
