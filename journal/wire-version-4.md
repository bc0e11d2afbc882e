# Wire version 4

Each of the three earlier versions needed every node and client upgraded at once. Version 3 had feature bits, but only from the
initiator, which never learned what the responder knew, and its parsers rejected trailing bytes. Version 4 is meant to be extended in place.
[protocol.md](../docs/protocol.md) has what is implemented. Figures here are computed, not measured.

## Features

Both sets of bits are inside the Noise payloads, so the keys depend on them. The highest common cipher bit wins. A peer for which a cipher
is slow, such as a browser, does not offer it.

| Bits | Meaning |
| --- | --- |
| 0; 1 to 3 | AES-128-GCM-SIV; reserved for ciphers |
| 4 | Keyframe requests |

Against a binary of 0.3.0, in both directions, only viewers reported the version refusal; calls use the same code. Publishers and
administrators said that no node answered. The endpoint now logs a warning with both versions, which covers every role of this release.

## Proof of a resumption

A hello claimed `is_resuming`, and the relay read that only after it had paid for the handshake. Relays share no secret.

| Option, judged on paper | Check | Why not |
| --- | --- | --- |
| The issuer signs a token | One signature | Costs nearly a handshake, and the same bytes reach every relay |
| One key for the cluster, or for each issuer | One HMAC | It must be distributed before a failure, and after each restart. Relays probe each other only every 0.5 to 2 s |
| One key for each stream, passed down its tree | One HMAC | Nothing for calls, and the root's failure changes it |
| A key for each pair, from the exchange keys | Two HMACs | Chosen. It costs 17 bytes and three hashes for each target, every five minutes |

Tokens are requested a second after the join, so they delay no first frame, and they stay valid after a failover, so a crowd that
resumes asks for none. The hello repeats the proof, because a spare link can be older than the tokens.

Limits: a client that was served for under a second resumes as a joiner, and so does one at a relay beyond its first 64 candidates. A worker
derives 128 pair keys a second. An observer sees that a viewer resumes, which viewers at one target had the same issuer, and a
token's reuse at the same target. A hostile relay can issue any number of tokens, or false ones.

## Keyframe requests

The publisher keeps its rule for admissions: no request to the encoder until the newest keyframe is 2.2 s old. So no viewer can raise the
bitrate much. Viewers and relays apply the same age, so a stream with a keyframe every 2 s causes next to no requests. A shorter
wait needs only a lower `MAX_KEYFRAME_AGE`; that trade against bitrate is not measured. A rendition can be appended to the message later.

## Timed text and questions

This version first reserved a feature bit and three messages for questions. They were not needed; [audience](audience.md) has what was built.
