# The figures of earlier releases

[Performance](../docs/performance.md) has those of the present code, and describes the machines, the stream and a search. [Another entry](measured-commits.md) names the commits.

## The figures of 0.4.0

These were published with 0.4.0, unless stated, and some date from earlier builds. Searches ran on large machines with Zen 3 CPUs, four at once on disjoint CPUs unless stated.

### Browser viewers per relay core

[Emulated Chromium clients](../docs/testbed.md#browsers) on WebTransport, served by one pinned thread of `relay --certificate`.

```console
blindrelay bench scenarios/capacity-browser.toml --viewers 3300 --relay-cpus 0
blindrelay bench scenarios/capacity-browser-clean.toml --viewers 4300 --relay-cpus 0
```

| Links | Three searches, two at once | Delay at those counts, ms | Target | Three searches, four at once |
| --- | --- | --- | --- | --- |
| Lossy | 2,850, **3,300** and 3,300 | 175–184 / 462–467 | 2,800: met | 2,400, 2,950 and 2,950 |
| Clean | 3,700, **4,300** and 4,450 | 111–150 / 299–382 | 4,000: met twice, **missed once** | 3,750, 3,750 and 3,900 |

On a busy Zen 4 guest, alternating on one CPU, a thread held 2,850 clean browsers in each of three searches. SRS 6.0 with `mw_msgs 32` held 550 WebRTC players once, and
fewer twice: **a fifth as many**.

A browser costs more than a native viewer because of QUIC's second layer of encryption and its acknowledgements. A large keyframe, which all viewers get at once, ends a search at
about 85% utilization ([profile](capacity-limits.md)). WebSocket and a separate gateway were not searched.

`node tests/measure-failover.js 10 10 15 3 2800` in `player/` runs ten Chromium and ten Firefox pages at 15% loss, beside 2,800 emulated browsers on the same three relays
of one thread each. It kills the relay with the most pages, three times. In two runs:

| Kills | Emulated browsers at the killed relay | Real pages' time without video | The emulated ones': p99 / longest |
| --- | --- | --- | --- |
| 6 | 924 to 1,970 | 0.5 to 2.1 s in 71 failovers | 1.4–2.3 / 2.97 s |

### Native viewers per relay core

One relay thread, pinned to a CPU. Each cell has three searches, which alternated between the columns.

```console
blindrelay bench scenarios/capacity-lossy.toml --viewers 4700 --relay-cpus 0
blindrelay bench scenarios/capacity.toml --viewers 6500 --relay-cpus 0
blindrelay bench scenarios/capacity-calls.toml --calls 1050 --relay-cpus 0
```

| Load | 0.4.0 | Compared with | Target |
| --- | --- | --- | --- |
| Lossy viewers, with churn | 4,700, **4,700** and 4,950 | 0.3.0: 2,600, 2,900 and 2,900 | 2.5 times: **missed**, with 1.6 to 1.9 |
| Clean viewers | 5,650, **6,500** and 6,500 | A TLS server: 4,600, 5,650 and 6,050 | More: met in each pair |
| Calls, half of them with video | 1,050, **1,050** and 1,100 | 0.3.0: 950, 1,050 and 1,200 | Twice: **missed**, with no gain |

At those counts, the delay is 175–184 / 413–429 ms for lossy viewers, 87–108 / 275–290 for clean ones, and 112–119 / 192–203 for calls' audio. The TLS server pushes
the same bitrate over TCP with rustls, one write every 200 ms, and has no admission, end-to-end keys or repair of its own. It passes when 99.9% of its frames arrive within 500 ms, as `capacity` does.

At the longest send interval, a lossy viewer costs 147 to 189 µs a second, half of it in the kernel. **A join costs 548 to 743 µs, against a target of 350.** The scenarios admit everyone within 10 s.
[The journal](capacity-limits.md) says what stands in the way of each target.

#### Without loopback

`capacity-lossy` between two network namespaces, in one run each:

| Path | Passed | Failed |
| --- | --- | --- |
| veth | 3,000 viewers, on 0.72 cores | 4,000 |
| veth without segmentation offload (`gso_max_segs 1`) | 1,000, on 0.66 cores | 1,400 |

#### Eight threads

`capacity` with `video_kbps = 4800`, because one machine cannot generate the load at a lower rate. One thread ran four counts at once, 150 apart.

| `relay_thread_count` | Round 1 | Round 2 | Round 3 |
| --- | --- | --- | --- |
| 1 | 2,050 | 1,900 | 2,200 |
| 8 | 10,750 | 12,100 | 11,400 |

**That is 5.2, 6.4 and 5.2 times, so the target of six times is met once.** The load generator shares the machine, and was 27 to 73 ms late at p99 in the failed runs.

#### Delay against load

A relay batches only as much as its CPU time requires, so its delay rises with its load. Three alternating runs each, in ms:

| Scenario | Viewers | 0.4.0 | 0.3.0 | Its bound |
| --- | --- | --- | --- | --- |
| `light-load` | 250 clean | 8 / 16, 6 / 14, 7 / 14 | 6 / 14, 6 / 14, 7 / 15 | 20 / 45 |
| `low-delay-capacity` | 2,500 clean | 26 / 75, 25 / 74, 28 / 76 | 45 / 145, 34 / 106, 38 / 116 | 25 / 60: **missed** |
| `half-load` | 2,000 lossy | 101 / 277, 99 / 263, 99 / 263 | 100 / 270, 102 / 278, 102 / 270 | 110 / 270: met twice |

`half-load` **misses** its bound of 320 ms for the worst links, whose p99 is 325 to 339 ms.

### Calls against WebRTC

Real processes: Chromium against `blindrelay call` through relays, with both parties on the same emulated link. Each cell has five calls of 30 s, and one call of every cell
ran at a time, on 16 cores of an idle AMD EPYC machine. Audio is Opus at 32 kbit/s, or its size. A cell has the IP rate sent, and the audio that is missing
250 / 400 ms after its first sample. WebRTC uses in-band FEC, or RED where stated.

| Link, round trip | WebRTC | blindrelay |
| --- | --- | --- |
| Clean, 40 ms | 65 kbit/s; 0 / 0% | **52 kbit/s**; 0 / 0% |
| 15% loss, 60 ms | RED: 97 kbit/s; 2.0 / 2.0% | 107 kbit/s; **0.05 / 0%** |
| 20% loss in bursts of 60 ms, 80 ms | RED: 96 kbit/s; 20 / 20% | 198 kbit/s; **14 / 3.6%** |
| 96 kbit/s, 5% loss, 40 ms | 72 kbit/s; 0.8 / 0.8%. At 16 kbit/s: 7.5 / 7.5% | At 16 kbit/s: 70 kbit/s; **0.01 / 0%** |
| 64 kbit/s, 5% loss, 40 ms | 63 kbit/s; **0.9** / 0.9%. At 16 kbit/s: 8.8 / 8.8% | At 16 kbit/s: 50 kbit/s; 4.2 / **0.1%** |
| 128 kbit/s beside a download; missing at 1,200 ms | RED: 4.2% | **1.6%** |
| 128 kbit/s, recovery from an outage of 3 s | **At once** | Within 0.2 s |
| 15% loss, 600 kbit/s of video | 48 kbit/s of video, frozen 23% of the time | **All of it, not frozen** with a buffer of 150 ms, at 1,523 kbit/s |

Where the comparison is unfair:

- On the two narrowest links, WebRTC's better figures are for twice the audio bitrate.
- WebRTC repairs end to end, whereas a relay repairs each hop. Its in-band FEC counts as delivered, despite its lower quality.
- Both columns apply a fixed deadline to arrivals. blindrelay's frames are synthetic, and it ran no codec or jitter buffer.
- Under heavy loss blindrelay sends more: twice WebRTC's rate in bursts, and six times with video.

WebRTC's median delay is lower: 62 ms against 66 on the clean link, where none of blindrelay's audio took over 100 ms, and 111 against 147 at 64 kbit/s. [How the audio fits](narrow-calls.md).

### A full network

A full network costs delay first, and then video ([how](../docs/architecture.md#congestion-control)). Simulated by the testbed's `full_network`
example, as means of four seeds that also served in development:

| Demand against the limit | Queue | Slowest join | Frames delivered |
| --- | --- | --- | --- |
| 110% in datagrams | 3,000 ms | 0.9 s | 99.5% |
| 130% in datagrams | 3,000 ms | 1.1 s | 99.5% |
| 130% in datagrams | 200 ms | 1.7 s | 95.2% |
| 130% in datagrams | 30 ms | 1.6 s | 85.6% |
| 160% in datagrams | 1,000 ms | **9.3 s** | 79.5% |
| 200% in datagrams | 1,000 ms | **22.2 s** | 55.6% |
| 120% in bytes | 1,000 ms | 1.6 s | 92.9% |

### Key distributors

`bench` on a guest with 32 EPYC vCPUs, with a publisher on 5 Mbit/s, three runs each ([details](key-distributors.md#the-restart)). P1 to P4 held in all.

| Scenario | Passed | Median, ms | p99, ms | Bound for p99 | Slowest, ms |
| --- | --- | --- | --- | --- | --- |
| `home-restart`: 21,000 listeners return after the start of a publisher that was down for 2 s | **2 of 3** | 883, 655, 682 | **1,322**, 833, 764 | 1,200 | 2,176, 935, 964 |
| `home-takeover`: the same with a standby, counted from the crash | **2 of 3** | 1,906, 1,551, 1,437 | **2,643**, 1,698, 1,546 | 2,200 | 3,360, 1,864, 1,609 |
| `join-rate`: 20,000 joins in 2 s, at eight distributors | 3 of 3 | 461, 478, 474 | 920, 1,083, 1,020 | 1,500 | 1,377, 1,438, 1,367 |

Around the two failed runs the guest's CPUs waited 27 and 165 s for their host, and at most 10 s in the others. The failed takeover also violated P5, with 11 waits.

A restart's round trips alone take about 510 ms. The rest is the relays' CPU time: with 4,000 listeners on a thread that their media keeps 60 to 100% busy, p99 was 1.8 to 2.0 s.

Distributors cost a relay under 1% for each viewer, and a join one more round trip. With eight of them and steady joins, keys and clocks take about 150 kbit/s of the uplink (simulated).
Every relay gets [whole key updates](key-distributors.md#key-updates-for-each-zone), which are up to 4 Mbit/s for a million viewers (modelled).

### Other scenarios of 0.4.0

The table is of 0.4.0, simulated on seeds from 83000, such as with `blindrelay sim scenarios/far-links.toml --seed 83000 --seeds 20`. P1 to P4 held in every run.

| Scenario | Seeds that keep P5 | Misses |
| --- | --- | --- |
| `zone-links` | 20 of 20 | |
| `call-links` | 20 of 20 | One seed misses a bound on frozen video |
| `far-links` | **14 of 20** | Single viewers wait up to 4.0 s |
| [`narrow-failover`](../crates/testbed/tests/known-issues/narrow-failover.toml) | **5 of 20** | 27 resumptions and one join took 3 to 4.1 s |
| `degraded-relay` | **2 of 20** | Periods of up to 8.3 s without a picture; up to 17 needless failovers |
| [A zone of 300 viewers loses two of three relays](fair-degradation.md#the-problem) | **13 of 20** | Single viewers' video takes 3.1 s, or they leave 52 to 71 frames undecoded |
| The same with CPU time as the limit | **4 of 5** | Three viewers decode too few frames. Resumptions take up to 2.5 s |
| The same with one rendition, which does not fit | **0 of 5** | 7% of the video is frozen. All audio arrives, and resumes within 2 s |

At `66a8716d`, after that release: of 2,000 schedules of random links and overlapping faults (`sim --random 1000`, from the seeds 9200000 and 2000009200000), **146 violated P5,** and none P1 to P4.
That is 6.0% of those in one zone, and 8.6% of those with zones and renditions ([causes](zone-failures.md#the-random-schedules)).

A fifth of the night in native clients ran with `bench` in four network namespaces of a machine with 32 cores. Each zone had 7 CPUs and a link of 500 Mbit/s. Each row is one run, and P1 to P4 held in all.

| 8,000 viewers and 600 calls | P5 | Slowest resumption; of the video |
| --- | --- | --- |
| The faults of `busy-night-faults`; one zone loses two of its three relays | Held | 1.9 s; 2.6 s |
| The same on the links of `real-networks` | **Violated** by two late pictures behind policers, and three viewers' undecoded frames | 1.8 s; **5.3 s** |
| `layers`, without faults | One call lacked a picture for 3.02 s behind a rate limit | |
| A zone loses all relays for 5 s, and its link cannot carry its video | **Violated:** 6 of 2,016 resumptions were late, and nearly all of the video | **3.6 s; over 45 s** |
| 13,300 viewers and 1,000 calls on four threads | **Violated:** 444 periods of up to 3.9 s without a picture. All audio and 99.9% of the frames arrived | |
| The same while other processes take half of those threads' time | **Collapsed:** 2,500 to 9,900 viewers played, and 76% of the audio arrived | |

### The pages and the TCP fallback

On a shared 32-core x86-64 virtual machine under other load, with 1.2 Mbit/s of video and 32 kbit/s of audio.

The player in Chromium over WebTransport, with 15% loss each way and a 50 ms round trip (`node tests/measure.js` in
`player/`). The page itself loads from loopback; its module is 489 KB with gzip.

| | |
| --- | --- |
| First picture after navigation, 30 joins | Median 0.61 s, at most 1.22 s |
| Frames in ten minutes | 48,175 received, none missing, 99.9% decoded, no decoder error |
| Picture minus sound, at 480 flashes | 6 to 78 ms, also after two minutes in a background tab |
| The renderer's memory | 646 to 715 MiB, without a trend. About 490 MiB of it comes with drawing 720p without a GPU |

Calls between two pages (`node tests/measure-call.js`), each behind the stated path, from the source to a reporter in Chromium. Each has four cores of a quiet
AMD EPYC machine, and release builds. Late audio has not arrived 400 ms after its first sample, and the delay excludes the audio devices.

| Path and source | Runs | Sound after the answer | Late audio | Capture to playout, median | Rate |
| --- | --- | --- | --- | --- | --- |
| Clean, 40 ms; Chromium | 3 of 30 s | 0.2 s | 0% | 105 to 110 ms | 67 to 68 kbit/s on the wire |
| 15% loss, 60 ms, with video; Chromium | 3 of 30 s | 0.2 to 0.5 s | 0% | 275 to 308 ms | 942 to 1,378 kbit/s of video, not frozen |
| The same; Firefox | 3 of 30 s | 0.2 s | 0% | 156 to 207 ms | 642 kbit/s of video, not frozen |
| An uplink of 600 kbit/s, 40 ms, with video; Chromium | 3 of 30 s | 0.5 to 0.7 s | 0, 0 and 0.6% | 256 to 274 ms | 245 to 268 kbit/s of video; 0, 0 and 0.7% frozen |

On a shared machine, in one run each, a file of 1 GB reached a desk intact: from the command in 3 minutes, and from a page in 15 (`--file 1000 --round-trip 20 --seconds 1200`).
That page's audio had a median delay of 156 ms, and 0.06% of it was late.

A studio in Chromium with a 720p camera, behind 5 Mbit/s and a round trip of 60 ms (`node tests/measure-studio.js`). Release builds
on one 32-core AMD EPYC machine. The emulated viewers are native ones on loopback, at eight relays with three key distributors.

| Flags | Result |
| --- | --- |
| `--loss 15 --seconds 30` | In three runs, a player got 1,184 to 1,190 kbit/s of video, which was never frozen |
| `--viewers 10000 --threads 16 --relays 8` | After a reload, in six runs, 99% had a picture 0.99 to 1.09 s after the click, and all within 1.11 s |

Native clients behind a 50 ms path that drops all UDP, with three starts and three viewers of 30 s for each row. The
[journal](browser.md) describes the setup.

| Loss, each way | Gateway's TCP | Viewer plays after | Publisher is live after | Call connects after | Frames delivered |
| --- | --- | --- | --- | --- | --- |
| 0% | BBR | 1.5 s | 1.5 to 1.7 s | 1.4 s | No gap |
| 5% | BBR | 1.5 to 1.6 s | 1.6 to 2.0 s | 1.4 to 1.5 s | No gap |
| 10% | BBR | 1.6 to 3.3 s | 2.0 to 2.5 s | 1.5 to 1.7 s | No gap |
| 15% | BBR | 2.0 to 2.6 s | 2.6 to 3.1 s | 2.0 to 2.5 s | No gap |
| 20% | BBR | 1.9 to 2.5 s | 3.3 to 3.7 s | 2.1 to 3.0 s | 92 to 94% |
| 1% | CUBIC | 1.7 to 2.4 s | 1.8 to 2.1 s | 1.6 to 1.7 s | No gap |
| 2% | CUBIC | 1.8 to 2.0 s | 1.7 to 2.4 s | 1.5 to 1.8 s | 93 to 98% |
| 5% | CUBIC | 1.7 to 2.9 s | 1.8 to 2.3 s | 1.6 to 1.9 s | 63 to 73% |

### Membership service

Two instances take 200 changes a second for five minutes on a list of 400,000, beside about 400 other requests a second, while an instance and one of three roster nodes are killed every 3 s.
All share ten CPUs and loopback. In three runs, a change took 62 to 64 / 328 to 332 ms with its retries, and at most 2.1 s. Of about 67,000 links in each run, none was valid after a confirmed
lapse or void for a confirmed member. On three busy CPUs the p99 is 0.94 s.

```console
MEMBER_COUNT=400000 CHANGE_RATE=200 DURATION_S=300 RACE_INTERVAL=200 cargo test --release --test commands membership::load -- --nocapture
```

### Enrolled relays

40 relays, each in a network namespace, enroll during a broadcast to 240 viewers, and are then drained at once. All processes share five CPUs. In three runs with audio, every relay
had served a viewer after 4.4 to 4.8 s, and no frame was lost. On three busy CPUs, [1 run of 8](enrollment.md#where-the-frames-were-lost) lost frames.

```console
tests/reproductions/broadcast/enrolled-relays target/release/blindrelay 40 240 10
```

### Commands of 0.4.0

On five CPUs of a busy large machine, over loopback and with one roster node:

| Command | Runs | Cost |
| --- | --- | --- |
| `subscriber sync` of 40,000 new rows | 3 | 1.8 to 2.2 s |
| `subscriber remove --file` of 400,000 | 3 | 5.1 to 6.3 s |
| `publish` of MPEG-TS at 1.2 and at 20 Mbit/s | 2 | 2.1 to 2.4%, and 3.3 to 3.4% of a core |
| `watch` behind an idle relay, at those rates | 2 | 0.6 to 0.8%, and 1.6% of a core |

`INPUT=udp scripts/measure-client-cpu.sh target/release/blindrelay 1200 20000` measures the last two.

### The other nights of 0.4.0

The layout is that of [the busy night](../docs/performance.md#the-busy-night).

`browser-night-surge` had 7,729 waits of over 3 s, and `five-nights-faults`, with 200,000 viewers in 80 zones, had 36,136. Their generators lagged by up to 6 and 11 s ([details](where-the-time-goes.md#the-release)).

`busy-night-faults` has native viewers and no distributors. In two runs in the same layout, with a lag of 7 to 10 ms at p99 and links of at least 414 Mbit/s, P1 to P4 held, 99.995% of the steady frames arrived, and every failover took under 1.6 s.
**Both violated P5:** after the publisher's restart, 8,810 and 6,057 viewers needed over 3 s, and the last 3.7 and 4.7 s. Three joins did too. Both also missed the bounds on false failovers (2,200 against 400) and on the p99 of resumptions (0.9 to 1.1 s against 0.8).

`browser-night-fifth` ran in four network namespaces of a large machine with Zen 3 CPUs, each with 7 CPUs and 500 Mbit/s. P1 to P4 held. **All three seeds violated P5,** with 42, 29,091 and 1,174 waits over 3 s, and missed 4, 10 and 4 other bounds.
The generator lagged by 109, 147 and 69 ms at p99, so that machine limits the timings.

A [million listeners](million-listeners.md#with-key-distributors) played with an earlier build, but needed up to about 10 s after a publisher's restart. Other layouts were measured only [for earlier releases](release-figures.md).

## The busy night of 0.3.0

Some of these figures are from 0.2.0.

40,000 lossy viewers with 200 joins and 200 departures a second, 3,000 calls and 60 relays, on 20 small machines and one for the
publisher. Each machine is a zone, with about 500 Mbit/s to all others. Three runs of each scenario, on new seeds.

```console
blindrelay bench scenarios/busy-night.toml --shard I/21 --hosts ... --publisher-host --start-at ... --record I.record
```

| | `busy-night` | `busy-night-faults` |
| --- | --- | --- |
| P1 to P4 | Held | Held |
| P5 | Held | **Violated:** 1, 184 and 465 resumptions took over 3 s, the slowest 10.9 s. One run had joins of up to 18.7 s |
| Other bounds | Held, except join p99 in two runs | Missed on resumption, restart and false failovers |
| Steady frames delivered | 100.000% | 99.597–99.999% |
| Delay | 113–115 / 303–305 ms | |
| Join p99; its bound is 500 ms | 498–520 ms | |
| Longest lockout | 975 ms | 1,510 ms |
| Call audio delay | 80 / 147–157 ms | |
| Relay cores, calls included | 26.1–26.7 | |
| Resumption p99, of viewers / calls | | 2,119–3,021 / 844–856 ms |
| All viewers back after a publisher restart | | 3.6–9.2 s |

**0.1.0 passed `busy-night-faults`** in this layout, by a verdict that was less strict. The slowest resumptions follow the death of ten relays. A zone that
loses two of its three leaves 1,300 resumptions to one thread, and those who go to another zone fill the links between machines.

| Variant | Result |
| --- | --- |
| `busy-night-layers`, one run | P1 to P4 held. P5 violated: 24 periods without a frame, of up to 6.2 s |
| `busy-night-real-networks`, one run | P1 to P4 held. P5 violated: 2,297 resumptions of up to 23 s |
| `busy-night-dense`, 12 threads on 12 machines | Not run with this release, and 0.2.0 collapsed. [Smaller overloaded clusters](bug-overload-collapse.md) serve the viewers that fit, and refuse the others |
| `five-nights-full-rate`, 200,000 viewers on 81 machines, one run | Passed on 87 relay cores: 100% delivered, 129 / 318 ms, slowest join 1.1 s |
| `million-listeners`, 81 machines, one run | **Collapsed at 452,000 listeners** ([probable cause](million-listeners.md)) |

The load generator needs about 60 cores for the busy night, so a large machine runs only the fifth of it that is `evening.toml`, which passes. Relays and clients on
separate machines, four relay threads and the one-hour soak were measured only [for 0.1.0](#the-figures-of-010).

## The figures of 0.1.0

These layouts and scenarios have not been run on 0.2.0. [Performance](../docs/performance.md) describes the machines and the
stream. Figures from one machine are from commit `a969970`.

### Relays and clients on separate machines

`separate-machines.toml` has the busy night's head counts at a lower `video_kbps`. All media crosses the network, and the
machines of 7 relays are lost at the peak. One run for each row:

| Commit | Server and client machines | Machines are lost by | Stream, kbit/s | Verdict | Slowest join | Frames delivered | Frozen |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `34c91f0` | 25 with 4 vCPUs, 25 with 8 | Destroying them | 132 | Passed | 1,514 ms | 99.996% | 0.02% |
| `19db4a7` | 60 with 3 vCPUs, 50 with 4 | SIGKILL of all processes | 532 | Passed; the network began to fill | 1,594 ms | 99.86% | 0.38% |

In the first layout a client machine handles about 90,000 datagrams a second, and most server machines' interfaces already drop
some. Neither layout was run at a higher rate on its commit, so these are lower bounds of what the network carries.

### Other scenarios

One run each on a large machine, unless stated. Other runs used that machine's remaining cores.

| Scenario | Result |
| --- | --- |
| `evening` | Passed; 3.5 relay cores for 8,000 viewers and 600 calls |
| `harsh-links`: 20% loss on every link | Passed; delay p99 451 ms, lockout p99 954 ms, call audio 121 / 258 ms |
| `relay-faults` | Passed; resumption p99 1,033 ms |
| `key-faults` | Passed; lockout at most 2,435 ms |
| `rolling-restart` | Passed; 99.996% of frames delivered |
| `flash-crowd` | Passed; the slowest join took 745 ms |
| `smoke`, `capacity`, `capacity-lossy`, `slow-links`, `thin-links`, `long-paths`, `large-keyframes`, `every-event` | Passed |
| `timed-outages` | Passed; delay p99 593 ms |
| `many-streams` | Passed; 4.5 relay cores, 682 viewers per core |
| `overload`: 120% of `--max-viewers` for 10 s | Those playing lost nothing. The excess waited up to 17 s, which P5's verdict counts as a failure |
| `five-nights` at `19db4a7`: 200,000 viewers at 132 kbit/s, 1,000 joins and departures a second, 300 relays on 50 small machines | Passed; 4,912 viewers per core, against 4,826 for 40,000 (`one-night`). Publisher 0.55 cores, 114 MiB |

Simulated: with 1,000 relays (`thousand-relays.toml`) the slowest join took 1,108 ms, resumption 872 ms and lockout 864 ms.
With 1,000,000 viewers and 5,000 joins and departures a second, the real key tree took 0.19 cores and 529 MiB, sent 16.5 Mbit/s of
keys and locked out within 1,230 ms (the `key_scale` example, one run). A handshake took 207 µs, so those joins need another
core (computed). On a 2 Mbit/s link, `publish` was live after 0.07 s with 1,000,000 earlier removals (three runs in
network namespaces, without added delay).

Of the random fault schedules 0 to 2,999 (`sim --random 3000`), none broke P1 to P4, and two missed P5. In seed 797, two of three
relays forge every frame, and the stream stops until they recover. In seed 2912 a relay withholds two keyframes, and a join takes 3.8 s.
Five higher seeds are known to miss P5, one with a 3.1 s join and four by decoding 90.5 to 98.9% ([causes](random-schedules.md)).
Frames can arrive without their keys in time when all relays were down, or when a publisher restarts twice within seconds or on a link
too slow for its viewers' handshakes.

Over one hour of churn (`soak.toml`: 2,000 viewers, 145,000 joins, 72,000 removals) the largest relay stayed at 34–36 MiB after its
warm-up. A roster node grew by 150 B per removal. The publisher grew from 15 to 34 MiB, for removals and the idle
leaves of about 36,000 viewers that vanished.

### Commands

Wall time, as the range of three runs, on loopback with 60 relays and five roster nodes, on a large machine.

| Command | 100 subscribers | 40,000 | 400,000 |
| --- | --- | --- | --- |
| `subscriber import` | 0.08–0.09 s | 0.69–0.81 s (1.3–1.5 s on two cores) | 6.1–6.2 s |
| `subscriber remove --file`, a tenth of them | 0.06–0.07 s | 0.21–0.22 s | 0.95–1.0 s |
| `subscriber add` | 0.06–0.07 s | 0.11–0.14 s | 0.53–0.58 s |
| `subscriber list` | 0.005 s | 0.10–0.11 s | 1.0–1.1 s |

`dev`, `status`, `manifest push`, `invite create`, `call dial` and `watch` (to its first frame) each take under 0.2 s.
