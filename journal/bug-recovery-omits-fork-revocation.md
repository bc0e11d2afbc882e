# The recovery did not restore a revocation from a fork

A model tester of the roster revoked an administrator from an outdated manifest, ran `manifest pull` and `manifest push`, and restored every node from
an earlier backup. `sync --record-local-list` exited with 0, and a new ticket of the revoked administrator played.

**Cause.** `Admin::restore_revocations` compared only the revocations of the applied manifest, which omit those of its forks.

**Fix.** It compares `Trust::list_revoked_keys`. No other code decides on a single manifest's revocations. The roster's side of this comparison
still omits forks, which can only cause a needless push or request for one.

**Cost.** None.

**Test.** `recovery_restores_a_revocation_from_a_fork` in `crates/cli/tests/commands/recovery.rs`.
