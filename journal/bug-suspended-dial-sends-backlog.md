# A suspended source sent everything from before the answer

**Found by** a model tester of [the caller's observation](bug-dial-sends-undecided-input.md).

**How it showed.** `ffmpeg | call dial --input -` was stopped for 2.5 s, from the encoder's first second of output until after the answer.
The reporter received all 8 s from before the answer, without a warning, in 6 of 6 runs.

**Cause.** A pipe that has no media for 2 s counts as a file. That time was measured on the clock, so the caller's own suspension counted.

**Fix.** The idle time and the observation's intervals count only time in which the pipe is read, at most the read's timeout of 0.15 s for each read.
If bytes wait in the pipe at the connection, a chunk is read before the input is classified.

**Cost.** After a suspension, a file in an open pipe can wait for up to 2 s more.

**Test.** `suspension_of_the_caller_does_not_count_as_idle_input`.
