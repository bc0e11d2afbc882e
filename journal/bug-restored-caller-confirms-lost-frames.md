# A restored caller took lost frames as confirmed

A model tester of keys restored `call dial` from a memory snapshot of 0.4 to 2 s. None of its next 20 data frames arrived, and it exited with 0.

**Cause.** A confirmation is a count. The copy's burst reached its original's count before a signal arrived, so the count
showed no rollback, and confirmed other frames than the peer had accepted.

**Fix.** A party that has not run for 150 ms asks how many of its frames from before that instant the peer has. Until the answer,
later frames are not confirmed, and a hang-up waits. If the peer has more than the party had sealed, the session lapses and those
frames are reported as unconfirmed.

**Cost.** Two signals after each such stall. A party keeps up to 4,096 timestamps of the last 15 s. No other message changes.

**Open.** A copy whose clock resumes, or that starts within 150 ms of the snapshot, asks nothing. It still loses a burst silently if that
reaches the original's count before the peer's next signal. A digest of the accepted frames in every signal would cover it, and was not built.

**Tests.** `restored_call_party_takes_no_lost_frame_as_confirmed` and `frames_that_follow_a_pause_are_confirmed`.
`restored_call_party_with_a_resumed_clock_takes_no_lost_frame_as_confirmed` is expected to fail.

## A bug of the fix

A model tester of this fix stalled a caller more often than once in a round trip. Each round trip checked one stall, so the queue grew: 450 delivered
frames were unconfirmed, and after 15 s a false rollback lost about 100. Up to 16 stalls are now checked at once. Test:
`stalls_within_a_round_trip_are_checked_in_one_round_trip`.
