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
| D: also 5 and the [cheaper link cipher](shared-digest-cipher.md) | 0; 2.1 s | 0; 2.8 s | 99.965%; 0.06% | 43 / 646 ms |
| E: also 6. The two relays are drawn from all zones | 0; 2.2 s | 0; 2.7 s | 99.968%; 0.06% | 45 / 679 ms |

All runs have seed 52. **None passed.** D and E missed these, and met every other bound:

| Build | P5 | Resumption p99; bound 1,500 ms | After the restart, p99; bound 1,200 ms | Slowest join; bound 4,000 ms |
| --- | --- | --- | --- | --- |
| D | One join: 3,034 ms beside the publisher's outage | **1,567** | 1,046 | **4,034** |
| E | Two joins or call setups. The slowest, 3,384 ms, is of a call that began 0.2 s before the relays' death, at 20% loss | **1,515** | **1,348** | 2,778 |

None of E's misses is traced. Its relays dropped 102,000 datagrams at full sockets, and D's none to speak of. E also has the rule that joiners' handshakes
yield to late batches. The generator takes 18.5 of the zones' 28 CPUs and the relays 6, and its lag is just under the 50 ms from which it limits the timings.

## The whole night

The fifth's misses are small, but it leaves a question that one machine cannot answer: what breaks only with 60 relays and 40,000 viewers, when several zones lose relays together,
the relay tree is deeper, and each of four distributors serves 10,000 viewers? The generator alone needs about 90 cores for that. The smallest layout is one machine of 8 vCPUs for each of
the 20 zones, and one for the publisher.

The first run overloaded those machines, so its timings are void. The second asks the same question with a quarter of the video's rate.
Both ran `97c897da` with seed 52 and an MTU of 1,500, on different hosts, whose speeds vary by up to a factor of two. **Both violated P5 widely,** and missed 11 of the 12 other bounds.

| | Full rate | A quarter of the video |
| --- | --- | --- |
| Links, by TCP with all machines at once: least, median, most | 119, 766, 1,817 Mbit/s | 232, 826, 1,469 Mbit/s |
| The machines' mean CPU use | 80 to 100% | 52 to 96% |
| Cores of the generator; of the relays | 76; 32 | 67; 27 |
| Generator's lag, p99 / max; machines with a p99 under 50 ms | 206 / 8,901 ms; 0 of 20 | 58 / 7,295 ms; 9 of 20 |
| Steady frames delivered; frozen | 89.7%; 33% | 95.8%; 8.6% |
| Joins over 3 s; resumptions over 3 s | 20,656; 11,711 | 10,031; 7,830 |
| Resumption, p50 / p99 | 1.2 / 13.9 s | 1.4 / 23.0 s |
| After the publisher's restart, p50 / p99 | 1.5 / 8.7 s | 1.1 / 5.0 s |
| Removal: slowest confirmation; longest lockout | 51 s; 2,233 ms | 71 s; 2,319 ms |

Neither run measures the product's timings alone. They do show the following, by coincidence in time and by counters; none of it is reproduced or fixed.

- **The layout shares the control plane's CPUs with the generator.** The roster nodes run in the last five zones and the distributors in the last four. This seed takes two relays from
  each of three of those. In the second run, those three machines had 89 to 96% of their CPUs in use, and two of them had nearly no video for 50 s or more, long after their relays were back.
  `bench` needs a way to give roster nodes and distributors machines of their own.
- **Slow distributors or roster nodes freeze healthy zones.** Up to 46% of an idle zone's video froze from 60 to 87 s, and up to 47% again when the two empty roster nodes returned. Viewers reported
  456,000 failed key sources, and left 27,000 relays for withheld keys. The distributors made 165,000 admissions for about 70,000 viewers, and 45,000 of those were never confirmed.
  So a late key makes viewers change both their distributor and their relay, which adds load where it is short.
- **The fallback to the embedded distributor fills the publisher's uplink.** In the first run, two roster nodes died at 115 s, and the other three were on overloaded machines. The publisher then sent about
  5.3 Mbit/s into its link of 5, and nearly all video was frozen from 117 s until its restart at 135 s. It never paused. The fifth's first run had the same ending.
- **A lower bitrate hardly lowers the generator's cost,** probably because relays spend their spare time on shorter batches. A valid run needs more or larger client machines.

