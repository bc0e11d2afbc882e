# What the fixes of 0.3.0 cost together

0.2.0 and the fixed code alternated on a guest with 32 EPYC vCPUs, three times each. The last fixes, to refusals and paused
receivers, were not yet included. In runs with an asterisk, other tenants withheld the host's CPUs, for longer from the fixed code.

| Scenario | Figure | 0.2.0 | Fixed |
| --- | --- | --- | --- |
| `bench capacity-lossy --viewers 2000 --relay-cpus 0` | Relay cores | 0.444, 0.490, 0.486 | 0.600, 0.651, 0.631 |
| The same with 3,000 | Relay cores | 0.597, 0.550, 0.597* | 0.726, 0.732, 0.707* |
| | Slowest join, ms | 590, 590, 638* | 922, 624, **33,157*** |
| Four of the twenty zones of `busy-night-faults`, in namespaces | Relay cores | 4.68, 4.47, 4.84* | 5.29, 5.41, 4.94* |
| | Slowest join, ms | 2,316, 2,184, 2,574* | 2,210, 2,126, **10,272*** |

P1 to P4 held in every run. The two bold runs violated P5. Their vCPUs waited for 93 and 1,510 s in all, against 64 and 533 s for 0.2.0, so they do not
show whether the fixed code tolerates stalls worse. It may: relays have less spare CPU, and admit viewers by their measured headroom.
[The link cipher](bug-snapshot-repeats-nonces.md#cost) is the largest known cost.

## With all fixes

One run each on an idle guest with 32 vCPUs, with 7 for each of four zones:

- The four zones of `busy-night-faults` keep P1 to P5, on 5.19 relay cores.
- Four zones of `busy-night-dense`, with 13,300 viewers, no longer collapse. After a peak of about 9,200, between 6,849 and 7,606 play from second 60 on, where
  0.2.0 fell from 11,500 to between 4,000 and 5,000. Calls keep 100% of their audio. The aim of 8,000 is missed.

## After the fixes to overload and congestion

`bench capacity-lossy --viewers 3000 --relay-cpus 0` on an idle guest with 32 EPYC vCPUs, alternating `308416a` and `93cfacc`. P1 to P5 held and 100% of the
frames were delivered in all six runs. The generator's lag was 2 ms at p99.

| Figure | 0.2.0 | Fixed |
| --- | --- | --- |
| Relay cores | 0.549, 0.640, 0.543 | 0.732, 0.731, 0.736 |
| Steady delay at p50, ms | 111, 112, 111 | 132, 125, 134 |
| Steady delay at p99, ms | 269, 273, 270 | 324, 318, 330 |
| Slowest join, ms | 540, 590, 624 | 616, 576, 614 |

By the medians, a relay needs 33% more CPU, and frames arrive 21 ms later.

## At the release

The same comparison with `cb78280`, which lacks only a change to narrow call links, on a host where 0.2.0 needed more CPU. P1 to P5 held in all six runs, and the generator's lag was 2 ms at p99.

| Figure | 0.2.0 | Fixed |
| --- | --- | --- |
| Relay cores | 0.670, 0.672, 0.663 | 0.758, 0.742, 0.764 |
| Steady delay at p50, ms | 113, 114, 112 | 172, 154, 175 |
| Steady delay at p99, ms | 277, 276, 274 | 378, 367, 544 |
| Slowest join, ms | 556, 624, 570 | 886, 1,104, 2,860 |
| Frames delivered | 100% in all | 100%, 100%, **99.35%** |

By the medians that is 13% more CPU and 59 ms more delay. The fixed relay is near its limit here, where it trades delay for CPU time, and its third run misses the scenario's bounds on delivery.
