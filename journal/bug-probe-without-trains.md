# Redundancy left a probe no room for a train

**Found by** `video_of_a_call_returns_within_five_seconds_despite_jitter`, whose seed 4 failed after an unrelated change of timing.
The link had been wide again for 7 s, and carried no video.

**Cause.** A jittered train had lowered the rate to 10.8 kB/s, twice the audio's demand. A probe raises the rate only after a train,
and its padding gets what the media leaves. Redundancy is limited to three quarters of the rate, but saved credit paid for a second copy of
every batch beyond that. The probe therefore sent no train for 3.5 s, until the credit had run out.

**Fix.** During a probe at such a low rate, the saved credit is at most one datagram.

**Result.** Of seeds 0 to 399, 5 failed before and 3 fail now. Those three get their video one keyframe too late for the test. Their last probe
on the narrow link was followed by a wait of 2 to 3.5 s, which is the intended backoff. It was left as it is.

**Cost.** Computed: during such a probe, some audio batches have one copy instead of two. No format changes.

**Test.** `probe_sends_a_train_although_redundancy_could_fill_its_rate`.
