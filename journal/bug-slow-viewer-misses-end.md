# A viewer on a thin link never learned of the end

**Found by** a model tester of the SDK.

**How it showed.** Behind shapers of 64 kbit/s, 4 or 5 of 6 viewers stayed `paused` after the end, and up to 54 of 301 frames were in no count.

**Cause.** A relay passed the final bundle to each link once. A link gives up on a batch that it cannot repair in time, and no later bundle showed that loss.

**Fix.** A relay repeats the final bundle after 2 s, and then every 5 s while it keeps the stream. An acknowledgement cannot end the repeats, because a
receiver also acknowledges the blocks that it has skipped.

The test then showed a second bug on 6 of 150 seeds. A slower relay delivered frames after another's final bundle, so they were accepted although already
reported as missing, and the state left `broadcast-ended`. A viewer now accepts no frame after that report, as it accepts none behind any later bundle's.

**Failed attempt.** Rejecting only bundles other than the final one left 1 seed, because a relay merges the final bundle with those before it.

**Cost** (computed). One short bundle for each subscriber every 5 s after the end.

**Test.** `end_is_reported_on_a_link_that_is_too_slow_for_the_audio`.
