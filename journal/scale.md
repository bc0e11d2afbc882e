# Scale: the runs across machines, and each bottleneck

Machines have 8 vCPUs and an MTU of 1,500, with about 640 Mbit/s between two of them. Builds are lettered in order: A to D
are earlier commits, E is the one just before F, and F is `c29a8a6`. G is F with a doubled stall timeout during repair; it
did not help and was dropped. No run broke P1 to P4.

## The busy night

`busy-night.toml` passed on A (20 machines), F and G (21 machines). `busy-night-faults.toml` took five attempts.

| Build | Result | Bottleneck, and the change that followed |
| --- | --- | --- |
| A | Failed: restart 5,192 ms, resumption p99 1,921 ms | The publisher shared a machine with generators, and its 2 MB signal queue dropped handshakes |
| C | Failed: restart 6,036 ms, slowest resumption 21.7 s | A 400 ms overload rule refused a failed relay's viewers. They moved to other zones and saturated the network |
| D | Failed: resumption p99 1,518 ms; restart 2,891 ms | This had `--publisher-host`, a 12 MB queue, a 1.8 s retry in surges, viewers that stay in their zone, and a fix to the event loop's send phase |
| E | Failed: resumption p99 1,685 ms | One machine was also lost, unplanned |
| F | Passed: resumption p99 1,466 ms, restart 2,702 ms | A resumed link starts from a rate hint, relays are fed before viewers, and a relay races two parents |
| G | Passed: resumption p99 1,461 ms, restart 2,946 ms | |

Staying in the zone costs balance: where a zone lost two of its three relays, the third carried 3.04 times the mean, against a
target of 1.3. The generator needs 57 cores, so the scenario does not fit one 32-core machine; a fifth of it does.

## Five nights

200,000 viewers at 132 kbit/s passed on B, with 4,923 viewers per core against 4,612 for 40,000, and on F, with 5,446 against 5,577.

## Relays and clients on separate machines: unresolved

25 server machines and 25 client machines; three server machines are killed at the peak.

| Build | Stream, kbit/s | Result | Slowest join | Frames delivered |
| --- | --- | --- | --- | --- |
| B | 132 | Passed twice | 1,081 and 2,399 ms | Within the bound |
| B | 252 | Failed: the network saturated, and failovers added to the load | | 67% |
| F | 132 | Failed P5 | 20 s | 99.5% |
| F | 82 | Failed P5 | 4,062 ms | 99.99% |
| G | 132 | Failed P5 | 20.8 s | |
| F | 64 | Records lost to a full disk | | |
| F | 64 | Failed P5 | 18,505 ms; p99 539 ms | 99.62% |

The first guess was that 132 kbit/s is at the edge of the network. The failure at 64 kbit/s contradicts a limit in bytes,
though not one in packets. In that run relays counted 53,450 link timeouts, calls counted 11,448 and viewers only 192; the
slowest removal took 22 s to confirm, and the slowest call setup 19.4 s.  A
regression in the failover changes between B and F is possible and was not bisected.
