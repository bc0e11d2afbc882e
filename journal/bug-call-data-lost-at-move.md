# A change of path right after an outage lost data frames

**Found by** `data_frames_of_a_short_outage_arrive_before_the_hang_up`, after a change to the choice of relays: an outage of 800 ms lost 31 frames.

**Cause.** The reporter left the path 13 ms before the source's outage ended. The source heard its old relay again, and took everything
that it had sent as delivered, since a backlog leaves out lost bundles. It then followed the reporter, and repeated only 154 ms on the new path.

**Fix.** For 500 ms after a silence of 300 ms, or after a change of link, hearing the relay does not count as a delivery.

**Cost.** A change of path in that time repeats more data, at most 1.8 s. The test is the one that found it.
