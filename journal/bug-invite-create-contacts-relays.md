# `invite create` showed the reporter's address to 12 relays

**Found by** a model tester of calls.

**How it showed.** With an expired local manifest, each `invite create` contacted 12 of 20 relays over the default route.

**Cause.** It renewed the manifest as a publisher does. Only `call listen` has an interface and a relay budget.

**Fix.** It contacts no node, exits with 5, and names `call listen`, which stores the successor. A relay budget alone would still have bypassed the VPN.
The other `invite` commands read no manifest.

**Cost.** One more step for a reporter who has not listened since the renewal.

**Test.** `invite_create_asks_no_node_for_the_successor_of_an_expired_manifest`.
