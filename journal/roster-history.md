# A roster whose history costs nothing

## Problem

Every cost of format version 1 grew with the channel's history.

- A publisher downloaded all removals before its first view: 73 s for 1,000,000 at 10 Mbit/s. Removing 400,000 absent
  subscribers paused a broadcast for 23 s. Scenarios started with an empty roster, so none saw it.
- A node that missed 297 kB fetched 148 MB, because its peers remembered only 8,192 digests.
- Repeated removals counted against the limit of 10,000,000, after which every removal was refused.
- Issues were not recorded, so only a local list could tell a removed subscriber from a new one.

The quorum protocol is unchanged.

## The publisher

Only the last option was built. The reasons against the others are estimates.

| Option | Assessment |
| --- | --- |
| Follow every change from the start, and look joiners up | Fixes the start, but 400,000 removals are still 7 MB from each node |
| The same, and reread everyone after a long backlog | Each reread repeats on the uplink for as long as the bulk removal lasts |
| A filter at the node, with lookups forever | Every join waits for the roster, and nodes always learn who watches |
| A filter at the node that grows to the whole channel | Chosen. A small or settled channel needs no lookups, and restart, eviction and overflow are one event: a new feed |

A lookup is a 3-byte prefix, because it goes to every node: 40,000 viewers cost five nodes 0.6 MB, not 3.2 MB. With
10,000,000 removals a prefix matches 0.6 other entries.

The first draft tied a lookup's readiness to the time of its request. Steady admissions then stop the view, since no
node ever has all lookups. Two independent maxima for each node, a time and a count, avoid that and give the invariant of
`docs/protocol-roster.md`. One starvation remained: a dead node that covered everything kept making lookups ready, ahead of
a live node that had to be sent each one.

| What each part gains (virtual time, 2 Mbit/s, 40 ms) | With | Without |
| --- | --- | --- |
| Discarding a feed that overflows: oldest view during 400,000 removals | 0.34 s | 2.30 s |
| Ignoring nodes that lag by 500 ms for readiness: oldest view | Under 1 s | 5.0 s, the whole test |

The first view took 242 ms with 0, 513 or 1,000,000 removals, and 328 ms with 512, the most that a new feed starts with. A lookup
took 60 ms. With the real binary, three nodes and the kernel's `tbf` at 2 Mbit/s, on a busy machine:

| | Version 1 | Version 2 |
| --- | --- | --- |
| Live with 1,000,000 earlier removals | Not run | 0.07 s and 8 kB, three runs |
| A viewer's longest gap while 400,000 absent subscribers are removed three times, one run | 9.57 s | 0.10 s |
| Each of those `subscriber remove` commands | 2.6 to 2.8 s | 5.5 to 6.8 s |

The last row is a loss. It includes a row for each register, two-phase commits, and unrelated changes to links and to
the normalization of names; the shares were not measured. The history arrives at up to 320 entries a second, so a publisher
with 1,000,000 needs lookups for about an hour (computed).

## The nodes

| Option | Assessment |
| --- | --- |
| A longer history of set digests | Under steady writes two nodes are rarely equal, and the limit only moves |
| Reconciling ranges by hash | 9,000 scattered entries among 1,000,000 cost several hashes each |
| Stored cursors | Chosen. They also made LtHash and its dependency unnecessary |

A cursor into a log that replaces entries is not enough after a crash: it has skipped an entry whose replacement was never
stored. So only a cursor at the end of the log outlives a boot ID. The log's lineage of boot IDs protects against restored backups.

9,000 missed removals are 162 kB in messages. The restarted node sent and received 1.35 times that with three nodes and 1.54 times
with five. Without skipping what it had copied, its peers fetched that back: 3.6 times with three nodes. Without the 500 ms delay of
serving nodes, that happened at one restart time in 40 (5.5 times). A first test of that delay passed without it at 16 restart
times, because the peers' reconnections were aligned.

**A miss.** A node that restarts within 0.7 s of a bulk write costs 3.9 to 6.9 times: its peers have no checkpoints of each
other for that write yet, so it fetches from each. The delay lengthens that window from 0.3 s.

Without digests, each node fetches each write from each peer, 18 B every time.

## The model

| Configuration | States | Result |
| --- | --- | --- |
| 3 nodes, lookups, a join at any time, 3 rounds of probes | 91,904 | Holds |
| The same while the history arrives | 12,454,629 | Holds (run once) |
| 1 node, a restart, without and with history | 18,121 and 63,709 | Holds |
| 3 nodes, 3 wipes, 12 rounds of probes | Random, 200,000 each | Holds |
| Admission before the lookup | | The generation outlives the removal |
| A new feed that counts without the earlier lookups | | The same |

Checkpoints raised the largest earlier configuration from 513,168 to 3,016,675 states.

## Bulk removals

Half of a node's time in a removal of 400,000 went to two B-tree lookups for each subscriber, each a cache miss because IDs are
random. A client now sorts each request by ID, and the command sends 131,072 at a time and skips a read that `--include-unknown`
does not need. In six alternating runs on a loaded machine it takes 2.6 to 3.6 s, against 3.1 to 4.4 s for 0.1 and 5.2 to 7.3 s before.
