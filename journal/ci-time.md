# CI's time

**Problem.** `.ci/run` took 2,411 s on 32 cores. Its steps ran in turn, and so did the test binaries, most of which wait in real time or have one long test.

Before, at `418123f`, on an empty build directory, while other builds shared the machine:

| Step | Seconds |
| --- | --- |
| Tools | 103 |
| Format, lints, licenses and rustdoc | 155 |
| `cargo test --workspace` | 1,354, of which the build 121, `narrow_uplink` 333, `sweeps` 178, `known_issues` 176, `scenario_seeds` 147 and `commands` 115 |
| Planted defects | 238 |
| The player's build and tests | 67 and 393 |
| Reproductions | 226 |
| Fuzz targets and experiments | 169 and 93 |
| Total | 2,798 |

| Option | Outcome |
| --- | --- |
| nextest | Not tried. It is not the README's command, and some tests share a mutex within their process |
| Several `cargo test --workspace` whose runner claims each binary once | Chosen. There is no list of binaries to keep |
| `opt-level = 3` for the simulator's crates | Kept. One test took 25.6 s instead of 30.2 s, in one run; the profile is flat |
| Lints at the idle scheduling policy | Failed. Clippy took 557 s, competing with the simulator's threads. They run at niceness 15 |
| `--test defects` in the shared build directory | Failed. It rebuilt every dependency, and held the directory's lock for 576 s |
| The simulator beside the tests in real time | 850 s on a shared machine, but three tests on real sockets failed. The simulator now follows them |

After, in one run on an empty build directory and a shared machine: 938 s, which misses the target of 900. A fuzz target failed, so the experiments did not run.

| Step | Start, s | Seconds |
| --- | --- | --- |
| Format, lints and rustdoc | 1 | 394 |
| The tests' build | 1 | 193 |
| Tests in real time | 194 | 224 |
| Reproductions | 194 | 109 |
| The player's tests | 194 | 366 |
| Planted defects | 419 | 209 |
| The simulator's tests | 419 | About 519 |

With the call pages, the studio and more sweeps it took 952 s, of which the last 100 were one binary, `narrow_uplink`, whose tests use one thread each. That binary now starts beside the tests in real time.
One run on an empty build directory then took 869 s:

| Step | Start, s | Seconds |
| --- | --- | --- |
| The tests' build | 1 | 206 |
| Fuzz targets, then experiments | 1 | 588 |
| Tests in real time | 210 | 256 |
| `narrow_uplink` | 210 | 659 |
| The player's tests | 466 | 193 |
| Planted defects | 466 | 289 |
| The simulator's other tests | 466 | 367 |

At `7c21b437`, with warm dependencies on an idle machine, it took 873 s:

| Step | Start, s | Seconds |
| --- | --- | --- |
| The tests' build | 1 | 90 |
| Tests in real time | 94 | 254 |
| `narrow_uplink` | 94 | 467 |
| Reproductions | 115 | 115 |
| The player's tests | 348 | 197 |
| Planted defects | 348 | 179 |
| The simulator's other tests | 348 | 525 |
