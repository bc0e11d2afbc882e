# Where the time goes

**The question for many machines.** In which phases of `browser-night` at full size do clients wait longer than the network requires, for what, and why are the last zones last?
One machine of 32 cores holds a fifth of it, because the generator needs about 90 cores for the whole. A fifth has no deep relay tree, no distributor with 10,000 viewers, and only four zones to form a tail.
The smallest layout that [has given valid timings](browser-night.md#with-a-separate-control-plane) is 30 zones of 8 vCPUs, with small machines for the control plane and the publisher.

## Method

`bench merge --trace` and `scripts/summarize-trace.py` [produce the figures](../docs/testbed.md#where-the-time-went). The machines are Zen 4 guests with an MTU of 1,500, whose traffic crosses a tunnel process. Their speeds
vary by up to a factor of two. A zone is one machine with two relays and its clients, whose generators run at nice 10. **The seeds are the first from 9,100 on in which no zone loses both relays,** because no link carries a zone's 2 Gbit/s.
That is 4 of the first 16 seeds, and 2 of 30 if relays also die in the surge.

The night has a fixed length, so the limit is counted for each phase. It is the round trips that the protocol needs, without loss and with free computing. A client's mean round trip is 52 ms, the backbone's 20 and the publisher's 30.

| Request | Counted as | Limit, ms |
| --- | --- | --- |
| Join | QUIC and CONNECT for nine of ten clients, the link, and the admission, with the backbone to the distributor and to the roster: 3.8 × 52 + 2 × 20 | 240 |
| Call setup | QUIC, the link, and 1.5 round trips between the parties of 52 + 20 + 52 each | 330 |
| Failover | One send interval of 200 ms without a batch, a ping, the link and the subscription: 200 + 3 × 52 | 360 |
| The ingest relay's death | Two bundle intervals of 40 ms, a ping, and one way through two levels to the viewer: 80 + 30 + 15 + 20 + 26 | 170 |
| Restart of the publisher | Its link and one request to the roster, the same way to the viewer, and the admission: 60 + 61 + 72 | 190 |
| Removal | A link to the roster and one write | 40 |

The kinds of waiting are separated by two runs of the same events with 200 viewers on one machine. Without loss they give the **round trips and fixed timers**, and with it the **loss timers**. The rest at full size is **queues**.

## The first table

`ed885890` with the trace, seed 9105: 40,000 viewers, 3,000 calls and 60 relays on 30 zones, 3 control machines and the publisher's. The links carried 37 / 528 / 1,150 Mbit/s (least, median, most). The generator took 99 cores and lagged by 35 ms at p99 and
at most 5.8 s. P1 to P4 held, and **P5 was violated.** A machine has finished when its last request has. The CPU shares are of the machines in that phase, up to the 90%; the tunnel took another 3%, and their disks nothing.

| Phase | Limit, s | Half; 90%; last machine, s | Single ones: p50; p99, ms | Fastest 90%, mean ms: round trips and timers + loss + queues | They waited for | CPU, %: relays' user; kernel; generator's user; kernel; steal; idle | The last machines |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Ramp, 39,951 joins in 40 s | 40.24 | 40.90; 41.43; 45.43 | 606; 1,565 | 404 + 42 + 135 | Admission 343, QUIC 143, link 74, header 18 | 7; 5; 21; 7; 19; 47 | 41 to 54% steal time |
| Ramp, 6,382 call parties | 40.33 | 40.72; 41.79; 47.91 | 667; 1,963 | 537 + 38 + 72 | The other party 379, its media 137, QUIC 90, link 41 | The same | The same three |
| Ten relays die, 6,606 viewers | 0.36 | 1.71; 2.71; 2.81 | 1,124; 2,494 | 517 + 32 + 493 | **The new relay's first frame 542,** detection 393, link 98 | 8; 4; 31; 11; 17; 31 | **More work:** the zone's other thread is at 0.9 cores. The very last also had 38% steal time |
| Their video | 0.36 | 1.92; 3.45; 4.86 | 1,148; 3,244 | 517 + 32 + 533 | The same, and a keyframe 39 (987 in the slowest 1%) | The same | The same |
| 4,000 removals at once | 0.04 | 0.45; 0.62; 0.81 | 389; 708 | At p50: 91 + 6 + 292 | The roster, whose machines had 39% of their CPUs in use, 15% stolen and 3% waiting for disks | 9; 6; 34; 10; 10; 36 | 44 to 46% steal time |
| Surge, 4,767 joins in 4 s | 4.24 | 4.87; 5.04; 5.83 | 554; 1,209 | 414 + 31 + 79 | Admission 296, QUIC 135, link 73, header 18 | 9; 6; 34; 8; 9; 39 | 46% steal time |
| The ingest relay dies, 39,657 viewers | 0.17 | 0.90; 1.03; 2.39 | 619; 1,260 | 445 + 141 + 44 | The tree's timeouts 629 | 8; 5; 29; 9; 9; 45 | A fault and more work: that relay's zone |
| The publisher restarts, 39,429 viewers | 0.19 | 1.10; 1.24; 2.25 | 819; 1,356 | 510 + 22 + 280 | Its header 518, admission 284 | 9; 6; 29; 10; 10; 41 | 34 to 46% steal time |

In the churn, joins took 566 / 2,230 ms, call setups 666 / 1,904 and removals 114 / 1,150 at p50 / p99. Interrupts were 3 to 5% of all CPU time, and are part of the kernel's shares.

**CPU time.** The relays took 34 cores, which is 860 µs for a viewer-second with the calls, because a thread spends spare time on shorter batches. A zone's last relay has none to spare, and took 480 to 560 µs. The [roofline](browser-capacity.md#the-roofline)
is 128 µs for 165 kB, and so 165 µs for the 212 kB that these lossy viewers get. The distributors took 0.4 cores, the roster 1.4 and the publisher 0.1.

A second run on the same machines, with seed 9121 and twelve more relays that die in the surge, had 7,910 waits of over 3 s, and the first 5,110.

**What it shows.**

1. **The tail is the hosts'.** Machines with a mean steal time of 15% or more had 95% and 81% of the waits over 3 s. Their generators lagged by up to 5.8 s, so no change of the product can help their clients. A host's steal time was similar in both runs.
2. **The product's own misses are at a zone's last relay.** It was at 0.66 cores once it had settled. But 667 handshakes, 200 call parties, the missed video and a keyframe arrive within a second, and for 2 to 3 s a round over its viewers took 400 to 800 ms.
   Viewers then lost their video and waited for a keyframe. Its profile is flat (one machine, 1,000 viewers): the kernel 31%, QUIC's cipher 11%, public keys 8% and copies 7%.
3. **Everywhere else the clients wait for fixed timers and round trips,** on machines that are over a third idle. Loss costs only 20 to 140 ms.

## Five nights

**The question.** What breaks first with 200,000 browsers at the full rate, 10,000 joins a second and 20,000 removals at once? It has run [only without video](browser-night.md#five-nights-without-video). Its 160 relays
allow at most 80 zones of two, so that is the layout, with a few spare machines from which a probe selects those with the least steal time.

The first run, at `ed885890` with seed 9101, collapsed from 110,000 viewers on, and delivered 54% of the steady frames. P1 to P4 held, with a longest lockout of 2,249 ms. Its timings are void, by my mistake: I had given the generators the idle
scheduling policy, so that relays would preempt them. They were then runnable all the time and ran for 57% of it, while 1 to 2 of each machine's 8 CPUs were idle. They lagged by 502 ms at p99 and up to 12 s. The distributors took 2.3 cores for 5,000 joins a second.

## Pinning

The first table's samples show the same at nice 10: a zone's generators waited for a CPU for 0.4 to 1.5 s in each second, and its relays for 0.1 to 0.3 s, while up to five CPUs were idle.
**The question** is how much of the queues and of the tail remains with one process on each CPU, on hosts that a probe has selected.

The probe runs one zone's load for 20 s on each of 42 machines. Their steal time was 0 to 49%, and the 33 best had up to 24%. All three runs have the same product and seed, and the last two the same machines, with links of 419 / 857 / 1,435 Mbit/s.

| Machines | Generator's lag, p99 / max, ms | Steady frames frozen | Waits over 3 s | Resumption; restart, p99, ms | Bounds missed, of 12 |
| --- | --- | --- | --- | --- | --- |
| As they came | 35 / 5,796 | 1.173% | 5,110 | 2,091; 1,361 | 9 |
| Selected | 23 / 548 | 0.019% | 1,183 | 2,225; 1,190 | 3 |
| Selected, and pinned | 13 / 694 | 0.017% | 110 | 1,627; 1,077 | 2 |

So `bench` now has `--pin-generators`. A pinned zone's generators wait for 0.2 to 0.6 s in a second.

## Standby sessions after a restart

All 110 waits were in one zone, which missed in the same way in all three runs, as did several zones in the surge. Its ingest relay died 32 s after the zone's other relay had restarted. A browser's standby session had died with that relay, and nothing reopened it.
So about 600 of 815 viewers began their failover with TLS, at a thread that was full. Those handshakes took 0.6 to 1.8 s. From 0.4 s on the viewers tried other zones, where a feed starts without video, and 67 lacked it for 3 to 11 s.

| Option | Why, or why not |
| --- | --- |
| The page retries on a timer | Each try at a dead relay costs one of about nine [penalties](bug-webtransport-throttling.md), and the affordable 20 s are too slow for the surge |
| A `Redirect` that no load satisfies | It needs no new message, but a viewer ignores redirects to a relay that failed it in the last 120 s. Those are the viewers in question |
| **The relay announces a neighbor's return** | Its survey already probes the zone twice a second. A page then sends one probe, which opens the session, and keeps the sessions of its zone before older ones |

The announcements are spread over 6.5 s and repeated twice, because a page needs up to 10 s to notice that its old session is dead. A zone of over three relays has none: a rolling restart would cost each viewer a handshake for each relay, and its failovers spread anyway.
My first test passed without the change: from a round trip of 200 ms on, a viewer keeps a spare link, which reopens the session.

**The question** for the next run is whether that ends these misses at full size, also in the surge, together with the [changes at a crowded relay](zone-failures.md).
It had a preview of those, and of the [publisher's signed outage](key-distributors.md), on 33 of 41 new machines.

| Scenario; seed | Generator's lag, p99 / max, ms | Waits over 3 s | Resumption; restart, p99, ms | After the ingest relay's death, the last video |
| --- | --- | --- | --- | --- |
| `browser-night`; 9105 | 11 / 1,419 | 11, of which 7 at 65% steal time | 1,267; 896 | 1.7 s, where it was 10.8 s |
| `browser-night-surge`; 9121 | 9 / 5,315 | 553, of which 525 on a machine with up to 75% | 1,550; 908 | 2.1 s |

The last column is the standby sessions' effect: the slowest 1% spent 3 ms on QUIC, and 288 ms before. The other changes shortened the wait for the last relay's first frame from 495 to 289 ms, and the restart from 707 to 596 ms at p50.

## The release

**The question** is whether the final code keeps P1 to P5 at full size on new seeds, in the surge, with native viewers, and at five times the size. The fifth needs an idle machine of 32 cores.

All runs are of `f5b71e00`. Those on many machines are pinned, and on unused seeds from 9,200 on that leave each zone a relay (9108 for five nights). [Performance](../docs/performance.md#the-busy-night) has their figures. After the first two I excluded the five machines whose generators had lagged,
and after the next two one more. The probe had ranked two of those five 8th and 16th of 44.

| Run; seed | Waits over 3 s | Where |
| --- | --- | --- |
| `browser-night`; 9200 | 6,859 | 5,241 on one starved machine. 1,539 at five zones' last relays, four of them on machines with a mean steal time of 3 to 5% |
| `browser-night`; 9201 | 7,836 | 4,715 on the same machine, and 1,081 on two others with a mean of 29 and 45%. The rest followed the distributor's death, in nearly every zone |
| `browser-night`; 9203 | 46 | Only video: 37 on a machine with 45% at that moment, and 9 at two last relays |
| `browser-night-surge`; 9211 | 7,729 | 6,386 on one starved machine, and 1,296 at five zones' last relays |
| `busy-night-faults`; 9204, 9205 | 8,810 and 6,057 viewers | The embedded distributor's queue after the restart: 1.6 s on average. A publisher with 8 vCPUs in the second run was hardly faster than one with 4 |
| `five-nights-faults`; 9108 | 36,136 | Not split. The generators of 10 of 80 machines lagged by over 2 s. All 200,000 played at the end of the ramp, and the distributors took 2 cores |
| `browser-night-fifth`; 9300 | 42 | One Zen 3 guest of 32 vCPUs, not pinned. The generator lagged by 109 ms at p99 |
| The same; 9301, 9302 | 29,091 and 1,174 | I stopped 9301 after half a minute, and ran both with `--pin-generators` alone. They lagged by 147 and 69 ms, and missed by far more. Here the three relays had no CPUs of their own and the generators no lower priority; the seeds differ too |

### The second table

This is the run with seed 9203, **the best of the three,** because the tails of the others show only their starved machine. The generator took 105 cores. The first two terms of the means are those of the first table.
The CPU's shares add up to over 100%, because the kernel counts a halted vCPU's steal time as idle too. "Network" is the tunnel and the guest's other processes. The zones' disks took nothing.

| Phase | Limit, s | Half; 90%; last machine, s | Single ones: p50; p99, ms | Fastest 90%, mean ms: round trips and timers + loss + queues | They waited for | CPU, %: relays' user; kernel; generator's user; kernel; network; steal; idle | The last machines |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Ramp, joins | 40.24 | 40.72; 40.89; 41.01 | 536; 1,108 | 404 + 42 + 51 | Admission 278, QUIC 129, link 70, header 17 | 7; 4; 23; 6; 7; 8; 65 | Loss: a QUIC handshake at 20% |
| Ramp, call parties | 40.33 | 40.51; 40.85; 41.13 | 628; 1,351 | 537 + 38 + 27 | The other party 350, its media 130, QUIC 82, link 39 | The same | Waiting for the other party |
| Ten relays die | 0.36 | 1.58; 1.93; 2.52 | 891; 2,112 | 517 + 32 + 306 | The first frame 384, detection 364, link 98 | 7; 4; 31; 15; 12; 4; 48 | More work: 768 viewers for a thread at 0.9 cores |
| Their video | 0.36 | 1.80; 3.42; 3.46 | 1,081; 2,710 | 517 + 32 + 484 | The same, and a keyframe 162 (1,210 in the slowest 1%) | 6; 3; 30; 12; 12; 5; 54 | The same |
| 4,000 removals at once | 0.04 | 0.42; 0.50; 0.58 | 364; 480 | At p50: 91 + 6 + 267 | The roster, whose machines had 28% of their CPUs in use, and 2% waiting for disks | 9; 6; 36; 8; 9; 8; 47 | No tail |
| Surge | 4.24 | 4.78; 4.94; 4.99 | 550; 1,136 | 414 + 31 + 71 | Admission 289, QUIC 133, link 72, header 17 | 10; 6; 35; 9; 9; 7; 46 | Loss: a QUIC handshake |
| The ingest relay dies | 0.17 | 0.87; 1.15; 2.64 | 601; 1,408 | 445 + 141 + 27 | The tree's timeouts 609 | 8; 6; 31; 11; 9; 9; 42 | 45% steal time; then that relay's zone |
| The publisher restarts | 0.19 | 0.84; 0.88; 1.17 | 579; 740 | 510 + 22 + 47 | Its header 367, admission 209 | 8; 5; 30; 7; 9; 6; 55 | 24% steal time |

A zone's last relay took 470 to 560 µs for a viewer-second, as before.

### What stands in the way

At p50, joins take 2.2 times their limit, call setups 1.9, failovers 2.5, the restart 3.0, the ingest relay's death 3.5, and single removals 2.6 (9 in the burst).

- **One thread for a whole zone.** After a failover it has a quarter of its time to spare, and the burst needs about 2 s. Single viewers then leave it for a stall, and wait for a keyframe elsewhere. A third relay in each zone or a second thread should
  remove that, and so should a relay nearer to its roofline, from which it is a factor of three away here, calls included. Neither was run: the scenario fixes 60 threads.
- **The hosts.** Clients and relays share guests whose steal time changes within minutes, so a probe cannot avoid it. A verdict on every wait needs dedicated machines.
- **Round trips and timers.** A join's admission takes two round trips, the first only for the key stream's header, which the greeting could carry. The tree waits 320 ms for a dead source, and a restarted publisher's header needs 363 ms without any load. I changed none of them, since they miss no bound.
- **Not traced:** with seed 9201, about 3% of each zone's viewers got their next key 5.9 s after a distributor's death, and their first new session after 5.4 s. I suspect that their second distributor's key stream crossed the starved zone.

## After the fixes to 0.4.0

**The question** is whether the fixes of blackouts, floods and removals have changed any phase at full size, and so which table the speed work starts from.
The layout is the same, and the seed is the first from 9,400 on that leaves each zone a relay.

Both ran once with seed 9400, on 34 of 40 Zen 5 machines, with a generator lag of 10 to 11 ms at p99 and 0.9 s at most. These machines are faster than those of the second table.

| p50; p99, ms | Join | Failover | Its video | Ingest relay | Restart | 4,000 removals | P5 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.4.0 (`c768cd10`) | 541; 1,108 | 769; 1,294 | 827; 1,400 | 722; 1,286 | 630; 714 | 428; 579 | Held |
| With the fixes (`4c682443`) | 542; 1,125 | 765; 1,397 | 821; 1,514 | 609; 848 | 607; 745 | 415; 642 | One viewer left 118 frames undecoded |

So the fixes changed no phase, and the waits are those of the second table: a failover is 368 ms of detection, 96 of the link and 261 until the first frame, and relays skipped the cached video for 5,806 of its 6,637 viewers.
The one viewer's generator lagged by 0.8 to 0.9 s just then, and the run counted 13 stale bundles. That fits [a pause that looks like a restored snapshot](bug-paused-receiver-skips-frames.md), but I did not trace it.

## After the speed work

**The question** is whether the night at full size meets the targets for joins, failovers, the ingest relay's death, the restart and a burst of removals. Each change was measured with at most a few thousand viewers,
so none has met 60 relays with 40,000 spare links, or 40,000 clock requests during an outage. 0.4.0 and the new code alternate on the same machines, with the next three seeds that leave each zone a relay.

The first six runs had starved hosts, so **the next question** was what later code does on other machines. That is the last pair, on slower but quieter ones. P1 to P4 held in every run, with a longest lockout of 2.4 s. **P5 held in none.**

| Build; seed; CPUs | Join | Failover | Its video, p99 | Ingest relay | Restart | 4,000 removals | Lag, max | Waits over 3 s; of those on machines that lagged under 1 s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `018089aa`; 9404; Zen 4 | 496 | 546 | 1,719 | 432 | 364 | 164 | 3,000 | 481; 0 |
| 0.4.0 | 642 | 955 | 9,148 | 751 | 631 | 471 | 7,836 | 2,549; 1,627 |
| `f34a8e9a`; 9407; Zen 4 | 502 | 531 | 1,984 | 438 | 437 | 144 | 2,029 | 301; 9 |
| 0.4.0 | 560 | 1,093 | 4,662 | 746 | 614 | 509 | 7,315 | 5,818; 33 |
| `f34a8e9a`; 9410; Zen 4 | 496 | 699 | 47,505 | 447 | 391 | 125 | 7,171 | 25,796; 14 |
| 0.4.0 | 580 | 1,121 | 17,933 | 634 | 732 | 569 | 7,210 | 23,062; 119 |
| **Medians of those three** | **496** | **546** | **1,984** | **438** | **391** | **144** | | |
| Of 0.4.0 | 580 | 1,093 | 9,148 | 746 | 631 | 509 | | |
| Target | 480: missed | 720: met | 1,500: missed | 340: missed | 380: missed | 160: met | | |
| `66a8716d`; 9411; Zen 3 | 480 | 712 | 4,840 | 430 | 420 | 165 | 2,911 | 860; 288 |
| 0.4.0 | 546 | 1,138 | 8,147 | 632 | 607 | 594 | 2,719 | 1,280; 51 |

The times are ms, at p50 unless stated, and the joins are the ramp's. With seed 9410, one machine lost 58% of its time to its host in the new build's run, and had 25,713 of the long waits.
I first ran `4c682443` on seed 9404 by mistake, for the new build: 564, 871, 7,421, 641, 610 and 478 ms. False failovers were 755, 694, 5,667 and 746, against 625, 2,253, 4,198 and 2,284. The viewers' bytes rose by 0 to 1.6%.

### The third table

This is the last run, because its hosts withheld the least. "Network" is the tunnel and the guest's other processes, and the zones' disks took nothing.

| Phase | Limit, s | Half; 90%; last machine, s | Single ones: p50; p99, ms | The fastest 90% waited for, mean ms | CPU, %: relays' user; kernel; generator's user; kernel; network; steal; idle | The last machines |
| --- | --- | --- | --- | --- | --- | --- |
| Ramp, joins | 40.24 | 40.70; 40.97; 41.40 | 480; 1,048 | Admission 229, QUIC 131, link 70, header 17, media 10 | 7; 5; 26; 7; 7; 5; 65 | Loss: a QUIC handshake |
| Ten relays die | 0.36 | 1.16; 2.54; 2.66 | 712; 2,064 | The first frame 504, detection 133, link 61 | 8; 5; 38; 17; 15; 4; 27 | More work: a thread at 0.8 to 0.9 cores, and generators 0.5 to 1.3 s late |
| Their video | 0.36 | 3.08; 6.72; 7.24 | 723; 4,840 | The same, and a keyframe 28 (4,286 in the slowest 1%) | 7; 5; 38; 13; 13; 3; 42 | The same |
| 4,000 removals at once | 0.04 | 0.21; 0.25; 0.26 | 165; 224 | [Three rounds](bulk-removals.md#the-burst), not split here | 9; 7; 43; 9; 9; 1; 43 | No tail |
| Surge | 4.24 | 4.66; 4.90; 4.97 | 487; 1,049 | Admission 233, QUIC 131, link 72, header 17, media 11 | 10; 7; 43; 9; 10; 2; 41 | Loss: a QUIC handshake |
| The ingest relay dies | 0.17 | 0.73; 0.84; 1.02 | 430; 754 | The stream 439 | 9; 6; 36; 11; 10; 3; 44 | 27% steal time; then that relay's zone |
| The publisher restarts | 0.19 | 0.66; 0.81; 1.22 | 420; 892 | Its header 275, admission 112, media 34 | 8; 7; 36; 14; 8; 2; 41 | Generators 0.2 to 0.5 s late |

### What stands in the way now

At p50, joins take 2.0 times their limit, failovers 1.5 to 2.0, the restart 1.9 to 2.3, the ingest relay's death 2.5 to 2.6, and removals in the burst 3.1 to 4.1.

- **The last relay's CPU time.** Detection and the link now take 194 ms, where they took 462. On Zen 3 the thread is then full, and withholds video for seconds. [A resumption is cheap now](last-relay.md), but [a playing viewer is not cheaper](steady-capacity.md).
  The relays die just as a keyframe is due, which [hides the cost of skipped video](resuming-feeds.md#a-crowds-backlog).
- **The ingest relay's death** also coincides with a keyframe, which must cross the uplink again. [Its floor](failure-detection.md#the-ingest-relay) is then about 300 ms at full size, not 170. The simulator gives 305 ms for 120 native viewers, and the rest is not traced.
- **The restart** waits for [the first keyframe](restart-round-trips.md#what-stands-in-the-way) on a new link, and **a join** for [four round trips of its client](join-round-trips.md#what-stands-in-the-way).
- **The hosts.** Every run had a machine whose generator lagged by 2 s or more.
- **The last run's late joins** after the distributor's death [were traced later](bug-late-joins-after-distributor-death.md).

### The question after the overload fixes

Does a zone whose host withholds CPU time still collapse, and do joins still wait after a distributor's death? Both showed only on many shared hosts. One run of `browser-night` with seed 9411, in the same layout, answers that.
It was worse than before, so two more followed. [The patch's entry](failover-patch.md) has all three.

### The random schedules

Shorter timers must not make more of them miss P5. These seeds were not used in development. The new build is `66a8716d`.

| Seeds | Miss P5: `4c682443`; new | By a wait of over 6 s | Violate P1 to P4 |
| --- | --- | --- | --- |
| 1,000 from 9200000 | 70; 60 | 13; 9 | 0; 0 |
| 1,000 from 2000009200000, with zones and renditions | 96; 86 | 18; 12 | 0; 0 |
| 300 from 3000009200000, with standbys | 110; 97 | 11; 11 | 0; [2](bug-takeover-repeats-capture.md) |

So the rate has not risen. Its fall, from 8.3 to 7.3% of the first 2,000, is within the noise.

## After the bug fixes

**The question** is whether the final code keeps P5 at full size, also in the surge, and what the fixes cost against 0.4.0. The build is `2b05047f`, and the seeds are the next unused ones that leave each zone a relay.
The runs followed each other in this order, on 34 of 42 Zen 4 machines, which a probe selected. P1 to P4 held in all.

| Build; seed | Join | Failover | Its video, p99 | Ingest relay | Restart | 4,000 removals | Steal time, most; lag, max | False failovers | Waits over 3 s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| New; 9421 | 476 | 560 | 1,864 | 371 | 351 | 105 | 6%; 1,049 | 346 | 30 |
| 0.4.0 | 534 | 1,020 | 4,511 | 611 | 622 | 483 | 9%; 527 | 675 | 242 |
| New; 9425 | 476 | 535 | 1,720 | 591 | 354 | 118 | 14%; 458 | 257 | **0** |
| 0.4.0 | 534 | 873 | 2,172 | 631 | 590 | 481 | 17%; 675 | 419 | 19 |
| New; 9426 | 477 | 492 | 1,480 | 454 | 376 | 121 | 9%; 535 | 236 | **0** |
| 0.4.0 | 534 | 915 | 1,884 | 639 | 596 | 554 | 12%; 690 | 297 | 2 |
| New, surge; 9431 | 478 | 488 | 1,447 | 331 | 381 | 114 | 10%; 1,241 | 742 | 47 |
| The same; 9443 | 477 | 540 | 7,029 | 414 | 503 | 119 | 14%; 1,044 | 963 | 989 |
| The same; 9449 | 486 | 563 | 5,216 | 398 | 416 | 120 | 22%; 1,270 | 1,051 | 1,787 |

These are the first full-size runs that keep P5. The hosts were also the quietest so far, and 0.4.0 came close once, so the fixes are only part of the reason.
In the first run, the late resumptions were on the machine whose generator lagged by 1,049 ms, at a last relay with 1,029 resuming viewers. I did not keep the traces, so the machines of the other waits are unknown.
The last two surges failed mostly at the first kill, which `browser-night` has too. So that scenario would not pass every seed either.

**The fixes' cost.** The relays used 33.4 to 34.0 cores against 35.0 to 35.8, and the wire ratio was 1.397 to 1.400 against 1.394 to 1.395. The steady video froze for 0.04% against 0.02 to 0.06%, and the longest lockout was 2.40 to 2.45 s against 2.28 to 2.30.

This table is seed 9426. "Other" is the tunnel and the guest's other processes, and the zones' disks took nothing.

| Phase | Limit, s | Half; 90%; last machine, s | Single ones: p50; p99, ms | The fastest 90% waited for, mean ms | CPU, %: relays' user; kernel; generator's user; kernel; other; steal; idle | The last machines |
| --- | --- | --- | --- | --- | --- | --- |
| Ramp, joins | 40.24 | 40.70; 40.90; 41.06 | 477; 1,022 | Admission 225, QUIC 129, link 69, header 17, media 10 | 7; 4; 23; 6; 6; 4; 73 | Loss: a QUIC handshake |
| Ten relays die | 0.36 | 0.86; 1.43; 1.72 | 492; 1,175 | The first frame 307, detection 107, link 56 | 7; 5; 32; 15; 12; 2; 48 | More work: a thread at 0.9 cores |
| Their video | 0.36 | 1.31; 2.23; 2.29 | 492; 1,480 | The same, and a keyframe 4 (816 in the slowest 1%) | 7; 4; 32; 13; 11; 2; 53 | The same |
| 4,000 removals at once | 0.04 | 0.16; 0.18; 0.19 | 121; 154 | Not split | 8; 6; 40; 6; 7; 2; 60 | No tail |
| Surge | 4.24 | 4.76; 4.95; 5.23 | 481; 1,030 | Admission 233, QUIC 129, link 70, header 17, media 6 | 9; 6; 39; 6; 7; 3; 57 | Loss: a QUIC handshake |
| The ingest relay dies | 0.17 | 0.75; 0.87; 1.05 | 454; 787 | The stream 464 | 8; 6; 35; 11; 8; 2; 51 | A zone with one relay left; 29% steal time |
| The publisher restarts | 0.19 | 0.54; 0.65; 0.86 | 376; 716 | Its header 267, admission 89, media 21 | 8; 6; 33; 10; 6; 2; 56 | Loss on the worst links |

**What stands in the way** is still the last relay's thread, which withholds video when it is full. [Sending a resuming viewer's keyframe anyway](bug-busy-relay-drops-keyframes.md) cut 22 late resumptions to 1 in the simulator.
It was dropped with the other changes to feeds, and has not been tried alone.
