# What one relay thread holds

The target was 7,000 lossy viewers. Unless stated, figures are single runs of `capacity-lossy` on 8-vCPU guests, where
the same run costs up to twice as much on one host as on another. The changes were measured in sequence, not each
against the same base, so their separate gains are not established. [Performance](../docs/performance.md) has the
alternating runs of the result.

## The first guess was wrong

We expected to fight for cycles in each send. With AEGIS, 1,452-byte datagrams and the new link layout, a steady viewer
already cost about 100 µs a second on a good host, against 220 in the release. Yet 4,000 viewers collapsed on a slow host (25%
delivered) and 7,000 on a quiet 32-vCPU one (26 to 52%). The limit was how the worker behaved once it was briefly late.

| Step | Evidence | Change | After it |
| --- | --- | --- | --- |
| Allocator | 57% of one profile in glibc's `_int_malloc` | mimalloc, which also uses huge pages | 2 to 3% in the allocator |
| Joins delayed media | Late batches caused pings (32 small sends a viewer-second), then refusals, then 15% of the time in X25519 | Handshakes wait in a queue and run only when nothing else is due. Pressure leaves out the time that joins take | The slow host delivered 100% of 4,000 |
| The interval rose too slowly | 7 batches a second while the thread was 94% busy | Utilization over 250 ms instead of 1 s, gain 4 instead of 1.5, target 75% | Part of the step above |
| Timers | `BinaryHeap::pop` at 2.3 to 2.5%: most entries were stale idle timeouts | Only deadlines within 1 s enter the heap, and a sweep finds the rest. A wheel was not built: each of 40,000 emulated clients would have needed one | 0.6%, plus 1% for the table |
| Cache misses | Serial misses on the slot, the link and its blocks | Prefetch a link's lines at once, one link ahead in a scan | Not separable from the noise |
| Pings | A ping after 220 ms, with batches 200 ms apart | A viewer's ping delay follows long gaps between batches | Small sends on clean links: 1.04 to 0.16 a viewer-second |
| Stretch | Half of the cost is per send | Above 82% the interval grows to 300 ms, within each link's delay budget | Worse at first: see the next row |
| Repairs starved | 8 to 10 repair requests a viewer-second instead of 2. Two long batches filled the outbox, and each turn added two, so the queue of ready links never drained | Each turn adds one; a larger outbox | 2.2 to 5.3 requests |
| Unshared batches | 1,500 batches made each second, `memmove` at 14%. Once a scan was late every feed made its own, and scans took 2 s | Batches outlive a bundle, and end at boundaries 30 ms apart | Half as many; 6,000 passed on 0.74 cores |

The boundaries add about 12 ms to the mean delay (computed), and only at intervals of 150 ms or more. The stretch and the
later ping slow a failover from such a relay by up to 200 ms.

## What is left

A profile at 6,000 viewers: 53% kernel, 21% AEGIS and the copy before it, 26% spread over everything else with no
function above 2%. A viewer causes about 8.8 sends and 5.7 received messages a second, joins included. Over loopback
the relay also pays for finding and waking each receiver's socket.

Not tried: encrypting out of place (the library's safe interface copies first, 5.6%), key slices inside the media
batch instead of a reliable message of their own with its acknowledgement, and fat LTO.

Beyond its capacity a worker still does not protect those who were there first. At 7,000 on a host that held fewer, it
delivered 92 to 99% of frames with a delay p99 of 2 to 3 s, while it shed viewers.

## Small streams

Bundles of 5 ms made `capacity-streams` check 50 signatures a second for each stream. A worker with many broadcasts now
asks the publishers of small ones for bundles of up to 160 ms. With both relays on one core, that raised delivery from
18% to 44% (the release: 0.8%); on two cores it was 80%. Signatures are then 35% of the profile. The pings of server
links, every 70 ms, are the probable next cost; we did not measure them.
