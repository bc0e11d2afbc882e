# A replaced ticket played again after a recovery

**Found by** a model that tested the operator's tools.

**How it showed.** One directory had removed a member, or had only an expired ticket, and another had issued the current one. The site resent that ticket's replacement between the two directories' step 2, and got a final 409.
The second list then restored the ticket, and it played.

**Cause.** During a recovery, only the replacement of an unknown member was answered with 503. A removed or expired member's status was just as provisional.

**Fix.** Every refusal of a replacement is a 503 while the recovery is pending and the member's register leaves earlier tickets valid.

**Test.** `replacement_between_two_lists_must_be_repeated`.
