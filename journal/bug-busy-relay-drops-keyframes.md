# A busy relay dropped a resuming viewer's keyframes

**The fixes below are not in the product.** They are in [a patch](failover-patch.md) that fails other tests, and their own are expected to fail or are in that patch.

**Who found it.** The full-size night, in which viewers of a zone's last relay lacked video for over 3 s. A model traced it in the simulator.

**Cause.** The relay cut a resuming viewer's backlog, with its keyframe if that was over 1.1 s old. At the next keyframe the thread fell behind, and took
the video from the same viewers at once. That abandoned the keyframe which they were waiting for, so their first picture came two keyframe intervals after the failure.

**Fix.** For 3 s after a viewer's video resumes or restarts, its first keyframe goes out as a still if the rest is cut. That costs the thread one keyframe, or 0.27 s of video, for each such viewer.
It does not apply to a viewer whom the budget admits without video, because a crowd's keyframes would overflow the link that the budget protects.

A last relay at 90% of its thread, with a keyframe 0.2 s after the failure, on ten seeds:

| | Runs that keep P5 | Video resumptions over 3 s |
| --- | --- | --- |
| Control | 2 | 22 |
| The keyframe of a resumption | 5 | 1 |
| Also that of a restart | 6 | 1 |

The remaining misses are periods of 3.1 to 5.1 s in which the thread has no time for a viewer's video. That is [arithmetic](resuming-feeds.md), and stays a known issue.

**Undone.** A feed that gets only stills also requested a keyframe once its last one was 2.2 s old. With 200 kbit/s of video on 350, the longest period without a picture
fell from 16.8 to 12.7 s, but their number hardly changed, and the audio's p99 behind the policers of `audio-fallback` rose from 386 to 612 ms.

**Tests.** `viewer_whose_backlog_a_busy_worker_cuts_gets_its_keyframe` and `keyframe_that_restarts_the_video_outlasts_a_step_down`.
