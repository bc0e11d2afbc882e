# A call took lost frames as delivered, and delivered ones as lost

**Found by** model testers of calls, with suspensions and outages of 1 to 4 s.

| Symptom | Cause |
| --- | --- |
| 27 of the last 50 frames arrived, or a paused listener skipped a second, and `call dial` exited with 0 | A receipt was the newest counter, which confirmed every skipped frame |
| 303 of 500 frames arrived, with no gap | A new handshake discarded the old session's counts |
| Exit 3 for frames that had arrived | The same. Receipts travel only in signals, so the last one was seconds old |
| 10 of 11 input frames were dropped, with exit 0 | Input did not wait for the handshake after a lapse |
| Data frames of an outage of 0.8 to 1.2 s were lost, although fresh | A new path repeated at most 550 ms, and a link repaired for 1 s |

**Fix.** A receipt counts skipped frames. The parties exchange their ended sessions' final counts, a hang-up continues across a handshake, and
an unknown count is a gap of 0. Standard input waits for up to 15 s while the call is interrupted. Data is repeated and repaired for 1.8 s.

**Options that lost.** Exit 3 only for the last 2 s would call a file with a hole delivered. Sealing lost frames again would break their order, or the
freshness window, and a restored receiver would output them twice. So the open bundle of a sender that is suspended for over 2 s is still lost, and reported.
A [paused receiver](bug-restored-receiver-repeats-frames.md) still skips frames, since its input equals a restored one's.

**Limits.** A party that does not hear its peer at the end has only an upper bound. The first version of two new tests demanded an exact count there.

**Cost.** 5 or 6 bytes in each signal, and up to four signals after a reconnection. A live pipeline on standard input exits with 3 after any loss.
An unrepairable block of data delays the following ones by 1.8 s.

**Tests.** `crates/client/tests/calls/totals.rs`, with 400 random schedules, and `input_waits_and_both_parties_count_the_frames_that_a_suspension_loses`.
