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

## 5201246: the hold added to the delay of a backlog

Three of four relays forge half of the bundles. After a stall, viewers received backlogs that were up to 3 s old, and held
them for another 1.5 s. Meanwhile one viewer left with 79 due frames held, one vanished with 74, and two were removed with 20.

The 1.5 s now start when a bundle would have arrived without the stall, estimated from the accepted frame with the least delay.
The anchor of I7 is unsuitable, because its drift margin grows to 2.5 s in a long broadcast. The means below are over the 218
seeds in 0 to 799 that forge or alter bundles.

| Change | 5201246 decoded | Mean delivered | Mean decoded | Mean p99 delay |
| --- | --- | --- | --- | --- |
| None | 92.55% | 90.26% | 99.71% | 1,791 ms |
| A: a due bundle first releases the held ones that precede it | 92.55% | 90.36% | 99.81% | 1,795 ms |
| A, and release at most 3 s (the relays' retention) after the estimate | 92.86% | 90.37% | 99.81% | 1,769 ms |
| A, and release 1 s after the estimate | 98.88% | 90.29% | 99.82% | 1,720 ms |
| B: A, and release 1.5 s after the estimate | 98.84% | 90.31% | 99.82% | 1,718 ms |
| Kept: B, and `leave` releases the held bundles | 100% | 90.32% | 99.82% | 1,718 ms |

An earlier release skips some gaps that another relay would have filled. The worst seed, 663, delivers 0.9 percentage points
less than before. A viewer that is killed or removed still loses the frames that it holds.

## 5201028: a viewer left before its slice (not fixed)

Both relays are down until 9.7 s. The restarted one receives the publisher's backfill at 10.028 s, and the key updates at
10.058 s, because a link sends media before bulk data. In between it sends 2 s of frames to a viewer that lacks generation 4.
Slices travel with the next media batch. The frames arrive at 10.112 s, and the viewer leaves 78 ms later, before that batch.

These are all 98 undecoded frames. They count because the verdict's departure margin of 1 s applies to the capture time, and
not to the arrival. Sending slices as soon as an update arrives gave 100%. It was not kept, because it adds a send for each
viewer and update, also during a failover, and saves only the time until the next batch.

## 5202438: handshakes overloaded the publisher's link (not fixed)

The publisher restarts on a link with 100 kbit/s, 20% loss and a 600 ms round trip. The control flow is not paced, so the
relay sent the viewers' requests, their retries and the repair symbols at about 320 kbit/s (133 kB from 8.9 to 12.2 s). The
flow is ordered, and delivered nothing from 8.02 s until 71 requests arrived at 14.06 s, after the link had recovered.

Four viewers lost 102 frames each. Of these, 86 belong to generation 1, which the publisher had erased 0.3 s earlier, 5 s after
its last frame. The other 16 were 5 s old, but the handshake had taken 6.7 s, so their age bound (I7) exceeded 10 s.

| Tried, and not kept | Decoded |
| --- | --- |
| Epochs are kept for 10 s | 91.74% as before, since the age bound then rejects the frames |
| The control flow is paced once the rate is measured | 94.04%, with a p99 delay of 5.0 s instead of 2.8 s. The rate is first measured at about 11 s |

A fix needs congestion control for the control flow, or relays that drop a request whose copy is still unacknowledged. Either
must be measured in a restart with 40,000 viewers.

## 5202912: a paused relay forwarded stale frames (not fixed)

The only relay pauses for 11.27 s, just before it reads the restarted publisher's replies to the handshakes. The viewers' links
time out meanwhile, so those replies are lost. The resumed relay reads 2 s of bundles from its socket and caches them as new.
Seven viewers receive them at 22.324 s, and each has 167 undecoded frames:

| Frames | Age at arrival | Why they are not decoded |
| --- | --- | --- |
| 118 | 10 to 11.5 s | P4 forbids accepting them |
| 42 | 9.5 to 10 s | The publisher had erased their epoch. With epochs kept for 10 s, the age bound (I7) rejects them |
| 7 | 0.1 s | They arrived before the pause, and the admission followed 11.5 s later |

The verdict miscounted the first row. `Ledger::add_arrival` excludes a frame that arrives after the freshness window, but dates the
frames of a new incarnation by their arrival until one is accepted. `add_accepted` then corrected the date without repeating the
check. With that fixed, the share is 96.9% instead of 90.1%, which still misses P5.

## 5202985 and 2912: a relay withheld keyframes (not fixed)

A join ends at the first keyframe. These joiners accepted other frames after 1.7 and 0.5 s, and keyframes are 2 s apart.

In 5202985 the ingest relay withholds every bundle from 7.82 to 10.52 s. A viewer joins it at 8.97 s and changes relays at
10.50 s. The new relay had just subscribed to the ingest relay, so its cache lacks the keyframe of 10.0 s. The next arrives at 12.10 s.

In 2912 the joiner's relay withholds half of the bundles, including the keyframes of 12.0 and 14.0 s. `FrameDeficit` rejects a
relay only below a quarter of the frames, so the viewer stays until the keyframe of 16.0 s. A joiner could try another relay
when its first bundle has no keyframe. That was not built, because viewers would also leave honest relays that omit video under load.

## Failures by cause

Of 1,600 schedules, 114 failed; after the changes below and others to the controller and the selector, 214 of 4,500 fresh ones do (`728712f`).

| Cause | Fix |
| --- | --- |
| A hostile ingest relay subscribed after a position in the future, so the publisher sent nothing and saw no fault | The publisher ignores such a position |
| After the round trip fell from 3 s to 2 ms, a link with few reports kept its long timers, and a lost message stopped the broadcast | The estimate is at most four times the latest measurement plus 100 ms. This repairs seed 8, but not the total: 56 of 900 fail against 55 |
| A faulty peer lost admission credit, and no hello could pass any more | `JoinBlocked`, see [admission-credit](admission-credit.md) |
| A deferred key slice ended each batch, where a short queue dropped it every time | It becomes urgent after two probes. Repeated handshakes fell from 52 to at most 10 in `slices-behind-short-queue` |
| A joiner whose link had stepped down to audio never got a picture | It is sent one keyframe within its first 3 s. Unlimited attempts broke `audio-fallback` |
| A call's first keyframe was abandoned together with the frames queued behind it | It is sent alone. Of 60 seeds on a link that barely carries the video, 22 failed before and none after; 1 of 40 further seeds fails. Random schedules do not gain: 214 of 4,500 fail against 210, and 37 against 29 in a call |

These changed nothing beyond the noise, on the same 900 seeds with 57 failures, and were not kept:

| Tried | Failures |
| --- | --- |
| Replies to hellos on the control flow | 56 |
| Hellos on the control flow | 63 |
| A hello on every link of the viewer | 51 |
| The publisher suspects a withholding ingest relay instead of rejecting it | 55 |
| A keyframe request on a step up, or on a new subscription | 55, 57 |
| Several of these together | 57 |

Any change of timing turns some seeds and repairs others, so one seed proves nothing, and a difference of 10 in 900 is noise.

## Under the strict verdict

Since the verdict [judges video and single viewers](bug-verdict-hides-misses.md), 193 of 1,877 fresh schedules miss P5 (`4bcabef`), 63 of them with a wait over 5 s.

| Count | Miss |
| --- | --- |
| 55 viewers, 8 calls | A resumption or readmission, or a period without a frame |
| 54 viewers, 12 calls | Only the video |
| 36 viewers, 5 calls | A join or call setup |
| 22 | Only a decoded share |
| 1 | Seed 140001921: after both relays had forged bundles for 6 s, no viewer played for 16 s |

In that schedule the publisher keeps only relay 1, and takes no link to relay 0, probably because it avoids that relay after rejecting it. Relay 0 is the root,
and gets no stream from its child. No viewer moves to relay 1, which the schedule blocks for some clients. None of 200 other seeds of the same file shows this.
No fix was attempted. `viewers_resume_after_both_relays_have_forged_bundles` is expected to fail.

About ten other traces showed no single cause. These mechanisms appeared, and no fix of them was attempted:

- Video waits for a probe of about 1 s and then up to 2 s for a keyframe. Any fault that costs the picture can therefore exceed 3 s. A fix needs
  keyframe requests from relays, with which one viewer's link would raise the rate of keyframes for the whole audience.
- A viewer with a narrow link subscribes at several relays at once, whose backlogs fill its queue or its policer.
- After a publisher's pause, its stated rates are too low for seconds.

## Open

| Class | Seeds |
| --- | --- |
| Video does not return in time after heavy loss, because the relay's egress budget or the uplink's rate grows slowly | 25000040, 25000065, 24000453 |
| A call shows its first picture after 10 to 30 s | 28110567, 28110077; 28100228 and 28101390 only since its first keyframe is sent alone |
| The selector stays with hostile relays | 22001191 |
| Joins and calls on links that barely carry the media | 9011040 |

The following seem to lie outside P5's terms, but the verdict judges them, and no exemption was added:

| Case | Seeds |
| --- | --- |
| A join through a hop between relays that is too narrow for video must still end in a keyframe | 20090826, 20100500, 20110575 |
| The verdict expects frames from the moment the roster has a majority again | 21000545, 22010211, 24000823 |
| The publisher dies, or the relay is cut off, before the keys of the received frames can arrive | 22010264, 22010865, 26000193 |
| A hostile relay delays the frames of a dead incarnation, and they count as arrived | 24000827 |
| Frames that are 9 to 10 s old cannot be proved fresh, see [clock-rates](clock-rates.md) | 24000790 |

A seed draws another schedule when the generator changes, and the outcome of a schedule moves with the timing. The seeds in
the earlier sections therefore describe the commits of their time.
