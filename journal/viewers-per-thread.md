# 2.5 times the viewers on a thread: a miss

**Problem.** 0.3.0 held about 3,150 lossy viewers on a thread, fewer than 0.2.0. The link cipher took 45% of the thread, and a join
cost 854 µs. `capacity-lossy` admits everyone within 10 s, so its limit is about 1 / (a viewer-second + a join / 10).

**Result: 1.75 times the viewers, on a host without AVX-512.** We had no quiet host with AVX-512, where the cipher gains more.

## The result

0.3.0 (`418123f`) against `21ab32a7`, in three alternating rounds on one Zen 3 guest with 32 vCPUs. Five to seven benchmarks ran at once, on their own CPUs. Other guests took the most
CPU time in the last round.

| Scenario | 0.3.0 | `21ab32a7` | Target |
| --- | --- | --- | --- |
| `capacity-lossy`, runs passed | 2,400: 3. 2,800: 1. 3,200: 1 | 4,200: 3. 4,600: 0 | 2.5 times: **missed.** 1.75 by three passes, and 1.3 by the best single run |
| `capacity` | The TLS server: 5,000: 2. 6,500: 2. 8,000: 0 | 5,600: 3. 6,400: 2 | More than the TLS server: **missed**, about equal |
| `capacity-calls` | 1,000: 2, on 0.74 to 0.81 cores. 1,200: 0 | 1,000: 3, on 0.70 to 0.79. 1,200: 0 | Twice: **missed** |
| A join, at a fixed interval with 3,000 viewers | | 623, 593 and 739 µs; a viewer-second 160, 175 and 186 | 350 µs: **missed** |
| `capacity` with eight threads, one run each | | 24,000 and 30,000 passed. 36,000 failed, with the generator 369 ms late at p99 | Six times: **not shown.** At least 4.7 to 5.4 times |
| `light-load`, delay in ms | 7 / 16, 6 / 13, 6 / 14 | 7 / 15, 7 / 15, 8 / 15 | No more: up to 2 ms more |
| `half-load` | 99 / 266, 99 / 264, 107 / 283 | 99 / 264, 99 / 264, 103 / 283 | Met |
| `low-delay-capacity` | 34 / 105, 28 / 82, 46 / 166 | 25 / 73, 26 / 61, 34 / 98 | Met |
| `capacity-streams`, one run | Passed on 0.96 cores | Passed on 1.02 | |

Both versions miss a bound of `half-load` and of `low-delay-capacity` on this host. The TLS server's script may not set a sysctl there, so the server and its load ran directly on loopback, with the
host's defaults, which include BBR. The join's figure is the ramp's CPU time above the steady cost, from a build whose interval was fixed at 300 ms.

With MPEG-TS at 20 Mbit/s on a busy Zen 5 guest, `publish` took about 5% of a core, and `watch` 3% with and without 15% loss. No function of theirs had over 8%, so we changed nothing.

## The first series

0.3.0 (`418123f`) against `f859ea6a`, three rounds on one Zen 3 guest with 32 vCPUs. Four benchmarks ran at once, on 8 vCPUs each. In
the first round other guests took CPU time from it.

| Scenario | 0.3.0 | `f859ea6a` | Target |
| --- | --- | --- | --- |
| `capacity-lossy`, runs passed | 2,400: 3. 2,800: 2. 3,300: 0 | 3,600: 3. 4,200: 1. 4,800: 0 | 2.5 times: **missed** |
| `capacity` | 3,800: 3 passed, on 0.73 to 0.76 cores | 5,200: 3 passed, on 0.74 to 0.78 | More than a TLS server: **not measured.** Its script may not set a sysctl there |
| `capacity-calls`, 1,000 calls | 2 passed, on 0.71 to 0.77 cores | None passed, on 0.63 to 0.77 | Twice the calls: **missed** |
| `light-load`, delay in ms | 8 / 16, 6 / 13, 6 / 13 | 7 / 15, 7 / 14, 6 / 14 | No more: within 1 ms |
| `half-load` | 123 / 313, 102 / 270, 100 / 268 | 100 / 266, 98 / 263, 99 / 265 | Met |
| `low-delay-capacity` | 68 / 248, 42 / 146, 35 / 103 | 34 / 98, 25 / 63, 28 / 65 | Met |

