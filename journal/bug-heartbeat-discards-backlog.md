# Viewers dropped a confirmed backlog as stale

**Found by** a model that tested the native clients.

**How it showed.** After an uplink outage of 7 s, `publish --input-mode file` exited with 0, and viewers that had watched for over 12 s lacked 27 to 97 frames.

**Cause.** A relay merged the backlog with the heartbeats that followed it. The viewer's loosened bound put that heartbeat outside the window, and it dropped the whole bundle before the check that holds doubtful frames for a clock proof.

**Fix.** A stale heartbeat discards a bundle only if none of its frames is doubtful. The frames pass the same check of their age afterwards, so P4 is unaffected. No attempt failed.

**Test.** `doubtful_frames_before_a_heartbeat_wait_for_a_clock_proof`.
