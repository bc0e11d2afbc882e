# A live publisher dropped audio to wait for its video (partly open)

**Found by** a model tester of the SDK.

**How it showed.** `send_live_frame` with 1.9 Mbit/s of video on an uplink of 500 kbit/s lost 5 to 37% of the audio as `Error::Late`.

**Cause.** Whenever the link tried the video, its backlog made all input wait, and the audio became late. The wait also hid the excess from the link,
which then kept the video for longer.

**Fix.** Live input with audio or data does not wait while the link carries its video and queues for at most 250 ms. The link omits the video instead. In simulation, six runs at
500 kbit/s lost 0 to 0.8% of the audio instead of 6 to 23%.

**Failed attempt.** Without the limit on the queue, a publisher over TCP at 500 kbit/s lost almost no audio, but its longest stall was 1.5 to 5.4 s in seven runs
instead of 1.4 to 2.6 s in four. With it, eight runs stalled for 1.2 to 3.2 s and lost up to 21%, so [that bug](bug-tunnel-hides-path-rate.md) stays open.

**Cost.** Such video counts as undelivered instead of late, so `send_live_frame` does not report it. The `Bitrate` events remain.

**Open.** At 200 kbit/s the audio that was queued behind the video is itself a backlog, and 3 to 7% becomes late. Without any wait at most 0.7% is lost,
but then nothing bounds the delay of audio that exceeds the link, so that attempt was dropped.

**Tests.** `excess_video_does_not_make_live_audio_late`. Expected to fail: `excess_video_does_not_make_live_audio_late_at_200_kbps`.

**Open, without an attempt or a test of its own.** A model tester of this fix measured 4 to 57% of lost audio behind `tbf` with a bucket of 64 kB at 0.5 to 2 Mbit/s, and 6 to 7% with 3 kB at 500 kbit/s.
Up to 420 of 2,000 synthetic frames were then in no counter, because that source skips its own backlog.

**Later.** [The feed scheduler](feed-scheduler.md) lets live input wait only for layer 0, and the test at 200 kbit/s passes.
