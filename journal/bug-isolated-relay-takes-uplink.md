# One cut-off relay degraded a broadcast on a thin uplink (partly open)

**Found by** a model tester of the network, with the real commands.

**How it showed.** The uplink had room for one copy of the stream. When the relay that the publisher only probes lost the other relays, viewers at healthy relays
lacked video for 4 to 18 s at a time, in 4 of 5 runs. A cut-off standby relay had the same effect.

**Cause.** The [probe](bug-two-useless-relays.md) believed one `Stalled` greeting and opened more links. The cut-off relay then asked for a copy, and the publisher takes a
second copy that does not fit as evidence against its ingest relay.

**Fix.** A stall counts only if the next answer, for which another relay is asked at once, states one too. Otherwise the probe stays with that other relay. In two runs of the
tester's script, the longest gap at a healthy relay was 0.23 s.

**Cost.** A real stall is noticed a round trip later, or a second if that handshake is lost. A fourth relay then sees the publisher's address, and can hide the stall.

**What remains.** A cut-off standby asks for a copy without any probe, and a cluster of three has no second witness. With a random relay cut off, the simulated video is frozen
for 15 to 44% of the run on 6 of 24 seeds with six relays, and for over 4% on 14 of 24 with three. The fix above changed none of these runs.

**Failed attempts.** Refusing a copy while the uplink's measured rate is too low and the probed relay has the stream left the expected failure as it was. Leaving the standby instead of the
ingest relay, if the probed relay had the stream at the request, left 3 of 24 seeds frozen for over 7.5% with six relays and 18 of 24 with three. Two traces show other causes: a cut-off
relay of the best rank returns after its backoff and takes the uplink again, and with three relays the only witness may be the cut-off one. Both attempts were removed.

**Tests.** `stall_of_one_relay_needs_the_confirmation_of_another`. `one_isolated_relay_freezes_no_broadcast_on_an_uplink_with_room_for_one_copy` was expected to fail.

## The relays state their isolation

The publisher cannot see which of its two relays is cut off, but the relays can. One that takes the stream now sends `SetIsolated` when it has no answering parent and no child.
If the uplink must choose, an isolated relay loses, the standby first, and isolated standbys then get no copy for 30 s. If both are isolated because no other relay has viewers,
the next standby decides: it reaches one of them.

| Relays | Seeds of 24 frozen for over 7.5%, before | After | Worst, after |
| --- | --- | --- | --- |
| 6 | 4 | 0 | 0.3% |
| 3 | 11 | 0 | 0.3% |
| 2 | 20 | 20 | 39% |

With two relays the statement is ignored. A hostile one could cut the other off, take the uplink, and have the honest one refused. The test above now passes, and
`two_relays_that_lose_each_other_freeze_no_broadcast_on_an_uplink_with_room_for_one_copy` is expected to fail.

One isolated relay of six later still froze the broadcast for 4 s on single seeds (1 of 400 at `4c682443`). Since the [work on failover](failure-detection.md) and on the feeds, none of 2,000 seeds has, so
`one_isolated_relay_freezes_no_broadcast_on_any_seed` is an ordinary test. Which change ended it was not traced.
