# Searches kept a full network full

**The fixes below are not in the product.** They are in [a patch](failover-patch.md) that fails other tests, and their own are expected to fail or are in that patch.

**Found by** the testbed's `full_network` example. At 160% of a limit in datagrams, 79% of the frames arrived, and joins took 6 to 9 s.

## Cause

The queue made viewers compare relays, and made their reports late, which they took for silence. Both start handshakes: about 2,500 datagrams a second, in a network that carried 7,100.
So the queue stayed after the budget had fallen, and the budget fell twice more by a third.

## Fix

On an overloaded path, a comparison sends one copy and asks for the smallest answer, it ends when a replacement starts, and the report's timeout gets the same allowance as the other timeouts.

| At 160%, simulated | Frames | Slowest join | Call audio during the overload |
| --- | --- | --- | --- |
| Before | 79% | 6 to 9 s | 32% |
| After, on the seeds of its development | 88 to 89% | 2.7 s | 84 to 88% |
| At commit 1332613a, on seeds 1 to 16 | 85.8%: 83 to 91%, and one of 70% | 1.9 to 5.0 s, and one of 10.9 s | Not measured |

The target of 96% is missed, and the margin is small: seed 3 had a join of 16 s at 169%. Whether later changes explain part of the last row was not examined.

At 130% with a queue of 30 ms, the example's slowest join is now 4.9 s, where an earlier version had 1.6 s. The cause was not traced.

## What failed

| Attempt | Result |
| --- | --- |
| A small decrease once the queue has stopped growing, and receivers that report a queue from 100 ms instead of 140 (`experiments/level-queue.patch`) | 94.8% on the eight seeds of its development, but 90.5% on eight others. `viewers_omit_video_instead_of_falling_behind` failed on 3 of 20 seeds |
| No decrease, or smaller ones throughout | Some seeds collapsed, to 70 to 76% |
| Repeating initiations at the measured round trip | No gain |

## Tests

`viewers_get_most_frames_at_160_percent_of_a_datagram_limit`. Expected to fail: `viewers_get_96_percent_of_the_frames_at_160_percent_of_a_datagram_limit`
and `viewers_join_within_3_s_at_160_percent_of_a_datagram_limit`.
