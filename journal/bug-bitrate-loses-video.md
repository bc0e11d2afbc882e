# An encoder that followed `Bitrate` lost most of its video

**Found by** a model tester of the SDK, in calls. The search for the same mistake found it in the publisher.

**How it showed.** On a lossless link of 500 kbit/s, 319 to 325 of a call's 750 pictures arrived when the payloads added up to the last
event. Behind `tbf rate 500kbit burst 16000`, the event kept returning to 968 to 1,915 kbit/s, and 78 to 137 pictures arrived.

**Cause.** The event stated the pacing rate minus packet headers and repair. Audio padding, sealing and bundle headers came on top, so
the link lagged and left out the video. After each congestion the event returned to the same rate. A call also lacked the
[publisher's protection](bug-bitrate-behind-shaper.md) from the peaks behind a token bucket.

**Fix.** Both events come from `EncoderRate`. Once a path has shown a bottleneck, it reports 80% of its rate minus the overhead of the
frames. After a low rate the estimate doubles in 10 s, and grows 16-fold in 20 s. Congestion control is unchanged.

The pictures that arrive in 60 s on virtual time, at round trips of 20, 40 and 60 ms. Pictures have one size unless stated:

| Sender and link | Before | After |
| --- | --- | --- |
| Call, 300 kbit/s | 15 to 17% | 100% |
| Call, 500 kbit/s | 38 to 43% | 100% |
| Call, 500 kbit/s, uplink bucket of 16 kB | 10 to 19% | 93 to 94% |
| The same with keyframes of 5 times a picture | 7 to 13% | 77 to 82% |
| Call, 500 kbit/s, downlink bucket of 16 kB | 9 to 10% | 78 to 89% |
| Publisher, 300 to 1,000 kbit/s | Below 1% | 80 to 92%, and at least 99% after 15 s |
| Publisher, policer of 500 kbit/s | 29 to 47% | 87 to 89% |

With real processes, 750 of 750 pictures arrive in 3 of 3 runs, also behind a kernel queue. Behind the 16 kB bucket, the events after 8 s
stay below 520 kbit/s.

**Failed attempts.**

- Headroom on every link kept pictures of one size at 1.55 of 10 Mbit/s, because a link's rate grows only when the media fills it.
- Remembering the rate that a congested link asks for, which follows the offered rate down, left the event below 100 of 500 kbit/s for 6 s.
- Reporting 110% for one second in ten restored the growth, but up to 23% more of the pictures were lost behind a shaper.
- Neither 75% nor a growth that doubles in 15 s removed the loss behind the 16 kB bucket.

**Cost.** The event is about 300 kbit/s on a link of 500, and 1,400 instead of about 1,800 on one of 2,000. It rises more slowly.
After a bottleneck has ended, media without bursts no longer fills the link's rate, so the event stays low. Keyframes of 5 times a
picture raise it. This is a regression of the fix, kept because it loses no frames. `bitrate_recovers_without_large_keyframes` is expected to fail.

A model tester of the fix found that the slow growth also followed a stall of 1.5 s on an unlimited link, for 35 to 40 s from about 100 kbit/s, and a drain. The history is now cleared
5 s after a wide path's fall. The event was then above 1,900 kbit/s after 10 s in 8 of 8 stalled calls. Test: `only_a_lasting_fall_of_a_wide_path_slows_the_growth`.

**Tests.** `video_at_the_reported_rate_fits_a_narrow_link`, `later_bitrates_stay_below_the_rate_of_a_token_bucket` and
`video_at_the_reported_rate_fits_a_narrow_uplink`.

**Open.** Behind a bucket of many packets the link's own rate is too high, and the event grows until the shaper overflows again. With
real processes, 497 to 536 of 750 pictures arrive in 30 s. `large_keyframes_at_the_reported_rate_fit_a_token_bucket` is expected to
fail.

**A plateau.** Once video returned sooner after a congestion, one seed's event reached 518 of 500 kbit/s behind the 16 kB bucket. The growth now slows to a quarter
from 6.5 to 15 s after a low rate, where it passes the bottleneck. A plateau from 5 to 14 s ended too soon (510 kbit/s). The cost is about 6 s more after a bottleneck has ended.

The plateau of the estimate's growth ends after 20 s instead of 15. It ended just as the estimate reached the last bottleneck, and the next event was then above it.

Its speed is a fifth instead of a quarter since video returns sooner after a step down: one seed's event had reached 503 of 500 kbit/s before the bucket was empty.