Both versions miss a bound of `half-load` and of `low-delay-capacity` on this host. The calls failed by an audio p99 of 297 to 314 ms, against 194 to 296.
That was no matter of CPU time: the repair of [narrow calls](narrow-calls.md) sent too few copies with a busy relay's long bundles, as the simulator confirmed.

**A join still costs 700 to 830 µs there, against the target of 350.** That is the ramp's CPU time above the steady cost, with 3,000 viewers and a fixed
interval. It is a rough figure: on other guests, single runs gave 380 to 990 for this code, and 780 and 1,130 for 0.3.0.

**Eight threads:** one run with 32,000 clean viewers took 6.1 cores, and failed, with the load generator 39 ms late at p99. Six times the viewers of
one thread is not established.

## Each change

| Change | By itself | Kept |
| --- | --- | --- |
| [A vectorized link cipher](link-cipher.md) | 630 to 129 ns a datagram with AVX-512, and to 226 with AVX2. Its share of the thread fell from 45% to 12% on Zen 5, and is 24% on Zen 3 | Yes |
| The six changes to a join, below | 24.1 to 17.8 sends and 42.4 to 29.7 received datagrams (simulated, at 300 ms) | Yes |
| Prefetching a link's blocks and timer, two links ahead | 207, 234 and 215 µs a viewer-second against 205, 204 and 195. The misses only moved | No |
| A link's keys inside it, and AVX2 without `memcpy` | Measured only with the row above. The cipher's share fell by about 2% | Yes |
| Verifying hellos in batches | 21 µs a signature in batches of eight, against 30. It would save 20 µs a join | Not built |

A trace of each datagram of a join showed what to remove. The steps were counted together, and the split is read from the traces.

| In a join | Saves about |
| --- | --- |
| The hello, the subscription and the end-to-end hello share one batch | 7 datagrams |
| No Announce to a viewer that has subscribed, which answered it with a second subscription | 1 send, 3 datagrams |
| A busy relay with a round trip below 150 ms sends a reply once, in three copies, instead of every 40 ms | 3 sends |
| It acknowledges a repeat with its next batch | 1 send |
| Packets state the send interval, so that a joiner does not ping in its first long gap | 1 send, 1 datagram |
| Resumption tokens and their request are deferred messages | 2 sends. The request's part was not counted |

Not acknowledging repeats at all was wrong: the viewer's packets stayed unreported, and it sent 3.8 pings instead of 1.5.

Of 500 random schedules, 58 missed P5 with the changes and 50 without, which does not separate them. That was while every link joined its first messages.
Only viewers do now: a publisher gains nothing, and the shift of its timing made one frame's receipt late in one seed of `delivery`, behind a policer.
Another shifted seed exposed a real fault. The older of two copies of a hello could arrive last and take the reply to a relay that the viewer had left, which then
waited 6 s. The reply now takes both routes.

## What ends `capacity-lossy`

On the Zen 3 guest, `973e4595` failed all three runs with 4,200 viewers in the same way. The thread was 80 to 85% busy in the steady state, and full for the last seconds of the ramp.
Batches were late then, which took the worst links' p99 to 539–597 ms against a bound of 500, and the admission controller withheld video for 5 s. Joins had room: their p99 was 428–669 ms against 1,000.
With 5,000 the steady state alone did not fit the controller's 88%. So the bound that fails is delay, and its cause is CPU time, with the ramp's limit about 15% below the steady one.

