# Bursts and bulk removals

**Problems.** One of 4,000 removals at once took 364 and 415 ms in two runs of `browser-night` at full size, and a single one 105 ms. And since [removal records](removal-records.md), removing 40,000 subscribers over an
uplink of 2 Mbit/s took twice as long as in 0.4.0. They had different causes.

## The burst

My first guesses were the new link's pacer and the commits. Both were wrong.

| Run | p50, ms | What it showed |
| --- | --- | --- |
| `sim`, one administrator, 133 removals | 154 to 202 | The pacer, behind 133 signed batches. It is not the night's cause |
| `bench`, 24 generators, 4,000 removals | 138 | No queue |
| `bench`, 180 generators | 413 | The night's figure |

The night's trace explains the difference. Each of its 180 generators has an administrator, which learns of its 22 removals in about 12 steps over 33 ms, and made an operation of each. Those 2,200 operations had three rounds and two signatures each.
Every node's one event loop was running or runnable for 400 ms, and its socket dropped datagrams. "28% of the CPUs" was the mean over machines with four.

An unloaded round takes 26 to 33 ms there, and the commit 4. So the floor of three rounds was 80 to 100 ms, and both the operations and the rounds had to become fewer.

| Option | Outcome |
| --- | --- |
| Requests wait up to 5 ms behind an operation of their kind | 96 to 140 ms in `sim`. The night's requests are further apart, so it would only halve the operations |
| **They wait for that operation's first round** | Two or three operations for each administrator, and fewer the slower the nodes are. A request in a burst pays up to one round trip; a lone one nothing |
| **Crash vectors instead of the second round** | A round less for every write, and for every read of a recorded register |
| A write that is answered from memory, and a second round that waits for the fsync | Not built. It hides only the commit |
| No signature on a batch, since the link is authenticated | Not built. It would save about 15% of a node's time in the burst, and remove a check |
| The testbed removes a generator's viewers in one request | It would change the workload and not the product |

The runs below have 180 generators on 7 CPUs, 4,100 listeners, and the five nodes on 5 other CPUs, on a shared host with steal time.

| Build | p50, ms |
| --- | --- |
| 0.4.0, alternating with the last row | 376, 316, 282 |
| Merging alone, less optimized, with a profiler or debug logs | 228, 247 |
| The same build with crash vectors | 150 |
| Merging and crash vectors, release build | 152, 176, 134, and 245 with a profiler |

A node's event loop now peaks at about half a core, and the generators' own CPUs are the likely rest. What remains is one round of waiting, two rounds and a commit. The limit of 40 ms counts one write, but a removal must be
announced before it is written. The lockout is measured from the confirmation, so its p50 rose from 574 to 744 ms to 695 to 776 ms, while the time from the request to the lockout fell.

Merging made an old fault likelier: a full roster refused a whole batch for one new subscriber, including recorded ones, which can always be removed. A refused batch of several requests is now halved and repeated.

## Crash vectors

The second round showed that no node of the majority had lost the write, and recovered without it, before the others had it. Such a recovery must ask one of those others. So it suffices that each reply names the latest instance
of each peer that the node has answered, and that the names are those of the instances that replied. A removal's announcement already used this rule; writes and reads now share its code.

- A vector has only first-hand entries, and a new process starts with none. So a node that answered a recovery and then restarted cannot name the earlier instance.
- A Sync counts only on its peer's newest link, and is sent only after the Welcome. So a delayed one cannot bring an earlier instance back.
- If the vectors differ or are missing, the second round decides as before. A roster with nodes of 0.4.0, a partition between two nodes, and the 250 ms after a restart cost a round, and nothing else.
- Neither rule survives a restored memory snapshot that its node does not notice.

The model checks both rules in its exhaustive runs of writes and reads, and finds the loss with a vector that is not updated.

| Through five nodes at 100 ms | Before, ms | After, ms |
| --- | --- | --- |
| A member's activation | 820 | 540 |
| A lapse | 1,130 | 730 |
| A replacement | 1,450 | 930 |
| 600 lapses, 100 at a time, p50 | 1,167 | 848 |

The last row includes the wait for merging. A publisher's completion is a write too, so a restart has a round trip less.

## The bulk removal

A removal sends each subscriber seven times: the record, four reads, the announcement and the write. That is 126 bytes for each node, of which the floor is one ID of 16.

| Option | Outcome |
| --- | --- |
| Skip the read of activations where no service has recorded its start | 114 s, and unsafe beside a service of 0.4.0 |
| A write that returns its registers, and one read of several fields | Not built. It leaves 64 bytes, and changes the protocol under both models |
| Send reads to a majority only | Not built. It saves 40% of the reads, and needs timeouts for slow nodes |
| **Cache key lists for each link, and run-length encode registers** | 16 bytes. The node unpacks the original request, so no rule or model changes |

A cached list is named by its hash and not by an index, so two caches that differ, as after a restored memory snapshot, cannot give a wrong answer. The keys of a member's fields are hashes of its ID, so the node derives them.
The cache takes up to 4 MiB for each administrator's link.

The first version still sent 10 to 12 MB, because it replaced its links: a congested link pings less often than the silence after which a second one is dialed, so the handshake won a race that the old link had not entered.
The client now pings when it dials. On six virtual uplinks of 0.5 to 5 Mbit/s, that cut the replaced links from 33 to none. A longer silence for a link with unacknowledged data left 9, and 2 together with the ping.

| 40,000 subscribers, five nodes, 2 Mbit/s | s | MB |
| --- | --- | --- |
| 0.4.0 | 79 | 19.3 |
| With removal records | 159 | 39.4 |
| Packed | 49, 42 | 12.0, 9.7 |
| Packed, with the ping and crash vectors | 19, 16, 23 | 3.8, 4.0, 4.5 |

The floor is 3.2 MB and 13 s. Nodes of 0.4.0 get the unpacked requests.

With a list of 108,000 subscribers, five nodes on memory disks, a round trip of 20 ms and no rate limit, the commands took this (one or two runs each, and three times as many of the first row):

| Command | 0.4.0, ms; MB sent | With removal records | Now |
| --- | --- | --- | --- |
| `remove` of one | 406 to 522 | 405 to 737 | 272 to 499 |
| `remove` of 4,000 | 679; 1.5 | 911, 962; 2.9 | 682, 541; 0.4 |
| `remove` of 100,000 | 1,947; 34 | 2,885, 2,990; 67 | 2,212, 2,193; 9.5 |
| `sync` that removes 4,000 | 4,966; 29 | 5,488, 5,058; 31 | 4,698, 5,134; 19 |

So on a fast link, 100,000 removals still take 13% longer than in 0.4.0, because the nodes answer the four reads. One removal spends 0.2 s on the list's file. `sync` spends 1.8 s on its CPU, and lists the holders in 51 consecutive pages.
Every removal also reads all earlier ones of its list again, to detect a rollback: 9.3 MB and 0.8 s for 108,000. I changed none of these.

## Claims

A claim takes one round trip, and a majority must hold it before its viewer gets a key. A watcher has one reliable request in flight to each node, so in a surge a claim waits half a round trip more. Pipelining those needs a
speculative chain state, and more requests at the nodes, for about 10 ms of a join. I left it.
