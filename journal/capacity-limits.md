# What limits a relay thread

**Problem.** The targets were 2,800 lossy and 4,000 clean browsers on a thread, 2.5 times the native viewers of 0.3.0 (`418123f`), twice its calls, a join for 350 µs, and six times
the viewers on eight threads. [The record of 0.4.0](release-figures.md#browser-viewers-per-relay-core) has the results. This entry has every run, and what stands in the way.

## Where the time goes

Shares of the thread in the steady state, from one `perf` profile each on a busy Zen 4 guest, at 41 to 75% utilization.

| Part | 1,800 lossy browsers | 3,200 native, video withheld at times | 1,500 native at 300 ms | 750 calls |
| --- | --- | --- | --- | --- |
| Kernel: sends, loopback delivery, receives | 27% | 36% | 36% | 33% |
| Kernel: zeroing the pages of a send | 14% | 21% | 16% | 3% |
| QUIC's encryption | 19% | | | |
| The link cipher | 7% | 10% | 11% | 9% |
| The erasure code and public keys | 2% | 3% | 3% | 5% |
| **Together: the floor of this design** | **69%** | **70%** | **66%** | **50%** |
| Copies | 6% | 5% | 6% | 5% |
| The allocator | 2% | 2% | 3% | 6% |
| State machines, and the rest of the carrier | 24% | 24% | 25% | 39% |

So a viewer costs 1.4 to 1.5 times its floor, and a call twice. By source line, the state machines' time is cache misses, and no line has over 1.2%.
The kernel alone would allow about 12,000 lossy viewers at 160 µs a viewer-second (computed), and the thread holds 39% of that.

## What stands in the way

| Target | Result | Obstacle |
| --- | --- | --- |
| 2.5 times the lossy viewers, about 7,250 | 1.6 to 1.9 times | A search ends at 85% utilization, which leaves 117 µs for a viewer-second, without any join. The floor is 100 to 130 µs, and the ramp adds a tenth of a join, 55 µs |
| A join for 350 µs | 548, 560 and 743 | Public keys take 210 µs (Zen 4, busy): the handshake and two signatures. The backlog from the last keyframe on has 190 kB, as much as a viewer-second. Those two are 350 µs |
| Twice the calls | No gain | The floor is half of the thread, so everything else would have to be free. Longer bundles break the bound of 120 ms on the median |
| Six times on eight threads | 5.2, 6.4 and 5.2 | The failed runs used 5.7 to 6.1 of the 8 cores. The generator needs three times the relay's CPU time at 4.8 Mbit/s, 3.8 times at 1.2 and 4.2 at 0.3, so it works off a keyframe on 24 vCPUs no faster than the relay on 8 |

A trace of 264 joins at an interval of 300 ms shows the rest of a join. In its first 2 s a viewer causes 14 sends and 20 received datagrams beyond the steady 4.9 and 3.2 a second.
Three sends answer the hello, because its three flows have three datagram lengths. Most others are the backlog, in sends of at most 64 kB. Padding the short datagrams
would save about two sends, 3% of a join (computed), so it was not built.

A party of a call causes 11 sends and 61 received datagrams a second. Its first 5 s have 35 more sends, and 40 datagrams of the handshake.

## Changes for calls

Each share is from two alternating profiles with 750 calls.

| Change | By itself | Kept |
| --- | --- | --- |
| A lower bound of the blocks' expiry, so that a turn need not read them | `expire_blocks` fell from 1.5 and 1.7% of the thread to 0.5 and 0.6%. Simulated histories are identical, so it costs no delay or bytes | Yes |
| Prefetching the receiver's link when a bundle arrives | Its readers lost 0.9%, and the prefetch and its caller gained 1.0% | No |
| The parity decoder's block numbers apart from its symbols, whose buffers are reused | Its scan lost 0.3%, and its repair gained 0.3% | No |
| Bundles of 120 ms only from 90% utilization on, instead of 78% | See below | No |

Searches for calls end at a mean utilization of 72 to 80%, so I expected a later step to give 12% more calls. It gave fewer. Bundles of 120 ms still meet the bound, barely, and the
spare time that they leave absorbs the setups at the end of the ramp. Without it the thread saturates there and refuses video. Simulated with `relay_slowdown = 20`, on three seeds:

| Calls | From 78%: passed, median in ms | From 90% |
| --- | --- | --- |
| 95 | 3; 114 | 3; 104–105 |
| 100 | 3; 116–118 | 3; 105–106 |
| 105 | 3; 118–120 | 2; 106–121 |
| 110 | 3; 118–119 | 2; 113–125 |
| 115 | 2; 119–121 | 0, with 82 to 91% of the video |

The later step would lower the delay by 10 ms between 85 and 90% of the capacity. Capacity matters more.

## Every run

One Zen 3 guest with 32 vCPUs ran four searches at once, on 7 to 10 CPUs each. 0.3.0, the TLS server and the lossy browsers alternated with the other four loads. During round 1 of the former,
the guest's vCPUs waited 266 s for the host, and otherwise 3 to 16 s. Failed counts are in parentheses, in the order of the search.

| Load | Round 1 | Round 2 | Round 3 |
| --- | --- | --- | --- |
| `capacity-lossy`, 0.3.0 | 2,750 (3,500) (3,100) 2,900 | (2,750) 2,150 2,450 2,600 | 2,750 (3,500) (3,100) 2,900 |
| `capacity-lossy` | (4,950) 4,000 4,450 4,700 | 4,950 (6,150) (5,500) (5,200) | (4,950) 4,000 4,450 4,700 |
| The TLS server | (6,950) (5,250) 4,600 (4,900) | (6,950) 5,250 (6,050) 5,650 | (6,950) 5,250 6,050 (6,500) |
| `capacity` | (6,950) 5,250 (6,050) 5,650 | (6,950) 5,250 6,050 6,500 | (6,950) 5,250 6,050 6,500 |
| `capacity-calls`, 0.3.0 | (1,100) 900 (1,000) 950 | (1,100) 900 1,000 1,050 | 1,100 (1,350) 1,200 (1,250) |
| `capacity-calls` | 1,100 (1,350) (1,200) (1,150) | (1,100) 900 1,000 1,050 | (1,100) 900 1,000 1,050 |
| `capacity-browser` | (2,800) 2,300 (2,550) 2,400 | 2,800 (3,450) (3,100) 2,950 | 2,800 (3,450) (3,100) 2,950 |
| `capacity-browser-clean` | (4,100) 3,400 3,750 (3,900) | (4,100) 3,400 3,750 3,900 | (4,100) 3,400 3,750 (3,900) |
| One thread at 4.8 Mbit/s, on another such guest | 1,750 1,900 2,050 (2,200) | 1,750 1,900 (2,050) (2,200) | 1,750 1,900 2,050 2,200 |
| Eight threads, alone there | (11,400) 10,150 10,750 | 11,400 (12,850) 12,100 | 11,400 (12,850) (12,100) |

Two failures listed P5 among their first two causes: 1,100 calls in round 2, and 2,200 viewers at 4.8 Mbit/s in round 1. Both had also lost frames. In earlier single runs, 2,200 viewers at 4.8 Mbit/s failed and 1,900 passed,
eight threads passed 10,000, and they failed 40,000 at 1.2 Mbit/s with the generator 593 ms late.

The TLS server has the easier stream: all its keyframes have 36 kB, whereas ours vary up to [twice that](keyframe-lateness.md). It ran with the host's TCP settings.
A join's cost is the ramp's CPU time above the steady cost, with 3,000 viewers and a build whose send interval is fixed at 300 ms.

## Browsers, two searches at once

`522c5ad8`, on another Zen 3 guest, with 16 CPUs for each search. The generator was at most 4 ms late at p99. No search could find more than 3,450 or 4,450.

| Load | Round 1 | Round 2 | Round 3 |
| --- | --- | --- | --- |
| `capacity-browser` | 3,000 3,300 (3,450) | 3,000 3,300 (3,450) | (3,000) 2,700 2,850 |
| `capacity-browser-clean` | 4,000 4,300 4,450 | (4,000) 3,700 (3,850) | 4,000 4,300 (4,450) |

The medians are 12 and 15% above those of four searches at once, but the guest and the commit differ too. The failures at 4,000 and 3,850 missed the bound of 500 ms for p99.9 by 10 and 21 ms, at 82% utilization, which fits
[a large keyframe](keyframe-lateness.md). The relay with a separate gateway was not measured again: it held 350 lossy browsers on such a guest.

Six kills beside 2,800 emulated browsers took real pages 0.5 to 2.1 s, and emulated ones at most 1.5, 2.8, 2.2, 2.3, 2.97 and 2.4 s. Three kills at `ed885890` took at most 0.9 and 2.2 s.
Before the resumption at a recent keyframe, crowds of 1,200 to 1,800 had needed up to 4.8 s. So that is no longer a known issue, although the margin is small.

## SRS

SRS 6.0 alternated with about `a495407b` on one CPU of a Zen 4 guest with a load of 70 to 80, and nine CPUs generated the load. SRS passes when 99.9% of its frames arrive within 500 ms.

| Server | Round 1 | Round 2 | Round 3 |
| --- | --- | --- | --- |
| SRS, `mw_msgs 32` | (700) (600) (550) | (700) (600) 550 | (700) (600) (550) |
| `capacity-browser-clean` | (3,700) (3,100) 2,850 | (3,700) (3,100) 2,850 | (3,700) (3,100) 2,850 |

Earlier series had four CPUs for the load, and our generator was 80 to 270 ms late in all but one run. In a quieter period SRS passed 400 to 600 and failed 675, and we passed 2,400 twice and failed 2,800 twice. In a busier
one SRS failed 550 three times, and we failed 2,300 three times.

## Over veth

One run each at `522c5ad8`, with four at once on Zen 3. The model of the kernel alone is for Zen 5.

| Path | Passed | Failed | µs for a viewer-second at the failed count | The kernel alone would allow |
| --- | --- | --- | --- | --- |
| veth | 3,000 | 4,000 | 205 | 18,000 |
| veth without segmentation offload | 1,000 | 1,400 | 589 | 3,700 |

Without the offload, the kernel handles each datagram by itself, and our changes matter little. With 900 viewers on the busy Zen 4 guest, three alternating runs cost 718 to 776 µs
for a viewer-second, against 791 to 904 for 0.3.0. With the offload they cost 555 to 615 against 616 to 696, at a short send interval. Each version missed the bound on delay in one of its six runs.

## 018089aa against 0.4.0

One Zen 3 guest with 32 vCPUs ran two searches at once, on 16 CPUs each, and the versions alternated. Failed counts are in parentheses, in the order of the search.
`capacity-failover` has two relays of one thread each, 100 calls and nine browsers in ten viewers, and kills the busier relay.

| Load | Version | Round 1 | Round 2 | Round 3 |
| --- | --- | --- | --- | --- |
| The vCPUs' wait for the host, s | 0.4.0; new | 58; 24 | 4; 19 | **988; 473** |
| `capacity-browser` | 0.4.0 | (3,300) (2,750) 2,500 2,600 | (3,300) 2,750 3,000 (3,150) | (3,300) (2,750) 2,500 (2,600) |
| | New | (3,300) 2,750 3,000 3,150 | (3,300) (2,750) 2,500 2,600 | (3,300) (2,750) 2,500 (2,600) |
| `capacity-lossy` | 0.4.0 | (5,150) 4,400 4,750 | 5,150 (6,000) 5,550 | (5,150) 4,400 (4,750) |
| | New | 5,150 (6,000) (5,550) | 5,150 (6,000) (5,550) | (5,150) 4,400 4,750 |
| `capacity-calls` | 0.4.0 | 1,100 (1,300) 1,200 | 1,100 (1,300) 1,200 | (1,100) 950 1,000 |
| | New | 1,100 (1,300) 1,200 | 1,100 (1,300) 1,200 | 1,100 (1,300) 1,200 |
| `capacity-failover` | 0.4.0 | 2,600 (3,200) (2,900) (2,750) | (2,600) 2,100 (2,350) 2,200 | (2,600) (2,100) (1,900) (1,800) |
| | New | (2,600) 2,100 2,350 2,450 | 2,600 (3,200) 2,900 3,050 | 2,600 (3,200) (2,900) (2,750) |
| Its resumptions with 2,200 viewers: p50 / p99 / longest, ms | 0.4.0 | (929 / 1,431 / 1,503) | 953 / 1,431 / 1,531 | (1,141 / 1,893 / 2,097) |
| | New | 368 / 700 / 810 | 385 / 701 / 811 | 309 / 667 / 835 |
| Those of the video | 0.4.0 | 1,059 / 1,567 / 1,719 | 989 / 1,593 / 1,669 | 1,283 / 9,231 / 9,399 |
| | New | 368 / 712 / 1,394 | 385 / 715 / 1,171 | 309 / 997 / 1,139 |
| `light-load`: p50 / p99 in ms, cores | 0.4.0 | 6 / 13, 0.16 | 7 / 15, 0.17 | 7 / 15, 0.19 |
| | New | 8 / 15, 0.19 | 7 / 14, 0.18 | 6 / 13, 0.18 |

The generator was at most 7 ms late at p99, except for 0.4.0 in round 3, with up to 13 ms. Each of the five failed counts of the new version in `capacity-failover` missed the bound on the delivered share, and also one of P5.
The first of them, 2,600, passed in both other rounds. Neither these failures nor the join of over 3 s that failed 2,600 browsers in round 3 were traced. Such a join also failed three runs of 0.4.0.

By the medians, `capacity-browser` gained nothing, against a target of 1.25 times, and `capacity-failover` 1.18 times, against 1.4. The rounds of one version differ by more than that.
[The steady state](steady-capacity.md) and [the last relay](last-relay.md) say what stands in the way.

## 38e39a0e against 0.4.0

This is what the release's fixes cost in speed. One Zen 3 guest with 32 vCPUs ran four searches of four steps at once, and the versions alternated, 0.4.0 first, in rounds of 259 s. `capacity-failover` had 10 CPUs, the browsers and
the native viewers 8 each, and the calls 6. The runs at a fixed count shared those rounds. Each version ran its own checker, and the new one is stricter. Failed counts are in parentheses, in the order of the search.

| Load | Version | Round 1 | Round 2 | Round 3 |
| --- | --- | --- | --- | --- |
| The vCPUs' wait for the host, s | 0.4.0; new | 7; **154** | 5; 12 | 10; 34 |
| `capacity-browser` | 0.4.0 | (3,000) 2,500 2,750 (2,850) | (3,000) 2,500 2,750 2,850 | (3,000) 2,500 (2,750) 2,600 |
| | New | (3,000) 2,500 (2,750) 2,600 | (3,000) 2,500 2,750 2,850 | (3,000) 2,500 2,750 (2,850) |
| `capacity-lossy` | 0.4.0 | (4,750) 3,950 4,350 4,550 | (4,750) 3,950 4,350 4,550 | 4,750 (5,700) (5,200) (4,950) |
| | New | (4,750) 3,950 4,350 (4,550) | (4,750) 3,950 4,350 (4,550) | 4,750 (5,700) 5,200 (5,450) |
| `capacity-calls` | 0.4.0 | (1,100) 900 1,000 1,050 | 1,100 (1,300) 1,200 (1,250) | 1,100 (1,300) (1,200) (1,150) |
| | New | 1,100 (1,300) (1,200) (1,150) | (1,100) 900 1,000 1,050 | (1,100) 900 1,000 1,050 |
| `capacity-failover` | 0.4.0 | (2,600) 2,150 (2,350) 2,250 | 2,600 (3,150) (2,850) 2,700 | (2,600) 2,150 (2,350) (2,250) |
| | New | 2,600 (3,150) (2,850) 2,700 | (2,600) 2,150 2,350 2,450 | 2,600 (3,150) (2,850) 2,700 |
| Its resumptions with 2,200 viewers: p50 / p99 / longest, ms | 0.4.0 | (1,142 / 2,003 / 2,270) | (1,095 / 1,775 / 1,903) | (1,032 / 1,698 / 1,860) |
| | New | 374 / 798 / 892 | 456 / 834 / 926 | 325 / 773 / 847 |
| Those of the video | 0.4.0 | 1,196 / 2,799 / 4,018 | 1,327 / 4,387 / 6,607 | 1,180 / 2,065 / 2,248 |
| | New | 374 / 1,208 / 1,360 | 456 / 1,460 / 1,592 | 325 / 1,349 / 1,503 |
| `light-load`: p50 / p99 in ms, cores | 0.4.0 | 6 / 14, 0.17 | 6 / 13, 0.15 | 7 / 15, 0.18 |
| | New | 7 / 15, 0.18 | 7 / 14, 0.18 | 7 / 15, 0.20 |
| `low-delay-capacity` | 0.4.0 | 28 / 74, 0.74 | 28 / 76, 0.74 | 28 / 70, 0.74 |
| | New | 30 / 82, 0.74 | 27 / 69, 0.75 | 32 / 94, 0.74 |
| `half-load`; p99 of its worst links | 0.4.0 | 99 / 264, 0.60; 327 | 101 / 273, 0.59; 335 | 100 / 274, 0.62; 335 |
| | New | 99 / 265, 0.66; 326 | 99 / 265, 0.61; 328 | 102 / 276, 0.68; 337 |

By the medians, the failover holds 1.2 times the viewers and resumes in a third of the time. Browsers are unchanged, and native viewers and calls are one step lower, by 4 and 5%, which is within the spread of the rounds.
At fixed loads below capacity, the relay used more CPU time in all six pairs of `light-load` and `half-load`, by 6 and 10% at the medians. The host withheld more in each of the new version's rounds, so these runs
cannot attribute that to the code. The third `light-load` missed its bound of 1,250 viewers per core, with 1,227.

The generator was at most 24 ms late at p99 in the runs that passed. In the new version's four failures of `capacity-failover` from 2,850 on, it was 28 to 49 ms late, so the 8 CPUs of the load may have limited those.
Its 2,600 in round 2 failed by P5 alone, which was not traced.

Clean links were searched at `ab392414`, on another Zen 3 guest whose vCPUs waited 14 s in 174 s. All four searches ran at once, on 8 CPUs each, and without 0.4.0.
Each of three searches of `capacity-browser-clean` gave (3,850) 3,200 3,500 3,650, and one of `capacity` gave (5,750) 4,800 5,250 5,500. Every failure missed the bound on the delay's p99.9, and three also P5.

### Simulated at both commits

The random schedules and `narrow-failover` ran at both commits, on the seeds that [Performance](../docs/performance.md#other-scenarios) gives. P1 to P4 held in all, and `narrow-failover` had the same counts and longest waits.

| 1,500 schedules: misses of P5; without those that only lack pictures behind a rate limit; with a wait of over 6 s | `38e39a0e` | `ab392414` |
| --- | --- | --- |
| In one zone | 153; 113; 27 | 150; 111; 26 |
| With zones and renditions | 159; 124; 26 | 160; 124; 26 |

0.4.0's verdict did not judge pictures behind a rate limit, so its [rates](release-figures.md#other-scenarios-of-040) are not comparable where those occur, as in all 16 misses of `call-links`.
The call of `degraded-relay` that lacked a picture for 21 s is in seed 91003, and was not traced.
