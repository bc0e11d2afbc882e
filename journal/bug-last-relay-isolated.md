# `status` showed the only listed relay as `isolated`

**Found by** a model tester of broadcasts.

**How it showed.** After the dead one of two relays was dropped from the manifest, `status` exited with 3 for 21 s.

**Cause.** The relay kept its unanswered probe of the dropped relay for 20 s, and `status` compared that count with the stopped relays of the new manifest.

**Fix.** At a change of the manifest, a relay drops the samples, running probes and queued probes of unlisted relays, and queued probes of outdated addresses.
Its balancer therefore stops counting their loads too.

**Cost.** None.

**Test.** `relay_is_not_isolated_after_its_dead_peer_is_dropped`.
