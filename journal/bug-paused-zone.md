# A paused zone's viewers fill its link (open)

**Found by** a model developer, [in the simulator](zones.md#results).

**How it shows.** All three relays of a zone stop for 1.5 s. Its link to the other zones carries the stream for about 12 of its 85 viewers, and has a queue of 1.5 s.

**Cause.** The viewers cannot tell the pause from a dead zone, so all subscribe elsewhere within a second. The queue fills, the new links fall silent, and
many viewers open a second and third. Their own relays are back by then, but get their stream through the same queue. When that stream stalls, the viewers leave again.

**Failed attempts**, each on seeds 1 to 18 of `paused-zone.toml`:

| Change | Seeds that miss P5 | Slowest join, median and maximum |
| --- | --- | --- |
| None | 18 | 8.1 and 11.5 s |
| Return from a lossy remote path to a local relay that lacks video | 18 | 8.1 and 11.5 s |
| Close an abandoned remote link without waiting for acknowledgements | 18 | 10.2 and 11.5 s |
| Try no remote relay for 3 s after a new remote link has fallen silent or slow | 18 | 8.0 and 11.4 s |
| The same for 6 s | 18 | 5.9 and 7.7 s |
| Spread the departures over 1 s while a local relay answers | 18 | 7.7 and 11.2 s |
| Spread all departures over 1 s, with the immediate close | 9 | 2.8 and 10.9 s |
| Over 1.5 s, with the pause of 6 s too | 4 | 1.8 and 3.8 s |

None was kept. The last two mostly outwait this scenario's pause, and add their whole delay to the failure of a dead zone. The pause of 6 s would break P5 for a
viewer whose zone is cut off and whose first remote relay fails. Since a dead zone's viewers must leave within 3 s, some pause will always start the rush. A relay would
have to know the link's capacity, and refuse the other zone's viewers beyond it.

**Test.** `viewers_resume_after_a_pause_of_their_zone` is expected to fail.

## A dead zone within 400 ms

A joiner gives its zone 300 ms, and then needs two round trips. In `viewer_leaves_a_dead_zone_within_400_ms`, that is 300 + 2 × 40 ms plus six of the test's steps of 10 ms: 440 ms
on all 20 seeds, far within P5. A wait of 200 ms gives 340 ms, but fails `viewer_leaves_a_dead_zone_and_returns_to_it`, which guards the 300 ms that a busy zone needs. The first
test is therefore expected to fail.