### With a separate control plane

The question stayed, since no run had answered it. A zone cannot span machines: its 3 Gbit/s exceed the links. So the roster nodes and distributors got machines of their own (`--control-hosts`), and
the generators ran at nice 10. Each run is on new hosts: Zen 4 guests with 8 vCPUs and an MTU of 1,500. Links are by TCP with all machines at once. "Late" counts waits of over 3 s.

| Run; seed | Zones | Change | Links, least / median, Mbit/s | Generator: cores; lag p99 / max, ms | Steady frames delivered | Late joins; resumptions; of the video |
| --- | --- | --- | --- | --- | --- | --- |
| 1; 52 | 20 | | 353 / 824 | 82; 124 / 9,992 | 94.7% | 3,610; 7,300; 12,307 |
| 2; 58 | 30 | Two relays in a zone | 22 / 636 | 101; 47 / 4,931 | 99.08% | 938; 2,726; 8,072 |
| 3; 58 | 30 | Browsers have the site's manifest; the slowest 4 of 37 hosts are unused | 243 / 582 | 89; 19 / 4,232 | 99.60% | 96; 968; 1,219 |
| 4; 7022 | 30 | 12 more relays die in the surge; late keys move nobody; half the machines never idle | 314 / 894 | 101; 43 / 8,788 | 98.42% | 1,261; 1,255; 6,999 |
| 5; 7022 | 30 | The same scenario; video resumes at a recent keyframe, and sooner after loss | 471 / 1,015 | 93; 23 / 871 | 99.963% | 69; 2; 134 |

- **The control plane is no limit at 40,000.** Four distributors took 0.5 cores together, and no healthy zone froze again.
- **The generator has no large part.** Sends take 24% of its time, reads 11% and the three ciphers 12%. I left it, and used more zones. That has a price: when both relays of a zone die, no link carries its 2 Gbit/s.
  So the seeds are the first ones in which no zone loses both, which is 41% of them, and 10% with the second kill.
- **The emulated browsers were wrong.** A real page has every relay from its site's manifest, and starts in its zone. The emulated ones had the ticket's 12. With the manifest, the viewers' QUIC handshakes fell from 691,000 to 240,000, and
  a machine's mean traffic from about 110 to 50 Mbit/s.
- **The hosts withhold CPU time.** Nearly all of run 3's misses are on five machines that lost 60 to 78% of some second to steal time. It comes and goes, and a probe before the run predicts it badly. I guessed that halting vCPUs cause it, and kept
  half of the machines busy at idle priority in run 4. Their steal time fell to 5 to 8%, but their generators lagged five times more.
- **A resumption just after a keyframe waited 2 s for the next,** by rule 5 below, and 1.0 to 1.7 s of failover came first. An early keyframe would help, but a large audience always has used up that allowance. Such a feed now gets up to 1.1 s of cached video, from a keyframe
  that recent. In the simulator, with two relays that die 0.6 s before a keyframe, 7 of 12 seeds had 44 late resumptions of the video before, and 2 had one each after. The slowest resumption rose from 1.9 to 2.5 s. The second build also had other changes to the return of video.
- **For 15 s after 4,000 removals, every join waited for a keyframe** in runs 4 and 5. The removals overflowed a roster feed, whose claims were then lost. They are now kept.

### Five nights without video

This variant asks whether the distributors, the roster and the key streams keep up with 200,000 browsers, 10,000 joins a second and 20,000 removals at once. It ran on 80 zones with seed 53.

| Build | Links, least / median | Lag p99 / max, ms | Admissions for 346,000 viewers; never confirmed | False failovers | Late joins | After the restart, p50 / p99 |
| --- | --- | --- | --- | --- | --- | --- |
| That of run 3, with the control plane on the slowest hosts | 143 / 830 | 22 / 5,384 | 612,000; 217,000 | 29,699 | 16,328 | 1.8 / 3.0 s |
| `41061718` with the kept claims, and on the fastest hosts | 157 / 762 | 22 / 1,458 | 464,000; 5,351 | 2,140 | 4,577 | 1.1 / 2.7 s |

In the first, the removals made keys over 1.2 s late, and 85,000 viewers changed their distributor. In the second, about 3,000 joins that began within 5 s of the removals waited for 3 to 9 s, while the distributors were idle. That is not traced.

