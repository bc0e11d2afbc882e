# A call dropped pictures when its rendition ended

**Found by** a model tester of the SDK: once the application stopped supplying the current rendition, `send_renditions` succeeded and sent nothing for 0.5 s.

**Cause.** A rendition counted as supplied for 500 ms after its last frame, and a picture without it was not counted.

**Fix.** A rendition has ended once it lacks more consecutive pictures than it did before. Leaving it at every absence would make renditions
of different frame rates alternate. The call changes at once at a keyframe, or asks for one and counts the pictures until then as `rendition_frame_dropped`.
An error for those pictures would have ended programs that mix frame rates.

**Cost.** A keyframe request when a rendition first skips a picture.

**Test.** `picture_is_sent_or_counted_when_its_rendition_ends`.
