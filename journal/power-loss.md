# Power loss on separate machines

## Problem

The simulator models lost writes, and the tests kill processes, which keeps the page cache. Neither shows that the real
roster calls fsync before it acknowledges, or that a real publisher repeats no nonce after its machine loses power.

## Method

One run of 11 minutes on five virtual machines with two cores each, with the release build of commit `d76cff9`.

| Machine | Programs |
| --- | --- |
| A, B, C | `blindrelay roster` |
| D | A relay, ten `blindrelay watch`, and eight administrators that run `subscriber remove` in a loop, one name at a time: about 19 removals/s in all |
| E | A relay and the publisher |

The network dropped 12%, later 15%, of the packets that each machine sent, and delayed the others by 10 ms. Our
impairment layer was off. A power loss killed a machine's programs and discarded the unsynced writes on its data volume.
A file that was appended to without fsync was empty after each one, except once, when limiting the disks' speed had
flushed it. The logs were on another volume, which kept all writes.

A removal counts as confirmed if the command exited with 0. A name whose removal failed was not tried again. Two
temporary programs on the SDK did the rest:

- One read the revoked serial of every confirmed name from a roster majority, and joined the broadcast with its ticket.
  It did the same for 200 control names that were never removed.
- The publisher sent 200 small frames a second. Its `KeyLog` wrote the key fingerprint and nonce of every sealed frame
  and signal to a file, unbuffered. Its credential and manifest were on the data volume.

## Removals

The faults are in order, and each one hit while removals were running. Every read covers all removals confirmed so far.

| Fault | Confirmed removals read afterwards | Lost |
| --- | --- | --- |
| Power loss on A and E. After their restart, on B, C and A within about a second | 1,711 | 0 |
| Power loss on all five at once | 2,970 | 0 |
| The same, with the roster disks limited to 100 operations/s to lengthen each commit | 3,497 | 0 |
| The same again | 3,559 | 0 |
| C partitioned for 13 s, then power loss on B and C, and A destroyed and replaced | 4,642 | 0 |
| Power loss on E twice, then on all five | 4,884 | 0 |

After the last restart the removals were stopped at 4,914. The roster reported all of them as revoked, and the restarted
publisher refused all 4,914 tickets as removed. All 200 control names were reported as valid, and received frames.

The replacement was the hardest case. C had missed 254 removals, so with A destroyed they existed only on B's disk.
B and C restarted and merged, but stayed `recovering`, as they must without a third node. The publisher stayed paused,
and no removal was confirmed. The new machine got a new key and an empty disk, by the steps in `docs/operations.md`.
The publisher was live 0.2 s after `manifest push` started, all ten viewers played after 0.4 s, and the new node served
after 1.3 s. The publisher and the eight administrators held the old manifest, and got the new one from the cluster.

All 424 failed removals fell into the two periods without a majority, and exited with 3. After the other restarts a
roster node served within about 0.5 s of its start, and the publisher was live within 0.2–0.9 s.

| Duration of a confirmed `subscriber remove` | Commands | Median | p99 |
| --- | --- | --- | --- |
| 12% loss, partly with A down | 1,582 | 289 ms | 758 ms |
| 15% loss | 468 | 317 ms | 512 ms |
| 15% loss, limited disks | 224 | 347 ms | 589 ms |
| 15% loss, C partitioned | 216 | 263 ms | 438 ms |

These durations include the start of a process on D, whose CPU was over 90% busy. They are not a speed measurement.

**The check can fail.** Last, the roster nodes ran with a preloaded library that turns `fsync` and `fdatasync` into
no-ops. They confirmed 24 more removals, and then all machines lost power. The roster reported exactly those 24 names as
valid, and 24 confirmed tickets received frames. The earlier 4,914 were still refused.

## Nonces

The publisher lost power nine times. Over its ten lives it sealed 75,624 frames and 10,856 signals under 11,010 keys.
No (key fingerprint, nonce) pair occurred twice, and no key occurred in two lives. The pair of SFrame key ID and counter
repeated 10,713 times, because both start again in each life: only the fresh keys keep the nonces apart.

The roster without fsync also lost incarnation number 9, so the last two lives both used it. They shared no key, which
shows that nonce uniqueness does not depend on the roster's disks. Given one life's log twice, the check reported all
18,999 of its pairs as repeated.

## Result and limits

The run found no defect. It did not cover:

- Torn 4 KiB blocks, or a disk that acknowledges a flush without performing it. The power loss was that of a virtual
  volume, which keeps or drops whole blocks.
- A roster of five nodes, a large audience, or calls.
- A machine restored from a memory snapshot, which the threat model excludes.
