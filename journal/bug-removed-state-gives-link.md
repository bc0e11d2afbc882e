# After a recovery, a subscriber who was listed as removed got a link

**Found by** a model that checked the recovery against the promises.

**How it showed.** A site's member was removed and readmitted. After a data loss, one list or a key distributor restored the removal, the site resent its activation, and another list restored the readmission.
`subscriber list` then said `removed`, and a `sync` without the member removed nobody. The service still returned a link that played.

**Cause.** The resent event completed the restored removal, which raised the subscriber's register above the readmission. The readmission outranked only the removal's record.
The service decides by that record, and the commands by the register. The model has no readmission by a command, so it did not reach this state.

**Fix.** The commands apply the service's rule: a removed register whose record is outranked counts as a holder's, unless the member has lapsed. So `sync` removes it, and `list` says `unknown` until the member's next link.

**Option that lost.** The list could write the register as active. That is an issue without the service's announcement, which a concurrent lapse may miss.

**Cost.** The commands read three more registers for each member whom a site has lapsed, in one more step.

**Test.** `sync_removes_a_member_whose_event_came_between_a_removal_and_its_readmission`.

**Open.** Until that link, a `sync` copies the raised register into its list. A second loss in that time restores it as a removal, which refuses the member until an activation with the current time or a readmission.
Not copying it would lose a removal that a command has really made there, since the register looks the same. `readmitted_member_without_a_link_outlasts_two_data_losses` is expected to fail.

A model that checked the final record showed that the event may also precede all lists, and that `add --reissue` refuses such a member as removed until the next link, after one data loss. That is open.
