# Forwarding symbols at once or after decoding

**Decision:** a relay forwards after decoding, in order, and the backbone gets enough repair to decode nearly every
block from its first burst.

## Problem

A relay that waits for a whole block adds its repair delay to that of every later hop. Forwarding symbols as they
arrive would overlap the hops, but a relay could then neither verify a bundle before passing it on, nor batch per viewer.

## Measurement

**All figures are modelled**, with the method of [repair-schemes.md](repair-schemes.md): three equal hops (5% loss and
20 ms, or 20% and 80 ms), blocks of 40 ms, and no batching at the relays. A target is the accepted probability that a
hop's first burst does not decode. Delay is end to end; the costs are those of the last hop. With `SymbolsAtOnce` a relay
passes on each new symbol, holds requests until it has decoded the block, and then sends fresh repair symbols.

`cargo run --release -p experiment-repair -- forwarding`

| Loss | Targets per hop | Forwarding | Wire ratio | p50 ms | p99 ms (3 seeds) | Sends/s | Feedback/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 5% | [0.3, 0.3, 0.3] | DecodedInOrder | 1.145 | 69 | 166/163/165 | 28.4 | 11.6 |
| 5% | [0.3, 0.3, 0.3] | DecodedInAnyOrder | 1.184 | 69 | 155/152/155 | 30.3 | 12.9 |
| 5% | [0.3, 0.3, 0.3] | SymbolsAtOnce | 1.221 | 69 | 155/153/154 | 61.2 | 21.7 |
| 5% | [0.045, 0.045, 0.3] | DecodedInOrder | 1.145 | 66 | 139/136/135 | 29.7 | 11.7 |
| 5% | [0.045, 0.045, 0.3] | DecodedInAnyOrder | 1.148 | 66 | 136/129/130 | 29.9 | 11.8 |
| 5% | [0.045, 0.045, 0.3] | SymbolsAtOnce | 1.157 | 66 | 139/139/139 | 51.4 | 12.9 |
| 5% | [0.005, 0.005, 0.3] | DecodedInOrder | 1.145 | 66 | 125/125/125 | 29.8 | 11.7 |
| 5% | [0.005, 0.005, 0.3] | DecodedInAnyOrder | 1.145 | 66 | 124/125/125 | 29.8 | 11.7 |
| 5% | [0.005, 0.005, 0.3] | SymbolsAtOnce | 1.147 | 65 | 127/138/135 | 49.5 | 11.9 |
| 20% | [0.3, 0.3, 0.3] | DecodedInOrder | 1.507 | 292 | 568/574/560 | 18.5 | 12.3 |
| 20% | [0.3, 0.3, 0.3] | DecodedInAnyOrder | 1.981 | 259 | 442/453/438 | 34.9 | 23.0 |
| 20% | [0.3, 0.3, 0.3] | SymbolsAtOnce | 1.743 | 253 | 443/441/449 | 82.2 | 29.5 |
| 20% | [0.045, 0.045, 0.3] | DecodedInOrder | 1.508 | 207 | 433/450/432 | 27.5 | 12.6 |
| 20% | [0.045, 0.045, 0.3] | DecodedInAnyOrder | 1.596 | 200 | 394/399/391 | 31.4 | 15.1 |
| 20% | [0.045, 0.045, 0.3] | SymbolsAtOnce | 1.563 | 198 | 394/397/394 | 71.6 | 15.4 |
| 20% | [0.005, 0.005, 0.3] | DecodedInOrder | 1.509 | 186 | 389/391/391 | 30.0 | 12.8 |
| 20% | [0.005, 0.005, 0.3] | DecodedInAnyOrder | 1.517 | 185 | 384/387/386 | 30.3 | 12.9 |
| 20% | [0.005, 0.005, 0.3] | SymbolsAtOnce | 1.534 | 184 | 384/385/385 | 70.0 | 13.3 |

## Findings

- The expected large gain is not there. A viewer cannot decode before its relay has enough symbols, and a block arrives
  as one burst, so there is little to overlap. Nearly all of the gain comes from not waiting for earlier blocks, which
  `DecodedInAnyOrder` has too.
- Repair on the backbone buys more. At 20%, a target of 0.005 takes the p99 from 567 to 390 ms in order, and forwarding
  at once then gains 5 ms for 2.3 times the sends. A backbone link's bytes are paid once, not per viewer.
- Both out-of-order modes make viewers ask for blocks that their relay does not have yet. This implementation answers
  such a request in addition to the first burst if the two cross, which inflates the wire ratio (1.98 at worst). A notice
  that the block is pending would remove part of that; it was not built.
