# A restored caller took lost frames as confirmed

A model tester of keys restored `call dial` from a memory snapshot of 0.4 to 2 s. None of its next 20 data frames arrived, and it exited with 0.

**Cause.** A confirmation is a count. The copy's burst reached its original's count before a signal arrived, so the count
showed no rollback, and confirmed other frames than the peer had accepted.

**Fix.** A party that has not run for 150 ms asks how many of its frames from before that instant the peer has. Until the answer,
later frames are not confirmed, and a hang-up waits. If the peer has more than the party had sealed, the session lapses and those
frames are reported as unconfirmed.

**Cost.** Two signals after each such stall. A party keeps up to 4,096 timestamps of the last 15 s. No other message changes.

**A clock that resumes.** Such a copy, or one that starts within 150 ms, asks nothing, and still lost a burst silently. Every signal now has a
4-byte checksum of the accepted frames' tags, which the sender compares with up to 4,096 of its own. A receipt does not say which frames were skipped, so
the comparison starts again after a gap. A restore that coincides with a gap is then reported, but with only the gap's count.

**Tests.** `restored_call_party_takes_no_lost_frame_as_confirmed` and `frames_that_follow_a_pause_are_confirmed`.
`restored_call_party_with_a_resumed_clock_takes_no_lost_frame_as_confirmed` covers the checksum.

## A bug of the fix

A model tester of this fix stalled a caller more often than once in a round trip. Each round trip checked one stall, so the queue grew: 450 delivered
frames were unconfirmed, and after 15 s a false rollback lost about 100. Up to 16 stalls are now checked at once. Test:
`stalls_within_a_round_trip_are_checked_in_one_round_trip`.
