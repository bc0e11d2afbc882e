# Detecting a dead relay

At full size, viewers waited 609 ms after the ingest relay's death, and took 368 ms to notice that their own relay was dead ([where the time goes](where-the-time-goes.md)).
Unless stated otherwise, the figures here are from `sim`, with the links and media of `browser-night`.

## The ingest relay

The scenario keeps 60 relays in 30 zones, with 120 native viewers. The wait ends with a frame that was sent at least 100 ms after the kill.

**The wrong guess** was that the tree waits 320 ms for a dead source. No relay waits for `SOURCE_TIMEOUT`: the root's children find its silence after 150 ms, and have subscribed to the standby after 190 ms.
The whole wait is the publisher's. This trace has a keyframe at the kill, as the night has:

| Step ends, ms after the kill | Before | After the first two changes |
| --- | --- | --- |
| The publisher finds the silence. Its link has only pings, and at 5% loss it waited for four or five | 211 | 164 |
| `SetPrimary` and `Subscribe` have passed, and the feed starts | 250 | 164 |
| The standby has the backlog. A new link assumed 2 Mbit/s, on an uplink of 5 | 526 | 332 |
| The mean relay has it | 545 | 351 |
| The median viewer has it | 606 | 398 |

**The floor** is higher than the counted 170 ms. Without any fault, the measure is 100 ms plus the stream's delay, which is 108 ms here and 137 ms at full size. With a keyframe, 54 kB must cross the uplink first:
110 for the detection, 15 + 100 for the uplink, 20 for the tree and 26 for the viewer give 271 ms.

**The changes.**

1. The standby tells the publisher when its parent is silent, with its own position. Two paths have then failed together, so the publisher accepts a chance of 5% that its own pings were merely lost, instead of 0.01%. The feed starts without a round trip.
2. The new link starts at the rate of the old one, because both share the uplink.
3. The standby reports after one unanswered ping instead of two, and only while frames flow. Between heartbeats, a tenth of all pings would cause a report.

| Median of ten seeds' p50, ms | Keyframe at the kill | 0.73 s later |
| --- | --- | --- |
| Before | 542 (442 to 690) | 507 (406 to 640) |
| 1 and 2 | 341 (274 to 424) | 322 (274 to 370) |
| All three | 305 (242 to 444) | 291 (236 to 440) |

In the test without viewers, the backlog reaches the standby after a median of 301 ms with 1 and 2, 367 ms without 2, and 491 ms without 1 (21 seeds).

**What a hostile standby gains.** A report starts no second copy, and expires after 320 ms. The publisher still needs two unanswered pings of its own, and returns at the ingest relay's next packet.
After a move, it ignores reports for 30 s. Without that limit, false reports moved it twice within 30 s on 19 of 21 seeds, at 10% loss.

**Cost.** A second death within 30 s is detected as slowly as before. A pause of the ingest relay's thread of 80 to 180 ms now moves the publisher on a lossy uplink, as it always did on a clean one. The viewers' false failovers did not change (2.2 in a run).

| Option | Why not |
| --- | --- |
| The standby subscribes early | The publisher cannot tell that from a lasting need, so its uplink would carry two copies 170 ms sooner |
| Denser pings, or an acknowledgement of each bundle | One path's evidence alone, which a burst of loss defeats. The round trip remains |
| Spare links from all relays to the standby | They have subscribed before the backlog arrives |
| The new link also inherits the loss (`experiments/ingest-loss-hint.patch`) | One slow seed had measured 1% from its few pings, at a true 5%. But on 100 seeds the median was 301 ms either way, and the maximum 331 against 341 |

**What stands in the way.** With a keyframe, the result is 35 ms above its floor. At full size the stream's own delay adds about 30 ms more.

## The viewer's relay

A viewer sent its first ping after 220 ms of silence, which is the longest send interval plus a margin. But a relay with spare CPU time sends every 7 to 80 ms.

**The change.** The first ping follows the longest gap between batches in the last 2.2 to 4.4 s, plus 20 ms, between 70 and 220 ms. That gap includes the upload of a keyframe and the link's runs of losses, so each link finds its own timeout.
A new or overloaded link keeps 220 ms, and so does one whose relay has answered without media, because a publisher's stall reaches the whole audience.

With 120 viewers and 8 relays, the median resumption fell from 564 to 422 ms, and its p99 from 816 to 642 ms (five seeds). The cost, for 50 viewers in 40 s without a fault, before and after:

| Links | Silences | Handshakes | Trials | False failovers | Packets from viewers |
| --- | --- | --- | --- | --- | --- |
| The night's | 0; 0 | 144; 144 | 57; 57 | 0; 0 | +0.0% |
| The same with only audio | 0; 0 | 143; 143 | 57; 57 | 0; 0 | +0.3% |
| Bursts of 50 ms, 100 ms and three packets | 7; 18 | 166; 177 | 58; 60 | 0; 0 | +0.4% |
| Round trips of 200 to 550 ms | 0; 0 | 313; 313 | 81; 81 | 0; 0 | +1.0% |

The onset of a shared queue looks like a silence too. At 120% of such a queue's rate, the longest wait without a frame was 1.5 s in the median of 12 seeds and 3.1 s in the worst, against 1.35 and 1.7 s without the earlier ping.
With spare links that subscribed at once it was 2.1 and 6.5 s, so a spare link must now answer a probe first.

A viewer of a relay whose batches are over 210 ms apart repeats its ping after a round trip, instead of every 40 ms. It finds such a relay's death up to 110 ms later.

**A saturated survivor shows no gain.** In `bench capacity-failover` with 2,200 viewers and a random relay killed, two alternated pairs had medians of 821 and 954 ms before, and 963 and 803 ms after, with no false failover.
The survivor's CPU time sets that wait. In three of those four runs, 578 to 1,231 viewers also began a search because of a stall, with and without the change. That is open.

## Random schedules

With these changes and the [fix of false recoveries](bug-silence-ends-without-packet.md), 101 of 1,200 miss P5, against 103 before (`sim --random 600`, from seeds 9100000 and 2000009100000).
