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

Chromium was not measured against the last two servers.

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
`0xc671706a` suffices, and that later settings beside it make Safari cancel. So the settings stay. No Safari was tested.

## Capacity

No capacity search has run yet. Single runs of `capacity-browser`, with relay and gateway on one CPU of a machine whose load
average was over 70, missed their bounds at 300 and 500 viewers. They used 0.92 and 0.95 cores, and the generators 1.0 and 1.2.
