# Revoked invites connected again

**Found by** model testers of keys, calls and the operator's tools, and a model reviewer of the cryptography.

| How it showed | Cause |
| --- | --- |
| A backup that was restored into an empty directory, or over a list that a container had mounted alone, accepted a revoked invite | A missing record of revocations read as no revocations |
| A plain list, written without the passphrase, replaced an encrypted one | The migration from 0.1.0 accepted any plain list |
| After a restore replaced a symbolic link, or a copy replaced the directory, a running listener missed `invite revoke` | It resolved the link once, and used a relative path |
| Root's `invite revoke` created a file through a link | `File::create` and `chown` follow links |
| After a credential's renewal, unusable invites showed as `active` | The list does not name its issuer |
| On a nearly full disk, `invite create` left the list half written | It was overwritten in place before it had grown |

**Fix.** Validity is now a positive record. Each invite has a confirmation file, which holds a tag of the entry and of that file's own inode
and birth time, under a key from the reporter's credential. A copy has another identity, and nobody without the credential can make one. An
invite without a valid confirmation is refused until `invite confirm`. A second tag tells another credential's invite. Paths are
resolved at each read, records are created relative to a directory that was opened without following links, and the list is
extended with line breaks before it is overwritten.

**A failed attempt.** With records only beside a link's target, a list that was moved and linked left valid confirmations behind, which a restore
over the link revived. A revocation now reaches both directories.

**Considered.** One marker for the directory's identity misses `rsync --delete`, which keeps the directory and removes the newer
revocations, and it misses a list from before 0.2.0. [invite-revocation](invite-revocation.md) has the reasons against the roster.

**What no fix covers.** A snapshot of the whole file system, or an older directory that is renamed back, restores identities too. The machine's state
then equals that before the revocation, so nothing on it can tell. A witness elsewhere would have to be trusted and reachable for every call.
Without birth times, as on NFS 3, a copy that happens to get the original's inode number passes.

**Cost.** After the upgrade, a restore, a copy or a move to another disk, calls are refused until `invite confirm`. A container must mount
the directory of records. `invite create` has two more `fsync` calls. The list's format is unchanged.

**Tests.** `crates/cli/tests/commands/invites.rs`.
