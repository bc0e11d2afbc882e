# A hang-up during the observation made a live pipeline exit with 3

**Found by** a model tester of [the caller's observation](bug-dial-sends-undecided-input.md), which caused it.

**How it showed.** A probing ffmpeg fed `call dial --input -`, and the reporter hung up 0.5 s after its first output. The command failed with
"standard input was not delivered whole" in 4 of 4 runs.

**Cause.** The call's end canceled the observation, and held frames that were not yet paced counted as a file.

**Fix.** The observation is completed after the call's end, and decides the exit code. Counting undecided input as live was rejected: a file that was never sent would give exit code 0.

**Cost.** Such a command exits about 1 s later, and at most 8 s. A stop signal ends the wait.

**Test.** `hang_up_during_the_observation_is_a_failure_only_for_a_file`.
