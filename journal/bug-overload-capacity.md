# A full cluster holds too few viewers

A model developer measured it after [the collapse](bug-overload-collapse.md) was fixed: four zones of `busy-night-dense` should keep 70% of the
peak of 0.2.0 playing. On the guest used here, with 32 EPYC vCPUs, that peak was 13,293, which makes 9,305. **The aim is still missed.**

## Where the time goes

The relays are balanced. In a profile of one full thread, the [link cipher](bug-snapshot-repeats-nonces.md) took about 25% and the kernel 43%.
The thread is idle for 15% of the time, and sheds 2% to 7% of its viewers after most large keyframes. Its 250 calls sent 7,000 bundles a second,
because they lengthened their bundles only for their own load.

## Attempts

Single runs. The host's speed probably changed between them: at nearly the same utilization, a thread held 1,700 viewers in the last row and 2,300 in the one before.

| Target utilization | Sheds after this long without idle time | Calls add | Audience | Playing from second 60, minimum / mean |
| --- | --- | --- | --- | --- |
| 80%, as before | 0.64 s | 20 ms | 13,300 | 6,265 / 7,126, on a contended host |
| 88% | 2 s | 20 ms | 13,300 | 8,842 / 9,158 |
| 88% | 2 s | 80 ms | 13,300 | 9,456 / 9,893 |
| 90% | 2 s | 80 ms | 10,000 | 7,422 / 9,301 |
| 90% | 2 s | 80 ms | 20,000 | **2,145** / 7,318 |
| Kept: 80% | 0.64 s | 80 ms | 20,000 | 8,671 / 9,110 |
| 85% | 1 s | 80 ms | 20,000 | 6,445 / 6,975 |

Less headroom brought the collapse back: with 20,000 viewers the audience fell twice, and every thread was saturated for up to 9 s. So the thresholds stay.
The kept change is that calls add 80 ms to their bundles once the viewers' send interval is at its maximum, which gained 8% between rows 2 and 3.
In the kept row, calls had 100% of their audio, and at the end 11,768 of 11,778 waiting viewers reported full relays. No cheaper cipher was tried.

**Cost.** At a full relay, the delay of call audio rises from 92 / 161 ms (p50 / p99) to 117 / 200 ms.

## Pauses

A pause of the process counted as time without idle turns, so a busy worker shed viewers as soon as it resumed. It also closed viewers as silent
whose datagrams it had not read. Both now leave out the pause. In the simulator, a thread with 200 viewers sheds none instead of 10 after 3 s.

With 260 viewers, near its limit, the backlog itself saturates the thread, with or without that fix. It sheds up to 40%, and the last
return up to 10 s after pauses of 1 to 3 s. Later shedding did not help. This may explain the join of 10 s in [cost-of-fixes](cost-of-fixes.md);
the one of 33 s was not reproduced.

## A full network

At twice a network's datagram limit, a join still takes 11.6 s, and no fix was tried. Everyone plays within 3 s of the overload's end.
Call setups at 1.2 times the limit stay below 3 s. The collapse with [200,000 viewers](million-listeners.md) was not rerun.

## Tests

- `calls_lengthen_their_bundles_before_a_full_thread_refuses_viewers` and `pause_of_the_process_is_no_overload` in the relay
- `everyone_plays_within_3_s_of_the_end_of_a_twofold_network_overload` and `fifteen_calls_a_second_start_in_a_full_network` in `sweeps`
- Expected to fail: `busy_relay_serves_everyone_within_3_s_of_a_pause` and `viewers_join_during_a_twofold_network_overload`
