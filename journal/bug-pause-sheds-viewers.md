# A busy relay shed viewers after a pause

A model developer found it in the simulator, while looking for the join of 10 s in [cost-of-fixes](cost-of-fixes.md). A thread that holds about 350 viewers
had 260, and was paused for 1 s. It then shed 25 to 53 of them on each of 10 seeds, and some had no frame for 6.6 s.

## Causes and fixes

| Cause | Fix |
| --- | --- |
| The pause counted as idle time, so the send interval shrank just when the backlog and the viewers' handshakes arrived | It is left out of the utilization. For 3 s, the interval is at least the lateness of the batches |
| The catch-up took 3 s without idle time, which counted as saturation | Those 3 s count towards no overload. A pause within 6 s of another gets no such allowance |
| A pause of under 1 s was not recognized, and shed as many | A thread that works for over half of the time recognizes one of 250 ms |
| A viewer that resumed at a stretched interval lost its video until a probe had passed, and often missed a keyframe | It starts at the next keyframe. Only an overloaded network needs the probe |

## Results

Nine pauses of 0.5 to 3 s at two phases of the keyframes, with five seeds each:

| Build | Shed | Viewers over 3 s without a frame | Without a picture | Runs that violate P5, of 45 |
| --- | --- | --- | --- | --- |
| Before | 973 | 49 | 628 | 25 |
| The first three rows, with the interval unchanged | 108 | 0 | 341 | 18 |
| The first three rows, and [shedding by lateness](bug-overload-capacity.md) | 0 | 0 | 344 | 25 |
| Also the last row | 0 | 0 | 272 | 12 |
| With later changes of the congestion control | 0 | 0 | 5 | 5 |

In nine of those 12, the publisher had left out its video on the link to the only relay.
A first attempt ended the allowance at the first idle turn. That comes at once after a long pause, because all viewers count as silent until their pings are read.

**Open.** In the last five runs, one viewer has no picture for 3.1 to 3.6 s. After a pause of 1 s, one or two viewers get no frame in the fourth second on 6 of 10 seeds,
although none waits for over 2.3 s.

**Cost.** A thread that really has too many viewers sheds them up to 3 s later after a pause. No pause of real processes was measured.

## Tests

- `busy_relay_sheds_nobody_after_a_pause` in `sweeps`
- `viewer_that_resumes_at_a_saturated_worker_needs_no_probe_before_the_next_keyframe` in the transport
- `pause_of_the_process_is_no_overload`, `repeated_pauses_do_not_hide_saturation` and `sudden_idleness_is_no_series_of_pauses` in the relay
- Expected to fail: `busy_relay_serves_everyone_within_3_s_of_a_pause` and `busy_relay_resumes_video_within_3_s_of_a_pause`
