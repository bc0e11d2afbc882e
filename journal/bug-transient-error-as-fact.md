# A brief shortage made a node drop IPv6, or stay down

Found by a model that tested the core, the second fault by reading.

**How it showed.** A manifest arrived while a node had no free descriptor. The node dropped its links and bound `0.0.0.0`, or exited.
A read that failed with `EIO` or `ENFILE` at the start gave exit code 2, which the units never restart.

**Cause.** Each manifest repeated a trial `bind`, and any failure counted as a host without IPv6. Every failed read counted as invalid input.

**Fix.** `is_transient_error` names the errors of a shortage or a failing device. The trial's first conclusive result is kept. A client's socket no longer falls back to IPv4
after such an error, a read gives exit code 1, and a roster node's first start fails instead of creating a database that counts as lost.

**Tests.** `crates/cli/tests/commands/shortages.rs`.
