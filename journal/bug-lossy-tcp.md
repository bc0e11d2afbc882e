# Joins over lossy TCP take over 3 s (open)

**Found by** a model developer, [while measuring the fallback](browser.md#measuring-tcp).

**How it shows.** `tests/reproductions/gateway/lossy-tcp`, with a release build and BBR on a 32-core AMD EPYC virtual machine, and 36 joins in each row:

| Loss, each way | Round trip | Joins over 3 s | Slowest |
| --- | --- | --- | --- |
| 10% | 80 ms | 0 | 2.97 s |
| 20% | 80 ms | 8 | 4.5 s |
| 0% | 200 ms | 2 | 3.03 s |
| 20% | 200 ms | 35 | 8.7 s |

A join here ends with the first frame of either track. No later gap between frames was longer than the viewer's join.
Pictures were measured in only one run of the last row, with a debug build: each of six viewers lacked them for 4.9 to 15 s.

**Cause.** A client gives UDP 1 s, and a join without loss then takes about seven round trips. At 20% loss, 36% of these exchanges lose a segment, and wait for the kernel's
retransmission timeout: 1 s for a SYN, and otherwise at least 200 ms and a round trip, doubling each time. The links' redundancy cannot help, because TCP delivers in order.

**Why it stays.** TCP, TLS, the WebSocket upgrade, the link's handshake and the admission each need a round trip, which is already 3 s at the 600 ms that P5 covers over UDP.
Opening TCP at once would save 1 s, and still leave 27 of the last row's 36 joins over 3 s (computed). It would also show a gateway's name to the network of every client.

**Test.** The script is expected to fail.
