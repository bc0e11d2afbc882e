# Backing off in datagrams

This is the second design. [controller.md](controller.md) and [overload.md](overload.md) replaced it.

## Problem

[The first design](congestion.md) collapsed at about 110% of a limit in datagrams, and `separate-machines` failed one run in two.
Counting datagrams by kind in the simulator showed why. Omitting video saves few datagrams of a thin stream. Feedback grew from 4 to 11
a second for each viewer, and pings, handshakes and repeated control messages took the rest. The sender also needed 1.5 to 2 s
to see the queue, because the reports waited in it.

## Design

The receiver detects the queue, and states one of four steps in two bits of every packet. Both ends then lengthen batches, reports,
retries and failover timeouts together, and send less redundancy. Video is omitted only at the last step.
Longer timeouts and slower requests had each gained nothing alone; the likely reason is that each remaining amplifier sustains a collapse.

## Results

One server and one client machine, with twice their share of `separate-machines` (3,200 viewers, 240 calls, 4 relays, one of them
killed). Three alternated runs; the new build is `e586a8d`, before the corrections below.

| Build | Frames delivered | Slowest join, s | Server's peak datagrams/s | P5 |
| --- | --- | --- | --- | --- |
| `19db4a7` | 54.7, 81.2, 67.6% | 24.4, 14.5, 12.2 | 222,000–281,000 | Violated in all |
| With the backoff | 99.9, 99.8, 98.8% | 1.3, 1.4, 2.2 | 115,000–132,000 | Held in all |

At 1.5 times the share on those machines both passed, and the backoff raised the delay p99 from 346 to 694 ms (one run each).

Simulated, as means of four seeds, `ad29877` against `34c91f0`. The limit holds for 20 s. "Mix" and "video" are the workloads of
[congestion.md](congestion.md), which offer about 11,000 datagrams and 25 MB a second.

| Workload and limit | Queue | Slowest join, s | Delivered, % | Call audio, % |
| --- | --- | --- | --- | --- |
| Mix, 10,000 | 3 s | 2.0 to 0.8 | 91.1 to 99.8 | 99.8 to 100.0 |
| Mix, 8,500 | 3 s | 18.9 to 1.3 | 78.3 to 97.1 | 42.3 to 99.8 |
| Mix, 8,500 | 200 ms | 19.7 to 1.8 | 62.2 to 95.8 | 67.4 to 99.0 |
| Mix, 8,500 | 30 ms | 19.1 to 7.8 | 57.5 to 84.1 | 70.1 to 97.9 |
| Mix, 7,000 | 1 s | 21.4 to 3.1 | 56.8 to 84.6 | 44.5 to 95.8 |
| Mix, 5,500 | 1 s | 20.2 to 19.5 | 55.9 to 61.5 | 44.2 to 42.2 |
| Mix with a slow ramp, 9,000; one of 8 relays killed | 1 s | 7.9 to 1.3 | 79.2 to 99.0 | 68.1 to 99.6 |
| Twice the mix, 20,000; one of 3 relays killed | 25 ms | 17.8 to 1.5 | 56.1 to 97.9 | 68.4 to 99.8 |
| Video, 21 MB/s | 1 s | 3.1 to 2.0 | 89.8 to 90.5 | |
| Video, 21 MB/s | 30 ms | 1.6 to 2.2 | 83.8 to 84.0 | |
| Video, one of four uplinks at 5.3 MB/s | 200 ms | 0.7 to 0.7 | 99.2 to 98.9 | |

When half of the audience fails over at 120%, the slowest resumption is 2.9 s on average (4.6 s before), so P5 holds only for some
seeds. The test `a_relay_failure_at_a_datagram_limit_causes_no_collapse` is such a case, and a change of timing can fail it.

## Steps

The figures are from the build at each step, so they do not add up.

| Change | Effect by itself |
| --- | --- |
| The backoff, detected by the sender | Mix at 8,500: slowest join 20.5 to 4.2 s |
| Detection at the receiver, with slower races | 4.2 to 2.1 s; at 7,000, 19.4 to 2.9 s |
| Loss shared by many links starts a backoff | 25 ms queue: 68% to 84% delivered |
| Redundancy for at most 10% loss at every step | 84% to 86% |
| A doubled margin for the stall timeout | False failovers 313 to 185 |
| Fewer pings and handshakes to a silent relay | Half of the audience failing over: slowest resumption 3.5 to 3.0 s |
| Omitted video stays off while shared loss lasts | 200 viewers at 110% with a 25 ms queue: false failovers 264 to 138 |

Without gain: omitting video only after the backoff had settled, more redundancy for control messages, disabling the rate
reduction or the redirects, and a longer hold.

## Wrong guesses

- **The queue is long.** The first version handled long queues in the simulator and gained almost nothing on two real machines
  (78.9% delivered against 77.5%). Their interface counters showed a drop-tail queue of 2,000 datagrams, about 20 ms. It adds no
  measurable delay, and one link cannot tell its drops from 20% loss in time. That led to `SharedLoss`.
- **The mean loss of all links shows an overflow.** It passed in the simulator with 75 viewers for each relay. With 2,000 on real sockets it
  raised false alarms, and `capacity-lossy`, `evening` and `relay-faults` failed (delay p99 746 to 921 ms at 20% loss). A review also showed that 16
  lying links could stop a third of other viewers' video. It now counts links whose loss is beyond what 20% explains, and omits no playing viewer's video.
- **One burst of loss is an overflow.** An address change of 500 viewers slowed everyone for 10 s, and `relay-faults` failed its
  resumption bound. A first event now counts for 500 ms.
- **A varying delay is a queue.** A longer route with 30 to 40 ms of jitter froze 44% of video, or delayed a failover to 3.3 s. A step in
  delay is now a route while it stays constant. That costs the short-queue cases: without it, the slow ramp with a 100 ms queue delivered 98.7% instead of about 90%.
- **A new link should inherit the old one's backoff.** It gained under 2% of frames in overload, but a false alarm then broke P5 in 2 of 100 seeds.
- **One copy of a late initiation suffices.** On bursty links, 2 of 16 seeds then had a 4 s join.
- **Every queue is shared.** On 128 kbit/s links the backoff raised the delay p99 from 754 to 1,010 ms. A link that keeps its own bottleneck busy
  now ignores the delay (764 ms). Call audio on such links still has a p99 of 844 ms against 665.

## Left open

- Subscribers with a tenth of a worker's links can keep its clients backed off by intermittent false reports. With 30% lying, viewers
  that failed over to that relay had no video for about 20 s. The threat model states this.
- A relay that states a backoff and reports a lost source holds a viewer for 2.4 s instead of 1.4 s.
- Load on the receiving machine looks like a queue. `evening` on a shared machine backed off 17,000 batches, and none on an idle one.
- `Path::check_congestion` still has its own thresholds, for the pacing rate. Disabling its reduction cost the congested-uplink case 0.5% of frames.
