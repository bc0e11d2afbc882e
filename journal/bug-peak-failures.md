# Failures at the peak take over 3 s

**Found by** the runs of `busy-night-faults` on 21 machines and of `relay-faults` on 8 vCPUs. A model developer repeated them under
[the stricter verdict](bug-verdict-hides-misses.md). That led to two fixes, for [calls at a forging relay](bug-call-returns-to-forging-relay.md)
and for [joiners during a restart](bug-joiners-wait-behind-readmission.md). The rest is open.

## Real runs

On a guest with 32 EPYC vCPUs, with each scenario's own seed. P1 to P4 held in every run.

| Scenario | P5 held | Slowest wait | Generator lag, p99 / max |
| --- | --- | --- | --- |
| `relay-faults`, before the first fix | 0 of 1 | 8,960 ms, a call's video | 3 / 62 ms |
| `relay-faults`, after it | 10 of 10, four of them in pairs side by side | 2,727 ms | 3–14 / 66–370 ms |
| Four zones of `busy-night-faults`, in namespaces | 2 of 2 | 2,416 ms; after the publisher's restart 1,262 and 1,703 ms | 7 and 26 / 258 and 878 ms |
| `busy-night-faults` with audio only and 300 calls, before both fixes | 0 of 1 | 17 s; after the publisher's restart 14.3 s | 115 / 3,909 ms |
| The same after both | 0 of 2 | 14.6 and 6.4 s; after the restart 12.7 and 5.5 s; after the relays' death 3.6 and 2.5 s | 79 and 58 / 4,013 and 2,298 ms |

0.2.0 passed the four zones too, so they show no fix. `relay-faults` was not repeated on 8 vCPUs, nor the whole night on 21 machines.

The 40,000 listeners and their relays take 28 of the 32 cores before any fault. In the last run, the restart cost the publisher 11 CPU seconds,
which alone takes the four spare cores for 2.8 s, and the listeners' own handshakes come on top. 178 and 18 joins still took over 3 s. So this layout cannot tell the product's share of the miss from the generator's.

## A zone's last relay

The simulator shows a miss like that of the 21 machines. With `relay_slowdown = 20`, a zone of three relays behind a link of 25 Mbit/s loses two:

| Viewers in the zone | Seeds that miss P5 |
| --- | --- |
| 200 or 240 | 0 of 5 |
| 200, with 15 calls | 4 of 4: three by a call's video of up to 4.2 s, one by 198 viewers without a frame for up to 4.6 s |
| 280, which fill the thread | 4 of 4, with up to 281 viewers without a frame for up to 9.1 s |

**Cause.** With 280, the survivor admits everyone within 2.5 s, saturates, and sheds 39 viewers. They resume with video in other zones, but the link
carries the stream for about 15. Its queue then stalls the survivor's own stream, and the whole zone searches: 199 Mbit/s were offered to that link.

**Failed attempts.**

| Attempt | Result |
| --- | --- |
| A worker with a queue of handshakes runs four in each turn, and states an overload so that its viewers send less | No gain with 240 or 280 viewers |
| A resumption in another zone starts with audio and probes | The waits over 3 s without a frame fall from 310 to 4 in four seeds. But video is still late, and after an ordinary death of a whole zone it takes 4.2 s on 8 of 8 seeds, which pass without it |
| The same only while a local relay is linked | No gain, since a shed viewer has no local link |
| The same only after a refusal | On `full-zone-survivor`, 1 seed of 8 instead of 6 has a viewer without a frame for over 3 s. Video is late on all 8, and for longer on some |

**Test.** `viewers_resume_when_they_fill_the_last_relay_of_their_zone` is expected to fail. Its smaller scenario misses P5 on 8 of 8 seeds.

## Three relays' death at the night's load

`zoned-night-outage` was meant to kill a zone's three relays for 5 s, but [killed two of one zone and one of another](bug-zone-target-ignores-hosts.md). `308416a` and `93cfacc` alternated on a guest with 32 vCPUs:

| Figure | 0.2.0 | Fixed |
| --- | --- | --- |
| Slowest resumption, ms | 2,464, 2,820, 2,592 | 3,756, 4,048, 3,096 |
| Resumptions over 3 s | 0, 0, 0 | 2, 5, 1 |
| Slowest resumption of the video, ms | Not judged | 7,364, 4,048, 4,048 |
| Relay cores | 4.87, 4.68, 4.71 | 6.05, 5.86, 5.97 |
| The vCPUs waited, s | 12, 4, 1 | 105, 4, 15 |
| Generator's lag at p99, ms | 5, 4, 4 | 10, 6, 6 |

This regression is [fixed](bug-join-burst-taken-for-overload.md), apart from the relays' [CPU cost](cost-of-fixes.md).
