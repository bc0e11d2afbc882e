# A recovery test raced with the publisher

**Found by** a run of the suite under CPU contention.

**How it showed.** `ticket_from_after_a_loss_exceeds_the_serials_that_the_publisher_and_the_lists_know` failed: `add` said that the subscriber was removed.

**Cause.** The product was right. A running publisher restores removals after a data loss, and the test assumed that `add` comes first.

**Fix.** The test pauses the publisher until `add` has ended. Its assertions are unchanged. No attempt failed, and it costs nothing.

**Test.** That test, and `running_publisher_restores_a_removal_for_its_successor` for the other order.
