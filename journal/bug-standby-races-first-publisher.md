# On a new channel, a standby ends the publisher that starts with it

**Open. Found by** a model tester of broadcasts.

**How it showed.** `publish` and `publish --standby` both ran before the roster served. On 17 of 160 new channels the publisher went live and exited with 7, and the standby continued the broadcast.

**Cause.** An unused channel is vacant at once. Both write the same incarnation number, so the signing key decides. The standby completes on a report of a vacancy from before
either write, and an acknowledgement does not reveal the other write.

**Fix.** None was tried. By reading, a newer report alone is not enough, since the publisher's first registered probe can arrive after it. Both would have to probe a majority
between their write and its completion, and a node would have to reset the silence at a conflicting write. That adds a round trip to every registration.

**Test.** `standby_does_not_supersede_a_publisher_that_starts_with_it_on_an_unused_channel` is expected to fail.
