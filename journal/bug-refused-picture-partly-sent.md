# A refused picture was sent in part, and audio with rendition 0 was refused

**Found by** a model tester of the SDK.

**How it showed.** `Publisher::send_renditions` returned `TooLarge` for a picture, but viewers got its lower renditions. An application
that forwarded a received audio frame with its rendition, 0, got `InvalidRendition`.

**Cause.** The sealer checked each frame only when its turn came, and checked the rendition of every track.

**Fix.** `OutgoingFrame::check_limits` runs for all renditions before the first is sealed, and ignores the rendition of other tracks.
There were no failed attempts, and no cost.

**Tests.** `refused_picture_sends_no_rendition` and `audio_may_have_rendition_0` in `crates/client/tests/sdk/delivery.rs`.
