# A link cipher that is fast and survives snapshots

**Problem.** Since [a restored snapshot repeated nonces](bug-snapshot-repeats-nonces.md), links use AES-GCM-SIV. That took 45% of
a relay thread, because `aws-lc` computes it with 128-bit instructions.

**Decision:** the same cipher, vectorized in `crypto`. Nothing changes on the wire, so no composition needs a review. A busy relay later got [a cheaper composition](shared-digest-cipher.md) of its parts.

## Options

| Option | Why no keystream repeats | Cost |
| --- | --- | --- |
| A library's AES-GCM-SIV | RFC 8452 | `aws-lc` and RustCrypto are below. We found no other maintained one for Rust |
| Our own, with VAES and VPCLMULQDQ | The same | 300 lines of safe code, and 200 that wrap one intrinsic in each function |
| A digest nonce with AEGIS | 8 more bytes of nonce are a MAC of the header and of a digest that all links share | 8 bytes a datagram, a C library, a second packet type, and a mode that nobody has analyzed |
| One ciphertext for all viewers | RFC 8452 | An observer could match viewers' bytes. Rejected |

`experiments/link-cipher` has the first three. Nanoseconds for a datagram, including one copy of it, as medians of 31 on a busy
Zen 5 guest. WebAssembly ran in Node.js.

| | Seal 1,424 B, eight at once | Seal 1,424 B | Open 1,424 B | Open 200 B | Open 1,424 B in WebAssembly |
| --- | --- | --- | --- | --- | --- |
| GCM-SIV, `aws-lc` | 630 | 485 | 442 | 201 | |
| GCM-SIV, RustCrypto | 2,578 | 2,283 | 2,145 | 1,209 | 35,603 |
| **GCM-SIV, AVX-512** | **129** | 213 | 175 | 82 | |
| **GCM-SIV, AVX2** | 226 | 285 | 282 | 125 | |
| Digest nonce, AEGIS-128X4 (AVX-512) | 179 | 288 | 125 | 118 | 7,602 |
| Digest nonce, AEGIS-128X2 (AVX2) | 192 | 321 | 224 | 138 | 5,408 |
| Digest nonce, AEGIS-128L | 281 | 361 | 198 | 110 | 3,813 |

In a worse run, the two bold rows took 168 and 381 ns for the first column, against 188 and 184 for the digest nonce.
About 200 ns of a single digest nonce are RustCrypto's set-up for two AES blocks, which intrinsics would avoid.

With AVX-512 the digest nonce gains nothing at the relay. With AVX2 it is 30 to 200 ns faster, or 5 to 30 µs a viewer-second. In a browser it would save
5 ms of CPU time a second at 1.2 Mbit/s (both computed for 160 datagrams a second). We judged neither worth a new mode in a product for reporters. A CPU
without VAES, which includes ARM, keeps `aws-lc` and gains nothing. If such relays matter, feature bits 1 to 3 are still free.

## Design

RFC 8452 derives two keys for each nonce: ten AES rounds, a key schedule, and then the powers of the hash key. That is one long
dependency chain, so four datagrams go through it together, one in each lane. POLYVAL and the counter mode then run on one
datagram at a time, with four blocks in each vector. A link writes up to eight plaintexts into the outbox, and seals them there.

| Failed or rejected | Why |
| --- | --- |
| One nonce for a burst, with the counter as associated data | It would derive the keys once, and RFC 8452 tolerates it. But P2 says that no key and nonce are used twice |
| `zip`, `map` and `copy_from_slice` in the kernel | In a build without link-time optimization they remain calls: 362 ns instead of 168 |

## Tests

`aes_gcm_siv/tests.rs` compares each instruction set of the CPU with `aws-lc`: every length up to 2,100, associated data up to 600,
groups of mixed lengths, every flipped bit, and a counter that wraps. On a CPU without VAES they test only `aws-lc`.
