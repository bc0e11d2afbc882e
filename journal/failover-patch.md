# Fixes of P5 that made the night worse

**The problem.** P5 holds in no full-size night, and 7% of the random schedules miss it. Three models traced about thirty waits to their causes, and fixed them with small scenarios:

| Part | Entries | Commits |
| --- | --- | --- |
| Relay selection, the tree and keys | [failover-waits](failover-waits.md), [lost requests](bug-lost-requests.md) | 240cf09c, bbd67996, 5106f3df, 55ac233a, 04ce0f68, 6a97d907, a4a5f90e |
| Feeds and congestion control | [late video](bug-video-returns-late.md), [lost](bug-lost-switch-keyframe.md) and [dropped keyframes](bug-busy-relay-drops-keyframes.md) | 5aae9b96, e1e69883, a3a37fe3, e8f0c27a, d3c6c7a1 |
| The load controller | [contended hosts](bug-contended-host-collapses.md), [searches](bug-searches-fill-full-network.md) | d9a85045, 3ffda9d6, 1332613a |
| The window of hellos | [late joins](bug-late-joins-after-distributor-death.md) | 818e8809 |

**Together they were worse.** These are three runs of `browser-night` with seed 9411 on the same 34 machines, in this order. The fixes are 60a109cb, which lacks 6a97d907 and a4a5f90e. The control is 8f24a654.

| | Fixes | Control | Fixes |
| --- | --- | --- | --- |
| Zones with at least 20% of steal time; the highest | 7; 38% | 10; 46% | 7; 37% |
| Steady video frozen | 5.1% | 1.3% | 3.7% |
| Periods of over 3 s without a picture, with those behind a rate limit | 30,919 | 6,806 | 26,555 |
| Without any frame | 1,859 | 3,060 | 960 |
| Joins and call setups of over 3 s | 3,277 | 334 | 405 |
| False failovers | 14,020 | 2,571 | 11,164 |
| Failovers for a missing layer | 6,257 | 1,102 | 5,972 |
| `layer_lowered` at the relays | 106,342 | 9,194 | 77,419 |
| `handshake_refused` | 94,354 | 5,612 | 65,080 |
| Resumption, p50, ms | 461 | 551 | 394 |
| After the restart, p50, ms | 669 | 438 | 624 |

P1 to P4 held in all three, and P5 in none. The random schedules did not improve either: 68 of 900 missed P5, against 144 of 2,000. Seven simulated tests failed on the merged result, and a relay
missed P5 after three brief CPU shortages in 7 of 8 real runs, against 0 of 4.

**The decision.** All four parts are undone, and are kept as `experiments/failover-and-overload.patch`. The stricter verdict, the simulator's new faults and the simulated tests stay, and those that need a fix are expected to fail.

**Not known.** The parts were not run separately at full size. The counters suggest the load controller: on hosts with steal time, its remembered speed lowers video that the thread could still carry, which keeps more audio.
Viewers then take the missing layer for a bad relay. The changes to relay selection may add to that, and to the slower restart.

**Next.** Apply one part at a time, starting with the window of hellos and the feeds, and compare a night on the same machines before keeping it. The mistake was to merge three sets of changes that had only been judged alone and on small scenarios.
