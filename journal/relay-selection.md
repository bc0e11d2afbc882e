# Relay selection: a suspicion opens a trial

All figures are from `sim`, on few seeds, while the congestion controller was being replaced. They show causes, not final results.

## The problem

Eighteen call sites drove one selector, and a viewer said "unhealthy" by not reporting progress. A relay that stayed up and
served badly was never left: `degraded-relay` froze 20% of all video, with joins of 21 s. Shorter timeouts alone trade resume
time for false failovers, because the old link was closed as soon as the new one delivered anything.

## The decision

Both subscriptions feed the receiver, so the time to *decide* costs the viewer nothing. The timeouts can be short, and the
decision can take a second. Progress is credited at a bundle's first arrival on any link. So one timeout covers a stall, a
relay that repeats itself and one that trails another.

| Change | Without it | With it |
| --- | --- | --- |
| Header in the handshake's response, with a race of three (not separated) | | Joins of `half-outage` in at most 1.0 s; the release took 7 s |
| A standby gets its copy only while the first is whole | `thin-uplink` 87% frozen in the release | 0% frozen, 1,350 kbit/s |
| A train before a comparison | `audio-fallback`: 46 false failovers, 89% of the throttled audio | 3 and 97.6% |
| A viewer's trial asks for video at once, and no return to a narrow relay without a train (together) | Reduced `degraded-relay`: 6.5% frozen, a join of 21 s | 2.6% and 5.9 s |
| Two trials at once on a round trip over 400 ms | Reduced `far-links`: 7 of 12 seeds miss P5 | 4 of 12 |
| A draining relay's viewers compare six loads | Rolling restart: 1.49 times the mean | 1.25 |
| No voluntary return to a relay that withheld | Withheld replies: joins of up to 4.8 s, as children went back every 4 s | At most 3 s on 20 seeds |
| Replace the ingest relay when two copies do not fit the measured uplink | Withheld keys on 650 kbit/s: 15 of 20 seeds keep 99% of the audio | 19 of 20 |
| A link that omits video waits up to 200 ms for the other | The audio-only copy excluded the complete one (I6): decoded 98.7% | Over 99% on 40 seeds |
| Hellos repeat their prefix twice a second | One withheld message corrupted the prefix table, and nobody joined again | Those schedules pass |

## Wrong guesses

- **A second subscription is harmless.** On a 160 kbit/s link it causes the stall that starts the next trial. A policer passes the
  train too, so a trial that shows the same defect lengthens the pause ninefold.
- **Capping the round trip in the silence timeout is free.** It is on a streaming link. An idle link of 600 ms was always silent.
- **120 ms of silence suits every server link.** A publisher's link is idle, so every ping is a chance to fail. At 10% loss the
  ingest relay changed twice in 20 s without a fault. The number of pings now follows the loss.
- **Viewers on an overloaded path should not compare.** A delay of 20 s helped the shared-bottleneck sweeps (13 instead of 18 seeds
  missed P5), but a lossy relay looks overloaded too, and `degraded-relay` went to 8% frozen. Now the other relay's stated load decides.
- **A busy egress limit means saturation.** Keyframes fill it while video could still be dropped, and 62 of 84 viewers were shed. The
  controller's estimate of the audio was then half the truth. The limit now comes from the measured rate and the audio's share.
- **A longer wait for a relay that reports a bad source.** A degraded relay reports that too, so 2 s became 1 s.

## Rebalancing

Viewers that probe by themselves would all end up at a relay that states no load. So the loaded relay decides, names the target,
and assumes that the target carries at least what it has sent there. In a model of ten minutes, a liar among three relays
ends below 60% of the audience, and among six it gains nobody. Half of the joiners ignore loads, which bounds that path too.

## The second pass

`degraded-relay` passed none of 8 seeds. Each row is the cause of a traced failure. They were not measured one by one.

| Cause | Change |
| --- | --- |
| A joiner accepted a sick relay's audio, which excluded the keyframe that the trial brought (I6) | It holds the audio for up to 2 s while it compares |
| A defect expired while the link delivered nothing, so the suspicion came and went | Only clean deliveries end it |
| Deferred bundles did not move their link's position, so a relay that had recovered looked deficient for good | They clear it |
| A trial that lacked a keyframe counted as proof of a bad own link, with a pause of 18 s | Not if its relay reports a fault of its source |
| A relay's pause from its own narrow period kept it at a narrow parent 25 s later | Relays pause for at most 2 s |
| The wait for a relay that repairs its source delayed the trial | It delays only the verdict |
| A call's loss of 50% took 4 s to show | A third detector sums both directions |
| On 600 ms, a silent link gave way to a trial that had delivered nothing, and that closed the second trial | Both stay until one delivers |
| There, a repair, the detection, a handshake and a subscription exceed 3 s | A spare link, from a round trip of 200 ms |

After them P1 to P5 held on 24 of 24 fresh seeds. Frozen video was within its bound on 21, false failovers on 20, and the calls' frozen
video on 4. The final build held P5 on 15 of 16 other seeds, with one join of 4.5 s. `far-links` held P5 on 20 of 24, with a longest wait of 3,070 ms, against 7 of 16 and 5,306 ms. The controller changed in
the same period, and has a share in both.

What failed:

- **Comparing at the first heavy loss.** A new link overflows a policer until its controller adapts, and the trial prolonged that:
  `audio-fallback` had false failovers on every seed. A viewer now waits for a second of the link's life.
- **Counting a stall as lag.** Its backlog then caused a trial, which overflowed `tight-links` (6 of 16 seeds).
- **Serving any cached keyframe.** A joiner gets no key for one that a newer keyframe has followed.
- **Not passing a lossy link's overload on to a client's other links.** Trials delivered sooner, but a short shared queue collapsed
  in a build with it and in the next without it, so its own effect is unknown. Now only a link whose train has passed is exempt.
  By itself, that lowered the slowest join of a reduced `degraded-relay` from 2,993 to 2,250 ms (16 seeds).
- **A handshake every 300 ms while relays state a high load.** They were 3,000 in 15 s for 200 viewers. Such an answer now starts the pause.

## Open

- The rules grew again. The selector is now split by decision, but it has more constants than before.
- A trial on a bounded own link can deliver audio ahead of the other link's video, which I6 then excludes (random schedule 22010078).
- In `bench`, a few viewers of a forging relay need 3.0 to 3.8 s in `relay-faults`. `sim` does not show it.
- A refused viewer retries at up to 8 handshakes a second.
- A relay that forges replies hides from the relays below it. Only viewers notice, and they must find another subtree by chance.
