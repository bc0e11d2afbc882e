# Review of version 2's cryptography, parsers and tests

The reviewer is a language model that wrote none of the code. This is not an outside audit. It read the link cipher and
handshake, bundles, admission, signals, the call handshake, both backends, the manifest fetch, encrypted lists and the
gateway against I1 to I9, and knew the specifications from memory. It did not read the roster, the calls' transit between
relays or the player's JavaScript.

It found no way to get an unsigned frame accepted, cached or forwarded, or to downgrade a cipher.

## Fixed

Each of the seven tests failed before its fix.

| Finding | Fix |
| --- | --- |
| A publisher that was restored from a snapshot sealed a queued grant, which holds frame keys, with the key and nonce that its original had used. A restored viewer did the same after a replayed reply | Counters follow a clock that starts before the handshake |
| A restored process that handled a delayed datagram or handshake response before its timers ran kept the link, and repeated packet counters | A link or handshake that has timed out accepts nothing |
| Merging needs no key, so a source could put old frames before each new one, up to 256 frames and 2 MiB. An honest relay sent them to its whole audience: 55 frames for 10 in the test | A relay trims the frames that its cache has counted |
| One unauthenticated join from any relay made the publisher sign an admission delay, which turns off the detection of withheld replies | A reported wait counts only while 16 subscribers a second confirm a session. Hellos can be replayed, so they are no evidence |
| A relay that sent one chunk a second kept all other sources of a manifest queued | Another source starts after 3 s |

## Not fixed

- During a real crowd, or with a flood of hellos, a relay can still cause a signed admission delay. The threat model says so.
- A relay that answers a client's chunk requests with nothing keeps its turn while its link is open, also ahead of a call's other relay.
- An unencrypted list is accepted in place of an encrypted one, which the migration needs. Encryption hides a list, and does not protect it from someone who can write the file.
- `aegis` copies the key to the stack for each packet, and does not erase the copy.

## Assumptions

| Subject | Result of reading the source |
| --- | --- |
| `aegis` 0.9.23 | Its dispatch needs AES-NI and AVX, or ARM's AES extension, as `detect_fastest` does, so a negotiated variant never runs on lookup tables. A native build prefers clang and passes `-mtune=native`, so the binary depends on the build machine |
| ML-KEM | Invalid encapsulation keys are refused. The combiner covers the transcript, and so the ciphertext and both public keys |
| MPEG-TS | A duplicate packet may differ in its clock reference. The demultiplexer would count that as damage |
| Sockets, TLS pinning, DNS, WebTransport | No mismatch in the calling code, judged from memory of their documentation. WebTransport runs without QUIC's congestion control, on purpose |
| `fec-rs` 0.1.0 on ARM and WebAssembly | It has vector code only for x86-64, and elsewhere looks each byte up in a table. Estimated, not measured: 1 to 2 cycles a byte, or 20 to 50 times the x86 cost. At 1.2 Mbit/s and 20% loss that is under 0.5% of a core for a viewer, and the same for each distinct sequence of batches at a relay |

## Tests

A script compared the numbers and assertion counts of every test with `c12113e`. The 15 replaced congestion and failover tests
keep their workloads and bounds. The required scenarios are unchanged copies, and no test was newly ignored.

- `lossy_links_deliver_everything_within_their_bounds` had its warm-up raised from 3 to 20 s. It passes with 3 s, which is restored.
- `block_is_skipped_a_timeout_after_its_last_new_symbol` now expects a repair symbol to restart the timeout: 800 ms, where it was 500.
- Three tests lost what only the deleted backoff could state: the absence of backoff at 20% loss, a stalling relay that states
  one, and a viewer that resumes at a busy fan-out.
- A sweep could pass with P5 "not judged". The congestion and failover sweeps now fail then.

P5's exemptions derive from the scenario alone. Two are wide: while the audience exceeds the relays' limit, the clock stops for
viewers that already play too, and only `[expect]` bounds a readmission that ends, so random schedules do not bound it.

## Fuzzing

No run had a panic, a failed check or a timeout. The machine was overloaded, so the CPU minutes are what counts. All are below
the 10 that were planned, and weakest for `relay_messages` and `roster_messages`. `key_update`, `sframe` and `erasure` were not run.

| Target | Minutes | CPU minutes | Inputs |
| --- | --- | --- | --- |
| `call_signals` | 10.0 | 5.2 | 90,286 |
| `relay_messages` | 10.0 | 5.2 | 16,618 |
| `mpegts` | 14.0 | 9.1 | 12,230,367 |
| `link_plaintext` | 10.0 | 5.3 | 73,799 |
| `roster_messages` | 6.5 | 3.1 | 13,811 |
| `cli_input` | 6.5 | 3.1 | 68,543 |
| `broadcast_signals` | 10.0 | 6.4 | 130,156 |
| `stored_record` | 10.0 | 6.3 | 459,006 |
| `bundle_chain` | 6.0 | 6.0 | 14,476,462 |
| `manifest_download` | 4.0 | 3.9 | 386,267 |
| `message` | 4.0 | 3.9 | 14,362,089 |
| `scenario` | 2.5 | 1.7 | 651,015 |
| `link_datagrams` | 5.0 | 4.0 | 76,191 |
| `manifest_fetch` | 1.5 | 1.5 | 4,574,767 |
| `bundle` | 2.0 | 1.9 | 6,303,040 |
| `gateway_message` | 0.8 | 0.8 | 2,893,454 |

The binaries were built while other work was still landing, so they predate the last commits of version 2.
