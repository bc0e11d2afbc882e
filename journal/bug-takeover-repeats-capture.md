# A takeover can repeat a tenth of a second (open)

**Found by** random schedules with standbys. The checker reports `duplicate_accepted`, which violates P4, on 2 of 300 seeds from 3000009200000. The code before the faster registration did so on none of those,
and on 1 of 200 seeds of a scenario with only such takeovers, as does the present code.

**Cause.** A publisher that replaces a live one seals before that one learns of it. In seed 3000009200088 both were live from 10.460 to 10.566 s, and the repeated audio frames were captured from 10.46 s on.
In 3000009200145 the overlap was 16 ms, and one frame of each track was repeated. So a viewer accepts a moment from each of the two incarnations. I inferred that from these times, and did not print the frames' incarnations.

Each frame is genuine and in the order of I6. But if both publishers have the same live input, viewers hear that moment twice, and the checker is right to count it.

**Not fixed, and not attempted.** The successor could discard its input until the predecessor must have stopped, which would lengthen every restart. Or a viewer could drop the successor's frames by their presentation time, which two encoders do not share.

**Test.** `takeover_from_a_live_publisher_repeats_no_capture` is expected to fail.
