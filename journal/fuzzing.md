# Fuzzing

**Result:** 14 targets ran for 10 or 20 minutes each and found no defect in the product. Three planted defects were each
found within 2 s. `fuzz/README.md` lists the targets, their checks and what they do not cover.
Another 4 minutes each on `1d507f7`, after the congestion and digest changes and without a sanitizer, found nothing.

## Problem

No input may cause a panic (I9). Most parsers sit behind a Noise handshake, an AEAD tag or a signature, so random bytes
stop at the first check, and the defects that matter need a live state, such as a half-received block.

## Options

| Option | Outcome |
| --- | --- |
| Bytes straight into a parser | Used for the eight formats that need no state |
| A build flag that turns off authentication | Rejected: the product would contain a path that skips its checks |
| Replay of a mutated transcript | Rejected without a trial: after the first change that alters a reply, the rest no longer authenticates |
| Edits to a live, deterministic exchange | Used for the other six. The harness decrypts, edits and encrypts again, with keys from the audit hook or from repeating a seeded handshake, or it edits through a `Tap` |

The price is speed: each input runs a whole exchange with real cryptography, 40 to 400 a second.

## Runs

`fuzz/run.sh 600`, one core per target on a busy Zen 5 machine, with overflow checks and debug assertions. There were two
rounds, at commits 833fb3b (with the targets not yet committed) and e3619f8; the second continued from the first's corpus.
Edges are libFuzzer's final count, dependencies included.

| Target | Minutes | Inputs | Edges |
| --- | --- | --- | --- |
| `link_datagrams` | 20 | 296,000 | 2,531 |
| `link_plaintext` | 20 | 169,127 | 2,840 |
| `relay_messages` | 20 | 58,943 | 10,854 |
| `roster_messages` | 20 | 70,562 | 5,625 |
| `broadcast_signals` | 20 | 255,947 | 3,802 |
| `call_signals` | 20 | 444,042 | 2,599 |
| `message` | 10 | 24,174,837 | 2,230 |
| `bundle` | 10 | 35,352,029 | 769 |
| `key_update` | 10 | 7,766,817 | 498 |
| `sframe` | 10 | 32,810,638 | 164 |
| `erasure` | 10 | 11,125,508 | 340 |
| `stored_record` | 20 | 930,020 | 1,987 |
| `cli_input` | 10 | 213,210 | 1,556 |
| `scenario` | 20 | 7,808,131 | 3,829 |

No run had a panic, a failed check, a timeout (10 s) or excess memory (2 GB). The evidence is weakest for
`relay_messages`, `roster_messages` and `cli_input`, which ran few inputs and were still reaching new code at the end.

### Version 2

The 13 parser targets ran at commit 4010a4a, under `nice` on a busy machine, for 10 minutes each. `codec_strings` and `gateway_message`,
with 101 and 64 edges, had 5 minutes. None failed. `cli_input` ran only 159,001 inputs and `stored_record` 608,279; each other target ran
5 to 37 million. The conversation targets were not run again.

## Can the targets fail?

A result of zero could mean a harness that reaches nothing. A test therefore requires each target to accept its seeds
and to reject an invalid input; a conversation's seed must complete the whole exchange. In addition, three checks were
removed from the product for one run, which started from the seeds alone:

| Planted defect | Found by | Inputs |
| --- | --- | --- |
| A block accepts symbols of different lengths | `link_plaintext`: slice out of range | 374 |
| A key update may name more nodes than it holds | `key_update`: index out of bounds | 38,750 |
| A frame's counter may equal the last accepted one | `call_signals` and `broadcast_signals`: repeated frame | 417 and 827 |

## A wrong check

The only failure came from the harness. `broadcast_signals` first asserted that a removed viewer accepts no frame sealed
after the publisher learns of the removal. The fuzzer broke that in a trial run of 45 s. The design
allows it: a frozen generation stays in use until its successor activates, or for at most 2.5 s. The check now starts at
that limit.
