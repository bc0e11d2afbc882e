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

**The first decision.** All four parts were undone, and are kept as `experiments/failover-and-overload.patch`. The stricter verdict, the simulator's new faults and the simulated tests stay, and those that need a fix are expected to fail.

**A wrong guess.** The counters suggested the load controller. The mistake before that was to merge three sets of changes that had only been judged alone and on small scenarios.

## One part at a time

Which part harms the night? These runs have the same seed on 34 other machines, of which four or five had over 20% of steal time in each run. Each column adds to the previous one.

| | ad1d6890 | Hellos and feeds | Relay selection | The load changes, without the remembered speed |
| --- | --- | --- | --- | --- |
| Steady video frozen | 1.2% | 4.1% | 0.1% | 8.8% |
| Periods of over 3 s without a picture | 3,750 | 15,538 | 490 | 22,137 |
| False failovers | 1,401 | 6,817 | 574 | 30,574 |
| Everyone lost the video when the ingest relay returned | No | **Yes** | No | **Yes** |
| Of 1,500 random schedules, those that miss P5; by the stricter verdict | 110; 137 | 113; 133 | 108; 138 | 116; 148 |

The third column contains the second, so single nights cannot rank these parts. One event decides each: [the publisher's return to its restarted ingest relay](bug-publisher-returns-to-stalling-relay.md).
The first bad night above has it too, and the code without the patch showed the same fault in a later run. The last column also lost the video in the surge, which is not traced.

So the simulated tests decided, which repeat exactly:

| Part | Tests that it fails | Decision |
| --- | --- | --- |
| The window of hellos | None | Kept |
| Relays' repeats, the publisher's grants to standbys and its readiness | None | Kept |
| A shortage that outlasts a key | None | Kept |
| A small audience's shorter timeout for its readmission | None, but a model that tested it saw the restart of a publisher with a round trip of 0.9 s move 1 to 8 of 12 viewers out of their zone, in 7 of 7 runs | Dropped |
| Two remote relays at a time | The size bound of an expected failure, which is now 8 s instead of 7. On 48 seeds of `dead-zone`, 309 resumptions are late instead of 730, but the slowest takes 7.4 s instead of 6.6 | Kept |
| The publisher's detection of a narrowed relay | It takes a dip of the own uplink for one. Without the early retries, 27 of 300 such dips miss P5 instead of 3 | Dropped |
| A search that restarts when a stalled relay falls silent | One viewer of 220 is late after a twofold overload of the network | Dropped |
| Viewers' repeats, early retries, and the rules for gaps and deficient relays | Together six, such as 87% delivered instead of 90% after a failure in a full network | Dropped |
| Feeds | The audio's p99 in `audio-fallback` exceeds 1 s on 5 of 20 seeds, and a publisher behind a policer loses audio | Dropped |
| The load controller | Not run again | Dropped |

**Next.** The dropped rules for viewers are what `degraded-relay` needs, and they need the changes of [the searches](bug-searches-fill-full-network.md) beside them. Judge a night by its timeline, and repeat it.
