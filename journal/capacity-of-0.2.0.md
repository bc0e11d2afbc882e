# The capacity of 0.2.0

0.2.0 had a cheaper link cipher than 0.3.0, and these are the only figures from quiet Zen 5 hosts and of moq-relay. **Small** guests had 8 vCPUs, and **large** ones 32.
The commit is `4d6435a` for 5,000 to 7,000 lossy viewers, about `112b137` for the paths, and `6be55d9` for the rest.

## One thread

| Links | Machines | Version | Runs passed, by viewer count |
| --- | --- | --- | --- |
| Lossy, with churn | Small | 0.2.0 | 4,000: 5 of 6. **5,000: 6 of 12.** 6,000: 2 of 12. 7,000: 1 of 12 |
| | | 0.1.0 | 3,000: 4 of 6. 4,000: 1 of 6 |
| | Large | 0.2.0 | 5,500: 1 of 3. 6,000: 1 of 3. 7,000: 0 of 3 |
| | | 0.1.0 | 3,000: 3 of 3. 3,500: 2 of 3 |
| Lossy, on the top of three renditions | Small | 0.2.0 | 4,500: 5 of 6. 5,400: 2 of 6 |
| Clean | Small | 0.2.0 | **6,000: 3 of 3.** 8,000: 1 of 3. 10,000: 1 of 3 |
| | | 0.1.0 | 4,000: 2 of 3. 5,000: 1 of 3 |

**The targets of 7,000 lossy and 10,000 clean viewers are met only on the fastest hosts.** At 5,000 lossy viewers the delay is about
180 / 400 ms. A viewer costs 100 to 200 µs a second, half of it in the kernel, and a join costs as much as six seconds of that. These scenarios
admit everyone within 10 s, so the joins set the limit ([details](relay-speed.md)).

Without loopback's help, in one run each of `capacity-lossy`:

| Path | Relay cores with 1,500 viewers | With 3,000 |
| --- | --- | --- |
| Loopback | 0.46 | 0.57 |
| veth | 0.50 | 0.60 |
| Loopback, viewers without receive offload | 0.69 | Overloaded |
| veth without segmentation offload | 0.81, just over the bound on delay | Overloaded |

## Delay against load

A relay batches only as much as its CPU time requires, so its delay rises with its load. Each point is the median of one run on each of three
small machines, whether or not it passed. At 10,000 viewers, two of blindrelay's runs shed some.

![Delay against viewers for blindrelay, a TLS server, SRS and moq-relay](delay-against-load.svg)

| Scenario | Viewers | Delay, ms | Its bound | Relay cores |
| --- | --- | --- | --- | --- |
| `light-load` | 250 clean | 6–7 / 12–14 | 20 / 45 | 0.14–0.20 |
| `low-delay-capacity` | 2,500 clean | 17–25 / 41–63 | 25 / 60, met twice | 0.71–0.75 |
| `light-load-lossy` | 100 at 15% loss | 67–68 / 180–182 | 65 / 190, missed | 0.06–0.11 |
| `half-load` | 2,000 lossy | 98–99 / 263 | 110 / 270 | 0.41–0.60 |

`half-load` misses its bound for the worst links, whose p99 is 325 ms.

## Other relays

The same bitrate on clean links and one core, on the machines of the clean rows above. A run passes when 99.9% of frames
arrive within 500 ms. moq-relay used io_uring and CUBIC. The TLS server pushes the stream over TCP with rustls, one write every 200 ms, and
has no admission, end-to-end keys or repair of its own.

| Relay | Viewers | Runs passed | Cores |
| --- | --- | --- | --- |
| moq-relay 0.17.10 | 250 | 3 of 3 | 0.91–0.99 |
| SRS 6.0, WebRTC, unbatched | 250 | 3 of 3 | 0.53–0.67 |
| SRS 6.0, WebRTC, `mw_msgs 32` | 500 | 2 of 3 | 0.80–0.99 |
| TLS 1.3 server | 8,000 | 3 of 3 | 0.80–0.98 |
| | 10,000 | 2 of 3 | 0.78–0.99 |

