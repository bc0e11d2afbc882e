# Congestion of a queue that many links share

This is the first design. [backoff.md](backoff.md) replaced its detector and removed the limit that its results show.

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
| Mix, 11,000 datagrams/s | 3 s | 18.9 to 0.7 | 9.4 to 0.3 | 45% to 0.0% |
| Mix, 10,000 | 3 s | 21.5 to 1.9 | 9.1 to 0.9 | 52% to 18% |
| Mix, 9,200 | 3 s | 21.6 to 5.5 | 9.3 to 2.8 | 54% to 54% |
| Mix, 8,500 | 3 s | 23.0 to 20.5 | 9.3 to 6.7 | 55% to 57% |
| Mix, 10,000 | 200 ms | 18.7 to 19.8 | 5.5 to 4.3 | 48% to 53% |
| Video, 21 MB/s | 1 s | 17.3 to 2.3 | 9.4 to 1.4 | 45% to 31% |
| Video, 21 MB/s | 200 ms | 16.7 to 2.1 | 4.8 to 1.6 | 49% to 35% |
| Video, 21 MB/s | 30 ms | 11.7 to 1.4 | 3.6 to 1.6 | 49% to 37% |
| Video, one of four uplinks at 5.3 MB/s of about 6.3 | 200 ms | 0.7 to 0.7 | 1.1 to 0.4 | 1.9% to 1.7% |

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

## Paths that resemble congestion

The independent audit found two false alarms. Both now have simulator tests.

- **A longer route.** A constant delay does not trigger the detector, but it lowered the loss threshold to 30%, which single periods
  of a 20% link reach by chance. Viewers lost 20 to 30% of their video. The threshold is now 35% plus a standard deviation, one period
  no longer suffices, and the lowest delay threshold went from 70 to 100 ms. Eight seeds then omitted nothing.
- **Jitter of 80 ms or more** spread trains like a bottleneck, which is an older defect. At 100 ms the slowest joins of eight seeds
  took 3.0 to 7.5 s. Judging a train by its later half gave 1.5 to 5.5 s. Ignoring a train when a recent one was twice as fast gave
  1.4 to 4.8 s. Requiring two spread trains for the first measurement gave 1.3 to 1.7 s; without the first of the three, up to 4.5 s.
  On a real bottleneck the later half overestimated the rate, until it got a margin of 12 ms.

## A relay that inherits its zone

When two of a zone's three relays die, the third takes three times its viewers. On a slow host that failed `busy-night-faults`
(resumption p99 2,089 ms). Handshakes were only a fifth of the surge's profile; most was the backlog of video. Mean resumption
p99 of 20 runs on ten machines, with 2,400 viewers and 150 calls:

| Resumed viewers | Any frame, ms | Cost |
| --- | --- | --- |
| Wait for their turn | 1,836 | |
| Are served at once | 1,735 | |
| Also get no video until the next keyframe while a scan takes 50 ms (chosen) | 1,487 | Video resumed about as late as before |
| The same from 20 ms | 1,437 | Would also omit video in ordinary failovers |
| The same from 50 ms, and for at least 1 s | 1,456 | Video resumed after 3.4 s instead of about 2 s |

## Calls on a busy relay

500 calls saturated one thread. The profile is flat, at about 40 µs for each bundle, and huge pages did not help. The queue
delay alone did not prevent it (97% of audio and 61% of video delivered), because the socket's buffer overflows early. The
overload meter missed it too: it saw unsent work, and not unread datagrams. The relay now measures its working time and
tells the parties, which lengthen their bundles above 60%. The same run then delivered 100.000% on 0.80 cores, with a median
audio delay of 108 ms, against 80 to 95 ms on a lightly loaded relay.
