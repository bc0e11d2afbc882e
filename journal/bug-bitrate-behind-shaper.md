# Behind a token bucket, `Bitrate` exceeded the uplink

**Found by** the measurements for [bug-publisher-counts-lost-frames-as-sent](bug-publisher-counts-lost-frames-as-sent.md).

**How it showed.** Behind a token-bucket shaper, a publisher reported up to three times the uplink's rate, also while its input waited.

**Cause.** A train that fits the bucket arrives at the line rate, so the link's rate rose whenever the bucket had refilled. The event
reported those peaks.

**Fix.** The event states the least rate of the last 3 s, and on a saturated uplink at most the rate that the relay has confirmed.
The cost is that it rises 3 s later. [A limit on its growth](bug-bitrate-loses-video.md) has since replaced the 3 s.

**Test.** `later_bitrates_stay_near_the_rate_of_a_token_bucket`.

**Open.** The first event states the rate that a new link assumes. A shaper passes everything below its rate without delay or loss, so
only traffic above that rate can show it. Withholding the event until then would leave an encoder that starts low without any, and
filling every uplink with padding at the start would delay the first frames. Neither was built. `first_bitrate_fits_the_uplink` is expected to fail.
