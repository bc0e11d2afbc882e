# Congestion of a queue that many links share

## Problem

`separate-machines` had joins of 18 to 20 s. It looked like a failover regression, because the run kills three machines. That
guess was wrong. In the last such run the delay rose 18 s after the kill, and only on one of the 25 client machines, the slowest.
Its generator did not lag, yet even its administrator needed 22 s to reach the roster. So that machine's network was full.
A viewer at 132 kbit/s causes 36 datagrams a second and a call 254, so a client machine carried about 90,000, and lowering
the bitrate removed few of them.

The simulator got a shared drop-tail queue, and reproduced the 18 s with a limit equal to the mean demand. The offered load
grew to between 2 and 10 times the demand: repair, repeated requests, pings, handshakes and the backlog of each new link.
Rate estimation could not see the queue, because a fast shared bottleneck does not spread a packet train.

## Results

Simulated, one run each; the limit holds for 20 s of 42. "Mix" is 200 viewers at 132 kbit/s and 15 calls, which offer about
11,000 datagrams a second. "Video" is 120 viewers at 1.2 Mbit/s, which offer about 25 MB/s. Both directions share the queue.

| Workload and limit | Queue | Slowest join, s | Delay p99, s | Frozen |
| --- | --- | --- | --- | --- |
| Mix, 11,000 datagrams/s | 3 s | 18.9 to 0.7 | 9.4 to 0.35 | 45% to 1.7% |
| Mix, 10,000 | 3 s | 21.5 to 1.9 | 9.1 to 0.9 | 52% to 18% |
| Mix, 9,200 | 3 s | 21.6 to 5.1 | 9.3 to 2.3 | 54% to 52% |
| Mix, 8,500 | 3 s | 23.0 to 20.4 | 9.3 to 6.5 | 55% to 59% |
| Mix, 10,000 | 200 ms | 18.7 to 10.9 | 5.5 to 4.0 | 48% to 55% |
| Video, 21 MB/s | 1 s | 17.3 to 2.3 | 9.4 to 1.3 | 45% to 30% |
| Video, 21 MB/s | 200 ms | 16.7 to 2.0 | 4.8 to 1.4 | 49% to 33% |
| Video, 21 MB/s | 30 ms | 11.7 to 1.2 | 3.6 to 1.6 | 49% to 34% |
| Video, one of four uplinks at 5.3 MB/s of about 6.3 | 200 ms | 0.7 to 0.7 | 1.1 to 0.4 | 1.9% to 2.5% |

Forty calls at 120% of a datagram limit lost all audio before, and lose under 1% now. A limit in bytes is handled. **A limit in
datagrams is not, beyond about 110% or with a short queue:** omitting video saves few datagrams of a thin stream, and the control
traffic of the failovers alone then fills the queue. Every run recovered within seconds once the limit was lifted.

## Steps

| Change | Effect by itself |
| --- | --- |
| Omit video at a growing queue or lasting loss, lengthen call bundles by the queue delay, back off handshakes | Mix at 10,000: slowest join 21.5 to 2.8 s. Video with a 200 ms queue: 16.7 to 2.9 s. These three were not separated |
| Lower thresholds, and redundancy for at most 10% loss while congested | Calls at 145% with a 100 ms queue: from about 70% of audio to 99% |
| One round of repair while the queue overflows | Video with a 200 ms queue: frozen 42% to 36%, together with a new loss score |
| Redirect viewers from a congested uplink | Without it, omitting video kept viewers on that relay: 5.1% frozen, against 1.9% before and 1.2 to 2.5% with it. It slightly worsens the cases where all clients share the queue |
| A joiner keeps its video for 3 s | Across machines, one join in 51,000 took 6.1 s. The assumed cause is a lost first keyframe followed by omitted video; the simulator did not reproduce it. Its slowest join under churn went from 2.7 to 2.3 s |

Tried and dropped, without a gain in the datagram-limited cases: longer failover timeouts after a false alarm, starting a
flapping viewer's next link as congested, and slower repair requests.

A constant delay does not count as a queue, because a longer route would otherwise stop the video for seconds.

## Calls on a busy relay

500 calls saturated one thread. The profile is flat, at about 40 µs for each bundle, and huge pages did not help. The queue
delay alone did not prevent it (97% of audio and 61% of video delivered), because the socket's buffer overflows early. The
overload meter missed it too: it saw unsent work, and not unread datagrams. The relay now measures its working time and
tells the parties, which lengthen their bundles above 60%. The same run then delivered 100.000% on 0.80 cores, with a median
audio delay of 108 ms, against 80 to 95 ms on a lightly loaded relay.
