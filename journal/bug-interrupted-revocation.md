# Lists misreported revoked credentials

Found by a model that tested the operator's tools.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After Ctrl-C in `credential revoke`, the list said `revoked` and the push succeeded, but the credential's tickets played | The list of credentials was replaced before the manifest | Both are staged, and the manifest is replaced first |
| The same beside a restored manifest | `credential list` trusted its own flag | It shows `revocation-unsigned`, with the remedy |
| `invite list` showed a revoked reporter's invites as `active` | It read no manifest | It shows `issuer-revoked` |

**Tests.** `crates/cli/tests/commands/revocations.rs`.