| Change | By itself | Kept |
| --- | --- | --- |
| [A shared digest](shared-digest-cipher.md) in place of POLYVAL | With AVX2, sealing fell from 19.7% of the thread to 12.4%, plus up to 1.6% for SHA-256 (one profile each, 1,800 viewers on Zen 5) | Yes |
| A backlog's batches stay for 0.5 s instead of 30 ms | 6,471 to 5,655 batches made in a simulated run of 300 viewers | Yes |
| A busy worker requests a report before it pings | 5.23 to 5.10 sends, and 3.42 to 3.23 received datagrams, a viewer-second (simulated) | Yes |
| Joiners wait for up to 400 ms while batches are 30 ms late | The worst links' p99 fell in six of six simulated pairs at the limit, by 2 to 184 ms, and the joins' rose by up to 302 ms. No verdict changed. The report's change was in the same build | Yes |
| A busy call reports along with a bundle | 13.1 to 11.9 sends a second for each party (simulated) | Yes |
| Encrypting straight from the shared symbol, without the copy | 2 to 4% (estimated from the profile) | Not built |
| Serving the links with the least slack first | Clean and lossy links are within 60 ms of each other at p99 (computed), so it would mostly move the lateness | Not built |

With these changes, an overloaded relay's video no longer dips in the simulated test of `load.rs` that was expected to fail: in none of 30 seeds, against one of six before. Its slowest join
takes about 300 ms longer.

Sends do not fall much further. Of 5.1 a second, about 3.6 are batches, 0.5 the second parts of keyframes and 0.55 repairs, and 195 kB need 3 sends in any case. A join has 17 more, which answer
about a dozen separate events: the hello, the publisher's reply, the pacer's releases and the repairs of the backlog.

## The send interval's control

On real processes, a fixed 300 ms did better than the control in two pairs of runs near the limit, but the host's speed changed by a quarter between runs.
So we compared them in the simulator, with `relay_slowdown = 12`. The figures are the p99 in ms on the worst links, whose bound is 500.

| Variant | 630 viewers | 670 | 655, three seeds |
| --- | --- | --- | --- |
| The control | 442 | 636 | 774, 736, 542 |
| A fixed 300 ms | 424 | 560 | |
| Three times the gain above 68 ms, where lossy links are already at 200 ms | 432 | 524 | 772, 726, 536 |
| Handshakes wait for up to 400 ms while batches are 30 ms late | | | 748, 470, 534 |

No variant passed a run that the control failed: at the end of the ramp the thread is full at any interval. The higher gain added 4 to 14 ms to the median at
460 viewers. **The control is unchanged.** The last row was later built for joiners only, as above.

## Distance to the roofline

| Share of a full thread, before the shared digest | Zen 3 | Zen 5, a busy host |
| --- | --- | --- |
| Kernel, with loopback delivery | 48% | 52% |
| The cipher | 24% | 12% |
| Copies in user space | 6% | 4% |
| All else; no function above 2% | 22% | 32% |

On Zen 3 a viewer-second cost 170 µs in that run, so the kernel alone would allow about 12,000 viewers, and the thread holds a third of that. 2.5 times the
viewers would leave about 145 µs for a viewer-second and a tenth of a join, and the kernel and the cipher take 122. On Zen 5, measured costs of a send give 23,000
lossy viewers on loopback and 3,700 over veth without segmentation offload (modelled).

`21ab32a7` holds 35% of those 12,000 viewers. Between two network namespaces on a busy Zen 5 guest, with 1,200 lossy viewers and one run each, a viewer-second cost it 220 µs over veth. Without segmentation
offload (`gso_max_segs 1`) it cost 614, against 709 for 0.3.0 and 270 in the model of the kernel alone on a quiet host. There the kernel handles each datagram by itself, and little else matters.

What is left in user space is the cipher with 12%, copies with 6%, and the making of batches. A call's profile is flat, with nothing above about 4%, so twice
the calls need fewer datagrams. A party sends the relay 56 a second. Its setup takes about 60 sends and 160 received datagrams in 3 s (simulated), and so the ramp's end fills the thread first.
