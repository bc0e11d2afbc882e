# A full cluster holds too few viewers

A model developer measured it after [the collapse](bug-overload-collapse.md) was fixed: four zones of `busy-night-dense` should keep 70% of the
peak of 0.2.0 playing. On the guest used here, with 32 EPYC vCPUs, that peak was 13,293, which makes 9,305.

## Where the time goes

The relays are balanced. In a profile of one full thread, the [link cipher](bug-snapshot-repeats-nonces.md) took about 25% and the kernel 43%.
The thread is idle for 15% of the time, and sheds 2% to 7% of its viewers after most large keyframes. Its 250 calls sent 7,000 bundles a second,
because they lengthened their bundles only for their own load.

## Attempts with the time without idle turns

Single runs. The host's speed probably changed between them: at nearly the same utilization, a thread held 1,700 viewers in the last row and 2,300 in the one before.

| Target utilization | Sheds after this long without idle time | Calls add | Audience | Playing from second 60, minimum / mean |
| --- | --- | --- | --- | --- |
| 80%, as before | 0.64 s | 20 ms | 13,300 | 6,265 / 7,126, on a contended host |
| 88% | 2 s | 20 ms | 13,300 | 8,842 / 9,158 |
| 88% | 2 s | 80 ms | 13,300 | 9,456 / 9,893 |
| 90% | 2 s | 80 ms | 10,000 | 7,422 / 9,301 |
| 90% | 2 s | 80 ms | 20,000 | **2,145** / 7,318 |
| 80% | 0.64 s | 80 ms | 20,000 | 8,671 / 9,110 |
| 85% | 1 s | 80 ms | 20,000 | 6,445 / 6,975 |

Less headroom brought the collapse back: with 20,000 viewers the audience fell twice, and every thread was saturated for up to 9 s.
The kept change is that calls add 80 ms to their bundles once the viewers' send interval is at its maximum, which gained 8% between rows 2 and 3.
In row 6, calls had 100% of their audio, and at the end 11,768 of 11,778 waiting viewers reported full relays. No cheaper cipher was tried.

**Cost.** At a full relay, the delay of call audio rises from 92 / 161 ms (p50 / p99) to 117 / 200 ms.

## Cause and fix

A time without idle turns is the wrong signal. At 90% utilization a keyframe causes one of 1 to 3 s, in which batches are only 100 to 400 ms late.
The collapse begins when they are so late that viewers stall. So any threshold on that time either sheds after harmless keyframes or reacts too late.

The thread now measures how long the most urgent feed has waited. From 600 ms on, a quarter of its viewers lose their video until the next keyframe in
each update, which frees time at once. A full thread also sheds 1%, and 5% from the third such update on. The target utilization is 88%.

Single runs of 95 or 105 s with 20,000 viewers. The first four share one host and the others another. Frames are the share that playing viewers got.

| Target | Suspends video at | Playing from second 60, minimum / mean | Frames |
| --- | --- | --- | --- |
| 80%, as before | Never | 7,336 / 8,287 | 99.4% |
| 88% | Never, and sheds less | 8,255 / 9,170, after a fall to 4,300 in the ramp | 99.7% |
| 88% | 1.14 s without idle turns | 7,553 / 8,489 | 96.3% |
| 91% | 0.8 s without idle turns | 9,283 / 9,683 | 95.6% |
| 88% | A lateness of 500 ms | 10,534 / 10,850 | 98.7% |
| 91% | 600 ms | 9,748 / 10,100 | 98.6% |
| 91% | 420 ms | 9,270 / 9,855 | 97.1% |
| 94% | 500 ms | 8,647 / 9,794, and falling | 96.6% |

The kept rules, in whole runs of `zoned-night-dense` on new seeds:

| Audience | Playing from second 60, minimum / mean | Shed | Suspensions | Call audio | The vCPUs waited for the host |
| --- | --- | --- | --- | --- | --- |
| 10,000 | 9,357 / 9,843 | 1,233 | 14,485 | 99.996% | 1 s |
| 13,300 | 10,313 / 10,601 | 442 | 8,638 | 100% | 3 s |
| 13,300 | **7,651** / 7,846 | 1,471 | 9,306 | 100% | 403 s |
| 20,000 | 9,366 / 9,855 | 2,675 | 19,923 | 100% | 2 s |
| 20,000 | **6,553** / 6,908 | 1,627 | 5,424 | 100% | 608 s |

