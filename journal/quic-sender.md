# A dedicated sender of 1-RTT packets

**Problem.** A browser behind a gateway cost about eight times what a native viewer does. Inside the relay worker, quinn-proto
still records every packet for a loss recovery that datagrams never use, copies each datagram twice, and walks the ranges
of every acknowledgement. Chromium sends one of those for every second packet on a lossy link.

## Options

Prototypes without relay logic, in µs for a viewer-second of 1.2 Mbit/s, over three runs each:

| Design | Clean | 15% loss |
| --- | --- | --- |
| quinn-proto in the worker | 248 to 279 | 384 to 478 |
| **quinn-proto until the first datagram, then a dedicated sender** | 134 to 148 | 213 to 233 |

Both were then built in the product; [browser-carrier.md](browser-carrier.md#capacity) has their capacities.
`experiments/quinn-datagrams.patch` restores the first.

I also considered writing the handshake too, on rustls, which needs no trick to get the keys. That would put our own parser
in front of unauthenticated packets, and add retries, version negotiation and loss recovery. quinn-proto keeps all of those.

## The handoff

quinn-proto does not export a connection's state. `handoff.rs` wraps its `crypto` traits, and so sees each key generation, each packet
number, and the client's spare connection IDs. Two senders with one key would repeat nonces, so the handoff consumes the
`Connection` and succeeds only if none of that one's keys remains. This use is unsupported, so the version is pinned.

The library does not tell which reliable frames are acknowledged. Waiting for that was the first plan. Instead the new sender
repeats the three that matter (`HANDSHAKE_DONE`, the settings and the response) until one copy is acknowledged.

## Duties

The tests are in `crates/carrier/src/tests/open_sessions.rs`, against quinn-proto's client or the emulated Chromium.

| Duty | How |
| --- | --- |
| Acknowledgements | Within 20 ms, and at once after 1,200 bytes or a gap. One joins a batch. A busy worker [sheds them](browser-capacity.md#shedding-acknowledgements) |
| Duplicates and reordering | A window of 128 packets |
| Packet numbers | 2 bytes, or 4 when 32,768 are unacknowledged |
| Key updates | Follows the client's. Starts one after 1,000 packets, so that every real session tests it, and then at half the limit of 2²³. Closes if the client prevents that |
| A new address | Short challenges within three times the received bytes, then a padded one for the MTU. The old path is challenged too. Datagrams wait meanwhile |
| Connection IDs | Changes and retires the client's. Issues none after the handoff, which RFC 9000 allows |
| Packet length | The client's announced limits. The link inside probes the path |
| Close and idle timeout | Repeats the close for 1 s, and then quinn-proto sends stateless resets |

Left out: congestion control, as before, since the link inside has its own; the errors for a client that exceeds the flow control
of streams, whose data is discarded; a client's stateless reset, which the idle timeout covers. The limit of forgeries is
enforced, but no test reaches it. The fuzz target `quic_frames` ran 241,707 inputs in seven minutes without a finding.

## What went differently than planned

- **A longer `max_ack_delay` was rejected.** The prototype announced 350 ms, so that every acknowledgement could wait for a batch.
  But that value also lengthens the probe timeout of a browser that sends a call through a window of two packets. Not measured.
- **I dropped a closed session at once,** since a stateless reset tells the client too. A test showed that the client's packets in flight
  then drew a reset, which replaced the close. Hence the second of closing state.
- **Long datagrams mattered as much as the sender.** The link's were 1,452 bytes, which no QUIC packet carries, so browsers stayed at 952.
  At 1,420 they need a third fewer packets and acknowledgements, and native viewers 2.3% more.
- **A change of address was a known issue,** because quinn-proto pads every challenge to 1,200 bytes, which a viewer's pings pay for slowly.
  With short challenges, 0 of 300 fresh seeds of `browser-changes-address.toml` violate P5, without the client's padding. With it, 2 of 120 had.

## Where the time goes

A profile of a lossy audience, in a build without link-time optimization: sending in the kernel 21%, sealing QUIC packets 19%,
receiving in the kernel 9%, copies 6%, the rest of QUIC 9%, and the link cipher 4%. Most of the sealing is the fixed cost of two
library calls for each packet, not AES. [browser-capacity.md](browser-capacity.md) continues from there.
