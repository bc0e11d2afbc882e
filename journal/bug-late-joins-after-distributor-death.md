# Joins were late for 15 s after a distributor's death

**Found by** the last [full-size night](where-the-time-goes.md#after-the-speed-work), with seed 9411. From the death on, about 200 joins in all zones took 3 to 8 s. Relays counted 4,110 `join_replaced`, against 118 with 0.4.0.

**The trace.** About a quarter of the joins were slow, and they were admitted in bursts. Two of the three surviving distributors took 1.3 s of CPU time for their new viewers within 2 s. The third took 0.17 s, and so was waiting for hellos.
The first slow joins precede the death. One relay's host withheld 30 to 48% of its time, and its socket overflowed. That this relay carried the third distributor's key stream is inferred, since the trace does not name it.

**Cause.** A link's window of hellos is what it has passed on in two *base* round trips. A late relay lengthens the real round trip beyond that period, so the window cannot grow.
The distributor also took that delay for a narrow link, and lowered the least window from 64 to 4: about 15 hellos a second, for a crowd of 3,000.

**Wrong guesses.** It is no regression, and neither the [shorter timeout](bug-distributors-tried-in-series.md) nor repeated hellos cause it. A repeat replaces the queued hello at the viewer's own relay, and never reaches the distributor.

**Fix.** Between relays, and at an external distributor, the period follows the smoothed round trip, and a queue delay does not lower the least window. A publisher keeps both rules, because hellos can fill its link.

| Simulated: the distributors' round trip rises from 20 to 300 ms, and one of two dies 3 s later | 0.4.0 | Before | After |
| --- | --- | --- | --- |
| 1,600 viewers: the slowest resumption; late joins | 9.2 s; 69 | 11.9 s; 48 | 3.9 s; 2 |
| The same if the relays' round trip rises instead | 11.5 s; 98 | Over 13.5 s; 121 | 7.6 s; 56 |
| 1,000 viewers, two seeds | | Over 7.5 s twice | 3.5 and 2.5 s |

**What remains.** The window needs one round trip for each doubling. A link without trains also halves its pacing rate when its delay rises, and a distributor's fell from 250 to 50 kB/s. A publisher without distributors still gets 4 hellos in a round trip from a late ingest relay.

**Test.** `crowd_moves_to_a_distributor_whose_round_trip_has_just_grown`.
