# A gateway's name that led to another server prevented the TCP fallback

**Found by** a model tester of the media commands.

**How it showed.** With UDP blocked and a stale record, `watch` exited with 3, although the gateway was reachable at its node's address.

**Cause.** The address was tried only if the TCP connection by name failed or was slow, and not if its TLS or WebSocket handshake was.

**Fix.** The handshakes are part of each attempt. No attempt failed. The cost is a second, brief connection where the first takes over 0.5 s.

**Test.** `address_replaces_a_name_that_leads_to_another_server`.
