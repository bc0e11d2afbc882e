# A fork replaced a confirmed manifest

Found by model testers of the operator's tools and of the gateways.

## How it showed

A second copy of the operator's directory, which had missed a version, signed further manifests.

| Trigger | Result |
| --- | --- |
| `manifest push` without UDP, or after all relays had moved | The nodes stored the fork. It listed a destroyed roster node or only dead relays, and the broadcast stopped |
| A fork that was 17 versions ahead | The push exited 0, and the cluster lost a relay |
| `manifest sign`, `subscriber add`, `manifest push` | The second command overwrote the signed file, so the push exited 0 without the change |
| `manifest pull`, then `manifest show` | It printed the fork's hosts, and signing those dropped a running relay |
| `manifest pull`, or `publish` with an expired file, without UDP | Exit 3, and a false "no relay has a newer one" |

## Cause

Every party applied the highest version that it had seen. Only `manifest push` checked ancestry. It asked only relays,
only over UDP, took silence for consent, and knew 16 predecessors. A publisher, a listener or a new relay that started
from a fork spread it without any check.

## Fix

- `Trust` replaces its manifest only with one that names it as a predecessor, so the check is in every node, client and
  file. A fork is kept and passed on, and adds its revocations. A manifest names all of its predecessors.
- The set of kept manifests still converges in any order. The ID has the applied manifest and a digest of that set, so
  parties that apply different forks exchange revocations, and then stop sending.
- A publisher, administrator or roster node that applies a fork follows a majority of the roster, and a listener follows
  its two relays if they agree. A roster node starts from the manifest in its database.
- `push`, `pull` and the renewal of an expired file ask roster nodes too, through gateways if necessary. Without an
  answer nothing is pushed.
- `pull` lists the forks that are out of service in `manifest.discarded`, if a roster majority answered. The next
  signature names them, and so replaces them on nodes that were started from one.

## Options that lost, on paper

| Option | Why not |
| --- | --- |
| A better check in `push` alone | It leaves the three other ways in which a fork spreads |
| A total order in which the earlier signature wins | A forgotten, unpushed manifest would then replace a confirmed one. Nothing in a manifest says that it was confirmed |
| A signature names every fork in its file | An outdated directory also stores the cluster's manifest as a fork, and its next revocation would replace that |

## What no fix covers

- A relay has only its file. If that is replaced with a fork while the relay is stopped, or the relay is new, it cannot
  know which branch was confirmed, and other relays are not trusted to tell it. It applies the fork alone, and gives it
  to clients that have no manifest. It has all revocations, `status` warns, and a push is refused until a pull.
- Release 0.2.0 recorded 16 predecessors and 0.1.0 none. Below the recorded history, the version decides, since
  otherwise old files could never be updated. The same holds for `OrganizationKey::sign_manifest`, which is given no history.

## Cost

Computed: a manifest grows by 16 bytes with each signature, and a fork travels beside it until it is discarded. An ID has
1 more byte, or about 18 with a fork, and a probe has 100 bytes instead of 80. A push without a roster majority starts
1.5 to 1.8 s later. Stored formats keep their versions.

## Tests

`fork_of_any_version_supplies_only_its_revocations` in `crates/proto/src/trust.rs`; the tests with `fork` in their names in
`crates/cli/tests/commands/manifests.rs`; `fork_is_refused_and_manifests_are_fetched_without_udp` in `firewall.rs` beside it.
