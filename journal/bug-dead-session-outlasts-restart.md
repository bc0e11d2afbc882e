# A page kept a dead session to a restarted relay

**Found by** a model developer, in the simulator.

**How it showed.** One of two relays crashed and restarted at once, and the other died 2 s later. Every page then had no frame for 6.5 s.

**Cause.** A page keeps idle WebTransport sessions for its failover, probes them every 5 s, and gives one up after 5 s of silence. The restarted relay dropped the packets of those sessions without an answer.
QUIC has the stateless reset for this case, but the keys of the reset tokens and the connection IDs were random in each process.

**Fix.** Each worker derives both keys from the relay's identity and its own index, so the first packet on a dead session ends it. Three details came with that:

- quinn-proto sends one reset in 20 ms, which would take 16 s for 800 viewers. A worker now sends 2,000 a second, with a burst of 4,000.
- An ID's check did not cover its first three bytes, and was not cryptographic. With a lasting key, a stranger could have collected the tokens of future IDs. The ID now ends in 4 bytes of an HMAC of all the others.
- The emulated browser did not recognize a reset. It now does, as Chromium and Firefox do.

| Second crash after | Loss | Longest resumption before, in seed 100 | Seeds 100 to 109 that miss 3 s now |
| --- | --- | --- | --- |
| 0.6 s | 0% | 6.5 s | 0 |
| 2 s | 0% | 6.5 s | 0 |
| 4 s | 0% | 4.5 s | 0 |
| 2 s | 15% | 6.6 s | 0 |
| 5 s | 15% | 3.6 s | 0 |

These are variants of `relays-die-in-turn.toml` with a round trip of 80 ms. With a real relay, Firefox's session ended 0.4 s after the kill, and Chromium's at once. Firefox's had lasted 15.1 s.

**Options that lost,** both without a trial.

- A shorter silence timeout replaces sessions during each outage of the page's own network, and every such handshake costs one of Chromium's [nine penalties](bug-webtransport-throttling.md).
- More frequent probes load every relay at all times, and still need that timeout.

**Cost.** One HMAC for each short packet of an unknown session.

**A separate gateway** has no key of its own, so at first its crash still left silent sessions. It now derives an identity from the kernel's boot ID, its network namespace and its address, which no two running
gateways share. After a kill, Firefox's session ended in 0.1 s instead of 15.0 s, and Chromium's at once. The certificate's key lost, because hosts may share it and a renewal replaces it. A key file lost, because the
gateway would need a writable directory. The host's other users can read the boot ID. If one also sees a session's packets, it can end that session, but not read it.

**Limits.** A process that restarts with fewer threads does not reset the sessions of the missing ones. Nor does a gateway outside Linux, after a reboot, or in a new network namespace.

**Tests.** `browsers_resume_at_a_relay_that_has_just_restarted`, `only_the_restarted_worker_resets_its_previous_sessions`, `stateless_resets_answer_a_burst_and_not_a_flood`,
`only_gateways_of_one_address_share_an_identity`, and "both browsers learn from a restarted relay that their session has ended" in `player/tests/firefox.test.js`, with its twin for a gateway.
