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

## Between 0.3.0 and 0.4.0

A model that wrote none of the changes read the removed lines of the test files from `418123f` to `bc77adf5`, the changes to tests that were added in between, and the changes to
the testbed's verdict. Most are new signatures, or expected failures that now pass with the same bounds. The verdict lost no check.

### Weaker, and restored

| Change | Now | Result |
| --- | --- | --- |
| `c175e5e9` let `repair_does_not_multiply_the_load_on_a_short_queue` miss any part of P5 | Its first 20 seeds must keep all of P5 but late video and single viewers' shares again | Pass. The search still finds a viewer with 96% on seed 23 |
| `viewers_leave_a_congested_uplink` was an expected failure | `d2bbed87` had restored it exactly | Passes |
| The isolated relay's test ran 24 s on 20 seeds, for 40 s on 200 | The former scenario is back beside it | **Open bug:** seed 65 is 12% frozen, against 7.5%. The other 199 pass. The uplink's queue makes the ingest relay seem silent, and the publisher starts a second copy |
| A full relay must keep the video of 180 viewers, for 92% of the frames of 335 | The former bound, as 308 viewers with video | **Open bug:** 247. The audio of all 600 takes the rest, by design |
| `8328e8c0`: a narrow call connects within 3 s, for 2 s | `narrow_call_connects_within_2_seconds` | **Open bug**, within P5: 2,020 and 2,040 ms on 2 of 100 seeds |
| The suspended listener's pipe holds 1 MB, so its producer never blocks | A test whose producer blocks | **Open bug:** the caller gets the producer's backlog. No reader of a pipe can see that |
| `aa477a66`: a lapsed link has 3 s before it must be refused | The load test checks at once again, since its publisher starts after every removal | Passes. With a running publisher, the 3 s are those of P3, so the former check was a race |
| `8d1a68f4`: 11 of 40 seeds of two narrow relays may violate a promise | Only P5, and an expected failure requires P5 on every seed | The other promises hold |
| A viewer at a saturated worker has 500 ms for its first bundle, for 400 | 400 ms | Passes |

### Kept

| Change | Why |
| --- | --- |
| The lossy handshakes are 4,000 with under 20 late ones, for 1,000 with under 5 | The rates are the same. QUIC's own randomness makes each run a new sample, so the larger one only decides more reliably |
| A contended host runs 3 seeds, for 20 | The former test stopped at its first failure, and required 105 viewers. The new one requires all 600, and passed once on 20 seeds, which took 427 s |
| `tight-links` and five sweeps run 20 seeds, where their expected failures searched 200 or 400 | Twenty is what passing sweeps have, and a search that finds nothing is too slow for CI. Run once, each sweep kept P5 on 100 seeds, and `tight-links` on 80 further ones. `joiners_that_try_a_second_relay_get_one_rendition_from_both` met its bound of 0.1% frozen on only 88 of 100, so it has no margin |
| A last relay's test bounds the frozen share, where it required no `video_suspended` | That counter went with the former overload rules. The share is its effect |
| The transfers of `stalls.rs` wait up to 20 s for their receipts, for 3 s | The sender's buffer now accepts frames long before they leave, so 3 s after the last one means something else. Both forms require every frame, and neither bounds the total |
| A viewer that leaves is no longer locked out within 3 s | No promise covers that. A removal, a revocation and an expiry after the leave are each tested with the 3 s |
| The tests of the input's classifier, the selector's reserves and its rule for a lossy ingest relay, and the former overload rules are deleted | So is that code. The tests of commands and sweeps cover the behavior that remains |
| A blocked listener confirms 4 frames, for 100. The backpressure test sends audio, for data | A listener now confirms only what it has written, and data is reliable |
| The flood of one ticket has shorter bursts | Its rate and bounds are the same. The bursts had stalled the flood's own links |
| `62f7965d` and `e023698a` loosened three bounds of narrow calls | `6a84bde5` set them to their first values or below |

`2e820bd4` made `calls_leave_an_altering_relay_at_once_and_do_not_return` an expected failure, with a row among the known issues. Its seeds and bounds are unchanged,
and it passes again since `e6d3e30c`.

## From `bc77adf5` to the release

A model that wrote none of the changes read each changed line of an existing test or scenario, commit by commit.

| Change | Now | Result |
| --- | --- | --- |
| `eb0204ec`: damage no longer fails a file of MPEG-TS, only a skipped picture does | The former test was wrong only for joined segments | **A loss with exit code 0.** With its middle third zeroed, a file of audio delivered 331 of 501 frames, and one of intra pictures 201 of 300. `63ad6ca4` [fixed that](bug-open-input-faults.md) and restored the test; both files now give 2 |
| `a2cb64cb`: `million-listeners` allows a join 4,000 ms, for 3,000, since its publisher now restarts | 3,000 ms again. The longer bound applied to every join, and a restart of 1 s leaves room within 3 s | Not decided by it: [the run](million-listeners.md#with-key-distributors) missed both bounds |
| `e6d3e30c`: half of a test's seeds use a shorter poll interval | Every seed runs with both | Passes |
| `a2cdca13`: the send interval must settle with 2,000 links, for 3,000, which avoids the range in which the new target rises | Both loads, with the same bounds | Passes |
| `0764e892`: two tests of a publisher's outage use a relay that withholds, for one that is cut off | Both kinds of relay | Pass |
| `6f7ad30b`: a test of the publisher's probe moves to a distant link, where 2 of 12 seeds may fail over twice | The former link and its bound on every seed, beside it | Passes |

Kept:

| Change | Why |
| --- | --- |
| `2b888c88`: a viewer's fallback sessions may last 14 and 15 s longer | That is the new, documented rule. The return to the best distributor and the limit of three devices are still asserted at the former times |
| `7bab5687`: test data no longer replaces a silent publisher within 1.3 s, and a signal fails an undeclared pipe | Both former expectations were the bugs. The 1.3 s now apply after the broadcast's end |
| `4131ab28`: a publisher confirms no question that its application has not taken, for 100 | The former test required confirming questions that a reload lost. All 130 must still arrive |
| `067ed891` and `1aaf9395`: the tests' pages pad their datagrams, and their thread reports withheld video | The real ones do. No bound changed |
| `e9fc40c1`: an expected failure searches 200 seeds, for 40 | It found no miss in the first 40 any more |
| `405b19d8`: a gateway test numbers its 20 clients from 1 | A datagram of one zero byte is now padding |
| `7949d570`: a trace's CPU time must be above 0, for 50 | The test was new, and checks the summary's parsing. The figure depends on the machine |
