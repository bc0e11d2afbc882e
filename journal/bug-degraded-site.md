# Viewers took a narrow site for their own link (partly open)

**Found by** a model developer, in [real runs](zones.md#results) and then in the simulator.

**How it showed.** Each link of a site's two relays narrowed to 1 Mbit/s for 9 s, under 1.2 Mbit/s of video. On 24 of 40 seeds, a viewer had no picture
until the end of the run.

**Cause.** The viewer compared its relay with the other one of its zone. That one's train was slow, or its trial deficient, which the viewer took as proof
that its own link was narrow. It then compared no relay for 6 or 18 s.

**Fix.** Such a result from the degraded relay's own zone starts no pause. The comparison continues once, and prefers another zone. Then 5 of the 40 seeds missed P5, and 6 after unrelated changes.

**Cost.** In a cluster with several zones, a viewer whose own link is narrow spends one more handshake and train on a comparison, and behind a policer one more trial.

**What remains.** On three of those five seeds, the neighbor reported a fault of its own source, and its trial therefore lasted up to 5 s. That rule keeps a zone's viewers
from [filling its link](bug-paused-zone.md). On one, a slow train from another zone started the pause, and on one the keyframe came 0.5 s late. No fix of these was attempted.
With the real commands and one limit of 1 to 4 Mbit/s for each relay, one of 12 viewers had no frame of either track for over 3 s in 4 of 36 runs before this fix, and for at most 3.14 s.

**Tests.** `viewer_tries_another_zone_when_a_neighbor_of_its_relay_is_narrow_too`. `viewers_leave_a_narrow_site_within_3_s` is expected to fail.
