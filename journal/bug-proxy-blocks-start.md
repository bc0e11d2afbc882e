# Behind a transparent proxy, `watch` and `call` hung at their start

**Found by** a model tester of the [fix for paused receivers](bug-paused-receiver-skips-frames.md), which caused it.

**How it showed.** On a host that redirects all outgoing TCP to a proxy, loopback included, the commands printed nothing and outlasted `--duration`.

**Cause.** The continuity monitor's loopback connection reached the proxy, and its `accept` had no timeout. A roster node uses the same monitor.

**Fix.** The connection and its `accept` share a timeout of 200 ms. Without the monitor, every pause counts as a restore. No attempt failed.

**Cost.** On such a host, each handle starts 200 ms later.

**Test.** `connection_that_reaches_a_proxy_fails_without_blocking`.
