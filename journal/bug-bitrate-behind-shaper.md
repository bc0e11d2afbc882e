# Behind a token bucket, `Bitrate` exceeded the uplink

**Found by** the measurements for [bug-publisher-counts-lost-frames-as-sent](bug-publisher-counts-lost-frames-as-sent.md).

**How it showed.** Behind a token-bucket shaper, a publisher reported up to three times the uplink's rate, also while its input waited.

**Cause.** A train that fits the bucket arrives at the line rate, so the link's rate rose whenever the bucket had refilled. The event
reported those peaks.

**Fix.** The event states the least rate of the last 3 s, and on a saturated uplink at most the rate that the relay has confirmed.
The cost is that it rises 3 s later. [A limit on its growth](bug-bitrate-loses-video.md) has since replaced the 3 s.

**Test.** `later_bitrates_stay_near_the_rate_of_a_token_bucket`.

## The first event was a guess

It stated the rate that a new link assumes, 1.85 Mbit/s. A shaper passes everything below its rate without delay or loss, so only traffic
above that rate can show it.

**Fix.** `ThroughputMeter` measures the bytes that reach the relay, after the first 0.5 s of media. There is no event before its first result, the
first event states at most that result, and later ones at most twice the highest. Those are probes and not measurements: without them an encoder
that starts low could never grow. Probing with padding instead was not built.

A call whose encoder starts at 200 kbit/s and follows the events for 60 s, in simulation. The figures are the pictures and the payload that arrive, as means of 8 seeds
that the tests do not use:

| Link | Before | Factor 1.5 | Factor 2 (chosen) |
| --- | --- | --- | --- |
| 300 kbit/s | 99%, 162 kbit/s | 100%, 166 | 100%, 166 |
| 1,000 kbit/s | 100%, 676 | 100%, 638 | 100%, 629 |
| 10,000 kbit/s, with an encoder of up to 4,000 | 100%, 3,635 | 100%, 3,214 | 100%, 3,413 |
| 500 kbit/s, uplink bucket of 16 kB | 93%, 262 | 93%, 277 | 93%, 289 |
| The same with large keyframes | 80%, 254 | 83%, 259 | 83%, 240 |
| The same on the downlink | 77%, 202 | 80%, 211 | 82%, 225 |

So the first event is right, but a shaper costs about as many pictures as before, when the growth overflows it. The ramp costs 6 to 7% of the first minute's payload on wide links.

**Failed attempts.**

- A factor of 1.5 failed `later_bitrates_stay_below_the_rate_of_a_token_bucket`. That test's bounds are tight: the old code and the chosen one each miss 90% on at least one of the 8 seeds.
- A first event after 2 s came too late for an encoder that starts above a link of 300 kbit/s.
- An event as soon as trains had lowered the link's rate stated 1,229 kbit/s behind a shaper of 500.
- A ceiling at the measured throughput after congestion raised the arrived pictures behind the bucket to 87 to 94%, but the event stayed below 900 kbit/s for 50 s after the bottleneck had ended.
- The ramp stopped just below the link's assumed rate, which grows only when the media fills it. Without a bottleneck the event may now exceed it by 10%.

**Tests.** `first_bitrate_fits_the_uplink` and `first_bitrate_is_the_measured_throughput`.
