# The video of a resuming feed

**The problem.** A viewer that accepts audio cannot go back to the pictures before it (I6). So a relay that omits a resuming viewer's video makes it wait for a keyframe. A review found three places that do.

## A crowd's backlog

A late worker skipped the video that each resuming viewer had missed. Four policies were compared, before viewers had spare links. The simulated runs have four phases of the keyframes.

| Policy | Frozen at 75% of a thread, simulated | Frozen at 90%, simulated | `capacity-failover` on real processes, one run: video's resumption at p50 / p99, and frozen |
| --- | --- | --- | --- |
| Skip after a lag of 0.4 s | 0.5 to 5.1% | 4.0 to 5.9% | 1,098 / 1,570 ms, 1.36% |
| Never skip | 0.4 to 0.9% | 7.4 to 11.8% | 808 / 1,210 ms, 0.11% |
| Skip only to a keyframe in the backlog | 0.5 to 1.7% | 6.9 to 11.8% | Not run |
| The same up to a lag of 0.9 s, and skip beyond it | Not run | 5.0 to 7.9% | 919 / 1,501 ms, 1.04% |

The encoder granted no early keyframe, and the real relay died at 29.4 s. **The scenario's own 31 s coincides with a keyframe,** as does the failure in `browser-night`, which hides most of the cost of a skip.

The right choice depends on the load after the whole crowd has arrived, which neither a feed's lag nor its backlog shows. So the feed does not decide: the worker does, from its viewer count.

## A viewer without video

A viewer whose last bundles had no video subscribed with rendition 0. The new relay took that for a narrow link, started at 2.5 times the audio's rate, and probed. The previous relay may only have lacked the video, or the time for it.

The feed now starts at the lowest rendition's next keyframe if the viewer's `ReceiveRate` is over twice that rendition's demand. The first probe would accept the same evidence. A viewer that states no rate is still probed.

The test is `viewer_that_resumes_without_video_needs_a_probe_only_if_its_previous_link_was_narrow`. **The random schedules show no gain.** Of 84 that had missed P5 by video or undecoded frames, 50 missed it with and without four changes together:
this one, no probe without a stated rate, the [remote viewers' queues](bug-own-queues-end-slow-start.md), and counting any loss of 350 ms as an outage. The second and the fourth were dropped.

## A cap at the start

The budget still stops a new feed's rendition at once if it does not fit. In `zone-survivor`, 200 viewers would otherwise add about 340 Mbit/s (computed) to a limit of 260, until the lowest rendition's next keyframe.

## What stands in the way

| Case | Why it is still late |
| --- | --- |
| `degraded-relay` keeps P5 on none of four seeds, before or after, with waits of up to 6 s. Most misses follow a loss of 50% at the ingest relay | That relay takes the loss for an overflow and soon sends only audio, so its viewers need up to 4 s to count enough packets. A search of 0.5 s and a keyframe follow. Three rules that kept the suspicion after a skipped block gained 0.1 s in most runs, and were dropped |
| A last relay at 90% of its thread, with the spare links and the crowd's detection | 2 of 8 runs over four phases of the keyframes miss P5, by 13 periods without a picture and by 5 resumptions of up to 4.6 s. Both count 30 to 36 `layer_lowered`, and the others at most 14 |
| `full-zone-survivor` | Of 40 seeds on each of three builds, one had a video resumption of 3,012 ms. It is not traced |
| 200 kbit/s of video on 350 with 15% loss (2000007700195) | The video needs over 40 of the link's 44 kB/s, so no probe has its margin of a tenth |
| Remote viewers with competing downloads (2000007700555), or whose route becomes 45 ms longer (2000009100926) | Each link shows a queue that it does not fill, exactly as a full link between the zones would. The video then stays off for at least 10 s |
| A relay's own link is narrow or slow for some seconds | The relay lacks the video itself, and its children and viewers then need a comparison and a keyframe |
