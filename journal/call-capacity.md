# Calls on one relay thread

**Problem.** `capacity-calls` asks for 1,000 calls. A thread was full at about 450, and then lost a quarter of all audio. The figures are single
runs on two 8-core guests whose speed changed by up to a factor of two within minutes.

**Cause.** A call costs about 2,000 µs a second with bundles of 40 ms and 850 to 1,050 with 100 ms. Calls followed the viewers' send interval, which
grew by 8 ms a second, and then each gap of 100 ms drew a ping.

| Change | Gain |
| --- | --- |
| The calls' own utilization sets their interval at once, and pings wait for it | 800 calls pass on the faster guest |
| A busy relay sends a status only when it has changed. Not kept: reports that go along with media | Lone reports fell from 4.0 to 2.4 a call-second at the relay and from 5.5 to 1.5 at the parties, beside 20 sends of media (simulated, with setups, both together). The runs below had both |
| A bundle is forwarded without a turn of its line; no second decoding; one allocation for repair symbols | Not measured by themselves |
| A saturated worker asks parties to leave out their video | At 1,000 calls on a guest that holds fewer, 94 to 96% of the audio arrives instead of 69 to 88% |

**Result: the target is missed.** On the slower guest 850 calls passed, where 0.1.0 passed 400 and failed 500. Later, in a slower period, 0.1.0 failed
500 on both guests, and 800 and 1,000 failed too (two and six runs). In two of those six runs 99.98% of the audio arrived, at 127 to 130 / 365 to 391 ms.

**What remains.** The profile is flat: the kernel has 36%, copies 4%, allocation 5%, the erasure code 3% and the cipher 5%. The state machines seem to
cost several times as much as in the simulator with 50 calls, which points to cache misses along the chain from link to line, cache, feed and link.
Bundles longer than 120 ms break the bound on the median.
