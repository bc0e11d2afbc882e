# `status` reported a lost majority in a healthy cluster

**Found by** model testers of the roster, the operator's tools and the clients.

- The survey of the roster ended after 2 s, before a distant TCP fallback had connected or the search for moved nodes had begun. It now waits 5 s for its first
  answer, 2 s for each further one, and starts over when the nodes change.
- The probe of the relays did not pass a newer manifest to its tunnels, so an added relay was unreachable over TCP. Only the tester's script covers this.
- A revoked credential counted as nodes that do not serve. It now gives exit code 4.

Test: `status_with_an_old_manifest_follows_a_moved_roster_and_reports_a_revocation`. No attempt failed. **Cost:** with the whole roster down, the answer takes 5 s instead of 2.
