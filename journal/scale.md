# Scale: the runs across machines, and each bottleneck

Machines have 8 vCPUs and an MTU of 1,500, with about 640 Mbit/s between two of them. Builds are lettered in order: A to D
are earlier commits, E is the one just before F, and F is `c29a8a6`. G is F with a doubled stall timeout during repair; it
did not help and was dropped. H (`ea3d6e0`) adds shared congestion control, I is `91e85b3`, J is `19db4a7`, and K (`34c91f0`) adds the [backoff](backoff.md). No run broke P1 to P4.

## The busy night

`busy-night.toml` passed on A (20 machines), F, G, J and K (21 machines). Every run of `busy-night-faults.toml`:

| Build | Result | Bottleneck, and the change that followed |
| --- | --- | --- |
| A | Failed: restart 5,192 ms, resumption p99 1,921 ms | The publisher shared a machine with generators, and its 2 MB signal queue dropped handshakes |
| C | Failed: restart 6,036 ms, slowest resumption 21.7 s | A 400 ms overload rule refused a failed relay's viewers. They moved to other zones and saturated the network |
| D | Failed: resumption p99 1,518 ms; restart 2,891 ms | This had `--publisher-host`, a 12 MB queue, a 1.8 s retry in surges, viewers that stay in their zone, and a fix to the event loop's send phase |
| E | Failed: resumption p99 1,685 ms | One machine was also lost, unplanned |
| F | Passed: resumption p99 1,466 ms, restart 2,702 ms | A resumed link starts from a rate hint, relays are fed before viewers, and a relay races two parents |
| G | Passed: resumption p99 1,461 ms, restart 2,946 ms | |
| H | Passed: resumption p99 1,493 ms, restart 2,770 ms | The tail was the ingest relay's death: new links between relays started at 2 Mbit/s. A rate hint saved up to 180 ms at the median (simulated) |
| I | Failed: resumption p99 2,089 ms | The zone that lost two relays was on a slow host, and its last relay saturated. See [congestion.md](congestion.md) |
| J | Passed: resumption p99 1,403 ms, restart 3,312 ms | That zone had a faster host this time, so the run does not show that the change suffices on a slow one |
| K | Passed: resumption p99 1,443 ms, restart 4,874 ms | A generator lagged by up to 956 ms, and some links backed off. Whether that or the hosts slowed the restart was not separated |

Staying in the zone costs balance: where a zone lost two of its three relays, the third carried 3.04 times the mean, against a
target of 1.3. Meeting it would send about 1.8 Gbit/s over that machine's 640 Mbit/s (computed). Moving viewers back to a
recovered relay was not built: it would not lower the peak, and each move counts as a false failover. The generator needs 57 cores, so the scenario does not fit one 32-core machine; a fifth of it does.

## Five nights

200,000 viewers at 132 kbit/s passed on B, with 4,923 viewers per core against 4,612 for 40,000, on F, with 5,446 against 5,577,
and on J, with 4,912 against 4,826. Each pair ran on other hosts.

## Relays and clients on separate machines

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
| H | 132 | Failed P5 by one join | 6,109 ms | 99.69% |
| J | 132 | Passed | 2,753 ms | 99.82% |
| J | 132 | Failed P5: the slowest client machine collapsed, and the servers omitted video | 28.9 s | 97.4% |
| K | 132 | Passed, with 4 vCPUs for each server instead of 8, and with the three machines destroyed | 1,514 ms | 99.996% |

The first guess was a limit in bytes, and the second a regression in failover. Each machine's own record showed a limit in
datagrams on the slowest hosts; [congestion.md](congestion.md) has the diagnosis and what it fixed. Up to J, this layout was beyond
what the network carried reliably, at any bitrate tried.

About the same cores as 60 server and 50 client machines halve each machine's datagrams. There J passed at 132, 332 and
532 kbit/s, one run each, with seven machines killed. Video was first omitted at 332, and 0.38% was frozen at 532. No higher rate was tried.

That layout is an additional configuration, and no replacement. A second opinion found it less strict, because it removes the
condition under which the product's own repair and failover traffic collapses the network. In J's failure, delivery fell to 76%
on every client machine, so the servers' links were full too. Up to J, a machine was lost by SIGKILL of its processes.

K ran once on 25 and 25, and J passed one of two runs there, so that run alone is weak evidence. The alternated runs on two machines in
[backoff.md](backoff.md) show the difference. In K's run 18 of the 22 remaining servers dropped 700 to 53,000 datagrams at their interface.
The 60 and 50 layout, `five-nights` and a higher bitrate were not run on K, for lack of machine time.

## Cost of the congestion changes

Three alternated runs on an idle 32-core machine, in viewers per core, F against J: 5,050–6,065 against 5,423–6,458 on clean links, and
4,178–4,637 against 3,913–4,525 on lossy ones. The ranges overlap, but J was 2 to 8% lower in each lossy pair.

## Cost of the backoff

Alternated runs, J against K, in viewers per core: 5,310–6,314 against 5,681–6,799 on clean links (six runs each), and 3,583–4,156
against 3,744–3,957 on lossy ones (three). With 4,000 clean viewers each build failed one run of six: J its delay bound, and K a
verdict whose text was not kept. Passing runs had joins of up to 2.8 s, because the full relay refuses newcomers during the ramp.

## Balance in a rolling restart

A viewer compared two relays, so a restarted relay got only 2 in 11 of the next drained relay's viewers, and the busiest reached 1.50
times the mean. A drain leaves time to compare five. Each load is raised by a random 0 to 25%, or all viewers would pick the same
one of many equal relays. The result is 1.25 (1.49–1.54 to 1.26–1.27 in three simulated seeds). Moving playing viewers by the loads
that relays state was rejected, because a hostile relay could then collect the whole audience.

## Large keyframes

`large-keyframes.toml` failed with two generator processes, each of which had to receive 175 MB at once and lagged by 0.9 s. The
generator count now grows with the size of a keyframe interval, and the scenario passes.
