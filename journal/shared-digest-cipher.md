# Sealing a symbol once for each link, and hashing it once for all

**Problem.** With [a vectorized AES-GCM-SIV](link-cipher.md), the link cipher still took 24% of a relay thread on a CPU with AVX2 only. More than half of that is
POLYVAL, which hashes the same symbol again for each viewer, under that viewer's key.

**Decision:** a busy relay hashes each shared symbol once with SHA-256, and authenticates the digest. Each link then costs one pass of AES-CTR.

## Construction

A link has two independent keys in each direction, K and K′. N is a datagram's header of 12 bytes. The plaintext is P ‖ M, where P has 6 bytes
(flags and symbol header), and M is the symbol.

```text
T = the tag of AES-128-GCM-SIV(K, nonce N, associated data P ‖ 10 zero bytes ‖ SHA-256(M), empty plaintext)
C = P ‖ M, encrypted by RFC 8452's counter mode under K′, from the counter block T with its last bit set
```

The receiver decrypts C, computes T again, and compares in constant time. It erases the plaintext if they differ.

## Why it is secure

This is the SIV construction of Rogaway and Shrimpton (2006, Theorem 2): a pseudorandom function of the header and the whole plaintext gives the tag, which is
also the initialization vector of a cipher under an independent key. It is a deterministic authenticated encryption if both parts are what the theorem requires.

1. **The tag is a pseudorandom function of (N, P, M).** For each nonce, RFC 8452 derives its own keys, and its tag is a block cipher applied to a universal hash. That
   is a pseudorandom function of the nonce and the associated data, also if nonces repeat, and the RFC's own security rests on it. P has a fixed length, so two
   different (P, M) give the same associated data only by a collision of SHA-256.
2. **The cipher is secure with a random initialization vector.** It is counter mode from 127 pseudorandom bits. A key seals fewer than 2³² datagrams of at most 2⁷ blocks, so
   two ranges of counters overlap with a probability below 2⁻⁵⁶, and AES differs from a random function by at most 2⁻⁵⁰. A viewer's link of one day has 2²⁴ datagrams, for which the figures are 2⁻⁷² and 2⁻⁶⁶.
3. **K also seals ordinary packets.** The first byte of N is the packet type, so the two uses never share a nonce, and hence no derived key. Changing the type
   changes the nonce, so the packet fails.

| Attacker | Why it gains nothing |
| --- | --- |
| Another subscriber, who knows M and its digest | The digest is no secret and no key. A forgery needs the link's K, or a second preimage |
| A publisher, who chooses M | It needs a collision of SHA-256, on which the bundles' signatures depend too |
| An observer of two links | Tags and ciphertexts are under different keys, and the digest is not sent. It sees the packet type, and so that the relay is busy and that at least six links get this batch. Lengths and times showed that before |
| A restored memory snapshot | If N repeats, T and the keystream repeat only for the same P and M. The datagram is then identical, as with AES-GCM-SIV |

The sender must pass the right digest. A wrong one makes a packet that the receiver rejects, and could repeat a keystream after a snapshot. Digests are computed from, and stored
with, the immutable symbols of a batch, and a debug build checks each one.

No primitive is new: the tag and the counter mode are the two halves of the vectorized RFC 8452. Tests compare each with libraries, and the whole with a transcription of the
[specification](../docs/protocol.md#datagrams). CPUs without VAES, and browsers, use libraries for both.

## Review

A model that did not design it checked the argument against `digest_siv.rs` and the link's key derivation: the two keys are disjoint parts of one KDF output, the prefix has a fixed length,
the packet type is in the nonce, and a failed opening erases the plaintext. It found no fault. It did not read the vectorized halves again.

## Gain and cost

| | AES-GCM-SIV | Shared digest |
| --- | --- | --- |
| Sealing's share of a relay thread, with AVX2 on Zen 5 and 1,800 viewers (one profile each) | 19.7% | 12.4%: counter mode 6.3, tags 3.6, and packets that are not shared 2.5. SHA-256 adds up to 1.6 |
| Opening 1,424 B in WebAssembly (`experiments/link-cipher`) | 29.1 µs | 28.6 µs |
| The load generator's cores for 4,200 lossy viewers on Zen 3, three runs | 2.6–2.8 | 3.0–3.2 |
| Bytes on the wire | The same | The same |

A native viewer so pays about 0.1 ms more CPU time a second, for SHA-256. That is why only a link with a send interval of 100 ms or more counts as sharing a batch. The first five
such links use AES-GCM-SIV, because hashing a symbol costs about as much as six of them save (computed). Calls never share a batch.

| Rejected on paper | Why |
| --- | --- |
| Interleaving POLYVAL with the counter mode | We expect both to use the same execution units on Zen 3, and did not check that |
| CBC-MAC as the tag | About 2% of the thread cheaper, but one more mode to implement |
| [A digest nonce with AEGIS](link-cipher.md) | 8 bytes a datagram and a C library, and it measured little faster than AES-GCM-SIV |
