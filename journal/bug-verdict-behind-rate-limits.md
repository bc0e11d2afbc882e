# The verdict did not judge video behind a rate limit

**Who found it.** A model that ran the full-size night: 2,105 periods of over 3 s without a picture were "not judged", on links with three to four times the stream's rate.

**Cause.** Any limit below 20 times the video's rate, and the 10 s after it, exempted a period without a picture that followed no relay fault.

**Fix.** Such a period is exempt only while no path carries the audio and the lowest rendition with their headers and repair (`no_room_for_repair`), and no longer than that.
For *r* kbit/s of media and a loss *p*, the link needs 1.07 (*r* + 24) (1 + √(*p*/10)) / (1 − *p*):

| Term | Origin |
| --- | --- |
| 24 kbit/s | The headers, tags and signatures of 80 frames a second. Audio of 24 kbit/s measures 46 in bundles |
| 1.07 | About 80 bytes of IP, UDP and link headers in 1,200 |
| 1 / (1 − *p*) | The lost packets |
| 1 + √(*p*/10) | One standard deviation of the arrivals in a block of ten datagrams |

The checker imports none of this from the product. Shared limits count with the client's equal share. A zone's link counts for the viewers of a zone without a relay.
Joins and resumptions are judged as before, so no wait became exempt.

The old condition remains only to classify: `misses.rate_limited_count` counts the misses that it would have left out, and `sim --random` the schedules with no others.
The status "not judged in full" is gone.

**Tests.** `rate_limit_exempts_video_only_without_room_for_its_headers_and_repair`, `zone_link_exempts_only_the_video_of_a_zone_without_a_relay`, and
`rate_limit_exempts_no_video_while_a_relay_fault_lasts`, which had been expected to fail.

## What it showed

Six tests failed, all by such periods. Each keeps every assertion that it had.

| Test | Miss |
| --- | --- |
| `call_audio_returns_after_both_links_were_limited_to_60_kbps` | The picture returns 3.2 to 5.7 s after the limit has ended, on 20 of 20 seeds |
| `calls_show_a_first_picture_on_links_that_barely_carry_the_video` | Up to 5.0 s, on 4 of 20 |
| `call_resumes_its_video_during_the_drop_and_returns_to_the_top_rendition` | Over 3 s at a drop to 300 kbit/s |
| `bandwidth_dip_passes`, `call_links_passes_on_20_seeds` | The picture returns over 3 s after a narrow period |
| `real_networks_passes` | One viewer behind a policer lacks it for 3.9 s, on 1 of 2 seeds |
