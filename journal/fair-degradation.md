# Sharing a shortage by rendition (unfinished)

A model developer wrote `experiments/fair-budget.patch` against `a36729a`. It is not applied, because it has had one measurement and no run of the fault tests.

## The problem

In the simulator, four zones of three relays serve 1,200 viewers and 40 calls, with renditions of 100, 450 and 1,200 kbit/s. Each relay may send 260 Mbit/s,
and each zone's link carries 70. One zone loses two relays for 20 s, during a surge. The survivor could carry the lowest rendition for all its viewers,
but over a hundred of them lose their video, for up to 40 s.

A trace at a third of that size shows that the zone's link is not the main cause. The survivor has 98 viewers within a second or two, and keeps about 100.
Its egress budget is congested from then on, and 15% of the whole audience is frozen until the other relays return. The budget serves links in order of age,
and gives each the highest layer that fits. So the oldest keep the top rendition, and nothing remains for the newest.

## The patch

- No viewer gets a rendition until all have the one below, across a relay's workers too.
- The budget is a cap. A rendition continues until the lower one's keyframe, and returns without a probe.
- A new feed is charged against the spare rate at once, and starts at the lowest video instead of audio.
- Viewers of other zones have their own budget, which needs no configured rate. It starts at the lowest video, grows slowly, and yields to a queue of 40 ms.

## Results

The control is `beef03f`, whose relay, session and transport code equals that of `a36729a`. The seeds start at 901. Each cell is the range over the seeds.
The four changes were measured only together.

| Scenario | Figure | Control | Patch |
| --- | --- | --- | --- |
| The one above, 4 seeds | Slowest resumption of the video | 24.6 to 40 s | 2.0 to 4.5 s |
| | Such resumptions over 3 s | 127 to 148 | 0 to 32 |
| | Frozen | 6.9 to 10.2% | 0.4 to 1.3% |
| `dead-zone`, 6 seeds | Slowest resumption | 7.4 to 9.1 s | 3.6 to 5.1 s |
| | Slowest join | 8.6 to 10.2 s | 1.1 to 3.1 s |
| `paused-zone`, 6 seeds | Slowest join | 4.9 to 11.1 s | 4.9 to 9.9 s |
| `full-zone-survivor`, 6 seeds | Frozen | 25 to 42% | 25 to 42% |

**All 22 runs still miss P5.** The patch gains nothing in the last two scenarios. A guess, not traced: their zone links are limited in datagrams, and a
remote viewer's vote counts only if its trains show a small share of the bottleneck.

## What is left

- Trace the remaining late video, and measure each change alone, on random schedules and with the fault tests.
- CPU time is not covered. The patch has `Endpoint::set_max_video_rate`, which nothing calls yet. The untried plan is one capacity for each thread, in bytes per
  second, of which each viewer's audio costs a fixed amount. Video gets the remainder, and viewers are refused only when none remains. That would replace
  `Headroom`, the suspension of video and the shedding rules. `full_relay_keeps_its_viewers_through_keyframes` expects the opposite policy: video for those admitted.
- No room is reserved for failovers, and the balancer still moves viewers to other zones although the lowest video fits.
