# A publisher closed its trial for an ingest relay that had become slow

**Found by** `random_fault_schedules_keep_every_promise_and_recover`, after the spare links had changed the viewers' histories. In seed 6 a viewer had no frame for 3,034 ms.
It is the schedule of [an earlier bug](bug-lossy-slow-ingest-relay.md): the ingest relay gets 50% loss and a round trip of 600 ms shortly before all relays are cut off.

**Cause.** After the outage the publisher had a working trial at a healthy relay. The ingest relay then answered one ping, which ended its silence, and the trial was closed.
The loss was measured 0.9 s later, and a new link needed another 0.7 s until its feed started.

**Fix.** A publisher retains a running trial while a selected link's round trip is over twice its own minimum, and 200 ms above it. The trial still ends after 5 s.

The runs below are seed 6 with 60 round trips of the uplink from 150.00 to 152.36 ms. They share much of their history: earlier builds of the same day missed on 4 to 21 of them.

| Change | Runs with a period of over 3 s without a frame | Mean longest period, ms |
| --- | --- | --- |
| None | 20 | 2,565 |
| A viewer searches at once when its stalled relay becomes silent | 18 | 2,540 |
| A viewer subscribes beside a stalled relay that is degraded; lossy; slow | 19; 19; 18 | 2,558; 2,614; 2,586 |
| The grace for a silent link follows its own minimum round trip | 20 | 2,565 |
| **The publisher retains its trial** | 14 | 2,355 |

I first blamed the viewer, which had paused its search for 1.5 s at a bad relay. But most of its wait was the publisher's.

**Not fixed.** A quarter of these runs still miss. The loss is still measured late, and the standby is hostile.

**Cost.** A queue of the own uplink also lengthens the round trip, and then retains an idle link for up to 5 s.

**Test.** Seed 6 of `random_fault_schedules_keep_every_promise_and_recover`.
