# The erasure coding library

**Decision:** a Cauchy matrix of our own (`crates/erasure`) over the GF(256) multiply-accumulate of `fec-rs`.

## Problem

A lossy viewer decodes most blocks, typically 14 symbols of 1,150 B with 3 missing. The symbol count and length change
with every block, and the erasures differ every time, so a library gains nothing from a prepared matrix or a cached
inverse. Repair symbols are needed one at a time, on request. A load generator decodes for thousands of viewers.

## Measurement

`cargo run --release -p experiment-erasure-libraries`: thread CPU time on a shared Zen 5 virtual machine with GFNI,
1,000 blocks per figure, the libraries in turn, three repeats. Encoding produces as many repair symbols as are missing.
Each library's set-up for the block's shape is outside the timing, which favours all but ours, which has none. Decoding
includes clearing the erased symbols and the copies that each interface forces.

| Symbols x bytes, missing | Library | Encode µs | Decode µs |
| --- | --- | --- | --- |
| 1 x 60, 1 | blindrelay-erasure | 0.03/0.02/0.02 | 0.07/0.06/0.07 |
| 1 x 60, 1 | fec-rs | 0.12/0.10/0.10 | 0.34/0.27/0.29 |
| 1 x 60, 1 | rusty_erasure | 0.42/0.39/0.40 | 0.71/0.68/0.84 |
| 1 x 60, 1 | raptorq | 13.64/13.23/13.66 | 33.14/32.75/33.22 |
| 1 x 60, 1 | reed-solomon-simd | 0.04/0.04/0.04 | 267.67/268.72/270.35 |
| 4 x 1100, 1 | blindrelay-erasure | 0.17/0.16/0.18 | 0.26/0.23/0.27 |
| 4 x 1100, 1 | fec-rs | 0.23/0.24/0.20 | 0.81/0.81/1.05 |
| 4 x 1100, 1 | rusty_erasure | 0.77/0.84/0.76 | 1.46/1.38/1.35 |
| 4 x 1100, 1 | raptorq | 17.91/18.31/19.13 | 39.41/38.45/38.39 |
| 4 x 1100, 1 | reed-solomon-simd | 0.29/0.37/0.27 | 264.98/273.09/272.26 |
| 14 x 1150, 3 | blindrelay-erasure | 1.94/2.09/2.05 | 2.34/2.33/2.32 |
| 14 x 1150, 3 | fec-rs | 1.98/2.06/1.93 | 6.10/5.94/5.66 |
| 14 x 1150, 3 | rusty_erasure | 17.33/17.31/17.11 | 24.05/23.28/22.99 |
| 14 x 1150, 3 | raptorq | 40.32/39.12/37.99 | 107.78/105.18/94.31 |
| 14 x 1150, 3 | reed-solomon-simd | 2.55/2.61/2.62 | 286.19/287.00/292.83 |
| 14 x 1152, 3 | blindrelay-erasure | 1.48/1.43/1.58 | 1.91/1.96/1.98 |
| 14 x 1152, 3 | fec-rs | 1.48/1.46/1.50 | 5.36/5.59/4.98 |
| 14 x 1152, 3 | rusty_erasure | 1.03/0.82/0.81 | 4.21/4.30/4.07 |
| 14 x 1152, 3 | raptorq | 27.09/28.35/28.71 | 75.13/74.88/74.10 |
| 14 x 1152, 3 | reed-solomon-simd | 2.47/2.67/2.67 | 280.81/294.93/297.85 |
| 21 x 1150, 4 | blindrelay-erasure | 3.98/3.98/4.26 | 4.84/4.68/5.15 |
| 21 x 1150, 4 | fec-rs | 3.46/3.59/4.11 | 12.95/12.88/12.84 |
| 21 x 1150, 4 | rusty_erasure | 33.88/33.11/33.73 | 48.01/46.66/47.18 |
| 21 x 1150, 4 | raptorq | 52.26/51.57/52.22 | 145.33/142.93/140.60 |
| 21 x 1150, 4 | reed-solomon-simd | 3.72/4.15/4.22 | 295.91/302.75/299.39 |
| 40 x 1164, 8 | blindrelay-erasure | 12.55/13.30/13.10 | 15.50/15.71/14.14 |
| 40 x 1164, 8 | fec-rs | 12.85/12.93/11.99 | 49.32/48.01/48.73 |
| 40 x 1164, 8 | rusty_erasure | 56.02/56.49/56.68 | 108.59/109.91/109.27 |
| 40 x 1164, 8 | raptorq | 66.94/66.21/65.65 | 199.18/191.71/185.84 |
| 40 x 1164, 8 | reed-solomon-simd | 8.94/9.25/9.88 | 319.45/302.13/327.86 |

## Options

| Option | Outcome |
| --- | --- |
| Cauchy matrix over `fec-rs` | Fastest to decode at every shape. The inverse has a closed form in the missing symbols alone. No allocation |
| The `ReedSolomon` type of `fec-rs` | The same arithmetic, but decoding takes 2.5 to 4.5 times as long, and it needs owned symbols and one object per shape |
| `rusty_erasure` (ISA-L's design in Rust) | Fastest to encode at 1,152 B, but about 20 times slower than that at 1,150 B. Its kernels also add to one global atomic counter, which relay threads would contend for |
| `raptorq` | 12 to 500 times our decoding cost, and it sometimes needs an extra symbol |
| `reed-solomon-simd` | Fastest to encode the largest block, but a fixed 265 µs per decode |
| `reed-solomon-erasure` | Not measured here: its dependencies carry advisories |
| `rlnc` | Not measured: its public encoder produces only coded pieces, so a clean link would pay for decoding |
| `rustfs-erasure-codec`, ISA-L bindings | Not measured. The first pulls in `rayon` and `parking_lot` by default; ISA-L needs an assembler |

## Wrong guess

A fused dot product, as in ISA-L, looked certain to beat one multiply-accumulate call per symbol. It does only when the
length suits its vector loop. Lengths here are arbitrary, so the handling of the last bytes decides. Our own cost at
1,150 B is 20 to 35% above that at 1,152 B for the same reason. That is 0.5 µs a block, less than padding would cost on
the wire.

## Costs of the choice

`fec-rs` is at version 0.1 and has SIMD for x86-64 only; other processors use its table loop, which is not measured.
Only three of its functions are used (`mul`, `div`, `mul_slice_xor`), the field is the common 0x11D one, and a test
checks the output against bitwise arithmetic. Replacing it would not change the wire format.
It has no dependencies of its own. The advisory database was not reachable when this was written, so that check is open.
