# The steady state of a full relay thread

**Problem.** One thread should hold 1.25 times the viewers of 0.4.0 (`c768cd10`) in `capacity-browser`.

**Result.** Missed. [Three searches on Zen 3](capacity-limits.md#018089aa-against-040) show no gain: 3,150, 2,600 and 2,500 viewers, against 2,600, 3,000 and 2,500. On Zen 5 the gain is about 10 to 15%, from two pairs of runs and no search.
In the second, 3,700 viewers took 0.78 cores beside 0.4.0 with 3,200 on 0.77, and their worst links' p99 was 490 ms against 412.
I made no profile on Zen 3. There 0.4.0 already used `ring`, and the kernel and the ciphers take [two thirds of the thread](browser-capacity.md#the-roofline), which nothing here reduces.

All other figures are from a Zen 5 guest with 32 vCPUs, whose other 20 were saturated by builds and simulations. Its speed drifted by about 15% within minutes: 0.4.0 passed 3,700 viewers in one run,
and a faster build failed them in another. So a comparison is a **pair** of runs at the same time, each with one CPU for the relay and five for the load. From 3,700 viewers on, such a generator is 30 to 50 ms late at p99.

## Where the time goes

Percent of the thread after the ramp, in a pair with 3,300 viewers. The new build spent part of its gain on a shorter send interval: its median delay was 157 ms instead of 169.

| Part | 0.4.0 | With the filter's fix and the prefetching |
| --- | --- | --- |
| Kernel | 29.4 | 30.8 |
| QUIC's encryption | 18.4 | 14.6 |
| The rest of the carrier | 5.8 | 3.8 |
| The link cipher | 4.7 | 4.5 |
| Copies | 3.3 | 4.2 |
| Links, feeds and the relay | 11.7 | 9.5 |
| The allocator, public keys and the rest | 7.3 | 7.8 |
| Idle | 19.9 | 25.0 |

A packet costs about 650 ns: 310 for QUIC's encryption, 130 in the kernel, 80 for two copies, 55 for the link cipher, and 75 for the code around them. A viewer-second has 146 packets, about 7 sends and 13 received packets.

## What ends a search

The bound of 500 ms on the worst links' p99 fails first, or together with the delivered share. Two periods put a hundredth of all frames above it.

- **The ramp's last seconds.** A join costs about 1.2 ms, and a twentieth of the audience joins in each second. That is a quarter of the thread. QUIC's handshake takes 515 µs, the link's 120 and two signatures 110. The rest is the backlog and its sends.
- **A large keyframe.** A saturated thread sends only 1.0 to 1.1 GB/s, against a mean of 0.78 with 4,000 viewers. So one keyframe makes the last viewer 300 to 400 ms late, in whatever order they are served.

The idle sixth of the thread lies between keyframes, and no frame can be sent before it exists. It is no reserve for a better control of the interval, as the simulations below show.

## Each change by itself

| Change | Gain | Cost |
| --- | --- | --- |
| [The filter exempts only unfinished handshakes](bug-slow-handshake-exempts-crowd.md) | It repairs a loss since 0.4.0. With 3,000 viewers, about 13 packets a viewer-second pass the filter, against 24 before and 18 in 0.4.0 (computed from the drops) | See that entry |
| Prefetching sessions, keys, blocks and timers; `ring` for QUIC on every CPU; sealing a send in three passes; a timer horizon of 100 ms from 1,024 links on | Together with the former, the table above: 13% of the time outside the kernel. They were not measured apart. In 0.4.0, single cache misses on QUIC's keys and sessions took 8% of the thread, and those on timers 1% | None measured. 900 calls took 0.61 cores, against 0.63 |
| Half the failure target, and 3.5% more credit, while a link's interval is 200 ms or more | The worst links' p99 in three pairs with 3,700 viewers: 524 to 447, 627 to 494, and 460 to 460 ms. Simulated, it fell from a mean of 530 to 491 ms, on each of five seeds | The wire ratio rises from 1.46 to 1.47 at 20% loss, from 1.38 to 1.41 at 15%, and from 1.21 to 1.23 at 5%. Simulated, it rises by 2% |

`aws-lc` keeps its keys behind pointers, so they cannot be prefetched. With everything else equal, it took 17.6% of the thread and `ring` 16.7%, although only `aws-lc` uses AVX-512. No Intel or ARM CPU was measured.

## Tried and rejected

The simulations are `capacity-lossy` with 230 viewers, `relay_slowdown = 32` and seeds 9 to 13. Their figure is the worst links' mean p99.

| Idea | Result |
| --- | --- |
| A target utilization of 94% at long intervals | 494 ms against 491 |
| Ending a stretch three times as fast | 498 against 491 |
| Stretching the interval by 50 ms less | 520 against 514 |
| Bursts of 200 ms of the pacing rate | 503 against 491 |
| Earlier deadlines for lossy links | 489 against 514, but the best links rose from 500 to 515. That only moves the delay |
| The added redundancy only at a stretched interval | As good when simulated. On real processes it hardly applied, and two pairs showed no gain |
| Sampling one of 40 short packets instead of 16, and two links in each send instead of four | 6% fewer packets read, because longer acknowledgements then pass the filter. The same CPU time |
| Deferring eight acknowledgements instead of three | My mistake: the short sends that I had counted were the closes at the end of the run |
| mimalloc for the C heap | Nothing in the steady state uses that heap any more |
| `graviola` for QUIC | 317 ns for 1,424 bytes, against 264 with `ring`. It is fast only for multiples of 256 bytes: 185 ns for 1,280 |

## What stands in the way

- **QUIC's encryption is half of a packet's cost.** Every library has a serial set-up for each packet, which is a third of `ring`'s time, and none seals several packets at once. The link cipher does,
  and seals as many bytes in [129 ns with AVX-512](link-cipher.md). A kernel like that for AES-GCM would save about 14% of the thread (computed), but the project writes no further primitive.
- **The copies** take 2.4% each. Removing the second needs gaps between the datagrams of an `Outbox`, and removing the first needs a counter mode that reads from the batch. Neither was built.
- **Zeroing** takes only 2 to 2.6% on this CPU, against [14% on Zen 4](capacity-limits.md). A segmented send is copied into fresh pages of 32 kB. The kernel reuses one only if no packet refers to it any more, which never holds for the page that was just filled.
  `MSG_ZEROCOPY` avoids both steps on a network card, but loopback [copies anyway](send-path.md), and no card was at hand to measure it.
- **Joins.** Deferring them for a further 600 ms would free about 90 ms of the thread once (computed), and break the bound on a native viewer's join.
