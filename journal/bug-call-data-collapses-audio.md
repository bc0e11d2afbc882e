# Data frames in a call harmed its live audio (partly open)

**Found by** a model tester of this round's fixes. With live audio and one data frame of 20 bytes a second, a listener behind `tbf` at 120 kbit/s
got under 70% of the audio in 14 of 18 runs. Without the data no run did, and on 308416a 1 of 15.

**Cause.** Any data frame stopped a relay from skipping late audio for 3 s, and made the link repair every block for 1.8 s. A backlog then never
ended, and the link carried frames that were stale on arrival, data too.

**Fix.** Unless the sender's media is mostly data, a relay skips the late bundles that have no data frame. If those with data are at most a quarter of
the backlog, it also abandons its batches, and resends their data up to an age of 1.5 s. The tester's case then got all 700 audio frames in 16 of 17
runs, and 453 in one, which still fails it. Four runs without the fix got 0 to 54.

| Failed attempt | Result |
| --- | --- |
| Skip data like audio | Simulated, it lost data on links that had lost none |
| Repair for only 400 ms unless the media is mostly data | The same: 59% of 25 small frames a second at 120 kbit/s |
| Never abandon a batch with data | It passed in simulation, but 4 of 6 real runs failed |
| Always abandon and resend | With ten data frames a second at 144 kbit/s, 56% of the audio was lost instead of 34%. The quarter makes it 9% |
| Skip at the sender too | At 112 kbit/s it lost 5 to 45% of the audio, where waiting input lost none |
| Never make input with audio wait for receipts, and skip instead | With 40 kbit/s of data at 152 kbit/s the delay stayed below 2 s, but 36% of the audio and 11% of the data were lost instead of none |

**Cost.** A narrow link that would have caught up now skips audio, as it does without data: up to 2% on average in simulation.

**Open.**

- At 110 kbit/s, 3 of 8 real runs still get only 37 to 56% of the audio. Before, all of six got under 18%.
- Ten data frames of 300 bytes a second at 150 kbit/s still lose most frames in real runs, on the uplink and the downlink. A relay cannot remove the audio from a bundle with data.
- If live data outweighs the audio and exceeds the path, standard input waits, and the audio in that pipe was 7 to 11 s late after 26 s. Such input looks like
  a file that is sent during a voice call, which must wait.

**Tests.** `relay_skips_late_audio_and_keeps_the_data_between`. Expected to fail: `frequent_data_beside_audio_survives_a_narrow_link` and
`live_audio_does_not_wait_behind_data_that_outweighs_it`.

A model tester of the fix measured its cost with the real commands: with data bursts of 6 kB at 150 kbit/s, a call loses 3.2% of its audio on average and up to 8%,
against 0.3% before, in 9 runs each.
`audio_survives_data_bursts_that_the_link_can_carry` is expected to fail.

The fix stays, because the old behavior was worse once the bursts were 3 s apart or less. These are runs of the real commands for 30 s behind `tbf` with a bucket of 3 kB,
93cfacc (before) beside 7ab35de (after), on three cores that also ran a build:

| Downlink and data | Runs each | Audio lost before | After | Data frames lost before | After |
| --- | --- | --- | --- | --- | --- |
| 150 kbit/s, 6 kB every 5 s | 9 | 1.6% | 3.1% | 0 of 54 | 0 |
| Every 4 s | 6 | 2.9% | 2.5% | 0 of 48 | 0 |
| Every 3 s | 9 | 25% | 5.5% | 21 of 90 | 0 |
| Every 2 s | 9 | 43% | 13% | 59 of 135 | 2 |
| Every second, which outweighs the audio | 3 | 8.1% | 13% | 8 of 90 | 10 |
| 120 kbit/s, 20 bytes a second | 9 | 40% | 12% | 106 of 270 | 4 |

**A failed attempt.** Skipping only after 900 ms instead of 450 passes that test, but `relay_skips_late_audio_and_keeps_the_data_between` then loses 86 frames at 120 kbit/s, where it allows 50.
The real commands gained nothing either: bursts every 5 s lost 4.2% against 2.4%, and every 3 s 4.8% against 5.4%, in 6 runs each.
