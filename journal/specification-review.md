# The code against its specifications

**Problem.** Version 0.4.0 relies on QUIC, WebTransport, WebSocket, WebCodecs, ACME and a cipher of its own composition. Most of its tests use peers
that the same authors wrote or configured. A model that wrote none of this code read it at `bc77adf5`.

It read the sources of quinn-proto 0.11.19, wtransport-proto 0.7.2, tungstenite 0.30 and instant-acme 0.8.6 where the code depends on their behavior, Chromium's check
of an encoder's configuration, and reports of other servers about Safari. The RFCs' rules are cited from memory.

## Mismatches that are fixed

Each has a test that failed before its fix.

| Rule | What the code did | Effect |
| --- | --- | --- |
| H.264 level 4 allows 8,192 macroblocks, and Chromium enforces that | It limited the pixels, which rounding up to macroblocks exceeds. 1920 × 1200 became 1822 × 1138, or 8,208 macroblocks | **Sharing a 16:10 screen ended** with "cannot encode the video" once the bitrate reached 300 kbit/s in a call, or 800 in the studio |
| WebCodecs passes a frame's rotation and flip only as metadata, and throws if they change | It ignored both | Such frames would arrive unrotated, and turning the device would stop the video. Shown with frames from a canvas; no phone was tested |
| WebCodecs closes an encoder after an error, or to reclaim it | The audio encoder was never replaced | The call stayed silent, with an exception for each packet |
| RFC 9000, 2.2: stream data at one offset must not change | The handoff encoded the HTTP/3 settings again, and the library writes them in the order of a hash map | Nearly every session got two versions. Chromium and Firefox ignore that, but a client may close the connection, or join parts of both |
| RFC 9001, 6.1: no key update before the previous one is acknowledged | After the handoff, the key counted as acknowledged | If a client updated its key just before the handoff and then lost 1,000 packets, it could never decrypt again |
| RFC 6455, 5.5.1 and RFC 8446, 6.1: a close frame is answered, and TLS ends with `close_notify` | It closed the TCP connection | Every end was abnormal to the browser |
| RFC 6455, 4.2.1: an invalid request gets an HTTP error | It closed the TCP connection | An operator who opened the address to check its certificate got an empty response. It is now 426 |

## Deviations that remain

| Rule | Why it stays |
| --- | --- |
| RFC 9000, 13.2.1: acknowledge within `max_ack_delay` | [Shedding](browser-capacity.md#shedding-acknowledgements) saves about a fifth of a lossy viewer's cost. A client cannot tell it from loss, and a sender's fourth packet is acknowledged in time. Announcing 500 ms would lengthen the probe timeout of every handshake and call |
| RFC 9000, 17.2.5.1: one retry for a datagram | The copy is identical, like a network's duplicate. I removed it, since Chromium's hello has two datagrams and so gets two retries anyway. During a flood at 20% loss, 52 of 3,000 handshakes then took 3 s or more, against 32, and the p95 rose from 1.61 to 1.81 s. So it is back |
| RFC 9221, 5.4 and RFC 9000, 9.4: congestion control, and its reset on a new path | The link inside controls the rate by delay and loss. It does not learn of a new address, so it reacts only to what it then measures |

These have no effect that I could construct with a browser, and no test:

- The challenges of one path validation repeat their data, 25 ms apart (RFC 9000, 8.2.1 and 13.3). A response to a probe of another path uses the active connection ID (9.5).
- No connection ID replaces one that the client retires after the handoff (5.1.2), so a client can migrate only until its spare ones are used up.
- After the handoff, a 1-RTT packet that follows a Handshake packet in one datagram is dropped (12.2). The link repairs that loss.
- `STOP_SENDING`, `ACK_FREQUENCY`, flow control and the end of the client's control stream are ignored. The request is not parsed, so any path and origin gets a session, which grants nothing.
- The previous key of the client's packets is kept until the next update, and not for three probe timeouts (RFC 9001, 6.5).
- A TLS connection with `acme-tls/1` stays open after its handshake until the authority closes it (RFC 8737, 4).

## What agrees

| Area | Checked |
| --- | --- |
| Packet protection | Labels, nonce, header protection and its sample for the shortest packet, reserved bits, the expansion and length of packet numbers, the choice among three keys, both AEAD limits, and that the handoff cannot repeat a nonce |
| Frames | Every type of RFC 9000 and RFC 9221, the encoding of ACK ranges and their delay, and an acknowledgement of an unsent packet |
| Paths | The amplification limit during the handshake, with its copies, and after a change of address; the challenge of the old path; the padded validation; no fragmentation; the client's limits of length |
| Ends | The idle timeout, the closing state and its rate, and silence after the client's close |
| WebTransport | The settings, the prefix of a datagram, no datagram before the client's first, and the end of the session's stream. The settings equal those with which others ran Safari 26.6.2 (`hyperium/h3`, issue 347). We still tested no Safari |
| WebCodecs | Every frame and audio buffer is closed, a keyframe follows each configuration, Annex B needs no description, sizes are even, and the queues are bounded |
| ACME | The order's states, the library's retry of a bad nonce, the critical extension and the single name of the challenge's certificate, a separate key for the certificate, and at most five failed validations an hour |
| RFC 8452 | Key derivation, POLYVAL with its length block, the cleared and the set top bit, a counter that wraps at 32 bits, the limits of length, a comparison in constant time, erased plaintext after a failure, and the masks of each partial load and store |
| [The shared digest](shared-digest-cipher.md) | The code equals the construction. The bounds of 2⁻⁵⁶ and 2⁻⁵⁰ follow from 2³² datagrams, which the link enforces. The keys are disjoint, and the packet type separates the nonces |
