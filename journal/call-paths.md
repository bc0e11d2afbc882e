# How a call finds and leaves relays

All figures are simulated, on the busy night's links.

**Blocked relays.** An idle reporter cannot know that a source is blocked from its two relays. Listening on 12 relays would show its address
to all of them, so the source's relay looks for the reporter instead and acts as a source there. With four of six relays blocked, all 30
calls of the reproduction with real processes have media within 3 s.

**Resumption** (240 calls, 10 of 60 relays die three times; p99 in ms, range over 8 seeds). 15% of the affected calls lose their standby too, so
the tail is the search for a third relay.

| Change, each on top of the last | p99 |
| --- | --- |
| Standby bridged in advance, either party leaves a path (p50 about 345) | 960-1,104 |
| A failure adds a third link at once | 800-986 |
| Proposals travel with the link's hello, and count when overtaken | 782-998 |
| A long outage replays only the newest bundle | 698-914 |
| Not kept: three links throughout, which shows both addresses to a third relay without any failure | 740-816 |

Shortening the replay first seemed to gain nothing. It was dated from the last authentic message, which the new path's proposal had just
refreshed, so it had been short all along.

**Dropped: a 250 ms timeout on the peer's silence.** It caused 2 of 206 changes of path when relays died, and 38 false ones in a minute on
bounded links, where a keyframe takes that long. The party at a failed link notices first anyway.

**A narrow relay looks like a narrow link of one's own.** Trying another path whenever video was missing made 77 changes in 50 s, and each
delayed audio by over a second, because a new link starts at 2 Mbit/s. A trial now starts after 3 s, without video until a probe passes, and
the next one waits 16 s.

**A link that shrinks from unlimited to 60 kbit/s** left calls without a frame for over 3 s on 19 of 20 seeds. Two causes. The repair timeout
was four smoothed round trips, so with a full queue each hop held frames until they were stale; with the base round trip 4 of 20 failed.
And one long datagram takes 194 ms there, which looks like a dead relay, so the party sent its video again on a new link. It now withdraws that
video when the old link answers and both have a queue. 8 of 200 fresh seeds still failed. Discarding old bundles, a minimum time between changes,
shorter bundles and dropping video without reports gained little or nothing, and were removed.

A trace of one remaining seed showed another cause. One party closed a link, the close was lost, and the other party then selected that
relay and stayed, because it still heard its peer on the old path. A path's silence is now judged by what arrives on that path. Of 400
fresh seeds, those with a gap of over 3 s went from 13 to 10, which is within the noise, and those without full audio 6 s after the
dip from 24 to 6. So the sweep's 20 seeds pass narrowly, and an unrelated change can fail one. Starting a new path without video did not help: after
a second change within 2 s it made 32 of 200 seeds fail, and on a silent new link it froze video after ordinary failovers.

**Repair** (100 calls; audio p99 in ms, wire ratio with audio padded to its own constant size).

| Failure target of a block | p99 | Wire ratio |
| --- | --- | --- |
| 0.03 | 201 | 1.90 |
| **0.008** | 145 | 2.21 |
| 0.003 | 117 | 2.43 |

Closing a bundle with an audio frame instead of a timer took the median from 86 to 77 ms. The sliding-window code of `experiments/repair`
was not run again, since block repair meets the bound of 170 ms.

## A narrow relay or a narrow link

The blind trial above left a narrow relay after 7 to 10 s, and each trial on a party's own narrow link delayed its audio by 600 ms. A
sender now sends a train through the standby, which shares both parties' links and not the relay.

| | Blind trial | Train |
| --- | --- | --- |
| Seconds without video on a narrow relay | 7 to 9 | 1 |
| Changes of path in `call-links`, all needless | 29.5 | 2.6 |

Repeating the train with a backoff made `call-links` worse than before (audio p99 441 ms against 401): it passed as soon as the party's own
link recovered, and the call moved to a link that still paced at the old rate. So there are three attempts, and then one a minute. In a
full network the train passes too, because a shared queue spreads nothing, so a standby that shows a queue is not chosen.

**The link that shrinks to 60 kbit/s** (share of seeds with a gap of over 3 s; 100 to 400 seeds each, so small differences are noise).

| Change, each on top of the last | Seeds |
| --- | --- |
| Before | 2.5 to 6% |
| Leave a silent relay only for one that has answered since | 36% |
| Handshake retries wait for the queue | 16% |
| A hop skips audio that has waited 600 ms | 3 to 11% |
| It also abandons its unacknowledged blocks then | 2 to 6.5% |
| **The oldest unacknowledged bundle decides, at 450 ms plus a round trip** | 0.5% |

The needless changes of path had hidden the real fault, because each one discarded the backlog. Audio just fills such a link, so a backlog
never drains, frames arrive older than 2 s and are rejected, and the source then sends handshakes that take half of the link. The age in the
cache alone missed the backlog in the link's queue and in its repairs.

**`call-links`** (median audio p99 of 8 to 24 seeds, bound 400 ms). When half of a relay's links shrank at once, their votes made the relay cut
the redundancy of all its calls for 26 s. Exempting a call's link that has no queue took 422 to about 360 ms, and
about two seeds of ten still miss the bound. Keeping the redundancy on every path
without a standing queue gained 11 ms more, but viewers behind a shared limit then missed P5 on 7 of 80 seeds. Waiting 1.5 s before the first
probe gained about as much, and delayed the return of renditions. Neither was kept. On links of 1.5 to 4 Mbit/s the p99 is still 545 ms, and on 2 to
4 Mbit/s 402 ms: frames are accepted in order, so audio waits behind each keyframe on both hops.

**Resumption again** (240 calls; the median p99 of 8 seeds). It fell from 844 to 806 ms when the relay held early signals and bundles and the
first round of handshakes had two, and to 794 ms with pings of the standby. A third handshake in that round gained nothing (796 against 794 ms,
900 calls, 16 seeds). When a quarter of the relays died, no call with a live standby took over 600 ms.

## The tail of a failover

`calls_resume_within_800_ms_after_a_sixth_of_the_relays_die` lets 2 of 20 seeds miss, but 29 of 160 did, and 15 of 80 before the speed work. So it had passed by chance.

The first new frame follows the replay across two hops. An idle link's rate follows its few short trains, which jitter slows, so the replay drained at little more than the media's rate.
Both hops now start a move of video from `CALL_REPLAY_RATE`, unless the link has met a limit.

| Attempt | Seeds that miss |
| --- | --- |
| None | 29 of 160 |
| The new link starts from the previous one's loss estimate | 25 of 160 |
| The same, and the relay assumes 20% loss | 17 of 100 |
| No move to a relay that has not been heard since the failure | 32 of 160 |
| The same, and a source waits 250 ms for the reporter at its new relay | 19 of 100 |
| The higher rate only at the party, or only at the relay | 6 and 5 of 80 |
| The higher rate at both, which was kept | 5 of 160 |

**Cost.** With every party on 1.2 Mbit/s and a queue of 100 ms, 15 of 40 seeds deliver 99.9% of the audio instead of 18, and 7 deliver 99.5% of the video instead of 10. The worst seed's audio fell from 99.3 to 98.9%.
Such calls miss the 800 ms on 34 or 35 of those seeds either way.

When the relay and the standby die together, the source can still reach a new relay before the reporter, and then try the dead standby.
