# A viewer reached its last distributor only after 5.4 s

**Found by** a model that reviewed the code. One run at full size had shown [the wait](where-the-time-goes.md#what-stands-in-the-way), for 3% of the viewers.

**Cause.** A viewer gave its three distributors 1.2, 1.8 and 2.4 s before it asked the embedded one. Its last key lasts 2.3 s if its distributor is dead. It lasts only about 1 s if the publisher still gets that distributor's reports, as when only the key stream's path fails.

**Fix.** An alternative gets 0.9 s for its header, and 0.9 s from then on for its reply. Each is one round trip, and P5 covers round trips of up to 0.6 s. So the third distributor is asked after about 2.2 s, and the embedded one after about 3.1 s.
A pause of the publisher, a delay that all distributors share and a reported queue still postpone the search.

| Option | Why not |
| --- | --- |
| All other distributors at 1.8 s, and the embedded one when the key expires | At a round trip of 0.6 s, the second distributor's reply arrives after 2.4 s. Every distant viewer would handshake with all, for a fault that one repairs |
| Ignore a reported queue once the key has expired | Queues form when one distributor's audience moves to the others. Each further hello lengthens them, which caused [the collapse](key-distributors.md#overload) |

**Cost.** After one distributor's death, 400 viewers opened 109 and 94 further sources in two simulations, against 115 and 97 before, and none used the embedded distributor.

**Limits.** Why two alternatives failed in that run is still unknown. A viewer stays behind a reported queue for up to 25 s. While the publisher calls all its alternatives late, each still gets 3 s.

**Tests.** `viewer_passes_three_unreachable_distributors_with_a_pause_of_under_3_s`, and for the cost `distant_viewer_asks_no_third_distributor_while_the_second_answers`.
