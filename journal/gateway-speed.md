# The gateway's cost

**Problem.** A gateway held 440 to 920 WebTransport viewers on a core, and its relay 5,500.

**The figure was wrong.** It was extrapolated from 300 viewers, where every batch pays for waking an idle CPU, and the
benchmark lacked the binary's allocator. A busy thread handles several batches in a turn, so the cost of a viewer-second fell
from 2,470 to 860 µs between 300 and 1,200 viewers with no change to the gateway. The benchmark now reports delivery and
delay at a given count instead.

**What was wrong with the gateway.** Beyond about 1,100 viewers it collapsed: at 1,600 it delivered 19 to 37%. quinn reads all
clients' packets in one task, for 50 µs in each turn, and tokio gives that task one turn in a round of all sessions. So
acknowledgements and repair requests waited behind the media, and unacknowledged packets made each send dearer.

All runs are from a shared machine, with 40 ms batches unless stated. Each row is one run.

| Option | Result |
| --- | --- |
| Sessions take turns through a semaphore, so that the run queue stays short | 1,600 viewers: 71% delivered instead of 37% |
| The same, with one buffer for a batch and without wtransport's copy | No gain at 1,500 |
| The same, with quinn patched to send 50 packets in a system call instead of 10 | 1,500 viewers: all delivered, with a delay of 57 / 204 ms |
| **An event loop for each thread on quinn-proto, which reads packets first and sends 50 in a call** | 1,600 viewers: all delivered, 51 / 191 ms. 2,200: 88% instead of 13%. Four threads delivered all to 4,000, where they had delivered 80% |

**On an idle machine the gain is smaller.** In three alternating runs, the loop took 580 to 602 µs for a viewer-second at 1,100 viewers and
200 ms. At 1,700 viewers and 40 ms it delivered everything, with a p99 of 103 to 142 ms. The previous gateway took 774 µs in its one complete
run, and delivered 94 and 99% with a p99 of 1.9 and 1.2 s in two. In four of its nine workloads one client never connected.

The loop needs the HTTP/3 handshake itself. I first wrote a request parser, and then noticed that the gateway has one resource,
and that a server may answer before it has read the request. So it parses no HTTP at all. It sends its settings with the
first flight of the handshake: the median first picture at 15% loss fell from 0.78 to 0.61 s, in runs on different commits.

wtransport also closed about one connection in 1,000 during the handshake, with `H3_FRAME_UNEXPECTED` or `H3_EXCESSIVE_LOAD`.
It reads control frames in a future that its `select!` may cancel, which is the likely cause. It remains as the tests' client.

**What is left.** In a profile at 1,700 viewers, 34% is quinn-proto's work for each packet, 30% the kernel and 18% encryption.
Fewer packets would help most, but a link's long datagram of 1,452 bytes is 3 bytes too long for QUIC over Ethernet, so browsers get
those of 952 bytes. WebSocket was left alone: over 60% of its time is in the kernel.

**The price.** Threads share no QUIC state, and the kernel picks one by the client's address. With several threads, a client whose
address changes has to open a new session. A panic in QUIC now ends the process instead of one task.
