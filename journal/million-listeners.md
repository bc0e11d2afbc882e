# 200,000 viewers at full rate, and a million listeners

**200,000 viewers passed at the second attempt. The million failed at first, and [plays with key distributors](#with-key-distributors), but misses P5.** The first runs used 8-vCPU guests with about 400 Mbit/s between them. Each machine was a zone with its own relays, and the
publisher had one to itself. A machine's share had passed alone, with 3.3 cores for 4,000 viewers and 4.9 for 12,500 listeners.

## 200,000 viewers at 1.2 Mbit/s

On 50 machines with 100 relays, all 200,000 played, with 100.0% delivered, until 30 s after the ramp. Then delivery fell, to 94% over the run. P1 to P4 held, and the longest
lockout was 2.4 s. Relays used 61 cores, generators 154, and the publisher 0.5 with 197 MiB. Merging the records took 5 s.

- A ticket names 12 relays, so three quarters of the joiners started in another zone. That was 170 to 250 Mbit/s on every machine.
- The root fed 32 zones and its first child 17, each with the stream and 3.8 Mbit/s of key updates. The child's machine sent about 300 Mbit/s, and
  half of the zones had a median delay of over 300 ms before the collapse.
- Keys then came late, and viewers repeated 210,000 handshakes, which overflowed the relays' signal queues. The run did not recover.

Beyond 33 zones, the tree now shares them evenly over two levels: 9 copies for each relay at 80 zones.

The second run had that change, and 160 relays on 80 machines, so it does not show which of the two was needed. It passed, with the same seed: 100% delivered,
a delay of 129 / 318 ms, a slowest join of 1,076 ms among 256,993, and a longest lockout of 965 ms. Relays used 87 cores.

## A million listeners, on 80 machines

452,000 played with 100.0% delivered and a median delay of 160 ms, while 5,000 joined each second. The tree had its old shape. The publisher used 1.3 to 1.5 cores.
At 92 s admissions stalled, and from 114 s on, with 570,000 present, playback collapsed for good. P1, P2 and P4 held; P3 was not judged.

The publisher's CPU time fell during the stall. Its link backed off, its signal queue dropped 1.3 million replies, and the relays' queues
44 million signals. The probable cause, which no trace confirmed: each viewer challenges the publisher's clock about every 30 s, so 15,000 a second
share that one link with the joins. Their answers go first, and unanswered challenges are repeated. In a rehearsal a challenge cost the publisher 11 µs
and 70 bytes, which is 18 Mbit/s for a million. One answer for many viewers, as in Roughtime's hash tree, would remove that term.

## With key distributors

The question was whether 16 distributors remove that limit, and what a restart of the publisher then costs. 4,167 listeners take 1.9 cores with their relay, so the run had 120 zones of 8 vCPUs (Zen 4), four machines for the
roster and the distributors, and one for the publisher. Links carried 40 to 1,743 Mbit/s, with a median of 644, and the generator's lag was 32 ms at p99 and at most 7.3 s. The build was `63f530d6` with the testbed's changes.

All 1,000,000 were admitted, and P1 to P4 held, with a longest lockout of 2.4 s. The distributors took 2.8 cores, the publisher 0.1, the relays 161 and the generator 412. 98.8% of the steady frames arrived, and 99.75% on the 72 machines
that never lost half of a second to steal time.

**The limit is the restart, at 4,167 listeners for each relay thread.** In the silent second, pings alone kept the threads 70% busy. Then every listener asked another relay, and the sockets dropped 6 million datagrams. The return took 3.1 s at the median and
7.4 s at p99 on those 72 machines, and playback was normal after about 10 s.

## Without loopback's help

`capacity-lossy` for 22 s on one thread, one run each on one guest. A relay batches more as its load rises, so compare delay as well as cores.

| Path | 1,500 viewers: cores; delay p50 / p99, ms | 3,000 viewers |
| --- | --- | --- |
| Loopback | 0.46; 91 / 263 | 0.57; 109 / 269 |
| veth between two namespaces | 0.50; 91 / 263 | 0.60; 109 / 269 |
| Loopback with `client_gro = false` | 0.69; 108 / 306 | Saturated; 97.8% delivered |
| veth with `gso_max_segs 1` | 0.81; 187 / 476, just over the bound for the worst links | Saturated; 98.4% delivered |
