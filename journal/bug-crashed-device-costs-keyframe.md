# A crashed device costs another one the cached keyframe (open)

**Found by** a model tester of [the fix for repeated frames](bug-restarted-viewer-repeats-frames.md). With keyframes 8 s apart and an encoder that ignores
requests, a device that joins 32 s after a crash of the same subscriber's other device waits 7 s for a picture. Audio starts at once. With the documented
keyframe interval of 2 s, or an encoder that obeys requests, the picture arrives within 3 s.

**Why the publisher cannot know.** Two histories give the publisher and the joiner the same messages:

1. The other device crashed 32 s ago.
2. Its relay has withheld its signals for 32 s. It played the cached keyframe, exited, and was restarted as the joiner, without its position.

A viewer plays for 60 s without an answer, so the second is possible, and the cached keyframe would then be accepted twice (I6). While the publisher
signs clock proofs, a viewer needs no answer of its own at all, so the crash may have any age. `audience_with_proofs_plays_for_ten_minutes_without_a_challenge`
requires that, and so excludes every fix for `old_crash_costs_no_keyframe_in_an_audience_with_proofs` that works between the publisher and viewers alone.

**Options**, rejected by reasoning and not built:

- **A signal from each viewer every 10 s,** without which it stops or is evicted. That is three times the load that
  [collapsed a narrow uplink](bug-challenges-fill-uplink.md).
- **Relays report lost links, and the publisher evicts those sessions.** Eviction needs no trust in the relay, and would cover crashes older than about 17 s
  (5 s link timeout, 2.5 s key validity, 9 s keyframe age). But every outage of 5 s would then cost each of its viewers a handshake and a key update on the
  publisher's uplink, where today it costs nothing. That trades a late picture after a crash for slower returns of whole sites.

**Tests**, both expected to fail: `broadcast/joiner-loses-cached-keyframe`, and the one above.
