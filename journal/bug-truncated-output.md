# `watch` and `call` truncated their output and exited with 0

**Found by** model testers of media and of calls. With a reader that was 3 s behind at the end, the output had 7 of 50 frames and part of the eighth.

**Cause.** The expiry of a flush timeout of 2 s was converted to success.

**Fix.** A command waits for its reader. Only a signal starts the timeout, after which the remaining frames count as unwritten and the command exits with 1.
A blocked write does not report its progress, so each write is one frame or at most `PIPE_BUF` bytes of whole frames. That makes the count exact.

**Cost.** More system calls for a batch above 4 KiB, not measured. `--duration` no longer bounds a command whose reader never reads.

**Tests.** `command_waits_for_a_reader_that_is_behind_at_its_end` and `signal_that_truncates_the_output_counts_its_frames_and_is_a_failure`.
