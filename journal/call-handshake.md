# Version 2 of the call handshake

**Problem.** A second holder of an invite replaced a live call and got the reporter's media. Two simultaneous callers both saw
"connected". A hang-up overtook the last frames. All three came from one choice: the caller counted as connected once it had the
listener's Noise reply, before the listener had decided anything.

**Choice.** Every message carries the listener's answer (busy, ringing, accepted), so the answer needs no acknowledgement. The
decision is made at key confirmation, not at the first message, because a relay can replay a first message and would then produce
false reports of missed calls. In the simulator (100 calls on the busy night's links) setup p50 / p99 / max is 436 / 890 / 1,024 ms,
with 2.3 kB of ML-KEM; the release's maximum on the same scenario was 1,030 ms.

| Question | Options | Chosen |
| --- | --- | --- |
| Resumption | A proof from the previous session's chain key; a random token for each dial | The token. The proof needed two generations of secrets on both sides, and failed when the confirmation arrived and its answer did not |
| ML-KEM | `aws-lc-rs`; `ml-kem` | `ml-kem`, because the simulator must supply the randomness. A test checks it against `aws-lc-rs` in both directions |
| A second listener | Signals to the newest link; to every link | Every link. Only the one with the keys can read them |
| Restored snapshots | The generation's 60 s; 3 s without a send | 3 s. A live session sends every 450 ms, so a longer pause means a suspended process |

**Wrong guess.** A crashed party's redial took up to 4.0 s, and I blamed the retry interval after "busy". Handing the line to the waiting
caller at once shortened the peer's gap from at most 2.9 to 2.2 s, and left the 4.0 s. That time was the wait for the next keyframe, so a
new session now asks the application for one.
