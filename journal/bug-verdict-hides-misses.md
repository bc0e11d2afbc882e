# The P5 verdict said "held" after misses

Model reviews of the tests and a model that traced the availability bugs found these. All figures are simulated.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Random seed 94000364 held with 14.2 s without video | An audio frame ended a resumption | A resumption of the video, and a period without a picture, are waits of their own | `audio_does_not_end_a_wait_for_video` |
| A restart of 14 s held | The exemption lasted until the last viewer was back, and covered new joiners | It is the time that 300 bytes for each viewer need on the spare uplink, and only if that exceeds 3 s | `a_readmission_is_exempt_only_*`, `slow_readmission_violates_p5` |
| One viewer above the limit stopped every viewer's clock | `relays_full` applied to the whole audience | It applies to joiners, and to viewers whose relay a fault took away | `full_relays_exempt_only_a_viewer_whose_relay_has_failed` |
| A drained relay exempted 10 s more than it was down | Its exit time is not planned | A playing client is exempt for at most the drain's `duration_s` | `a_drain_exempts_no_more_than_the_downtime_of_its_relay` |
| One viewer could decode almost nothing | The 99% was a mean over a link profile | Each viewer is judged too | `other_viewers_do_not_hide_one_below_99_percent` |
| Seed 91000842 demanded video through relays that could not carry it | Only the clients' links were compared with the video's rate | Every hop is | `video_is_exempt_only_while_no_path_carries_it` |

The tests are in `testbed/src/record/tests.rs`, `testbed/tests/verdict.rs` and `testbed/tests/known_issues.rs`.

## What is still not judged

The first item and the last section are [fixed since](bug-verdict-behind-rate-limits.md).

- **Steady video behind a rate limit.** A first version judged every period without a picture wherever the rate sufficed by arithmetic.
  It called 7 to 15 s without video on full networks, and the 3 to 8 s after a dip, violations. P5 bounds joins and resumptions, so these
  periods are left out as `rate_limited`, up to 10 s after the limit. Video that stops at a relay fault, or within 3 s of one, is judged there too.
- **Up to 50 undecoded frames of one viewer.** With a plain 99%, 4 late frames failed a viewer that stayed for 4 s, and three more sweeps failed with
  up to 38 frames. The share of the link profile still counts those frames, and the report prints the worst viewer's counts.
- **A joiner that only a drained relay could serve** is exempt until 10 s after the drain's `duration_s`, since a draining relay refuses it.
- **Frames between a restart and the viewer's admission** are not undecoded. The 3 s bound that period.

## Tests that changed

`a_period_without_a_frame_is_judged_without_its_exempt_part` resumed a second before a keyframe, which is now a longer wait for video. Its times moved by 1 s.
`joins_during_a_readmission_count_in_restart_resume_ms` expects no exemption on an unbounded uplink.

These now fail, and are expected to. Each first asserts everything that it asserted before, and only then the new checks.

| Test | Miss |
| --- | --- |
| `a_relay_failure_at_a_datagram_limit_causes_no_collapse` | Video resumes after 4.5 to 6.8 s, on 20 of 20 seeds |
| `a_longer_route_with_jitter_delays_no_failover` | Up to 5.5 s without video, on 5 of 20 |
| `jitter_is_no_bottleneck` | 3.7 s without video at 20% loss and 100 ms of jitter, on 1 of 20 |
| `ingest_relay_cannot_withhold_video` | 3.1 s without video, on 1 of 20 |
| `repair_does_not_multiply_the_load_on_a_short_queue` | One viewer leaves 52 of 1,241 frames undecoded, on 1 of 20 |
| `random_fault_schedules_keep_every_promise_and_recover` | Seed 2: no video after a relay fault, with 224 kbit/s of media on 350 kbit/s and 20% loss |
| Schedules 7000448 and 5202438, now in `known-issues` | Readmissions of 9.3 and 10.7 s behind a hop with 600 ms and 20% loss |

## The exemption for rate limits is too wide

A model tester of relay selection found "P5 held" while all viewers were frozen for 5 to 12 s, behind an uplink of 1.9 times the video and over 3 s after a relay
was cut off. Even 100 Mbit/s counted as a limit. That part is fixed: `rate_limit_far_above_the_video_exempts_nothing`. **Open**, without an attempt:
`rate_limit_exempts_no_video_while_a_relay_fault_lasts` is expected to fail. The same review notes that the expected failures of P5 bound neither the size nor the number of their misses.

The verdict no longer hides such a freeze. Each wait records the part that only the rate limit exempts, and a wait that exceeds 3 s with it makes the verdict
"not judged in full". Reusing `not_examined` would have changed that value's meaning, and "violated" would blame the product for links that may be too narrow.
Test: `video_that_stops_for_over_3_s_behind_a_rate_limit_is_reported_as_not_judged`.
