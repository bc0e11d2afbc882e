# On a new channel, a standby ends the publisher that starts with it

**Found by** a model tester of broadcasts.

**How it showed.** `publish` and `publish --standby` both ran before the roster served. On 17 of 160 new channels the publisher went live and exited with 7, and the standby continued the broadcast.

**Cause.** An unused channel is vacant at once. Both write the same incarnation number, so the signing key decides. The standby completes on a report of a vacancy from before
either write, and an acknowledgement does not reveal the other write.

**Fix.** A standby completes only on reports from after the channel's first write. A newer report alone is not enough, so until a registration is complete a node
also orders the two writes. If the publisher's came first, the channel is not vacant for the standby for 1 s. If it comes second and is lower, it gets no
acknowledgement, and the publisher exceeds the standby's number after its next probe. Their majorities share a node, so both cannot complete within that second.
A probe by both between write and completion was rejected, since it adds a round trip to every registration.

**Cost.** On an unused channel a standby needs one more round trip, and several standbys that start together can wait a further 1 to 2 s (estimated). Messages are unchanged.

**Open.** Used channels are unchanged. A model tester of the fix showed the same race in 9 of 510 restarts that were aimed at a standby's takeover. No fix was tried.
`standby_does_not_supersede_a_publisher_that_restarts_during_the_takeover` is expected to fail.

**Tests.** `standby_does_not_supersede_a_publisher_that_starts_with_it_on_an_unused_channel` and `near_standby_does_not_supersede_a_distant_first_publisher_at_any_offset`.
The second also passes if the lower write is acknowledged, so `lower_write_before_the_first_registration_is_not_acknowledged` checks that rule directly.