The three runs on a quiet host reach the aim, two of them narrowly. The two on a contended host miss it without collapsing, and the peak of 0.2.0 was not measured there.
The means of the first and fourth drift down by about 5% in the last minute. P5 is violated in all five, since viewers are refused. The fall of the load was not run with these rules.

Six more runs on new seeds, at `93cfacc`, show that the aim is not reliably met, and that **the audience still collapses while the host withholds the CPUs**:

| Audience | Playing from second 60, minimum | Mean of seconds 60 to 80 / 100 to 120 | Call audio | The vCPUs waited | Generator's lag, p99 |
| --- | --- | --- | --- | --- | --- |
| 10,000 | **8,752** | 9,944 / 9,345 | 99.999% | 7 s* | 3 ms |
| 10,000 | **147** | 5,633 / 7,888 | 99.05% | 634 s* | 12 ms |
| 13,300 | 10,358 | 11,088 / 10,485 | 100% | 3 s* | 4 ms |
| 13,300 | **6,933** | 10,282 / 7,144 | 100% | 32 s* | 4 ms |
| 20,000 | 10,620 | 11,283 / 10,773 | 100% | 1 s | 4 ms |
| 20,000 | **255** | 1,505 / 2,405 | 98.88% | 819 s | 44 ms |

A time with an asterisk includes one run of another zoned scenario. In those, P5 held in `faults` and `layers`. It was violated in `real-networks`, by up to 9.8 s without a picture,
and in `outage`, which ran on the contended host, by a join of 40 s. The causes were not traced.

Three more alternating pairs with 13,300 viewers all missed the aim, without a collapse and with all call audio. The minima were 7,863, 8,772 and 8,499 at `7ab35de`, and 6,676, 8,489
and 8,282 at `f00e1b9`, whose relays hold their send interval in a burst of joins. The vCPUs waited for 74 s in the lowest run, and for at most 6 s in the others.

In the simulator, 600 viewers and 12 calls at one slow thread gave these ranges over five seeds:

| Build | Playing, minimum | Mean | Frames |
| --- | --- | --- | --- |
| Before | 287 to 295 | 308 to 313 | 79 to 89% |
| Lateness, without the suspension | 288 to 347 | 334 to 357 | 93 to 98% |
| With it | 327 to 349 | 355 to 360 | 96 to 97% |

**Cost.** A viewer whose video is suspended still counts as playing. The newest viewers bear all of that, for as long as the encoder's keyframe interval.

## A full network

At twice a network's datagram limit, a join still takes 11.6 s, and most of the audience stops playing. Everyone plays within 3 s of the overload's end.
The queue of 2 s is full before the senders react, and they send video for 5 s. Stalled viewers then send 2,000 initiations a second into a limit of 3,850 datagrams.
One initiation a second on an overloaded path cut that to 500, but the join still took 11.4 s, so that was not kept: the audio is 7 s behind by then, and probes for video
refill the queue. A fix must halve the datagrams within about a second of the onset.

Call setups at 1.2 times the limit stay below 3 s. The collapse with [200,000 viewers](million-listeners.md) was not rerun.

## Tests

- `full_relay_keeps_its_viewers_through_keyframes` in `sweeps` is the simulated case above
- `calls_lengthen_their_bundles_before_a_full_thread_refuses_viewers`, `full_thread_suspends_video_and_sheds_only_while_its_batches_are_late` and
  `limit_does_not_grow_while_video_is_suspended` in the relay
- `everyone_plays_within_3_s_of_the_end_of_a_twofold_network_overload` and `fifteen_calls_a_second_start_in_a_full_network` in `sweeps`
- Expected to fail: `viewers_join_during_a_twofold_network_overload` and `full_relay_on_a_contended_host_keeps_half_of_the_viewers_that_fit`
