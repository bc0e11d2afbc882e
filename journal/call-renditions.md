# The rendition of a call

**Problem.** A real call with three renditions, behind a `tbf` that fell to 300 kbit/s for 6 s, had no video for 7 to 10 s, and was
still on the lowest rendition 45 s after the link had recovered. The selector's unit test had passed, because it supplies the path's rate.

**Two causes.**

- The path's rate is that of the two links' pacers, and a pacer's rate grows only after it has held a burst back. The keyframes of the
  lowest rendition were too short for that. A viewer's link probes for the next layer, but a call's link sees only one.
- A call's bundles state no rates, so each link averages the video's over 3 s. After a step from 1,200 to 100 kbit/s that average
  needed 7 s to fit the link, which probed for the old rate in vain.

Simulated, as medians of 20 seeds of 70 s. One party's link drops to 300 kbit/s for 6 to 21 s. In the last two columns both parties have
that link of `layers.toml` throughout. A picture counts as frozen 400 ms after its capture, so such links freeze even with one rendition: 5.5 and
26.6 s.

| Change | Frozen, s | Steady time below the top, s | Frozen at 300 kbit/s, s | At 800 kbit/s: frozen, s; share on rendition 2 |
| --- | --- | --- | --- | --- |
| None | 17.3 | 15.0 | 8.9 | 21.0; 58% |
| One frame a second padded to 150 ms of the rate | 18.7 | 2.4 | 25.0 | 44.4; 46% |
| A keyframe interval far below the average replaces it | 7.1 | 22.1 | 7.5 | 21.2; 53% |
| That, and every keyframe padded to 120 ms | 6.8 | 2.5 | 14.0 | 25.2; 79% |
| **That, but only every 4 s unless the rate has grown** | 6.9 | 2.4 | 11.5 | 24.8; 79% |

Padding is end to end, so it tests both links and needs no message. Its price is 4 s more of late pictures when both parties stay at 300 kbit/s.

**Not built.** Telling each link the renditions' rates would let it probe as it does for viewers, without delaying audio. That needs
a message through the bridges, and frames that keep their rendition's number. Video is still missing for 5 to 7 s after a drop: the
sender's step, one keyframe interval, a probe and the next keyframe follow each other.
