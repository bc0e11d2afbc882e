# Video stayed undecodable for want of a keyframe request

**Found by** a model tester of the SDK.

**How it showed.** With an encoder that makes keyframes only on request, a call's video stayed frozen under loss, and viewers could not decode after a publisher's pause.

**Cause.** A call's request is one signal, which was never repeated. A paused publisher refused pictures, which use no counter, so no viewer saw a gap.

**Fix.** A call repeats the request each second in which video continues without a keyframe. A publisher that refused a picture raises
`KeyframeRequested` when it can seal again. No attempt failed. The cost is one signal a second towards an encoder that ignores requests.

**Test.** `keyframe_request_is_repeated_until_a_keyframe_arrives` and `standby_that_refused_a_picture_requests_a_keyframe_when_it_takes_over`.
