# Replies left from a new preferred address

**Found by** a model tester of network faults.

**Symptom.** When the roster's hosts gained an address, a publisher behind a stateful firewall paused for 24 to 27 s.

**Cause.** A node named no source if the kernel's choice matched the address that the peer had asked, and checked that only every 30 s.

**Fix.** Every reply names its source, which is the first version in [reply-addresses.md](reply-addresses.md). A shorter interval, or a
subscription to route changes, would still leave a window.

**Test.** `replies_keep_their_source_when_the_route_prefers_another` in `crates/net/tests/subnet.rs`.

**Cost.** That entry measured 0.4 to 0.6 µs a message, or 5 to 9% of a send. It was not measured again. `--listen` with one address avoids it.
