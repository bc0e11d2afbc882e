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

## Where a viewer's time goes

Counters of each kind of send and receive, beside profiles, at the longest interval. The same binary cost 110 to 210 µs for each
viewer-second on one afternoon's hosts, so the shares say more than the totals. For 140 µs:

| Part | µs | Depends on |
| --- | --- | --- |
| 5.4 sends: 3.9 batches, 0.5 second parts of keyframes, 0.6 repairs, 0.4 key slices | 60 | 8 µs each in the kernel, over half of that loopback delivery |
| 200 kB: AEGIS 16, its copy 9, the kernel's copy and page zeroing 19, packet headers 5 | 49 | Bytes |
| 4.3 received messages | 15 | |
| Making batches, checking bundles, churn | 15 | |

A batch of 300 ms just fills one segmented send of 64 kB, so a longer interval saves nothing. **A join costs 700 to 900 µs**, as
much as six viewer-seconds: a quarter is public-key operations, a quarter its 20 sends, and the rest its backlog. At 700 joins a second
that is half of the thread, and it is the end of the ramp, not the steady state, that decides whether `capacity-lossy` passes.

| Change | By itself | Kept |
| --- | --- | --- |
| A joiner's batches end at the common boundaries | Batches made during a ramp: 0.51 to 0.24 a viewer-second | Yes |
| Due feeds are served by due time and position | 0.08 to 0.05 batches made in the steady state; CPU not separable from the noise | Yes |
| Key slices wait for the next batch, and their acknowledgement for the next report | Sends of their own 0.43 to 0.15, received messages 4.2 to 3.4 (simulated) | Yes |
| Feedback follows a burst instead of lengthening its last packet | About 3 sends less in a join (from traces) | Yes |
| The interval's error is the ratio of idle shares | In a ramp it reaches 300 ms about 2 s sooner | Yes |
| Freed memory stays for 10 s | Page faults were 7% of a ramp's profile, and about 1% with the first row too | Yes |
| Lower failure targets | Repairs 0.57 to 0.35, but 2.5% more bytes and 0.14 more oversized batches: about 1% (computed) | No |
| Prefetching the next symbol and the outbox | −3 to +3% in alternating half seconds of one run | No |
| A send after each link instead of each four | 1.5% slower | No |
| The library's incremental encryption, which needs no copy | 325 ns a datagram against 128 with the copy | No |
| Fat LTO | 1% | No |

## A late thread

Once batches were 420 ms apart, each viewer pinged up to five times a second. Pings and answers added 40% to the load, so a thread that
was 5% over its capacity stayed late until it had shed 40%. Viewers now wait for up to 640 ms while their batches are that far apart, and
a thread at its longest interval answers a link at most every 120 ms. Pings in the same state fell to about 1 a second, and a quiet host then
carried 7,800 viewers for a few seconds.

We also built admission by the measured lateness of feeds, and dropped it. The work that follows a handshake arrives a round trip later, so
a ramp alone made feeds 220 ms late, and the thread refused at 4,900 viewers where it held 6,500. Instead the thread remembers the count at
which it was overloaded, and admits 2% a second beyond it.

## An overloaded cluster

`busy-night-dense` on 12 machines ran its threads at 93%, the slowest hosts shed, and the whole cluster then delivered 10% for good. Four
relays on one CPU with 6,000 viewers and 300 calls, three times what they held, showed the same on one machine. There were three causes:

- A worker that is never idle still runs a few handshakes. They counted as joins, six times over, so its pressure stayed `None` and it
  neither refused nor shed. Now only admitted viewers, and handshakes in spare time, are left out of its utilization.
- Those few handshakes went to initiations that had expired in the queue, so not even parent links and calls could connect. Viewers now
  have a queue of their own, behind everyone else.
- Each waiting viewer kept up to 12 handshakes going. It now starts one every 4 s once a relay has been too busy to answer.

| Four relays on one CPU | Viewers that play at the end | Their delay p99 | Call audio delivered | Slowest call setup |
| --- | --- | --- | --- | --- |
| With only the second fix | About 500, with gaps | 7,655 ms | 43% | 17.9 s |
| With all three | 1,960 | 443 ms | 100% | 1.7 s |

One run each. Calls that start later still displace admitted viewers, about 300 of 2,270 in that run.

**`busy-night-dense` itself still collapsed**, in two more runs on 12 machines. One host was slow enough to refuse at 1,500 viewers. Its other viewers
went to relays on other machines, behind links of about 500 Mbit/s without segmentation offload, and within 10 s every relay was shedding. 30,000
waiting viewers then kept all threads at 95% with a few hundred viewers each; the profile had no function above 8%. A refusal is an answer, so it
does not start the backoff above, and that is the next thing to change. Waiting for the longest send interval before refusing did not delay the onset.

## Small streams

Bundles of 5 ms made `capacity-streams` check 50 signatures a second for each stream. A worker with many broadcasts now
asks the publishers of small ones for bundles of up to 160 ms. With both relays on one core, that raised delivery from
18% to 44% (the release: 0.8%); on two cores it was 80%. Signatures are then 35% of the profile. The pings of server
links, every 70 ms, are the probable next cost; we did not measure them.
