# An encoder could outlive its call

It was a known issue: a process that left the command's group was found only by an inherited variable, so one that also cleared its environment kept the microphone open.

**Fix.** On Linux the command runs under a shell that is a subreaper, and the watchdog signals that shell's descendants. The option survives `exec`, so this needs no second process
of the binary, as was first assumed. The shell reports the command's exit code through a socket. Other systems still signal only the group.

A model that tested this fix found two regressions. After SIGKILL of the command, the search killed the `sleep` that kept the subreaper alive, and deeper processes went to init; the subreaper now becomes
that `sleep`. And a script's `kill -KILL 0` ends the subreaper, so the search by the variable, which the first version had deleted, is back. A process that escapes both needs that kill and a cleared environment.

A model that tested the commands also noted that a source with a stalled output did not stop a silent encoder. Only listeners polled for the end of their call, and now both parties do.

Tests: `nested_encoder_that_ignores_sigterm_ends_when_its_caller_or_its_group_is_killed`, `encoder_in_its_own_process_group_ends_with_the_call` and `caller_with_a_blocked_output_stops_a_silent_encoder_at_the_hang_up`.
