# A publisher was slow to leave a lossy and slow ingest relay

**Found by** `random_fault_schedules_keep_every_promise_and_recover`. After an unrelated change of timing, seed 6 had a resumption of 3,098 ms.
Its ingest relay gets 50% loss and a round trip of 600 ms shortly before all relays are cut off, and its standby drops control messages.

**Cause.** Heavy loss may be an overflow of the publisher's own link. So it compared the links for at least a second, and until it had
measured the other's loss from 32 pings and answers. In traces of that schedule, it left up to 2.3 s after it had detected the loss.

**Fix.** An overflow of the own link delays both links alike. A publisher now leaves a link with heavy loss at once if another is proven, is
not suspect, and has less than half of its round trip, with a difference of over 200 ms.

The figures include the client's part of [setup under overload](bug-setup-under-overload.md), and [the probe's fix](bug-probe-without-trains.md).

| Runs that miss P5 | Before | After |
| --- | --- | --- |
| Seed 6, with 20 round trips of the uplink from 150.04 to 150.80 ms | 8, up to 6.5 s | 3, up to 3.8 s |
| Its schedule on 72 other seeds, which choose other relays | 9 | 5 |
| 300 random schedules from seed 92000000, of which version 0.2.0 misses 17 | 19 | 18 |

The last row is within the noise.

**Not fixed.** Detecting the loss takes up to 2.6 s after the outage, because a paused publisher sends few packets. The packets that an
outage took count as loss, which can make the standby suspect too. And a hostile standby then costs another 1.3 s.

**Cost.** None in traffic or format. A publisher can change its ingest relay sooner for a fault that would have ended by itself.

**Test.** `publisher_leaves_a_lossy_link_at_once_only_for_a_much_faster_one`.
