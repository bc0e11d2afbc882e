# A node that was down while all others moved kept its old manifest

**Found by** a model tester of the operator's tools.

**How it showed.** Without a bootstrap name, such a relay stayed at version 1 of 3 although five nodes polled it. A revoked reporter got a source's call through it.

**Cause.** Nodes only pulled manifests, from the addresses in their own.

**Fix.** A poll states its sender's version, and the polling socket serves the manifests. A node with a lower version fetches from there.
The offer is not authenticated, so it gets one fetch at a time, apart from the regular polls. No attempt failed.
The cost: a holder of the organization's public key can make a node send a few probes a second to an address, and can occupy that one fetch.

**Test.** `returning_node_gets_the_manifest_from_nodes_that_have_all_moved`.

A model tester of that fix found that a host's stateful firewall dropped a relay's fetch, which came from a new socket. The offer now also names the
node's own port. Test: `offer_names_the_port_that_a_firewall_admits`.
