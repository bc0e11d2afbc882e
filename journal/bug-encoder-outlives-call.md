# An encoder could outlive its call

It was a known issue: a process that left the command's group was found only by an inherited variable, so one that also cleared its environment kept the microphone open.

**Fix.** On Linux the command runs under a shell that is a subreaper, and the watchdog signals that shell's descendants. The option survives `exec`, so this needs no second process
of the binary, as was first assumed. The shell reports the command's exit code through a socket. `BLINDRELAY_INPUT_RUN` is gone. Other systems still signal only the group.

A model that tested the commands also noted that a source with a stalled output did not stop a silent encoder. Only listeners polled for the end of their call, and now both parties do.

Tests: `encoder_in_its_own_process_group_ends_with_the_call` and `caller_with_a_blocked_output_stops_a_silent_encoder_at_the_hang_up`.
