# Redundancy filled a narrow uplink during a crowd

**Found by** `audience_returns_after_a_restart_on_a_narrow_uplink`, which began to fail: 500 listeners needed 151.5 s on 150 kbit/s.

**Cause.** A trace of the publisher's packets showed a full uplink at four admissions a second. The bursts of its links overflowed their common
queue, and each link took that loss of about 7% for the path's. So it sent every bundle twice, and every control message twice every 40 ms until its
acknowledgement, which kept the queue full. [Receipts](bug-publisher-counts-lost-frames-as-sent.md) added control messages, and so lengthened an older loop.

**Fix.** While a crowd waits behind a narrow uplink, the publisher puts its links into the state of an overloaded path, which repeats nothing by a timer
and accepts more failed first bursts.

| Simulated audience and uplink | The last listener returns after |
| --- | --- |
| 500 on 150 kbit/s | 20 to 26 s on 4 seeds, against 151.5 s on seed 1 |
| 300 on 150 kbit/s with 5% loss | 17 to 19 s on 4 seeds |
| 200 on 108 kbit/s, of which the stream alone takes 92 | 19 to 29 s on 6 of 8 seeds, 47 s on one, and over 51 s on one |

**Failed attempts.** Half the rate of admissions only took longer. Slower admissions while the loss exceeds the path's made the two slow seeds on 108 kbit/s slower.

**Cost.** Until 5 s after such a crowd, a lost bundle more often needs a repair, which delayed the audio by up to about a second.

**Tests.** That test, and `redundancy_does_not_displace_admissions_on_a_narrow_uplink` with a limit of 40 s.
