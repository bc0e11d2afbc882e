# Lossy viewers lost the last batch before a stall

**Found by** a model that checked a record of real commands.

**How it showed.** At 20% loss, a pause of 2 s of `publish --input-mode file` cost single viewers 1 to 5 frames that the relay had confirmed. They reported them, and the publisher exited with 0.

**Cause.** A receiver learns of a block that was lost whole only from the next one. A relay repairs a block for 1 s, and a stalled stream has no heartbeats. The first guess was a missing key, which the simulator's counters ruled out.

**Fix.** When its stream has stalled for 800 ms, a relay sends three more symbols of the last block to each viewer with loss that has reported nothing of it. Viewers ping before that, so nearly all others have acknowledged theirs.

| | Before | After |
| --- | --- | --- |
| Real processes, six viewers and eight pauses: runs that lost frames | 4 of 5, with 17 frames | 0 of 5 |
| Skipped blocks in the test's scenario, 12 seeds | 107 | 1 |
| Random schedules from 2000005600000 that miss P5 | 50 of 400 | 50 of 400 |

**Cost.** One more pass over a stream's viewers at each such stall. The bytes on the wire did not rise measurably.

The first version probed after 440 ms, when a relay reports the stall. That also fired while a relay's uplink was congested, and one seed of `viewers_leave_a_congested_uplink` then lacked video for 3.2 s.

**Option that lost, without a trial.** The timer that probes a call's last block would give every lossy viewer's link a deadline after each batch, which a busy relay pays for all the time.

**Test.** `lossy_viewers_get_the_last_batch_before_a_pause_of_the_publisher`.
