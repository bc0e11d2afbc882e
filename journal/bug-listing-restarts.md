# A listing on a slow downlink restarted again and again

**Found by** CI, when a change of congestion control made `listing_finishes_on_a_slow_downlink` exceed its 60 s, and by a model check of the scripts' controls.

**Cause.** Each node sent up to 65,536 subscribers as one page. Five such pages overflowed the administrator's downlink, a starved link was replaced,
and that node's scan began again.

**Fix.** A page lists at most 2,048 subscribers, and a scan continues on a new link to the same instance.

| 60,000 subscribers, five nodes, six rates from 1.8 to 2.3 Mbit/s, simulated | Duration |
| --- | --- |
| Before, and with only the continued scan | 39 to 181 s |
| Pages of 4,096 | 28 to 53 s |
| Pages of 2,048 | 21 to 40 s |

**Cost** (computed). A round trip for every 2,048 subscribers: 49 s for a million at 100 ms.
