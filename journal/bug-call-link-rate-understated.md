# A call failed at the documented link rate of 80 kbit/s

**Found by** a tester of calls, with `--video-kbps 0` behind `tbf` with a queue of 200 ms.

**Symptom.** At 80 kbit/s each party gets under 20% of the audio. Release 0.2.0 does the same: 0 to 11% at 80 kbit/s, mostly under half
at 96, and all of it in three calls of five at 104.

**Cause.** Padded audio, headers, reports and the standby link take about 100 kbit/s in each direction. The documented figure was wrong.

**Fix.** None restores the figure: [draining the queue](bug-narrow-call-after-outage.md) changes nothing at 80 kbit/s, and less padding
would reveal frame sizes. The documentation now states 112 kbit/s, at which five of five calls delivered everything.
Later, [a compact packet and repair within the path's rate](narrow-calls.md) made it fit.

**Test.** `audio_arrives_at_80_kbps` in `crates/client/tests/calls/narrow_links.rs` failed without the later fix.
