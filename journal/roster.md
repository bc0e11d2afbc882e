# The roster

This entry describes format version 1. [roster-history.md](roster-history.md) has what replaced its log, digests and file
layout, and [roster-data-loss.md](roster-data-loss.md) how a lost database is detected.

## Problem

A publisher may seal only while it has proof, at most 2.5 s old, that it has seen every confirmed removal. The proof
must keep arriving at 20% loss each way, and a confirmed removal must survive stale or empty disks on a minority. An
earlier experiment had etcd pausing a broadcast 7–13% of the time at 15–20% loss, so the roster is a leaderless map of
max-registers. `docs/protocol-roster.md` has the rules; this entry has the choices inside them.

## Choices

Only the chosen side of each was built. The reasons against the others are estimates.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Second round of writes and of recovery | One `TwoRounds` type for both. Each request remembers whose first round had ended when it was sent | Fixed rounds over a fixed quorum: one slow node restarts the whole round |
| What a node stores | Values only. The batch's signature is checked once, on arrival | Signed batches: about 230 B more per single removal, and a signature check each in every recovery. They would stop a hostile node from inventing removals for its peers, but it can already tell publishers the same lie |
| File layout | Chunks appended under a counter | A row per subscriber: 4,000 random keys dirty about 4,000 pages of a large tree |
| What a probe reads | Memory, including values that are not yet fsynced | The durable state: a slow disk would delay lockout, and reporting a removal early is safe |
| Small deltas | Up to 46 entries in the probe's reply datagram | Always a reliable fetch: at 100 removals/s nearly every probe would need a second round trip |
| Avoiding a second full fetch | The node searches its last 8,192 prefix digests for one that the reader holds | Comparing current digests: under steady removals two nodes are rarely in the same state at the same moment |
| Nodes that missed a write | Anti-entropy every 250 ms, with the messages of recovery | None: correct, but digests would then differ forever, and each publisher would fetch the roster once per node |
| Duplicates at the publisher | The watcher keeps no map, and passes them on | A second copy of the sender's map |
| Full disk | Keep answering probes, refuse writes, retry | Exit: full disks on a majority would stop every broadcast |
| A higher incarnation during registration | Try again, three times in all | Exit at once: the unconfirmed write of a killed predecessor could stop its successor. No limit: two live copies can outbid each other forever |

redb's `Durability::Immediate` is durable when `commit` returns, and after a failed commit the database must be
reopened. Opening also commits once: a killed process can leave a commit in the page cache, which the next life would
read and acknowledge without ever syncing it.

## Measurements

`cargo run --release -p blindrelay-roster --example measure -- NODES STORED [LOSS RTT]`, with real servers, ext4 and
loopback sockets, on a 32-core AMD EPYC virtual machine that was busy with other work (load average 25–50). Each cell
lists all runs of one series. Requests include the handshakes of a new client.

| | 3 nodes, 1,000,000 stored, clean | 5 nodes, the same | 3 nodes, empty, 20% loss, 80 ms | 5 nodes, the same |
| --- | --- | --- | --- | --- |
| Start of all nodes | 2.08, 2.10 s | 7.28 s | 0.49, 0.51 s | 0.56 s |
| Remove 4,000 | 251, 248 ms | 442 ms | 580, 654 ms | 603 ms |
| Issue 40,000 | 198, 206 ms | 484 ms | 728, 734 ms | 717 ms |
| Issue 400,000 | 0.85, 0.93 s | 1.79 s | 1.63, 1.84 s | 1.71 s |
| Publisher registered | 7, 8 ms | 9 ms | 492, 434 ms | 427 ms |
| First view | 2.54, 2.44 s | 2.89 s | 560, 458 ms | 464 ms |
| Confirmation at 100/s, p50 | 4, 4 ms | 4 ms | 297, 288 ms | 307 ms |
| Confirmation at 100/s, maximum | 34, 44 ms | 44 ms | 492, 488 ms | 500 ms |
| Oldest view in 20 s | 109, 109 ms | 113 ms | 482, 785 ms | 483 ms |

The start varied with the machine's load: later runs took 2.3–6.0 s. The publisher received at most 1.01 revocations per stored one, so
digests do replace the other nodes' fetches.

At `c29a8a6` one run of the first view against 1,000,000 removals took 1.13 s. In the runs above it was close to its bound of 3 s. The 17 MB arrive at the link's rate estimate,
which stayed at 7.8–9.6 MB/s: it rises only to a train's length divided by its spread plus 10 ms, and a burst has at most
128,000 B. A first guess, the 48,000 B that a flow sends per turn, was wrong: 128,000 B gave 2.39 s. Four
overlapping runs at a load average of up to 79 took 2.72, 2.89, 2.95 and 3.35 s, so one missed the bound.

