# A standby ends the publisher that starts or restarts with it

**Found by** a model tester of broadcasts.

**How it showed.** `publish` and `publish --standby` both ran before the roster served. On 17 of 160 new channels the publisher went live and exited with 7, and the standby continued the broadcast.

**Cause.** An unused channel is vacant at once. Both write the same incarnation number, so the signing key decides. The standby completes on a report of a vacancy from before
either write, and an acknowledgement does not reveal the other write.

**First fix.** A standby completes only on reports from after the channel's first write. A newer report alone is not enough, so until a registration is complete a node
also orders the two writes. If the publisher's came first, the channel is not vacant for the standby for 1 s. If it comes second and is lower, it gets no
acknowledgement, and the publisher exceeds the standby's number after its next probe. Their majorities share a node, so both cannot complete within that second.
A probe by both between write and completion was rejected, since it adds a round trip to every registration.

**Used channels.** That fix left them unchanged, and a model tester of it showed the same race in 9 of 510 restarts that were aimed at a standby's takeover.
The three rules now apply to every registration: no lower write is acknowledged, a standby completes only on reports that show its own write, and another
pending write makes the channel occupied. That lasts until 500 ms after the latest probe of the write's author, so it also covers a distant publisher's rounds.
The fixed 1 s was not kept, because it equals `WITHDRAWAL_TIMEOUT`: standbys that collide could all withdraw and collide again.

**Cost.** A standby can need one more round trip. Standbys whose writes collide take about 0.6 s longer: with three of them and round trips of 50 to 150 ms,
29 of 100 simulated takeovers took 1.2 to 1.5 s, and the others 1.8 to 2.1 s. Messages are unchanged.
A model tester of the fix found a higher cost from round trips of about 400 ms on: at 600 ms, 15 of 18 takeovers by several standbys took 4.3 s instead of 2.5. By reading, the highest standby
then reaches `WITHDRAWAL_TIMEOUT`, and all write again. Adding a round trip to that timeout lowered the slowest of 100 simulated takeovers from 5.6 to 4.6 s (`one_of_three_distant_standbys_takes_over_within_5_s`), and left the median at 2.5 s.
Nodes renumber colliding reservations differently, so the winner can still need further rounds. `one_of_three_distant_standbys_takes_over_within_3500_ms` is expected to fail.

**Limit.** A publisher that a node does not hear for 500 ms in the middle of its registration can still lose to the standby.

**Tests.** `standby_does_not_supersede_a_publisher_that_starts_with_it_on_an_unused_channel` and `near_standby_does_not_supersede_a_distant_first_publisher_at_any_offset`.
The second also passes if the lower write is acknowledged, so `lower_write_before_the_first_registration_is_not_acknowledged` checks that rule directly.
`standby_does_not_supersede_a_publisher_that_restarts_during_the_takeover` covers used channels, and `one_of_three_concurrent_standbys_takes_over_within_2500_ms` bounds the cost.
