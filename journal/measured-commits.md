# The commits behind the figures

[Performance](../docs/performance.md) gives the figures. 0.1.0 is `c12113e`.

| Figures | Commit |
| --- | --- |
| Browser viewers per relay core | `97c897da` |
| 5,000 to 7,000 lossy viewers | `4d6435a` |
| All other capacities and delays, the other relays, the 40,000-viewer nights, `sim`, `bench` and the three sites | `6be55d9` |
| `evening`, and `mass-removal` on a large machine | `ec46b1f` |
| 200,000 viewers, and the paths without loopback's help | About `112b137` |
| A million listeners | About `ce7fb99` |
| A full network | About `e9788da` |
| `key-faults` in `sim` | About `38617c6` |
| `subscriber sync`; `subscriber remove` | Before `9f05d56`; `071c275` |

The large machine's runs of 0.1.0 alternated with `6be55d9`, not with `4d6435a`, which ran on another host 15 minutes later.

The only change to a relay between the two is that it sheds after 3 s without a free turn instead of 1 s. At `6be55d9`, threads at 75% shed viewers after
short peaks: 5,000 lossy viewers passed 3 of 6 runs on small machines and 0 of 2 on a large one, and 6,000 passed 0 of 6 and 1 of 3. The longer wait costs
more in a deep overload: four relays on one CPU were then late for about 10 s before they recovered, and ended with 1,650 viewers.

Earlier, `ae347d2` passed 5,500 lossy viewers in three of three runs on a large machine, beside 3,000 for 0.1.0. It was not run on these hosts,
so a gain or loss in capacity since then is not established.
