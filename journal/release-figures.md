# The figures of 0.1.0

These layouts and scenarios have not been run on 0.2.0. [Performance](../docs/performance.md) describes the machines and the
stream. Figures from one machine are from commit `a969970`.

## Relays and clients on separate machines

`separate-machines.toml` has the busy night's head counts at a lower `video_kbps`. All media crosses the network, and the
machines of 7 relays are lost at the peak. One run for each row:

| Commit | Server and client machines | Machines are lost by | Stream, kbit/s | Verdict | Slowest join | Frames delivered | Frozen |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `34c91f0` | 25 with 4 vCPUs, 25 with 8 | Destroying them | 132 | Passed | 1,514 ms | 99.996% | 0.02% |
| `19db4a7` | 60 with 3 vCPUs, 50 with 4 | SIGKILL of all processes | 532 | Passed; the network began to fill | 1,594 ms | 99.86% | 0.38% |

In the first layout a client machine handles about 90,000 datagrams a second, and most server machines' interfaces already drop
some. Neither layout was run at a higher rate on its commit, so these are lower bounds of what the network carries.

## Other scenarios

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

## Commands

Wall time, as the range of three runs, on loopback with 60 relays and five roster nodes, on a large machine.

| Command | 100 subscribers | 40,000 | 400,000 |
| --- | --- | --- | --- |
| `subscriber import` | 0.08–0.09 s | 0.69–0.81 s (1.3–1.5 s on two cores) | 6.1–6.2 s |
| `subscriber remove --file`, a tenth of them | 0.06–0.07 s | 0.21–0.22 s | 0.95–1.0 s |
| `subscriber add` | 0.06–0.07 s | 0.11–0.14 s | 0.53–0.58 s |
| `subscriber list` | 0.005 s | 0.10–0.11 s | 1.0–1.1 s |

`dev`, `status`, `manifest push`, `invite create`, `call dial` and `watch` (to its first frame) each take under 0.2 s.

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
