# A device in a crash loop made a live listener unreachable

**Found by** a model tester who checked clients' records. After a reporter's second device had crashed 9 times in 10 s, the first showed `waiting`, and sources `absent`.

**Cause.** A relay routes signals to 8 links of a reporter. The ninth displaced the oldest, which was the live one, and which stayed open.

**Fix.** It displaces the link that has been silent longest. That has no cost. Of more than 8 live devices, still only 8 get calls.

**Test.** `crash_loop_of_another_device_does_not_displace_a_live_listener`.
