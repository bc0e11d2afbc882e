# `relay:zone` hit random relays, which hid the cost of a dead zone

**Found by** a model developer, because a zone's outage congested nothing. The report listed the relays 5, 8 and 9, which are in two zones.

**Cause.** Without `zone_count`, `bench` makes each host a zone, but the fault scheduler saw no zones.

**Fix.** The scheduler gets the layout's zone count. Earlier runs in namespaces with this target, such as the four zones of `busy-night-faults`, killed random relays.

**What it hid.** One run each with 8,000 viewers in four zones, behind links of 500 Mbit/s:

| Fault | Result |
| --- | --- |
| Two relays of a zone die | P5 holds, with 2.3 s at most |
| All three die for 5 s | **Open.** 1,799 resumptions take over 3 s, and up to 8.4 s. Video takes up to 17.9 s, and stops in other zones too |

The link could carry the viewers' audio, but they resume with video, as after [a zone's pause](bug-paused-zone.md). In the simulator, 0.2.0 and 0.3.0 both miss the bound on 4 of 4 seeds,
with 8 to 11 s. No new fix was attempted: resuming with audio [had failed](bug-peak-failures.md#a-zones-last-relay).

**Tests.** `fault_targets_know_that_each_host_is_a_zone`. `audio_resumes_through_the_narrow_link_of_a_dead_zone` is expected to fail.

With this targeting, four zones of `busy-night-faults`, shortened to 80 s with the same load and events, kept P1 to P4 in six runs and P5 in five. In the other, one viewer's video
resumed after 3.4 s, and three gaps of over 3 s were not traced. Its generator lagged by up to 1 s.
