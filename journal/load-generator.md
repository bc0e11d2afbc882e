# The load generator

## Problem

The busy night needs 46,000 real clients, faults on real processes, and runs on twenty machines that may not accept
commands from each other. The simulator has to run the same workload.

## A precomputed plan instead of a coordinator

"Only viewers that are playing leave or are removed" suggests a coordinator that knows who is playing. That needs a
channel between machines, and makes the workload depend on the product's speed. Instead every process draws the whole
workload from the seed, and a viewer that is not playing at its planned departure postpones it. The costs:

- A slow product postpones departures, so its audience is larger than planned. An overloaded run shows this at once.
- `relay:busiest` is the only target that needs live data. It is exact on one machine and drawn from the seed on several.
- The time at which a drained relay returns is known on one machine only. The first version treated a relay as running
  again at `at_s + duration_s`, and paused a relay that was still draining (the drain took 4 s). Targets now avoid a
  relay until the 10 s drain timeout has passed as well.

Each generator has its own administrator, so the request, the confirmation and the removed viewer are in one process.
A mass removal is therefore one batch for each generator, and not a single batch.

## The loop

The first loop limited timers to 10 ms a turn, so that sockets would be polled often. With the machine oversubscribed
(load average 40 to 70 on 32 CPUs), the timers fell up to 25 s behind and did not recover, while receiving had no
limit. A turn now serves every socket and every due timer once. The gain of this change alone was not measured.

## Cost

All figures are from the same oversubscribed machine, so they are upper bounds and small differences mean nothing.

| Load | Generator cores |
| --- | --- |
| 1,000 viewers of capacity-lossy.toml | 1.01 and 1.26 |
| The same with `GLIBC_TUNABLES=glibc.malloc.hugetlb=1`, run at the same time | 0.98 and 1.18; not adopted |
| 100 calls of evening.toml, both parties | 0.67 |

The profile of viewers is flat: AES-GCM 13%, the kernel 19%, libc (allocation, copies, comparisons) 13%, and no other
function above 7%. Most of it is the product's client, which the generator may not bypass. By linear extrapolation the
busy night needs 40 to 50 cores for viewers and 20 for calls, so it does not fit one machine with 32 CPUs at these costs.
