# P5 misses in the random fault schedules

## Problem

Four seeds of `sim --random` missed P5. The transport's timing changed in `26e1074`, so each ran on that commit and on its parent.

| Seed | `ad29877` | `26e1074` | With the fixes | Cause |
| --- | --- | --- | --- | --- |
| 1764 | 98.07% decoded | 98.25% | 99.80% (99.79% on `ad29877`) | A relay dropped a key update too early |
| 2685 | 95.80% | 99.81%, passed | 100% on both | A restarted publisher granted too few epochs |
| 7275, found in seeds 3000 to 7999 | not run | 98.53% | 100% | Held bundles were released too late |
| 300132 | 96.88% in steady time | the same | the same | The verdict counts frames that P4 forbids accepting |
| 797 | 7.2 s join | 8.3 s | the same | Both relays of the publisher are hostile |

The method was a temporary trace of each frame's arrival, acceptance and reason for rejection, merged into ranges of counters.

## 1764: a key update expired before its frames

Generation 2 began as all relays paused for 11 s, and four viewers had not received its slice. The resumed relays read 2 s
of its frames from their sockets and forwarded them. The next update made them drop update 2, which had arrived over 10 s
earlier. The viewers handshook again, but the publisher erases an epoch 5 s after its last frame.

An update's own age is the wrong measure, since its generation seals frames until the next one activates. A relay now keeps an
update until 10 s after its successor arrived, which costs one more cached update. `frame_without_key` fell from 308 to 0.

The first guess was the freshness window, since the frames were 9.4 to 11.4 s old. That explains only the remaining 0.2%:
about three frames for each viewer, whose true age is just below 10 s and whose upper bound (I7) is above it.

## 2685: rejoining viewers counted as joiners

A partition delayed the handshakes with a restarted publisher by 4 s. Viewers buffer frames for 5 s and a resumed feed reaches
3 s back, but the grant reached only to a keyframe 1.5 to 3.5 s back. The longer grant for members needs a session, and a new
incarnation has none. The new timing hid the defect: 20 frames still lacked their key, against 470 before.

For 30 s after a restart every grant now reaches 5 s back. A true joiner in that period can therefore read further back than
its keyframe, within the threat model's 5 s. The publisher knows only that its incarnation is above 1, so this also applies to
the start of each later broadcast on a channel. The alternative, not built, was a flag in the handshake. The publisher could
not verify it, so any subscriber would get the 5 s at any time.

## 7275: held bundles lost to later ones

A viewer holds the bundles behind an invalid one for 1.5 s, so that another relay can fill the gap. When that relay started
after them, or had gaps itself, its bundles were accepted first and I6 then excluded the held ones. The viewer now uses the
held bundles that precede an arriving bundle before that bundle.

## 300132 and 17: the verdict

A relay that withholds and replays bundles starts at 3.90 s. Frames 304 to 307 of one viewer and 308 to 310 of another were
captured at 3.80 to 3.87 s and were still at the relay. It withheld them, sent later frames, and replayed them at 4.33 and
4.17 s. P4 forbids accepting them then. The verdict exempts this fault by capture time, so these 7 frames count as steady,
and the schedule has only 224 steady frames. The timeline's share outside the exempt faults is 100%.

Seed 17 failed in the same way after a change of timing. The verdict now also exempts a frame that first arrives during such a fault
after a later frame was accepted. The first version required only that the later frame had arrived. An independent review showed with
seed 82 that this hid frames which P4 allowed. A second review found the next version as strict as the old verdict on these seeds, apart
from the forbidden frames, and asked for the order of acceptance and arrival to be checked, which it now is.

## 797: not fixed

The guess was that the publisher stays with a hostile ingest relay while its standby is honest. That case resumes in 0.7 s.
Here the two forging relays are the ingest relay and the standby. The honest relay has no link to the publisher and no
authentic bundle. The publisher has no evidence, because both relays subscribe and acknowledge as usual, and relays cannot
connect to it.

A third link (`link_count: 3`) was tried, with 5 relays, 1.2 Mbit/s, a 150 ms round trip and 22 s, one run each:

| Case | Two links: resumption, uplink | Three links |
| --- | --- | --- |
| No failure | 1,548 kbit/s | 1,763 kbit/s |
| The ingest relay is killed | 1.17 s, 2,012 kbit/s | 1.16 s, 2,604 kbit/s |
| The best 2 relays forge for 5.65 s | 6.44 s, 2,219 kbit/s | 1.17 s, 3,098 kbit/s |
| The best 3 relays forge | 6.36 s, 2,220 kbit/s | 6.38 s, 3,096 kbit/s |

It passes seed 797 (slowest join 1.6 s), but only moves the limit to three hostile relays. Each standby without a source takes
its own copy of the stream for at least 5 s, so every ordinary failover would cost more of the publisher's uplink. It was not
kept. A general fix needs end-to-end evidence of delivery, such as receipts from sampled viewers, and a rule for changing
relays that a hostile subscriber cannot abuse.

## 91011010: the previous incarnation was erased too early

A resumed relay had 32 bundles of incarnation 2 queued for each of two viewers when it announced incarnation 3. Signals
overtake media, so the handshakes finished at 14.9 s and the bundles arrived at 15.1 and 15.4 s. The viewers had erased
incarnation 2 on admission, although the frames were 4.5 s old at most and I6 still allowed them.

A viewer now keeps the superseded incarnation until it accepts a frame of the new one, for at most 10 s. Any change of the
manifest erases it, which avoids tracking a third header for revocation.
The decoded share rose from 98.28% to 100%.

## 91010593: bundles were held without a gap

Both relays of the publisher send forged copies beside the genuine bundles. A viewer held everything behind the first forgery
for 1.5 s, although the genuine copy followed it. One viewer left with 82 due frames held, and one was killed with 88. The
verdict was right to count them, since they had arrived and P4 allowed them.

| Change | Decoded | Delivered | Longest delay |
| --- | --- | --- | --- |
| None | 93.33% | 90.62% | 3.3 s |
| Bundles that continue `last_sequence` are used immediately | 96.93% | 92.62% | 2.2 s |
| Also, a released bundle advances `last_sequence` | 100% | 96.91% | 2.5 s |

Without the second change, a joiner that had accepted bundle 111 subscribed after 97, and saw a gap before 102. Frames
that wait behind a real gap when their viewer leaves still count as undecoded.

## 410126: the keys never arrived (not fixed)

Of the 208 undecoded frames, 8 had the cause of 91011010. The other 200 belong to three viewers of one relay. Their handshakes
with incarnation 2 left at 9.90 s. The relay changed its parent before the replies returned, and they were lost with the link.
The first retry after a restart comes after 1.8 s (`SURGE_RETRY_INTERVAL`), at 11.70 s, and the publisher was killed at 11.57 s.
The viewers had buffered the frames, but no process could supply their keys any more. The share is now 98.86%.

| Tried in the relay, and not kept | Result |
| --- | --- |
| A parent's announcement of a new incarnation counts as progress | 98.86%, the same 200 frames |
| A replaced parent's link stays open for 500 ms after a request | 98.86%. That parent alters frames, and is rejected 86 ms after the requests |

An earlier retry was not tried. It would lengthen the queue of a publisher that readmits 40,000 viewers, and a publisher that
dies sooner would have the same effect.

## Open

Seeds 3000 to 7999 also showed two failures that `26e1074` has too. Both have 20% loss in bursts and one relay, and neither is traced.

| Seed | Effect |
| --- | --- |
| 6168 | A joiner receives its first bundle after 4.4 s, without a relay fault |
| 7782 | One viewer accepts nothing for 2.1 s, 10 s after the last event, and then continues without a gap |

Both passed after later changes of timing, which does not show that their causes are gone. On `34c91f0`, seed 2912 (a 3.8 s join)
fails, and is not traced.

Five of the seeds 5200000 to 5202999 fail, both on `d4d774c` and with the fixes for 91011010 and 91010593, and are not traced:
5201028, 5201246, 5202438 and 5202912 (90.1 to 93.8% decoded), and 5202985 (a 3.1 s join).