On clean links blindrelay holds 12 times the viewers of SRS and 24 times those of moq-relay, and **fewer than the TLS server**. With 250
viewers its p99 is the lowest, and SRS has the lower median. At 15% loss SRS also has the lower median, 43 ms, and the higher p99, 257 ms
(measured separately, with the workload of `light-load-lossy`).

## Calls and small streams

| Scenario | Runs passed on three small machines | In those |
| --- | --- | --- |
| `capacity-calls`: 1,000 calls on one thread | 2 of 3; 0.1.0 none | 0.55–0.74 cores; audio 102–112 / 179–195 ms |
| `capacity-streams`: 1,000 audio streams on two threads | 2 of 3 | 0.87–1.01 cores; 141–146 / 312–316 ms |

## The two commits

The large machine's runs of 0.1.0 alternated with `6be55d9`, not with `4d6435a`, which ran on another host 15 minutes later.

The only change to a relay between the two is that it sheds after 3 s without a free turn instead of 1 s. At `6be55d9`, threads at 75% shed viewers after
short peaks: 5,000 lossy viewers passed 3 of 6 runs on small machines and 0 of 2 on a large one, and 6,000 passed 0 of 6 and 1 of 3. The longer wait costs
more in a deep overload: four relays on one CPU were then late for about 10 s before they recovered, and ended with 1,650 viewers.

Earlier, `ae347d2` passed 5,500 lossy viewers in three of three runs on a large machine, beside 3,000 for 0.1.0. It was not run on these hosts,
so a gain or loss in capacity since then is not established.

## Other scenarios in 0.2.0 and 0.3.0

Simulated with `sim --seed 41000 --seeds 20`, which passes if the promises hold on all seeds and each other bound on 18. Each also ran once with
`bench` on a small machine.

| Scenario | `sim` | `bench` |
| --- | --- | --- |
| `thin-uplink`, `busy-uplink`, `flash-uplink`, `restart-uplink`, `real-networks`, `fixed-keyframes`, `half-outage`, `harsh-links`, `reordering`, `bursty-loss`, `layers` | Passed | Passed |
| `bandwidth-dip` | Passed | 5.9% frozen, against 5 |
| `tight-links` | Delivery bound on 16 seeds | Passed |
| `audio-fallback` (seeds from 77000) | Passed | Passed |
| `far-links` (seeds from 77000) | P5 on 11 seeds: waits of 3.0 to 3.3 s, and one of 5.2 s | P5 violated |
| `call-links`, `zone-links` (seeds from 77000) | Passed | |
| [`narrow-failover`](../crates/testbed/tests/known-issues/narrow-failover.toml) (seeds from 77000) | P5 on no seed: 52 of 3,186 resumptions and 3 of 9,605 joins took 3 to 4.7 s | |
| `degraded-relay` | P5 held; false failovers within their bound on 15 seeds | Passed |
| `key-faults` | Passed on 16 other seeds | Passed |
| `mass-removal` | Passed on three seeds | Passed on a large machine; a small one cannot generate its load |
| `relay-faults` | | 5 of 10 runs passed; the others had resumptions of 3.0 to 3.4 s. On a large machine, 0.3.0 kept P1 to P5 in [10 of 10](bug-peak-failures.md) |

Of 1,877 simulated schedules of random links and overlapping faults (`sim --random`, seeds from 140000000), 193 violated P5, and none P1 to P4
([causes](random-schedules.md)).

With the real commands in three sites, one site in turn lost 50%, was limited to 4 Mbit/s a node, and was cut off. In three runs, 11 to 21 of 126 pairs of a
client and a fault were not back to whole audio and video within 4 s, most under the limit. One viewer had no frame for 3.5 s.