### A whole zone

Seed 53 kills both relays of one zone for 15 s. Its 2,500 listeners then overloaded their machine and its link with TLS handshakes to other zones, and 26,555 of those failed. 541 browsers had not resumed 100 s after the relays' return.
`browsers-of-dead-zone.toml` shows a smaller form: 20 listeners need 9 to 15 s or more after the return, with four or five failed handshakes each. I suspect the 100 s for which a page with four penalties and any working gateway
does not retry a failed one, but have not traced it. Native listeners on that link resume within 3.4 s, and lose frames until 10 s after the return. Without a limit on the link, the browsers resume in 1.4 s.

### The release

The results of the next runs were lost. They were [repeated with a trace](where-the-time-goes.md), which also has those of the release.

## Bottlenecks

1. **Distributors dropped merged datagrams.** Their socket in `bench` has timestamps and, on several machines, a wildcard address. Three control messages
   did not fit the buffer. Loopback runs and the simulator could not show it. The audience then fell back to the embedded distributor, whose
   admissions filled the publisher's uplink (4,895 kbit/s) and froze everyone's video. [Its admissions are now paced](key-distributors.md#overload).
2. **TLS handshakes got only spare time,** at worst 50 a second, and their cost lowered the thread's measured speed. A token bucket now lets 4,000 run at the rate of joins,
   so a flood still gets only spare time. I found this by reading, so no run shows its gain alone.
3. **A browser's failover began with TLS.** The last relay of the zone admitted about 70 viewers a second for 3 s. A page cannot tell a queued QUIC handshake from a dead
   relay, so about 900 went to other zones, whose links have room for the video of 270. A join has opened sessions to three relays anyway, so the viewer now keeps the
   other two, with a probe every 5 s. A call party does not, because a relay that it has left should learn nothing more.
4. **Those browsers stayed away for 100 s,** the interval at which a page retried a failed gateway to avoid [Chromium's penalties](bug-webtransport-throttling.md).
   It is now 20 s below four penalties. Evidence from a relay would be better than any timer, and is not built.
5. **The last relay then admitted only 400 a second.** It ran at most one link handshake in a turn of about 4 ms. And each resumption's cached video, about 2 s of it,
   cost more than its handshakes and made batches late, which slowed the handshakes fourfold. After 2 s of that queue, the controller took the video of most viewers.
6. **For 15 s after two roster nodes restarted, most joins waited for a keyframe.** Such a node calls no [claim](key-distributors.md#earlier-runs-rule-10) exclusive, and the first
   majority decided: nine of the ten majorities of five include one of the two. A claim now waits up to 150 ms while the other nodes could still make it exclusive.
   The joins' p99 fell from 1,956 to 1,149 ms. My first version counted any late report, which is unsafe: a node that lags is not sent a subscriber's repeated claim once a majority has it.
   A report now counts only for a change that the log still holds. The model was not run again.

The simulator now charges a relay for QUIC, and reproduces the last relay at a tenth of the size. With two zones of 200 viewers, `relay_slowdown = 14` and three seeds:

| Policy, with standby sessions | Slowest resumption, s | Of the video, s |
| --- | --- | --- |
| Before | 2.0, 2.9, 3.4 | 9.1, 3.5, 4.0 |
| The lowest video yields after 4 s, and handshakes slow down only from 600 ms of lateness | 2.2, 2.9, 2.9 | 8.5, 3.4, 3.8 |
| After 4 s, and no new feed gets cached video from 150 ms of lateness | 1.8, 2.1, 2.1 | 7.3, 2.6, 2.9 |
| **The same only for resumptions, while handshakes wait** | 2.0, 1.9, 2.0 | 9.0, 2.6, 4.0 |

The last rule is narrower so that a joiner at a busy relay still gets its keyframe at once. The video of 200 takes about 80% of that thread, so a large keyframe can still exceed it.

A thread that has video for about 240 of its 600 viewers kept everyone playing, and at least 215 with video, on 12 fresh seeds with build E. On one of them a join took 3.8 s.
I traced the earlier dip to the controller, which lowers the speed by a third in each of three late updates. That rule is unchanged: a lower video target (82%), and an
earlier but smaller cut, were no better on three seeds.
