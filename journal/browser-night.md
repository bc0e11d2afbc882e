# The night in browsers

A model developer did this work. `browser-night` is `busy-night-faults` with nine of ten clients on WebTransport, four key distributors,
a publisher on a lossy uplink of 5 Mbit/s, and a distributor's death. Each figure is one run. P1 to P4 held in all of them.

## A fifth

Four zones with their full load (8,000 viewers, 600 calls, 12 relay threads) run in network namespaces on an idle guest with 32 EPYC vCPUs.
Each zone has 7 CPUs and a link of 500 Mbit/s. One zone loses two of its three relays for 15 s, as about 1.4 of the whole night's 20 zones do.

| Build | Resumptions over 3 s; slowest | Of the video | Steady frames delivered; frozen | Generator's lag, p99 / max |
| --- | --- | --- | --- | --- |
| A: `973e4595` | 4,637; 19.9 s | 6,559; never | 82.95%; 50.7% | 106 / 4,030 ms |
| B: fixes 1 and 2 | 285; 6.8 s | 2,224; never | 98.75%; 3.5% | 26 / 875 ms |
| C: also 3, 4 and [cheaper QUIC](quic-sender.md) | 324; 5.4 s | 523; 20.8 s | 99.958%; 0.09% | 49 / 805 ms |

## Bottlenecks

1. **Distributors dropped merged datagrams.** Their socket in `bench` has timestamps and, on several machines, a wildcard address. Three control messages
   did not fit the buffer. Loopback runs and the simulator could not show it. The audience then fell back to the embedded distributor, whose
   admissions filled the publisher's uplink (4,895 kbit/s) and froze everyone's video. Nothing protects the media from that fallback yet.
2. **TLS handshakes got only spare time,** at worst 50 a second, and their cost lowered the thread's measured speed. A token bucket now lets 4,000 run at the rate of joins,
   so a flood still gets only spare time. I found this by reading, so no run shows its gain alone.
3. **A browser's failover began with TLS.** The last relay of the zone admitted about 70 viewers a second for 3 s. A page cannot tell a queued QUIC handshake from a dead
   relay, so about 900 went to other zones, whose links have room for the video of 270. A join has opened sessions to three relays anyway, so the viewer now keeps the
   other two, with a probe every 5 s. A call party does not, because a relay that it has left should learn nothing more.
4. **Those browsers stayed away for 100 s,** the interval at which a page retried a failed gateway to avoid [Chromium's penalties](bug-webtransport-throttling.md).
   It is now 20 s below four penalties. Evidence from a relay would be better than any timer, and is not built.
5. **The last relay then admitted only 400 a second.** It ran at most one link handshake in a turn of about 4 ms. And each resumption's cached video, about 2 s of it,
   cost more than its handshakes and made batches late, which slowed the handshakes fourfold. After 2 s of that queue, the controller took the video of most viewers.

The simulator now charges a relay for QUIC, and reproduces the last relay at a tenth of the size. With two zones of 200 viewers, `relay_slowdown = 14` and three seeds:

| Policy, with standby sessions | Slowest resumption, s | Of the video, s |
| --- | --- | --- |
| Before | 2.0, 2.9, 3.4 | 9.1, 3.5, 4.0 |
| The lowest video yields after 4 s, and handshakes slow down only from 600 ms of lateness | 2.2, 2.9, 2.9 | 8.5, 3.4, 3.8 |
| After 4 s, and no new feed gets cached video from 150 ms of lateness | 1.8, 2.1, 2.1 | 7.3, 2.6, 2.9 |
| **The same only for resumptions, while handshakes wait** | 2.0, 1.9, 2.0 | 9.0, 2.6, 4.0 |

The last rule is narrower so that a joiner at a busy relay still gets its keyframe at once. The video of 200 takes about 80% of that thread, so a large keyframe can still exceed it.
