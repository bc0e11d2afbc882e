# `manifest push` never ended for a manifest over 4 MiB

Found by a model that tested the limits.

**How it showed.** `manifest sign` accepted 2,000 relays with long URLs. The push printed nothing, and was still running after 150 s.

**Cause.** A message above 4 MiB closes its link. The push reconnected, and counted each new transfer as progress.

**Fix.** `manifest sign` refuses nodes that take more than 3 MiB, which leaves room for revocations; `credential revoke` has no such check. Only a relay's first transfer is progress.

**Tests.** `hosts_that_exceed_a_message_are_not_signed` and `push_of_a_manifest_that_exceeds_a_message_ends`.
