# Tests that were loosened or deleted

A model review of the history listed them. Each is restored, replaced by one as strict, or explained here. All figures are simulated.

| Change | Now | Result |
| --- | --- | --- |
| `000228b` deleted `calls_leave_a_relay_that_is_lossy_slow_or_narrow` | Restored with its bounds, as one test for each link | Lossy and slow pass. **Narrow is an open bug:** up to 6.9% frozen against 3% on 6 of 20 seeds, and 4 s without video on 2 |
| `816b718` let each bound fail on one seed of ten | The former seeds must meet every bound again, beside the sweep | Pass |
| `0114ec5` replaced `bursty-loss.toml` | The former file is `timed-outages.toml`, which CI now simulates | Passes |
| `tight-links` and `audio-fallback` ran 3 seeds, `call-links` none | 20 seeds in `tests/scenario_seeds.rs` | **`tight-links` is an open bug:** on 1 of 20 seeds a viewer leaves 65 of 4,306 frames undecoded. The others pass |
| `large-keyframes` got more generators, so no test had a stalling receiver | `joiners_that_stall_during_a_large_keyframe_play_within_3_s` | **Open bug:** after two stalls of 0.7 s, video waits for the next keyframe on 4 of 20 seeds |
| The random test ran seeds 0 to 23 only | `every_random_schedule_keeps_p5` searches 1,000 more | An open bug |
| `ad17790`: an idle call sends 40 to 48 signals, for exactly 40 | An exact count again, 46 with the challenges that bound the clock rates | Passes |
| `ad17790`: frames are accepted up to 9,167 ms, for 10,000; an idle viewer sends 3 signals, for 2; the arrival estimate grows faster | Kept | A clock that is 8.3% slow counts 9,167 ms in the 10 s of P4, so the former values would test a violation of P4 |
| `ad17790` and `92a1daa`: a delay of 9.5 s became 8.9 s, then 8.5 s | `viewer_with_a_late_admission_loses_no_frame_that_is_delayed_by_8900_ms` | Passes. 9.5 s is impossible, as above. With 8.9 s the former test drops 4 frames from before the joiner's first, which no promise covers |
| A viewer leaves a dead zone in 500 ms, for 400 | `viewer_leaves_a_dead_zone_within_400_ms` | **Open bug**, within P5 |
| A viewer leaves a relay with a faulty source after 3 s, for 2.5 s | The test also requires complete media, from the trial link, in every 100 ms from 1 s on | Passes |
| The backoff from slow remote relays is tested at 1,200 ms, for 600 | Kept | The former test required staying with a stalled zone at 600 ms, against P5. `viewer_leaves_a_stalled_zone_for_a_distant_one` requires the move |
| `e153422`: the lookahead saves two thirds of the reads, for three quarters | Three quarters again, without the 100 reads of the one case whose link allows no lookahead | Passes |
| Three assertions went with the backoff | `c6e8cfe` had restored all three | Pass |
| `2f3b8df` let schedules 7000448 and 5202438 miss any part of P5 | Their expected failure first asserts the decoded shares, the calls' waits and the end of the readmission | These pass |
| `0fe2573` narrowed the false gap | Kept | The former check was wrong: missing video is reported when it resumes |

Not restored:

- `five-nights-full-rate.toml` with 100 relays needs 50 machines.
- CI does not simulate `far-links`, `degraded-relay`, `relay-faults` or `key-faults`, and runs one seed of `zone-links`. A seed of the first two takes
  24 and 117 CPU seconds. The scenario's own seed of `degraded-relay` misses an `[expect]` line.
- New values for the ping allowance, the load meter and the calls' load restate changed rules, and have no stricter form.

No fix of the four open bugs that these tests show was attempted with this change. [Two later attempts](bug-stalled-joiner-loses-video.md) for the stalling joiner failed.
