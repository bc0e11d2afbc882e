# Baseline

The baseline is commit `0e5f8d523c081d7c9220edaed4f01fddd8bc1cf8`, the first that runs `evening.toml` and
`capacity.toml` end to end. Later commits are compared with it.

## Method

An otherwise idle KVM guest: 32 vCPUs of an AMD EPYC, 126 GiB, Linux 6.18. Relays, roster, publisher and load generator
share it and use loopback. Three runs, no warm-up, none discarded. Both scenarios are the project's standard ones:
`evening` (seed 2, 60 s, 12 relays, 8,000 viewers, 600 calls, 5 to 20% loss) and `capacity` (seed 8, 25 s, one relay
thread, 2,500 viewers, clean links).

```sh
cargo build --release -p blindrelay
target/release/blindrelay bench evening.toml --report evening.json
target/release/blindrelay bench capacity.toml --report capacity.json
```

The tables hold the reports' key fields; the whole JSON files were not kept. Percentages are rounded to three decimals.
Times are p50 / p99 / max in ms.

## evening

| Field | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Violations, errors, failed `[expect]` lines | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| Decoded % | 100.000 | 100.000 | 100.000 |
| Steady delivered % | 100.000 | 100.000 | 100.000 |
| Steady frozen % | 0.000 | 0.000 | 0.000 |
| Steady delay | 134 / 292 / 898 | 133 / 289 / 893 | 133 / 289 / 976 |
| Join (9,842 joins) | 372 / 619 / 950 | 371 / 602 / 799 | 371 / 605 / 795 |
| Lockout | 700 / 921 / 938 | 702 / 914 / 944 | 698 / 914 / 928 |
| Wire ratio: home, mobile, fringe | 1.174, 1.360, 1.464 | 1.173, 1.360, 1.463 | 1.173, 1.360, 1.463 |
| Call audio delivered % | 100.000 | 99.999 | 100.000 |
| Call video delivered % | 99.999 | 99.999 | 100.000 |
| Call audio delay | 80 / 229 / 613 | 79 / 227 / 607 | 79 / 227 / 591 |
| Call setup | 436 / 872 / 1,066 | 434 / 829 / 996 | 439 / 812 / 1,043 |
| Relay cores | 5.085 | 4.749 | 4.777 |
| Viewers per core | 1,571 | 1,682 | 1,673 |
| Relay RSS, MB | 44.3 | 42.7 | 45.3 |
| Generator lag | 2 / 6 / 308 | 2 / 5 / 66 | 2 / 5 / 84 |

## capacity

| Field | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Violations, errors, failed `[expect]` lines | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| Decoded % | 100.000 | 100.000 | 100.000 |
| Steady delivered % | 100.000 | 100.000 | 100.000 |
| Steady frozen % | 0.000 | 0.000 | 0.000 |
| Steady delay | 69 / 143 / 196 | 70 / 140 / 175 | 69 / 142 / 193 |
| Join (2,500 joins) | 88 / 115 / 150 | 88 / 112 / 153 | 88 / 117 / 151 |
| Wire ratio | 1.056 | 1.056 | 1.056 |
| Relay cores | 0.552 | 0.521 | 0.557 |
| Viewers per core | 4,529 | 4,797 | 4,491 |
| Relay RSS, MB | 24.5 | 24.8 | 24.6 |
| Generator lag | 1 / 2 / 61 | 1 / 2 / 66 | 1 / 2 / 62 |

This scenario has no calls and no removals, so it does not test the lockout promise.

## A wrong guess

On a heavily shared machine, `capacity` had refused joiners as "full" and missed the 3 s join bound, which suggested
that the baseline needed fewer viewers. On the idle machine no run refused anyone. The likely cause is the relay's
overload meter, which refuses newcomers when its thread is short of CPU.

## First comparison

Commit `5cd186e` ran alternately with the baseline, also with no violation and no failed `[expect]` line. It spends delay
to save CPU. Figures are medians, with the range in parentheses.

| Field | Baseline | `5cd186e` |
| --- | --- | --- |
| evening, viewers per core | 1,673 (1,571 to 1,682) | 2,133 (2,106 to 2,170) |
| evening, delay p50 / p99 | 133 / 289 | 178 / 341 |
| evening, wire ratio at home | 1.173 | 1.225 |
| capacity, viewers per core | 4,529 (4,491 to 4,797) | 5,900 (5,770 to 5,916) |
| capacity, delay p50 / p99 | 69 / 142 | 125 / 251 |

## Comparison with `c29a8a6`

Alternating runs on an otherwise idle machine, three of each. Figures are viewers per relay core, in run order.

| Workload | Baseline | Runs within bounds | `c29a8a6` | Runs within bounds |
| --- | --- | --- | --- | --- |
| `capacity.toml` | 4,731, 4,576, 4,615 | 3 | 5,522, 4,804, 5,467 | 3 |
| `capacity-lossy.toml` | 3,313, 3,155, 3,129 | 1 | 3,842, 3,519, 3,872 | 3 |
| `capacity.toml`, viewers without GRO | 2,803, 2,857, 2,778 | 0 | 3,285, 3,055, 3,152 | 2 |

The medians rose by 12 to 22%. The median delay on clean links rose from 70 to 113 ms.
