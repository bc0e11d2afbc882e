# A paused receiver skipped fresh frames

**Found by** the model that wrote the fix for restored receivers, which recorded it as that fix's cost.

**How it showed.** A receiver that was stopped for 1 s or more skipped the frames of that time, data too, and reported a gap.

**Cause.** The [fix for restored receivers](bug-restored-receiver-repeats-frames.md) took every such pause for a restore.

**Fix.** The SDK gives viewers and calls the [roster's kernel evidence](bug-pause-stops-degraded-roster.md). A receiver advances the kernel's
counter before each datagram, so restored process memory is detected at any age, also under 1 s. After a gap of 1 s it skips frames only if the
kernel's timers missed that time. The clock may have been read before the snapshot, so a restore is reported until a later reading arrives.

**Cost** (computed). One system call for each datagram, sent frame and turn, and three descriptors for each handle. If the process is also stopped around a
restore of the whole machine, the clock can skip 1.1 s unnoticed instead of 1 s, plus a tenth of the time for which it was stopped.

**Failed attempt.** The first version allowed 1.1 s without such a stop too, because a jump of that length fits between two keepalives. A gap of up to 1.15 s
now counts as a restore unless a keepalive splits it, so 10 to 40% of the pauses of 1 to 1.15 s still skip their frames (computed).

**What remains.** A paused machine has the same memory, clocks and kernel as a restored one, so it still skips. Browsers and other systems
have no such evidence. A relay retains 3 s for a resuming viewer, so a model tester's pause of 6 s lost 180 frames, which were counted.
A call's frames are outside its freshness window after a pause of about 1.7 s, and P4 requires their rejection.

**Test.** `stopped_process_writes_the_frames_of_its_pause`, `listener_accepts_the_data_frames_of_a_pause_that_is_no_restore`, and the two tests
of a driver in `crates/testbed/tests/snapshots`. `viewer_without_evidence_against_a_restore_accepts_the_frames_of_a_pause` is expected to fail.
