# A restored memory snapshot repeated keys and nonces

It was a documented limit. A model tester of keys showed it on the real commands by saving and restoring a sender's memory
with gdb: after a snapshot of 0.9 s, 20 of 20 frames and 8 to 19 datagrams repeated a nonce, and the XOR of two frames'
ciphertexts was that of their plaintexts.

## Cause

Nonces were counters in memory, guarded only by timeouts: 2.5 s for a broadcast, 3 s for a call and 10 s for a link. Nothing
covered a younger snapshot, a clock that resumes, two running copies, or a kernel that does not reseed.

## Fix

| What is encrypted | If the clock has advanced | With the same clock and randomness |
| --- | --- | --- |
| Frames | The nonce includes the frame's timestamp | AES-GCM-SIV, as a private-use SFrame suite |
| Signals | The counter already followed the clock | AES-GCM-SIV |
| Datagrams of a link | The timestamp moved from the plaintext to the header, which is the nonce | AES-GCM-SIV |
| Noise payloads | Every random value mixes in both clocks, so the ephemeral key differs | AES-GCM-SIV |
| Stored records | The same, for the salt | The salt also depends on the record |

AES-GCM-SIV (RFC 8452) starts its keystream at the tag, which depends on the whole message. Key wraps use AES-KW, and a manifest
fetch's nonce is a hash of its plaintext, so neither had the defect.

| Option that lost | Why |
| --- | --- |
| Counters that follow the clock, alone | No help for a resumed clock or two copies |
| Kernel randomness in each nonce | 8 bytes a message, and no help without reseeding |
| Detecting the restore | The process seals before any evidence can arrive |
| A nonce from HMAC-SHA-256 of the plaintext | 8 bytes, and 1,041 ns for a long datagram before encryption |
| A synthetic IV from AEGIS's MAC | A mode of our own, with no analysis |

## What no fix covers

A copy with the same memory, clocks, randomness and input computes the same output as its original, whatever the program. So it
repeats key, nonce and ciphertext, and an observer learns that the two messages are equal. A lease from a peer does not help,
because the snapshot can follow its arrival. The snapshot also holds the keys, so whoever reads it can decrypt.

## Cost

No message grows, and no stored format changes. Frames are no longer suite 4 of RFC 9605, and the Noise cipher name is not a standard one.
An observer sees a link's millisecond timestamps under a secret offset, which shows the clock's rate but not its value.

| Nanoseconds to seal (median of 9, AMD EPYC with AVX-512) | 64 B | 200 B | 1,424 B | 4,000 B |
| --- | --- | --- | --- | --- |
| AEGIS-128X4, which links used | 82 | 74 | 89 | 126 |
| AES-128-GCM, which frames used | 133 | 100 | 181 | 305 |
| AES-128-GCM-SIV of `aws-lc-rs` | 142 | 220 | 498 | 1,183 |
| AES-128-GCM-SIV of RustCrypto, which only WebAssembly uses | 380 | 464 | 975 | 2,120 |

**A relay needs about 40% more CPU for video.** `capacity-lossy`, shortened to 25 s, with `--viewers 1500` on 4 CPUs of a busy machine,
alternately: 0.48, 0.53 and 0.52 cores with 0.2.0, and 0.73, 0.73 and 0.69 with the fix. That build had other fixes too, but the table
predicts 41% at the relay's limit. The p99 delay rose from 264 to 272 ms, and all promises held. The limit itself was not measured.

A link's probe phase comes from its handshake hash, so the new Noise cipher moved the timing of seeded simulations.
The testbed's forger can no longer choose ciphertext bytes, and marks its frames in the header instead.

## Tests

`e2ee/tests/protocol/snapshots.rs`, the two tests of a sealer's copies in `transport/src/cipher.rs`,
`repeated_ephemeral_key_repeats_no_keystream`, `output_depends_on_the_seed_and_on_each_clock` and
`salt_differs_unless_randomness_and_record_both_repeat`. No real virtual machine was restored.
