# A live standby dropped standard input and exited with 0

**Found by** a model tester of the media commands.

**How it showed.** A standby that had taken over dropped 126 of 600 frames during a pause of the roster, and exited with 0.

**Cause.** All unsent frames of a standby counted as intended.

**Fix.** Only those before its first sent frame, or of a period in which it yields, do. No attempt failed, and it costs nothing.

**Test.** `standby_fails_only_for_the_input_that_it_drops_after_its_takeover`.
