# An early reservation repeated its predecessor's number

**Found by** a model that tested [the faster restart](restart-round-trips.md) on real processes, before its release.

**How it showed.** With roster nodes of 0.4.0, 4 of 10 publishers that restarted within a second got their predecessor's incarnation number. Viewers lost the first 88 frames, and those of 0.4.0 could stay without any.

**Cause.** The early reservation relied on the node, which [gives a second key the next number](bug-equal-incarnation-numbers.md). A node of 0.4.0 acknowledges the same number for a higher key. The publisher dropped its attempt only for a higher incarnation.

**Fix.** The early reservation counts only if a majority has reported a lower number, which shows that those nodes answered the read first. Otherwise the publisher reserves the next number. The read travels with the reservation, so this costs no round trip.
The tester's script then lost no frame in 10 restarts.

**Test.** `early_write_takes_no_number_that_a_node_acknowledges_for_a_second_key`.
