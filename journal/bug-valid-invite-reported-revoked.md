# A source heard that its valid invite was revoked

**Found by** a model tester of calls, who restored the invite records under a running listener.

**Cause.** The listener took every invite that left its list as revoked, also one that the restore had left unconfirmed.

**Fix.** Without a record of the revocation, `call listen` removes the invite with `Call::forget_invite`. It is still refused, as not listed.

**Cost.** That source retries for 3 s before it exits.

**Test.** `restore_under_a_running_listener_reports_only_revoked_invites_as_revoked`.
