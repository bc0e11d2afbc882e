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

## Open

Seeds 3000 to 7999 also showed two failures that `26e1074` has too. Both have 20% loss in bursts and one relay, and neither is traced.

| Seed | Effect |
| --- | --- |
| 6168 | A joiner receives its first bundle after 4.4 s, without a relay fault |
| 7782 | One viewer accepts nothing for 2.1 s, 10 s after the last event, and then continues without a gap |

Both passed after later changes of timing, which does not show that their causes are gone. On `34c91f0`, seeds 2912 (a 3.8 s join) and
410126 (98.8% decoded after two publisher kills; 98.9% on `19db4a7`) fail, and are not traced.
