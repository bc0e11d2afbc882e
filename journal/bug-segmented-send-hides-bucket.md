# A segmented send hid a token bucket

**Found by** a model that tested [redials](bug-redial-on-narrow-link.md). Behind Linux's `tbf` at 56 kbit/s, a call carried 22 to 100% of 32 kbit/s of audio, and its link estimated six times its rate. The simulator showed 98 to 100%.

**Cause.** A call measures its path with an audio packet and its parity. They left in one segmented send, which `tbf` passes as one buffer, so they arrived at 740 kB/s. With the shaper on a router and segmentation off, the same call got 98 to 100%.

**Wrong guess.** I first ignored fast trains while a narrow path's queue stood. That changed nothing, probably because no slow train ever followed.

**Fix.** A call's link sends each datagram by itself while it is narrow or unmeasured, or carries only audio behind a queue. Other links keep their segmented sends.

| Six real calls, the audio's share in each 5 s from the tenth second on | Lowest | Periods under 95% |
| --- | --- | --- |
| Before | 25% | 21 of 24 |
| After | 82% | 1 of 24 |

**Test.** `narrow_link_sends_each_datagram_of_a_train_by_itself`.
