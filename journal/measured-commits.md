# The commits behind the figures

[Performance](../docs/performance.md) gives the figures. 0.1.0 is `c12113e`, and 0.4.0 is `c768cd10`.

| Figures | Commit |
| --- | --- |
| Capacity of a relay thread, delay against load, and a full network | `38e39a0e` |
| Capacity on clean links, the random schedules, and `narrow-failover` | `ab392414` |
| The other simulated scenarios | `38e39a0e` |
| Commands | An earlier build of this release, with the [removal records](removal-records.md#cost) |
| The busy night | `2b05047f`. Later commits changed when a publisher leaves a late replacement relay, and restored a viewer's timeout for its readmission |

## Earlier releases

[Their figures](release-figures.md) are from these commits.

| Figures | Commit |
| --- | --- |
| Browser viewers in two searches at once, their failover, and veth; against SRS | `522c5ad8`; about `a495407b` |
| Browser viewers in four searches at once, native viewers, and delay against load | `622bc0f4` with the change of `4266c4a5` |
| Eight threads; commands | `6f22150e` with that change; `4266c4a5` |
| The random schedules | `66a8716d` |
| The other nights of 0.4.0 | `f5b71e00` |
| The 40,000-viewer nights of earlier releases, `sim`, `bench` and the three sites | `6be55d9` |
| `evening`, and `mass-removal` on a large machine | `ec46b1f` |
| 200,000 viewers | About `112b137` |
| A million listeners | About `ce7fb99` |
| Other scenarios; their fifth of the night | `6d02affd`, but about `522c5ad8` for the zone of 300 and 15 seeds of `degraded-relay`; `6f7ad30b` |
| A full network | `a495407b` with the return of viewers without video |
| `key-faults` in `sim` | About `38617c6` |