## Digests

A digest was a sum of short public hashes. With Wagner's algorithm an administrator finds, in seconds, two sets of 2,049
revocations with equal sums, one of which holds a chosen subscriber. It writes that set to node 1 and the other to nodes 2
and 3. Anti-entropy copies neither, and a publisher that fetched from node 2 skips the log of node 1. Later, another
administrator reads serial 0 from nodes 2 and 3, and its removal is confirmed by nodes 1 and 2. If node 2 then fails before
the next probe, nodes 1 and 3 give the publisher a fresh view without the removal, against P3. Nodes keep only values, so
revoking the first administrator changes nothing. `sets_with_equal_sums_on_different_nodes_do_not_hide_a_later_removal`
computes such sets, and the publisher's probe skipped the removal before the fix. The sequence of faults is reasoned.

| Option | Assessment |
| --- | --- |
| LtHash, a sum of 1,024 lanes of 16 bits | Chosen. It needs no secret, no stored state and no new message |
| A keyed sum (not built) | Nodes must agree on a key, store it and rehash when it changes, and publishers must not see raw sums |
| A Merkle tree over buckets (not built) | A digest for each prefix rehashes a bucket, and an administrator can fill one |
| No digests (not built) | A publisher fetches the roster from every node, and every restart of a node repeats that |

Three alternating runs of `measure` with 3 nodes and 1,000,000 removals, on 8 shared cores at a load average of about 12:

| | Sum of short hashes | LtHash, ChaCha20 | LtHash, AES-256-CTR |
| --- | --- | --- | --- |
| Start of all nodes | 2.36, 2.26, 2.01 s | 4.61, 4.42, 4.03 s | 3.15, 3.06, 2.60 s |
| Remove 4,000 | 218, 190, 183 ms | 239, 235, 202 ms | 233, 226, 192 ms |
| First view | 1.36, 1.51, 1.29 s | 1.47, 1.43, 1.19 s | 1.44, 1.29, 1.20 s |

Both variants were written here. The `solana-lattice-hash` crate, on BLAKE3, replaced them, because primitives come from
libraries. Later runs with it took 2.17, 2.87 and 2.54 s to start, and 1.09, 1.39 and 1.41 s for the first view.
A start thus costs up to 0.7 µs more per stored removal, and a channel with removals 2 KiB more memory. Hashing the sum
reads all 2 KiB, so a merge does it only for its last 1,024 entries.

## The model

`crates/roster/src/protocol/model/` drives the real replica, write and view tracker with stateright. The generation's
freeze and `valid_until` rule is restated there, because this crate may not depend on `e2ee`. It takes 9 s on two cores.

| Configuration | States | Result |
| --- | --- | --- |
| 3 nodes, 2 crashes or wipes, unsynced writes | 513,168 | Holds |
| 3 nodes, 1 crash or wipe, delayed replies | 35,158 | Holds |
| 3 nodes, 1 wipe, 2 rounds of probes | 789,026 | Holds |
| 5 nodes, 2 wipes during the write | 13,165 | Holds (also with 3 wipes: 734,085 states, run once) |
| 5 nodes, 3 overlapping wipes after the write | 3,083 | Holds |
| Recovery in one round, 5 nodes | | Loses the removal |
| Write without the second round, 3 nodes | | Loses the removal |
| No freeze | | The generation outlives the removal |

Five unrestricted nodes did not finish in 30 s. In the exhaustive five-node runs, two nodes therefore never get the write,
never crash and answer at once; 200,000 states of random histories cover the unrestricted case.

The first one-round variant found nothing. It replayed a peer's first reply as its second, but dropped that reply when
the peer began to serve, which gave the node exactly the fresh answer that one round lacks. With the replay kept, the
trace is the expected one: node 0 hears an empty node 1, node 1 recovers from node 2, node 2 is wiped, and node 0 hears
the empty node 2. Changing the replica itself to one round also fails the five-node fault test.

## Known limits

- A removal that reached only a minority may take effect later. It [no longer voids](bug-interrupted-removal.md) a ticket issued in between.
- A dead publisher's unconfirmed incarnation, on a node that is down throughout the successor's registration, can
  supersede that successor when the node returns.
- A full disk is tested on the simulated storage only, not on redb.
- A node that recovers from an empty disk fetches from all peers at once, so it may receive the roster several times.
