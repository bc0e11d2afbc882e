# The browser carrier, and browsers in the testbed

**Problem.** Subscribers watch in browsers, but every scenario ran native clients. The gateway's sessions also owned sockets
and tokio tasks, so neither a relay worker nor the simulator could run them.

## Sans-I/O sessions

`crates/carrier` holds both protocols. The gateway's CPU time in µs for a viewer-second, with 700 viewers, in three
alternating runs of its benchmark on a loaded machine:

| Carrier, batch interval | Before | After |
| --- | --- | --- |
| WebTransport, 40 ms | 1,003, 1,194, 1,163 | 1,069, 1,130, 701 |
| WebTransport, 200 ms | 655, 707, 657 | 669, 716, 583 |
| WebSocket, 40 ms | 1,136, 1,067, 730 | 866, 985, 669 |
| WebSocket, 200 ms | 468, 573, 465 | 382, 485, 311 |

## The emulated browser

quinn-proto cannot be given Chromium's timers or acknowledgement rules, so the emulator is a small QUIC client on rustls.
These handshakes had 20% loss each way and an 80 ms round trip. Chromium's are from `player/tests/measure-handshakes.js`.

| Client and server | Count | p50, ms | p90, ms | Over 1 s | Over 3 s | Failed |
| --- | --- | --- | --- | --- | --- | --- |
| Chromium, previous server | 2,009 | 561 | 1,513 | 22.1% | 2.6% | Over 1% |
| Emulator, previous server | 5,000 | 540 | 1,565 | 22.4% | 3.0% | 1.1% |
| Emulator, a ping every 100 ms until the first datagram | 5,000 | 500 | 1,157 | 15.4% | 0.56% | 0.28% |
| **Emulator, pings and two copies of each packet** | 5,000 | 320 | 820 | 5.6% | 0.14% | 0.06% |
| **Chromium, that server** | 1,509 | 344 | 722 | 4.2% | 0.27% | At most 0.27% |

Packet traces of Chromium showed a deadlock. A probe of quinn-proto repeats control frames and no stream data, so it may
hold only a connection ID. Chromium does not acknowledge a repeated one. Lost settings were then never declared lost.

The rest of the tail is the client's own backoff. So a page without a connection starts another handshake after 700 ms, while
all its failures would leave at most three of Chromium's penalties. The gain of that alone was not measured.

Chromium sent 0.22 packets for each of the server's on a clean path, and 0.53 at 15% loss (one window of 10 s each). That
includes the link's feedback, behind an idle relay's short batches. With batches of 40 packets every 200 ms, the emulator sends
0.12 to 0.14 and 0.43 to 0.50. The workloads differ, so this is only a rough check.

## Workers

The kernel gives a session to a random worker, but a call's parties must meet at one. With sessions that served only their own
worker, 14 of 40 seeds of `scenarios/browsers.toml` violated P5. `TunnelSwitch` passes such datagrams between workers, and starts a viewer's
link at the worker of its session.

## A change of address

A server sends an unproven address at most three times what it has received, and each path challenge has 1,200 bytes. After one
loss, a viewer's pings took about 350 ms to pay for the next. Seeds that violate P5 when 30 viewers at 10% loss change their address:

| Design | Seeds |
| --- | --- |
| Native clients | 0 of 300 |
| Browsers | 5 of 60 |
| The server drops datagrams while it is blocked, since I suspected the late burst | 56 of 300 |
| **The client pads a silent tunnel** | 2 of 120 |

The [dedicated sender](quic-sender.md) then removed the cause, and the padding with it.

## Safari's settings

WebKit leaves HTTP/3 to Apple's closed Network framework, so its source does not decide the question. The server sends the
settings of drafts 2 and 7. Some projects report that Safari needs `0x14e9cd29` of draft 13. Others, with traces from devices, found that draft 7's
`0xc671706a` suffices, and that later settings beside it make Safari cancel. So the settings stay. They are those of `wtransport` 0.7, with which a contributor to `hyperium/h3` (issue 347) ran Safari 26.6.2. We tested no Safari.

WebKit's `NetworkTransportSessionCocoa.mm` names no setting, and only passes options to that framework. Its tests write datagrams through `createWritable`, which the player uses where it exists.

WebKitGTK 2.50 has no WebTransport, so it cannot settle that. It played over WebSocket, also through the death of its relay, and
showed another fault: once the sound was on, the picture stopped. I first blamed the missing audio device. But `getOutputTimestamp`
there states a `performanceTime` that runs at twice the speed, so the audible time stood still. The player now ignores a time in the future.

## Inside the relay

`WorkerTunnels` runs both carriers in a worker's event loop, so the send interval and admission see their cost. The QUIC socket
is polled directly, and only TCP sockets are in an epoll set, because a registration costs a callback for each packet.

Anybody can ask for a TLS handshake, and a worker that counted a flood of them as load would withhold video. So handshakes wait in a
queue, and start at a rate that falls from 1,500 to 50 a second as the worker's utilization nears 94%. Packets with a long header
have a rate limit before any key is derived, with a share for each address once half its burst is used.

Under 50,000 such packets and random datagrams a second from one address, 1,200 lossy viewers got every steady frame in three runs. But the slowest
join took 3.2 and 3.4 s in two. Forged packets that passed the limit [waited in front of real clients](browser-capacity.md#a-flood-of-handshakes).

## Capacity

One relay thread on an AMD EPYC guest without AVX-512, with two to four benchmarks at once on disjoint CPUs. Each row is one
search, and gives the most viewers that passed and the fewest that failed.

| Design | `capacity-browser` | `capacity-browser-clean` |
| --- | --- | --- |
| Relay and gateway on one CPU (36551cb) | 350 / 425 | 500 / 650 |
| quinn-proto in the worker, long datagrams, vectorized link cipher | 900 / 1,000 | Not run |
| **The same with the [dedicated sender](quic-sender.md)** | **1,700** / 1,750 | **2,250** / 2,450 |
| The same, searched again after later changes to failover and scheduling | 1,600 / 1,700 | 2,200 / 2,400 |
| Native viewers of 418123f, in `capacity-lossy` | 2,850 passed once and failed once | Not run |

That is 4.6 to 4.9 and about 4.4 times the gateway's, but only 0.6 times the native figure, where the target was 0.85. The prototypes promised more on
a host with AVX-512, which was too busy to measure. The gains of long datagrams and of the cipher were not measured by themselves.

The generator costs 1.2 ms for a lossy viewer-second at these loads, against 2.5 ms behind the gateway, and 0.7 ms for a native viewer.
Its code is the same: it receives fewer packets in longer batches. A profile of it had no symbol above 5%.
